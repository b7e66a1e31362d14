"""What a party to a closed network may conclude from what it is not shown."""

import time
from datetime import UTC, datetime

import pytest

from keyturn import Wallet
from local_network import LocalNetwork, without_index

WINDOW = 40


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    directory = tmp_path_factory.mktemp("network")
    network = LocalNetwork(directory, "--closed", "--validators=1", window_blocks=WINDOW)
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
