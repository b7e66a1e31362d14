"""Hosts that stand in for machines: each has its own network stack and disk. They need root."""

import asyncio
import os
import subprocess
import sys
from pathlib import Path
from typing import Self

from ..program import Stuck, say
from .disk import Disk, prove_power_loss
from .hosts import Direction
from .switch import RECORDER, Switch, address

MAX_VALIDATORS = 64
P2P_PORT = 7600
API_PORT = 7601
SIGNER_PORT = 7650
ENCLOSED = "FAULTCHECK_ENCLOSED"


def is_enclosed() -> bool:
    return ENCLOSED in os.environ and os.getpid() == 1


def enclose(argv: list[str]) -> int:
    """Runs the command line again in namespaces of its own, and returns its exit status.

    However it ends, the kernel then removes its processes, mounts and links, and detaches its
    loop devices. It can reach no address outside.
    """
    if sys.platform != "linux" or os.geteuid() != 0:
        raise Stuck("--machines needs root on Linux")
    dies_with_us = ["setpriv", "--pdeathsig", "KILL"]
    unshare = ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"]
    command = [*dies_with_us, *unshare, sys.executable, "-m", "faultcheck", *argv]
    environment = os.environ | {ENCLOSED: "1", "PYTHONPATH": os.pathsep.join(sys.path)}
    return subprocess.run(command, env=environment, check=False).returncode


class Machines:
    def __init__(self, homes: list[Path]) -> None:
        self.disks = [Disk(home) for home in homes]
        self._switch = Switch(len(homes))

    @classmethod
    async def start(cls, homes: list[Path], scratch: Path) -> Self:
        await prove_power_loss(scratch / "probe")
        say("a power loss drops an unsynced write and keeps a synced one")
        machines = cls(homes)
        await machines._switch.start()
        await machines._switch.plug(list(range(len(homes))))
        return machines

    def p2p(self, node: int) -> str:
        return f"{address(node)}:{P2P_PORT}"

    def api(self, node: int) -> str:
        return f"{address(node)}:{API_PORT}"

    def peer(self, dialer: int, target: int) -> str:
        return self.p2p(target)

    def signer(self) -> str:
        return f"{address(RECORDER)}:{SIGNER_PORT}"

    def launcher(self, node: int) -> list[str]:
        return self._switch.launcher(node)

    async def block(self, directions: set[Direction], reset: bool) -> None:
        await self._switch.block(directions)

    async def power_off(self, nodes: list[int]) -> None:
        # A busy process takes a moment to freeze, in which it must not tell of its dead disk.
        await self._switch.unplug(nodes)
        for node in nodes:
            self.disks[node].shut_down()

    async def power_on(self, nodes: list[int]) -> None:
        dropped = await asyncio.gather(*(self.disks[node].restart() for node in nodes))
        say(f"  dropped {sum(dropped)} unsynced bytes from {sum(map(bool, dropped))} disks")
        await self._switch.plug(nodes)

    async def new_disk(self, node: int) -> None:
        await self.disks[node].format()

    async def flush(self, node: int) -> None:
        await self.disks[node].flush()
