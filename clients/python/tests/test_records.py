"""A wallet's record may be the only copy of its orders, so no mishap takes it away."""

import errno
import os
import sqlite3
import threading
from contextlib import ExitStack, closing, suppress
from itertools import count
from pathlib import Path

import httpx
import pytest

from keyturn import Client, KeyFileError, NodeError, Payment, Timeout, Wallet, parts
from local_network import Counter, LocalNetwork, Replayer, as_of_an_earlier_release
from test_long_life import in_a_child
from test_pruning import new_wallet, prune
from test_sent_record import NoStatements

pytestmark = pytest.mark.filterwarnings("ignore:.*use of fork:DeprecationWarning")


class Gone(httpx.HTTPTransport):
    """Its nodes have pruned the account's orders and entries below a height."""

    def __init__(self, below=2**63):
        super().__init__()
        self.below = below

    def handle_request(self, request):
        is_history = request.url.path.endswith(("/statement", "/sent"))
        if is_history and int(request.url.params.get("from", 0)) < self.below:
            return httpx.Response(410, json={"error": {"code": "pruned", "message": "it is gone"}})
        return super().handle_request(request)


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


def test_a_lock_or_a_fault_of_the_disk_fails_only_its_call(network, blind, bank, shop, monkeypatch):
    def fail(file):
        if file.parent.name == "sent":
            raise OSError(errno.EMFILE, "Too many open files")
        return read_bytes(file)

    read_bytes = Path.read_bytes
    with monkeypatch.context() as fault:
        fault.setattr(Path, "read_bytes", fail)
        with pytest.raises(KeyFileError, match="Too many open files"):
            blind.pay(bank, shop, 1, "INV-3")
    assert blind.pay(bank, shop, 1, "INV-3").settled

    file = as_of_an_earlier_release(bank, network.genesis)
    monkeypatch.setattr(parts, "_BUSY_S", 0.1)
    with network.client(transport=NoStatements()) as upgraded:
        with closing(sqlite3.connect(file)) as paused:
            paused.execute("BEGIN EXCLUSIVE")
            with pytest.raises(KeyFileError, match=r"sent\.sqlite"):
                upgraded.pay(bank, shop, 1, "INV-4")
        assert upgraded.pay(bank, shop, 1, "INV-4").settled


def test_a_wallet_that_may_not_be_written_pays_from_its_record(
    network, blind, bank, shop, monkeypatch
):
    before = (bank.directory / "sent/manifest").read_bytes()
    monkeypatch.setattr(os, "access", lambda _, mode: mode == os.F_OK)
    with network.client(transport=NoStatements()) as reader:
        assert [reader.pay(bank, shop, 1, name).earlier for name in ("INV-1", "NEW")] == [
            True,
            False,
        ]
    assert (bank.directory / "sent/manifest").read_bytes() == before


def test_both_clients_pay_in_turn_from_one_record_on_a_pruning_node(tmp_path):
    def by_python(name):
        with network.client() as anew:
            return anew.pay(bank, bank.account, 1, name).settled

    def by_command_line(name):
        paying = ("--from", bank.directory, "--to", bank.directory, "--amount=1")
        return network.run("transfer", *paying, "--reference", name)["outcome"] == "settled"

    network = LocalNetwork(tmp_path, "--validators=1", "--body-blocks=1", window_blocks=100)
    with network.running(), network.client() as client:
        bank = new_wallet(network, client, tmp_path / "bank")
        client.pay_many(bank, [Payment(bank.account, 1, f"PAY-{n}") for n in range(200)])
        assert not client.pay(bank, bytes(32), 1, "REJECTED").settled
        assert by_python("A")
        prune(network, client)
        assert all(map(by_command_line, "BC"))
        prune(network, client)
        assert by_python("D")
        for name in ("PAY-199", "REJECTED", "A", "C"):
            with pytest.raises(NodeError, match="have had an outcome"):
                by_python(name)
        with suppress(AssertionError):
            by_command_line("PAY-7")
        assert client.account(bank.account).sent.count == 205


def test_a_payment_returns_once_its_order_is_on_disk(client, bank, shop, monkeypatch):
    synced, fsync = set(), os.fsync
    monkeypatch.setattr(os, "fsync", lambda it: (synced.add(os.fstat(it).st_ino), fsync(it)))
    for name in ("INV-1", "INV-2"):
        client.pay(bank, shop, 1, name)
    files = [
        it for it in (bank.directory / "sent").iterdir() if "lock" not in it.name and it.is_file()
    ]
    assert len(files) == 4
    assert {it.stat().st_ino for it in (bank.directory / "sent", *files)} <= synced


