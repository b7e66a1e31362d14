"""Hosts that stand in for machines: each has its own network stack and disk. They need root."""

import asyncio
import os
import subprocess
import sys
from pathlib import Path
from typing import Self

from ..program import Stuck, say
from .disk import Disk, prove_power_loss
from .emulator import Emulator, lender
from .hosts import Direction

MAX_VALIDATORS = 64
P2P_PORT = 7600
API_PORT = 7601
STORE_PORT = 7650
ENCLOSED = "FAULTCHECK_ENCLOSED"


def is_enclosed() -> bool:
    return ENCLOSED in os.environ and os.getppid() == 1


def enclose(argv: list[str], hosts: int, round_trip_ms: int) -> int:
    """Runs the command line again in namespaces of its own, and returns its exit status.

    However it ends, the kernel then removes its processes, mounts and links, and detaches its
    loop devices. It can reach no address outside.
    """
    if sys.platform != "linux" or os.geteuid() != 0:
        raise Stuck("--machines needs root on Linux")
    dies_with_us = ["setpriv", "--pdeathsig", "KILL"]
    unshare = ["unshare", "--mount", "--pid", "--mount-proc", "--kill-child"]
    again = [sys.executable, "-m", "faultcheck", *argv]
    command = [*dies_with_us, *unshare, *lender(hosts, round_trip_ms), *again]
    environment = os.environ | {ENCLOSED: "1", "PYTHONPATH": os.pathsep.join(sys.path)}
    return subprocess.run(command, env=environment, check=False).returncode


class Machines:
    def __init__(self, homes: list[Path], emulator: Emulator) -> None:
        self.disks = [Disk(home) for home in homes]
        self._emulator = emulator

    @classmethod
    async def start(cls, homes: list[Path], scratch: Path) -> Self:
        await prove_power_loss(scratch / "probe")
        say("a power loss drops an unsynced write and keeps a synced one")
        emulator = await Emulator.connect()
        await emulator.power_on(list(range(len(homes))))
        return cls(homes, emulator)

    def p2p(self, node: int) -> str:
        return f"{self._emulator.addresses[node]}:{P2P_PORT}"

    def api(self, node: int) -> str:
        return f"{self._emulator.addresses[node]}:{API_PORT}"

    def peer(self, dialer: int, target: int) -> str:
        return self.p2p(target)

    def store(self) -> str:
        return f"{self._emulator.addresses[-1]}:{STORE_PORT}"

    def spare(self, number: int) -> str:
        return f"{self._emulator.addresses[-1]}:{STORE_PORT + 1 + number}"

    def launcher(self, node: int) -> list[str]:
        return self._emulator.launcher(node)

    async def block(self, directions: set[Direction], reset: bool) -> None:
        await self._emulator.block(directions)

    async def power_off(self, nodes: list[int]) -> None:
        # A busy process takes a moment to freeze, in which it must not tell of its dead disk.
        await self._emulator.power_off(nodes)
        for node in nodes:
            self.disks[node].shut_down()

    async def power_on(self, nodes: list[int]) -> None:
        dropped = await asyncio.gather(*(self.disks[node].restart() for node in nodes))
        say(f"  dropped {sum(dropped)} unsynced bytes from {sum(map(bool, dropped))} disks")
        await self._emulator.power_on(nodes)

    async def new_disk(self, node: int) -> None:
        await self.disks[node].format()

    async def flush(self, node: int) -> None:
        await self.disks[node].flush()
