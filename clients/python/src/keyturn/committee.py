"""The validators of a run of epochs."""

from dataclasses import dataclass, field
from typing import Annotated, ClassVar, Self

from .caching import cached_property
from .encoding import LATER, U8, U16, U32, U64, Decoder, Hash, Marked, encode
from .errors import require
from .hashing import digest
from .keys import Keys, Suite, rises
from .schemes import find_scheme

KNOWN_VERSIONS = (1, 2, 3, 4, 5, 6, 7)
BLOCK_RANGES = {"block_ms": (20, 60_000), "max_block_bytes": (2**20, 2**26)}
MAX_MEMBERS = 1024
MAX_READERS = 256
MAX_WEIGHT = 2**40


def is_name(text: str) -> bool:
    return 1 <= len(text.encode()) <= 64 and not any(c < " " or c == "\x7f" for c in text)


@dataclass(frozen=True)
class Member:
    id: U32
    operator: str
    weight: U64
    keys: Keys


def check_ranges(holder: object, ranges: dict[str, tuple[int, int]]) -> None:
    for name, (least, most) in ranges.items():
        require(least <= getattr(holder, name) <= most, f"{name} is not from {least} to {most}")


@dataclass(frozen=True)
class Terms:
    block_ms: U32
    max_block_bytes: U32
    late_keys_until: U64 | None


@dataclass(frozen=True)
class SetBack:
    height: U64
    time_ms: U64


@dataclass(frozen=True)
class Lineage:
    """What a committee inherits from all before it, from protocol version 5."""

    retired: tuple[U8, ...] = ()
    time_set_backs: tuple[SetBack, ...] = ()

    def __post_init__(self) -> None:
        is_sorted = rises(self.retired) and rises([it.height for it in self.time_set_backs])
        require(is_sorted, "the lineage is not in rising order")


@dataclass(frozen=True)
class ListedReader:
    """The specification's `Reader`."""

    name: str
    keys: Hash
    """The fingerprint of its keys."""


@dataclass(frozen=True)
class Access:
    """Whether a network is closed, and who beside its validators may read all of it."""

    closed: bool = False
    readers: tuple[ListedReader, ...] = ()

    def check(self) -> None:
        require(len(self.readers) <= MAX_READERS, "the committee has too many readers")
        require(
            rises([int.from_bytes(it.keys) for it in self.readers]), "the readers' keys do not rise"
        )
        require(all(is_name(it.name) for it in self.readers), "a reader has a bad name")


OPEN = Access()


@dataclass(frozen=True)
class _WithLineage:
    TAG: ClassVar[bytes] = b"\xff" * 4

    number: U32
    first_height: U64
    version: U16
    suite: Suite
    members: tuple[Member, ...]
    terms: Terms
    lineage: Lineage


@dataclass(frozen=True)
class _WithAccess(_WithLineage):
    TAG: ClassVar[bytes] = b"\xfe" + b"\xff" * 3

    access: Access

    def __post_init__(self) -> None:
        require(self.access != OPEN, "the encoding marks a field that is empty")


@dataclass(frozen=True)
class Committee:
    number: U32
    first_height: U64
    terms: Annotated[Terms | None, Marked(bytes(2))] = field(default=None, kw_only=True)
    version: U16
    suite: Suite
    members: tuple[Member, ...]
    lineage: Lineage | None = field(default=None, kw_only=True, metadata=LATER)
    access: Access = field(default=OPEN, kw_only=True, metadata=LATER)

    def to_bytes(self) -> bytes:
        if self.access != OPEN:
            return encode(self, _WithAccess)
        return encode(self, early=True) if self.lineage is None else encode(self, _WithLineage)

    @classmethod
    def read_from(cls, decoder: Decoder) -> Self:
        for form in (_WithLineage, _WithAccess):
            if decoder.is_at(form.TAG):
                return cls(**vars(decoder.read(form)))
        return decoder.read(cls, early=True)

    @property
    def retired(self) -> frozenset[int]:
        """The ids of the schemes that are retired for good."""
        return frozenset(self.lineage.retired if self.lineage else ())

    @property
    def time_set_backs(self) -> tuple[SetBack, ...]:
        return self.lineage.time_set_backs if self.lineage else ()

    @cached_property
    def hash(self) -> bytes:
        return digest("committee", encode(self))

    @cached_property
    def keyed(self) -> dict[int, Member]:
        """The members that can vote, by id."""
        return {m.id: m for m in self.members if m.keys.schemes == self.suite.schemes}

    def is_quorum(self, weight: int) -> bool:
        return 3 * weight > 2 * sum(member.weight for member in self.members)

    def check(self) -> None:
        require(self.version in KNOWN_VERSIONS, f"protocol version {self.version} is unknown")
        if self.terms is not None:
            require(self.version >= 3, "a committee has terms before protocol version 3")
            check_ranges(self.terms, BLOCK_RANGES)
        if self.lineage is not None:
            require(self.version >= 5, "a committee has a lineage before protocol version 5")
            is_past = all(it.height <= self.first_height for it in self.time_set_backs)
            require(is_past, "the time is set back after the committee's first height")
        require(self.version >= 7 or self.access == OPEN, "closure needs protocol version 7")
        self.access.check()
        for scheme in map(find_scheme, (*self.suite.schemes, *self.retired)):
            usable = scheme.since_version <= self.version
            require(usable, f"{scheme.name} is not usable in protocol version {self.version}")
        can_vote = all(find_scheme(scheme).can_vote for scheme in self.suite.schemes)
        require(can_vote, "the suite has a scheme that is only for accounts")
        require(len(self.members) <= MAX_MEMBERS, "the committee has too many members")
        require(rises([member.id for member in self.members]), "the members' ids do not rise")
        for member in self.members:
            require(1 <= member.weight <= MAX_WEIGHT, f"member {member.id} has a bad weight")
            require(is_name(member.operator), f"member {member.id} has a bad operator name")
        keys = [key for member in self.members for key in member.keys.keys]
        for key in keys:
            require(key.scheme in self.suite.schemes, "a member has a key outside the suite")
            require(key.is_acceptable(self.version), "a member's key is not acceptable")
        if self.version >= 4 and self.suite.strength_without(self.retired) > 0:
            keys = [key for key in keys if key.scheme not in self.retired]
            keys = [key for key in keys if find_scheme(key.scheme).strength > 0]
        require(len(set(keys)) == len(keys), "a key appears twice")
        keyed_weight = sum(member.weight for member in self.keyed.values())
        require(self.is_quorum(keyed_weight), "the keyed members are not a quorum")

    def check_ratchet(self, old: Self) -> None:
        """Raises `Invalid` unless its suite and retired schemes may follow those of `old`."""
        require(self.retired >= old.retired, "a retired scheme is no longer retired")
        before, after = (it.suite.strength_without(it.retired) for it in (old, self))
        changed = set(old.suite.schemes) ^ set(self.suite.schemes)
        if self.retired != old.retired:
            require(not changed, "the handover both retires a scheme and changes the suite")
            require(before == 0 or after > 0, "the suite's last post-quantum scheme is retired")
            return
        require(after >= before, "the suite's strength falls")
        require(len(changed) <= 1, "the suite changes by more than one scheme")
        added = changed.intersection(self.suite.schemes)
        require(self.retired.isdisjoint(added), "a retired scheme is added to the suite")
