"""The operators' steps, and the faults that strike while a proposal is decided."""

import asyncio
from typing import Any

from ..program import Stuck, keyturn, say, until
from ..record import COMMIT_LIMIT_S
from . import episodes
from .episodes import Episode
from .faults import Faults
from .network import EPOCH_BLOCKS

MAX_EPOCHS_TO_DECIDE = 20
STEP_PATIENCE_S = 10


async def register(f: Faults, nodes: list[int], scheme: str = "ml-dsa-65") -> None:
    await keyturn("key", "register", *f.net.home_options(nodes), "--scheme", scheme)


async def propose(f: Faults, nodes: list[int], *options: object) -> str:
    made = await keyturn("schedule", "propose", *f.net.home_options(nodes[:1]), *options)
    proposal = str(made["proposal"])
    checked = options[:2] if options[0] == "--grant-keys" else ()
    homes = f.net.home_options(nodes[1:])
    await keyturn("schedule", "approve", *homes, "--proposal", proposal, *checked)
    return proposal


async def insist(*arguments: object) -> dict[str, Any]:
    """Repeats an operator's step until it succeeds, whatever befalls that operator's node."""
    try:
        async with asyncio.timeout(4 * COMMIT_LIMIT_S):
            while True:
                try:
                    return await keyturn(*arguments, "--timeout", STEP_PATIENCE_S)
                except Stuck:
                    await asyncio.sleep(0.5)
    except TimeoutError:
        raise Stuck(f"keyturn {' '.join(map(str, arguments))} never succeeded") from None


async def activation(f: Faults, node: int, proposal: str) -> int:
    options = ("--node", f.tap.urls[node], "--proposal", proposal)
    return int((await insist("schedule", "wait", *options))["activation_height"])


async def activate_under_faults(f: Faults, node: int, choices: list[Episode]) -> None:
    """Cuts all power at each cut-off until one locks, and then strikes at the activation."""
    episode = episodes.power_cut if f.net.hosts.disks else f.random.choice(choices)
    for _ in range(MAX_EPOCHS_TO_DECIDE):
        match (await f.tap.ask(node, "schedule")).answer:
            case {"pending": {"state": "locked"} | None}:
                break
            case {"pending": {"activation_height": int(height)}}:
                await _strike_at(f, height - EPOCH_BLOCKS // 2, "cut-off", episodes.power_cut)
        await f.blocks(1)
    await _strike_at(f, await await_pending(f, node, "locked"), "activation", episode)
    await f.blocks(4)
    await _await_acceptance(f, node)


async def _await_acceptance(f: Faults, node: int) -> None:
    """A fault can keep the next committee from accepting, which moves the change by an epoch."""
    for _ in range(MAX_EPOCHS_TO_DECIDE * EPOCH_BLOCKS):
        if (view := await f.tap.ask(node, "schedule")).ok and view.answer["pending"] is None:
            return
        await f.blocks(1)
    raise Stuck("the next committee never accepted")


async def _strike_at(f: Faults, height: int, name: str, episode: Episode) -> None:
    """Strikes just after that block, or one of the two before it, is seen."""
    seen = height - f.random.randint(0, 2)
    await until(lambda: f.tap.height >= seen, COMMIT_LIMIT_S, f"block {seen}")
    say(f"  {episode.__name__} at the {name} at {height}")
    await episode(f)


async def await_pending(f: Faults, node: int, state: str, after: int = 0) -> int:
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
