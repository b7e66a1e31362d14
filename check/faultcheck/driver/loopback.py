"""Hosts that need no privileges: loopback ports, and directories on the machine's own disk."""

import asyncio
import shutil
import socket
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from itertools import permutations
from pathlib import Path

from ..program import until
from .disk import Disk
from .hosts import Direction
from .relays import HOST, Relays

MAX_VALIDATORS = 12
# Above the ports that `keyturn localnet` chooses, and those that Linux gives to outgoing calls.
PORT_BLOCKS = range(61000, 63000, 200)
# Each block has a second one this far above it, for the forger.
SPARE_PORTS = PORT_BLOCKS.stop - PORT_BLOCKS.start
PORT_WAIT_S = 600


class Loopback:
    def __init__(self, homes: list[Path], base_port: int) -> None:
        self.disks: list[Disk] = []
        self._homes = homes
        self._base_port = base_port
        pairs = permutations(range(len(homes)), 2)
        self.relays = Relays({it: (self._relay_port(*it), self.p2p(it[1])) for it in pairs})

    def p2p(self, node: int) -> str:
        return f"{HOST}:{self._base_port + 2 * node}"

    def api(self, node: int) -> str:
        return f"{HOST}:{self._base_port + 2 * node + 1}"

    def peer(self, dialer: int, target: int) -> str:
        return f"{HOST}:{self._relay_port(dialer, target)}"

    def _relay_port(self, dialer: int, target: int) -> int:
        """These follow the nodes' own ports."""
        return self._base_port + (2 + dialer) * len(self._homes) + target

    def store(self) -> str:
        return f"{HOST}:{self._base_port + PORT_BLOCKS.step - 2}"

    def spare(self, number: int) -> str:
        return f"{HOST}:{self._base_port + SPARE_PORTS + number}"

    def launcher(self, node: int) -> list[str]:
        return []

    async def block(self, directions: set[Direction], reset: bool) -> None:
        self.relays.block(directions, reset)

    async def power_off(self, nodes: list[int]) -> None:
        """Unsynced writes survive here, so the timeline calls this a kill."""

    async def power_on(self, nodes: list[int]) -> None:
        """Nothing went off."""

    async def new_disk(self, node: int) -> None:
        if self._homes[node].exists():
            await asyncio.to_thread(shutil.rmtree, self._homes[node])
        self._homes[node].mkdir()

    async def flush(self, node: int) -> None:
        """No write is ever dropped here."""


@asynccontextmanager
async def running(homes: list[Path]) -> AsyncIterator[Loopback]:
    with socket.socket() as claim:
        await until(lambda: _claim_ports(claim), PORT_WAIT_S, "other runs to free their ports")
        hosts = Loopback(homes, claim.getsockname()[1] + 1 - PORT_BLOCKS.step)
        try:
            await hosts.relays.start()
            yield hosts
        finally:
            await hosts.relays.close()


def _claim_ports(claim: socket.socket) -> bool:
    """Holding a block's last port keeps other runs out of it."""
    for base_port in PORT_BLOCKS:
        with suppress(OSError):
            claim.bind((HOST, base_port + PORT_BLOCKS.step - 1))
            return True
    return False
