"""The client across the activation of protocol version 3 on a real network."""

import pytest

from keyturn import (
    Conflict,
    Invalid,
    NodeError,
    Order,
    Pay,
    Payment,
    Reason,
    Signer,
    Transfer,
    Wallet,
    decode,
)
from keyturn.anchors import AnchorFile
from local_network import Counter, Meddler, Why, on_open_network


def test_many_payments_go_in_bulks_unasked(network, shop, tmp_path):
    bank = network.fund(tmp_path / "bank", "lattice")
    payments = [Payment(shop, 1, f"PAY-{number}") for number in range(599)]
    with network.client(transport=(counter := Counter())) as client:
        *settled, rejected = client.pay_many(bank, [*payments, Payment(shop, 0, "NOTHING")])
        assert client.account(bank.account).balance == 401
    assert all(receipt.settled for receipt in settled)
    assert rejected.reason is Reason.ZERO_AMOUNT
    bulks = [decode(Transfer, bytes.fromhex(encoded)).order for encoded in set(counter.posted)]
    assert sorted(len(bulk.members()) for bulk in bulks) == [88, 256, 256]


def test_a_payment_made_meanwhile_is_dropped_from_its_bulk_alone(network, client, bank, shop):
    def race(request, answer):
        """Another machine pays just after this one has read the account."""
        if "/v1/accounts/" in request.url.path and not raced:
            raced.extend([client.pay(bank, shop, 1, "SAME"), client.pay(bank, shop, 9, "RIVAL")])
        return answer

    raced = []
    with network.client(transport=Meddler(race), patience_s=300) as slow:
        payments = [Payment(shop, 1, name) for name in ("SAME", "RIVAL", "NEW")]
        same, rival, new = slow.pay_many(Wallet(bank.signer(bank.keys)), payments)
    assert isinstance(rival, Conflict)
    assert (same.order, rival.first.order, new.settled) == (raced[0].order, raced[1].order, True)
    assert client.account(bank.account).balance == 989


def test_a_bulk_signed_apart_can_be_sent_again(client, bank, shop):
    account = client.account(bank.account)
    orders = [
        Order(bank.account, bytes([n]) * 16, account.height + 200, Pay(shop, n)) for n in (1, 2)
    ]
    bulk = Order.bulk(orders).sign(bank.signer(account.keys), client.genesis.hash)
    for _ in range(2):
        assert [receipt.order for receipt in client.submit_bulk(bulk)] == orders


def test_a_rekey_cannot_weaken_an_account(client, bank):
    assert client.rekey(bank, Signer.generate("lattice"), "KEYS-1", without_backup=True).settled
    assert (
        client.rekey(bank, Signer.generate("classical"), "KEYS-2", without_backup=True).reason
        is Reason.WEAKER_KEYS
    )


def test_the_command_line_and_python_share_an_anchor(network, client, shop, state_dir):
    client.tip()
    ours = AnchorFile(state_dir, network.genesis.hash).read()
    network.run("account", "show", "test:1", XDG_STATE_HOME=str(state_dir.parent))
    network.run("account", "show", "test:1")
    assert AnchorFile(network.directory / "keyturn", network.genesis.hash).read() == ours


@on_open_network(Why.ANYONE_READS)
def test_a_frozen_account_pays_again_only_with_the_keys_that_were_granted(
    network, client, bank, shop, tmp_path, caplog
):
    """It comes last, since it freezes the accounts that fund the others."""
    new, file = Signer.generate("lattice"), tmp_path / "grants.csv"
    old, granted = bank.keys.fingerprint.hex(), new.keys.fingerprint.hex()
    rows = [
        f"{shop.hex()},{old},{'1' * 64}",
        f"{bank.account.hex()},{old},{granted}",
        f"2,,{'2' * 64}",
    ]
    file.write_text("\n".join(["holder,old_keys,new_keys", *rows, ""]))
    assert not client.account(bank.account).frozen
    network.enact("--classical-accounts=frozen")
    assert client.account(bank.account).frozen
    with pytest.raises(NodeError, match="frozen"):
        client.pay(bank, shop, 1, "INV-1")
    with pytest.raises(NodeError, match="not_granted"):
        client.claim(bank, new, file, "CLAIM")
    network.enact("--grant-keys", file)
    with pytest.raises(Invalid, match="0 times"):
        client.claim(bank, Signer.generate("lattice"), file, "CLAIM")
    file.write_text(
        file.read_text().upper().replace(",", ";") + ";;\n", "utf-8-sig", newline="\r\n"
    )
    assert client.claim(bank, new, file, "CLAIM") == client.claim(bank, new, file, "CLAIM")
    assert client.pay(Wallet.load(bank.directory), shop, 1, "INV-1").settled
    claimed = client.account(bank.account)
    assert (claimed.balance, claimed.frozen) == (999, False)
    client.pay_many(bank, [Payment(shop, 1, "INV-2"), Payment(bank.account, 1, "INV-3")])
    assert caplog.text.count("is frozen") == caplog.text.count(f"{shop.hex()} is frozen") == 2
