"""Reads from one node, and verifies what it says."""

from dataclasses import dataclass

from .accounts import AccountProof, Statement, StatementPage
from .blocks import Ancestry, Evidence, Handover, Header
from .encoding import decode, from_hex
from .errors import NodeError, require
from .keys import Keys
from .nodes import Node, encoded_field, field
from .proofs import ByCertificate, ByCheckpoint, Checkpoint, ProofFile, header_of
from .transfers import Order, Reason, Receipt
from .verifier import Verifier


@dataclass(frozen=True)
class Account:
    """An account as the block at `height` left it."""

    id: bytes
    balance: int
    keys: Keys
    entries: int
    height: int


@dataclass(frozen=True)
class VerifiedReceipt:
    """A transfer's final outcome. `proof.to_bytes()` is a file that shows it offline."""

    order: Order
    settled: bool
    reason: Reason | None
    height: int
    proof: ProofFile


@dataclass(frozen=True)
class Reader:
    verifier: Verifier
    node: Node

    def tip(self) -> Header:
        height = field(self.node.get("/v1/status"), "height", int)
        self._check_recent(height)
        return self.header(height)

    def header(self, height: int) -> Header:
        header = self._header(height)
        require(header.height == height, "the header is of another height")
        return self._prove(header).header

    def account(self, account: bytes) -> Account:
        answer = self.node.get(f"/v1/accounts/{account.hex()}")
        proof = encoded_field(answer, "proof", AccountProof)
        self._check_recent(proof.state.height)
        header = encoded_field(answer, "header", Header)
        proof.check(header, account)
        self._prove(header)
        posting = proof.posting
        return Account(account, posting.balance, proof.keys, posting.entries, header.height)

    def statement_page(self, account: bytes, first: int, last: int, limit: int) -> Statement:
        query = f"from={first}&to={last}&limit={limit}"
        answer = self.node.get(f"/v1/accounts/{account.hex()}/statement?{query}")
        page = encoded_field(answer, "page", StatementPage)
        statement = page.check(account, first, last)
        self._prove(page.header)
        return statement

    def receipt(self, transfer_id: bytes) -> VerifiedReceipt:
        receipt = self.verify_receipt(self.node.get(f"/v1/transfers/{transfer_id.hex()}"))
        require(receipt.order.id == transfer_id, "the receipt is of another transfer")
        return receipt

    def verify_receipt(self, answer: object) -> VerifiedReceipt:
        receipt = encoded_field(answer, "receipt", Receipt)
        outcome, order = receipt.outcome, receipt.transfer.order
        proof = self._prove(receipt)
        return VerifiedReceipt(order, outcome.settled, outcome.reason, proof.header.height, proof)

    def _check_recent(self, height: int) -> None:
        """A caller must see its own payments, whichever node answers."""
        checkpoint = self.verifier.checkpoint
        if height < max(1, self.verifier.height, checkpoint.height if checkpoint else 0):
            raise NodeError("catching_up", f"the node is only at height {height}")

    def _prove(self, subject: Header | Receipt) -> ProofFile:
        header = header_of(subject)
        network, checkpoint = self.verifier.genesis.hash, self.verifier.checkpoint
        if checkpoint is not None and header.height <= checkpoint.height:
            proof = ProofFile(network, subject, ByCheckpoint(self._path(header, checkpoint)))
        else:
            answer = self.node.get(f"/v1/blocks/{header.height}/evidence")
            evidence = encoded_field(answer, "evidence", Evidence)
            support = ByCertificate(evidence.via, evidence.certificate)
            anchor = self.verifier.checkpoint_header
            if checkpoint is not None and anchor is None:
                anchor = self._header(checkpoint.height)
            proof = ProofFile(network, subject, support, self._handovers(header), anchor)
        self.verifier.verify(proof)
        return proof

    def _header(self, height: int) -> Header:
        return encoded_field(self.node.get(f"/v1/blocks/{height}"), "header", Header)

    def _path(self, header: Header, checkpoint: Checkpoint) -> Ancestry | None:
        if header.height == checkpoint.height:
            return None
        answer = self.node.get(f"/v1/blocks/{header.height}/ancestry?to={checkpoint.height}")
        return encoded_field(answer, "ancestry", Ancestry)

    def _handovers(self, header: Header) -> tuple[Handover, ...]:
        """Those that lead to the header's committee."""
        schedule = self.verifier.schedule
        while (
            schedule.newest.hash != header.committee
            and schedule.newest.first_height < header.height
        ):
            answer = self.node.get(f"/v1/handovers?after={schedule.newest.number}")
            handovers = field(answer, "handovers", list)
            require(bool(handovers), "no handover leads to the header's committee")
            # Verified at once, so that a node cannot fill memory with false ones.
            for handover in handovers:
                schedule = schedule.add(decode(Handover, from_hex(handover)))
        return schedule.handovers[: schedule.committee(header.height).number]
