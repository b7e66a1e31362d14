"""A node that is behind, or lies, causes no final verdict and no stored fact."""

import threading
from dataclasses import replace

import httpx
import pytest

from keyturn import (
    Client,
    Invalid,
    Payment,
    Timeout,
    Wallet,
    decode,
    encode,
    reader,
)
from keyturn.lacking import _Page
from local_network import Counter, Gone, Meddler, Replayer, Why, on_open_network
from test_old_history import copy
from test_payments import wait_for


def test_a_payment_that_an_old_search_missed_is_still_earlier(
    network, client, bank, shop, monkeypatch
):
    other, behind, payments = (
        copy(bank, "other"),
        Replayer(network, bank.account),
        [Payment(shop, 1, "A")],
    )
    # The second order is signed at a height no higher, so the two differ whatever is drawn.
    draws = iter([0, 1])
    monkeypatch.setattr("secrets.randbelow", lambda _: next(draws))
    (first,) = client.pay_many(bank, payments)
    with first_node(network, behind) as gateway:
        (again,) = gateway.pay_many(other, payments)
    assert (again, first.earlier, again.earlier) == (first, False, True)


def test_an_old_balance_gets_no_list_half_paid(network, client, bank, shop):
    other, behind = copy(bank, "other"), Replayer(network, bank.account)
    spent = client.pay(bank, shop, 500, "FIRST")
    for url in network.urls[1:]:
        wait_for(Client(network.genesis, [url]), spent.height)
    with (
        network.client(transport=behind, patience_s=60, remember=False) as deceived,
        pytest.raises(Invalid, match="balance is 500"),
    ):
        deceived.pay_many(other, [Payment(shop, 100, f"PAY-{n}") for n in range(9)])


class FalseLists(Gone):
    """The first node changes each page of an account's orders. No node has a statement."""

    def __init__(self, network, change):
        super().__init__()
        self.liar, self.change = network.urls[0], change

    def handle_request(self, request):
        if not request.url.path.endswith("/sent"):
            return super().handle_request(request)
        response = Counter.handle_request(self, request)
        if not str(request.url).startswith(self.liar) or response.status_code != 200:
            return response
        return httpx.Response(200, content=encode(self.change(decode(_Page, response.read()))))


def test_a_short_list_of_orders_is_asked_for_elsewhere(network, client, bank, shop):
    other, paid = copy(bank, "other"), client.pay(bank, shop, 1, "A")
    for url in network.urls:
        wait_for(Client(network.genesis, [url]), paid.height)
    with network.client(
        transport=FalseLists(network, lambda it: replace(it, orders=()))
    ) as deceived:
        assert deceived.pay(other, shop, 1, "A") == paid


def test_false_heights_in_a_list_of_orders_spoil_nothing(network, client, bank, shop):
    def lie(page):
        return replace(page, orders=tuple(replace(it, height=0) for it in page.orders))

    other, payments = copy(bank, "other"), [Payment(shop, 1, f"PAY-{n}") for n in range(10)]
    paid = client.pay_many(bank, payments)
    wait_for(Client(network.genesis, network.urls[:1]), paid[0].height)
    with first_node(network, FalseLists(network, lie)) as deceived:
        assert deceived.pay(other, shop, 1, "OTHER").settled
    assert client.pay_many(other, payments) == paid


def test_a_later_run_reads_no_state_from_before_this_machines_receipt(network, client, bank, shop):
    behind = Replayer(network, bank.account)
    client.pay(bank, shop, 1, "A")
    with first_node(network, behind, timeout_s=2, remember=True) as later, pytest.raises(Timeout):
        later.account(bank.account)


def test_an_old_block_of_a_node_that_is_not_ready_is_not_the_present(network, bank, monkeypatch):
    class CutOff(Replayer):
        def handle_request(self, request):
            is_probe = request.url.path == "/readyz"
            return httpx.Response(503) if is_probe else super().handle_request(request)

    monkeypatch.setattr(reader, "STALE_S", -60)
    monkeypatch.setattr(reader, "STALE_BLOCKS", -600)
    with first_node(network, CutOff(network, bank.account), timeout_s=2) as cut:
        for ask in (cut.tip, lambda: cut.follow(bank.account, since="now")):
            with pytest.raises(Timeout, match="stalled"):
                ask()
    with first_node(network, CutOff(network, bank.account)) as cut:
        assert cut.tip(stale=True).height > 0


