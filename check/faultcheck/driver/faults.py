"""Single faults. Each holds for the length of a `with` block, and goes into the timeline."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import AbstractAsyncContextManager, asynccontextmanager, nullcontext
from pathlib import Path
from random import Random
from typing import TextIO

from ..program import say, until
from ..record import COMMIT_LIMIT_S, Fault, now, write_line
from ..recorder.tap import Tap
from .localnet import Localnet

Held = AbstractAsyncContextManager[None]


class Faults:
    def __init__(self, net: Localnet, tap: Tap, timeline: TextIO, random: Random) -> None:
        self.net = net
        self.tap = tap
        self.random = random
        self.spare = (len(net.nodes) - 1) // 3
        """How many validators may be faulty."""
        self._timeline = timeline
        self._backups: dict[int, list[Path]] = {node: [] for node in net.nodes}

    def pick(self, count: int) -> list[int]:
        return sorted(self.random.sample(self.net.nodes, count))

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

    async def back_up(self, nodes: list[int]) -> None:
        async with self.paused(nodes):
            for node in nodes:
                copy = self.net.directory / f"backups/{node}.{len(self._backups[node])}"
                await self.net.copy_disk(node, copy)
                self._backups[node].append(copy)

    def backup(self, node: int, newest: bool = False) -> Path:
        return self._backups[node][-1] if newest else self.random.choice(self._backups[node])

    def down(self, kind: str, nodes: list[int], newest: bool = False) -> Held:
        @asynccontextmanager
        async def held() -> AsyncIterator[None]:
            await self.net.command("stop" if kind == "stop" else "kill", *nodes)
            for node in nodes if kind.endswith("_disk") else []:
                old = self.backup(node, newest) if kind == "old_disk" else None
                await self.net.replace_disk(node, old)
            try:
                yield
            finally:
                await self.net.command("start", *nodes)

        return self.noted(kind, nodes, held())

    def paused(self, nodes: list[int]) -> Held:
        @asynccontextmanager
        async def held() -> AsyncIterator[None]:
            await self.net.command("pause", *nodes)
            try:
                yield
            finally:
                await self.net.command("resume", *nodes)

        return self.noted("pause", nodes, held())

    def split(self, sides: list[list[int]], twin_of: int | None = None) -> Held:
        @asynccontextmanager
        async def held() -> AsyncIterator[None]:
            self.net.relays.cut(sides, reset=self.random.random() < 0.5)
            try:
                yield
            finally:
                self.net.relays.heal()

        ids = {self.net.twin: twin_of} if twin_of is not None else {}
        validators = [[ids.get(node, node) for node in side] for side in sides]
        return self.noted("partition", [], held(), validators)

    def without_key(self, node: int) -> Held:
        """Hides the key of the newest scheme, which in the hybrid era is one of two."""

        @asynccontextmanager
        async def held() -> AsyncIterator[None]:
            key = max(self.net.home(node).glob("keys/*.key"))
            hidden = key.rename(self.net.directory / f"hidden-{node}.key")
            try:
                yield
            finally:
                hidden.rename(key)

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
