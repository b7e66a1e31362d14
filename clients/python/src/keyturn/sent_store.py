"""A record of orders in memory, or in the `sent.sqlite` of an earlier release. It checks itself.

A lost reference would be paid again, and SQLite does not notice damage. So the references are
spread over buckets, and one checksummed row holds each bucket's hash beside the range covered.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace
from hashlib import sha256
from struct import Struct

from .encoding import FORMAT_VERSION, U16, U64, Hash, decode, encode
from .errors import Damaged, Invalid
from .parts import Parts, Transaction
from .sent import SentOrder
from .transfers import OUTCOMES, Outcome

# With ten million references, a look-up reads about 140 KB.
BUCKETS = 4096
_SUM_BYTES = 16
_RECORD = Struct("16s32sQ")
# The rows after the buckets.
_SUMMARY, _SENT_HASH, _RECENT = BUCKETS, BUCKETS + 1, BUCKETS + 2
_FORMAT = encode(FORMAT_VERSION, U16)
_ORDER = Struct("<QI32s16sB")
_OUTCOMES = tuple(OUTCOMES.values())
# Past this many, the orders are read from the statement instead.
MAX_RECENT_ORDERS = 1 << 20

Found = dict[bytes, set[tuple[int, bytes]]]
"""By reference, the height and id of its transfers. A height may be 0, or a node's word."""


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

    @property
    def place(self) -> tuple[int, bytes | None]:
        """Where in the account's history it ends."""
        return self.end, self.entries_hash


@dataclass(frozen=True)
class _Summary:
    coverage: _Range
    sums: bytes


class SentStore:
    """Its methods raise `Damaged` if it is. Processes may share one that is in a file."""

    def __init__(self, parts: Parts) -> None:
        self._parts = parts

    def coverage(self) -> Coverage | None:
        with self._parts.transaction(writes=False) as parts:
            return _coverage(parts, _summary(parts))

    def begin(self, empty: Coverage) -> Coverage:
        """What it covers. If it has no range yet, it takes `empty`."""
        if (held := self.coverage()) is not None:
            return held
        with self._parts.transaction(writes=True) as parts:
            if (held := _coverage(parts, _summary(parts))) is not None:
                return held
            if any(parts.get(bucket) for bucket in range(BUCKETS)):
                raise Damaged("the summary is missing")
            _put_summary(parts, empty, _sum(b"") * BUCKETS)
        return empty

    def extend(self, old: Coverage, new: Coverage, sent: Iterable[SentOrder]) -> None:
        """Does nothing if another process has changed the store since it covered `old`."""
        added: dict[int, bytearray] = defaultdict(bytearray)
        for it in sent:
            added[_bucket(it.reference)] += _RECORD.pack(it.reference, it.transfer, it.height)
        with self._parts.transaction(writes=True) as parts:
            summary = _summary(parts)
            if summary is not None and _coverage(parts, summary) == old:
                sums = bytearray(summary.sums)
                for bucket, records in added.items():
                    data = _records(parts, summary, bucket) + records
                    parts.put(bucket, data)
                    sums[_place(bucket)] = _sum(data)
                _put_summary(parts, new, bytes(sums))
                recent = _ORDER.iter_unpack(_get_versioned(parts, _RECENT))
                later = b"".join(_ORDER.pack(*it) for it in recent if it[0] >= new.end)
                _put_versioned(parts, _RECENT, later)

    def recent(self) -> list[SentOrder]:
        """The orders whose receipts have come since it was last extended, in order."""
        with self._parts.transaction(writes=False) as parts:
            orders = sorted(set(_ORDER.iter_unpack(_get_versioned(parts, _RECENT))))
        return [SentOrder(h, at, it, ref, _OUTCOMES[code]) for h, at, it, ref, code in orders]

    def add_recent(self, orders: Iterable[SentOrder]) -> None:
        codes = {outcome.reason: code for code, outcome in enumerate(_OUTCOMES)}
        new = b"".join(_ORDER.pack(*order[:4], codes[order.outcome.reason]) for order in orders)
        with self._parts.transaction(writes=True) as parts:
            recent = _get_versioned(parts, _RECENT) + new
            if len(recent) <= MAX_RECENT_ORDERS * _ORDER.size:
                _put_versioned(parts, _RECENT, recent)

    def find(self, coverage: Coverage, references: Iterable[bytes]) -> Found | None:
        """The height and id of each transfer with one of these. None if the coverage has changed."""
        wanted: dict[int, list[bytes]] = defaultdict(list)
        for reference in references:
            wanted[_bucket(reference)].append(reference)
        found = defaultdict(set)
        with self._parts.transaction(writes=False) as parts:
            summary = _summary(parts)
            if summary is None or _coverage(parts, summary) != coverage:
                return None
            for bucket, candidates in wanted.items():
                records = _records(parts, summary, bucket)
                if present := {reference for reference in candidates if reference in records}:
                    for reference, transfer, height in _RECORD.iter_unpack(records):
                        if reference in present:
                            found[reference].add((height, transfer))
        return found

    def orders(self) -> Iterator[SentOrder]:
        """All that it holds, in no order. It keeps neither their positions nor their outcomes."""
        with self._parts.transaction(writes=False) as parts:
            summary = _summary(parts)
            buckets = [_records(parts, summary, it) for it in range(BUCKETS)] if summary else []
        for reference, transfer, height in _RECORD.iter_unpack(b"".join(buckets)):
            yield SentOrder(height, 0, transfer, reference, Outcome())


