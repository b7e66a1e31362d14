"""Reads from one node, and verifies what it says."""

import time
from collections.abc import Callable
from dataclasses import dataclass
from dataclasses import field as attribute
from functools import partial
from typing import Self, TypeVar

from .accounts import AccountProof, Statement, StatementPage
from .assets import Asset, AssetsProof
from .blocks import Evidence, Header
from .bodies import Body
from .caching import cached_property
from .clearing import Suspension
from .encoding import decode_frames
from .errors import KeyturnError, NodeError, require
from .holds import HoldProof, OpenHold
from .node import Node, encoded_field, field
from .owners import Owner, strength_of
from .profiles import Floor
from .proofs import ProofFile
from .sent import NOTHING_SENT, Sent
from .transfers import Order, Outcome, Reason, Receipt, Unpaid
from .trust import Trust

T = TypeVar("T")

# The longer of these is when a node, too, stops calling itself ready.
STALE_S, STALE_BLOCKS = 5, 10


@dataclass(frozen=True)
class Account:
    """An account as the block at `height` left it. `time_ms` is that block's time."""

    id: bytes
    balance: int
    keys: Owner
    entries: int
    height: int
    time_ms: int
    entries_hash: bytes
    frozen: bool = False
    """Whether it can only receive, until it claims new keys. Unless it is `locked`, that is the node's word."""
    sent: Sent = NOTHING_SENT
    """Its sent record, which ends where protocol version 5 begins."""
    log_since: int | None = None
    """The first height of protocol version 5, once the chain has reached it."""
    floor_ms: int | None = None
    """A dated account can make no more payments that were created at or before this time."""
    asset: int = 0
    """Its place among `Client.assets`."""
    suspension: Suspension = Suspension.NONE
    held: int = 0
    """The money in its open holds, which `balance` leaves out."""
    has_logged: bool = False
    """Whether the log has any of its references."""
    floor: Floor | None = None
    """With the rises that a dated account's recent payments have scheduled."""
    locked: bool = False
    """Whether its issuer has locked it. This is proved."""

    @classmethod
    def of(cls, proof: AccountProof, header: Header, frozen: bool = False) -> Self:
        return cls(
            id=proof.posting.account,
            balance=proof.posting.balance,
            keys=proof.keys,
            entries=proof.posting.entries,
            height=header.height,
            time_ms=header.time_ms,
            entries_hash=proof.posting.entries_hash,
            frozen=frozen or bool(proof.profile and proof.profile.locked),
            sent=proof.sent_record,
            log_since=proof.state.log.since if proof.state.log else None,
            floor_ms=proof.floor.at(header.height + 1) if proof.floor else None,
            floor=proof.floor,
            asset=proof.profile.asset if proof.profile else 0,
            suspension=proof.profile.suspension if proof.profile else Suspension.NONE,
            held=proof.profile.held if proof.profile else 0,
            has_logged=bool(proof.profile and proof.profile.logged),
            locked=bool(proof.profile and proof.profile.locked),
        )

    @property
    def dated(self) -> bool:
        return self.floor_ms is not None


@dataclass(frozen=True)
class VerifiedReceipt:
    """A transfer's final outcome. `proof.to_bytes()` is a file that shows it offline."""

    order: Order
    settled: bool
    reason: Reason | None
    height: int
    time_ms: int
    header: Header = attribute(repr=False, compare=False)
    _write_proof: Callable[[], ProofFile] = attribute(repr=False, compare=False)
    earlier: bool = attribute(default=False, compare=False)
    """Whether it is the outcome of an order that an earlier call has sent."""
    position: int = attribute(default=0, repr=False, compare=False)
    """In its block."""
    hold: Unpaid | None = None
    """Set if it is neither settled nor rejected."""

    @classmethod
    def of(
        cls,
        order: Order,
        outcome: Outcome,
        position: int,
        header: Header,
        write_proof: Callable[[], ProofFile],
    ) -> Self:
        return cls(
            order,
            outcome.settled,
            outcome.reason,
            header.height,
            header.time_ms,
            header,
            write_proof,
            position=position,
            hold=outcome.hold,
        )

    @property
    def outcome(self) -> Outcome:
        return Outcome(self.reason, self.hold)

    @property
    def memo(self) -> bytes:
        return (self.order.ended_hold(self.outcome) or self.order).details.memo

    def as_earlier(self) -> Self:
        marked = object.__new__(type(self))
        marked.__dict__.update(self.__dict__, earlier=True)
        return marked

    @cached_property
    def proof(self) -> ProofFile:
        """Its first use may fetch what the file needs and the client did not.

        It takes a node that has the block, also if the outcome came from the log.
        """
        return self._write_proof()

    def __getstate__(self) -> dict[str, object]:
        """A pickled receipt leaves its client behind. It keeps a `proof` that has been read."""
        return self.__dict__ | {"_write_proof": _no_client}

    def __copy__(self) -> Self:
        return self

    def __deepcopy__(self, _memo: object) -> Self:
        return self


def _no_client() -> ProofFile:
    raise KeyturnError("a pickled receipt has no client; get its proof from Client.receipt")


