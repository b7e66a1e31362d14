"""The network's founding file, which is a verifier's root of trust."""

import re
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any, Self

from .committee import Committee, Member, is_name
from .encoding import FORMAT_VERSION, U16, U32, U64, Hash, encode, from_hex
from .errors import require
from .files import read_json
from .hashing import digest
from .keys import Keys, Suite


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

    @classmethod
    def load(cls, file: str | Path) -> Self:
        """Reads and verifies a `genesis.json`."""
        return read_json(file, "a valid genesis", cls._from_json)

    @classmethod
    def _from_json(cls, fields: Any) -> Self:
        require(fields["format"] == FORMAT_VERSION, f"format {fields['format']} is unknown")
        founders = tuple(
            Founder(**f | {"keys": Keys.from_json(f["keys"]), "proof": from_hex(f["proof"])})
            for f in fields["validators"]
        )
        accounts = fields["accounts"]
        digits = re.fullmatch(r"\+?[0-9]+", accounts["supply"]) is not None
        require(digits, "the supply is not a decimal string")
        allocation = Allocation(
            **accounts | {"supply": int(accounts["supply"]), "root": from_hex(accounts["root"])}
        )
        suite = Suite.parse(fields["suite"])
        genesis = cls(**fields | {"suite": suite, "validators": founders, "accounts": allocation})
        genesis._check()
        return genesis

    @cached_property
    def hash(self) -> bytes:
        return digest("genesis", encode(self))

    @cached_property
    def committee(self) -> Committee:
        members = (Member(i, f.operator, f.weight, f.keys) for i, f in enumerate(self.validators))
        return Committee(0, 0, self.version, self.suite, tuple(members))

    def _check(self) -> None:
        encode(self)  # Refuses a field of the wrong type or range.
        require(is_name(self.name), "the network has a bad name")
        for field, least, most in (
            ("epoch_blocks", 10, 100_000),
            ("window_blocks", 10, 100_000),
            ("block_ms", 20, 60_000),
            ("max_block_bytes", 2**20, 2**26),
        ):
            require(least <= getattr(self, field) <= most, f"{field} is not from {least} to {most}")
        self.committee.check()
        require(len(self.committee.keyed) == len(self.validators), "a founder lacks a key")
        network = digest("name", encode(self.name))
        for founder in self.validators:
            founder.keys.check(founder.proof, network, "founder", founder.terms())
