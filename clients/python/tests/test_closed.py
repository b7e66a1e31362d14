"""A closed network, in which the client gets tokens by itself."""

from itertools import islice

import httpx
import pytest

from keyturn import Client, Invalid, NodeError, Payment, Signer, Wallet
from local_network import Counter, LocalNetwork


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    network = LocalNetwork(tmp_path_factory.mktemp("network"), "--validators=2")
    with network.running():
        yield network


def wallet_of(network: LocalNetwork, index: int) -> Wallet:
    return Wallet.load_test(network.directory / "net", index)


def refusal_of(call) -> str:
    with pytest.raises(NodeError) as raised:
        call()
    return raised.value.code


def test_a_wallet_pays_once_and_reads_only_what_concerns_it(network, client):
    payer, receiver, other = (wallet_of(network, index) for index in (10, 11, 12))
    assert refusal_of(lambda: client.account(payer.account)) == "not_permitted"
    paid = client.pay(payer, receiver.account, 5, "first")
    with network.client() as again:
        assert again.pay(payer, receiver.account, 5, "first").order.id == paid.order.id
    rows = [Payment(receiver.account, 1, f"row {number}") for number in range(3)]
    assert all(it.settled for it in client.pay_many(payer, rows))
    with pytest.raises(Invalid, match="has no account"):
        client.pay_many(payer, [Payment(bytes([7] * 32), 1, "nobody")])
    assert client.assets()
    assert refusal_of(lambda: client.account(receiver.account)) == "not_permitted"

    with network.client() as own:
        own.speak_for(other)
        assert refusal_of(lambda: own.receipt(paid.order.id)) == "not_permitted"
        own.speak_for(receiver)
        assert own.receipt(paid.order.id).settled
        cursor = own.cursor(receiver.account)
        client.pay(payer, receiver.account, 9, "later")
        assert len(list(islice(own.follow(receiver.account, cursor), 1))) == 1


def test_the_receiver_of_a_hold_finds_its_end_with_its_own_pass(network, client):
    payer, receiver = wallet_of(network, 13), wallet_of(network, 14)
    for name, state in (("accept_hold", "accepted"), ("decline_hold", "declined")):
        hold = client.hold(payer, receiver.account, 5, state, seconds=15).order.id
        for _ in range(2):
            with network.client() as own:
                assert getattr(own, name)(receiver, hold).state == state
        assert client.hold_state(hold).state == state


def test_it_gets_new_tokens_after_a_change_of_keys_and_after_a_restart(
    network, client, shop, tmp_path
):
    wallet = wallet_of(network, 15)
    client.pay(wallet, shop, 1, "before")
    (signer := Signer.generate("hybrid")).save(tmp_path)
    assert client.rekey(wallet, signer, "rekey").settled
    network.localnet("down")
    network.localnet("up")
    assert client.pay(wallet, shop, 1, "after").settled
    with network.client() as stale:
        assert (
            refusal_of(lambda: stale.pay(wallet_of(network, 15), shop, 1, "x")) == "not_permitted"
        )


def test_an_order_whose_answer_was_lost_gets_its_receipt_at_a_node_that_has_no_token_yet(
    network, shop
):
    posts = []

    class Resender(httpx.HTTPTransport):
        """The node gets the first order twice, as if it had no token of this client."""

        def handle_request(self, request: httpx.Request) -> httpx.Response:
            if request.url.path == "/v1/transfers":
                if not posts:
                    request.headers.pop("Keyturn-Token", None)
                    super().handle_request(request).read()
                posts.append(request)
            return super().handle_request(request)

    with network.client(transport=Resender()) as client:
        assert client.pay(wallet_of(network, 16), shop, 1, "lost").settled
    assert ["Keyturn-Token" in it.headers for it in posts] == [False, True]


def test_a_reader_and_a_pass_from_a_file_read_with_no_wallet(network, shop):
    nodes = ",".join(network.urls)
    network.run("pass", "new", "--as=test:1", f"--node={nodes}", "--out=shop.pass")
    other = wallet_of(network, 2).account
    with network.client() as client:
        client.speak_for(network.directory / "shop.pass")
        assert client.account(shop).id == shop
        assert refusal_of(lambda: client.account(other)) == "not_permitted"
    with network.client() as client:
        client.speak_for(network.directory / "net/reader")
        assert client.account(other).id == other


def test_no_pass_is_sent_in_the_clear(network):
    # That address reaches this machine, but nothing says that it is loopback.
    urls = [url.replace("127.0.0.1", "0.0.0.0") for url in network.urls]
    with Client(network.genesis, urls, transport=(counter := Counter())) as client:
        client.speak_for(wallet := wallet_of(network, 1))
        with pytest.raises(NodeError, match="in the clear"):
            client.account(wallet.account)
    assert counter.count("/v1/tokens") == 0
