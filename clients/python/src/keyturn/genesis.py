"""The network's founding file, which is a verifier's root of trust."""

import os
import re
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Self, TypeVar, get_type_hints

from .blocks import Header
from .caching import cached_property
from .committee import (
    BLOCK_RANGES,
    OPEN,
    Access,
    Committee,
    Lineage,
    ListedReader,
    Member,
    Terms,
    check_ranges,
    is_name,
)
from .encoding import FORMAT_VERSION, LATER, U16, U32, U64, Hash, encode, from_hex
from .errors import Invalid, require
from .files import read_json
from .hashing import digest
from .keys import Keys, Suite
from .proofs import Checkpoint, ProofFile

T = TypeVar("T")


def _build(kind: type[T], fields: dict[str, Any], **parsed: object) -> T:
    """A dataclass from a JSON object with exactly its fields, of which some are `parsed`."""
    names = get_type_hints(kind)
    for name in fields:
        require(name in names, f"the field {name!r} is unknown")
    return kind(**{name: fields[name] for name in names} | parsed)


@dataclass(frozen=True)
class Founder:
    operator: str
    weight: U64
    keys: Keys
    proof: bytes

    def terms(self) -> bytes:
        """What the proof signs."""
        return encode(self.operator) + encode(self.weight, U64) + encode(self.keys)


@dataclass(frozen=True)
class Allocation:
    count: U64
    supply: U64
    root: Hash


@dataclass(frozen=True)
class Genesis:
    format: U16
    name: str
    time_ms: U64
    epoch_blocks: U64
    block_ms: U32
    window_blocks: U64
    max_block_bytes: U32
    version: U16
    suite: Suite
    validators: tuple[Founder, ...]
    accounts: Allocation
    access: Access = field(default=OPEN, kw_only=True, metadata=LATER)

    @classmethod
    def load(cls, file: str | Path) -> Self:
        """Reads and verifies a `genesis.json`, and any `genesis.checkpoint` beside it."""
        genesis = read_json(file, "a valid genesis", cls._from_json)
        if os.path.lexists(beside := Path(file).with_suffix(".checkpoint")):
            # It is no field, since those are hashed.
            object.__setattr__(genesis, "checkpoint_header", _read_checkpoint(beside, genesis.hash))
        return genesis

    @cached_property
    def checkpoint_header(self) -> Header | None:
        """That of `checkpoint`. Only `load` gives it one."""
        return None

    def checkpoints(self, given: Checkpoint | None) -> tuple[Checkpoint | None, Checkpoint | None]:
        """The later of its own and the `given` one, and then the earlier if there are two."""
        if given is None or (own := self.checkpoint) is None or own == given:
            return given or self.checkpoint, None
        require(
            own.height != given.height, f"two checkpoints name different blocks at {own.height}"
        )
        return (own, given) if own.height > given.height else (given, own)

    @property
    def checkpoint(self) -> Checkpoint | None:
        """The one beside its file. Clients and verifiers use it unless they are given another."""
        header = self.checkpoint_header
        return Checkpoint(header.height, header.hash) if header else None

    @classmethod
    def _from_json(cls, fields: Any) -> Self:
        require(fields["format"] == FORMAT_VERSION, f"format {fields['format']!r} is unknown")
        founders = tuple(
            _build(Founder, f, keys=Keys.from_json(f["keys"]), proof=from_hex(f["proof"]))
            for f in fields["validators"]
        )
        accounts = fields["accounts"]
        digits = re.fullmatch(r"\+?[0-9]+", accounts["supply"]) is not None
        require(digits, "the supply is not a decimal string")
        allocation = _build(
            Allocation, accounts, supply=int(accounts["supply"]), root=from_hex(accounts["root"])
        )
        suite = Suite.parse(fields["suite"])
        given = fields.get("access", {"closed": False, "readers": []})
        require(isinstance(given["closed"], bool), "`closed` is neither true nor false")
        readers = (_build(ListedReader, it, keys=from_hex(it["keys"])) for it in given["readers"])
        fields = fields | {"access": _build(Access, given, readers=tuple(readers))}
        genesis = _build(cls, fields, suite=suite, validators=founders, accounts=allocation)
        genesis._check()
        return genesis

    @cached_property
    def hash(self) -> bytes:
        return digest("genesis", encode(self, early=self.version < 7))

    @cached_property
    def committee(self) -> Committee:
        members = (Member(i, f.operator, f.weight, f.keys) for i, f in enumerate(self.validators))
        terms = Terms(self.block_ms, self.max_block_bytes, None) if self.version >= 3 else None
        lineage = Lineage() if self.version >= 5 else None
        return Committee(
            0,
            0,
            self.version,
            self.suite,
            tuple(members),
            terms=terms,
            lineage=lineage,
            access=self.access,
        )

    def _check(self) -> None:
        encode(self)  # Refuses a field of the wrong type or range.
        require(is_name(self.name), "the network has a bad name")
        lengths = dict.fromkeys(("epoch_blocks", "window_blocks"), (10, 100_000))
        check_ranges(self, lengths | BLOCK_RANGES)
        self.committee.check()
        require(len(self.committee.keyed) == len(self.validators), "a founder lacks a key")
        network = digest("name", encode(self.name))
        for founder in self.validators:
            is_sound = self.version < 3 or all(key.is_sound() for key in founder.keys.keys)
            require(is_sound, "anyone can sign for a founder's key")
            founder.keys.check(founder.proof, network, "founder", founder.terms())


def _read_checkpoint(file: Path, network: bytes) -> Header:
    """An unusable file is an error, since passing over it would mean trusting the oldest keys."""
    try:
        proof = ProofFile.from_bytes(file.read_bytes())
    except (OSError, Invalid) as error:
        raise Invalid(f"cannot use the checkpoint {file}: {error}") from None
    require(proof.network == network, f"{file} is of another network than the genesis beside it")
    return proof.header
