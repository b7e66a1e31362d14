"""Orders, signed transfers and their receipts."""

from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from enum import IntEnum
from functools import partial
from typing import Annotated, Any, Self, cast, get_args

from .blocks import Contents, Header
from .caching import cached_property
from .clearing import Accept, AssetCode, Decline, End, Expire, Hold, Issue, Pledge, Redeem, Suspend
from .details import NO_DETAILS, Details
from .encoding import LATER, U8, U32, U64, Decoder, Hash, Marked, decode, encode
from .errors import Invalid, require
from .hashing import Path, digest
from .interbank import Amend, Answer, Capsule, Lock, Message, Publish
from .owners import Identity, Owner, check_holders, is_by_digest
from .references import Reference
from .signer import JointSigner, Signer


@dataclass(frozen=True)
class Pay:
    receiver: Hash
    amount: U64


@dataclass(frozen=True)
class Open:
    keys: Owner
    amount: U64
    dated: bool = field(default=False, kw_only=True, metadata=LATER)

    @property
    def account(self) -> bytes:
        return Identity(self.keys, self.dated).account


@dataclass(frozen=True)
class OpenIn(Open):
    """Opens an account of any asset but the first."""

    asset: AssetCode = field(kw_only=True)

    @property
    def account(self) -> bytes:
        return Identity(self.keys, self.dated, self.asset).account


@dataclass(frozen=True)
class Rekey:
    keys: Owner
    proof: bytes

    @classmethod
    def to(
        cls, signer: Signer | JointSigner, network: bytes, sender: bytes, reference: bytes
    ) -> Self:
        signed = sender + reference + encode(signer.keys)
        return cls(signer.keys, signer.sign(network, "rekey", signed))


@dataclass(frozen=True)
class BulkPayment:
    """The specification's `Payment`."""

    reference: Reference
    receiver: Hash
    amount: U64
    details: Details = field(default=NO_DETAILS, kw_only=True, metadata=LATER)


@dataclass(frozen=True)
class Bulk:
    """Many payments under one signature, from protocol version 3. Make one with `Order.bulk`."""

    receiver: Hash
    amount: U64
    rest: tuple[BulkPayment, ...]


@dataclass(frozen=True)
class Claim:
    """Gives a frozen account the keys that a proposal has granted it. Those keys sign it."""

    keys: Owner
    position: U32
    path: Path


@dataclass(frozen=True)
class Cancel:
    """Uses up its reference, from protocol version 5. Its outcome is always `CANCELLED`."""


Leg = Pay | Accept


@dataclass(frozen=True)
class Step:
    reference: Reference
    details: Details
    leg: Leg


@dataclass(frozen=True)
class Atomic:
    """A bulk that settles whole or not at all. Make one with `Order.atomic`."""

    leg: Leg
    rest: tuple[Step, ...]


@dataclass(frozen=True)
class SettlementTerms:
    """The specification's `Terms`: what an atomic bulk must be, to settle the holds bound to them."""

    sender: Hash
    legs: tuple[Leg, ...]

    @property
    def digest(self) -> bytes:
        return digest("terms", encode(self))


@dataclass(frozen=True)
class Part:
    """A member's action, with what travels beside it. No id covers that."""

    action: "Pay | Cancel | Hold | Message | Answer | Amend"
    deadline_ms: U64 | None = None
    ciphertext: bytes = b""

    def __post_init__(self) -> None:
        is_timed = isinstance(self.action, Pay | Hold | Message)
        require(is_timed or isinstance(self.action, Cancel | Answer | Amend), _NO_MEMBER)
        require(is_timed or self.deadline_ms is None, "this order can have no deadline")
        require(isinstance(self.action, Message) or not self.ciphertext, "only a message is sealed")

    def to_bytes(self) -> bytes:
        sealed = encode(self.ciphertext) if isinstance(self.action, Message) else b""
        return encode(self.action, Action) + encode(self.deadline_ms, U64 | None) + sealed

    @classmethod
    def read_from(cls, decoder: Decoder) -> Self:
        # One that is itself a dispatch is refused unread, so that no input nests deeply.
        require(not decoder.is_at(bytes([get_args(Action).index(Dispatch)])), _NO_MEMBER)
        action, deadline_ms = decoder.read(cast(Any, Action)), decoder.read(cast(Any, U64 | None))
        return cls(action, deadline_ms, decoder.sized() if isinstance(action, Message) else b"")


