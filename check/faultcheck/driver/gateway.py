"""One copy of a gateway: its process, its disk and its links, and the faults that they can have."""

import asyncio
import os
import shutil
import signal
import subprocess
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager
from pathlib import Path

from ..program import binary, until
from ..record import COMMIT_LIMIT_S, now
from ..recorder.desk import TOKEN, Bank, Desk
from ..recorder.iso20022 import CURRENCY
from .disk import Disk
from .network import DIRECTORY, GATEWAY_RELAY_PORTS, Network
from .relays import HOST, Relays

FAULTS = ["kill", "power_loss", "replaced", "stop", "pause", "silent_links", "closed_links"]
# Its own end of each link. The other is a node's number.
OWN = -1
NAMED_NODES = 4
RESTART_AFTER_S = 0.2
# It answers the payments that it has before it exits, and gives each of them 30 s.
STOP_LIMIT_S = 2 * COMMIT_LIMIT_S


class Gateway:
    def __init__(self, net: Network, desk: Desk, bank: Bank, number: int, nodes: list[int]) -> None:
        self._home = net.directory / f"gateway{number}"
        self.wallet = self._home / "wallet"
        self._net = net
        self._desk = desk
        self._bank = bank
        self._number = number
        self._log = net.directory / f"logs/{self._home.name}.log"
        self._disk = Disk(self._home) if net.hosts.disks else None
        self._nodes = nodes
        ports = map(net.spare_port, GATEWAY_RELAY_PORTS[NAMED_NODES * number :])
        ends = zip(nodes, ports, strict=False)
        self._relays = Relays({(OWN, node): (port, net.hosts.api(node)) for node, port in ends})
        self._process: subprocess.Popen[bytes] | None = None
        self._started = 0.0
        self._is_harmed = False

    @asynccontextmanager
    async def running(self, wallet: Path) -> AsyncIterator[None]:
        async with AsyncExitStack() as stack:
            await self._install(wallet)
            await self._relays.start()
            stack.push_async_callback(self._relays.close)
            stack.push_async_callback(self._end, signal.SIGKILL)
            self._start()
            stack.callback(asyncio.create_task(self._supervise()).cancel)
            yield

    async def flush(self) -> None:
        if self._disk:
            await self._disk.flush()

    @asynccontextmanager
    async def harmed(self, kind: str) -> AsyncIterator[None]:
        began, self._is_harmed = now(), True
        self._note_exit()
        links = {way for node in self._nodes for way in ((OWN, node), (node, OWN))}
        match kind:
            case "silent_links" | "closed_links":
                self._relays.block(links, reset=kind == "closed_links")
            case "pause":
                self._signal(signal.SIGSTOP)
            case "stop":
                await self._end(signal.SIGTERM)
            case "power_loss" if self._disk:
                self._signal(signal.SIGSTOP)
                self._relays.block(links, reset=False)
                self._disk.shut_down()
                await self._end(signal.SIGKILL)
                await self._disk.restart()
            case _:
                await self._end(signal.SIGKILL)
        if kind == "replaced":
            await self._keep_only_the_keys()
        try:
            yield
        finally:
            self._relays.block(set(), reset=False)
            self._signal(signal.SIGCONT)
            self._is_harmed = False
            self._desk.report(self._bank, self._number, "fault", began, {"kind": kind})

    async def _install(self, wallet: Path) -> None:
        if self._disk:
            await self._disk.format()
        shutil.copytree(wallet, self.wallet)
        (self._home / "token").touch(0o600)
        (self._home / "token").write_text(TOKEN)
        await self.flush()

    async def _keep_only_the_keys(self) -> None:
        shutil.rmtree(self._home / "state", ignore_errors=True)
        for folder in self.wallet.iterdir():
            if folder.is_dir() and folder.name != "keys":
                shutil.rmtree(folder)
        await self.flush()

    async def _supervise(self) -> None:
        """As its unit for systemd does, since it exits if it reaches no node at its start."""
        while True:
            await asyncio.sleep(RESTART_AFTER_S)
            if not self._is_harmed:
                self._note_exit()
                if not self._process:
                    self._start()

    def _start(self) -> None:
        urls = (f"http://{HOST}:{self._relays.port(OWN, node)}" for node in self._nodes)
        command = [binary(), "gateway", "--from", self.wallet, *self._net.options]
        command += ["--node", ",".join(urls), "--listen", self._bank.gateways[self._number]]
        command += ["--token-file", self._home / "token", "--currency", CURRENCY]
        if not self._net.has_register:
            command += ["--directory", self._net.directory / DIRECTORY]
        environment = os.environ | {"XDG_STATE_HOME": f"{self._home.resolve()}/state"}
        with self._log.open("a") as log:
            self._started = now()
            self._process = subprocess.Popen(
                [*map(str, command)], stdout=log, stderr=log, env=environment
            )

    def _signal(self, number: int) -> None:
        if self._process:
            self._process.send_signal(number)

    async def _end(self, number: signal.Signals) -> None:
        if process := self._process:
            began = now()
            process.send_signal(number)
            await until(lambda: process.poll() is not None, STOP_LIMIT_S, "a gateway to exit")
            self._note_exit({"signal": number.name, "signalled": began})

    def _note_exit(self, cause: dict[str, object] | None = None) -> None:
        if self._process and (status := self._process.poll()) is not None:
            last_words = self._log.read_text().splitlines()[-1:]
            ending = {"status": status, "log": last_words} | (cause or {})
            self._desk.report(self._bank, self._number, "exit", self._started, ending)
            self._process = None
