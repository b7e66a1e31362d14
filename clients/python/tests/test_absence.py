"""What a party to a closed network may conclude from what it is not shown."""

import sqlite3
import time
from contextlib import closing
from datetime import UTC, datetime
from types import SimpleNamespace

import pytest

from keyturn import NodeError, Signer, Wallet
from keyturn.checked_map import CheckedMap
from local_network import Counter, Gone, LocalNetwork, without_index

WINDOW = 40


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    directory = tmp_path_factory.mktemp("network")
    network = LocalNetwork(directory, "--validators=1", window_blocks=WINDOW)
    with network.running():
        yield network


def wallet_of(network: LocalNetwork, index: int) -> Wallet:
    return Wallet.load_test(network.directory / "net", index)


def wait_blocks(client, count: int) -> None:
    goal = client.tip().height + count
    while client.tip().height < goal:
        time.sleep(0.1)


def test_another_payment_under_a_holds_reference_does_not_end_it(network, client, dated):
    shop = wallet_of(network, 2)
    held = client.hold(dated, shop.account, 200, "A", created=datetime.now(UTC), seconds=1200)
    for amount in (1, 200):
        wait_blocks(client, WINDOW + 5)
        with without_index():
            paid = client.pay(dated, shop.account, amount, "A", created=datetime.now(UTC))
        assert paid.settled
    with network.client() as own:
        assert own.decline_hold(shop, held.order.id).state == "declined"
        assert own.accept_hold(shop, held.order.id).state == "declined"
    assert client.hold_state(held.order.id).state == "declined"


def refusal_of(call, *arguments, **options) -> str:
    with pytest.raises(NodeError) as raised:
        call(*arguments, **options)
    return raised.value.code


def test_a_client_finds_what_concerns_any_of_its_wallets_and_calls_nothing_else_absent(
    network, client, shop
):
    first, *others = (wallet_of(network, index) for index in range(10, 27))
    paid = client.pay(first, shop, 1, "paid").order.id
    held, ended = (client.hold(first, shop, 1, it, seconds=600).order.id for it in "AB")
    with network.client() as stranger:
        for wallet in others:
            client.speak_for(wallet)
            stranger.speak_for(wallet)
        assert refusal_of(stranger.receipt, paid) == "not_permitted"
        assert refusal_of(stranger.hold_state, held) == "not_permitted"
        stranger.decline_hold(wallet_of(network, 1), ended)
    assert client.receipt(paid).settled
    assert [client.hold_state(it).state for it in (held, ended)] == ["held", "declined"]


def test_a_token_that_a_restart_has_ended_is_renewed_though_another_is_new(network, client, shop):
    first, second = wallet_of(network, 30), wallet_of(network, 31)
    client.speak_for(second)
    paid = client.pay(first, shop, 1, "paid").order.id
    assert client.receipt(paid).settled
    network.localnet("down")
    network.localnet("up")
    client.account(second.account)
    assert client.receipt(paid).settled


def test_a_refused_pass_hides_nothing_from_the_accounts_next_wallet(network, client, tmp_path):
    payer, shop = wallet_of(network, 50), network.fund(tmp_path / "shop")
    paid = client.pay(payer, shop.account, 1, "paid").order.id
    stale = Wallet(shop.signer(shop.keys))
    client.rekey(shop, Signer.generate("classical"), "REKEY", without_backup=True)
    with network.client() as own:
        own.speak_for(wallet_of(network, 51))
        own.speak_for(stale)
        assert refusal_of(own.receipt, paid) == "not_permitted"
        own.speak_for(shop)
        assert own.receipt(paid).settled


def test_a_dated_account_goes_past_the_edge_of_pruning_only_if_its_user_says_so(
    network, client, dated, shop
):
    def pay(through, reference):
        return through.pay(dated, shop, 5, reference, created=datetime.now(UTC))

    class Edge(Gone):
        """It lists the orders of blocks for which it has no page."""

        def handle_request(self, request):
            is_list = request.url.path.endswith("/sent")
            return super(Gone if is_list else Edge, self).handle_request(request)

    kept = pay(client, "A").height + 1
    wait_blocks(client, WINDOW + 5)
    with network.client(remember=False, transport=Edge(kept)) as other:
        assert refusal_of(pay, other, "A") == "pruned"
    pay(client, "B")
    wait_blocks(client, WINDOW + 5)
    with network.client(
        remember=False, transport=Edge(kept), allow_pruned_references=True
    ) as other:
        assert [refusal_of(pay, other, it) for it in "AB"] == ["reused"] * 2
        assert pay(other, "C").settled


def test_a_follower_with_a_slow_clock_asks_all_nodes_after_a_page_of_unknown_age(
    network, client, monkeypatch
):
    slow = SimpleNamespace(time=lambda: time.time() - 3600, sleep=time.sleep)
    monkeypatch.setattr("keyturn.following.time", slow)
    payer, shop, unsent = wallet_of(network, 40), wallet_of(network, 41), ["A", "B"]

    class Hider(Counter):
        """Each stream that has a token gets one payment, after which the node would be silent."""

        def handle_request(self, request):
            response = super().handle_request(request)
            if request.url.path.endswith("/follow") and response.is_success and unsent:
                client.pay(payer, shop.account, 1, unsent.pop())
            return response

    monkeypatch.setattr("keyturn.following.MAX_UNPROVED_S", 120)
    with network.client(transport=Hider()) as own:
        own.speak_for(shop)
        payments, began = own.follow(shop.account, since="now"), time.monotonic()
        assert [next(payments).entry.amount for _ in "AB"] == [1, 1]
        assert time.monotonic() - began < 120, "it has waited out the first stream"


@pytest.mark.parametrize("blocks", [10**6, 1], ids=["ahead", "passed"])
def test_an_index_of_blocks_that_were_given_up_misses_no_payment(
    network, client, dated, shop, state_dir, blocks
):
    def pay(through, reference):
        return through.pay(dated, shop, 5, reference, created=datetime.now(UTC))

    pay(client, "KEPT")
    with network.client(remember=False) as other:
        paid = pay(other, "NEW")
    wait_blocks(client, WINDOW + 5)
    # The mark that another history would have left, up to a height that has the new payment.
    (file,) = (it for it in state_dir.rglob("*names*") if it.is_file())
    with closing(sqlite3.connect(file)) as db, db:
        CheckedMap(db).put(
            dated.account, (paid.height + WINDOW + blocks).to_bytes(8) + bytes(range(32))
        )
    with network.client() as restarted:
        assert [refusal_of(pay, restarted, it) for it in ("NEW", "KEPT")] == ["reused"] * 2
        assert pay(restarted, "NEXT").settled
