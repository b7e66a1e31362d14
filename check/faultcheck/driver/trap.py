"""A relay before a signer. Once it is set, it keeps the answer to the next vote that is signed.

It has threads of its own, since the driver may block on a node that waits for its signer.
"""

import socket
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from socketserver import BaseRequestHandler, ThreadingTCPServer
from threading import Thread
from typing import Any

SIGNER_HOST = "127.0.0.2"


class Trap(ThreadingTCPServer):
    daemon_threads = True

    def __init__(self, guard: Path, host: str) -> None:
        super().__init__((host, 0), BaseRequestHandler)
        self.port = self.server_address[1]
        """Its own, and that of the signer on `SIGNER_HOST`."""
        self.has_sprung = False
        self._guard = guard
        self._when_set: bytes | None = None

    def set(self) -> None:
        self._when_set = self._guard.read_bytes()

    def clear(self) -> None:
        self._when_set, self.has_sprung = None, False

    def finish_request(self, request: Any, client_address: Any) -> None:
        with suppress(OSError), socket.create_connection((SIGNER_HOST, self.port)) as signer:
            Thread(target=_pump, args=(request, signer, lambda: True), daemon=True).start()
            _pump(signer, request, self._lets)

    def _lets(self) -> bool:
        """A signer answers only once its guard has the vote."""
        self.has_sprung = self._when_set is not None and self._guard.read_bytes() != self._when_set
        return not self.has_sprung


def _pump(source: socket.socket, sink: socket.socket, lets: Callable[[], bool]) -> None:
    with suppress(OSError):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(1 << 16):
            if lets():
                sink.sendall(data)
    with suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


@contextmanager
def running(guard: Path, host: str) -> Iterator[Trap]:
    with Trap(guard, host) as trap:
        Thread(target=trap.serve_forever, args=(0.02,), daemon=True).start()
        try:
            yield trap
        finally:
            trap.shutdown()
