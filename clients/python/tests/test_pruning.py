"""Paying and following, in both clients, through a node that has pruned the account's entries."""

import json
import shutil
import threading
from itertools import islice

import httpx
import pytest

from keyturn import NodeError, Payment, Wallet
from local_network import LocalNetwork, as_of_an_earlier_release


class PrunedError(Exception):
    pass


@pytest.fixture(scope="module", params=[3, 4])
def network(request, tmp_path_factory):
    options = ("--validators=1", "--body-blocks=1", f"--protocol-version={request.param}")
    network = LocalNetwork(tmp_path_factory.mktemp("network"), *options, window_blocks=100)
    with network.running():
        yield network


def prune(network, client):
    """Returns once every block so far is gone. That takes snapshots, which take work."""
    height, status = client.tip().height, f"{network.urls[0]}/v1/status"
    while httpx.get(status, trust_env=False, timeout=300).json()["earliest"]["bodies"] <= height:
        network.run("load", "--rate=50000", "--seconds=2", "--bulk=256", "--timeout=300")


def new_wallet(network, client, directory):
    wallet, funder = (
        Wallet.create(directory, "classical"),
        Wallet.load_test(network.directory / "net", 0),
    )
    opened = client.open(funder, wallet.keys, 1000, client.new_reference(funder))
    assert opened.settled
    return wallet


def test_a_wallet_never_repeats_what_it_has_sent_whatever_since_says(
    network, client, shop, tmp_path
):
    stored, old = (new_wallet(network, client, tmp_path / name) for name in ("stored", "old"))
    in_memory = Wallet(old.signer(old.keys))
    for wallet, name in ((stored, "INV-1"), (old, "INV-2"), (old, "INV-2"), (in_memory, "INV-3")):
        assert client.pay(wallet, shop, 1, name).settled
    # As a wallet of release 0.2, which has only its cache.
    shutil.rmtree(old.directory / "signed", ignore_errors=True)
    prune(network, client)
    for wallet, name in ((stored, "INV-1"), (old, "INV-2"), (in_memory, "INV-3")) * 2:
        with network.client() as other:
            loaded = Wallet.load(wallet.directory) if wallet.directory else wallet
            with pytest.raises(NodeError, match="pruned"):
                other.pay(loaded, shop, 1, name, since=other.tip().height + 1)
    assert [client.account(it.account).balance for it in (stored, old)] == [999, 998]


def test_a_quiet_account_is_followed_after_its_last_entry_is_pruned(network, client, tmp_path):
    def follow_once():
        files = ("--cursor", tmp_path / "cursor", "--out", tmp_path / "out")
        network.run("account", "follow", bank.directory, *files, "--once")
        return [json.loads(line)["amount"] for line in (tmp_path / "out").read_text().splitlines()]

    bank, payer = (new_wallet(network, client, tmp_path / name) for name in ("bank", "payer"))
    running = client.follow(bank.account)
    cursor = next(running).cursor
    assert follow_once() == ["1000"]
    missed = next(client.follow(payer.account)).cursor
    # Its cache now ends with its newest entry.
    client.pay_many(payer, [Payment(payer.account, 1, "FIRST")])
    client.pay_many(payer, [Payment(payer.account, 1, "FIRST")])
    prune(network, client)
    assert follow_once() == ["1000"]
    new, start = client.follow(bank.account, since="now"), client.cursor(bank.account)
    for amount in (5, 6):
        assert client.pay(payer, bank.account, amount, f"INV-{amount}").settled
    assert follow_once() == ["1000", "5", "6"]
    for incoming in (running, new, *(client.follow(bank.account, it) for it in (cursor, start))):
        assert [payment.entry.amount for payment in islice(incoming, 2)] == [5, 6]
    with pytest.raises(NodeError, match="pruned"):
        next(client.follow(payer.account, missed))


