"""Honest nodes that are down, have archived their blocks, or answer after a rival's order."""

import shutil
from itertools import count

import httpx
import pytest

from keyturn import (
    KeyFileError,
    NodeError,
    Order,
    Rekey,
    Signer,
    Timeout,
    Wallet,
    fetching,
)
from keyturn.encoding import encode
from keyturn.replaced import check_unreplaced
from keyturn.times import block_times
from local_network import Gone, LocalNetwork, Meddler, Why, on_open_network

DOWN = ["http://127.0.0.1:1", "http://127.0.0.1:2"]


@pytest.fixture(scope="module")
def network(tmp_path_factory, open_because):
    with LocalNetwork(
        tmp_path_factory.mktemp("net"), "--validators=1", open_because=open_because
    ).running() as it:
        yield it


class Archived(httpx.HTTPTransport):
    """The nodes `DOWN` are down. The other lists no order below `first`, which is no longer on its disk."""

    def __init__(self, first=0, lies=False):
        super().__init__()
        self.first, self.lies, self.lists = first, lies, 0

    def handle_request(self, request):
        if f"http://127.0.0.1:{request.url.port}" in DOWN:
            raise httpx.ConnectError("it is down")
        if not (request.url.path.endswith("/sent") and request.url.params["from"] == "0"):
            return super().handle_request(request)
        self.lists += 1
        assert self.lists < 20, "the call outlives its timeout"
        request.url = request.url.copy_set_param("from", self.first)
        response = super().handle_request(request)
        # A page starts with the first height of protocol version 4.
        page = b"\x7f" * 8 + response.read()[8:] if self.lies else response.read()
        return httpx.Response(200, headers=response.headers, content=page)


@on_open_network(Why.ANYONE_READS)
def test_the_check_of_a_new_holder_ends_with_two_of_three_nodes_down(network, observer, shop):
    sender, owner = observer.account(shop), Wallet.load_test(network.directory / "net", 1)
    client = network.client(owner, nodes=network.urls + DOWN, transport=Archived(), timeout_s=3)
    with client, pytest.raises(Timeout):
        check_unreplaced(client._queries, sender, Signer.generate("classical").keys)


def overtaken_rekey(network, bank, copy, gives_accounts):
    def overtake(request, answer):
        if request.url.path == "/v1/transfers" and not copy.exists():
            network.run(
                "account",
                "rekey",
                "--without-backup",
                shutil.copytree(bank.directory, copy),
                "--suite=classical",
            )
        return answer

    class Node(Meddler):
        def handle_request(self, request):
            if copy.exists() and not gives_accounts and "/accounts/" in request.url.path:
                return httpx.Response(410, json={"error": {"code": "pruned", "message": "no"}})
            return super().handle_request(request)

    with network.client(transport=Node(overtake), patience_s=300) as slow:
        slow.rekey(bank, Signer.generate("classical"), "KEYS-1", without_backup=True)


@on_open_network(Why.SETTLED_REKEY)
def test_a_rekey_whose_keys_another_copy_has_replaced_reports_no_success(network, bank, tmp_path):
    with pytest.raises(KeyFileError, match="Keep every copy"):
        overtaken_rekey(network, bank, tmp_path / "copy", gives_accounts=True)


def test_an_overtaken_rekey_reports_no_success_unchecked(network, bank, tmp_path):
    with pytest.raises(Timeout, match="Keep every copy"):
        overtaken_rekey(network, bank, tmp_path / "copy", gives_accounts=False)


def signed_rekey(network, client, wallet, directory):
    new = Wallet.create(directory, "classical")
    draft = client.draft_rekey(wallet, new.keys)
    return draft.sign(new, network.genesis).sign(wallet, network.genesis)


@on_open_network(Why.SETTLED_REKEY)
def test_a_draft_whose_keys_are_replaced_in_its_block_never_reports_success(
    network, client, tmp_path
):
    # One request need not end up in one block.
    for number in count():
        bank, later = network.fund(tmp_path / f"bank{number}"), Signer.generate("classical")
        draft = signed_rekey(network, client, bank, tmp_path / f"new{number}")
        action = Rekey.to(later, network.genesis.hash, bank.account, bytes(16))
        rival = Order(
            bank.account,
            bytes(16),
            client.tip().height + network.genesis.window_blocks // 2,
            action,
        )
        both = (*draft.transfers(), rival.sign(bank.signer(bank.keys), network.genesis.hash))
        body = {"transfers": [encode(it).hex() for it in both]}
        httpx.post(
            f"{network.urls[0]}/v1/transfers", json=body, trust_env=False, timeout=300
        ).raise_for_status()
        if client.account(bank.account).keys == later.keys:
            break
        assert number < 20
    draft.save(tmp_path / "draft")
    with pytest.raises(AssertionError, match="Keep every copy"):
        network.run("payment", "submit", tmp_path / "draft")
    with pytest.raises(KeyFileError, match="Keep every copy"):
        client.submit_draft(draft)


@on_open_network(Why.SETTLED_REKEY)
def test_a_rekey_that_held_for_a_time_is_safe_to_repeat(network, client, bank, tmp_path):
    draft = signed_rekey(network, client, bank, tmp_path / "new")
    draft.save(tmp_path / "draft")
    client.submit_draft(draft, bank)
    bank.add((new := Wallet.load(tmp_path / "new")).signer(new.keys))
    assert client.rekey(bank, Signer.generate("classical"), "KEYS-2", without_backup=True).settled
    assert client.submit_draft(draft)[0].earlier
    assert network.run("payment", "submit", tmp_path / "draft")["outcome"] == "settled"


def test_no_key_is_sealed_under_a_passphrase_that_the_wallet_does_not_have(client, bank):
    with pytest.raises(KeyFileError, match="not under it"):
        client.rekey(
            Wallet.load(bank.directory, "a pin"),
            Signer.generate("lattice"),
            "KEYS-1",
            without_backup=True,
        )
    assert client.pay(Wallet.load(bank.directory), bank.account, 1, "INV-1").settled


def test_proving_the_same_header_again_does_not_put_off_the_timeout(
    network, client, bank, monkeypatch
):
    def all_but_the_second(node, height, *rest):
        if height == 2:
            asked.append(height)
            assert len(asked) < 20, "the call outlives its timeout"
            raise NodeError("busy", "not now")
        return ancestor(node, height, *rest)

    while client.tip().height < 3:
        pass
    ancestor, asked = fetching.ancestor, []
    monkeypatch.setattr("keyturn.times._RUN_HEADERS_A_PATH", 0)
    monkeypatch.setattr(fetching, "ancestor", all_but_the_second)
    with network.client(timeout_s=3) as brief, pytest.raises(Timeout):
        block_times(brief._queries, [1, 2, 3])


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
    with network.client(nodes=urls, transport=OneKeeper()) as client:
        assert len(client.statement(bank.account).entries) == 1
