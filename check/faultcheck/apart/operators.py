"""The recorder's machine: it also makes the operators' changes, and runs what is no validator."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path
from random import Random
from typing import TextIO

from ..driver import archive, forger, store, vault
from ..driver.disk import Disk
from ..driver.faults import Faults
from ..driver.governance import activation, insist
from ..driver.hosts import Direction
from ..driver.network import Network
from ..driver.treasury import restored_wallet
from ..program import Stuck, say, until
from ..record import REJOIN_LIMIT_S, now, write_line
from ..recorder.closing import await_rejoin
from ..recorder.tap import Tap
from .layout import VAULT, Layout, copy_privately, listening
from .plan import CALM_S, Plan, sleep_until


class Elsewhere:
    """Hosts that this machine cannot harm. Only the last one, the standby's, is here."""

    def __init__(self, layout: Layout, standby: Path) -> None:
        self.disks: list[Disk] = []
        self._layout, self._standby = layout, standby

    def p2p(self, node: int) -> str:
        return self._own_or_other(node, self._layout.p2p(node))

    def api(self, node: int) -> str:
        return self._own_or_other(node, self._layout.api(node))

    def peer(self, dialer: int, target: int) -> str:
        return self._layout.p2p(target)

    def store(self) -> str:
        return self._layout.store()

    def spare(self, number: int) -> str:
        return self._layout.forger()[number]

    def launcher(self, node: int) -> list[str]:
        return []

    async def block(self, directions: set[Direction], reset: bool) -> None:
        raise Stuck("links between separate machines are cut by other means")

    async def power_off(self, nodes: list[int]) -> None:
        raise Stuck("separate machines lose power by other means")

    async def power_on(self, nodes: list[int]) -> None:
        raise Stuck("separate machines get power by other means")

    async def new_disk(self, node: int) -> None:
        self._standby.mkdir()

    async def flush(self, node: int) -> None:
        """This machine does not fail."""

    def _own_or_other(self, node: int, address: str) -> str:
        return address if node in self._layout.nodes else listening(address)


class Operators:
    def __init__(self, layout: Layout, net: Network, rival: forger.Forger, plan: Plan) -> None:
        self.net = net
        self._layout, self._rival, self._plan = layout, rival, plan

    async def play(self, tap: Tap, timeline: TextIO, over: asyncio.Event) -> None:
        """After the plan, the load goes on until `over`, for faults that come by other means."""
        if now() > self._plan.steps[0].at:
            raise Stuck("the recording began after the plan: give a later --start")
        for fault in self._plan.timeline():
            write_line(timeline, fault)
        f = Faults(self.net, tap, timeline, Random(self._layout.seed))
        parts = (self._fail_over(f), _change_everything(f, self._plan), self._tempt_the_node(f))
        for ending in await asyncio.gather(*parts, return_exceptions=True):
            if ending:
                raise ending
        await await_rejoin(tap)
        await self._rival.tempt_clients(f)
        await archive.failing_store(f)
        if self._layout.prune:
            await archive.damaged_store(f)
        say("the plan has ended")
        await over.wait()
        await await_rejoin(tap)
        await archive.inspect_the_store(f)

    async def _fail_over(self, f: Faults) -> None:
        plan, net = self._plan, self.net
        [node], address = plan.to_signer.nodes, listening(self._layout.signer())
        async with vault.running(net.directory / VAULT, address) as signer:
            await net.install(net.twin, net.home(node), None, node)
            await signer.take(net.home(net.twin))
            await sleep_until(plan.to_signer.until + CALM_S / 2)
            net.start([net.twin])
            await sleep_until(plan.failure.at)
            await until(lambda: net.status(net.twin).get("voting"), REJOIN_LIMIT_S, "a takeover")
            took_s = now() - plan.failure.at
            await sleep_until(plan.bare_quorum.until - 2)
            proof = await f.tap.ask(plan.witness, "evidence", {"height": f.tap.height - 1})
            answer = {"took_s": took_s, "evidence": (proof.answer or {}).get("evidence")}
            f.tap.report(node, "takeover", {"cause": "kill"}, plan.failure.at, answer)
            await sleep_until(plan.standby_ends)
            await net.kill([net.twin])
            await sleep_until(plan.to_files.until)

    async def _tempt_the_node(self, f: Faults) -> None:
        [node] = self._plan.to_forger.nodes
        await sleep_until(self._plan.to_forger.until)
        f.tap.links[node] = 0
        await sleep_until(self._plan.from_forger.at - 2)
        await forger.report_on(f, node, self._plan.to_forger.until)
        await sleep_until(self._plan.end)


async def _change_everything(f: Faults, plan: Plan) -> None:
    """Each change is proposed just before a fault, which then strikes while it is decided."""
    homes = [f.net.home_options([node]) for node in f.net.nodes]

    async def change(strike: int, *options: object) -> int:
        await sleep_until(plan.strikes[strike].at - f.random.uniform(1, 4))
        proposal = (await insist("schedule", "propose", *homes[0], *options))["proposal"]
        approve = ("schedule", "approve", "--proposal", proposal)
        await asyncio.gather(*(insist(*approve, *home) for home in homes[1:]))
        height = await activation(f, 0, proposal)
        say(f"{' '.join(map(str, options))} from height {height}")
        return height

    await archive.damaged_store(f)
    await asyncio.gather(*(insist("key", "register", *h, "--scheme", "ml-dsa-65") for h in homes))
    await change(0, "--suite", "hybrid")
    await change(2, "--max-accounts", 2_000_000)
    async with restored_wallet(f):
        await change(4, "--protocol-version", 7)
    await until(lambda: f.tap.has_joint_accounts, REJOIN_LIMIT_S, "the joint accounts")
    for strike, rule in ((6, "frozen"), (7, "open")):
        began, height = now(), await change(strike, "--classical-accounts", rule)
        f.tap.report(0, "classical", {"rule": rule}, began, {"height": height})
    await change(8, "--suite", "lattice")


@asynccontextmanager
async def running(source: Path, directory: Path, start: float) -> AsyncIterator[Operators]:
    layout = Layout.load(source)
    copy_privately(source, directory)
    (directory / "logs").mkdir()
    homes = [*(directory / f"node{node}" for node in layout.nodes), directory / "standby"]
    for node in layout.nodes:
        (homes[node] / "config.toml").write_text(layout.operators_config(node))
    async with store.running(listening(layout.store())) as objects:
        net = Network(directory, homes, Elsewhere(layout, homes[-1]), objects, layout.prune)
        try:
            with forger.running(net, listening) as rival:
                await until(
                    lambda: all(net.status(node).get("voting") for node in net.nodes),
                    REJOIN_LIMIT_S,
                    "every node's first vote",
                )
                yield Operators(layout, net, rival, Plan(layout.nodes, layout.seed, start))
        finally:
            net.close()
