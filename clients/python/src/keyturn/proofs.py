"""Checkpoints, and the proof files that verify offline."""

import re
from dataclasses import dataclass
from typing import Self

from .blocks import Ancestry, Certificate, Handover, Header
from .encoding import FORMAT_VERSION, U16, U64, Hash, decode, encode
from .errors import require
from .log import LogFact, LogReceipt
from .transfers import Receipt

Subject = Header | Receipt | LogReceipt | LogFact

_MAGIC = b"KTNPROOF"
_VERSION = encode(FORMAT_VERSION, U16)


@dataclass(frozen=True)
class Checkpoint:
    """A block that is trusted from outside the chain."""

    height: U64
    hash: Hash

    @classmethod
    def parse(cls, text: str) -> Self:
        shapely = re.fullmatch("[1-9][0-9]{0,19}:[0-9a-fA-F]{64}", text) is not None
        require(shapely, "a checkpoint is HEIGHT:HASH, with a height above 0")
        height, block_hash = text.split(":")
        return cls(int(height), bytes.fromhex(block_hash))

    def is_of(self, header: Header) -> bool:
        return (header.height, header.hash) == (self.height, self.hash)

    def __str__(self) -> str:
        return f"{self.height}:{self.hash.hex()}"


@dataclass(frozen=True)
class ByCertificate:
    via: Ancestry | None
    certificate: Certificate


@dataclass(frozen=True)
class ByCheckpoint:
    path: Ancestry | None


@dataclass(frozen=True)
class ProofFile:
    network: Hash
    subject: Subject
    support: ByCertificate | ByCheckpoint
    handovers: tuple[Handover, ...] = ()
    checkpoint_header: Header | None = None

    @classmethod
    def from_bytes(cls, data: bytes) -> Self:
        """Decodes a file. `Verifier.verify` says whether it is true."""
        require(data.startswith(_MAGIC), "this is not a proof file")
        data = data.removeprefix(_MAGIC)
        require(data.startswith(_VERSION), f"the proof file is not of format {FORMAT_VERSION}")
        return decode(cls, data.removeprefix(_VERSION))

    def to_bytes(self) -> bytes:
        return _MAGIC + _VERSION + encode(self)

    @property
    def header(self) -> Header:
        return header_of(self.subject)


def header_of(subject: Subject) -> Header:
    return subject if isinstance(subject, Header) else subject.header