@dataclass(frozen=True)
class Item:
    reference: Reference
    details: Details
    part: Part


@dataclass(frozen=True)
class Dispatch:
    """A bulk of holds, ends and messages, from protocol version 7."""

    first: Part
    rest: tuple[Item, ...]
    capsules: tuple[Capsule, ...]

    def __post_init__(self) -> None:
        actions = (self.first.action, *(it.part.action for it in self.rest))
        receivers = {it.receiver for it in actions if isinstance(it, Message)}
        require(len(receivers) == len(self.capsules), "each receiver of a message has one capsule")


_NO_MEMBER = "a dispatch has only payments, cancellations, holds, messages, ends and amendments"
_OfVersion4 = Pay | Open | Rekey | Bulk | Claim
_OfClearing = OpenIn | Issue | Redeem | Suspend | Hold | Accept | Decline | Expire | Atomic
_OfVersion7 = Message | Answer | Dispatch | Amend | Publish | Lock
Action = _OfVersion4 | Cancel | _OfClearing | _OfVersion7
MAX_BULK_PAYMENTS = 256
# A long order may be valid for this many windows.
LONG_WINDOWS = 512
_LONG_MARK = 1 << 63
_MARK_OF_VERSION_5, _PLACE_OF_MARK = b"\xfe", 56


@dataclass(frozen=True)
class _Order5:
    sender: Hash
    reference: Reference
    last_valid: U64
    mark: U8
    long: bool
    details: Details
    action: Action


