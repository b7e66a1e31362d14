"""Where the references that a sender has used are kept: an SQLite file that checks itself.

A lost reference would be paid again, and SQLite does not notice damage. So the references are
spread over buckets, and one checksummed row holds each bucket's hash beside the range covered.
"""

import sqlite3
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from hashlib import sha256
from pathlib import Path
from struct import Struct

from .encoding import FORMAT_VERSION, U16, U64, Hash, decode, encode
from .errors import require
from .sent import SentOrder
from .transfers import OUTCOMES

# With ten million references, a look-up reads about 140 KB.
BUCKETS = 4096
_SUM_BYTES = 16
_RECORD = Struct("16s32sQ")
_BUSY_S = 10
# The rows after the buckets.
_SUMMARY, _SENT_HASH, _RECENT = BUCKETS, BUCKETS + 1, BUCKETS + 2
_FORMAT = encode(FORMAT_VERSION, U16)
_ORDER = Struct("<QI32s16sB")
_OUTCOMES = tuple(OUTCOMES.values())
# Past this many, the orders are read from the statement instead.
MAX_RECENT_ORDERS = 1 << 20


@dataclass(frozen=True)
class _Range:
    network: Hash
    account: Hash
    first: U64
    end: U64
    entries_hash: Hash | None
    """The account's before `end`. It is unknown while nothing has been read."""
    least_entries: U64


@dataclass(frozen=True)
class Coverage(_Range):
    """The store has every reference that the account used at the heights from `first` to before `end`."""

    sent_hash: Hash | None = None
    """What its orders lead to. If that is a proved record's hash, the store lacks no later one."""


@dataclass(frozen=True)
class _Summary:
    coverage: _Range
    sums: bytes