def _summary(parts: Transaction) -> _Summary | None:
    data = parts.get(_SUMMARY)
    if not data:
        return None
    if _sum(data[_SUM_BYTES:]) != data[:_SUM_BYTES]:
        raise Damaged("the summary has a wrong checksum")
    try:
        return decode(_Summary, data[_SUM_BYTES:])
    except Invalid as error:
        raise Damaged("the summary is of another format") from error


def _coverage(parts: Transaction, summary: _Summary | None) -> Coverage | None:
    """The sent hash counts only beside its own range, which release 0.2 moves without it."""
    if summary is None:
        return None
    held, row = summary.coverage, _get_versioned(parts, _SENT_HASH)
    coverage = Coverage(**vars(held))
    return replace(coverage, sent_hash=row[-32:]) if row[:-32] == encode(held) else coverage


def _put_summary(parts: Transaction, coverage: Coverage, sums: bytes) -> None:
    encoded = encode(_Summary(coverage, sums))
    parts.put(_SUMMARY, _sum(encoded) + encoded)
    sent_hash = coverage.sent_hash
    _put_versioned(parts, _SENT_HASH, encode(coverage, _Range) + sent_hash if sent_hash else b"")


def _get_versioned(parts: Transaction, part: int) -> bytes:
    """Nothing if the row is damaged, or of a later format. No search rests on it."""
    data = parts.get(part)
    checksum, content = data[:_SUM_BYTES], data[_SUM_BYTES:]
    is_good = _sum(content) == checksum and content.startswith(_FORMAT)
    return content.removeprefix(_FORMAT) if is_good else b""


def _put_versioned(parts: Transaction, part: int, content: bytes) -> None:
    parts.put(part, _sum(_FORMAT + content) + _FORMAT + content)


def _records(parts: Transaction, summary: _Summary, bucket: int) -> bytes:
    data = parts.get(bucket)
    if _sum(data) != summary.sums[_place(bucket)]:
        raise Damaged("a bucket has a wrong checksum")
    return data


def _bucket(reference: bytes) -> int:
    return int.from_bytes(sha256(reference).digest()[:4]) % BUCKETS


def _place(bucket: int) -> slice:
    return slice(bucket * _SUM_BYTES, (bucket + 1) * _SUM_BYTES)


def _sum(data: bytes) -> bytes:
    return sha256(data).digest()[:_SUM_BYTES]
