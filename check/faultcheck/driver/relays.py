"""A TCP relay for each ordered pair of nodes, so that links can be cut with no privileges."""

import asyncio
from asyncio import StreamReader, StreamWriter
from contextlib import suppress
from functools import partial
from itertools import permutations

from ..program import until
from .hosts import Direction

HOST = "127.0.0.1"
CLOSE_LIMIT_S = 30


class Relays:
    """Node `i` listens for peers on `base_port + 2i`. The relays' ports follow the nodes'."""

    def __init__(self, count: int, base_port: int) -> None:
        self._count = count
        self._base_port = base_port
        self._open = {pair: asyncio.Event() for pair in permutations(range(count), 2)}
        self._servers: list[asyncio.Server] = []
        self._links: dict[StreamWriter, tuple[int, int]] = {}
        self.block(set(), reset=False)

    def port(self, dialer: int, target: int) -> int:
        return self._base_port + (2 + dialer) * self._count + target

    async def start(self) -> None:
        for pair in self._open:
            relay = partial(self._relay, pair)
            self._servers.append(await asyncio.start_server(relay, HOST, self.port(*pair)))

    async def close(self) -> None:
        for server in self._servers:
            server.close()
        for link in self._links:
            link.transport.abort()
        self.block(set(), reset=False)
        await until(lambda: not self._links, CLOSE_LIMIT_S, "the relays to close")

    def block(self, directions: set[Direction], reset: bool) -> None:
        """Holds bytes back, as a dead route does. `reset` also closes the links."""
        for direction, is_open in self._open.items():
            (is_open.clear if direction in directions else is_open.set)()
        for link, pair in self._links.items():
            if reset and {pair, pair[::-1]} <= directions:
                link.transport.abort()

    async def _relay(self, pair: tuple[int, int], reader: StreamReader, near: StreamWriter) -> None:
        self._links[near] = pair
        try:
            # Python 3.11 prints a traceback for each handler that an interrupt cancels.
            with suppress(OSError, asyncio.CancelledError):
                answers, far = await asyncio.open_connection(HOST, self._base_port + 2 * pair[1])
                await asyncio.gather(
                    self._pump(pair, reader, far), self._pump(pair[::-1], answers, near)
                )
        finally:
            del self._links[near]
            near.close()

    async def _pump(self, pair: tuple[int, int], source: StreamReader, sink: StreamWriter) -> None:
        with suppress(OSError):
            while data := await source.read(1 << 18):
                await self._open[pair].wait()
                sink.write(data)
                await sink.drain()
        sink.close()
