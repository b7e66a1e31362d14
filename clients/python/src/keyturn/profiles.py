"""What the chain remembers of an account's past orders, from protocol version 5."""

from dataclasses import dataclass

from .clearing import Suspension
from .encoding import U16, U32, U64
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


@dataclass(frozen=True)
class Profile:
    memory: Lasting | Floor
    logged_epoch: U32
    logged: U32
    asset: U16
    suspension: Suspension
    held: U64
    """The money in the account's open holds, which its balance leaves out."""
