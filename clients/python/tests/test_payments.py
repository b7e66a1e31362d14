"""The client against a real network of honest nodes."""

import copy
import gc
import pickle
import re
import runpy
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx
import pytest

from keyturn import (
    Client,
    Conflict,
    Invalid,
    KeyFileError,
    Keys,
    NodeError,
    Open,
    Order,
    Pay,
    Payment,
    Reason,
    Signer,
    Wallet,
    make_reference,
)
from keyturn.keys import PublicKey
from local_network import Why, on_open_network


def signed(client, wallet, action, reference, blocks=200):
    account = client.account(wallet.account)
    order = Order(wallet.account, make_reference(reference), account.height + blocks, action)
    return order.sign(wallet.signer(account.keys), client.genesis.hash)


def wait_for(client, height):
    deadline = time.monotonic() + 300
    while client.tip().height < height:
        assert time.monotonic() < deadline
        time.sleep(0.1)


@on_open_network(Why.ANYONE_READS)
def test_the_readme_runs_as_written_and_the_command_line_accepts_its_receipt(
    network, bank, tmp_path, monkeypatch
):
    network.run("transfer", "--from=test:0", "--to", bank.account.hex(), "--amount=2500")
    shutil.copy(network.directory / "net/genesis.json", tmp_path)
    monkeypatch.chdir(tmp_path)
    readme = (Path(__file__).parents[1] / "README.md").read_text()
    Path("readme.py").write_text(re.search(r"```python\n(.*?)```", readme, re.DOTALL)[1])
    runpy.run_path("readme.py", {"nodes": network.urls})
    verify = ("receipt", "verify", tmp_path / "inv-1001.receipt", "--reference")
    with pytest.raises(AssertionError, match="not that of"):
        network.run(*verify, "INV-1002")
    verified = network.run(*verify, "INV-1001")
    assert verified["reference_text"] == "INV-1001"
    assert (verified["outcome"], verified["amount"]) == ("settled", "2500")


def test_a_payment_happens_once_among_threads_and_the_command_line(
    network, client, bank, shop, tmp_path
):
    with ThreadPoolExecutor(4) as pool:
        receipts = list(pool.map(lambda _: client.pay(bank, shop, 10, "INV-1"), range(4)))
    again = network.run(
        "transfer", "--from", tmp_path / "bank", "--to=test:1", "--amount=10", "--reference=INV-1"
    )
    assert {receipt.order.id.hex() for receipt in receipts} == {again["id"]}
    assert client.account(bank.account).balance == 990


def test_a_payment_is_not_repeated_after_the_chain_has_released_its_reference(client, bank, shop):
    first = client.pay(bank, shop, 10, "INV-1")
    wait_for(client, first.height + client.genesis.window_blocks + 1)
    assert client.pay(bank, shop, 10, "INV-1").order == first.order
    assert client.account(bank.account).balance == 990


def test_another_payment_with_the_reference_is_a_conflict(client, bank, shop):
    second = signed(client, bank, Pay(shop, 20), "INV-1")
    first = client.pay(bank, shop, 10, "INV-1")
    with pytest.raises(Conflict) as by_statement:
        client.pay(bank, shop, 20, "INV-1")
    with pytest.raises(Conflict) as by_node:
        client.submit(second)
    assert by_statement.value.first.order == by_node.value.first.order == first.order


def test_a_conflict_that_does_not_outlast_the_transfer_is_final(client, bank, shop):
    wait_for(client, client.pay(bank, shop, 10, "INV-1").height + 1)
    with pytest.raises(Conflict, match="at height"):
        client.submit(signed(client, bank, Pay(shop, 20), "INV-1"))


def test_a_rejection_is_a_receipt_with_its_reason(client, bank, shop):
    receipt = client.pay(bank, shop, 1001, "INV-1")
    assert (receipt.settled, receipt.reason) == (False, Reason.INSUFFICIENT_FUNDS)
    assert receipt.reason
    assert client.pay(bank, bytes(32), 1, "INV-2").reason == Reason.UNKNOWN_RECEIVER


