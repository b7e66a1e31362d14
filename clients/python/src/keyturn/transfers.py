"""Orders, signed transfers and their receipts."""

from dataclasses import dataclass, replace
from enum import IntEnum
from typing import Self

from .blocks import Contents, Header
from .encoding import U32, U64, Hash, encode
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


Action = Pay | Open | Rekey


@dataclass(frozen=True)
class Order:
    sender: Hash
    reference: Reference
    last_valid: U64
    action: Action

    @property
    def id(self) -> bytes:
        hashed = digest("transfer-id", encode(self._without_proof()))
        return self.last_valid.to_bytes(8, "big") + hashed[8:]

    def is_same_payment(self, other: "Order") -> bool:
        return replace(other, last_valid=self.last_valid)._without_proof() == self._without_proof()

    def has_action(self, action: Action) -> bool:
        return self.is_same_payment(replace(self, action=action))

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
