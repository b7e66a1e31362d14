"""Payments that threads make at the same time share bulks, and keep their own results."""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import httpx

from keyturn import Conflict, Invalid, Payment, Reason, Timeout
from keyturn.sending import Sending
from local_network import Counter


class Held(Counter):
    """Lets no request pass until it is released."""

    def __init__(self):
        super().__init__()
        self.released, self.is_down = threading.Event(), False

    def handle_request(self, request):
        self.released.wait()
        if self.is_down:
            raise httpx.ConnectError("it is down")
        return super().handle_request(request)


def together(network, transport, wallet, payments, **options):
    """Each call's receipt or exception. The first leads, and goes on once the others have joined."""

    def await_members(count):
        deadline = time.monotonic() + 120
        while sum(len(it.intents) for it in [*client._gatherer._open.values()]) < count:
            assert time.monotonic() < deadline
            time.sleep(0.01)

    with (
        network.client(transport=transport, patience_s=300, **options) as client,
        ThreadPoolExecutor(len(payments)) as threads,
    ):
        try:
            calls = [threads.submit(client.pay, wallet, *payments[0])]
            await_members(1)
            calls += [threads.submit(client.pay, wallet, *it) for it in payments[1:]]
            await_members(len({it.reference for it in payments}))
        finally:
            transport.released.set()
        return [call.exception() or call.result() for call in calls]


def invoices(shop, count):
    return [Payment(shop, 1 + number, f"INV-{number}") for number in range(count)]


def test_calls_share_one_bulk_and_each_gets_its_own_result(network, client, bank, shop):
    paid = client.pay(bank, shop, 7, "PAID")
    client.pay(bank, shop, 7, "TAKEN")
    odd = [Payment(shop, 7, "PAID"), Payment(shop, 8, "TAKEN"), Payment(shop, 5000, "CAR")]
    *receipts, repeat, conflict, rejected = together(
        network, transport := Held(), bank, invoices(shop, 30) + odd
    )
    assert len(set(transport.posted)) == 1
    assert [(it.settled, it.earlier, it.order.action.amount) for it in receipts] == [
        (True, False, amount) for amount in range(1, 31)
    ]
    assert (repeat, repeat.earlier, type(conflict)) == (paid, True, Conflict)
    assert rejected.reason is Reason.INSUFFICIENT_FUNDS
    assert client.account(bank.account).balance == 1000 - 14 - 465


def test_the_same_call_from_many_threads_pays_once(network, client, bank, shop):
    receipts = together(network, Held(), bank, [Payment(shop, 5, "RENT")] * 6)
    assert all(it == receipts[0] and it.settled for it in receipts)
    assert client.account(bank.account).balance == 995


def test_a_wrong_call_fails_alone(network, client, bank, shop):
    wrong = Payment(shop, 1, "DATED", created=datetime.now(UTC))
    refusal, *receipts = together(network, Held(), bank, [wrong, *invoices(shop, 3)])
    assert (type(refusal), [it.settled for it in receipts]) == (Invalid, [True] * 3)
    assert "Not sent by this call: 1" in refusal.__notes__[-1]
    assert client.account(bank.account).balance == 994


def test_the_others_get_their_receipts_if_the_leader_is_interrupted(
    network, client, bank, shop, monkeypatch
):
    runs, run = itertools.count(), Sending.run

    def interrupt_the_first(sending, *arguments):
        run(sending, *arguments)
        if next(runs) == 0:
            sending.results.clear()
            raise KeyboardInterrupt

    monkeypatch.setattr(Sending, "run", interrupt_the_first)
    stopped, *receipts = together(network, Held(), bank, invoices(shop, 4))
    assert (type(stopped), "In doubt: 1" in stopped.__notes__[-1]) == (KeyboardInterrupt, True)
    assert [(it.settled, it.earlier) for it in receipts] == [(True, False)] * 3
    assert client.account(bank.account).balance == 990


def test_each_call_gets_an_error_of_its_own_if_no_node_answers(network, bank, shop):
    (transport := Held()).is_down = True
    errors = together(network, transport, bank, invoices(shop, 3), timeout_s=2)
    assert len({id(it) for it in errors}) == 3
    assert all(it.retryable and len(it.__notes__) == 1 for it in errors)


def test_a_call_outlasts_the_timeout_of_the_one_that_leads(network, bank, shop, monkeypatch):
    runs, run = itertools.count(), Sending.run

    def time_the_first_out(sending, *arguments):
        if next(runs) == 0:
            raise Timeout("the leader's time is up")
        run(sending, *arguments)

    monkeypatch.setattr(Sending, "run", time_the_first_out)
    _, later = together(network, Held(), bank, invoices(shop, 2))
    assert later.settled