def test_generated_keys_count_as_unsaved_in_any_copy(client, bank):
    copied = copy.deepcopy(Signer.generate("classical").keys)
    gc.collect()
    assert client.open(bank, copied, 5, "OPEN-1").settled
    assert Wallet.load(bank.directory / "opened" / copied.account_id.hex()).holds(copied)

    old = bank.signer(bank.keys)
    mixed = Signer(*old.private_keys, *Signer.generate("lattice").private_keys)
    make = "import keyturn, pickle; print(pickle.dumps(keyturn.Signer.generate('classical').keys).hex())"
    elsewhere = pickle.loads(
        bytes.fromhex(subprocess.check_output([sys.executable, "-c", make], text=True))
    )
    gc.collect()
    with pytest.raises(KeyFileError, match="in no file"):
        client.rekey(Wallet(old), mixed, "KEYS", without_backup=True)
    with pytest.raises(KeyFileError, match="in no file"):
        client.open(bank, elsewhere, 5, "OPEN-2")


def test_a_row_to_the_sender_itself_must_be_covered_too(client, bank, shop):
    with pytest.raises(Invalid, match="need 1100"):
        client.pay_many(bank, [Payment(shop, 600, "A"), Payment(bank.account, 500, "B")])


def test_a_list_gets_through_a_link_that_carries_only_small_requests(network, bank):
    class Thin(httpx.HTTPTransport):
        def handle_request(self, request):
            if len(request.content) > 70_000:
                time.sleep(request.extensions["timeout"]["write"] + 0.1)
                raise httpx.WriteTimeout("the link is too thin")
            return super().handle_request(request)

    payments = [Payment(bank.account, 1, f"PAY-{n}") for n in range(1000)]
    with Client(network.genesis, network.urls[:1], transport=Thin(), timeout_s=60) as thin:
        assert all(receipt.settled for receipt in thin.pay_many(bank, payments))


def test_refusals_name_their_cause(client, observer, bank, shop):
    wait_for(client, 5)
    order = signed(client, bank, Pay(shop, 1), "INV-1").order
    with pytest.raises(NodeError, match="forged"):
        client.submit(order.sign(Signer.generate("classical"), client.genesis.hash))
    with pytest.raises(NodeError, match="expired"):
        client.submit(signed(client, bank, Pay(shop, 1), "INV-1", blocks=-2))
    with pytest.raises(NodeError, match="not_found"):
        observer.account(bytes(32))
    for amount in (-1, 2**64, 1.5, True):
        with pytest.raises(Invalid, match="whole number"):
            client.pay(bank, shop, amount, "INV-1")
    with pytest.raises(Invalid, match="32 bytes"):
        client.pay(bank, shop.hex(), 1, "INV-1")
    with pytest.raises(Invalid, match="ASCII"):
        client.pay(bank, shop, 1, "Müller")


def test_a_statement_is_the_same_in_pages_of_any_size(client, bank, shop):
    heights = [client.pay(bank, shop, amount, f"INV-{amount}").height for amount in range(1, 6)]
    whole = client.statement(bank.account, last=heights[-1])
    assert [entry.change for entry in whole.entries] == [1000, -1, -2, -3, -4, -5]
    assert client.statement(bank.account, last=heights[-1], page_entries=1) == whole
    middle = client.statement(bank.account, heights[1], heights[3], page_entries=2)
    assert (middle.opening_balance, middle.closing_balance, len(middle.entries)) == (999, 990, 3)


def test_an_account_leaves_its_classical_key_and_keeps_its_id(network, client, bank, shop):
    lattice, old = Signer.generate("lattice"), Wallet.load(bank.directory)
    assert client.rekey(bank, lattice, "KEYS-1", without_backup=True).settled
    assert client.rekey(bank, lattice, "KEYS-1", without_backup=True).settled
    with pytest.raises(KeyFileError, match="present ml-dsa-65 keys"):
        client.pay(old, shop, 1, "INV-1")
    assert client.pay(bank, shop, 1, "INV-1").settled
    assert client.pay(Wallet.load(bank.directory), shop, 1, "INV-2").settled
    paid = network.run("transfer", "--from", bank.directory, "--to=test:1", "--amount=1", "--again")
    assert paid["outcome"] == "settled"


