"""The default transport: proxies from the environment, and names with several addresses."""

import socket
import threading
from contextlib import ExitStack, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import httpx
import pytest

from keyturn import Client, KeyturnError, NodeError, Timeout


class Refuser(BaseHTTPRequestHandler):
    def do_CONNECT(self):
        self.server.tunnels.append(self.path)
        self.send_error(403)


@pytest.fixture
def tunnels(monkeypatch):
    """Where the environment's proxy, which refuses all, was asked to connect."""
    for name in ("https_proxy", "http_proxy", "all_proxy", "no_proxy"):
        monkeypatch.delenv(name, raising=False)
        monkeypatch.delenv(name.upper(), raising=False)
    with ThreadingHTTPServer(("127.0.0.1", 0), Refuser) as proxy:
        proxy.tunnels = []
        threading.Thread(target=proxy.serve_forever, args=(0.05,), daemon=True).start()
        monkeypatch.setenv("HTTPS_PROXY", f"http://127.0.0.1:{proxy.server_port}")
        yield proxy.tunnels
        proxy.shutdown()


def test_https_goes_through_the_environments_proxy_and_plain_http_does_not(
    network, tunnels, closed
):
    with network.client() as plain:
        plain.tip()
    assert tunnels == []
    with pytest.raises(NodeError, match="unauthorized") as raised:
        Client(network.genesis, [f"https://{closed}"]).tip()
    assert (set(tunnels), raised.value.retryable) == ({closed}, False)


def test_no_proxy_exempts_a_host(network, tunnels, closed, monkeypatch):
    monkeypatch.setenv("NO_PROXY", "127.0.0.1")
    with pytest.raises(Timeout) as raised:
        Client(network.genesis, [f"https://{closed}"], timeout_s=1).tip()
    assert (tunnels, raised.value.retryable) == ([], True)


@pytest.mark.usefixtures("tunnels")
def test_a_bad_proxy_is_named_without_its_password(network, closed, monkeypatch):
    monkeypatch.setenv("HTTPS_PROXY", f"ftp://user:s3cret@{closed}")
    with pytest.raises(KeyturnError, match="HTTPS_PROXY") as raised:
        Client(network.genesis, [f"https://{closed}"]).tip()
    assert "s3cret" not in str(raised.value)


def test_a_node_is_reached_though_the_first_address_of_its_name_is_silent(network, monkeypatch):
    port, resolve = httpx.URL(network.urls[0]).port, socket.getaddrinfo

    def both(host, *rest, **named):
        hosts = ("127.0.0.2", "127.0.0.1") if host == "node.test" else (host,)
        return [entry for it in hosts for entry in resolve(it, *rest, **named)]

    with ExitStack() as sockets:
        # Linux drops further calls unanswered while a listener's queue is full.
        sockets.enter_context(socket.create_server(("127.0.0.2", port), backlog=0))
        with suppress(TimeoutError):
            for _ in range(8):
                sockets.enter_context(socket.create_connection(("127.0.0.2", port), 0.25))
        monkeypatch.setattr(socket, "getaddrinfo", both)
        with Client(network.genesis, [f"http://node.test:{port}"], timeout_s=60) as client:
            assert client.tip().height > 0
