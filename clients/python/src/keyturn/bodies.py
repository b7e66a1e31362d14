"""Block bodies from protocol version 3 on. No payment or receipt needs one."""

from dataclasses import dataclass, field
from typing import Annotated

from .accounts import Posting
from .blocks import ENCLOSURES, Contents
from .controls import Control
from .details import Details
from .encoding import U32, U64, Hash
from .envelopes import Enclosures
from .hashing import Tree, tree_of
from .interbank import Capsule
from .references import Reference
from .transfers import Item, Outcome, Pay, Transfer


@dataclass(frozen=True)
class Single:
    signatures: bytes


@dataclass(frozen=True)
class OfRekey:
    signatures: bytes
    proof: bytes


@dataclass(frozen=True)
class Dropped:
    place: U32
    reference: Reference
    pay: Pay


@dataclass(frozen=True)
class DroppedWithDetails(Dropped):
    details: Details


@dataclass(frozen=True)
class OfBulk:
    signatures: bytes
    members: U32
    dropped: tuple[Dropped, ...]


@dataclass(frozen=True)
class OfBulkWithDetails(OfBulk):
    dropped: tuple[DroppedWithDetails, ...]


@dataclass(frozen=True)
class OfAtomic:
    signatures: bytes
    members: U32


@dataclass(frozen=True)
class DroppedItem:
    place: U32
    item: Item


@dataclass(frozen=True)
class OfDispatch:
    signatures: bytes
    members: U32
    dropped: tuple[DroppedItem, ...]
    unused: tuple[Capsule, ...]


@dataclass(frozen=True)
class Listed:
    transfer: Transfer
    outcome: Outcome


Witness = Single | OfRekey | OfBulk | OfBulkWithDetails | OfAtomic | OfDispatch


@dataclass(frozen=True)
class Kept:
    witnesses: tuple[Witness, ...]


@dataclass(frozen=True)
class Body:
    clock_ms: U64
    batches: Hash
    mark: U32
    signatures: Kept | Tree
    """A node may prune the witnesses, and keep only their tree."""
    enclosures: Annotated[Enclosures | None, ENCLOSURES] = field(default=None, kw_only=True)
    controls: tuple[Control, ...]
    transfers: tuple[Listed, ...]
    postings: tuple[Posting, ...]

    def contents(self) -> Contents:
        kept = self.signatures
        witnesses = tree_of(kept.witnesses, Witness) if isinstance(kept, Kept) else kept
        lists = map(tree_of, (self.controls, self.transfers, self.postings))
        enclosures = self.enclosures.trees if self.enclosures else None
        return Contents(
            self.clock_ms, self.batches, *lists, witnesses=witnesses, enclosures=enclosures
        )
