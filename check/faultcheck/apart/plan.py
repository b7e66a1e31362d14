"""The faults of a run on separate machines. Every machine works out the same ones from the seed."""

import asyncio
from dataclasses import dataclass
from random import Random

from ..record import Fault, now

# How far clocks may differ, and how long a machine may take to end or start a process.
SKEW_S = 0.3
ACT_S = 1.5
CALM_S = 14


@dataclass(frozen=True)
class Step:
    """The nodes are down or paused from `at` to `until`, and come back as `then` says."""

    kind: str
    nodes: list[int]
    at: float
    until: float
    then: str = ""

    def fault(self) -> Fault:
        sure = self.at + ACT_S, self.until - SKEW_S
        return Fault(self.kind, self.at - SKEW_S, *sure, self.until + ACT_S, self.nodes)


class Plan:
    def __init__(self, nodes: list[int], seed: int, start: float) -> None:
        self.steps: list[Step] = []
        self._time = start
        random, spare = Random(seed), (len(nodes) - 1) // 3
        signed, self.witness, *rest = random.sample(nodes, len(nodes))

        self.to_signer = self._add("stop", [signed], 3, "use_signer")
        self._time += CALM_S
        self.failure = self._add("kill", [signed], 30)
        self.bare_quorum = Step("kill", rest[:spare], self.failure.at + 14, self.failure.at + 24)
        self.steps.append(self.bare_quorum)
        self.standby_ends = self._time
        self._time += CALM_S
        self._add("kill", [signed], 3)
        self.to_files = self._add("stop", [signed], 3, "use_files")

        self._add("pause", nodes, 6, "back_up")
        kinds = ("kill", "stop", "pause", "wiped_data", "old_disk", "torn_disk", "damaged_disk")
        faults = [(kind, spare) for kind in kinds]
        faults += [("kill", len(nodes)), ("kill", spare + 1), ("pause", spare + 1)]
        self.strikes = [
            self._add(kind, sorted(random.sample(nodes, count)), random.uniform(4, 8))
            for kind, count in random.sample(faults, len(faults))
        ]

        tempted = [random.choice(nodes)]
        self.to_forger = self._add("wiped_data", tempted, 3, "meet_only_the_forger")
        self.from_forger = self._add("stop", tempted, 3, "meet_all")
        self.end = self._time

    def timeline(self) -> list[Fault]:
        first, last = self.to_signer.fault(), self.to_files.fault()
        signer = Fault("standby", first.start, first.end, last.start, last.end, first.nodes)
        first, last = self.to_forger.fault(), self.from_forger.fault()
        everyone = {node for step in self.steps for node in step.nodes}
        sides = [first.nodes, sorted(everyone - set(first.nodes))]
        cut = Fault("partition", first.start, first.sure_from, last.sure_until, last.end, [], sides)
        return [*(step.fault() for step in self.steps), signer, cut]

    def _add(self, kind: str, nodes: list[int], length_s: float, then: str = "") -> Step:
        self.steps.append(Step(kind, nodes, self._time, self._time + length_s, then))
        self._time += length_s + CALM_S
        return self.steps[-1]


async def sleep_until(time: float) -> None:
    await asyncio.sleep(max(0, time - now()))
