"""A dated account's retry with another `created` is refused, whatever its order and its first outcome."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from datetime import UTC, datetime, timedelta

import httpx
import pytest

from keyturn import NodeError, Payment, Unchecked, Wallet
from keyturn.encoding import decode
from keyturn.transfers import Transfer
from local_network import Counter, LocalNetwork

WINDOW = 60


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    directory = tmp_path_factory.mktemp("network")
    with LocalNetwork(
        directory, "--validators=1", window_blocks=WINDOW, closed=True
    ).running() as it:
        yield it


def now():
    return datetime.now(UTC)


def wait_blocks(client, count):
    end = client.tip().height + count
    while client.tip().height <= end:
        time.sleep(0.1)


def test_no_order_is_made_with_another_time_whatever_the_first_outcome(
    client, dated, shop, tmp_path
):
    branch = Wallet.create(tmp_path / "branch", "classical").keys
    assert client.pay(dated, shop, 100, "PAID", created=now()).settled
    assert not client.pay(dated, shop, 5000, "REJECTED", created=now()).settled
    client.cancel(dated, "WITHDRAWN", now())
    assert client.open(dated, branch, 100, "OPEN", created=now()).settled
    wait_blocks(client, WINDOW + 5)
    for retry in (
        lambda: client.cancel(dated, "PAID", now()),
        lambda: client.pay(dated, shop, 5, "REJECTED", created=now()),
        lambda: client.pay(dated, shop, 5, "WITHDRAWN", created=now()),
        lambda: client.open(dated, branch, 100, "OPEN", created=now()),
    ):
        with pytest.raises(NodeError, match=r"^reused"):
            retry()
    assert client.account(dated.account).balance == 300


def test_a_retry_under_a_new_reference_does_not_outlive_the_chains_hold(
    network, client, dated, shop
):
    new = client.new_reference(dated)
    first = client.pay(dated, shop, 5, new, created=now())
    wait_blocks(client, 5)
    other = network.client(transport=(node := Counter()))
    with other, pytest.raises(NodeError, match=r"^reused"):
        other.pay(dated, shop, 5, new, created=now())
    # A node may keep what it has refused, until the chain has let go of the first payment.
    for sent in node.posted:
        assert decode(Transfer, bytes.fromhex(sent)).order.last_valid < first.height + WINDOW


class Busy(Counter):
    """Its node takes no transfer until it `is_free`."""

    def __init__(self) -> None:
        super().__init__()
        self.has_refused, self.is_free = threading.Event(), threading.Event()

    def handle_request(self, request):
        if request.url.path == "/v1/transfers" and not self.is_free.is_set():
            self.has_refused.set()
            return httpx.Response(429, json={"error": {"code": "busy", "message": "try later"}})
        return super().handle_request(request)


@pytest.mark.parametrize("has_rival", [True, False])
def test_a_dated_draft_that_waits_for_a_window_is_checked_again(
    network, client, dated, shop, has_rival
):
    first = now()
    row = Payment(shop, 100, "TX-1", created=first + timedelta(milliseconds=50))
    draft = client.sign_draft(client.draft(dated, [row], valid_hours=1), dated)
    with network.client(transport=(node := Busy())) as waiting, ThreadPoolExecutor() as pool:
        submitted = pool.submit(waiting.submit_draft, draft, dated)
        try:
            assert node.has_refused.wait(300)
            if has_rival:
                assert client.pay(dated, shop, 100, "TX-1", created=first).settled
            wait_blocks(client, WINDOW + 5)
        finally:
            node.is_free.set()
        if has_rival:
            assert submitted.exception().code == "reused"
        else:
            assert submitted.result()[0].settled
    assert client.account(dated.account).balance == 400


def test_a_drafted_hold_with_another_count_of_blocks_is_the_same_hold(client, bank, shop):
    drafts = [client.draft_hold(bank, shop, 5, "HOLD", seconds=it) for it in (600, 700)]
    first, second = (client.sign_draft(it, bank) for it in drafts)
    (held,) = client.submit_draft(first, bank)
    assert [it.order for it in client.submit_draft(second, bank)] == [held.order]


def test_an_offline_signer_refuses_a_misspelt_text(client, bank, shop):
    draft = client.draft(bank, [Payment(shop, 5, "OTHER")])
    misspelt = replace(draft, payments=(draft.payments[0]._replace(reference="AAAADEFF/TX-1"),))
    with pytest.raises(Unchecked, match="AAAADEFFXXX/TX-1"):
        misspelt.sign(bank, client.genesis)
