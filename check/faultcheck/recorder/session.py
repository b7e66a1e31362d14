"""One recording, from opening the accounts to the closing reads."""

import asyncio
import json
import shutil
import tomllib
from collections.abc import Awaitable, Callable
from pathlib import Path
from random import Random
from typing import Any

import aiohttp

from keyturn.genesis import Genesis
from keyturn.signer import Signer

from ..program import Stuck, say, until
from ..record import EXCHANGES, FINISHED, GENESIS, REJOIN_LIMIT_S, WALLETS, write_accounts
from . import closing
from .accounts import Board, Opener
from .forgery import audit_forgeries
from .long_orders import LongOrders
from .payments import Payments
from .reads import keep_reading
from .repeats import Repeats
from .snoops import keep_snooping
from .tap import Tap

SUITES = ["classical"] * 8 + ["hybrid", "hybrid", "lattice"]
# The holders of the joint accounts. A freeze catches the first, by its weakest holder.
BOARDS = [["classical", "hybrid", "lattice"], ["lattice"] * 4]
TREASURY = ["hybrid", "lattice", "lattice"]


async def record(
    network: Path,
    urls: list[str],
    out: Path,
    seed: int,
    rate: float,
    meanwhile: Callable[[Tap], Awaitable[None]],
) -> list[Stuck]:
    """Sends load until `meanwhile` returns. Returns the steps that failed."""
    validators = json.loads((network / "network.json").read_text())["validators"]
    urls = [url.rstrip("/") for url in urls or (validator["api"] for validator in validators)]
    if len(urls) != len(validators):
        raise Stuck(f"give a URL for each of the {len(validators)} validators, in order")
    retention = [_retention(network / f"node{node}") for node in range(len(validators))]
    shutil.copy(network / GENESIS, out / GENESIS)
    opener = Opener(out / WALLETS, network, urls)
    with (out / EXCHANGES).open("w", encoding="utf-8") as file:
        async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
            tap = Tap(Genesis.load(out / GENESIS), urls, session, file)
            failures = await _record(tap, retention, opener, out, Random(seed), rate, meanwhile)
    (out / FINISHED).touch()
    return failures


def _retention(home: Path) -> dict[str, Any]:
    """Unknown, and so the default, for a home on another machine."""
    config = home / "config.toml"
    settings = tomllib.loads(config.read_text()) if config.exists() else {}
    retention = dict(settings.get("retention", {}))
    if "archive" in settings:
        # It must still serve what it prunes.
        retention.pop("body_blocks", None)
    return retention


def _pay_by_long_orders(
    tap: Tap, payments: Payments, signer: Signer | Board, random: Random
) -> None:
    payments.signers[signer.keys.account_id] = signer
    payments.begin(LongOrders(tap, payments, signer.keys.account_id, random).send())


async def _repeat_late(tap: Tap, payments: Payments, opener: Opener, random: Random) -> None:
    dated, payments.signers[dated] = await opener.dated(tap)
    await Repeats(tap, payments, dated, random).send()


async def _add_joint_accounts(tap: Tap, payments: Payments, opener: Opener, random: Random) -> None:
    for number, suites in enumerate(BOARDS):
        payments.add(await opener.joint(tap, f"board{number}", suites, random))
    _pay_by_long_orders(
        tap, payments, await opener.joint(tap, "treasury", TREASURY, random), random
    )
    tap.has_joint_accounts = True


async def _record(
    tap: Tap,
    retention: list[dict[str, Any]],
    opener: Opener,
    out: Path,
    random: Random,
    rate: float,
    meanwhile: Callable[[Tap], Awaitable[None]],
) -> list[Stuck]:
    failures = []

    async def step(work: Awaitable[object]) -> None:
        """The closing reads go on after a failure, so that the judge can still name its cause."""
        try:
            await work
        except Stuck as stuck:
            say(f"stuck: {stuck}")
            failures.append(stuck)

    suites = enumerate([*SUITES, "hybrid"])
    *signers, patient = await asyncio.gather(*(opener.sole(f"{n}", suite) for n, suite in suites))
    payments = Payments(tap, signers, Random(random.random()))
    async with asyncio.TaskGroup() as group:
        watchers = [group.create_task(tap.watch(node)) for node in tap.nodes]
        await step(closing.await_rejoin(tap))
        sender = group.create_task(payments.send(rate))
        _pay_by_long_orders(tap, payments, patient, Random(random.random()))
        payments.begin(_add_joint_accounts(tap, payments, opener, Random(random.random())))
        readers = [
            group.create_task(keep_reading(tap, node, payments, Random(random.random())))
            for node in tap.nodes
        ]
        readers += (
            group.create_task(keep_snooping(tap, node, payments, Random(node)))
            for node in tap.nodes
        )
        payments.begin(_repeat_late(tap, payments, opener, Random(random.random())))
        say("recording")
        await step(meanwhile(tap))
        say("closing")
        sender.cancel()
        payments.is_over = True
        await step(until(lambda: not payments.open, REJOIN_LIMIT_S, "the last payments"))
        for task in [*readers, *payments.open]:
            task.cancel()
        await step(closing.await_rejoin(tap))
        await step(closing.await_backfill(tap, dict(enumerate(retention))))
        await step(closing.read_ledger(tap, payments.signers))
        audits = (
            closing.audit_to_its_depth(tap, node, out / GENESIS, retention[node])
            for node in tap.nodes
        )
        await asyncio.gather(*audits)
        await step(audit_forgeries(tap, out / GENESIS))
        for task in watchers:
            task.cancel()
    await step(closing.read_chain(tap))
    write_accounts(out, {account: signer.keys for account, signer in payments.signers.items()})
    return [*payments.failures, *failures]
