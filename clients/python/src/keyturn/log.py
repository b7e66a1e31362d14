"""Proofs from the log, which holds the one outcome of each lasting reference for ever."""

from dataclasses import dataclass, replace

from .accounts import AccountProof, StateSummary
from .blocks import Header
from .clearing import Pledge
from .encoding import U8, U32, U64, Hash, decode, encode
from .errors import Invalid, require
from .hashing import Path, climb, digest, leaf
from .interbank import ReasonCode
from .references import Reference
from .transfers import OUTCOMES, Order, Outcome, Reason, Unpaid, last_valid_of

_OUTCOMES = {
    **dict(enumerate(OUTCOMES.values())),
    252: Outcome(hold=Unpaid.DELIVERED),
    253: Outcome(hold=Unpaid.EXPIRED),
    254: Outcome(hold=Unpaid.DECLINED),
    255: Outcome(hold=Unpaid.HELD),
}
_END = 1 << 31
_PLEDGE_BYTES = 28


@dataclass(frozen=True)
class LogEntry:
    sender: U32
    """The account's number. For the end of its hold, 2^31 is added."""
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

    @property
    def is_of_end(self) -> bool:
        return self.sender >= _END

    @property
    def reason_code(self) -> ReasonCode:
        """Why the hold was declined, if this is its end and a reason was given."""
        return decode(ReasonCode, self.transfer[_PLEDGE_BYTES:] if self.is_of_end else bytes(4))

    def ends(self, pledge: Pledge) -> bool:
        start = digest("end", encode(pledge))[:_PLEDGE_BYTES]
        return self.is_of_end and self.transfer.startswith(start)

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
        require(self.entry.sender == self.sender.position, "the entry is of another sender")
        _check_place(self.entry, self.index, self.path, self.sender.state)


def _check_place(entry: LogEntry, index: int, path: Path, state: StateSummary) -> None:
    if state.log is None:
        raise Invalid("the state has no log")
    reached = climb(leaf(encode(entry)), index, state.log.size, path)
    require(reached == state.log.root, "the path does not lead to the log's root")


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


@dataclass(frozen=True)
class LogFact:
    """Shows either party what became of a lasting order or hold. It holds no account's record."""

    header: Header
    """Of a later block, whose state holds the entry."""
    entry: LogEntry
    index: U64
    path: Path
    state: StateSummary
    fact: Order | Pledge
    """A pledge stands for the end of its hold."""

    def check(self) -> None:
        require(self.state.root == self.header.state, "the state is not the header's")
        _check_place(self.entry, self.index, self.path, self.state)
        if isinstance(self.fact, Pledge):
            is_its = self.entry.ends(self.fact)
        else:
            is_its = not self.entry.is_of_end and self.fact.id == self.entry.transfer
        require(is_its, "the log's entry is of another order or hold")
