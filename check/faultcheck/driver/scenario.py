"""The whole run: episodes in three eras, and faults at each cut-off and activation."""

import asyncio

from ..program import Stuck, keyturn, say, until
from ..record import COMMIT_LIMIT_S
from ..recorder.closing import await_rejoin
from . import episodes
from .episodes import Episode
from .faults import Faults
from .network import EPOCH_BLOCKS

MAX_EPOCHS_TO_DECIDE = 20


async def play(f: Faults, rounds: int) -> None:
    """Plays each episode `rounds` times. With three rounds, each comes once in every era."""
    playable = episodes.FAULTS + episodes.TASKS + (episodes.NEED_DISKS if f.net.hosts.disks else [])
    shuffled = f.random.sample(playable, len(playable))
    for era, migration in enumerate([_to_hybrid, _to_lattice, _to_version_2]):
        await f.back_up(f.net.nodes)
        await await_rejoin(f.tap)
        for turn in range(rounds):
            for episode in shuffled[(era + turn) % 3 :: 3]:
                await _play(f, episode)
        await _play(f, migration)


async def _play(f: Faults, episode: Episode) -> None:
    say(episode.__name__.strip("_").replace("_", " "))
    # How much an episode draws can depend on timing, which must not change the next one.
    next_seed = f.random.random()
    await episode(f)
    f.random.seed(next_seed)
    await await_rejoin(f.tap)
    # A lost record counts as faulty until the chain has passed all that it had signed.
    await f.blocks(3)


async def _to_hybrid(f: Faults) -> None:
    """First too few register. Then just enough do, and the rest only after the activation."""
    last, *late = f.random.sample(f.net.nodes, f.spare + 1)
    async with f.noted("unkeyed", late):
        await _register(f, f.others([last, *late]))
        async with f.noted("unready", [last, *late]):
            await _propose(f, f.net.nodes, "--suite", "hybrid", "--min-ready", "0.67")
            first = await _await_pending(f, last, "postponed")
            await _await_pending(f, last, "postponed", after=first)
        await _register(f, [last])
        await _activate(f, last, episodes.STALLS)
        await until(lambda: all(f.tap.statuses[n].get("caught_up") for n in late), 60, "catch-up")
        await _register(f, late)
        await await_rejoin(f.tap)


async def _to_lattice(f: Faults) -> None:
    """A dead node postpones it, since nine tenths of the weight must be ready."""
    dead = f.pick(f.spare)
    alive = f.others(dead)
    async with f.down("kill", dead):
        await _propose(f, alive, "--suite", "lattice")
        await _await_pending(f, alive[0], "postponed")
    await _activate(f, alive[0], episodes.FAULTS)


async def _to_version_2(f: Faults) -> None:
    await _propose(f, f.net.nodes, "--protocol-version", "2")
    await _activate(f, f.random.choice(f.net.nodes), episodes.STALLS)


async def _activate(f: Faults, node: int, choices: list[Episode]) -> None:
    """Cuts all power at each cut-off until one locks, and then strikes at the activation."""
    episode = episodes.power_cut if f.net.hosts.disks else f.random.choice(choices)
    for _ in range(MAX_EPOCHS_TO_DECIDE):
        match (await f.tap.ask(node, "schedule")).answer:
            case {"pending": {"state": "locked"} | None}:
                break
            case {"pending": {"activation_height": int(activation)}}:
                cut_off = activation - EPOCH_BLOCKS // 2
                await _strike_at(f, cut_off, "cut-off", episodes.power_cut)
        await f.blocks(1)
    await _strike_at(f, await _await_pending(f, node, "locked"), "activation", episode)
    await f.blocks(4)


async def _strike_at(f: Faults, height: int, name: str, episode: Episode) -> None:
    """Strikes just after that block, or one of the two before it, is seen."""
    seen = height - f.random.randint(0, 2)
    await until(lambda: f.tap.height >= seen, COMMIT_LIMIT_S, f"block {seen}")
    say(f"  {episode.__name__} at the {name} at {height}")
    await episode(f)


async def _register(f: Faults, nodes: list[int]) -> None:
    await keyturn("key", "register", *f.net.home_options(nodes), "--scheme", "ml-dsa-65")


async def _propose(f: Faults, nodes: list[int], *options: str) -> None:
    made = await keyturn("schedule", "propose", *f.net.home_options(nodes[:1]), *options)
    await keyturn(
        "schedule", "approve", *f.net.home_options(nodes[1:]), "--proposal", made["proposal"]
    )


async def _await_pending(f: Faults, node: int, state: str, after: int = 0) -> int:
    """Waits for the proposal to be in this state, and returns its activation height."""
    last_height = f.tap.height + MAX_EPOCHS_TO_DECIDE * EPOCH_BLOCKS
    try:
        async with asyncio.timeout(4 * COMMIT_LIMIT_S):
            while f.tap.height < last_height:
                match (await f.tap.ask(node, "schedule")).answer:
                    case {"pending": {"state": seen, "activation_height": int(height)}}:
                        if seen == state and height > after:
                            return height
                    case {"pending": None, "past": [*_]} as view if state == "locked":
                        # It locked and activated between two questions.
                        return int(view["eras"][-1]["from_height"])
                await asyncio.sleep(0.05)
    except TimeoutError:
        pass
    raise Stuck(f"the proposal did not become {state}")
