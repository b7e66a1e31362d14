"""The network stacks and links that `keyturn-lab bench machines` lends to this process."""

import asyncio
import json
import os
import socket
from pathlib import Path
from typing import Any, Self

from ..program import Stuck, binary, tool
from .hosts import Direction


def lender(count: int, round_trip_ms: int) -> list[str]:
    """What goes before a command to give it an `Emulator`."""
    lab = Path(os.environ.get("KEYTURN_LAB_BIN", binary().with_name("keyturn-lab")))
    if not lab.is_file():
        raise Stuck(f"--machines needs {lab}, or another keyturn-lab in KEYTURN_LAB_BIN")
    options = [f"--count={count}", f"--round-trip-ms={round_trip_ms}"]
    return [f"{lab}", "bench", "machines", *options, "--"]


class Emulator:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.addresses: list[str] = []
        """Of each host, and last of this process."""
        self._reader, self._writer = reader, writer
        self._turn = asyncio.Lock()
        self._namespaces: dict[int, str] = {}

    @classmethod
    async def connect(cls) -> Self:
        emulator = cls(*await asyncio.open_connection(sock=socket.socket(fileno=os.dup(0))))
        emulator.addresses = await emulator._ask("addresses")
        await tool("ip", "link", "set", "lo", "up")
        return emulator

    def launcher(self, host: int) -> list[str]:
        return ["nsenter", f"--net={self._namespaces[host]}"]

    async def power_on(self, hosts: list[int]) -> None:
        """One that was off gets a new network stack, which knows none of its connections."""
        for host in hosts:
            self._namespaces[host] = await self._ask({"power_on": host})

    async def power_off(self, hosts: list[int]) -> None:
        for host in hosts:
            del self._namespaces[host]
            await self._ask({"power_off": host})

    async def block(self, directions: set[Direction]) -> None:
        await self._ask({"block": sorted(directions)})

    async def _ask(self, request: object) -> Any:
        # A caller that is cancelled must not leave its reply to the next one.
        reply = await asyncio.shield(self._exchange(request))
        if "error" in reply:
            raise Stuck(f"the emulator refuses {request}: {reply['error']}")
        return reply["ok"]

    async def _exchange(self, request: object) -> dict[str, Any]:
        async with self._turn:
            self._writer.write(json.dumps(request).encode() + b"\n")
            return dict(json.loads(await self._reader.readline()))
