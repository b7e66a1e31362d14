"""Proofs of balances and of complete statements.

Each `check` here ties a value to a header, which must still be shown to be committed.
"""

from dataclasses import dataclass, field
from enum import IntEnum
from typing import Annotated

from .blocks import Contents, Header
from .details import NO_DETAILS, Details
from .encoding import U32, U64, Hash, Marked, encode
from .errors import require
from .hashing import Path, Tree, digest
from .interbank import Committed, Declined
from .owners import Owner
from .profiles import Floor, Lasting, Profile
from .references import Reference
from .sent import NOTHING_SENT, Sent, SentOrder
from .transfers import Outcome

_SHORT_FORM = b"\xff"
_OptionalSent = Annotated[Sent | None, Marked(b"\xfe")]
_OptionalProfile = Annotated[Profile | None, Marked(b"\xfc")]


@dataclass(frozen=True)
class Posting:
    account: Hash
    balance: U64
    entries: U64
    entries_hash: Hash


@dataclass(frozen=True)
class LogSummary:
    """All that a state has from protocol version 5 on."""

    since: U64
    """The first height of protocol version 5."""
    size: U64
    root: Hash
    assets: Hash
    holds: Tree


@dataclass(frozen=True)
class RegistersSummary:
    since: U64
    """The first height of protocol version 7."""
    digest: Hash


_OptionalRegisters = Annotated[RegistersSummary | None, Marked(b"\xfe" + b"\xff" * 7)]


@dataclass(frozen=True)
class StateSummary:
    log: Annotated[LogSummary | None, Marked(b"\xff" * 8)] = field(default=None, kw_only=True)
    registers: _OptionalRegisters = field(default=None, kw_only=True)
    height: U64
    accounts: Tree
    key_widths: Hash
    references: Hash
    governance: Hash
    clock: Hash

    @property
    def root(self) -> bytes:
        return digest("state", encode(self))


@dataclass(frozen=True)
class AccountProof:
    posting: Posting
    sent: _OptionalSent = field(default=None, kw_only=True)
    """From the account's first entry under protocol version 4."""
    profile: _OptionalProfile = field(default=None, kw_only=True)
    """In place of that, from its first entry under version 5."""
    keys: Owner
    position: U32
    path: Path
    state: StateSummary

    def __post_init__(self) -> None:
        require(None in (self.sent, self.profile), "an account has a sent record and a profile")

    def check(self, header: Header, account: bytes) -> None:
        require(self.posting.account == account, "the proof is of another account")
        require(self.state.root == header.state, "the state is not the header's")
        if not self.state.accounts.holds(self.leaf(short=True), self.position, self.path):
            self.state.accounts.check(self.leaf(short=False), self.position, self.path)

    def leaf(self, short: bool) -> bytes:
        start = encode(self.posting) + encode(self.sent, _OptionalSent)
        start += encode(self.profile, _OptionalProfile)
        if short:
            return start + _SHORT_FORM + encode(self.keys.suite) + self.keys.fingerprint
        return start + encode(self.keys)

    @property
    def sent_record(self) -> Sent:
        """In a state with a log this is the frozen record, which covers only earlier versions."""
        if self.profile is None:
            return self.sent or Sent(self.posting.entries, self.posting.entries_hash, 0)
        memory = self.profile.memory
        return memory.earlier if isinstance(memory, Lasting) and memory.earlier else NOTHING_SENT

    @property
    def floor(self) -> Floor | None:
        """Only a dated account has one."""
        memory = self.profile.memory if self.profile else None
        return memory if isinstance(memory, Floor) else None


@dataclass(frozen=True)
class PostingProof:
    posting: Posting
    position: U32
    path: Path
    contents: Contents

    def check(self, header: Header, account: bytes) -> None:
        require(self.posting.account == account, "the proof is of another account")
        self.contents.check(header)
        self.contents.postings.check(encode(self.posting), self.position, self.path)


