"""No `since` makes a payment twice, also for a sender of whose orders this machine keeps no record."""

import pytest

from keyturn import Invalid, NodeError, Payment, Wallet
from local_network import LocalNetwork
from test_payments import wait_for
from test_pruning import new_wallet, prune


@pytest.fixture(scope="module", params=[3, 4])
def network(request, tmp_path_factory):
    options = ("--validators=1", f"--protocol-version={request.param}")
    network = LocalNetwork(tmp_path_factory.mktemp("network"), *options, window_blocks=50)
    with network.running():
        yield network


def test_a_long_history_is_searched_whole(network, client, bank, shop):
    paid = client.pay(bank, bank.account, 1, "INV-1")
    client.pay_many(bank, [Payment(bank.account, 1, f"P-{n}") for n in range(10_001)])
    wait_for(client, client.tip().height + network.genesis.window_blocks + 1)
    with network.client() as late:
        since = late.tip().height + 1
        assert late.look_up(bank.account, "INV-1", since=since) == []
        keys_alone = Wallet(bank.signer(bank.keys))
        assert late.pay(keys_alone, bank.account, 1, "INV-1", since=since) == paid


def test_a_draft_by_the_accounts_id_leaves_out_what_is_paid(network, client, bank, shop):
    payments = [Payment(shop, 1, "INV-1")]
    unsigned = client.draft(bank.account, payments)
    client.pay_many(bank, payments)
    since = client.tip().height + 1
    with network.client() as late:
        assert late.draft(bank.account, payments, since=since).payments == ()
    with network.client() as late, pytest.raises(Invalid, match="have had an outcome"):
        late.check_draft(unsigned, since=since)


def test_on_a_pruning_node_nothing_is_signed_until_the_sender_forgets(tmp_path):
    network = LocalNetwork(tmp_path, "--validators=1", "--body-blocks=1", window_blocks=100)
    with network.running(), network.client() as client:
        bank = new_wallet(network, client, tmp_path / "bank")
        client.pay(bank, bank.account, 1, "INV-1")
        prune(network, client)
        keys_alone, payments = Wallet(bank.signer(bank.keys)), [Payment(bank.account, 1, "INV-1")]
        for make, sender in ((client.pay_many, keys_alone), (client.draft, bank.account)):
            with pytest.raises(NodeError, match=r"(?s)pruned.*Client\.forget"):
                make(sender, payments, since=client.tip().height + 1)

        since = client.forget(bank.account)
        paid = client.pay(bank, bank.account, 1, "INV-2")
        wait_for(client, paid.height + 1)
        assert client.pay(keys_alone, bank.account, 1, "INV-2", since=paid.height + 1) == paid
        assert client.pay(keys_alone, bank.account, 1, "INV-3", since=since).settled
