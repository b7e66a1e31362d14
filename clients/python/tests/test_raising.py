"""A network that release 0.3 ran raises its version to 5 and to 6, and nothing is paid twice."""

import shutil
from dataclasses import replace

import pytest

from keyturn import (
    Conflict,
    Draft,
    Invalid,
    KeyFileError,
    NodeError,
    Pay,
    Payment,
    ReceiptsPruned,
    Unchecked,
    Wallet,
)
from local_network import REPOSITORY, Counter, Gone, LocalNetwork
from test_payments import signed
from test_version_5 import offline

GOLDEN = REPOSITORY / "golden/version-4"
SHOP = Draft.load(GOLDEN / "signed.json").payments[0].receiver
# What `bank` paid under versions 3 and 4.
PAID = [Payment(SHOP, 1, "before"), Payment(SHOP, 2, "after")]


def restore(name, directory, *left_out):
    ignore = shutil.ignore_patterns(*left_out)
    shutil.copytree(GOLDEN / name, directory, ignore=ignore, dirs_exist_ok=True)
    for key in directory.glob("keys/*"):
        key.chmod(0o600)
    return directory


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    directory = tmp_path_factory.mktemp("network")
    network = LocalNetwork(directory, "--validators=1", version=4, release=True)
    shutil.rmtree(directory / "net/node0/data", ignore_errors=True)
    restore("home", directory / "net/node0", "config.toml")
    network.genesis = network.genesis.load(shutil.copy(GOLDEN / "genesis.json", directory / "net"))
    try:
        # Under version 4 it would take no payment until its blocks' time had caught up.
        network.localnet("start", 0)
        network.enact("--protocol-version=5")
        network.enact("--classical-accounts=open", "--block-ms=250")
        network.upgrade()
        yield network
    finally:
        network.localnet("down")


@pytest.fixture
def bank(tmp_path):
    """With its keys, and no record."""
    return Wallet.load(restore("bank", tmp_path / "bank", "sent", "signed", "last-payment"))


def test_the_list_of_earlier_references_is_made_once(network, client, bank):
    balance, first = client.account(bank.account).balance, client.pay_many(bank, PAID)
    with network.client(transport=(counter := Counter())) as later:
        assert later.pay_many(bank, PAID) == first
        assert later.submit(signed(client, bank, Pay(SHOP, 1), "before", 30), bank) == first[0]
        for repeat in (
            lambda: later.pay(bank, SHOP, 3, "after"),
            lambda: later.cancel(bank, "after"),
        ):
            with pytest.raises(Conflict):
                repeat()
    assert (counter.posted, counter.count("/statement") + counter.count("/sent")) == ([], 0)
    assert all(it.earlier and it.height < 70 for it in first)
    assert client.account(bank.account).balance == balance


@pytest.mark.parametrize(
    "harm", [lambda data: b"", lambda data: data[:40] + b"?" + data[41:]], ids=["empty", "changed"]
)
def test_a_damaged_list_is_named_and_never_reads_as_unpaid(client, bank, harm):
    client.pay(bank, *PAID[0])
    (file,) = bank.directory.glob("earlier/*")
    file.write_bytes(harm(file.read_bytes()))
    with pytest.raises(KeyFileError, match=f"{file.name} is damaged; restore"):
        client.pay(bank, *PAID[1])
    file.unlink()
    assert client.pay(bank, *PAID[1]).earlier


def test_a_former_spelling_that_took_effect_after_the_raise_is_not_paid_again(client, bank):
    first = client.submit(signed(client, bank, Pay(SHOP, 1), '"QUOTED"', 30), bank)
    balance = client.account(bank.account).balance
    again = client.pay(bank, SHOP, 1, "QUOTED")
    assert (again, again.earlier) == (first, True)
    assert client.pay_many(bank, [Payment(SHOP, 1, "QUOTED")]) == [first]
    assert client.account(bank.account).balance == balance


def test_with_no_directory_the_machine_keeps_the_list(network, client, bank):
    keys_alone = Wallet(bank.signer(bank.keys))
    paid = client.pay_many(keys_alone, PAID)
    with network.client(transport=Gone()) as later:
        assert later.pay_many(keys_alone, PAID) == later.pay_many(bank, PAID) == paid
    assert (bank.directory / "earlier").exists()


