"""Control messages: what operators and their nodes say to the chain."""

from dataclasses import dataclass
from typing import Annotated

from .assets import AssetTerms
from .clearing import AssetCode
from .committee import ListedReader
from .encoding import U8, U16, U32, U64, Hash, encode
from .hashing import Path, Tree, digest
from .keys import Keys, PublicKey, Suite
from .owners import Owner

SeatId = Annotated[bytes, 16]


@dataclass(frozen=True)
class ClassicalAccounts:
    rule: U8


@dataclass(frozen=True)
class Openers:
    accounts: tuple[Hash, ...] | None


@dataclass(frozen=True)
class _Limit:
    value: U32


class MaxAccounts(_Limit): ...


class BlockMs(_Limit): ...


class MaxBlockBytes(_Limit): ...


class LastingPerSecond(_Limit): ...


class LastingPerAccount(_Limit): ...


Limit = BlockMs | MaxBlockBytes | LastingPerSecond | LastingPerAccount


@dataclass(frozen=True)
class RetiredAccounts:
    scheme: U8
    rule: U8


@dataclass(frozen=True)
class Parameters:
    parameters: tuple[ClassicalAccounts | MaxAccounts | Openers | Limit | RetiredAccounts, ...]


@dataclass(frozen=True)
class Version:
    version: U16


@dataclass(frozen=True)
class Applicant:
    operator: str
    weight: U64
    keys: Keys
    proof: bytes


@dataclass(frozen=True)
class NewWeight:
    validator: U32
    weight: U64


@dataclass(frozen=True)
class Members:
    add: tuple[Applicant, ...]
    remove: tuple[U32, ...]
    reweigh: tuple[NewWeight, ...]


@dataclass(frozen=True)
class NewKeys:
    validator: U32
    keys: Keys
    proof: bytes


@dataclass(frozen=True)
class SuiteWithWindow:
    suite: Suite
    epochs: U16


@dataclass(frozen=True)
class SetTimeBack:
    time_ms: U64


@dataclass(frozen=True)
class NewAsset:
    code: AssetCode
    decimals: U8
    keys: Owner
    dated: bool


@dataclass(frozen=True)
class Retire:
    schemes: tuple[U8, ...]


@dataclass(frozen=True)
class ChangeAccess:
    close: bool
    add: tuple[ListedReader, ...]
    remove: tuple[Hash, ...]


_EarlyChange = Suite | Version | Members | NewKeys | SuiteWithWindow | Tree | Parameters


@dataclass(frozen=True)
class Proposal:
    change: _EarlyChange | SetTimeBack | AssetTerms | NewAsset | Retire | ChangeAccess
    """A tree is that of grants."""
    activation: U64
    min_ready: U16
    """In ten-thousandths of the total weight."""
    deadline: U64

    def id(self, validator: int, sequence: int) -> bytes:
        return digest("proposal", encode(validator, U32) + encode(sequence, U64) + encode(self))


@dataclass(frozen=True)
class Register:
    key: PublicKey
    proof: bytes


@dataclass(frozen=True)
class Approve:
    proposal: Hash


@dataclass(frozen=True)
class CancelProposal:
    proposal: Hash


@dataclass(frozen=True)
class Ready:
    proposal: Hash | None
    activation: U64
    keys: tuple[Hash, ...]
    proof: bytes


@dataclass(frozen=True)
class ClaimGrant:
    keys: Keys
    position: U32
    path: Path


@dataclass(frozen=True)
class Seat:
    previous: SeatId | None
    new: SeatId


@dataclass(frozen=True)
class Accept:
    candidate: Hash
    seat: SeatId | None


@dataclass(frozen=True)
class Decline:
    candidate: Hash


@dataclass(frozen=True)
class Notice:
    after: U64
    word: Seat | Accept | Decline


@dataclass(frozen=True)
class Applied: ...


@dataclass(frozen=True)
class Unchanged: ...


@dataclass(frozen=True)
class Refused:
    refusal: U8


@dataclass(frozen=True)
class Control:
    """As a body lists it, with its ruling."""

    validator: U32
    sequence: U64
    suite: Suite
    request: Register | Proposal | Approve | CancelProposal | Ready | ClaimGrant | Notice
    signatures: bytes
    ruling: Applied | Unchanged | Refused

    def check_notice(self, keys: Keys, network: bytes) -> None:
        """Raises `Invalid` unless those keys have signed its notice."""
        signed = encode(self.validator, U32) + encode(self.suite) + encode(self.request)
        keys.check(self.signatures, network, "notice", signed)