def test_the_command_line_follows_from_now_and_pays_from_its_cache(network, client, tmp_path):
    bank, payer = (new_wallet(network, client, tmp_path / name) for name in ("bank", "payer"))
    pay = ("transfer", "--from", payer.directory, "--to", bank.directory, "--amount=5")
    # The repeat brings its cache up to its newest entry.
    since = f"--since={client.tip().height}"
    for _ in range(2):
        network.run(*pay, "--reference=OLD", since)
    prune(network, client)

    cursor, out = tmp_path / "cursor", tmp_path / "out"
    follow = ("account", "follow", bank.directory, "--cursor", cursor, "--out", out, "--once")
    with pytest.raises(AssertionError, match=r"delete .*cursor and give --from now"):
        network.run(*follow, f"--from={client.tip().height}")
    cursor.unlink()
    assert network.run(*follow, "--from=now")["count"] == 0

    rows = (f"{bank.account.hex()},{amount},{name}\n" for amount, name in ((5, "OLD"), (6, "NEW")))
    (tmp_path / "day.csv").write_text("to,amount,reference\n" + "".join(rows))
    paid = network.run("pay", tmp_path / "day.csv", "--from", payer.directory, since)
    assert (paid["settled"], paid["earlier"]) == (2, 1)
    # A cursor that exists goes on from where it is.
    assert network.run(*follow, "--from=now")["count"] == 1
    assert json.loads(out.read_text())["amount"] == "6"


@pytest.mark.parametrize("code", ["pruned", "not_found"])
def test_no_refusal_ends_a_running_follower(network, client, tmp_path, caplog, code):
    class Refilling(httpx.HTTPTransport):
        def handle_request(self, request):
            is_statement = request.url.path.endswith("/statement")
            if is_statement and has_begun and "still following" not in caplog.text:
                return httpx.Response(410, json={"error": {"code": code, "message": ""}})
            return super().handle_request(request)

    bank, has_begun = new_wallet(network, client, tmp_path / "bank"), False
    with network.client(transport=Refilling()) as follower:
        incoming = follower.follow(bank.account)
        assert next(incoming).entry.amount == 1000
        has_begun = client.pay(bank, bank.account, 7, client.new_reference(bank)).settled
        assert next(incoming).entry.amount == 7


def test_following_outlasts_an_outage(network, client, tmp_path, caplog):
    class Outage(httpx.HTTPTransport):
        def handle_request(self, request):
            if is_down.is_set() and "still following" not in caplog.text:
                raise httpx.ConnectError("the connection was refused")
            return super().handle_request(request)

    bank, is_down = new_wallet(network, client, tmp_path / "bank"), threading.Event()
    with network.client(transport=Outage(), timeout_s=5) as impatient:
        incoming = impatient.follow(bank.account)
        is_down.set()
        assert next(incoming).entry.amount == 1000


def test_a_list_is_finished_though_the_receipt_of_a_paid_row_is_pruned(
    network, client, shop, tmp_path
):
    bank = new_wallet(network, client, tmp_path / "bank")
    rows = [Payment(shop, 1, f"PAY-{n}") for n in range(3)]
    for _ in range(2):
        client.pay_many(bank, rows[:1])
    prune(network, client)
    assert [it.reference for it in client.draft(bank, rows).payments] == ["PAY-1", "PAY-2"]
    for first, balance in ((rows[0]._replace(amount=2), 999), (rows[0], 997)):
        with pytest.raises(NodeError, match="pruned"):
            client.pay_many(bank, [first, *rows[1:]])
        assert client.account(bank.account).balance == balance
    with pytest.raises(NodeError, match="1 are rejected or in conflict") as raised:
        client.pay_many(bank, [rows[0], Payment(shop, 1, "PAY-3"), rows[2]._replace(amount=2)])
    pruned, settled, _ = raised.value.results
    assert (pruned, settled.settled, raised.value.unpaid) == (None, True, [2])


@pytest.mark.xfail(raises=PrunedError, strict=True)
def test_known_limit_the_command_line_pays_from_an_earlier_python_clients_record(
    network, client, tmp_path
):
    bank = new_wallet(network, client, tmp_path / "bank")
    for name in ("INV-1", "INV-2"):
        client.pay(bank, bank.account, 1, name)
    as_of_an_earlier_release(bank, network.genesis)
    prune(network, client)
    paying = ("--from", bank.directory, "--to", bank.directory, "--amount=1", "--reference=INV-3")
    try:
        network.run("transfer", *paying)
    except AssertionError as error:
        if '"code":"pruned"' in str(error):
            raise PrunedError from error
        raise
