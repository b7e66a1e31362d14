"""Reads what releases 0.2 and 0.3 kept in a wallet. Nothing writes these files any more.

Once nodes have pruned an account's orders, its record is their only copy.
"""

import logging
import sqlite3
from collections.abc import Callable
from contextlib import closing
from dataclasses import dataclass
from hashlib import sha256
from pathlib import Path
from struct import Struct

from .encoding import U64, Decoder, Hash, decode, encode
from .errors import Invalid, KeyFileError, require
from .kept import FORMAT, Folder, KeptReceipt, Record, read_summed
from .lacking import Own
from .past import OPENING, Mark, Use
from .runs import Run
from .sent import ZERO, SentOrder, hash_after
from .transfers import OUTCOMES

_BUCKETS, _SUM_BYTES = 4096, 16
_SUMMARY_ROW, _SENT_HASH_ROW, _RECENT_ROW = range(_BUCKETS, _BUCKETS + 3)
_BUCKET_ITEM, _RECENT_ITEM = Struct("16s32sQ"), Struct("<QI32s16sB")

_log = logging.getLogger("keyturn")


def records_in(
    wallet: Path | None, of_machine: Path | None, network: bytes, account: bytes
) -> list[Record]:
    """Those that are whole, of any release, from the one that reaches furthest."""
    places: list[tuple[Path | None, Callable[[Path, bytes, bytes], Record]]] = [
        (wallet and wallet / "sent", _read_directory),
        (wallet and wallet / "sent.sqlite", _read_sqlite),
        (of_machine, _read_directory),
        (wallet and Folder.path_in(wallet / "sent", network), _read_kept),
        (of_machine and Folder.path_in(of_machine, network), _read_kept),
    ]
    records = []
    for path, read in places:
        try:
            if path is not None and path.exists():
                records.append(read(path, network, account))
        except (Invalid, KeyFileError, OSError, UnicodeError, sqlite3.Error) as error:
            _log.warning("cannot use the record of orders in %s: %s", path, error)
    return sorted(records, key=lambda record: -record.mark.end)


@dataclass(frozen=True)
class _RunName:
    id: U64
    count: U64


@dataclass(frozen=True)
class _Manifest:
    network: Hash
    account: Hash
    first: U64
    through: U64
    entries_hash: Hash
    runs: tuple[_RunName, ...]


@dataclass(frozen=True)
class _Recent:
    height: U64 = 0
    hash: Hash = ZERO
    """That of the sent record at `height`."""
    orders: tuple[KeptReceipt, ...] = ()


def _read_directory(top: Path, network: bytes, account: bytes) -> Record:
    # The first network that a wallet paid on has `top` itself.
    directory = top / network.hex() if (top / network.hex()).exists() else top
    manifest = read_summed(directory / "manifest", _Manifest)
    recent = read_summed(directory / "recent", _Recent) or _Recent()
    receipts = [it.order for it in recent.orders]
    if manifest is None or not _is_whole(manifest, network, account):
        return Record(OPENING, [], receipts)
    sent_hash = None
    if 0 < recent.height <= manifest.through:
        between = (it for it in receipts if recent.height < it.height <= manifest.through)
        sent_hash = hash_after(recent.hash, between)
    runs = (
        Run(directory / f"{it.id:016x}.run", it.id, it.count, 69, _unpack) for it in manifest.runs
    )
    uses = [use for run in runs for use in run.items()]
    return Record(Mark(manifest.through + 1, manifest.entries_hash, sent_hash), uses, receipts)


def _unpack(data: bytes, count: int) -> list[Use]:
    decoder = Decoder(data)
    return [Use(**vars(decoder.read(Own))) for _ in range(count)]


def _read_kept(folder: Path, network: bytes, account: bytes) -> Record:
    return Folder(folder.parent, network, account).read()


@dataclass(frozen=True)
class _Range:
    network: Hash
    account: Hash
    first: U64
    end: U64
    entries_hash: Hash | None
    least_entries: U64


@dataclass(frozen=True)
class _Summary:
    covered: _Range
    sums: bytes
    """Those of all buckets, since SQLite does not notice damage."""


def _read_sqlite(file: Path, network: bytes, account: bytes) -> Record:
    with closing(sqlite3.connect(file)) as db:
        rows = dict(db.execute("SELECT id, CAST(data AS BLOB) FROM part WHERE data NOT NULL"))

    def checked(row: int, start: bytes) -> bytes:
        """Nothing if it is damaged."""
        data: bytes = rows.get(row, b"")
        checksum, content = data[:_SUM_BYTES], data[_SUM_BYTES:]
        is_whole = _sum(content) == checksum and content.startswith(start)
        return content.removeprefix(start) if is_whole else b""

    outcomes, recent = [*OUTCOMES.values()], _RECENT_ITEM.iter_unpack(checked(_RECENT_ROW, FORMAT))
    receipts = [SentOrder(h, at, it, name, outcomes[code]) for h, at, it, name, code in recent]
    summary = decode(_Summary, checked(_SUMMARY_ROW, b""))
    covered, buckets = summary.covered, [rows.get(row, b"") for row in range(_BUCKETS)]
    if covered.entries_hash is None or not _is_whole(covered, network, account):
        return Record(OPENING, [], receipts)
    require(b"".join(map(_sum, buckets)) == summary.sums, "a bucket has a wrong checksum")
    # Release 0.2 moved the range without the sent hash, which so counts only beside its own.
    row = checked(_SENT_HASH_ROW, FORMAT)
    sent_hash = row[-32:] if row[:-32] == encode(covered) else None
    uses = [
        Use(name, it, height, None)
        for name, it, height in _BUCKET_ITEM.iter_unpack(b"".join(buckets))
    ]
    return Record(Mark(covered.end, covered.entries_hash, sent_hash), uses, receipts)


def _is_whole(held: _Manifest | _Range, network: bytes, account: bytes) -> bool:
    """Some records were begun at a later height, and show nothing about the orders before it."""
    return (held.network, held.account) == (network, account) and held.first <= 1


def _sum(data: bytes) -> bytes:
    return sha256(data).digest()[:_SUM_BYTES]