def test_a_node_that_is_behind_the_record_is_waited_for(network, client, blind, bank, shop):
    behind = Replayer(network, bank.account)
    for name in ("INV-3", "INV-4"):
        client.pay(bank, shop, 1, name)
    with (
        network.client(transport=behind, timeout_s=2, remember=False) as other,
        pytest.raises(Timeout),
    ):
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
    assert (bank.directory / "sent" / other.genesis.hash.hex() / "manifest").exists()


def test_a_damaged_record_is_kept_under_a_name_of_its_own(network, client, bank, shop):
    first = client.pay(bank, shop, 1, "INV-1")
    for rubbish in (b"one" * 2000, b"two" * 2000):
        for name in ("sent.sqlite", "sent/manifest"):
            (bank.directory / name).write_bytes(rubbish)
        with network.client() as anew:
            assert anew.pay(bank, shop, 1, "INV-1") == first
    for kept in ("sent.sqlite.damaged-*", "sent/damaged-*/manifest"):
        assert {file.read_bytes()[:3] for file in bank.directory.glob(kept)} == {b"one", b"two"}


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


def test_a_fork_waits_for_another_threads_transaction(network, blind, bank, shop):
    def hold():
        with parts.FileParts(file).transaction(writes=True):
            is_inside.set()
            has_forked.wait(1)

    file, upgraded = (
        as_of_an_earlier_release(bank, network.genesis),
        network.client(transport=NoStatements),
    )
    is_inside, has_forked = threading.Event(), threading.Event()
    threading.Thread(target=hold).start()
    is_inside.wait()
    os.register_at_fork(after_in_parent=has_forked.set)
    assert in_a_child(lambda: upgraded.pay(bank, shop, 1, "CHILD")) == 0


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


def test_an_earlier_releases_record_takes_the_command_lines_receipts(network, client, bank, shop):
    for name in ("INV-1", "INV-2"):
        client.pay(bank, shop, 1, name)
    as_of_an_earlier_release(bank, network.genesis)
    network.run("account", "rekey", bank.directory, "--suite=hybrid")
    with network.client(transport=NoStatements()) as blind:
        assert blind.pay(Wallet.load(bank.directory), shop, 1, "INV-3").settled


@pytest.mark.parametrize("times", [1, 2])
def test_a_wallet_takes_over_the_orders_that_its_machine_has_submitted(
    network, client, bank, shop, tmp_path, times
):
    draft = client.draft(bank, [Payment(shop, 1, "INV-1")]).sign(bank, network.genesis)
    draft.save(file := tmp_path / "draft.json")
    for _ in range(times):
        network.run("payment", "submit", file)
    with network.client(transport=Gone(), state_dir=network.directory / "keyturn") as blind:
        assert [blind.pay(bank, shop, 1, it).earlier for it in ("INV-2", "INV-1")] == [False, True]


def test_the_last_payments_block_does_not_hide_the_wallets_receipts(network, client, bank, shop):
    client.pay(bank, shop, 1, "INV-1")
    for _ in range(3):
        network.run("transfer", "--from", bank.directory, "--to", shop.hex(), "--amount=1")
    with network.client(transport=Gone(below=client.account(bank.account).sent.height)) as blind:
        assert blind.pay(bank, shop, 1, "INV-2").settled


@pytest.mark.parametrize("trouble", ["busy", "down"])
def test_nodes_that_have_pruned_do_not_outvote_one_that_has_the_history(network, bank, trouble):
    class OneKeeper(Gone):
        def handle_request(self, request):
            is_keeper = request.url.path.startswith("/keeper")
            request.url = request.url.copy_with(path="/" + request.url.path.split("/", 2)[2])
            if not is_keeper:
                return super().handle_request(request)
            if request.url.path.endswith("/statement") and next(tries) < 4:
                if trouble == "down":
                    raise httpx.ConnectError("the connection was refused")
                return httpx.Response(429, json={"error": {"code": "busy", "message": ""}})
            return httpx.HTTPTransport.handle_request(self, request)

    tries, urls = count(), [f"{network.urls[0]}/{name}" for name in ("a", "b", "keeper")]
    with Client(network.genesis, urls, transport=OneKeeper()) as client:
        assert len(client.statement(bank.account).entries) == 1


def test_calls_on_one_machine_hold_different_slots(client):
    with ExitStack() as held:
        assert {held.enter_context(client._queries.trust.slot(20)) for _ in range(20)} == {
            *range(20)
        }
