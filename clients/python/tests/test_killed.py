"""A payment whose call never learns its outcome, and whose block the nodes then prune."""

from itertools import permutations

import httpx
import pytest

from keyturn import Order, Pay, Payment, Wallet
from keyturn.sent import ZERO, SentOrder, hash_after
from keyturn.transfers import OUTCOMES
from keyturn.unanswered import Unanswered
from local_network import LocalNetwork
from test_pruning import new_wallet, prune


class KilledError(Exception):
    pass


class Dying(httpx.HTTPTransport):
    def handle_request(self, request):
        response = super().handle_request(request)
        if request.method == "POST" and request.url.path == "/v1/transfers":
            response.read()
            raise KilledError
        return response


def test_either_client_goes_on_after_a_killed_payment_is_pruned(tmp_path):
    options = ("--validators=1", "--body-blocks=1", "--protocol-version=4")
    network = LocalNetwork(tmp_path, *options, window_blocks=100)
    with network.running(), network.client() as client:
        wallets = [new_wallet(network, client, tmp_path / str(n)) for n in range(4)]
        shop, (settled, rejected, bulk, shared) = wallets[0].account, wallets
        with network.client(transport=Dying()) as dying:
            for wallet, amount in ((settled, 1), (rejected, 5000), (shared, 1)):
                with pytest.raises(KilledError):
                    dying.pay(wallet, shop, amount, "INV-1")
            with pytest.raises(KilledError):
                dying.pay_many(bulk, [Payment(shop, 1, f"P-{n}") for n in range(300)])
        prune(network, client)
        with network.client() as later:
            for wallet in (settled, rejected, bulk):
                assert later.pay(Wallet.load(wallet.directory), shop, 1, "INV-2").settled
        paying = ("--from", shared.directory, "--to", shop.hex(), "--amount=1")
        network.run("transfer", *paying, "--reference=INV-2")
        assert [client.account(it.account).balance for it in wallets[1:]] == [999, 699, 998]


def test_any_of_three_orders_are_found_in_any_order(tmp_path):
    unanswered = Unanswered(tmp_path)
    orders = [Order(ZERO, bytes([n]) * 16, 9, Pay(ZERO, 1)) for n in range(3)]
    for order in orders:
        unanswered.add(order, 1)
    for some in (it for count in (1, 2, 3) for it in permutations(orders, count)):
        truth = [SentOrder(0, 0, it.id, it.reference, OUTCOMES[None]) for it in some]
        assert unanswered.guess_path(ZERO, 1, hash_after(ZERO, truth), []) == truth
    unanswered.forget(9)
    assert unanswered.guess_path(ZERO, 1, hash_after(ZERO, truth), []) is None