@dataclass(frozen=True)
class Reader:
    trust: Trust
    write_proof: Callable[[Receipt, Evidence | None], ProofFile]
    node: Node
    floor: int
    """The lowest height that may pass as the present."""
    stalled_at: int
    """The highest at which another node says that it is stalled."""

    def tip(self, stale: bool = False) -> Header:
        height = field(self.node.get("/v1/status"), "height", int)
        self._check_recent(height)
        header = self.header(height, known=True)
        if not stale:
            self._check_current(header)
        return header

    def header(self, height: int, known: bool = False) -> Header:
        get = self.node.get_committed if known or height <= self.floor else self.node.get
        header = encoded_field(get(f"/v1/blocks/{height}"), "header", Header)
        require(header.height == height, "the header is of another height")
        self.trust.prove(self.node, header)
        return header

    def account(self, account: bytes, stale: bool = False) -> Account:
        return Account.of(*self.account_proof(account, stale))

    def account_proof(
        self, account: bytes, stale: bool = False, on_denial: Callable[[], None] = lambda: None
    ) -> tuple[AccountProof, Header, bool]:
        """With its trusted header, and whether it can be frozen and the node calls it so.

        `on_denial` learns of a `not_found` also if the node then fails to name its network.
        """
        try:
            answer = _get_state(self.node.get, f"/v1/accounts/{account.hex()}?", stale)
        except NodeError as error:
            if error.code == "not_found":
                on_denial()
                self._check_network()
            # That refusal would win a tie with another node's `not_found`.
            require(error.code != "pruned", "no node prunes its state")
            raise
        proof = encoded_field(answer, "proof", AccountProof)
        self._check_recent(proof.state.height)
        header = encoded_field(answer, "header", Header)
        proof.check(header, account)
        self.trust.prove(self.node, header)
        if not stale:
            self._check_current(header)
        can_freeze = strength_of(proof.keys, self.trust.committee.retired) == 0
        return proof, header, can_freeze and answer.get("frozen") is True

    def assets(self) -> tuple[Asset, ...]:
        answer = self.node.get("/v1/assets" if self.trust.committee.version >= 7 else "/v1/supply")
        proof = encoded_field(answer, "proof", AssetsProof)
        self._check_recent(proof.state.height)
        proof.check(header := encoded_field(answer, "header", Header))
        self.trust.prove(self.node, header)
        self._check_current(header)
        return proof.assets

    def open_hold(self, hold: bytes) -> OpenHold:
        answer = self.node.get(f"/v1/holds/{hold.hex()}")
        proof = encoded_field(answer, "proof", HoldProof)
        self._check_recent(proof.state.height)
        proof.check(header := encoded_field(answer, "header", Header), hold)
        self.trust.prove(self.node, header)
        self._check_current(header)
        return proof.hold

    def statement_page(
        self, account: bytes, first: int, last: int, limit: int, known: bytes | None
    ) -> Statement:
        """With `known`, the account's hash before `first`, the node needs no earlier entry."""
        query = f"from={first}&to={last}&limit={limit}"
        if known is not None:
            query += f"&hash_before={known.hex()}"
        # A range of heights is as true from a node that has stopped as from any other.
        get = partial(self.node.get_encoded, kind=StatementPage, name="page")
        page = _get_state(get, f"/v1/accounts/{account.hex()}/statement?{query}&", stale=True)
        statement = page.check(account, first, last, known)
        self.trust.prove(self.node, page.header)
        return statement

    def body(self, height: int) -> Body:
        path = f"/v1/archive/bodies?from={height}&to={height}"
        bodies = decode_frames(Body, self.node.get_bytes(path))
        require(len(bodies) == 1, "the answer has not just the body that was asked for")
        bodies[0].contents().check(self.header(height))
        return bodies[0]

    def receipt(self, transfer_id: bytes) -> VerifiedReceipt:
        answer = self.node.get(f"/v1/transfers/{transfer_id.hex()}")
        receipt = self.verify_receipt(encoded_field(answer, "receipt", Receipt))
        require(receipt.order.id == transfer_id, "the receipt is of another transfer")
        return receipt

    def verify_receipt(self, receipt: Receipt) -> VerifiedReceipt:
        receipt.check()
        write_proof = partial(
            self.write_proof, receipt, self.trust.prove(self.node, receipt.header)
        )
        return VerifiedReceipt.of(
            receipt.transfer.order, receipt.outcome, receipt.position, receipt.header, write_proof
        )

    def _check_recent(self, height: int) -> None:
        if height < self.floor:
            raise NodeError("catching_up", f"the node is only at height {height}{self.trust.hint}")

    def _check_current(self, header: Header) -> None:
        """An old block is the present only if our clock is wrong, so the node has to confirm it."""
        age_s = time.time() - header.time_ms / 1000
        # A clock that is behind the block says nothing of its age.
        is_old = abs(age_s) > max(STALE_S, STALE_BLOCKS * self.trust.block_s)
        if is_old:
            self.node.old_state.set()
        if is_old and (header.height < self.stalled_at or not self.node.is_ready()):
            raise NodeError("stalled", f"its newest block, {header.height}, is {age_s:.0f} s old")

    def _check_network(self) -> None:
        network = field(self.node.request("GET", "/v1/status"), "network", str)
        if network != self.trust.genesis.hash.hex():
            raise NodeError("wrong_network", "the node has another genesis")


def _get_state(get: Callable[[str], T], path: str, stale: bool) -> T:
    """`path` ends where a parameter can follow. Nodes that never say `stalled` refuse it."""
    try:
        return get(path[:-1])
    except NodeError as error:
        if stale and error.code == "stalled":
            return get(f"{path}stale=true")
        raise