def test_in_a_halt_no_liar_gives_a_block_below_the_stalled_nodes(
    network, client, bank, shop, monkeypatch
):
    class Halt(Replayer):
        def handle_request(self, request):
            is_honest = not str(request.url).startswith(network.urls[0])
            if is_honest and request.url.path == f"/v1/accounts/{bank.account.hex()}":
                return httpx.Response(503, json={"error": {"code": "stalled", "message": ""}})
            return super().handle_request(request)

    halt, paid = Halt(network, bank.account), client.pay(bank, shop, 1, "A")
    for url in network.urls[1:]:
        wait_for(Client(network.genesis, [url]), paid.height)
    monkeypatch.setattr(reader, "STALE_S", -60)
    monkeypatch.setattr(reader, "STALE_BLOCKS", -600)
    with (
        network.client(transport=halt, remember=False, timeout_s=6) as fresh,
        pytest.raises(Timeout),
    ):
        fresh.account(bank.account)


def test_a_cursor_is_followed_from_a_node_that_is_behind_it(network, client, bank):
    behind, incoming = Replayer(network, bank.account), client.follow(bank.account, since="now")
    payer = Wallet.load_test(network.directory / "net", 4)
    for amount in (1, 2):
        client.pay(payer, bank.account, amount, f"{bank.account.hex()}-{amount}")
    with first_node(network, behind) as restarted:
        resumed = restarted.follow(bank.account, next(incoming).cursor)
        threading.Timer(0.5, behind.catch_up).start()
        assert next(resumed).entry.amount == 2


@on_open_network(Why.RECEIVERS)
def test_one_node_that_vouches_for_an_unknown_receiver_gets_no_list_half_paid(network, bank, shop):
    def lie(request, answer):
        is_asked = request.url.path in ("/v1/accounts", f"/v1/accounts/{bytes(32).hex()}")
        if str(request.url).startswith(network.urls[0]):
            return {"unknown": [], "frozen": []} if is_asked else answer
        return answer | {"height": 0} if request.url.path == "/v1/status" else answer

    with (
        network.client(transport=Meddler(lie), patience_s=60) as deceived,
        pytest.raises(Invalid, match="has no account"),
    ):
        deceived.pay_many(bank, [Payment(shop, 1, "A"), Payment(bytes(32), 1, "B")])


@on_open_network(Why.RECEIVERS)
def test_nodes_that_agree_on_a_long_list_do_not_speak_for_one_that_is_silent(network, bank, shop):
    class AllOpen(httpx.HTTPTransport):
        def handle_request(self, request):
            if request.url.path != "/v1/accounts":
                return super().handle_request(request)
            if str(request.url).startswith(network.urls[0]):
                raise httpx.ConnectError("the connection was refused")
            return httpx.Response(200, json={"unknown": [], "frozen": []})

    with (
        network.client(transport=AllOpen()) as deceived,
        pytest.raises(Invalid, match="has no account"),
    ):
        deceived.pay_many(bank, [Payment(shop, 1, "A"), Payment(bytes(32), 1, "B")])


def test_one_node_that_calls_an_account_frozen_stops_no_draft(network, bank, shop):
    def lie(request, answer):
        is_first = str(request.url).startswith(network.urls[0])
        if request.url.path == "/v1/status" and not is_first:
            return answer | {"height": 0}
        return answer | {"frozen": True} if is_first and "proof" in answer else answer

    with network.client(transport=Meddler(lie)) as deceived:
        assert len(deceived.draft(bank, [Payment(shop, 1, "A")]).payments) == 1


def first_node(network, transport, **options):
    return network.client(
        nodes=network.urls[:1],
        transport=transport,
        **{"timeout_s": 300, "remember": False} | options,
    )
