"""One wallet, used by the command line and by Python in turn."""

import time

import pytest

from keyturn import Wallet
from local_network import LocalNetwork


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    network = LocalNetwork(
        tmp_path_factory.mktemp("network"), "--validators=1", version=4, window_blocks=40
    )
    with network.running():
        yield network


@pytest.mark.parametrize("first", ["python", "command line"])
def test_neither_client_repeats_what_the_other_has_paid(network, client, bank, shop, first):
    def by_python(name):
        wallet = Wallet.load(bank.directory)
        return client.pay(wallet, shop, 1, name, since=client.tip().height).height

    def by_command_line(name):
        paying = ("--from", bank.directory, "--to", shop.hex(), "--amount=1", "--reference", name)
        return network.run("transfer", *paying)["height"]

    pay, retry = (by_python, by_command_line)[:: 1 if first == "python" else -1]
    height = pay("INV-1")
    # The ledger itself holds a reference for up to two windows.
    while client.tip().height <= height + 2 * network.genesis.window_blocks:
        time.sleep(0.1)
    assert retry("INV-1") == height
    assert client.account(bank.account).balance == 999
