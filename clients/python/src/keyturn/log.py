"""Proofs from the log, which holds the one outcome of each lasting reference for ever."""

from dataclasses import dataclass, replace

from .accounts import AccountProof
from .blocks import Header
from .encoding import U8, U32, U64, Hash, encode
from .errors import Invalid, require
from .hashing import Path, climb, leaf
from .references import Reference
from .transfers import OUTCOMES, Order, Outcome, Reason, Unpaid, last_valid_of

_OUTCOMES = {
    **dict(enumerate(OUTCOMES.values())),
    254: Outcome(hold=Unpaid.DECLINED),
    255: Outcome(hold=Unpaid.HELD),
}


@dataclass(frozen=True)
class LogEntry:
    sender: U32
    """The account's number."""
    reference: Reference
    height: U64
    position: U32
    transfer: Hash
    code: U8

    def __post_init__(self) -> None:
        require(self.code in _OUTCOMES, f"the entry has the unknown outcome {self.code}")

    @property
    def reason(self) -> Reason | None:
        return self.outcome.reason

    @property
    def settled(self) -> bool:
        return self.outcome.settled

    @property
    def outcome(self) -> Outcome:
        return _OUTCOMES[self.code]

    def attempt_at(self, order: Order) -> Order | None:
        """The order that made this entry, if that is the same payment as its sender's `order`."""
        is_about = order.reference == self.reference and order.details.created_ms is None
        require(is_about, "the log's entry says nothing of this order")
        last_valid, is_long = last_valid_of(self.transfer)
        attempt = replace(order, last_valid=last_valid, long=is_long, after=None)
        return attempt if attempt.id == self.transfer else None


@dataclass(frozen=True)
class LogProof:
    entry: LogEntry
    index: U64
    path: Path
    sender: AccountProof

    def check(self, header: Header, sender: bytes) -> None:
        """Ties the entry to a recent header, which must still be shown to be committed."""
        self.sender.check(header, sender)
        if (log := self.sender.state.log) is None:
            raise Invalid("the state has no log")
        require(self.entry.sender == self.sender.position, "the entry is of another sender")
        reached = climb(leaf(encode(self.entry)), self.index, log.size, self.path)
        require(reached == log.root, "the path does not lead to the log's root")


@dataclass(frozen=True)
class LogReceipt:
    """Stands in a proof file for a receipt whose block is pruned. It proves no time.

    Only with an `order` does it prove a receiver, an amount or a memo.
    """

    header: Header
    """Of a later block, whose state holds the entry."""
    proof: LogProof
    order: Order | None

    @property
    def sender(self) -> bytes:
        return self.proof.sender.posting.account

    @property
    def entry(self) -> LogEntry:
        return self.proof.entry

    def check(self) -> None:
        self.proof.check(self.header, self.sender)
        is_its_order = self.order is None or self.order.id == self.entry.transfer
        require(is_its_order, "the order is not that of the log's entry")
