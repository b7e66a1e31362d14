"""A list of payments that is interrupted, repeated, or too large for the balance."""

import signal
import threading
import time

import httpx
import pytest

from keyturn import Invalid, Payment, Wallet
from local_network import Counter, Why


class Interrupter(httpx.HTTPTransport):
    """Sends Ctrl-C at the first payment, and lets each go on only when `opened` is set."""

    def __init__(self):
        super().__init__()
        self.opened, self.first = threading.Event(), threading.Lock()

    def handle_request(self, request):
        if request.url.path == "/v1/transfers":
            if self.first.acquire(blocking=False):
                signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
            self.opened.wait(10)
        return super().handle_request(request)


def join(thread):
    """An interrupt within `start` leaves a thread that is listed, and starts late or never."""
    for _ in range(1000):
        try:
            return thread.join(300)
        except RuntimeError:
            time.sleep(0.01)
    return None


@pytest.mark.parametrize("rows", [1, 4000])
def test_an_interrupt_sends_nothing_more_and_says_what_is_in_doubt(network, client, shop, rows):
    payer = Wallet.load_test(network.directory / "net", 2)
    payments = [Payment(shop, 1, f"STOP-{rows}-{number}") for number in range(rows)]
    client.speak_for(payer)
    balance, threads = client.account(payer.account).balance, set(threading.enumerate())
    handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    with network.client(transport=(transport := Interrupter()), patience_s=300) as stopped:
        with pytest.raises(KeyboardInterrupt) as interrupt:
            stopped.pay_many(payer, payments)
        signal.signal(signal.SIGINT, handler)
        transport.opened.set()
        for thread in set(threading.enumerate()) - threads:
            join(thread)
    assert client.account(payer.account).balance == balance
    (note,) = interrupt.value.__notes__
    assert "with an outcome: 0." in note
    assert "which may commit up to height" in note
    assert all(receipt.settled for receipt in client.pay_many(payer, payments))
    assert client.account(payer.account).balance == balance - rows


def test_a_list_that_the_balance_does_not_cover_uses_up_no_reference(network, client, bank, shop):
    payments = [Payment(shop, 400, f"PAY-{number}") for number in range(3)]
    first = client.pay(bank, *payments[0])
    with pytest.raises(Invalid, match="2 payments to be made need 800, and the balance is 600"):
        client.pay_many(bank, payments)
    network.run("transfer", "--from=test:0", "--to", bank.directory, "--amount=200")
    receipts = client.pay_many(bank, payments)
    assert [(it.settled, it.earlier) for it in receipts] == [(True, True), *[(True, False)] * 2]
    assert (first.earlier, receipts[0].time_ms) == (False, first.time_ms)


def test_a_list_with_an_unknown_receiver_uses_up_no_reference(client, bank, shop):
    with pytest.raises(Invalid, match=f"the receiver {'00' * 32} has no account"):
        client.pay_many(bank, [Payment(shop, 1, "GOOD"), Payment(bytes(32), 2, "TYPO")])
    receipts = client.pay_many(bank, [Payment(shop, 1, "GOOD"), Payment(shop, 2, "TYPO")])
    assert [(it.settled, it.earlier) for it in receipts] == [(True, False)] * 2


# Every node of a closed network has the route.
@pytest.mark.parametrize(
    ("has_route", "open_because"),
    [(True, None), (False, Why.ANYONE_READS)],
    indirect=["open_because"],
)
def test_many_receivers_are_checked_in_few_requests(network, bank, has_route):
    class Older(Counter):
        def handle_request(self, request):
            if request.url.path == "/v1/accounts":
                request.url = request.url.copy_with(path="/v1/none")
            return super().handle_request(request)

    known = [Wallet.load_test(network.directory / "net", n).account for n in range(250)]
    payments = [Payment(receiver, 1, f"PAY-{n}") for n, receiver in enumerate(known)]
    with network.client(transport=(counter := Counter() if has_route else Older())) as client:
        with pytest.raises(Invalid, match=f"the receiver {'00' * 32} has no account"):
            client.pay_many(bank, [*payments, Payment(bytes(32), 1, "TYPO")])
        counter.asked.clear()
        assert all(receipt.settled for receipt in client.pay_many(bank, payments))
    of_receivers = counter.count("/v1/accounts") - counter.count(bank.account.hex())
    assert (of_receivers < 20) == has_route