class SentStore:
    """Its methods raise `Invalid` or `sqlite3.Error` if it is damaged. Processes may share a file."""

    def __init__(self, file: Path | str) -> None:
        self._db = sqlite3.connect(file, _BUSY_S, isolation_level=None, check_same_thread=False)
        # A write that a crash tears is noticed like any other damage.
        try:
            self._db.execute("PRAGMA synchronous = OFF")
            self._db.execute("CREATE TABLE IF NOT EXISTS part (id INTEGER PRIMARY KEY, data BLOB)")
        except sqlite3.Error:
            self._db.close()
            raise

    def close(self) -> None:
        self._db.close()

    def coverage(self) -> Coverage | None:
        with self._transaction("DEFERRED"):
            summary = self._summary()
            return self._coverage(summary) if summary else None

    def start(self, coverage: Coverage) -> None:
        """Forgets everything but the recent orders, which prove themselves."""
        with self._transaction("IMMEDIATE"):
            self._db.execute("DELETE FROM part WHERE id != ?", (_RECENT,))
            self._put_summary(coverage, _sum(b"") * BUCKETS)

    def extend(self, old: Coverage, new: Coverage, sent: Iterable[SentOrder]) -> None:
        """Does nothing if another process has changed the store since it covered `old`."""
        added: dict[int, bytearray] = defaultdict(bytearray)
        for it in sent:
            added[_bucket(it.reference)] += _RECORD.pack(it.reference, it.transfer, it.height)
        with self._transaction("IMMEDIATE"):
            summary = self._summary()
            if summary is not None and self._coverage(summary) == old:
                sums = bytearray(summary.sums)
                for bucket, records in added.items():
                    data = self._records(summary, bucket) + records
                    self._put(bucket, data)
                    sums[_place(bucket)] = _sum(data)
                self._put_summary(new, bytes(sums))
                recent = _ORDER.iter_unpack(self._get_versioned(_RECENT))
                later = b"".join(_ORDER.pack(*it) for it in recent if it[0] >= new.end)
                self._put_versioned(_RECENT, later)

    def recent(self) -> list[SentOrder]:
        """The orders whose receipts have come since it was last extended, in order."""
        orders = sorted(set(_ORDER.iter_unpack(self._get_versioned(_RECENT))))
        return [SentOrder(h, at, it, ref, _OUTCOMES[code]) for h, at, it, ref, code in orders]

    def add_recent(self, orders: Iterable[SentOrder]) -> None:
        codes = {outcome.reason: code for code, outcome in enumerate(_OUTCOMES)}
        new = b"".join(_ORDER.pack(*order[:4], codes[order.outcome.reason]) for order in orders)
        with self._transaction("IMMEDIATE"):
            recent = self._get_versioned(_RECENT) + new
            if len(recent) <= MAX_RECENT_ORDERS * _ORDER.size:
                self._put_versioned(_RECENT, recent)

    def find(
        self, coverage: Coverage, references: Iterable[bytes]
    ) -> dict[bytes, set[tuple[int, bytes]]] | None:
        """The height and id of each transfer with one of these. None if the coverage has changed."""
        wanted: dict[int, list[bytes]] = defaultdict(list)
        for reference in references:
            wanted[_bucket(reference)].append(reference)
        found = defaultdict(set)
        with self._transaction("DEFERRED"):
            summary = self._summary()
            if summary is None or self._coverage(summary) != coverage:
                return None
            for bucket, candidates in wanted.items():
                records = self._records(summary, bucket)
                if present := {reference for reference in candidates if reference in records}:
                    for reference, transfer, height in _RECORD.iter_unpack(records):
                        if reference in present:
                            found[reference].add((height, transfer))
        return found

    def references(self) -> Iterator[tuple[bytes, bytes]]:
        """Every one that it holds, with its transfer's id."""
        with self._transaction("DEFERRED"):
            if (summary := self._summary()) is not None:
                for bucket in range(BUCKETS):
                    for reference, transfer, _ in _RECORD.iter_unpack(
                        self._records(summary, bucket)
                    ):
                        yield reference, transfer

    def _summary(self) -> _Summary | None:
        data = self._get(_SUMMARY)
        if not data:
            return None
        require(_sum(data[_SUM_BYTES:]) == data[:_SUM_BYTES], "the summary is damaged")
        return decode(_Summary, data[_SUM_BYTES:])

    def _coverage(self, summary: _Summary) -> Coverage:
        """The sent hash counts only beside its own range, which release 0.2 moves without it."""
        held, row = summary.coverage, self._get_versioned(_SENT_HASH)
        coverage = Coverage(**vars(held))
        return replace(coverage, sent_hash=row[-32:]) if row[:-32] == encode(held) else coverage

    def _put_summary(self, coverage: Coverage, sums: bytes) -> None:
        encoded = encode(_Summary(coverage, sums))
        self._put(_SUMMARY, _sum(encoded) + encoded)
        sent_hash = coverage.sent_hash
        self._put_versioned(_SENT_HASH, encode(coverage, _Range) + sent_hash if sent_hash else b"")

    def _get_versioned(self, part: int) -> bytes:
        """Nothing if the row is damaged, or of a later format. No search rests on it."""
        data = self._get(part)
        checksum, content = data[:_SUM_BYTES], data[_SUM_BYTES:]
        is_good = _sum(content) == checksum and content.startswith(_FORMAT)
        return content.removeprefix(_FORMAT) if is_good else b""

    def _put_versioned(self, part: int, content: bytes) -> None:
        self._put(part, _sum(_FORMAT + content) + _FORMAT + content)

    def _records(self, summary: _Summary, bucket: int) -> bytes:
        data = self._get(bucket)
        require(_sum(data) == summary.sums[_place(bucket)], "a bucket is damaged")
        return data

    def _get(self, part: int) -> bytes:
        row = self._db.execute("SELECT data FROM part WHERE id = ?", (part,)).fetchone()
        return row[0] if row and isinstance(row[0], bytes) else b""

    def _put(self, part: int, data: bytes) -> None:
        self._db.execute("REPLACE INTO part VALUES (?, ?)", (part, data))

    @contextmanager
    def _transaction(self, kind: str) -> Iterator[None]:
        self._db.execute(f"BEGIN {kind}")
        with self._db:
            yield


def _bucket(reference: bytes) -> int:
    return int.from_bytes(sha256(reference).digest()[:4]) % BUCKETS


def _place(bucket: int) -> slice:
    return slice(bucket * _SUM_BYTES, (bucket + 1) * _SUM_BYTES)


def _sum(data: bytes) -> bytes:
    return sha256(data).digest()[:_SUM_BYTES]
