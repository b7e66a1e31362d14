"""From heights to their blocks' times, and back. Block time falls only where it was set back."""

from bisect import bisect_left
from collections.abc import Iterable
from datetime import UTC, date, datetime, time, timedelta, tzinfo
from functools import partial
from itertools import groupby, pairwise

from . import fetching
from .blocks import Header
from .details import MILLISECOND, since_1970
from .encoding import decode_frames
from .errors import require
from .history import HeaderRun, rebuild
from .queries import Queries
from .reader import Reader

# A header with its hash path is about as long as this many headers in a run.
_RUN_HEADERS_A_PATH = 20


def start_ms(moment: date, zone: tzinfo) -> int:
    """The first millisecond that is not before it. A date is a day in `zone`."""
    if not isinstance(moment, datetime):
        moment = _local(datetime.combine(moment, time()), zone)
    return -(-since_1970(moment) // MILLISECOND)


def end_ms(moment: date, zone: tzinfo) -> int:
    """The first millisecond after it."""
    if moment == date.max:
        moment = datetime.combine(moment, time.max, zone)
    if isinstance(moment, datetime):
        # Adding to a `datetime` would lose which of a repeated hour's two passes it is in.
        return since_1970(moment) // MILLISECOND + 1
    return start_ms(moment + timedelta(days=1), zone)


def _local(moment: datetime, zone: tzinfo) -> datetime:
    """A zone of `pytz` has the offset of its first era, unless its `localize` attaches it."""
    if (localize := getattr(zone, "localize", None)) is None:
        return moment.replace(tzinfo=zone)
    # The earlier reading of a repeated time, and the later one of a skipped time, as `zoneinfo` has.
    readings: list[datetime] = sorted(localize(moment, is_dst=is_dst) for is_dst in (True, False))
    is_real = readings[0].astimezone(UTC).astimezone(zone).replace(tzinfo=None) == moment
    return readings[0 if is_real else 1]


def first_height_at(queries: Queries, time_ms: int, tip: int) -> int:
    """The lowest from which every time is at least `time_ms`, or one above `tip`."""
    for stretch in reversed(_stretches(queries, tip)):
        if (found := queries.ask(partial(_first_in, stretch, time_ms))) > stretch.start:
            return found
    return 1


def lowest_height_at(queries: Queries, time_ms: int, tip: int) -> int:
    """The lowest whose time is at least `time_ms`, also if the time was set back after it."""
    for stretch in _stretches(queries, tip):
        if (found := queries.ask(partial(_first_in, stretch, time_ms))) < stretch.stop:
            return found
    return tip + 1


def _stretches(queries: Queries, tip: int) -> list[range]:
    """The heights up to a verified `tip`, cut so that the time never falls within a part."""
    cuts = (it.height for it in queries.trust.committee.time_set_backs if it.height <= tip)
    return [range(*ends) for ends in pairwise((1, *cuts, tip + 1))]


def _first_in(heights: range, time_ms: int, reader: Reader) -> int:
    def claimed_time(height: int) -> int:
        reader.node.note_claim()
        return fetching.unverified_header(reader.node, height).time_ms

    found = heights.start + bisect_left(heights, time_ms, key=claimed_time)
    # The two blocks around the answer prove it, whatever the node said on the way.
    is_first = found == heights.start or reader.header(found - 1).time_ms < time_ms
    is_reached = found == heights.stop or reader.header(found).time_ms >= time_ms
    require(is_first and is_reached, "the node's headers have false times")
    return found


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