def test_new_keys_are_on_disk_before_an_account_gets_them(client, bank, shop):
    keys = Signer.generate("hybrid").keys
    assert client.open(bank, keys, 5, "OPEN-1").settled
    kept = Wallet.load(bank.directory / "opened" / keys.account_id.hex())
    assert client.pay(kept, shop, 5, "INV-1").settled

    in_memory, new = Wallet(bank.signer(bank.keys)), Signer.generate("lattice")
    for lose in (
        lambda: client.open(in_memory, new.keys, 5, "OPEN-2"),
        lambda: client.rekey(in_memory, new, "KEYS-1", without_backup=True),
        lambda: client.submit(signed(client, bank, Open(new.keys, 5), "OPEN-2")),
    ):
        with pytest.raises(KeyFileError, match="in no file"):
            lose()
    assert client.account(bank.account).entries == 2
    new.save(bank.directory / "elsewhere")
    assert client.rekey(in_memory, new, "KEYS-1", without_backup=True).settled


def test_no_account_is_opened_for_a_key_that_anyone_can_sign_for(client, bank):
    for key in (PublicKey(2, bytes(1952)), PublicKey(2, b"\7" * 32 + bytes(1920))):
        with pytest.raises(Invalid, match="anyone can sign"):
            client.open(bank, Keys((key,)), 5, "OPEN-1")


def test_a_date_in_place_of_a_height_is_refused(client, bank, shop):
    with pytest.raises(Invalid, match="has not reached height 20270105"):
        client.pay(bank, shop, 10, "INV-1", since=20270106)
    assert client.pay(bank, shop, 10, "INV-1", since=client.tip().height + 1).settled
    assert client.account(bank.account).balance == 990


def test_many_payments_each_happen_once_in_any_order(network, client, shop, tmp_path):
    bank = network.fund(tmp_path / "bank", "lattice")
    payments = [Payment(shop, 1, f"PAY-{number}") for number in range(400)]
    client.pay(bank, shop, 2, "PAY-7")
    with pytest.raises(Invalid, match="payment 400 repeats a reference"):
        client.pay_many(bank, [*payments, payments[0]])
    client.pay_many(bank, payments[:100])
    with network.client() as other:
        results = other.pay_many(bank, reversed(payments))[::-1]
    assert isinstance(results.pop(7), Conflict)
    del payments[7]
    assert [r.order.reference for r in results] == [make_reference(p.reference) for p in payments]
    assert all(receipt.settled for receipt in results)
    assert client.account(bank.account).balance == 1000 - 399 - 2


def test_a_wallet_loads_with_old_plain_keys_and_new_encrypted_ones(
    network, client, observer, bank, shop, tmp_path
):
    directory = tmp_path / "bank"
    plain = (first := directory / "keys/ed25519.0.key").read_bytes()
    network.run("key", "encrypt", directory, KEYTURN_PASSPHRASE="sésame")
    network.run(
        "account",
        "rekey",
        "--without-backup",
        directory,
        "--suite=hybrid",
        KEYTURN_PASSPHRASE="sésame",
    )
    # A rekey by an earlier release left the old key in the clear.
    first.write_bytes(plain)
    for wrong in (None, "other"):
        with pytest.raises(KeyFileError, match="cannot read the key"):
            Wallet.load(directory, wrong)
    while str(observer.account(bank.account).keys.suite) == "ed25519":
        wait_for(client, client.tip().height + 1)
    assert client.pay(Wallet.load(directory, "sésame"), shop, 1, "INV-1").settled
    next(directory.glob("keys/*.key")).chmod(0o644)
    with pytest.raises(KeyFileError, match="open to other users"):
        Wallet.load(directory, "sésame")
