"""Orders, signed transfers and their receipts."""

from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from enum import IntEnum
from typing import Annotated, Self

from .blocks import Contents, Header
from .caching import cached_property
from .encoding import U32, U64, Hash, Marked, decode, encode
from .errors import Invalid, require
from .hashing import Path, digest
from .owners import Owner, check_holders, is_by_digest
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


Action = Pay | Open | Rekey | Bulk | Claim
MAX_BULK_PAYMENTS = 256
# A long order may be valid for this many windows.
LONG_WINDOWS = 512
_LONG_MARK = 1 << 63


@dataclass(frozen=True)
class Order:
    sender: Hash
    reference: Reference
    last_valid: U64
    after: Annotated[Hash | None, Marked(b"\xff")] = field(default=None, kw_only=True)
    """Makes it a long order, which is valid only while this is the hash of the sender's record."""
    action: Action

    @classmethod
    def bulk(cls, payments: Sequence["Order"]) -> Self:
        """One order for all of these `Pay` orders, which differ in nothing but the payment."""
        require(1 <= len(payments) <= MAX_BULK_PAYMENTS, "a bulk holds 1 to 256 payments")
        sender, last_valid, after = payments[0].sender, payments[0].last_valid, payments[0].after
        items = []
        for order in payments:
            is_alike = (order.sender, order.last_valid, order.after) == (sender, last_valid, after)
            if not (is_alike and isinstance(order.action, Pay)):
                raise Invalid(
                    "a bulk holds payments of one sender and one last valid height and `after`"
                )
            items.append(BulkPayment(order.reference, order.action.receiver, order.action.amount))
        first, *rest = items
        action = Bulk(first.receiver, first.amount, tuple(rest))
        return cls(sender, first.reference, last_valid, action, after=after)

    def members(self) -> list["Order"]:
        """The orders that get an outcome: a bulk's payments, or else this one."""
        if not isinstance(self.action, Bulk):
            return [self]
        first = BulkPayment(self.reference, self.action.receiver, self.action.amount)
        sender, last_valid, after = self.sender, self.last_valid, self.after
        return [
            Order(sender, item.reference, last_valid, Pay(item.receiver, item.amount), after=after)
            for item in (first, *self.action.rest)
        ]

    @cached_property
    def id(self) -> bytes:
        hashed = digest("transfer-id", encode(self._without_proof()))
        mark = 0 if self.after is None else _LONG_MARK
        return (self.last_valid | mark).to_bytes(8, "big") + hashed[8:]

    def is_same_payment(self, other: "Order") -> bool:
        other = replace(other, last_valid=self.last_valid, after=self.after)
        return other._without_proof() == self._without_proof()

    def has_action(self, action: Action) -> bool:
        return self.action == action or self.is_same_payment(replace(self, action=action))

    def sign(self, signer: Signer | JointSigner, network: bytes) -> "Transfer":
        return Transfer(self, signer.sign(network, "transfer", encode(self)))

    def _without_proof(self) -> Self:
        if isinstance(self.action, Rekey):
            return replace(self, action=Rekey(self.action.keys, b""))
        return self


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

    def __bool__(self) -> bool:
        """So that `if receipt.reason:` holds for every rejection, also for that of number 0."""
        return True


@dataclass(frozen=True)
class Outcome:
    reason: Reason | None = None
    """Why the ledger rejected the transfer, or None if it settled."""

    @property
    def settled(self) -> bool:
        return self.reason is None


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
