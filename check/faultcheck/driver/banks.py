"""Two banks that pay each other, each through two gateways that fail whatever befalls the nodes."""

import asyncio
import shutil
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from itertools import count
from pathlib import Path
from random import Random

import aiohttp

from ..program import Stuck, keyturn, say, wait
from ..record import CALLS, REJOIN_LIMIT_S, WALLETS, now
from ..recorder.accounts import FUNDS
from ..recorder.callers import Callers
from ..recorder.closing import await_rejoin, read_statement
from ..recorder.desk import Bank, Desk
from ..recorder.tap import Tap
from .gateway import FAULTS, NAMED_NODES, Gateway
from .governance import insist
from .network import DIRECTORY, GATEWAY_PORTS, Network
from .relays import HOST

AGENTS = ["ALDRDEFFXXX", "BRCHFRPPXXX"]
COPIES = 2
SECRET = "member.secret"
REKEY_AT_TURN = 8
ROTATE_EVERY_TURNS = 6
CALM_EVERY_TURNS = 24
CALM_S = 70


@asynccontextmanager
async def serving(net: Network, tap: Tap, random: Random, rate: float) -> AsyncIterator[None]:
    if not rate:
        yield
        return
    tap.has_banks = True
    banks = [await _open(net, tap, number) for number in range(len(AGENTS))]
    rows = "".join(f"{bank.agent},{bank.account}\n" for bank in banks)
    (net.directory / DIRECTORY).write_text(f"agent,account\n{rows}")
    async with AsyncExitStack() as stack:
        file = stack.enter_context((net.directory.parent / CALLS).open("w", encoding="utf-8"))
        session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0))
        desk, over = Desk(await stack.enter_async_context(session), file), asyncio.Event()
        callers, work, harm = [], [], []
        for bank, other in zip(banks, banks[::-1], strict=True):
            copies = [Gateway(net, desk, bank, it, _named(net, random)) for it in bank.gateways]
            for copy in copies:
                await stack.enter_async_context(copy.running(_wallet(net, bank.agent)))
            callers.append(Callers(tap, desk, bank, other, Random(random.random())))
            work.append(asyncio.create_task(callers[-1].work(rate / len(banks))))
            harming = _harm(net, bank, copies, Random(random.random()), over)
            harm.append(asyncio.create_task(harming))
        stack.push_async_callback(_cancel, [*work, *harm])
        try:
            try:
                yield
            except Stuck:
                with suppress(Stuck):
                    await _wind_down(callers, work, harm, over)
                raise
            await _wind_down(callers, work, harm, over)
        except Stuck:
            # The judge needs the books also of a run that got stuck.
            await _cancel([*work, *harm])
            await _read_books(tap, banks)
            raise
        await await_rejoin(tap)
        await _read_books(tap, banks)


def _wallet(net: Network, agent: str) -> Path:
    return net.directory.parent / WALLETS / agent


async def _open(net: Network, tap: Tap, number: int) -> Bank:
    """The second bank's account is dated."""
    wallet, is_dated = _wallet(net, AGENTS[number]), number == 1
    made = await keyturn("account", "new", wallet, "--suite", "hybrid", *["--dated"] * is_dated)
    await keyturn("member", "key", "--from", wallet, "--no-publish")
    await keyturn("account", "open", wallet, "--from", "test:988", "--amount", FUNDS, *net.options)
    copies = range(COPIES * number, COPIES * (number + 1))
    addresses = {copy: f"{HOST}:{net.spare_port(GATEWAY_PORTS[copy])}" for copy in copies}
    return Bank(made["id"], AGENTS[number], is_dated, addresses)


def _named(net: Network, random: Random) -> list[int]:
    """The first node keeps all history, as one of a gateway's nodes should."""
    return random.sample([0, *random.sample(net.nodes[1:], NAMED_NODES - 1)], NAMED_NODES)


async def _harm(
    net: Network, bank: Bank, copies: list[Gateway], random: Random, over: asyncio.Event
) -> None:
    """Each kind of fault comes before any comes again, and strikes one copy or both."""
    deck: list[str] = []
    for turn in count():
        # Some processes must live long enough to see a window pass, or a committee change.
        is_calm = turn % CALM_EVERY_TURNS == CALM_EVERY_TURNS - 1
        await wait(over, random.uniform(1, 6))
        calm_until, had_register = now() + CALM_S * is_calm, net.has_register
        while now() < calm_until and not over.is_set() and had_register == net.has_register:
            await wait(over, 1)
        if over.is_set() and turn > REKEY_AT_TURN:
            return
        if turn == REKEY_AT_TURN:
            await _rekey(net, copies)
        if net.has_register and bank.published > now():
            await insist("member", "key", "--from", copies[0].wallet, *net.options)
            bank.published = now()
        elif bank.takes_messages() and turn % ROTATE_EVERY_TURNS == 0:
            await _rotate(net, copies)
        kind = (deck := deck or random.sample(FAULTS, len(FAULTS))).pop()
        async with AsyncExitStack() as stack:
            for copy in random.sample(copies, random.choice([1, 1, COPIES])):
                await stack.enter_async_context(copy.harmed(kind))
            await asyncio.sleep(random.choice([0, 0.5, 2, 6]))


async def _rekey(net: Network, copies: list[Gateway]) -> None:
    first, *rest = copies
    rekey = ("account", "rekey", first.wallet, *net.options)
    keys = (await insist(*rekey, "--suite", "lattice", "--prepare"))["keys"]
    for copy in rest:
        shutil.copytree(first.wallet / "keys", copy.wallet / "keys", dirs_exist_ok=True)
        await copy.flush()
    await insist(*rekey, "--keys", keys)


async def _rotate(net: Network, copies: list[Gateway]) -> None:
    """Every copy has the new message key before it is published."""
    first, *rest = copies
    key = ("member", "key", "--from", first.wallet, *net.options)
    await insist(*key, "--rotate", "--no-publish")
    for copy in rest:
        new = Path(shutil.copy(first.wallet / SECRET, copy.wallet / f"{SECRET}.new"))
        new.replace(copy.wallet / SECRET)
        await copy.flush()
    await insist(*key)


async def _wind_down(
    callers: list[Callers],
    work: list[asyncio.Task[None]],
    harm: list[asyncio.Task[None]],
    over: asyncio.Event,
) -> None:
    say("the banks close")
    over.set()
    await asyncio.gather(*harm)
    for each in callers:
        each.stop()
    began = now()
    try:
        async with asyncio.timeout(REJOIN_LIMIT_S):
            await asyncio.gather(*work)
            await asyncio.gather(*(each.book_the_rest() for each in callers))
    except TimeoutError:
        raise Stuck(f"waited {now() - began:.0f} s for the gateways' last answers") from None


async def _cancel(tasks: list[asyncio.Task[None]]) -> None:
    for task in tasks:
        task.cancel()
    await asyncio.wait(tasks)


async def _read_books(tap: Tap, banks: list[Bank]) -> None:
    for turn, bank in enumerate(banks):
        await read_statement(tap, turn, "book", bank.account)
