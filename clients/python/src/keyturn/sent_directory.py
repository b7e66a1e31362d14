"""A wallet's record of orders in `sent/`, which the command line reads and writes too."""

import secrets
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace
from hashlib import sha256
from pathlib import Path
from struct import Struct
from typing import TypeVar

from .encoding import FORMAT_VERSION, U16, U32, U64, Hash, decode, encode
from .errors import Damaged, Invalid, KeyFileError
from .files import locked, locked_directory, make_directory, sync_directory, write_file
from .references import Reference
from .runs import Run
from .sent import ZERO, SentOrder, hash_after
from .sent_store import MAX_RECENT_ORDERS, Coverage, Found
from .transfers import OUTCOMES, Outcome

T = TypeVar("T")

_Item = tuple[bytes, bytes, int, bytes]
"""A reference, its transfer's id and height, and the encoded outcome."""
_HEAD = Struct("<16s32sQ")
_ENCODED = {reason: encode(outcome) for reason, outcome in OUTCOMES.items()}
_DECODED = {encoded: OUTCOMES[reason] for reason, encoded in _ENCODED.items()}


class _OrderRun(Run[_Item]):
    PAGE_ITEMS = 69

    @property
    def path(self) -> Path:
        return self.directory / f"{self.id:016x}.run"

    @staticmethod
    def pack(item: _Item) -> bytes:
        return _HEAD.pack(*item[:3]) + item[3]

    @staticmethod
    def unpack(data: bytes, count: int) -> list[_Item]:
        items, at = list[_Item](), 0
        for _ in range(count):
            reference, transfer, height = _HEAD.unpack_from(data, at)
            # A rejection has its reason in a second byte.
            outcome, at = at + _HEAD.size, at + _HEAD.size + 1 + data[at + _HEAD.size]
            items.append((reference, transfer, height, data[outcome:at]))
        return items


@dataclass(frozen=True)
class _RunName:
    id: U64
    count: U64


@dataclass(frozen=True)
class _Manifest:
    format: U16
    network: Hash
    account: Hash
    first: U64
    through: U64
    entries_hash: Hash
    runs: tuple[_RunName, ...]


@dataclass(frozen=True)
class _Receipt:
    reference: Reference
    transfer: Hash
    height: U64
    outcome: Outcome
    position: U32


@dataclass(frozen=True)
class _Recent:
    format: U16 = FORMAT_VERSION
    height: U64 = 0
    hash: Hash = ZERO
    """That of the sent record at `height`."""
    orders: tuple[_Receipt, ...] = ()

    def sent_orders(self) -> list[SentOrder]:
        return [
            SentOrder(it.height, it.position, it.transfer, it.reference, it.outcome)
            for it in self.orders
        ]


