"""Paying and following, in both clients, through a node that has pruned the account's entries."""

import json
import threading
from itertools import islice

import httpx
import pytest

from keyturn import NodeError
from local_network import LocalNetwork


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    options = ("--validators=1", "--body-blocks=1")
    network = LocalNetwork(tmp_path_factory.mktemp("network"), *options, window_blocks=100)
    with network.running():
        yield network


def prune(network, client):
    """Returns once every block so far is gone. That takes snapshots, which take work."""
    height, status = client.tip().height, f"{network.urls[0]}/v1/status"
    while httpx.get(status, trust_env=False, timeout=300).json()["earliest"]["bodies"] <= height:
        network.run("load", "--rate=50000", "--seconds=2", "--bulk=256", "--timeout=300")


def test_a_quiet_account_is_followed_after_its_last_entry_is_pruned(network, client, tmp_path):
    def follow_once():
        files = ("--cursor", tmp_path / "cursor", "--out", tmp_path / "out")
        network.run("account", "follow", bank.directory, *files, "--once")
        return [json.loads(line)["amount"] for line in (tmp_path / "out").read_text().splitlines()]

    bank, payer = (network.fund(tmp_path / name) for name in ("bank", "payer"))
    for wallet in (bank, payer):
        client.speak_for(wallet)
    running = client.follow(bank.account)
    cursor = next(running).cursor
    assert follow_once() == ["1000"]
    missed = next(client.follow(payer.account)).cursor
    client.pay(payer, payer.account, 1, "MISSED")
    prune(network, client)
    assert follow_once() == ["1000"]
    new, start = client.follow(bank.account, since="now"), client.cursor(bank.account)
    for amount in (5, 6):
        assert client.pay(payer, bank.account, amount, client.new_reference(payer)).settled
    assert follow_once() == ["1000", "5", "6"]
    for incoming in (running, new, *(client.follow(bank.account, it) for it in (cursor, start))):
        assert [payment.entry.amount for payment in islice(incoming, 2)] == [5, 6]
    with pytest.raises(NodeError, match="pruned"):
        next(client.follow(payer.account, missed))


def test_the_command_line_follows_from_now_and_pays_with_no_history(network, client, tmp_path):
    bank, payer = (network.fund(tmp_path / name) for name in ("bank", "payer"))
    pay = ("transfer", "--from", payer.directory, "--to", bank.directory, "--amount=5")
    network.run(*pay, "--reference=OLD")
    prune(network, client)

    cursor, out = tmp_path / "cursor", tmp_path / "out"
    follow = ("account", "follow", bank.directory, "--cursor", cursor, "--out", out, "--once")
    with pytest.raises(AssertionError, match=r"delete .*cursor and give --from now"):
        network.run(*follow, f"--from={client.tip().height}")
    cursor.unlink()
    assert network.run(*follow, "--from=now")["count"] == 0

    rows = (f"{bank.account.hex()},{amount},{name}\n" for amount, name in ((5, "OLD"), (6, "NEW")))
    (tmp_path / "day.csv").write_text("to,amount,reference\n" + "".join(rows))
    paid = network.run("pay", tmp_path / "day.csv", "--from", payer.directory, "--allow-duplicates")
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

    bank, has_begun = network.fund(tmp_path / "bank"), False
    with network.client(bank, transport=Refilling()) as follower:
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

    bank, is_down = network.fund(tmp_path / "bank"), threading.Event()
    with network.client(bank, transport=Outage(), timeout_s=5) as impatient:
        incoming = impatient.follow(bank.account)
        is_down.set()
        assert next(incoming).entry.amount == 1000
