"""Python and the command line make the same payments and files under protocol version 5."""

import shutil
from datetime import UTC, datetime

import pytest

from keyturn import (
    Checkpoint,
    Client,
    Draft,
    Fork,
    Genesis,
    Invalid,
    NodeError,
    Payment,
    Reason,
    Verifier,
    Wallet,
)
from local_network import LocalNetwork
from test_payments import wait_for


@pytest.fixture(scope="module")
def network(tmp_path_factory, open_because):
    with LocalNetwork(
        tmp_path_factory.mktemp("net"), "--validators=1", open_because=open_because
    ).running() as it:
        yield it


def options(wallet, payment):
    to, amount, reference, memo, created = payment
    named = ("--from", wallet.directory, "--to", to.hex(), "--amount", amount)
    dated = ("--created", created.isoformat()) if created else ()
    return (*named, "--reference", reference, "--memo", memo, *dated)


@pytest.mark.parametrize("maker", ["python", "command line"])
def test_either_opens_the_others_dated_wallet_and_repeats_its_payment(
    network, client, bank, shop, tmp_path, maker
):
    if maker == "python":
        Wallet.create(folder := tmp_path / "dated", "hybrid", dated=True)
        network.run("account", "open", folder, "--from", bank.directory, "--amount=50")
    else:
        network.run("account", "new", folder := tmp_path / "dated", "--dated")
        client.open(bank, folder, 50, "OPEN")
    # Both must drop what is finer than a millisecond in the same way.
    dated, created = Wallet.load(folder), datetime.now(UTC).replace(microsecond=123_999)
    first, second = (Payment(shop, 5, name, "Miete März", created) for name in "AB")
    ours, theirs = client.pay(dated, *first), network.run("transfer", *options(dated, second))
    again = network.run("transfer", *options(dated, first))
    assert (again["id"], again["earlier"]) == (ours.order.id.hex(), True)
    assert client.pay(dated, *second).order.id.hex() == theirs["id"]
    assert client.account(dated.account).balance == 40


@pytest.mark.parametrize("is_dated", [False, True])
def test_either_signs_the_others_draft_with_no_network(
    network, client, bank, shop, tmp_path, is_dated
):
    payer, file = Wallet.create(tmp_path / "payer", "hybrid", dated=is_dated), tmp_path / "draft"
    client.open(bank, payer.directory, 50, "OPEN")
    network.party = payer
    created = datetime.now(UTC) if is_dated else None
    first, second = (Payment(shop, 5, name, "Miete März", created) for name in "AB")
    client.draft(payer, [first], valid_hours=1).save(file)
    network.run_offline("payment", "sign", file, "--from", payer.directory, "--out", file)
    assert network.run("payment", "submit", file)["settled"] == 1
    network.run(
        "payment", "draft", *options(payer, second), "--valid-hours=1", "--out", tmp_path / "next"
    )
    assert client.submit_draft(Draft.load(tmp_path / "next").sign(payer, network.genesis))[
        0
    ].settled
    assert all(it.earlier for it in client.pay_many(payer, [first, second]))


def test_either_finishes_the_others_withdrawal(network, client, bank, shop, tmp_path):
    first, second = (
        client.draft(bank, [Payment(shop, 1, name + row, "a memo") for row in "12"], valid_hours=1)
        for name in "AB"
    )
    client.draft_cancel(first).save(ours := tmp_path / "ours")
    network.run_offline("payment", "sign", ours, "--from", bank.directory, "--out", ours)
    second.save(tmp_path / "second")
    network.run("payment", "cancel", tmp_path / "second", "--out", theirs := tmp_path / "theirs")
    Draft.load(theirs).sign(bank, network.genesis).save(theirs)
    network.run("payment", "submit", theirs)
    for file, is_earlier in ((ours, False), (theirs, True)):
        results = client.submit_draft(Draft.load(file))
        assert [(it.reason, it.earlier) for it in results] == [(Reason.CANCELLED, is_earlier)] * 2


@pytest.mark.parametrize("step", [-1, 1])
def test_a_given_checkpoint_counts_together_with_the_one_beside_the_genesis(
    network, client, tmp_path, step
):
    wait_for(client, 3)
    file = shutil.copy(network.directory / "net/genesis.json", tmp_path)
    network.run("checkpoint", "take", "--min-nodes=1", "--out", tmp_path / "genesis.checkpoint")
    own = (genesis := Genesis.load(file)).checkpoint
    wait_for(client, own.height + 1)
    given = Checkpoint(own.height + step, client.header(own.height + step).hash)
    assert Verifier(genesis, given).checkpoint == (own if step < 0 else given)
    with Client(genesis, network.urls, checkpoint=given, remember=False, timeout_s=300) as both:
        assert both.tip().height > own.height
    with (
        Client(
            genesis, network.urls, checkpoint=Checkpoint(given.height, bytes(32)), remember=False
        ) as false,
        pytest.raises((NodeError, Fork)),
    ):
        false.tip()
    with pytest.raises(Invalid, match="different blocks"):
        Verifier(genesis, Checkpoint(own.height, bytes(32)))
