"""Fetches what shows a header to be committed, and has the verifier check it."""

from collections import OrderedDict
from threading import Lock

from .blocks import Ancestry, Evidence, Handover, Header
from .encoding import decode, from_hex
from .errors import NodeError, require
from .node import Node, encoded_field, field
from .proofs import ByCertificate, ByCheckpoint, Checkpoint, ProofFile
from .verifier import Verifier

# The payments of one block share its certificate, which is 341 KB with 150 hybrid validators.
KEPT_PROOFS = 32


class Prover:
    """Threads may share one. Those that need the same proof from a node fetch it once."""

    def __init__(self, verifier: Verifier) -> None:
        self.verifier = verifier
        self._proofs: OrderedDict[bytes, ProofFile] = OrderedDict()
        self._fetching: dict[tuple[str, bytes], Lock] = {}

    def prove(self, node: Node, header: Header) -> ProofFile:
        self.verifier.check_no_fork()
        if (proof := self._proofs.get(header.hash)) is not None:
            return proof
        key = (node.address.url, header.hash)
        turn = self._fetching.setdefault(key, Lock())
        if not turn.acquire(timeout=node.seconds_left()):
            raise NodeError("timeout", "the node is too slow")
        try:
            if (proof := self._proofs.get(header.hash)) is None:
                proof = self._fetch(node, header)
                self.verifier.verify(proof)
                self._proofs[header.hash] = proof
                while len(self._proofs) > KEPT_PROOFS:
                    self._proofs.popitem(last=False)
            return proof
        finally:
            self._fetching.pop(key, None)
            turn.release()

    def _fetch(self, node: Node, header: Header) -> ProofFile:
        network, checkpoint = self.verifier.genesis.hash, self.verifier.checkpoint
        if checkpoint is not None and header.height <= checkpoint.height:
            return ProofFile(network, header, ByCheckpoint(_path(node, header, checkpoint)))
        answer = node.get_committed(f"/v1/blocks/{header.height}/evidence")
        evidence = encoded_field(answer, "evidence", Evidence)
        support = ByCertificate(evidence.via, evidence.certificate)
        anchor = self.verifier.checkpoint_header
        if checkpoint is not None and anchor is None:
            answer = node.get_committed(f"/v1/blocks/{checkpoint.height}")
            anchor = encoded_field(answer, "header", Header)
        return ProofFile(network, header, support, self._handovers(node, header), anchor)

    def _handovers(self, node: Node, header: Header) -> tuple[Handover, ...]:
        """Those that lead to the header's committee."""
        schedule = self.verifier.schedule
        while (
            schedule.newest.hash != header.committee
            and schedule.newest.first_height < header.height
        ):
            answer = node.get(f"/v1/handovers?after={schedule.newest.number}")
            handovers = field(answer, "handovers", list)
            require(bool(handovers), "no handover leads to the header's committee")
            # Verified at once, so that a node cannot fill memory with false ones.
            for handover in handovers:
                schedule = schedule.add(decode(Handover, from_hex(handover)))
        return schedule.handovers[: schedule.committee(header.height).number]


def _path(node: Node, header: Header, checkpoint: Checkpoint) -> Ancestry | None:
    if header.height == checkpoint.height:
        return None
    answer = node.get_committed(f"/v1/blocks/{header.height}/ancestry?to={checkpoint.height}")
    return encoded_field(answer, "ancestry", Ancestry)
