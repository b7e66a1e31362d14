import socket
from contextlib import nullcontext

import pytest

from keyturn import Wallet
from local_network import LocalNetwork, without_index


@pytest.fixture(autouse=True)
def state_dir(tmp_path, monkeypatch):
    """Where this test's clients keep their anchors."""
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    return tmp_path / "state/keyturn"


@pytest.fixture(scope="module")
def open_because(request):
    """The reason that a test has given to `on_open_network`, if any."""
    return getattr(request, "param", None)


@pytest.fixture(scope="module")
def network(tmp_path_factory, open_because):
    """Four validators."""
    network = LocalNetwork(tmp_path_factory.mktemp("network"), open_because=open_because)
    with network.running():
        yield network


@pytest.fixture
def closed():
    """An address that this test holds, on which nothing listens. Others could take a freed one."""
    with socket.socket() as held:
        held.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{held.getsockname()[1]}"


@pytest.fixture
def client(network):
    with network.client() as client:
        yield client


@pytest.fixture
def observer(network):
    """It reads everything, and is only for the test's own checks."""
    with network.observer() as observer:
        yield observer


@pytest.fixture
def bank(request, network, tmp_path):
    """A wallet in `tmp_path / "bank"`, with a balance of 1,000. It is the network's party."""
    client = request.getfixturevalue("client") if "client" in request.fixturenames else None
    network.party = wallet = network.fund(tmp_path / "bank")
    if client and network.is_closed:
        client.speak_for(wallet)
    yield wallet
    network.party = None


@pytest.fixture
def dated(client, bank, tmp_path):
    """A dated account's wallet, with a balance of 500."""
    Wallet.create(tmp_path / "dated", "classical", dated=True)
    assert client.open(bank, tmp_path / "dated", 500, "OPEN").settled
    client.speak_for(wallet := Wallet.load(tmp_path / "dated"))
    return wallet


@pytest.fixture(scope="module")
def shop(network):
    """The id of the account `test:1`."""
    return Wallet.load_test(network.directory / "net", 1).account


@pytest.fixture(params=[nullcontext, without_index], ids=["index", "chain"])
def either_guard(request):
    """The index refuses a reused dated reference first, and the chain does if it misses that."""
    with request.param():
        yield
