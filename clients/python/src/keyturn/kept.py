"""What releases 0.4.0 and 0.4.1 kept of an account's orders before protocol version 5.

The chain forgets their references and nodes may prune them, so this can be their last copy.
"""

from dataclasses import dataclass
from hashlib import sha256
from pathlib import Path
from typing import NamedTuple, TypeVar

from .encoding import FORMAT_VERSION, U16, U32, U64, Hash, decode, encode
from .lacking import Own
from .past import OPENING, Mark, Use
from .sent import SentOrder

T = TypeVar("T")

FORMAT = encode(FORMAT_VERSION, U16)


class Record(NamedTuple):
    mark: Mark
    uses: list[Use]
    """All before the mark."""
    receipts: list[SentOrder]
    """Some later ones."""


@dataclass(frozen=True)
class KeptReceipt(Own):
    position: U32

    @property
    def order(self) -> SentOrder:
        return SentOrder(self.height, self.position, self.transfer, self.reference, self.outcome)


@dataclass(frozen=True)
class _Receipts:
    each: tuple[KeptReceipt, ...]


@dataclass(frozen=True)
class _Whole:
    account: Hash
    through: U64
    entries_hash: Hash
    sent_hash: Hash | None
    orders: tuple[Own, ...]


class Folder:
    """`whole` has all orders up to some block, and each `.receipts` file some later ones."""

    def __init__(self, top: Path, network: bytes, account: bytes) -> None:
        self._path, self._account = self.path_in(top, network), account

    @staticmethod
    def path_in(top: Path, network: bytes) -> Path:
        return top / f"orders-{network.hex()}"

    def read(self) -> Record:
        # In this order, whatever another process moves into `whole` is in one of the two.
        files = [read_summed(file, _Receipts) for file in self._path.glob("*.receipts")]
        receipts = [it.order for file in files if file for it in file.each]
        if (whole := self._whole()) is None:
            return Record(OPENING, [], receipts)
        mark = Mark(whole.through + 1, whole.entries_hash, whole.sent_hash)
        return Record(mark, [Use(**vars(it)) for it in whole.orders], receipts)

    def _whole(self) -> _Whole | None:
        whole = read_summed(self._path / "whole", _Whole)
        return whole if whole and whole.account == self._account else None


def read_summed(file: Path, kind: type[T]) -> T | None:
    """None if it is missing or damaged."""
    try:
        data = file.read_bytes()
    except FileNotFoundError:
        return None
    content, checksum = data[:-32], data[-32:]
    is_whole = sha256(content).digest() == checksum and content.startswith(FORMAT)
    return decode(kind, content.removeprefix(FORMAT)) if is_whole else None
