"""What the faults imply about each moment."""

import math
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Collection, Iterable
from itertools import accumulate, pairwise

from keyturn.committee import Committee

from ..record import RESTARTS, Exchange, Fault

Span = tuple[float, float]
SILENT = RESTARTS | {"pause", "held_back"}
UNABLE = SILENT | {"missing_key", "unkeyed", "twin", "muted", "standby"}


class Highest:
    """The highest of some heights that had been seen by a given time."""

    def __init__(self, seen: Iterable[tuple[float, int]]) -> None:
        ordered = sorted(seen)
        self._times = [time for time, _ in ordered]
        self._heights = [0, *accumulate((height for _, height in ordered), max)]

    def at(self, time: float) -> int:
        return self._heights[bisect_right(self._times, time)]

    def reached(self, height: int) -> float:
        """When that height or a higher one was first seen."""
        index = bisect_left(self._heights, height, lo=1)
        return self._times[index - 1] if index < len(self._heights) else math.inf

    def rises(self) -> list[float]:
        steps = zip(self._times, pairwise(self._heights), strict=True)
        return [time for time, (before, after) in steps if after > before]


class Timeline:
    def __init__(self, faults: list[Fault], committee: Committee, whole: Span) -> None:
        self.faults = faults
        self.whole = whole
        self._committee = committee
        self._restarts = {
            member.id: [f for f in self.of_kind(*RESTARTS) if member.id in f.nodes]
            for member in committee.members
        }

    def of_kind(self, *kinds: str) -> list[Fault]:
        return sorted((f for f in self.faults if f.kind in kinds), key=lambda f: f.start)

    def restarts(self, node: int) -> list[Fault]:
        return self._restarts[node]

    def overlaps(self, exchange: Exchange, kinds: Collection[str]) -> bool:
        """Whether the node may have had such a fault during the exchange."""
        own = (f for f in self.faults if f.kind in kinds and exchange.node in f.nodes)
        return any(f.start < exchange.done and exchange.sent < f.end for f in own)

    def life(self, exchange: Exchange) -> int | None:
        """How many restarts came before the process that answered, if that is certain."""
        if self.overlaps(exchange, ["standby"]):
            # Such a node restarts itself.
            return None
        restarts = self.restarts(exchange.node)
        at_least = sum(fault.sure_from <= exchange.sent for fault in restarts)
        at_most = sum(fault.sure_until <= exchange.done for fault in restarts)
        return at_least if at_least == at_most else None

    def with_quorum(self) -> list[Span]:
        """When a quorum was surely up, connected, keyed and honest."""
        return self._spans(_outer, lambda active: self._has_quorum(active, UNABLE))

    def without_quorum(self) -> list[Span]:
        """When surely none was up and connected."""

        def lacks_one(active: list[Fault]) -> bool:
            has_standby = any(fault.kind == "standby" for fault in active)
            return not has_standby and not self._has_quorum(active, SILENT - {"held_back"})

        return self._spans(_inner, lacks_one)

    def cut_off(self, fault: Fault) -> list[int]:
        """The nodes on the sides of a partition that lack even a third of the weight."""
        weights = {member.id: member.weight for member in self._committee.members}
        beyond = (
            (side, sum(weights[n] for other in fault.sides for n in set(other) - set(side)))
            for side in fault.sides
        )
        return [node for side, rest in beyond if self._committee.is_quorum(rest) for node in side]

    def calm(self) -> list[Span]:
        return self._spans(_outer, lambda active: not active)

    def unharmed(self, span: Span, unable: frozenset[str]) -> list[set[int]]:
        """The groups of nodes that were connected and had no such fault, for all of that time."""
        active = [f for f in self.faults if f.start < span[1] and span[0] < f.end]
        return self._groups(active, unable)

    def _groups(self, active: list[Fault], unable: frozenset[str]) -> list[set[int]]:
        nodes = {member.id for member in self._committee.members}
        groups = [nodes - {n for f in active if f.kind in unable for n in f.nodes}]
        for sides in (fault.sides for fault in active if fault.sides):
            on_no_side = nodes.difference(*sides)
            groups = [group & (set(side) | on_no_side) for group in groups for side in sides]
        return groups

    def _has_quorum(self, active: list[Fault], unable: frozenset[str]) -> bool:
        weights = {member.id: member.weight for member in self._committee.members}
        groups = self._groups(active, unable)
        return any(self._committee.is_quorum(sum(weights[n] for n in group)) for group in groups)

    def _spans(
        self, extent: Callable[[Fault], Span], holds: Callable[[list[Fault]], bool]
    ) -> list[Span]:
        first, last = self.whole
        edges = {time for fault in self.faults for time in extent(fault) if first < time < last}
        spans: list[Span] = []
        for start, end in pairwise(sorted(edges | {first, last})):
            if holds([f for f in self.faults if extent(f)[0] <= start and end <= extent(f)[1]]):
                joined = spans and spans[-1][1] == start
                spans.append((spans.pop()[0] if joined else start, end))
        return spans


def _outer(fault: Fault) -> Span:
    return fault.start, fault.end


def _inner(fault: Fault) -> Span:
    return fault.sure_from, fault.sure_until
