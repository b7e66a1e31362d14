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

from keyturn.encoding import encode
from keyturn.genesis import Genesis
from keyturn.signer import Signer

from ..program import Stuck, keyturn, say, until
from ..record import ACCOUNTS, EXCHANGES, FINISHED, GENESIS, REJOIN_LIMIT_S, WALLETS
from . import closing
from .forgery import audit_forgeries
from .payments import FUNDS, Payments
from .reads import keep_reading
from .tap import Tap

SUITES = ["classical"] * 8 + ["hybrid", "hybrid", "lattice"]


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
    retention = [_retention(Path(validator["home"])) for validator in validators]
    shutil.copy(network / GENESIS, out / GENESIS)
    signers = await asyncio.gather(*(_open(network, urls, out, i) for i in range(len(SUITES))))
    (out / ACCOUNTS).write_text(json.dumps([encode(signer.keys).hex() for signer in signers]))
    with (out / EXCHANGES).open("w", encoding="utf-8") as file:
        async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
            tap = Tap(Genesis.load(out / GENESIS), urls, session, file)
            failures = await _record(tap, retention, signers, out, Random(seed), rate, meanwhile)
    (out / FINISHED).touch()
    return failures


def _retention(home: Path) -> dict[str, Any]:
    """Unknown, and so the default, for a home on another machine."""
    config = home / "config.toml"
    settings = tomllib.loads(config.read_text()) if config.exists() else {}
    return dict(settings.get("retention", {}))


async def _open(network: Path, urls: list[str], out: Path, index: int) -> Signer:
    """New accounts, so that the record holds every payment that they ever make."""
    wallet = out / WALLETS / str(index)
    await keyturn("account", "new", wallet, "--suite", SUITES[index])
    source = ("--network", network / "network.json", "--node", ",".join(urls), "--from", "test:0")
    await keyturn("account", "open", wallet / "account.json", "--amount", FUNDS, *source)
    return Signer.load(*wallet.glob("keys/*.key"))


async def _record(
    tap: Tap,
    retention: list[dict[str, Any]],
    signers: list[Signer],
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

    payments = Payments(tap, signers, Random(random.random()))
    async with asyncio.TaskGroup() as group:
        watchers = [group.create_task(tap.watch(node)) for node in tap.nodes]
        await step(closing.await_rejoin(tap))
        sender = group.create_task(payments.send(rate))
        readers = [
            group.create_task(keep_reading(tap, node, payments, Random(random.random())))
            for node in tap.nodes
        ]
        say("recording")
        await step(meanwhile(tap))
        say("closing")
        sender.cancel()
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
    return failures