@dataclass(frozen=True)
class Order:
    sender: Hash
    reference: Reference
    last_valid: U64
    after: Annotated[Hash | None, Marked(b"\xff")] = field(default=None, kw_only=True)
    """Makes it a long order of version 4, valid only while the sender's record has this hash."""
    long: bool = field(default=False, kw_only=True, metadata=LATER)
    """Makes it a long order of version 5, which no other order voids."""
    details: Details = field(default=NO_DETAILS, kw_only=True, metadata=LATER)
    action: Action

    @classmethod
    def bulk(cls, payments: Sequence["Order"]) -> "Order":
        """One order for all of these `Pay` orders, which differ in nothing but the payment."""
        require(1 <= len(payments) <= MAX_BULK_PAYMENTS, "a bulk holds 1 to 256 payments")
        is_alike = len({(it.sender, it.last_valid, it.after, it.long) for it in payments}) == 1
        items = []
        for order in payments:
            if not (is_alike and isinstance(pay := order.action, Pay)):
                raise Invalid("a bulk holds payments of one sender, which are valid equally long")
            items.append(
                BulkPayment(order.reference, pay.receiver, pay.amount, details=order.details)
            )
        first, *rest = items
        return replace(payments[0], action=Bulk(first.receiver, first.amount, tuple(rest)))

    @classmethod
    def atomic(cls, members: Sequence["Order"]) -> "Order":
        """As `bulk`, for `Pay` and `Accept` orders that are to settle together or not at all."""
        require(1 <= len(members) <= MAX_BULK_PAYMENTS, "an atomic bulk has 1 to 256 members")
        steps = []
        for member in members:
            if not isinstance(member.action, Leg):
                raise Invalid("an atomic bulk only pays, and accepts holds")
            steps.append(Step(member.reference, member.details, member.action))
        order = replace(members[0], action=Atomic(steps[0].leg, tuple(steps[1:])))
        require(order.members() == [*members], "its members need one sender and one life")
        return order

    def members(self) -> list["Order"]:
        """The orders that get an outcome: a bulk's members, or else this one."""
        if isinstance(atomic := self.action, Atomic):
            return [
                replace(self, reference=it.reference, details=it.details, action=it.leg)
                for it in (Step(self.reference, self.details, atomic.leg), *atomic.rest)
            ]
        if isinstance(dispatch := self.action, Dispatch):
            return [
                replace(self, reference=it.reference, details=it.details, action=it.part.action)
                for it in (Item(self.reference, self.details, dispatch.first), *dispatch.rest)
            ]
        if not isinstance(bulk := self.action, Bulk):
            return [self]
        first = BulkPayment(self.reference, bulk.receiver, bulk.amount, details=self.details)
        member = partial(Order, self.sender, after=self.after, long=self.long)
        return [
            member(it.reference, self.last_valid, Pay(it.receiver, it.amount), details=it.details)
            for it in (first, *bulk.rest)
        ]

    @property
    def needs_version_5(self) -> bool:
        """Whether the early form cannot say it."""
        match self.action:
            case _ if self.long or self.details:
                return True
            case Bulk(rest=rest):
                return any(it.details for it in rest)
            case Open(dated=True):
                return True
        return isinstance(self.action, Cancel | _OfClearing | _OfVersion7)

    def to_bytes(self) -> bytes:
        if not self.needs_version_5:
            return encode(self, early=True)
        require(self.after is None, "an order of protocol version 5 has no `after`")
        start = self.sender, self.reference, self.last_valid, _MARK_OF_VERSION_5[0]
        return encode(_Order5(*start, self.long, self.details, self.action))

    @classmethod
    def read_from(cls, decoder: Decoder) -> Self:
        if is_marked := decoder.is_at(_MARK_OF_VERSION_5, _PLACE_OF_MARK):
            it = decoder.read(_Order5)
            order = cls(
                it.sender, it.reference, it.last_valid, it.action, long=it.long, details=it.details
            )
        else:
            order = decoder.read(cls, early=True)
        require(order.needs_version_5 == is_marked, "the order is not in its own form")
        return order

    @cached_property
    def id(self) -> bytes:
        hashed = digest("transfer-id", encode(self._without_proof))
        mark = _LONG_MARK if self.long or self.after is not None else 0
        return (self.last_valid | mark).to_bytes(8, "big") + hashed[8:]

    def ended_hold(self, outcome: "Outcome") -> Pledge | None:
        """The chain need not have checked the pledge of an end that it has rejected."""
        return (
            self.action.pledge if isinstance(self.action, End) and outcome.reason is None else None
        )

    def is_same_payment(self, other: "Order") -> bool:
        is_rival = (self.sender, self.reference) == (other.sender, other.reference)
        return is_rival and self.does(other.action, other.details)

    def does(self, action: Action, details: Details) -> bool:
        """Whether it is that payment, under whatever reference.

        A hold may have another count of blocks, which its seconds give by the block time of that day.
        """
        if isinstance(action, Hold) and isinstance(self.action, Hold):
            action = replace(action, blocks=self.action.blocks)
        return self.details == details and _bare(self.action) == _bare(action)

    def sign(self, signer: Signer | JointSigner, network: bytes) -> "Transfer":
        return Transfer(self, signer.sign(network, "transfer", encode(self)))

    @property
    def _without_proof(self) -> Self:
        return self if (bare := _bare(self.action)) is self.action else replace(self, action=bare)


def _bare(action: Action) -> Action:
    return Rekey(action.keys, b"") if isinstance(action, Rekey) else action


@dataclass(frozen=True)
class Transfer:
    order: Order
    signatures: bytes

    def check(self, owner: Owner, network: bytes, version: int) -> None:
        """Raises `Invalid` unless `owner` has signed it, in a form that the version allows."""
        action, encoded = self.order.action, encode(self.order)
        owners = [owner, action.keys] if isinstance(action, Open | Rekey | Claim) else [owner]
        is_new = self.order.after is not None or any(len(it.holders) > 1 for it in owners)
        require(version >= 4 or not is_new, "the transfer needs protocol version 4")
        require(version >= 5 or not self.order.needs_version_5, "it needs protocol version 5")
        require(version >= 7 or not isinstance(action, _OfVersion7), "it needs protocol version 7")
        require(version < 5 or self.order.after is None, "protocol version 5 has no `after`")
        if version >= 4 and is_by_digest(owner, self.signatures):
            check_holders(owner, self.signatures, network, "transfer", encoded)
        else:
            owner.check(self.signatures, network, "transfer", encoded)


