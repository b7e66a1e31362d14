"""Stories made of faults. Except in `held_back`, lost disks and twins weigh under a third."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AsyncExitStack, asynccontextmanager

from ..program import attempt, keyturn, until
from ..record import COMMIT_LIMIT_S, GENESIS, NOTICE_S, REJOIN_LIMIT_S, now
from ..recorder.closing import audit, await_backfill, await_rejoin
from .archive import spare_a_copy
from .faults import Faults
from .network import EPOCH_BLOCKS
from .payroll import payroll

Episode = Callable[[Faults], Awaitable[None]]

BLOCKS = 6


async def crash(f: Faults) -> None:
    async with f.down("kill", f.pick(f.spare)):
        await f.blocks(BLOCKS)


async def clean_stop(f: Faults) -> None:
    async with f.down("stop", f.pick(f.spare)):
        await f.blocks(BLOCKS)


async def freeze(f: Faults) -> None:
    async with f.paused(f.pick(f.spare)):
        await f.blocks(BLOCKS)


async def freeze_the_quorum(f: Faults) -> None:
    async with f.paused(f.pick(f.spare + 1)):
        await f.linger(2, 4)


async def cut_off_a_minority(f: Faults) -> None:
    few = f.pick(f.spare)
    async with f.split([few, f.others(few)]):
        await f.blocks(BLOCKS)


async def split_with_no_quorum(f: Faults) -> None:
    """Long enough for links to be closed as silent, and for `/readyz` to fail."""
    half = f.pick(len(f.net.nodes) // 2)
    async with f.split([half, f.others(half)]):
        await f.linger(7, 9)


async def shifting_splits(f: Faults) -> None:
    for _ in range(8):
        side = f.pick(f.random.randrange(1, len(f.net.nodes)))
        async with f.split([side, f.others(side)]):
            await f.linger(0.1, 0.8)


async def blackout(f: Faults) -> None:
    async with f.down("kill", f.net.nodes):
        await f.linger(0.5, 1.5)


async def power_cut(f: Faults) -> None:
    async with f.down(f.outage, f.net.nodes):
        await f.linger(0.5, 1.5)


async def power_cut_of_a_minority(f: Faults) -> None:
    async with f.down(f.outage, f.pick(f.spare)):
        await f.blocks(BLOCKS)


async def power_cut_of_the_quorum(f: Faults) -> None:
    """The rest keep the votes of the open height, and show any that a disk has dropped."""
    async with f.down(f.outage, f.pick(f.spare + 1)):
        await f.linger(0.5, 3)


async def repeated_power_cuts(f: Faults) -> None:
    """All fail again during the recovery, and then just as blocks commit again."""
    await power_cut(f)
    await f.linger(0, 3)
    await power_cut(f)
    await f.blocks(2)
    await power_cut(f)


async def power_cut_with_a_bare_quorum_back(f: Faults) -> None:
    """What only the absent ones had synced must not be needed."""
    absent = f.pick(f.spare)
    await f.net.freeze(f.net.nodes)
    async with f.down(f.outage, absent):
        async with f.down(f.outage, f.others(absent)):
            pass
        await f.blocks(BLOCKS)


async def blackout_with_lost_disks(f: Faults) -> None:
    """The pause makes all die at one instant. The nodes with lost disks are the first back."""
    lost, kind = f.pick(f.spare), f.random.choice(["old_disk", "empty_disk"])
    await f.back_up(lost)
    await f.blocks(2)
    await f.net.freeze(f.net.nodes)
    async with f.down(f.outage, f.others(lost)):
        async with f.down(kind, lost, newest=True):
            pass
        await f.linger(0.5, 3)


async def repeated_kills(f: Faults) -> None:
    """Some strike during the recovery from the one before."""
    for _ in range(5):
        async with f.down("kill", f.pick(f.random.randint(1, f.spare + 1))):
            await f.linger(0, 0.3)
        await f.linger(0, 1)


def _disk_episode(name: str, kind: str) -> Episode:
    async def episode(f: Faults) -> None:
        async with f.down(kind, f.pick(f.spare)):
            await f.blocks(2)

    episode.__name__ = name
    return episode


old_disks = _disk_episode("old_disks", "old_disk")
replaced_machines = _disk_episode("replaced_machines", "empty_disk")
damaged_disks = _disk_episode("damaged_disks", "damaged_disk")
torn_disks = _disk_episode("torn_disks", "torn_disk")
full_disks = _disk_episode("full_disks", "full_disk")
failed_disks = _disk_episode("failed_disks", "failed_disk")


async def failed_disks_of_the_quorum(f: Faults) -> None:
    """The nodes outlive their disks, so they give away whatever they send before a sync."""
    async with f.down("failed_disk", f.pick(f.spare + 1)):
        pass


async def every_disk_fails(f: Faults) -> None:
    async with f.down("failed_disk", f.net.nodes):
        pass


async def held_back(f: Faults) -> None:
    """Past the fault bound, but the nodes that stay up hold the votes that the disks lose."""
    lost = f.pick(f.spare + 1)
    await spare_a_copy(f, lost)

    def decided() -> bool:
        voting = any(f.tap.statuses[node].get("voting") for node in lost)
        return voting or all(f.tap.says(node, "held back") for node in lost)

    @asynccontextmanager
    async def held() -> AsyncIterator[None]:
        async with f.down("empty_disk", lost):
            await until(lambda: not any(f.tap.statuses[n] for n in lost), COMMIT_LIMIT_S, "silence")
        await until(decided, REJOIN_LIMIT_S, f"nodes {lost} to be held back")
        yield
        # Once enough have resumed, the chain moves and the others need no decision.
        await asyncio.gather(*(attempt("resume", *f.net.home_options([node])) for node in lost))

    async with f.noted("held_back", lost, held()):
        await f.linger(2, 3)


async def rotation(f: Faults) -> None:
    """The power fails just after the new keys are written, and the nodes must still have them."""
    nodes = f.pick(f.spare + 1)
    scheme = f.tap.statuses[nodes[0]]["suite"].split("+")[-1]
    async with f.noted("rotation", nodes):
        await keyturn("key", "rotate", *f.net.home_options(nodes), "--scheme", scheme)
        await power_cut(f)
        await await_rejoin(f.tap)
        await f.blocks(3 * EPOCH_BLOCKS)


async def old_disks_behind_a_cut(f: Faults) -> None:
    """They come back where nobody can tell them that they are behind."""
    lost = f.pick(f.spare)
    async with f.split([lost, f.others(lost)]):
        async with f.down("old_disk", lost):
            pass
        await f.blocks(3 * BLOCKS)


async def stale_peer_beside_a_wiped_node(f: Faults) -> None:
    """The only peer that the wiped node meets is long out of date, and cannot know it.

    The wiped node has changed a key meanwhile, so it is no voter in any committee that they know.
    """
    wiped, stale = f.random.sample(f.net.nodes, 2)
    rest = f.others([wiped, stale])
    async with AsyncExitStack() as absence:
        await absence.enter_async_context(f.down("old_disk" if f.spare > 1 else "kill", [stale]))
        key = (*f.net.home_options([wiped]), "--scheme", f.tap.suite.split("+")[0])
        await keyturn("key", "rotate", *key, "--wait")
        await keyturn("key", "retire", *key)
        await f.blocks(3)
        async with f.down("kill", rest):
            async with f.down("empty_disk", [wiped]):
                await absence.aclose()
            await f.linger(3, 4)


async def entry_nodes_lose_their_peers(f: Faults) -> None:
    """Clients still reach them, for longer than a node takes to notice."""
    few = f.pick(f.spare)
    for fault in (f.split([few, f.others(few)]), f.muted(few)):
        async with fault:
            await asyncio.gather(
                f.blocks(BLOCKS), _use_the_client(f, few), asyncio.sleep(2 * NOTICE_S)
            )
        await await_rejoin(f.tap)


async def _use_the_client(f: Faults, sick: list[int]) -> None:
    """The command line names the sick nodes first, and must still pay and see its payment."""
    urls = ",".join(f.tap.urls[node] for node in [*sick, f.others(sick)[0]])
    options = ("--network", f.net.directory / "network.json", "--node", urls)
    began, payment = now(), ("--from", "test:997", "--to", "test:996", "--amount", 1)
    paid = await attempt("transfer", *payment, *options)
    shown = await attempt("account", "show", "test:996", *options)
    f.tap.report(sick[0], "failover", {}, began, {"paid": paid, "shown": shown})


async def damaged_old_body(f: Faults) -> None:
    """An audit reads every body and seal, so it passes only once the node has mended these."""
    node = f.random.choice([node for node in f.net.nodes if not f.net.prunes(node)])
    await f.blocks(max(0, 2 * EPOCH_BLOCKS - f.tap.height))
    await await_backfill(f.tap, {node: {}})
    async with f.noted("damaged_body", [node]):
        async with f.down("kill", [node]):
            await f.net.damage_the_past(node, f.random)
        await await_rejoin(f.tap)
        await audit(f.tap, node, f.net.directory / GENESIS, "transfers", "mending")


async def missing_key(f: Faults) -> None:
    [node] = f.pick(1)
    async with f.without_key(node, f.random.choice(await _staying_schemes(f, node))):
        if f.random.random() < 0.5:
            async with f.down("kill", [node]):
                pass
        await until(
            lambda: f.tap.says(node, "missing key"), COMMIT_LIMIT_S, f"node {node} to miss its key"
        )
        await f.blocks(2 * BLOCKS)


async def _staying_schemes(f: Faults, node: int) -> list[str]:
    """Those of the suite that no pending proposal drops, since nobody misses a dropped key."""
    schedule = await keyturn("schedule", "show", "--node", f.tap.urls[node])
    present = schedule["eras"][-1]["suite"]
    coming = (schedule["pending"] or {}).get("suite") or present
    return [scheme for scheme in present.split("+") if scheme in coming.split("+")]


async def twin(f: Faults) -> None:
    """Runs beside the original, and then across a cut that leaves one of the two a quorum."""
    [node] = f.pick(1)
    await f.back_up([node])
    honest = f.others([node])
    f.random.shuffle(honest)
    first, second = f.random.sample([node, f.net.twin], 2)
    sides = [[first, *honest[f.spare :]], [second, *honest[: f.spare]]]
    async with f.noted("twin", [node]):
        async with f.net.running_twin(node, f.backup(node, newest=True)):
            await f.blocks(3 * BLOCKS)
            async with f.split(sides, twin_of=node):
                await f.linger(1, 3)
            await f.blocks(BLOCKS)
        # The original may have stopped signing, which only a restart undoes.
        async with f.down("stop", [node]):
            pass


# These need no node to spare, so they can strike while one lacks its key.
STALLS: list[Episode] = [
    blackout,
    split_with_no_quorum,
    freeze_the_quorum,
    shifting_splits,
    repeated_kills,
]
FAULTS: list[Episode] = [
    *STALLS,
    crash,
    clean_stop,
    freeze,
    cut_off_a_minority,
    blackout_with_lost_disks,
    old_disks,
    replaced_machines,
    damaged_disks,
    torn_disks,
    old_disks_behind_a_cut,
    stale_peer_beside_a_wiped_node,
    missing_key,
    twin,
]
# Each has an operator or a client at work, and starts with every node voting.
TASKS: list[Episode] = [
    held_back,
    rotation,
    payroll,
    entry_nodes_lose_their_peers,
    damaged_old_body,
]
# On hosts that share a disk, a power cut is only one more kill.
NEED_DISKS: list[Episode] = [
    power_cut,
    power_cut_of_a_minority,
    power_cut_of_the_quorum,
    repeated_power_cuts,
    power_cut_with_a_bare_quorum_back,
    full_disks,
    failed_disks,
    failed_disks_of_the_quorum,
    every_disk_fails,
]
