"""The proof that a hold is open."""

from dataclasses import dataclass, field
from typing import Annotated

from .accounts import StateSummary
from .blocks import Header
from .clearing import Pledge
from .encoding import U32, U64, Hash, Marked, encode
from .errors import Invalid, require
from .hashing import Path


@dataclass(frozen=True)
class Bounds:
    """What protocol version 7 adds to a hold."""

    deadline_ms: U64 | None = None
    is_interbank: bool = False


@dataclass(frozen=True)
class OpenHold:
    id: Hash
    pledge: Pledge
    until: U64
    bounds: Annotated[Bounds, Marked(b"\xfe", Bounds())] = field(default=Bounds(), kw_only=True)
    terms: Hash | None


@dataclass(frozen=True)
class HoldProof:
    hold: OpenHold
    slot: U32
    path: Path
    state: StateSummary

    def check(self, header: Header, hold: bytes) -> None:
        """Ties the hold to a header, which must still be shown to be committed."""
        require(self.hold.id == hold, "the proof is of another hold")
        require(self.state.root == header.state, "the state is not the header's")
        if self.state.log is None:
            raise Invalid("the state has no holds")
        self.state.log.holds.check(encode(self.hold, OpenHold | None), self.slot, self.path)
