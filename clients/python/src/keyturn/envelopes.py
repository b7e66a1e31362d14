"""What a block keeps of that which travelled beside its transfers, from protocol version 7."""

from dataclasses import dataclass

from .blocks import Contents, EnclosureTrees, Header
from .encoding import U32, U64, encode
from .errors import Invalid, require
from .hashing import Path, tree_of
from .interbank import Capsule


@dataclass(frozen=True)
class Letter:
    position: U32
    ciphertext: bytes


@dataclass(frozen=True)
class Envelope:
    """The listed messages of one dispatch to one receiver."""

    capsule: Capsule
    letters: tuple[Letter, ...]


@dataclass(frozen=True)
class Due:
    position: U32
    deadline_ms: U64


@dataclass(frozen=True)
class Enclosures:
    deadlines: tuple[Due, ...]
    envelopes: tuple[Envelope, ...]

    def __post_init__(self) -> None:
        require(bool(self.deadlines or self.envelopes), "the encoding marks a field that is empty")

    @property
    def trees(self) -> EnclosureTrees:
        return EnclosureTrees(tree_of(self.deadlines), tree_of(self.envelopes))


@dataclass(frozen=True)
class EnvelopeProof:
    envelope: Envelope
    index: U32
    path: Path
    contents: Contents

    def check(self, header: Header) -> None:
        """Ties the envelope to a header, which must still be shown to be committed."""
        self.contents.check(header)
        if self.contents.enclosures is None:
            raise Invalid("the block has no envelopes")
        self.contents.enclosures.envelopes.check(encode(self.envelope), self.index, self.path)
