"""The pool of HTTP connections of one client in one process."""

import httpx

from . import forks

# With a limit on connections, a node that holds its own open would block the others.
_LIMITS = httpx.Limits(max_connections=None, max_keepalive_connections=20)


class Connections:
    def __init__(self, transport: httpx.BaseTransport | None) -> None:
        self._given = transport
        self._transport: httpx.BaseTransport | None = None
        forks.register(self)

    def renew(self) -> None:
        if self._given is not None and self._transport is not None:
            # A caller's transport cannot be made anew. This closes only the child's sockets.
            self._given.close()
        self._transport = self._given or httpx.HTTPTransport(limits=_LIMITS)
        self.http = httpx.Client(transport=self._transport)

    def close(self) -> None:
        """A later request opens a new connection."""
        forks.renew_if_forked()
        if self._transport is not None:
            self._transport.close()
