"""What a wallet keeps of its account's orders before protocol version 5, as the command line does.

The chain forgets their references and nodes may prune them, so this can be their last copy.
"""

import logging
import secrets
import time
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from hashlib import sha256
from pathlib import Path
from typing import NamedTuple, TypeVar

from .encoding import FORMAT_VERSION, U16, U32, U64, Hash, decode, encode
from .errors import Invalid
from .files import locked, make_directory, write_file
from .lacking import Own
from .past import OPENING, Mark, Use
from .sent import SentOrder

T = TypeVar("T")

FORMAT = encode(FORMAT_VERSION, U16)

_log = logging.getLogger("keyturn")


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

    def add(self, orders: Sequence[SentOrder]) -> None:
        name = f"{time.time_ns():020}-{secrets.token_hex(4)}-{max(orders).height}.receipts"
        self._write(name, _Receipts(tuple(KeptReceipt(**it._asdict()) for it in orders)))

    def advance(self, mark: Mark, uses: Sequence[Use]) -> None:
        """Takes all orders before the mark, unless it has got further."""
        orders = tuple(Own(*it[:3], it.outcome) for it in uses if it.outcome)
        make_directory(self._path)
        with locked(self._path / ".lock"):
            # Uses with no outcome stay in the `sent.sqlite` that they came from.
            if len(orders) < len(uses) or ((old := self._whole()) and old.through >= mark.end - 1):
                return
            self._write("whole", _Whole(self._account, mark.end - 1, *mark[1:], orders))
            for file in self._path.glob("*.receipts"):
                if (height := file.stem.rpartition("-")[2]).isdecimal() and int(height) < mark.end:
                    file.unlink(missing_ok=True)

    def _whole(self) -> _Whole | None:
        whole = read_summed(self._path / "whole", _Whole)
        return whole if whole and whole.account == self._account else None

    def _write(self, name: str, value: _Whole | _Receipts) -> None:
        make_directory(self._path)
        content = FORMAT + encode(value)
        write_file(self._path / name, content + sha256(content).digest())


def write_first(folders: Iterable[Folder], write: Callable[[Folder], None]) -> None:
    """Writes to the first that allows it. No payment's safety rests on that."""
    errors = []
    for folder in folders:
        try:
            return write(folder)
        except (OSError, Invalid) as error:
            errors.append(error)
    if errors:
        _log.warning("cannot keep the record of orders: %s", errors[0])
    return None


def read_summed(file: Path, kind: type[T]) -> T | None:
    """None if it is missing or damaged."""
    try:
        data = file.read_bytes()
    except FileNotFoundError:
        return None
    content, checksum = data[:-32], data[-32:]
    is_whole = sha256(content).digest() == checksum and content.startswith(FORMAT)
    return decode(kind, content.removeprefix(FORMAT)) if is_whole else None