def last_valid_of(transfer_id: bytes) -> tuple[int, bool]:
    """The last valid height that an id names, and whether its order is long."""
    number = int.from_bytes(transfer_id[:8], "big")
    return number & ~_LONG_MARK, number >= _LONG_MARK


def first_valid(transfer_id: bytes, window_blocks: int) -> int:
    """The lowest height at which that order can have had its outcome."""
    last_valid, is_long = last_valid_of(transfer_id)
    return max(0, last_valid - window_blocks * (LONG_WINDOWS if is_long else 1))


class Reason(IntEnum):
    INSUFFICIENT_FUNDS = 0
    UNKNOWN_RECEIVER = 1
    ZERO_AMOUNT = 2
    ACCOUNT_EXISTS = 3
    BAD_KEYS = 4
    BAD_PROOF = 5
    WEAKER_KEYS = 6
    NOT_AN_OPENER = 7
    CLASSICAL_CLOSED = 8
    TOO_MANY_ACCOUNTS = 9
    NO_QUOTA = 10
    CANCELLED = 11
    WRONG_ASSET = 12
    NOT_THE_ISSUER = 13
    SUPPLY_OVERFLOW = 14
    RECEIVER_SUSPENDED = 15
    BAD_DURATION = 16
    HOLD_EXISTS = 17
    TOO_MANY_HOLDS = 18
    NO_SUCH_HOLD = 19
    NOT_THE_RECEIVER = 20
    PAYER_SUSPENDED = 21
    WRONG_TERMS = 22
    BULK_FAILED = 23
    BULK_UNFUNDED = 24
    LATE = 25
    AGENT_MOVED = 26
    UNKNOWN_AGENT = 27
    REGISTER_FULL = 28
    OTHER_SECRET = 29
    LOCKED = 30

    def __bool__(self) -> bool:
        """So that `if receipt.reason:` holds for every rejection, also for that of number 0."""
        return True


class Unpaid(IntEnum):
    """The outcomes of a hold, of its ends, and of a message with no money. They pay nobody, and are no rejection."""

    HELD = 2
    DECLINED = 3
    EXPIRED = 4
    DELIVERED = 5


@dataclass(frozen=True)
class Outcome:
    reason: Reason | None = None
    """Why the ledger rejected the transfer, if it did."""
    hold: Unpaid | None = None

    @property
    def settled(self) -> bool:
        return self.reason is None and self.hold is None

    @property
    def needs_version_7(self) -> bool:
        return self.hold is Unpaid.DELIVERED or (self.reason or 0) >= Reason.LATE

    def to_bytes(self) -> bytes:
        return bytes([self.hold or 0] if self.reason is None else [1, self.reason])

    @classmethod
    def read_from(cls, decoder: Decoder) -> "Outcome":
        if (tag := decoder.variant(max(Unpaid) + 1)) > 1:
            return cls(hold=Unpaid(tag))
        return OUTCOMES[decoder.read(Reason) if tag else None]


OUTCOMES = {reason: Outcome(reason) for reason in (None, *Reason)}


@dataclass(frozen=True)
class Receipt:
    transfer: Transfer
    outcome: Outcome
    position: U32
    path: Path
    contents: Contents
    header: Header

    def check(self) -> None:
        """Checks the transfer against the header, which must still be shown to be committed."""
        self.contents.check(self.header)
        item = encode(self.transfer) + encode(self.outcome)
        self.contents.transfers.check(item, self.position, self.path)


@dataclass(frozen=True)
class _Listing:
    """The start of a receipt."""

    transfer: Transfer
    outcome: Outcome
    position: U32
    path: Path


class ReceiptDecoder:
    """Decodes receipts one after another. Those of one block share its contents and header."""

    def __init__(self) -> None:
        self._blocks: dict[bytes, tuple[Contents, Header]] = {}

    def decode(self, data: bytes) -> Receipt:
        for end, block in self._blocks.items():
            if data.endswith(end):
                it = decode(_Listing, data.removesuffix(end))
                return Receipt(it.transfer, it.outcome, it.position, it.path, *block)
        receipt = decode(Receipt, data)
        block = receipt.contents, receipt.header
        self._blocks[b"".join(map(encode, block))] = block
        return receipt
