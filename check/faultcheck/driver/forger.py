"""Whoever has broken Ed25519: a second network, from the same genesis and its validators' keys."""

import asyncio
import os
import shutil
import subprocess
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from ..program import attempt, binary, keyturn, until
from ..record import NOTICE_S, REJOIN_LIMIT_S, now
from ..recorder.closing import await_rejoin
from ..recorder.tap import Pass
from .closure import sign_a_pass
from .episodes import BLOCKS
from .faults import Faults
from .network import Network, config

CLIENT_PATIENCE_S = 5
OPERATOR = "operator"


@dataclass(frozen=True)
class Forger:
    peers: list[str]
    url: str
    homes: list[Path]

    async def tempt(self, f: Faults) -> None:
        """Offers its history to clients, to a wiped node that meets nobody else, and then to all."""
        await self.tempt_clients(f)
        [node] = f.pick(1)
        if f.tap.passes:
            # With no ledger a node knows no reader, but its anchor names the validators.
            f.tap.passes[OPERATOR] = Pass(await sign_a_pass(f, f.net.home(node)), None)
            f.tap.askers[node, "metrics"] = OPERATOR
        async with f.split([[node], f.others([node])]):
            async with f.down("wiped_data", [node]):
                f.net.introduce([node], self.peers)
                f.tap.links[node] = 0
            await until(
                lambda: f.tap.links[node], REJOIN_LIMIT_S, f"node {node} to meet the forger"
            )
            began = now()
            await asyncio.gather(f.blocks(BLOCKS), asyncio.sleep(NOTICE_S))
            await report_on(f, node, began)
        f.tap.askers.clear()
        f.net.introduce(f.net.nodes, self.peers)
        await await_rejoin(f.tap)
        await f.blocks(2 * BLOCKS)

    async def tempt_clients(self, f: Faults) -> None:
        network, true = ("--network", f.net.directory / "network.json"), f.tap.urls[0]
        checkpoint = (await keyturn("checkpoint", "take", *network))["checkpoint"]

        async def ask(anchor: str, urls: list[str], *command: object) -> None:
            options: list[object] = [*network, "--node", ",".join(urls)]
            options += ["--checkpoint", checkpoint] if anchor == "checkpoint" else []
            options += [] if true in urls or anchor == "none" else ["--timeout", CLIENT_PATIENCE_S]
            state = {"XDG_STATE_HOME": f"{f.net.directory.resolve()}/state-{anchor}"}
            environment = None if anchor == "remembered" else os.environ | state
            args: dict[str, Any] = {"who": "client", "anchor": anchor, "alone": true not in urls}
            began, answer = now(), await attempt(*command, *options, environment=environment)
            f.tap.report(0, "tempted", args, began, answer)

        # With no anchor a client believes the forger, which shows that the forgery is a good one.
        await ask("none", [self.url], "light")
        pay = ("transfer", "--from", "test:995", "--to", "test:994", "--amount", 1)
        await asyncio.gather(
            *(
                ask(anchor, urls, *command)
                for anchor in ("remembered", "checkpoint")
                for urls in ([self.url], [self.url, true])
                for command in (("light",), pay)
            )
        )


async def report_on(f: Faults, node: int, began: float) -> None:
    status = await f.tap.ask(node, "status", closing=True)
    f.tap.report(node, "tempted", {"who": "node", "links": f.tap.links[node]}, began, status.answer)


@contextmanager
def running(net: Network, listening: Callable[[str], str] = str) -> Iterator[Forger]:
    """Begins before the true network and never stalls, so that its history is the longer one."""
    quorum = net.nodes[: 2 * len(net.nodes) // 3 + 1]
    addresses = [net.hosts.spare(number) for number in range(2 * len(quorum))]
    peers, apis = addresses[::2], addresses[1::2]
    homes = [shutil.copytree(net.home(node), net.directory / f"forger{node}") for node in quorum]
    with ExitStack() as stack:
        for node, home in zip(quorum, homes, strict=True):
            # This release does not vote on the version of an earlier one's genesis.
            program = f"{net.outdated.get(node, binary())}"
            own = listening(peers[node]), listening(apis[node])
            (home / "config.toml").write_text(config(node, *own, peers, discover=True))
            log = stack.enter_context((net.directory / f"logs/{home.name}.log").open("a"))
            declare = [program, "record", "declare-unused", f"--home={home}"]
            subprocess.run(declare, stdout=log, stderr=log, check=True)
            command = [program, "node", f"--home={home}"]
            process = stack.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
            stack.callback(process.kill)
        yield Forger(peers, f"http://{apis[0]}", homes)
