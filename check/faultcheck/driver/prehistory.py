"""What release 0.4.1 leaves behind from protocol version 4, and what this release makes of it."""

import asyncio
import os
import shutil
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from ..program import attempt, keyturn
from ..record import now
from .faults import Faults
from .forger import Forger
from .network import Network
from .treasury import FUNDS, invoice, prove_balance, repeat_from_backup


@dataclass(frozen=True)
class Prehistory:
    folder: Path
    payer: str
    first: dict[str, Any]
    board: str

    async def come_back_to_it(self, f: Faults) -> None:
        """The backup pays the invoice again, and the holders submit both of their drafts."""
        await repeat_from_backup(f, self.folder / "backup", self.payer, self.first)
        began = now()
        steps = {
            step: await attempt("payment", "submit", self.folder / name, *f.net.options)
            for step, name in (("voided draft", "rival"), ("draft of version 4 again", "paid"))
        }
        f.tap.report(0, "treasury", {"payer": self.board, "rest": FUNDS - 1}, began, steps)
        await prove_balance(f, self.board)


async def live_through(net: Network, forger: Forger, release: Path) -> Prehistory:
    """Before the recording, a wallet pays and one draft voids another. Then the version rises to 6."""
    folder, network = net.directory / "prehistory", net.options
    folder.mkdir()

    async def run(*arguments: object) -> dict[str, Any]:
        return await keyturn(*arguments, release=release)

    wallet, holders, board = folder / "wallet", [folder / "ann", folder / "bob"], folder / "board"
    payer, *_ = [
        (await run("account", "new", it, "--suite", "hybrid"))["id"] for it in (wallet, *holders)
    ]
    joint = (await run("account", "new", board, "--threshold", 2, "--holder", *holders))["id"]
    for account in (wallet, board):
        await run("account", "open", account, "--from", "test:991", "--amount", FUNDS, *network)
    shutil.copytree(wallet, folder / "backup")
    first = await run(*invoice(net, wallet))
    for name in ("rival", "paid"):
        draft, payment = folder / name, ("--to", "test:990", "--amount", 1, "--reference", name)
        await run("payment", "draft", *payment, "--from", board, "--out", draft, *network)
        for holder in holders:
            await run("payment", "sign", draft, "--out", draft, "--from", holder, *network)
    await run("payment", "submit", folder / "paid", *network)
    await asyncio.gather(
        _rise_to_6(release, [*map(net.home, net.nodes)], f"http://{net.hosts.api(0)}"),
        # So that a client could pay there too, and only its anchor keeps it from that.
        _rise_to_6(release, forger.homes, forger.url, "--min-ready", "0.67"),
    )
    return Prehistory(folder, payer, first, joint)


async def _rise_to_6(release: Path, homes: list[Path], url: str, *terms: str) -> None:
    # The two chains have one genesis, so no client may remember the forger's.
    environment = os.environ | {"XDG_STATE_HOME": f"{homes[0].resolve()}-state"}
    run = partial(keyturn, "schedule", release=release, environment=environment)
    for version in (5, 6):
        made = await run("propose", "--home", homes[0], "--protocol-version", version, *terms)
        proposal = ("--proposal", made["proposal"])
        await run("approve", "--home", *homes[1:], *proposal)
        await run("wait", "--node", url, *proposal)
