"""What the chain remembers of an account's past orders, from protocol version 5."""

from dataclasses import dataclass

from .clearing import Suspension
from .encoding import U8, U16, U32, U64
from .errors import require
from .sent import Sent


@dataclass(frozen=True)
class Rise:
    height: U64
    to: U64


@dataclass(frozen=True)
class Floor:
    """A dated account's payment takes no effect if it was created at or before the floor."""

    base: U64
    older: Rise
    newer: Rise

    def at(self, height: int) -> int:
        return max([self.base, *(it.to for it in (self.older, self.newer) if it.height <= height)])


@dataclass(frozen=True)
class Lasting:
    earlier: Sent | None
    """The sent record as version 5 found it, unless that was empty."""


_LOCKED = 4


@dataclass(frozen=True)
class Profile:
    memory: Lasting | Floor
    logged_epoch: U32
    logged: U32
    asset: U16
    restraints: U8
    """Its suspension, with 4 added if it is locked."""
    held: U64
    """The money in the account's open holds, which its balance leaves out."""

    def __post_init__(self) -> None:
        is_known = self.restraints < 2 * _LOCKED
        require(is_known, f"the encoding has the unknown variant {self.restraints}")

    @property
    def suspension(self) -> Suspension:
        return Suspension(self.restraints % _LOCKED)

    @property
    def locked(self) -> bool:
        """Whether its issuer has it count as frozen, from protocol version 7."""
        return self.restraints >= _LOCKED
