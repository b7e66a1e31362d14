"""The whole run: episodes in three eras, and a fault across each activation."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Any

from ..program import Stuck, keyturn, say, until
from ..record import COMMIT_LIMIT_S
from ..recorder.closing import await_rejoin
from . import episodes
from .faults import Faults
from .localnet import EPOCH_BLOCKS

Episode = Callable[[Faults], Awaitable[None]]

MAX_EPOCHS_TO_DECIDE = 20


async def play(f: Faults, rounds: int) -> None:
    """Plays each episode `rounds` times. With three rounds, each comes once in every era."""
    shuffled = f.random.sample(episodes.ALL, len(episodes.ALL))
    for era, migration in enumerate([_to_hybrid, _to_lattice, None]):
        await f.back_up(f.net.nodes)
        for turn in range(rounds):
            for episode in shuffled[(era + turn) % 3 :: 3]:
                await _play(f, episode)
        if migration:
            await _play(f, migration)


async def _play(f: Faults, episode: Episode) -> None:
    say(episode.__name__.strip("_").replace("_", " "))
    await episode(f)
    await await_rejoin(f.tap)
    # A lost record counts as faulty until the chain has passed all that it had signed.
    await f.blocks(3)


async def _to_hybrid(f: Faults) -> None:
    """First too few register. Then just enough do, and the rest only after the activation."""
    last, *late = f.random.sample(f.net.nodes, f.spare + 1)
    async with f.noted("unkeyed", late):
        await _register(f, f.others([last, *late]))
        async with f.noted("unready", [last, *late]):
            await _propose(f, "hybrid", f.net.nodes, "--min-ready", "0.67")
            first = await _await_pending(f, last, "postponed")
            await _await_pending(f, last, "postponed", after=first)
        await _register(f, [last])
        await _strike_at(f, await _await_pending(f, last, "locked"), episodes.STALLS)
        await until(lambda: all(f.tap.statuses[n].get("caught_up") for n in late), 60, "catch-up")
        await _register(f, late)
        await await_rejoin(f.tap)


async def _to_lattice(f: Faults) -> None:
    """A dead node postpones it, since nine tenths of the weight must be ready."""
    dead = f.pick(f.spare)
    alive = f.others(dead)
    async with f.down("kill", dead):
        await _propose(f, "lattice", alive)
        await _await_pending(f, alive[0], "postponed")
    await _strike_at(f, await _await_pending(f, alive[0], "locked"), episodes.ALL)


async def _strike_at(f: Faults, activation: int, choices: list[Any]) -> None:
    episode, height = f.random.choice(choices), activation - f.random.randint(1, 2)
    await until(lambda: f.tap.height >= height, COMMIT_LIMIT_S, f"block {height}")
    say(f"  {episode.__name__} across the activation at {activation}")
    await episode(f)
    await f.blocks(4)


def _homes(f: Faults, nodes: list[int]) -> list[object]:
    return [word for node in nodes for word in ("--home", f.net.home(node))]


async def _register(f: Faults, nodes: list[int]) -> None:
    await keyturn("key", "register", *_homes(f, nodes), "--scheme", "ml-dsa-65")


async def _propose(f: Faults, suite: str, nodes: list[int], *options: str) -> None:
    made = await keyturn("schedule", "propose", *_homes(f, nodes[:1]), "--suite", suite, *options)
    await keyturn("schedule", "approve", *_homes(f, nodes[1:]), "--proposal", made["proposal"])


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
