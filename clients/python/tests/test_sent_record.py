"""Under version 4 a wallet reads no statement for its own orders, and still never pays twice."""

import shutil
from dataclasses import replace

import httpx
import pytest

from keyturn import Checkpoint, NodeError, Payment, Verifier, Wallet, decode, encode
from keyturn.lacking import _Page
from local_network import Counter, Gone, LocalNetwork
from test_payments import wait_for


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    """It activates version 4 after `early` has paid OLD, of which its `backup` knows nothing."""
    network = LocalNetwork(
        tmp_path_factory.mktemp("network"), "--validators=1", version=3, window_blocks=50
    )
    with network.running(), network.client(remember=False) as client:
        early = network.fund(network.directory / "early")
        client.pay(early, early.account, 1, "FIRST")
        shutil.copytree(early.directory, network.directory / "backup")
        network.old = client.pay(early, early.account, 1, "OLD")
        network.enact("--protocol-version=4")
        yield network


def copy(wallet, name):
    return Wallet.load(shutil.copytree(wallet.directory, wallet.directory.with_name(name)))


def release_references(network, client):
    wait_for(client, client.tip().height + network.genesis.window_blocks + 1)


def flood(network, client, wallet, name):
    stranger = Wallet.load_test(network.directory / "net", 3)
    client.pay_many(stranger, [Payment(wallet.account, 1, f"{name}-{n}") for n in range(3000)])


def test_strangers_payments_are_not_read(network, client, bank, shop):
    other = copy(bank, "other")
    first = client.pay(bank, shop, 1, "INV-1")
    flood(network, client, bank, bank.account.hex())
    with network.client(transport=(counter := Counter())) as watched:
        assert watched.pay(other, shop, 1, "INV-1") == first
        second = watched.pay(bank, shop, 1, "INV-2")
        for wallet in (other, Wallet(bank.signer(bank.keys))):
            assert watched.pay(wallet, shop, 1, "INV-2") == second
        assert (counter.count("/statement"), counter.count("/sent")) == (0, 4)


@pytest.mark.parametrize("lie", ["hidden", "late", "reference", "endless"])
def test_a_false_list_of_orders_repeats_nothing(network, client, bank, shop, lie):
    class Liar(Counter):
        def handle_request(self, request):
            response = super().handle_request(request)
            if not request.url.path.endswith("/sent"):
                return response
            page = decode(_Page, response.read())
            first, last = page.orders
            false = {
                "hidden": replace(page, orders=(last,)),
                "late": replace(page, orders=(replace(first, height=last.height), last)),
                "reference": replace(page, orders=(replace(first, reference=bytes(16)), last)),
                "endless": replace(page, through=0, orders=()),
            }
            return httpx.Response(200, content=encode(false[lie]))

    other = copy(bank, "other")
    paid = [client.pay(bank, shop, 1, name) for name in ("INV-1", "INV-2")]
    with network.client(transport=(liar := Liar())) as deceived:
        assert deceived.pay(other, shop, 1, "INV-1") == paid[0]
    assert (liar.count("/sent") > 0, liar.posted) == (True, [])


def test_a_backup_from_before_the_activation_repeats_nothing(network, client):
    early, backup = (Wallet.load(network.directory / name) for name in ("early", "backup"))
    keys_alone = Wallet(early.signer(early.keys))
    release_references(network, client)
    # With no entry under version 4, with a stranger's, and with its own.
    for step in (
        lambda: None,
        lambda: network.run("transfer", "--from=test:0", "--to", early.directory, "--amount=1"),
        lambda: client.pay(early, early.account, 1, "NEW"),
    ):
        step()
        for wallet in (
            copy(backup, f"restored-{client.account(early.account).entries}"),
            keys_alone,
        ):
            with network.client() as restored:
                assert restored.pay(wallet, early.account, 1, "OLD") == network.old
    assert client.account(early.account).entries == 8

    flood(network, client, early, "EARLY")
    last = client.pay(early, early.account, 1, "LAST")
    with network.client(transport=(counter := Counter())) as restored:
        assert restored.pay(keys_alone, early.account, 1, "LAST") == last
    assert counter.count("/statement") == 1


def test_a_false_seal_of_the_first_handover_gets_into_no_receipts_file(network, client, bank, shop):
    class Liar(Counter):
        def handle_request(self, request):
            response = super().handle_request(request)
            if not request.url.path.startswith("/v1/handovers") or self.count("/v1/handovers") > 1:
                return response
            return httpx.Response(200, content=response.read().replace(seal, seal[::-1]))

    tip = client.tip()
    (handover,), checkpoint = client.verifier.schedule.handovers, Checkpoint(tip.height, tip.hash)
    seal = handover.seal.signers[0].signatures
    with network.client(transport=Liar(), checkpoint=checkpoint, remember=False) as deceived:
        receipt = deceived.pay(bank, shop, 1, "INV-1")
        assert Verifier(network.genesis, checkpoint).verify(receipt.proof).header == receipt.header


def test_a_late_since_on_another_machine_repeats_nothing(network, client, bank, shop):
    def pay_late(wallet):
        with network.client() as late:
            return late.pay(wallet, shop, 1, "INV-2", since=late.tip().height + 1)

    unused = copy(bank, "unused")
    client.pay(bank, shop, 1, "INV-1")
    other = copy(bank, "other")
    paid = client.pay(bank, shop, 1, "INV-2")
    release_references(network, client)
    assert pay_late(Wallet(bank.signer(bank.keys))) == pay_late(unused) == pay_late(other) == paid
    assert client.account(bank.account).balance == 998


@pytest.mark.xfail(raises=NodeError, strict=True)
def test_known_limit_a_wallet_pays_on_though_a_lost_answer_is_pruned(network, client, bank, shop):
    client.pay(bank, shop, 1, "INV-1")
    (receipts,) = bank.directory.glob("sent/*/*.receipts")
    receipts.unlink()
    with network.client(transport=Gone()) as pruning:
        assert pruning.pay(bank, shop, 1, "INV-2").settled
