"""The actions of a clearing house, from protocol version 5: issuance, suspension, holds and terms."""

import re
from dataclasses import dataclass
from enum import IntEnum
from typing import Self

from .details import NO_DETAILS, Details
from .encoding import U32, U64, Hash, ShortText
from .errors import require
from .references import Reference


class AssetCode(ShortText):
    __slots__ = ()

    def __new__(cls, text: str) -> Self:
        is_code = isinstance(text, str) and re.fullmatch("[A-Z][A-Z0-9]{0,11}", text) is not None
        require(is_code, f"{text!r:.40} is not 1 to 12 capitals and digits, with a capital first")
        return super().__new__(cls, text)


class Suspension(IntEnum):
    """What an issuer keeps an account from."""

    NONE = 0
    DEBITS = 1
    CREDITS = 2
    BOTH = 3


@dataclass(frozen=True)
class Issue:
    amount: U64


@dataclass(frozen=True)
class Redeem:
    amount: U64


@dataclass(frozen=True)
class Suspend:
    account: Hash
    suspension: Suspension


@dataclass(frozen=True)
class Hold:
    receiver: Hash
    amount: U64
    blocks: U32
    terms: Hash | None = None
    """The digest of the only terms that can settle it."""


@dataclass(frozen=True)
class Pledge:
    """Names a hold by what its order said. No two holds ever have the same."""

    sender: Hash
    reference: Reference
    receiver: Hash
    amount: U64
    details: Details = NO_DETAILS


@dataclass(frozen=True)
class End:
    pledge: Pledge


class Accept(End): ...


class Decline(End): ...


class Expire(End):
    """Only the ledger makes one, with no sender and no signature."""
