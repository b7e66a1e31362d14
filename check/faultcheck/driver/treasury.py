"""Episodes for wallets' backups and joint accounts."""

import asyncio
import shutil
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from typing import Any

from ..program import attempt, keyturn, until
from ..record import COMMIT_LIMIT_S, now
from ..recorder.closing import await_rejoin
from . import episodes
from .faults import Faults
from .network import Network

FUNDS = 1_000_000
# More than one bulk holds, so the draft is a row of long orders.
ROWS = 300


@asynccontextmanager
async def restored_wallet(f: Faults) -> AsyncIterator[None]:
    """A wallet pays an invoice first. Afterwards its older backup is told to pay it too."""
    wallet, network = f.net.directory / "backed-up", f.net.options
    payer = (await keyturn("account", "new", wallet, "--suite", "hybrid"))["id"]
    await keyturn("account", "open", wallet, "--from", "test:991", "--amount", FUNDS, *network)
    backup = shutil.copytree(wallet, wallet.with_name("backup"))
    first = await keyturn(*invoice(f.net, wallet))
    yield
    await repeat_from_backup(f, backup, payer, first)


def invoice(net: Network, wallet: Path) -> tuple[object, ...]:
    payment = ("--to", "test:990", "--amount", 7, "--reference", "INV-1")
    return ("transfer", *payment, "--from", wallet, *net.options)


async def repeat_from_backup(f: Faults, backup: Path, payer: str, first: dict[str, Any]) -> None:
    await keyturn("transfer", "--from", "test:991", "--to", payer, "--amount", 1, *f.net.options)
    began, again = now(), await attempt(*invoice(f.net, backup))
    args = {"payer": payer, "rest": FUNDS - 7 + 1}
    f.tap.report(0, "restored", args, began, {"first": first, "again": again})
    await prove_balance(f, payer)


async def treasury(f: Faults) -> None:
    """Two of three holders pay a file across a power cut and a crash, and replace the third."""
    folder, network, began = f.net.directory / f"treasury{f.tap.height}", f.net.options, now()
    folder.mkdir()
    ann, bob, cy, dee, board, new = (folder / n for n in ("ann", "bob", "cy", "dee", "old", "new"))
    for holder, suite in ((ann, "hybrid"), (bob, "lattice"), (cy, "hybrid"), (dee, "lattice")):
        await keyturn("account", "new", holder, "--suite", suite)
    two_of = ("--threshold", 2, "--holder", ann, bob)
    payer = (await keyturn("account", "new", board, *two_of, cy))["id"]
    await keyturn("account", "new", new, *two_of, dee)
    await keyturn("account", "open", board, "--from", "test:991", "--amount", FUNDS, *network)
    receiver = (await keyturn("account", "show", "test:990", *network))["id"]
    rows = "".join(f"{receiver},{amount},row-{amount}\n" for amount in range(1, ROWS + 1))
    (folder / "rows.csv").write_text("to,amount,reference\n" + rows)

    # A joint account has no keys of its own with which to read a closed network.
    reading = ("--as", bob, *network)

    async def draft(name: str, *what: object) -> None:
        await keyturn("payment", "draft", *what, "--from", board, "--out", folder / name, *reading)

    async def sign(name: str, *holders: object) -> None:
        for holder in holders:
            files = (folder / name, "--out", folder / name)
            await keyturn("payment", "sign", *files, "--from", holder, *network)

    async def submit(name: str) -> dict[str, Any]:
        return await attempt("payment", "submit", folder / name, *reading)

    single = ("--to", receiver, "--amount", 1, "--reference")
    await draft("rows", folder / "rows.csv")
    await draft("rival", *single, "RIVAL-1")
    await sign("rival", bob, cy)
    await sign("rows", ann)
    steps = {"one holder's file": await submit("rows")}
    await episodes.power_cut(f)
    await await_rejoin(f.tap)
    await sign("rows", cy)
    with suppress(TimeoutError):
        await asyncio.wait_for(submit("rows"), f.random.uniform(0.05, 0.6))
    async with f.down(f.outage, f.pick(f.spare)):
        steps["file"] = await submit("rows")
        steps["second draft"] = await submit("rival")
        await draft("keys", "--new-keys", new)
        await sign("keys", ann, bob, ann)
        steps["new holders"] = await submit("keys")
        await draft("last", *single, "LAST-1")
        stolen = ("payment", "sign", folder / "last", "--from", cy, "--out", folder / "stolen")
        steps["replaced holder"] = await attempt(*stolen, *reading)
        await sign("last", dee, bob)
        steps["last payment"] = await submit("last")
    await await_rejoin(f.tap)
    steps["file again"] = await submit("rows")
    rest = FUNDS - ROWS * (ROWS + 1) // 2 - 2
    f.tap.report(0, "treasury", {"payer": payer, "rest": rest}, began, steps)
    await prove_balance(f, payer)


async def prove_balance(f: Faults, payer: str) -> None:
    """Waits until a second payment would have committed."""
    height = f.tap.height + 3
    await until(lambda: f.tap.votes_above(0, height), COMMIT_LIMIT_S, f"block {height}")
    await f.tap.ask(0, "payer", {"account": payer}, closing=True)