class SentDirectory:
    """As `SentStore`, for a record from height 0. Processes may share it.

    Its methods raise `Damaged` for its files' contents, and `KeyFileError` for any other fault.
    """

    def __init__(self, top: Path, empty: Coverage, *, may_write: bool) -> None:
        self._empty = empty
        self._directory = top
        with self._naming_faults():
            self._directory = of_network(top, empty.network, may_write)

    def coverage(self) -> Coverage:
        with self._naming_faults():
            manifest, recent = self._manifest(), self._recent()
        if manifest is None:
            return self._empty
        held = replace(self._empty, end=manifest.through + 1, entries_hash=manifest.entries_hash)
        if not 0 < recent.height <= manifest.through:
            return held
        between = (it for it in recent.sent_orders() if recent.height < it.height < held.end)
        return replace(held, sent_hash=hash_after(recent.hash, between))

    def extend(self, old: Coverage, new: Coverage, sent: Iterable[SentOrder]) -> None:
        """Does nothing if another process has changed it since it covered `old`."""
        items = [(it.reference, it.transfer, it.height, _ENCODED[it.outcome.reason]) for it in sent]
        with self._writing():
            if not self._covers(manifest := self._manifest(), old) or new.entries_hash is None:
                return
            if manifest is None:
                self._set_aside()
            runs = self._runs(manifest)
            try:
                kept = _OrderRun.add(self._directory, runs, items) if items else runs
            except FileNotFoundError as error:
                raise Damaged("a run is missing") from error
            names = tuple(_RunName(run.id, run.count) for run in kept)
            owner, through = (new.network, new.account), new.end - 1
            self._write(
                "manifest", _Manifest(FORMAT_VERSION, *owner, 0, through, new.entries_hash, names)
            )
            if new.sent_hash is not None:
                with locked_directory(self._directory):
                    later = (it for it in self._recent_to_replace().orders if it.height > through)
                    self._write(
                        "recent", _Recent(FORMAT_VERSION, through, new.sent_hash, tuple(later))
                    )
            for merged in set(runs) - set(kept):
                merged.path.unlink()

    def recent(self) -> list[SentOrder]:
        """The orders whose receipts have come since its sent hash was last proved, in order."""
        with self._naming_faults():
            return self._recent().sent_orders()

    def add_recent(self, orders: Iterable[SentOrder]) -> None:
        new = {
            _Receipt(it.reference, it.transfer, it.height, it.outcome, it.position) for it in orders
        }
        with self._naming_faults():
            make_directory(self._directory)
            with locked_directory(self._directory):
                recent = self._recent_to_replace()
                joined = sorted({*recent.orders, *new}, key=lambda it: (it.height, it.position))
                if len(recent.orders) < len(joined) <= MAX_RECENT_ORDERS:
                    self._write("recent", replace(recent, orders=tuple(joined)))

    def find(self, coverage: Coverage, references: Iterable[bytes]) -> Found | None:
        """The transfers with one of these. None if the coverage has changed."""
        wanted, found = sorted(references), defaultdict(set)
        with self._naming_faults():
            if not self._covers(manifest := self._manifest(), coverage):
                return None
            try:
                for run in self._runs(manifest):
                    for reference, transfer, height, _ in run.find(wanted):
                        found[reference].add((height, transfer))
            except FileNotFoundError as error:
                # Another process may just have merged that run.
                if self._manifest() != manifest:
                    return None
                raise Damaged("a run is missing") from error
        return found

    def orders(self) -> Iterator[SentOrder]:
        """All that it holds, in no order and with no positions."""
        with self._naming_faults():
            for run in self._runs(self._manifest()):
                for reference, transfer, height, outcome in run.items():
                    yield SentOrder(height, 0, transfer, reference, _DECODED[outcome])

    def set_aside(self) -> None:
        """Moves the manifest and the runs into a new directory, which nothing reads or removes."""
        with self._writing():
            self._set_aside()

    def _set_aside(self) -> None:
        self._move_aside([*self._directory.glob("manifest"), *self._directory.glob("*.run")])
        # Its hash may be of another history than the runs that start now.
        with locked_directory(self._directory):
            if (recent := self._recent_to_replace()).height:
                self._write("recent", _Recent(orders=recent.orders))

    def _move_aside(self, files: list[Path]) -> None:
        if files:
            make_directory(aside := self._directory / f"damaged-{secrets.token_hex(8)}")
            for file in files:
                file.rename(aside / file.name)
            sync_directory(aside)

    def _manifest(self) -> _Manifest | None:
        """None also for one that is damaged, another account's or begun late by an earlier release."""
        held = read_summed(self._directory / "manifest", _Manifest)
        is_own = held and (held.network, held.account) == (self._empty.network, self._empty.account)
        return held if held and is_own and held.first <= 1 else None

    def _covers(self, manifest: _Manifest | None, coverage: Coverage) -> bool:
        place = (manifest.through + 1, manifest.entries_hash) if manifest else self._empty.place
        return place == coverage.place

    def _runs(self, manifest: _Manifest | None) -> list[_OrderRun]:
        names = manifest.runs if manifest else ()
        return [_OrderRun(self._directory, name.id, name.count) for name in names]

    def _recent(self) -> _Recent:
        return read_summed(self._directory / "recent", _Recent) or _Recent()

    def _recent_to_replace(self) -> _Recent:
        if (recent := read_summed(self._directory / "recent", _Recent)) is None:
            self._move_aside([*self._directory.glob("recent")])
        return recent or _Recent()

    def _write(self, name: str, value: _Manifest | _Recent) -> None:
        write_summed(self._directory / name, value)

    @contextmanager
    def _writing(self) -> Iterator[None]:
        with self._naming_faults():
            make_directory(self._directory)
            with locked(self._directory / "lock"):
                yield

    @contextmanager
    def _naming_faults(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            raise KeyFileError(f"cannot use {self._directory} now: {error}") from error


def of_network(top: Path, network: bytes, may_write: bool) -> Path:
    """The first network that a wallet pays on has `top` itself, and each other a directory in it."""
    own, marker, name = top / network.hex(), top / "network", f"{network.hex()}\n".encode()
    if own.exists():
        return own
    manifest = read_summed(top / "manifest", _Manifest)
    owner = f"{manifest.network.hex()}\n".encode() if manifest else name
    if may_write and not marker.exists():
        make_directory(top)
        with suppress(FileExistsError):
            write_file(marker, owner, replace=False)
    if manifest is None and marker.exists():
        owner = marker.read_bytes()
    return top if owner == name else own


def write_summed(file: Path, value: object) -> None:
    content = encode(value)
    write_file(file, content + sha256(content).digest())


def read_summed(file: Path, kind: type[T]) -> T | None:
    """None if it is missing or damaged. A file that cannot be read is neither."""
    try:
        data = file.read_bytes()
    except FileNotFoundError:
        return None
    content, checksum = data[:-32], data[-32:]
    if sha256(content).digest() == checksum and content.startswith(encode(FORMAT_VERSION, U16)):
        with suppress(Invalid):
            return decode(kind, content)
    return None