def test_without_the_list_only_a_new_reference_is_signed(network, bank):
    with network.client(transport=(gone := Gone())) as blind:
        for use in (
            lambda: blind.pay(bank, SHOP, 1, "NEW"),
            lambda: blind.cancel(bank, "NEW"),
            lambda: blind.pay_many(bank, PAID),
            lambda: blind.draft(bank, PAID),
            lambda: blind.submit(signed(blind, bank, Pay(SHOP, 1), "before", 30)),
        ):
            with pytest.raises(NodeError, match=r"(?s)pruned.*Client\.new_reference"):
                use()
        assert gone.posted == []
        assert blind.pay(bank, SHOP, 1, blind.new_reference(bank)).settled
        assert blind.submit_draft(offline(blind.draft_move(bank, SHOP, 1), blind, bank))[0].settled
    assert not (bank.directory / "earlier").exists()


def test_the_record_of_release_0_3_stands_in_for_pruned_blocks(network, client, tmp_path):
    bank = Wallet.load(restore("bank", tmp_path / "bank"))
    older = Wallet.load(restore("bank", tmp_path / "older", "recent"))
    with network.client(transport=Gone()) as blind:
        # That copy lacks the last order, so it counts only while a node has that one.
        with pytest.raises(NodeError, match="pruned"):
            blind.pay(older, SHOP, 1, "MIGRATED")
        assert blind.pay(bank, SHOP, 1, "MIGRATED").settled
    (pruned,) = client.look_up(bank.account, "before")
    with network.client(transport=Gone(below=pruned.height + 1), remember=False) as half_blind:
        assert all(it.earlier for it in half_blind.pay_many(older, PAID))
    shutil.rmtree(bank.directory / "sent")
    with network.client(transport=Gone(receipts=True)) as blind:
        with pytest.raises(ReceiptsPruned, match="2 settled payments have no receipt") as lack:
            blind.pay_many(bank, [*PAID, Payment(SHOP, 1, "LATER")])
        assert lack.value.results[2].settled
        with pytest.raises(NodeError, match="have had an outcome"):
            blind.pay(bank, SHOP, 1, "treasury")


def test_a_signer_with_no_node_needs_the_list(client, bank):
    draft = client.draft(bank.account, [Payment(SHOP, 1, "OFFLINE")], valid_hours=1)
    with pytest.raises(Unchecked, match="lacks the list"):
        offline(draft, client, bank)
    client.sign_draft(draft, bank)
    forged = replace(draft, payments=(draft.payments[0]._replace(reference="before"),))
    for sign in (lambda: offline(forged, client, bank), lambda: client.sign_draft(forged, bank)):
        with pytest.raises(Invalid, match="had an outcome"):
            sign()
    assert client.submit_draft(offline(draft, client, bank))[0].settled


def test_a_draft_of_version_4_keeps_its_outcome(network, client):
    for name in ("signed.json", "claim.json"):
        assert all(
            it.settled and it.earlier for it in client.submit_draft(Draft.load(GOLDEN / name))
        )


def test_either_client_reads_the_list_that_the_other_has_made(network, client, bank, tmp_path):
    def by_command_line(wallet, payment):
        paying = ("--from", wallet.directory, "--to", SHOP.hex(), "--amount", payment.amount)
        return network.run("transfer", *paying, "--reference", payment.reference)["height"]

    other = Wallet.load(shutil.copytree(bank.directory, tmp_path / "other"))
    heights = [it.height for it in client.pay_many(bank, PAID)]
    (ours,) = bank.directory.glob("earlier/*.run")
    written = ours.stat().st_mtime_ns
    for wallet in (bank, other):
        assert [by_command_line(wallet, it) for it in PAID] == heights
    assert ours.stat().st_mtime_ns == written
    shutil.rmtree(other.directory / "sent", ignore_errors=True)
    with network.client(transport=Gone()) as blind:
        assert [it.height for it in blind.pay_many(other, PAID)] == heights
