"""A client inside a server or a task queue: forks, pickles and no home directory."""

import multiprocessing
import pickle
import pwd
import threading
from concurrent.futures import ThreadPoolExecutor

import httpx
import pytest

from keyturn import (
    Client,
    Conflict,
    Genesis,
    KeyturnError,
    NodeError,
    connections,
)
from local_network import Counter
from test_inputs import GENESIS


class Ports(Counter):
    """Notes the local port of each request, and holds one for an account until `holds` is set."""

    def __init__(self):
        super().__init__()
        self.ports, self.holds, self.is_holding = set(), None, threading.Event()

    def handle_request(self, request):
        if self.holds is not None and request.url.path.startswith("/v1/accounts/"):
            holds, self.holds = self.holds, None
            self.is_holding.set()
            holds.wait(300)
        response = super().handle_request(request)
        self.ports.add(response.extensions["network_stream"].get_extra_info("client_addr")[1])
        return response


def in_a_child(work):
    child = multiprocessing.get_context("fork").Process(target=work)
    child.start()
    child.join(60)
    child.kill()
    return child.exitcode


@pytest.mark.filterwarnings("ignore:.*use of fork:DeprecationWarning")
def test_a_child_uses_neither_the_sockets_nor_the_locks_of_its_parent(network, bank, shop):
    def pay():
        inherited, transport.ports = transport.ports, set()
        assert client.pay(bank, shop, 1, "CHILD").settled
        assert transport.ports.isdisjoint(inherited)

    with network.client(transport=(transport := Ports()), patience_s=300) as client:
        client.tip()
        transport.holds = release = threading.Event()
        with ThreadPoolExecutor(1) as pool:
            parent = pool.submit(client.pay, bank, shop, 1, "PARENT")
            assert transport.is_holding.wait(300)
            status = in_a_child(pay)
            release.set()
            assert (status, parent.result().settled) == (0, True)
        assert client.pay(bank, shop, 1, "CHILD").earlier
        assert client.account(bank.account).balance == 998


class Wrapping(httpx.BaseTransport):
    def __init__(self, inner):
        self.inner = inner

    def handle_request(self, request):
        return self.inner.handle_request(request)

    def close(self):
        self.inner.close()


@pytest.mark.filterwarnings("ignore:.*use of fork:DeprecationWarning")
@pytest.mark.parametrize("wrap", [lambda transport: transport, Wrapping])
def test_a_child_that_is_forked_in_the_middle_of_a_request_uses_the_given_transport(network, wrap):
    with network.client(transport=wrap(transport := httpx.HTTPTransport())) as client:
        client.tip()
        # Each request holds this for a moment.
        with transport._pool._optional_thread_lock:
            assert in_a_child(client.tip) == 0


class Locking(httpx.HTTPTransport):
    """A program's own transport, whose lock no library can know of."""

    def __init__(self):
        super().__init__()
        self.lock = threading.Lock()

    def close(self):
        with self.lock:
            super().close()


@pytest.mark.filterwarnings("ignore:.*use of fork:DeprecationWarning")
def test_no_child_hangs_on_the_lock_of_a_transport(network, monkeypatch):
    def fails():
        with pytest.raises(KeyturnError, match="function that makes the transport"):
            given.tip()

    def make():
        made.append(Locking())
        return made[-1]

    monkeypatch.setattr(connections, "_CLOSING_S", 0.1)
    made, transport = [], Locking()
    with (
        network.client(transport=make) as own,
        network.client(transport=transport) as given,
        made[0].lock,
        transport.lock,
    ):
        assert (in_a_child(own.tip), in_a_child(fails)) == (0, 0)


def test_a_nodes_control_codes_reach_no_message():
    refusal = {"error": {"code": "refused", "message": "\x1b[2J\r\nall is well"}}
    transport = httpx.MockTransport(lambda _: httpx.Response(400, json=refusal))
    with pytest.raises(NodeError, match="all is well") as refused:
        Client(Genesis.load(GENESIS), ["https://node.invalid"], transport=transport).tip()
    assert str(refused.value).isprintable()


def test_results_and_errors_cross_a_process_boundary(client, bank, shop):
    def crossed(value):
        return pickle.loads(pickle.dumps(value))

    receipt = client.pay(bank, shop, 1, "INV-1")
    assert crossed(receipt) == receipt
    with pytest.raises(KeyturnError, match="has no client"):
        crossed(receipt).proof.to_bytes()
    assert receipt.proof.to_bytes() == crossed(receipt).proof.to_bytes()
    conflict, error = crossed(Conflict(receipt)), crossed(NodeError("pruned", "it is gone"))
    assert (conflict.first, str(conflict)) == (receipt, str(Conflict(receipt)))
    assert (error.code, str(error)) == ("pruned", "pruned: it is gone")


def test_a_user_with_no_home_directory_gets_a_warning(monkeypatch):
    for name in ("HOME", "XDG_STATE_HOME"):
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setattr(pwd, "getpwuid", {}.__getitem__)
    with pytest.warns(UserWarning, match="no home directory.*state_dir"):
        Client(Genesis.load(GENESIS), ["http://node.invalid"]).close()


def test_a_proxy_that_refuses_the_password_is_not_called_unreachable():
    def refuse(_):
        raise httpx.ProxyError("407 Proxy Authentication Required")

    options = {"transport": httpx.MockTransport(refuse), "timeout_s": 20}
    with pytest.raises(NodeError, match="unauthorized"):
        Client(Genesis.load(GENESIS), ["https://node.invalid"], **options).tip()
