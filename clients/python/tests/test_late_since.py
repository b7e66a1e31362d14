"""No `since` makes a payment twice, also for a sender of whose orders this machine keeps no record."""

import pickle
import shutil
from dataclasses import replace
from hashlib import sha256

import pytest

from keyturn import Draft, Invalid, NodeError, Order, Pay, Payment, Unchecked, Wallet
from local_network import Counter, LocalNetwork
from test_payments import wait_for
from test_pruning import prune


@pytest.fixture(scope="module", params=[3, 4])
def network(request, tmp_path_factory):
    network = LocalNetwork(
        tmp_path_factory.mktemp("network"),
        "--validators=1",
        version=request.param,
        window_blocks=50,
    )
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


@pytest.mark.parametrize("version", [3, 4])
def test_a_wallet_whose_orders_are_gone_signs_only_a_new_reference(tmp_path, version):
    options = ("--validators=1", "--body-blocks=1")
    network = LocalNetwork(tmp_path, *options, version=version, window_blocks=100)
    with network.running(), network.client() as client:
        bank = network.fund(tmp_path / "bank")
        backup = Wallet.load(shutil.copytree(bank.directory, tmp_path / "backup"))
        client.pay(bank, bank.account, 1, "INV-1")
        prune(network, client)
        # A search from a later height starts with the entry before it, which the node must hold.
        heir = network.fund(tmp_path / "heir")
        client.pay(heir, bank.account, 1, "IN")
        keys_alone, payments = Wallet(bank.signer(bank.keys)), [Payment(bank.account, 1, "INV-1")]
        for make, sender in (
            (client.pay_many, keys_alone),
            (client.pay_many, backup),
            (client.draft, bank.account),
        ):
            with pytest.raises(NodeError, match=r"(?s)pruned.*Client\.new_reference"):
                make(sender, payments, since=client.tip().height + 1)

        new = client.new_reference(backup)
        moved = client.pay(backup, heir.account, 500, new)
        wait_for(client, moved.height + network.genesis.window_blocks + 1)
        with network.client() as later:
            again = later.pay(backup, heir.account, 500, pickle.loads(pickle.dumps(new)))
        assert (again, moved.earlier, again.earlier) == (moved, False, True)
        rest = client.draft_move(backup, heir.account, 501)
        if version >= 4:
            assert client.submit_draft(rest.sign(backup, network.genesis))[0].settled
        else:
            with pytest.raises(Unchecked):
                rest.sign(backup, network.genesis)
            assert client.pay(backup, heir.account, 501, client.new_reference(backup)).settled
        assert client.account(bank.account).balance == 0


def test_an_order_that_its_caller_has_signed_repeats_nothing(network, client, bank, shop):
    def order(number):
        return Order(bank.account, bytes([number]) * 16, client.tip().height + 40, Pay(shop, 1))

    signer = bank.signer(bank.keys)
    paid = client.submit(order(1).sign(signer, network.genesis.hash))
    wait_for(client, paid.height + 2 * network.genesis.window_blocks + 1)
    with network.client(transport=(counter := Counter())) as later:
        again = later.submit((first := order(1)).sign(signer, network.genesis.hash))
        bulk = Order.bulk([first, replace(order(2), last_valid=first.last_valid)])
        with pytest.raises(NodeError, match="would be paid again"):
            later.submit_bulk(bulk.sign(signer, network.genesis.hash))
    assert (again, again.earlier, counter.posted) == (paid, True, [])


def test_a_draft_finds_what_was_paid_under_a_padded_reference(client, bank, shop):
    padded = "INV-1001    "
    unsigned = client.draft(bank, [Payment(shop, 1, padded)])
    client.pay(bank, shop, 1, sha256(padded.encode()).digest()[:16])
    assert client.draft(bank, [Payment(shop, 1, padded)]).payments == ()
    with pytest.raises(Invalid, match="have had an outcome"):
        client.check_draft(Draft.from_text(unsigned.to_text()))


def test_either_client_signs_the_others_short_draft(network, client, bank, shop, tmp_path):
    client.pay(bank, shop, 1, "INV-0")
    file = tmp_path / "draft.json"
    client.draft(bank, [Payment(shop, 1, "INV-1")]).save(file)
    assert network.run_offline("payment", "sign", file, "--from", bank.directory, "--out", file)[
        "checked"
    ]
    payment = ("--to", shop.hex(), "--amount=1", "--reference=INV-2")
    network.run("payment", "draft", "--from", bank.directory, *payment, "--out", file)
    assert client.sign_draft(Draft.load(file), bank).lacking == 0
