"""A wallet's record may be the only copy of its orders, so no mishap takes it away."""

import os
import sqlite3
import threading
from contextlib import closing

import httpx
import pytest

from keyturn import KeyFileError, Payment, Timeout, Wallet, parts
from local_network import Counter, LocalNetwork, Replayer
from test_long_life import in_a_child
from test_sent_record import NoStatements

pytestmark = pytest.mark.filterwarnings("ignore:.*use of fork:DeprecationWarning")


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with LocalNetwork(tmp_path_factory.mktemp("network"), "--validators=1").running() as network:
        yield network


@pytest.fixture
def blind(network, client, bank, shop):
    """A client whose nodes list no orders, for a wallet that has paid twice."""
    for name in ("INV-1", "INV-2"):
        client.pay(bank, shop, 1, name)
    with network.client(transport=NoStatements()) as blind:
        yield blind


def test_a_lock_or_a_fault_of_the_disk_fails_only_its_call(blind, bank, shop, monkeypatch):
    monkeypatch.setattr(parts, "_BUSY_S", 0.1)
    with closing(sqlite3.connect(bank.directory / "sent.sqlite")) as paused:
        paused.execute("BEGIN EXCLUSIVE")
        with pytest.raises(KeyFileError, match=r"sent\.sqlite"):
            blind.pay(bank, shop, 1, "INV-3")
    with monkeypatch.context() as fault:
        connect = sqlite3.connect
        fault.setattr(sqlite3, "connect", lambda *_, **__: connect(bank.directory / "no/file"))
        with pytest.raises(KeyFileError, match="unable to open"):
            blind.pay(bank, shop, 1, "INV-3")
    assert blind.pay(bank, shop, 1, "INV-3").settled


def test_a_node_that_is_behind_the_record_is_waited_for(network, client, blind, bank, shop):
    behind = Replayer(network, bank.account)
    for name in ("INV-3", "INV-4"):
        client.pay(bank, shop, 1, name)
    with network.client(transport=behind, timeout_s=2) as other, pytest.raises(Timeout):
        other.pay_many(bank, [Payment(shop, 1, "INV-5")])
    (bank.directory / "last-payment").unlink()
    with network.client(transport=behind, timeout_s=2) as other, pytest.raises(Timeout):
        other.pay(bank, shop, 1, "INV-5")
    assert blind.pay(bank, shop, 1, "INV-5").settled


def test_each_network_has_its_own_record(blind, bank, shop, tmp_path):
    (tmp_path / "other").mkdir()
    with LocalNetwork(tmp_path / "other", "--validators=1").running() as other:
        other.run("account", "open", bank.directory, "--from=test:0", "--amount=10")
        with other.client() as elsewhere:
            assert elsewhere.pay(bank, bank.account, 1, "TRIAL").settled
    assert blind.pay(bank, shop, 1, "INV-3").settled
    assert (bank.directory / f"sent-{other.genesis.hash.hex()}.sqlite").exists()


def test_a_damaged_record_is_kept_under_a_name_of_its_own(client, bank, shop):
    first = client.pay(bank, shop, 1, "INV-1")
    for rubbish in (b"one" * 2000, b"two" * 2000):
        (bank.directory / "sent.sqlite").write_bytes(rubbish)
        assert client.pay(bank, shop, 1, "INV-1") == first
    kept = {file.read_bytes()[:3] for file in bank.directory.glob("sent.sqlite.damaged-*")}
    assert kept == {b"one", b"two"}


def test_a_record_in_memory_outlasts_other_senders_and_a_fork(network, bank, shop):
    def pay(name):
        assert blind.pay(keys_alone, shop, 1, name).settled

    keys_alone = Wallet(bank.signer(bank.keys))
    with network.client(transport=NoStatements()) as blind:
        pay("INV-1")
        for index in range(10, 50):
            assert (
                blind.look_up(Wallet.load_test(network.directory / "net", index).account, "A") == []
            )
        pay("INV-2")
        assert in_a_child(lambda: pay("INV-3")) == 0


def test_a_fork_waits_for_another_threads_transaction(blind, bank, shop):
    def hold():
        with parts.FileParts(bank.directory / "sent.sqlite").transaction(writes=True):
            is_inside.set()
            has_forked.wait(1)

    is_inside, has_forked = threading.Event(), threading.Event()
    threading.Thread(target=hold).start()
    is_inside.wait()
    os.register_at_fork(after_in_parent=has_forked.set)
    assert in_a_child(lambda: blind.pay(bank, shop, 1, "CHILD")) == 0


def test_a_wallets_last_receipt_is_joined_to_a_nodes_list(network, client, blind, bank, shop):
    class Pruned(Counter):
        def handle_request(self, request):
            if int(request.url.params.get("from", own.height + 1)) > own.height:
                return super().handle_request(request)
            return httpx.Response(410, json={"error": {"code": "pruned", "message": "it is gone"}})

    own = client.pay(bank, shop, 1, "OWN")
    with network.client() as elsewhere:
        other = elsewhere.pay(Wallet(bank.signer(bank.keys)), shop, 1, "OTHER")
    with network.client(transport=Pruned()) as later:
        assert later.pay(bank, shop, 1, "OTHER") == other
