"""An episode for the program's own client: a file of payments, paid across a crash."""

import asyncio
from contextlib import suppress

from ..program import attempt, keyturn, until
from ..record import COMMIT_LIMIT_S, now
from .faults import Faults

ROWS = 200
FUNDS = 1_000_000


async def payroll(f: Faults) -> None:
    """`pay` is killed around the commit, and runs again while some nodes are gone."""
    wallet = f.net.directory / f"payer{f.tap.height}"
    network = ("--network", f.net.directory / "network.json")
    payer = (await keyturn("account", "new", wallet))["id"]
    funding = ("--from", "test:998", "--amount", FUNDS)
    await keyturn("account", "open", wallet / "account.json", *funding, *network)
    receiver = (await keyturn("account", "show", "test:999", *network))["id"]
    amounts = range(1, ROWS + 1)
    rows = "".join(f"{receiver},{amount},row-{amount}\n" for amount in amounts)
    (wallet / "rows.csv").write_text("to,amount,reference\n" + rows)
    pay = ("pay", wallet / "rows.csv", "--from", wallet, *network)
    with suppress(TimeoutError):
        await asyncio.wait_for(attempt(*pay), f.random.uniform(0.05, 0.4))
    gone = f.pick(f.spare)
    async with f.down(f.outage, gone):
        args = {"payer": payer, "rest": FUNDS - sum(amounts)}
        f.tap.report(0, "pay", args, now(), await attempt(*pay))
        # A second payment of a row would have committed by then.
        node, height = f.others(gone)[0], f.tap.height + 3
        await until(lambda: f.tap.votes_above(node, height), COMMIT_LIMIT_S, f"block {height}")
        await f.tap.ask(node, "payer", {"account": payer}, closing=True)
