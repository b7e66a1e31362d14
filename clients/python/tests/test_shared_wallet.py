"""One wallet, used by the command line and by Python in turn."""

import shutil
import time

import pytest

from keyturn import Draft, Payment, Unchecked, Wallet
from local_network import LocalNetwork


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    network = LocalNetwork(tmp_path_factory.mktemp("network"), "--validators=1", window_blocks=40)
    with network.running():
        yield network


@pytest.mark.parametrize("first", ["python", "command line"])
def test_neither_client_repeats_what_the_other_has_paid(network, client, bank, shop, first):
    def by_python(name):
        wallet = Wallet.load(bank.directory)
        return client.pay(wallet, shop, 1, name, since=client.tip().height).height

    def by_command_line(name):
        paying = ("--from", bank.directory, "--to", shop.hex(), "--amount=1", "--reference", name)
        return network.run("transfer", *paying, "--since", client.tip().height)["height"]

    pay, retry = (by_python, by_command_line)[:: 1 if first == "python" else -1]
    height = pay("INV-1")
    # The ledger itself holds a reference for up to two windows.
    while client.tip().height <= height + 2 * network.genesis.window_blocks:
        time.sleep(0.1)
    assert retry("INV-1") == height
    assert client.account(bank.account).balance == 999


@pytest.mark.parametrize("first", ["python", "command line"])
def test_both_clients_note_a_checked_draft_alike_and_heed_an_earlier_releases_height(
    network, client, bank, shop, tmp_path, first
):
    """Nothing is sent, and the second draft's history ends before the first one's life begins."""

    def by_python():
        Draft.load(file).sign(bank, network.genesis)

    def by_command_line():
        network.run_offline(
            "payment", "sign", file, "--from", bank.directory, "--out", tmp_path / "out"
        )

    sign, sign_again = (by_python, by_command_line)[:: 1 if first == "python" else -1]
    draft = client.draft(bank, [Payment(shop, 1, "INV-1")])
    while client.tip().height <= draft.proof.block.header.height + network.genesis.window_blocks:
        time.sleep(0.1)
    client.draft(bank, [Payment(shop, 1, "INV-1")]).save(file := tmp_path / "draft.json")
    sign()
    attempts, later = bank.attempts(network.genesis.hash), Draft.load(file)
    assert attempts.heights(later.references) == [(later.references[0], 0)]
    # Earlier releases did not check that a draft is awake, and noted the height at which it wakes.
    attempts.add([(later.references[0], later.last_valid - network.genesis.window_blocks)])
    draft.save(file)
    with pytest.raises((AssertionError, Unchecked), match="this wallet has signed"):
        sign_again()
    shutil.rmtree(bank.directory / "signed")
    sign_again()
