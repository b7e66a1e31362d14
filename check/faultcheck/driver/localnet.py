"""A test network whose links all pass through relays, with room for one twin."""

import asyncio
import json
import shutil
import socket
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path

from ..program import Stuck, binary, keyturn, until
from .relays import HOST, Relays

MAX_VALIDATORS = 12
PORT_BLOCKS = range(28000, 29000, 200)
PORT_WAIT_S = 600
BLOCK_MS = 200
EPOCH_BLOCKS = 10


class Localnet:
    def __init__(self, directory: Path, count: int, base_port: int) -> None:
        self.directory = directory
        self.nodes = list(range(count))
        self.twin = count
        """The twin's index among the homes and relays."""
        self.relays = Relays(count + 1, base_port)
        self._base_port = base_port

    def home(self, node: int) -> Path:
        return self.directory / f"node{node}"

    async def command(self, verb: str, *arguments: object) -> None:
        await keyturn("localnet", verb, "--dir", self.directory, *arguments)

    async def up(self) -> None:
        await self.relays.start()
        shape = ("--validators", len(self.nodes), "--base-port", self._base_port)
        pace = ("--block-ms", BLOCK_MS, "--epoch-blocks", EPOCH_BLOCKS)
        await self.command("init", *shape, *pace, "--accounts", 1000)
        for node in self.nodes:
            self._configure(node, node)
        await self.command("up")

    async def copy_disk(self, node: int, to: Path) -> None:
        """The node must be paused or down."""
        await asyncio.to_thread(shutil.copytree, self.home(node) / "data", to)

    async def replace_disk(self, node: int, source: Path | None) -> None:
        await asyncio.to_thread(shutil.rmtree, self.home(node) / "data")
        if source:
            await asyncio.to_thread(shutil.copytree, source, self.home(node) / "data")

    @asynccontextmanager
    async def running_twin(self, validator: int, disk: Path) -> AsyncIterator[None]:
        home = self.home(self.twin)
        shutil.copytree(self.home(validator), home, ignore=shutil.ignore_patterns("data"))
        await asyncio.to_thread(shutil.copytree, disk, home / "data")
        self._configure(self.twin, validator)
        with (self.directory / "logs/twin.log").open("a") as log:
            twin = await asyncio.create_subprocess_exec(
                binary(), "node", "--home", home, stdout=log, stderr=log
            )
        try:
            yield
            if twin.returncode is not None:
                raise Stuck(f"the twin exited with status {twin.returncode}")
        finally:
            with suppress(ProcessLookupError):
                twin.kill()
            await twin.wait()
            shutil.rmtree(home)

    def _configure(self, index: int, validator: int) -> None:
        port = self._base_port + 2 * index
        others = (node for node in self.nodes if node != validator)
        peers = [f"{HOST}:{self.relays.port(index, other)}" for other in others]
        (self.home(index) / "config.toml").write_text(
            f'validator = {validator}\np2p = "{HOST}:{port}"\napi = "{HOST}:{port + 1}"\n'
            f"peers = {json.dumps(peers)}\nworkers = 1\n[retention]\nkeep_certificates = true\n"
        )


@asynccontextmanager
async def running(directory: Path, count: int) -> AsyncIterator[Localnet]:
    with socket.socket() as claim:
        await until(lambda: _claim_ports(claim), PORT_WAIT_S, "other runs to free their ports")
        net = Localnet(directory, count, claim.getsockname()[1] + 1 - PORT_BLOCKS.step)
        try:
            await net.up()
            yield net
        finally:
            net.relays.close()
            if (directory / "network.json").exists():
                await net.command("down")


def _claim_ports(claim: socket.socket) -> bool:
    """Holding a block's last port keeps other runs out of it."""
    for base_port in PORT_BLOCKS:
        with suppress(OSError):
            claim.bind((HOST, base_port + PORT_BLOCKS.step - 1))
            return True
    return False
