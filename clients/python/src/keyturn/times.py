"""From heights to their blocks' times, and back. Block time never falls."""

from bisect import bisect_left
from collections.abc import Iterable
from datetime import UTC, date, datetime, time, timedelta, tzinfo
from functools import partial
from itertools import groupby

from . import fetching
from .blocks import Header
from .encoding import decode_frames
from .errors import require
from .history import HeaderRun, rebuild
from .queries import Queries
from .reader import Reader

# A header with its hash path is about as long as this many headers in a run.
_RUN_HEADERS_A_PATH = 20
_MILLISECOND = timedelta(milliseconds=1)
_1970 = datetime(1970, 1, 1, tzinfo=UTC)


def start_ms(moment: date, zone: tzinfo) -> int:
    """The first millisecond that is not before it. A date is a day in `zone`."""
    if not isinstance(moment, datetime):
        moment = _local(datetime.combine(moment, time()), zone)
    return -(-_since_1970(moment) // _MILLISECOND)


def end_ms(moment: date, zone: tzinfo) -> int:
    """The first millisecond after it."""
    if moment == date.max:
        moment = datetime.combine(moment, time.max, zone)
    if isinstance(moment, datetime):
        # Adding to a `datetime` would lose which of a repeated hour's two passes it is in.
        return _since_1970(moment) // _MILLISECOND + 1
    return start_ms(moment + timedelta(days=1), zone)


def _local(moment: datetime, zone: tzinfo) -> datetime:
    """A zone of `pytz` has the offset of its first era, unless its `localize` attaches it."""
    if (localize := getattr(zone, "localize", None)) is None:
        return moment.replace(tzinfo=zone)
    # The earlier reading of a repeated time, and the later one of a skipped time, as `zoneinfo` has.
    readings: list[datetime] = sorted(localize(moment, is_dst=is_dst) for is_dst in (True, False))
    is_real = readings[0].astimezone(UTC).astimezone(zone).replace(tzinfo=None) == moment
    return readings[0 if is_real else 1]


def _since_1970(moment: datetime) -> timedelta:
    require(moment.utcoffset() is not None, f"{moment} has no time zone")
    return moment - _1970


def first_height_at(queries: Queries, time_ms: int, tip: int) -> int:
    """The lowest whose time is at least `time_ms`, or one above `tip`."""

    def search(reader: Reader) -> int:
        def claimed_time(height: int) -> int:
            reader.node.note_claim()
            return fetching.unverified_header(reader.node, height).time_ms

        found = 1 + bisect_left(range(1, tip + 1), time_ms, key=claimed_time)
        # The two blocks around the answer prove it, whatever the node said on the way.
        is_first = found == 1 or reader.header(found - 1).time_ms < time_ms
        is_reached = found > tip or reader.header(found).time_ms >= time_ms
        require(is_first and is_reached, "the node's headers have false times")
        return found

    return queries.ask(search)


def block_times(queries: Queries, heights: Iterable[int]) -> dict[int, int]:
    """One proof an epoch serves all its heights."""
    genesis, times = queries.trust.genesis, {}
    for _, group in groupby(sorted(set(heights)), lambda height: height // genesis.epoch_blocks):
        wanted = list(group)
        if wanted[0] == 0:
            times[wanted.pop(0)] = genesis.time_ms
        if wanted:
            headers = queries.ask(partial(_headers_in_epoch, wanted))
            times |= {height: headers[height].time_ms for height in wanted}
    return times


def _headers_in_epoch(heights: list[int], reader: Reader) -> dict[int, Header]:
    *earlier, last = heights
    trusted, epoch_blocks = reader.header(last), reader.trust.genesis.epoch_blocks
    if len(earlier) * _RUN_HEADERS_A_PATH < epoch_blocks:
        headers = {last: trusted}
        for height in earlier:
            headers[height], _ = fetching.ancestor(reader.node, height, trusted, epoch_blocks)
            reader.node.note_step("header", height)
        return headers
    epoch = last // epoch_blocks
    runs = decode_frames(
        HeaderRun, reader.node.get_bytes(f"/v1/archive/runs?from={epoch}&to={epoch}")
    )
    require(len(runs) == 1, "the node gave no run of the epoch")
    headers = {
        header.height: header for header in rebuild(runs[0], trusted.committee, epoch_blocks)
    }
    require(headers.get(last) == trusted, "the run does not lead to the proved header")
    return headers
