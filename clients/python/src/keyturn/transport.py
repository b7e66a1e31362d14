"""How a client reaches its nodes, unless it is given a transport."""

import socket
from contextlib import suppress
from functools import partial
from queue import Empty, SimpleQueue
from threading import Lock, Thread
from typing import Any
from urllib.request import getproxies, proxy_bypass

import httpcore
import httpx

from .caching import cached_property
from .errors import KeyturnError

# With a limit on connections, a node that holds its own open would block the others.
_LIMITS = httpx.Limits(max_connections=None, max_keepalive_connections=20)
# How long an address is tried alone before the next is tried beside it, as in RFC 8305.
_HEAD_START_S = 0.25


class DefaultTransport(httpx.BaseTransport):
    """Heeds `HTTPS_PROXY`, `ALL_PROXY` and `NO_PROXY`. As in the command line, plain HTTP goes direct."""

    def __init__(self) -> None:
        self._direct = _pool(None)
        proxies = getproxies()
        self._proxy = proxies.get("https") or proxies.get("all") or ""

    @cached_property
    def _proxied(self) -> httpx.HTTPTransport:
        try:
            return _pool(self._proxy if "://" in self._proxy else f"http://{self._proxy}")
        except (ValueError, httpx.InvalidURL, ImportError):
            # The library's message may quote the proxy's password.
            problem = "HTTPS_PROXY or ALL_PROXY is no proxy's URL, or needs httpx[socks]"
            raise KeyturnError(problem) from None

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        url = request.url
        if url.scheme == "https" and self._proxy and not proxy_bypass(url.netloc.decode()):
            return self._proxied.handle_request(request)
        return self._direct.handle_request(request)

    def close(self) -> None:
        self._direct.close()
        if "_proxied" in vars(self):
            self._proxied.close()


def _pool(proxy: str | None) -> httpx.HTTPTransport:
    transport = httpx.HTTPTransport(limits=_LIMITS, proxy=proxy)
    # httpx has no argument for it.
    transport._pool._network_backend = _AnyAddress()
    return transport


class _AnyAddress(httpcore.SyncBackend):
    """Tries a name's addresses together. In turn, a silent first one would use up every attempt."""

    def connect_tcp(self, host: str, port: int, *rest: Any, **named: Any) -> httpcore.NetworkStream:
        try:
            found = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)
        except OSError as error:
            raise httpcore.ConnectError(str(error)) from error
        connect, winner = super().connect_tcp, Lock()
        results: SimpleQueue[httpcore.NetworkStream | Exception] = SimpleQueue()

        def attempt(address: str) -> None:
            try:
                stream = connect(address, port, *rest, **named)
            except Exception as error:  # noqa: BLE001 (the caller raises it)
                results.put(error)
                return
            if winner.acquire(blocking=False):
                results.put(stream)
            else:
                stream.close()

        untried = [str(entry[4][0]) for entry in found]
        failures: list[Exception] = []
        while len(failures) < len(found):
            if untried:
                Thread(target=partial(attempt, untried.pop(0)), daemon=True).start()
            with suppress(Empty):
                result = results.get(timeout=_HEAD_START_S if untried else None)
                if not isinstance(result, Exception):
                    return result
                failures.append(result)
        raise failures[-1]
