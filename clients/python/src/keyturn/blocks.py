"""Headers, and the things that show one to be committed."""

from dataclasses import dataclass, field, replace
from typing import Annotated

from .caching import cached_property
from .committee import Committee
from .encoding import U32, U64, Hash, Marked, encode
from .errors import require
from .hashing import Path, Tree, climb, digest, leaf

ENCLOSURES = Marked(b"\xfe\xff\xff\xff")


@dataclass(frozen=True)
class Header:
    height: U64
    parent: Hash
    round: U32
    time_ms: U64
    committee: Hash
    next_committee: Hash
    contents: Hash
    state: Hash
    earlier_epochs: Hash
    earlier_blocks: Hash

    @cached_property
    def hash(self) -> bytes:
        return digest("header", encode(self))


@dataclass(frozen=True)
class EnclosureTrees:
    deadlines: Tree
    envelopes: Tree

    def __post_init__(self) -> None:
        is_used = self.deadlines.size > 0 or self.envelopes.size > 0
        require(is_used, "the encoding marks a field that is empty")


@dataclass(frozen=True)
class Contents:
    clock_ms: U64
    batches: Hash
    witnesses: Annotated[Tree | None, Marked(b"\xff" * 4)] = field(default=None, kw_only=True)
    """From protocol version 3, the transfers' signatures stand apart."""
    enclosures: Annotated[EnclosureTrees | None, ENCLOSURES] = field(default=None, kw_only=True)
    """From protocol version 7, if any transfer came with a deadline or a message."""
    controls: Tree
    transfers: Tree
    postings: Tree

    def __post_init__(self) -> None:
        require(bool(self.witnesses) or not self.enclosures, "enclosures come after witnesses")

    @cached_property
    def hash(self) -> bytes:
        return digest("contents" if self.witnesses is None else "contents-3", encode(self))

    def check(self, header: Header) -> None:
        require(self.hash == header.contents, "the contents are not the header's")


@dataclass(frozen=True)
class Propose:
    block: Hash
    prepared: U32 | None


@dataclass(frozen=True)
class Prepare:
    block: Hash


@dataclass(frozen=True)
class Commit:
    block: Hash


@dataclass(frozen=True)
class Skip:
    pass


@dataclass(frozen=True)
class VoteStatement:
    """The specification's `Statement`: what a vote says."""

    height: U64
    round: U32
    ballot: Propose | Prepare | Commit | Skip


@dataclass(frozen=True)
class Signature:
    signer: U32
    signatures: bytes


@dataclass(frozen=True)
class Certificate:
    statement: VoteStatement
    signers: tuple[Signature, ...]


@dataclass(frozen=True)
class Handover:
    header: Header
    seal: Certificate
    committee: Committee


@dataclass(frozen=True)
class HandoverDiff:
    header: Header
    seal: Certificate
    changed: Committee
    removed: tuple[U32, ...]

    def apply(self, old: Committee) -> Handover:
        gone = {*self.removed, *(member.id for member in self.changed.members)}
        members = [*self.changed.members, *(m for m in old.members if m.id not in gone)]
        new = replace(self.changed, members=tuple(sorted(members, key=lambda member: member.id)))
        return Handover(self.header, self.seal, new)


@dataclass(frozen=True)
class Ancestry:
    descendant: Header
    in_epoch: Path
    across_epochs: Path

    def check(self, header: Header, epoch_blocks: int) -> None:
        """Raises `Invalid` unless this leads from `header` to the descendant."""
        epoch, offset = divmod(header.height, epoch_blocks)
        last_epoch, last_offset = divmod(self.descendant.height, epoch_blocks)
        if epoch == last_epoch:
            require(not self.across_epochs, "the path has the wrong length")
            reached = climb(leaf(header.hash), offset, last_offset, self.in_epoch)
            expected = self.descendant.earlier_blocks
        else:
            epoch_root = climb(leaf(header.hash), offset, epoch_blocks, self.in_epoch)
            reached = climb(leaf(epoch_root), epoch, last_epoch, self.across_epochs)
            expected = self.descendant.earlier_epochs
        require(reached == expected, "the path does not lead to the descendant")


@dataclass(frozen=True)
class Evidence:
    header: Header
    via: Ancestry | None
    certificate: Certificate