class Role(IntEnum):
    PAYER = 0
    OPENER = 1
    REKEYER = 2
    RECEIVER = 3
    CANCELLER = 4
    ISSUER = 5
    REDEEMER = 6
    SUSPENDER = 7
    SUSPENDED = 8
    REINSTATED = 9
    RESERVER = 10
    ENDER = 11
    DEBTOR = 12
    CREDITOR = 13
    TELLER = 14
    TOLD = 15
    REGISTRAR = 16
    PUBLISHER = 17
    LOCKER = 18
    LOCKED = 19
    UNLOCKED = 20
    ANSWERER = 21

    @property
    def is_senders(self) -> bool:
        """Whether such an entry is of the account's own order, and so uses one of its references."""
        return self not in _OF_OTHERS_ORDERS


_OF_OTHERS_ORDERS = {Role.RECEIVER, Role.SUSPENDED, Role.REINSTATED, Role.DEBTOR, Role.CREDITOR}
_OF_OTHERS_ORDERS |= {Role.TOLD, Role.LOCKED, Role.UNLOCKED, Role.ANSWERER}
_DEBITED = {Role.PAYER, Role.OPENER, Role.REDEEMER, Role.RESERVER}


@dataclass(frozen=True)
class Entry:
    height: U64
    position: U32
    transfer: Hash
    reference: Reference
    details: Annotated[Details, Marked(b"\xfe", NO_DETAILS)] = field(
        default=NO_DETAILS, kw_only=True
    )
    annex: Annotated[Committed | Declined | None, Marked(b"\xfd")] = field(
        default=None, kw_only=True
    )
    """From protocol version 7: a message's commitment, or why a hold was declined."""
    role: Role
    counterparty: Hash
    amount: U64
    outcome: Outcome
    balance: U64

    @property
    def memo(self) -> bytes:
        return self.details.memo

    @property
    def change(self) -> int:
        if self.outcome.reason is not None:
            return 0
        is_returned = self.role is Role.DEBTOR and not self.outcome.settled
        if is_returned or self.role in (Role.RECEIVER, Role.ISSUER):
            return self.amount
        return -self.amount if self.role in _DEBITED else 0

    def hash_after(self, hash_before: bytes) -> bytes:
        return digest("entry", hash_before + encode(self))


@dataclass(frozen=True)
class Statement:
    """All of an account's entries at the heights from `first` through `through`."""

    first: int
    through: int
    opening_balance: int
    closing_balance: int
    entries: tuple[Entry, ...]
    opening_hash: bytes
    closing_hash: bytes
    """The account's `entries_hash` before and after them."""
    time_ms: int | None = None
    """That of the block at `through`. A client's statements have it."""
    closed: bool = True
    """False if later blocks may still fall in the period that was asked for."""

    def own_orders(self) -> list[SentOrder]:
        own = (entry for entry in self.entries if entry.role.is_senders)
        return [SentOrder(e.height, e.position, e.transfer, e.reference, e.outcome) for e in own]


@dataclass(frozen=True)
class StatementPage:
    hash_before: Hash
    entries: tuple[Entry, ...]
    anchor: PostingProof | AccountProof
    header: Header

    def check(self, account: bytes, first: int, last: int, known: bytes | None = None) -> Statement:
        """The part of the heights `first` to `last` that this page proves complete.

        `known` is the account's `entries_hash` before `first`, if the caller has proved it.
        """
        self.anchor.check(self.header, account)
        posting, through = self.anchor.posting, min(last, self.header.height)
        require(first <= through, "the page ends before the range")
        running = opening_hash = closing_hash = self.hash_before
        for entry in self.entries:
            running = entry.hash_after(running)
            opening_hash = running if entry.height < first else opening_hash
            closing_hash = running if entry.height <= through else closing_hash
        require(running == posting.entries_hash, "the entries do not give the account's hash")
        starts_earlier = bool(self.entries) and self.entries[0].height < first
        is_whole = len(self.entries) == posting.entries
        require(starts_earlier or is_whole or self.hash_before == known, "the page starts too late")
        return Statement(
            first,
            through,
            self._balance_before(first),
            self._balance_before(through + 1),
            tuple(entry for entry in self.entries if first <= entry.height <= through),
            opening_hash,
            closing_hash,
        )

    def _balance_before(self, height: int) -> int:
        later = (entry.balance - entry.change for entry in self.entries if entry.height >= height)
        return next(later, self.anchor.posting.balance)
