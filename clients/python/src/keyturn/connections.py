"""The pool of HTTP connections of one client in one process."""

from collections.abc import Callable
from threading import Thread
from typing import Any

import httpx

from . import forks
from .errors import KeyturnError
from .transport import DefaultTransport

# Closing takes no time, unless it waits for a transport's own lock that a thread of the parent held.
_CLOSING_S = 10


class Connections:
    def __init__(
        self, transport: httpx.BaseTransport | Callable[[], httpx.BaseTransport] | None
    ) -> None:
        self._given = transport
        self._transport: httpx.BaseTransport | None = None
        self._http: httpx.Client | None = None
        forks.register(self)

    @property
    def http(self) -> httpx.Client:
        if self._http is None:
            problem = "another thread was using the client's transport when this process was forked"
            raise KeyturnError(f"{problem}; give Client a function that makes the transport")
        return self._http

    def renew(self) -> None:
        if not isinstance(given := self._given, httpx.BaseTransport):
            self._transport = given() if given else DefaultTransport()
        elif self._transport is None or _close_inherited(given):
            self._transport = given
        else:
            self._http = None
            return
        self._http = httpx.Client(transport=self._transport)

    def close(self) -> None:
        """A later request opens a new connection."""
        forks.renew_if_forked()
        if self._http is not None and self._transport is not None:
            self._transport.close()


def _close_inherited(transport: httpx.BaseTransport) -> bool:
    """Closes only the child's sockets. Returns false if the transport is locked for good."""
    _unlock_pools(transport)
    (closing := Thread(target=transport.close, daemon=True)).start()
    closing.join(_CLOSING_S)
    return not closing.is_alive()


def _unlock_pools(transport: httpx.BaseTransport) -> None:
    """Gives its pool, and that of any transport that it wraps, a lock that nobody holds.

    The library has no public call for that.
    """
    pool: Any = getattr(transport, "_pool", None)
    if (lock := getattr(pool, "_optional_thread_lock", None)) is not None:
        pool._optional_thread_lock = type(lock)()
        # The threads that made these requests are gone.
        pool._requests = []
    for inner in getattr(transport, "__dict__", {}).values():
        if isinstance(inner, httpx.BaseTransport) and inner is not transport:
            _unlock_pools(inner)
