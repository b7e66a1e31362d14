"""Single faults. Each holds for the length of a `with` block, and goes into the timeline."""

import asyncio
import signal
from collections.abc import AsyncIterator
from contextlib import AbstractAsyncContextManager, asynccontextmanager, nullcontext
from itertools import permutations
from pathlib import Path
from random import Random
from typing import TextIO

from ..program import say, until
from ..record import COMMIT_LIMIT_S, FAILED_WRITES, REJOIN_LIMIT_S, Fault, now, write_line
from ..recorder.closing import await_rejoin
from ..recorder.tap import Tap
from .disk import fill
from .hosts import Direction
from .network import Network

Held = AbstractAsyncContextManager[None]

BALLAST = "ballast"


class Faults:
    def __init__(self, net: Network, tap: Tap, timeline: TextIO, random: Random) -> None:
        self.net = net
        self.tap = tap
        self.random = random
        self.spare = (len(net.nodes) - 1) // 3
        """How many validators may be faulty."""
        self.outage = "power_loss" if net.hosts.disks else "kill"
        """The nearest to a power loss that the hosts can have."""
        self._timeline = timeline
        self._directions = set(permutations([*net.nodes, net.twin], 2))
        self._blocks: list[set[Direction]] = []
        self._deck: list[str] = []
        self._backups: dict[int, list[Path]] = {node: [] for node in net.nodes}

    def pick(self, count: int) -> list[int]:
        return sorted(self.random.sample(self.net.nodes, count))

    def deal(self, kinds: list[str], count: int) -> list[str]:
        """As from a deck of cards, so that no kind comes twice before all have come."""
        while len(self._deck) < count:
            self._deck += self.random.sample(kinds, len(kinds))
        return [self._deck.pop(0) for _ in range(count)]

    def others(self, nodes: list[int]) -> list[int]:
        return [node for node in self.net.nodes if node not in nodes]

    async def linger(self, least_s: float, most_s: float) -> None:
        await asyncio.sleep(self.random.uniform(least_s, most_s))

    async def blocks(self, count: int) -> None:
        """A fault that leaves a quorum lasts until blocks commit, so that a halt cannot hide."""
        for _ in range(count):
            await self._block()

    async def _block(self) -> None:
        height = self.tap.height
        await until(lambda: self.tap.height > height, COMMIT_LIMIT_S, f"block {height + 1}")

    async def recover(self) -> None:
        await await_rejoin(self.tap)
        # A lost record counts as faulty until the chain has passed all that it had signed.
        await self.blocks(3)
        whole = self.tap.all_records_are_whole
        await until(whole, REJOIN_LIMIT_S, "every mark of a lost record to clear")

    async def back_up(self, nodes: list[int]) -> None:
        async with self.paused(nodes):
            for node in nodes:
                copy = self.net.directory / f"backups/{node}.{len(self._backups[node])}"
                await self.net.copy_disk(node, copy)
                self._backups[node].append(copy)

    def backup(self, node: int, newest: bool = False) -> Path:
        return self._backups[node][-1] if newest else self.random.choice(self._backups[node])

    def down(self, kind: str, nodes: list[int], newest: bool = False) -> Held:
        """Ends their processes in the way that `kind` names, and starts them again afterwards."""

        @asynccontextmanager
        async def held() -> AsyncIterator[None]:
            await self._end(kind, nodes)
            self.tap.down |= set(nodes)
            try:
                yield
            finally:
                await self._mend(kind, nodes, newest)
                self.tap.down -= set(nodes)
                self.net.start(nodes)

        return self.noted(kind, nodes, held())

    async def _end(self, kind: str, nodes: list[int]) -> None:
        if kind in ("power_loss", "empty_disk"):
            await self.net.power_off(nodes)
        elif kind == "stop" or kind in FAILED_WRITES:
            await asyncio.gather(*(self._make_exit(kind, node) for node in nodes))
        else:
            await self.net.kill(nodes)

    async def _make_exit(self, cause: str, node: int) -> None:
        began = now()
        if cause == "stop":
            self.net.signal([node], signal.SIGTERM)
        elif cause == "failed_disk":
            self.net.hosts.disks[node].shut_down()

        def exited() -> bool:
            if cause == "full_disk":
                # The node frees room of its own, such as by pruning.
                fill(self.net.home(node) / BALLAST)
            return self.net.exit_status(node) is not None

        await until(exited, COMMIT_LIMIT_S, f"node {node} to exit on {cause}")
        ending = {"status": self.net.exit_status(node), "log": self.net.last_words(node)}
        self.tap.report(node, "exit", {"cause": cause}, began, ending)

    async def _mend(self, kind: str, nodes: list[int], newest: bool) -> None:
        if kind in ("power_loss", "empty_disk"):
            await self.net.hosts.power_on(nodes)
        for node in nodes:
            match kind:
                case "empty_disk":
                    await self.net.install(node, self.net.home(node), None)
                case "wiped_data":
                    await self.net.wipe(node)
                case "old_disk":
                    await self.net.install(node, self.net.home(node), self.backup(node, newest))
                case "damaged_disk":
                    await self.net.damage(node, self.random)
                case "torn_disk":
                    await self.net.tear(node, self.random)
                case "full_disk":
                    (self.net.home(node) / BALLAST).unlink()
                case "failed_disk":
                    await self.net.hosts.disks[node].restart()

    def paused(self, nodes: list[int]) -> Held:
        @asynccontextmanager
        async def held() -> AsyncIterator[None]:
            await self.net.freeze(nodes)
            try:
                yield
            finally:
                self.net.signal(nodes, signal.SIGCONT)

        return self.noted("pause", nodes, held())

    def split(self, sides: list[list[int]], twin_of: int | None = None) -> Held:
        cut = {pair for pair in self._directions if not any(set(pair) <= set(s) for s in sides)}
        ids = {self.net.twin: twin_of} if twin_of is not None else {}
        validators = [[ids.get(node, node) for node in side] for side in sides]
        return self.noted("partition", [], self._blocked(cut), validators)

    def muted(self, nodes: list[int]) -> Held:
        """They hear their peers and their clients, and no peer hears them."""
        outward = {pair for pair in self._directions if pair[0] in nodes}
        return self.noted("muted", nodes, self._blocked(outward))

    @asynccontextmanager
    async def _blocked(self, directions: set[Direction]) -> AsyncIterator[None]:
        self._blocks.append(directions)
        await self.net.hosts.block(set().union(*self._blocks), reset=self.random.random() < 0.5)
        try:
            yield
        finally:
            self._blocks.pop()
            await self.net.hosts.block(set().union(*self._blocks), reset=False)

    def without_key(self, node: int, scheme: str) -> Held:
        """Hides the newest key of that scheme."""

        @asynccontextmanager
        async def held() -> AsyncIterator[None]:
            key = max(self.net.home(node).glob(f"keys/{scheme}.*.key"))
            hidden = key.rename(self.net.home(node) / "hidden.key")
            try:
                yield
            finally:
                hidden.rename(key)
                await self.net.hosts.flush(node)

        return self.noted("missing_key", [node], held())

    @asynccontextmanager
    async def noted(
        self,
        kind: str,
        nodes: list[int],
        held: Held | None = None,
        sides: list[list[int]] | None = None,
    ) -> AsyncIterator[None]:
        say(f"  {kind} {sides or nodes} at height {self.tap.height}")
        start, sure = now(), []
        try:
            async with held or nullcontext():
                sure.append(now())
                try:
                    yield
                finally:
                    sure.append(now())
        finally:
            sure_from, sure_until = sure or (start, start)
            fault = Fault(kind, start, sure_from, sure_until, now(), nodes, sides or [])
            write_line(self._timeline, fault)
