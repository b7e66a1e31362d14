"""An episode for `account follow`, which is killed again and again while nodes are gone."""

import asyncio
import json
from contextlib import suppress
from pathlib import Path

from ..program import attempt, keyturn
from ..record import WALLETS, now
from .faults import Faults

KILLS = 6


def transfers_in(file: Path) -> list[str]:
    return [json.loads(line)["transfer"] for line in file.read_bytes().splitlines()]


async def follow_payments(f: Faults) -> None:
    wallet, incoming = f.net.directory.parent / WALLETS / "0", f.net.directory / "incoming.jsonl"
    files = ("--cursor", incoming.with_suffix(".cursor"), "--out", incoming, "--from", 1)
    follow = ("account", "follow", wallet, *files, "--network", f.net.directory / "network.json")
    async with f.down(f.outage, f.pick(f.spare)):
        for _ in range(KILLS):
            with suppress(TimeoutError):
                await asyncio.wait_for(attempt(*follow), f.random.uniform(0.05, 1))
        began, ending = now(), await keyturn(*follow, "--once")
    account = json.loads((wallet / "account.json").read_text())["id"]
    written = transfers_in(incoming)
    f.tap.report(0, "follow", {"account": account}, began, ending | {"written": written})
