"""Stories made of faults. Lost disks and twins always weigh under a third."""

from ..program import until
from ..record import COMMIT_LIMIT_S
from .faults import Faults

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


async def blackout_with_lost_disks(f: Faults) -> None:
    """The pause makes all die at one instant. The nodes with lost disks are the first back."""
    lost, kind = f.pick(f.spare), f.random.choice(["old_disk", "empty_disk"])
    await f.back_up(lost)
    await f.blocks(2)
    await f.net.command("pause", *f.net.nodes)
    async with f.down("kill", f.others(lost)):
        async with f.down(kind, lost, newest=True):
            pass
        await f.linger(0.5, 3)


async def repeated_kills(f: Faults) -> None:
    """Some strike during the recovery from the one before."""
    for _ in range(5):
        async with f.down("kill", f.pick(f.random.randint(1, f.spare + 1))):
            await f.linger(0, 0.3)
        await f.linger(0, 1)


async def old_disks(f: Faults) -> None:
    async with f.down("old_disk", f.pick(f.spare)):
        await f.blocks(2)


async def empty_disks(f: Faults) -> None:
    async with f.down("empty_disk", f.pick(f.spare)):
        await f.blocks(2)


async def old_disks_behind_a_cut(f: Faults) -> None:
    """They come back where nobody can tell them that they are behind."""
    lost = f.pick(f.spare)
    async with f.split([lost, f.others(lost)]):
        async with f.down("old_disk", lost):
            pass
        await f.blocks(3 * BLOCKS)


async def missing_key(f: Faults) -> None:
    [node] = f.pick(1)

    def says_so() -> bool:
        return str(f.tap.statuses[node].get("reason")).startswith("missing key")

    async with f.without_key(node):
        if f.random.random() < 0.5:
            async with f.down("kill", [node]):
                pass
        await until(says_so, COMMIT_LIMIT_S, f"node {node} to miss its key")
        await f.blocks(2 * BLOCKS)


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
STALLS = [blackout, split_with_no_quorum, freeze_the_quorum, shifting_splits, repeated_kills]
ALL = [
    *STALLS,
    crash,
    clean_stop,
    freeze,
    cut_off_a_minority,
    blackout_with_lost_disks,
    old_disks,
    empty_disks,
    old_disks_behind_a_cut,
    missing_key,
    twin,
]
