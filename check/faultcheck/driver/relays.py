"""TCP relays, so that links can be cut with no privileges."""

import asyncio
from asyncio import StreamReader, StreamWriter
from contextlib import suppress
from functools import partial

from ..program import until
from .hosts import Direction

HOST = "127.0.0.1"
CLOSE_LIMIT_S = 30


class Relays:
    """One for each pair of a dialer and a target."""

    def __init__(self, routes: dict[Direction, tuple[int, str]]) -> None:
        """A route is the relay's own port, and the target's address."""
        self._routes = routes
        self._open = {way: asyncio.Event() for pair in routes for way in (pair, pair[::-1])}
        self._servers: dict[Direction, asyncio.Server] = {}
        self._links: dict[StreamWriter, tuple[int, int]] = {}
        self.block(set(), reset=False)

    def port(self, dialer: int, target: int) -> int:
        return int(self._servers[dialer, target].sockets[0].getsockname()[1])

    async def start(self) -> None:
        for pair, (port, _) in self._routes.items():
            self._servers[pair] = await asyncio.start_server(partial(self._relay, pair), HOST, port)

    async def close(self) -> None:
        for server in self._servers.values():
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
                host, _, port = self._routes[pair][1].rpartition(":")
                answers, far = await asyncio.open_connection(host, port)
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
