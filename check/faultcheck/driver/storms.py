"""Episodes that lay different faults on top of each other, and one that comes before any commit."""

import asyncio
from contextlib import AsyncExitStack
from random import Random

from ..program import say, until
from ..record import REJOIN_LIMIT_S
from .faults import Faults, Held
from .network import EPOCH_BLOCKS, Network

DOWN = ["kill", "stop", "old_disk", "torn_disk", "empty_disk"]
RUNNING = ["pause", "partition", "muted"]


async def storm(f: Faults) -> None:
    """Each node that can be spared has a fault of its own kind, and an outage comes on top."""
    victims = f.pick(f.spare)
    kinds = dict(zip(victims, f.deal(DOWN + RUNNING, len(victims)), strict=True))
    async with AsyncExitStack() as stack:
        for node, kind in kinds.items():
            await stack.enter_async_context(_harm(f, kind, node))
        await f.blocks(f.random.randint(2, EPOCH_BLOCKS + 4))
        if f.random.random() < 0.5:
            half = f.pick(len(f.net.nodes) // 2)
            outage = f.split([half, f.others(half)])
        else:
            down = [node for node, kind in kinds.items() if kind in DOWN]
            outage = f.down(f.outage, f.others(down))
        async with outage:
            await f.linger(0.2, 4)
        # Otherwise the victims return into the stall.
        if f.random.random() < 0.5:
            await f.blocks(2)


def _harm(f: Faults, kind: str, node: int) -> Held:
    match kind:
        case "pause":
            return f.paused([node])
        case "partition":
            return f.split([[node], f.others([node])])
        case "muted":
            return f.muted([node])
    return f.down(kind, [node])


async def false_start(net: Network, random: Random) -> None:
    """Kills all as soon as they vote, which is before the first commit or just after it.

    It comes before the recording, which then needs every node to vote and to pass its audit.
    """
    net.start(net.nodes)
    await until(
        lambda: all(net.status(node).get("voting") for node in net.nodes),
        REJOIN_LIMIT_S,
        "every node's first vote",
    )
    await asyncio.sleep(random.uniform(0, 0.2))
    await net.kill(net.nodes)
    node, harm = random.choice(net.nodes), random.choice(["kill", "torn_disk", "empty_disk"])
    say(f"false start, with {harm} of node {node}")
    if harm == "torn_disk":
        await net.tear(node, random)
    elif harm == "empty_disk":
        await net.install(node, net.home(node), None)
    net.start(net.nodes)
