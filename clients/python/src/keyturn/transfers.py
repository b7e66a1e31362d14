"""Orders, signed transfers and their receipts."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from enum import IntEnum
from typing import Self

from .blocks import Contents, Header
from .encoding import U32, U64, Hash, encode
from .errors import Invalid, require
from .hashing import Path, digest
from .keys import Keys
from .references import Reference
from .signer import Signer


@dataclass(frozen=True)
class Pay:
    receiver: Hash
    amount: U64


@dataclass(frozen=True)
class Open:
    keys: Keys
    amount: U64


@dataclass(frozen=True)
class Rekey:
    keys: Keys
    proof: bytes

    @classmethod
    def to(cls, signer: Signer, network: bytes, sender: bytes, reference: bytes) -> Self:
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

    keys: Keys
    position: U32
    path: Path


Action = Pay | Open | Rekey | Bulk | Claim
MAX_BULK_PAYMENTS = 256


@dataclass(frozen=True)
class Order:
    sender: Hash
    reference: Reference
    last_valid: U64
    action: Action

    @classmethod
    def bulk(cls, payments: Sequence["Order"]) -> Self:
        """One order for all of these `Pay` orders, which share a sender and a last valid height."""
        require(1 <= len(payments) <= MAX_BULK_PAYMENTS, "a bulk holds 1 to 256 payments")
        sender, last_valid, items = payments[0].sender, payments[0].last_valid, []
        for order in payments:
            is_alike = (order.sender, order.last_valid) == (sender, last_valid)
            if not (is_alike and isinstance(order.action, Pay)):
                raise Invalid("a bulk holds payments of one sender and one last valid height")
            items.append(BulkPayment(order.reference, order.action.receiver, order.action.amount))
        first, *rest = items
        return cls(
            sender, first.reference, last_valid, Bulk(first.receiver, first.amount, tuple(rest))
        )

    def members(self) -> list["Order"]:
        """The orders that get an outcome: a bulk's payments, or else this one."""
        if not isinstance(self.action, Bulk):
            return [self]
        first = BulkPayment(self.reference, self.action.receiver, self.action.amount)
        return [
            Order(self.sender, item.reference, self.last_valid, Pay(item.receiver, item.amount))
            for item in (first, *self.action.rest)
        ]

    @property
    def id(self) -> bytes:
        hashed = digest("transfer-id", encode(self._without_proof()))
        return self.last_valid.to_bytes(8, "big") + hashed[8:]

    def is_same_payment(self, other: "Order") -> bool:
        return replace(other, last_valid=self.last_valid)._without_proof() == self._without_proof()

    def has_action(self, action: Action) -> bool:
        return self.action == action or self.is_same_payment(replace(self, action=action))

    def sign(self, signer: Signer, network: bytes) -> "Transfer":
        return Transfer(self, signer.sign(network, "transfer", encode(self)))

    def _without_proof(self) -> Self:
        if isinstance(self.action, Rekey):
            return replace(self, action=Rekey(self.action.keys, b""))
        return self


@dataclass(frozen=True)
class Transfer:
    order: Order
    signatures: bytes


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


@dataclass(frozen=True)
class Outcome:
    reason: Reason | None = None
    """Why the ledger rejected the transfer, or None if it settled."""

    @property
    def settled(self) -> bool:
        return self.reason is None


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
