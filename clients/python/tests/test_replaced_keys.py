"""Keys that a rekey has replaced get no new power, and a damaged key passes for no other."""

import shutil
import time
from math import inf

import httpx
import pytest

from keyturn import Client, KeyFileError, NodeError, Signer, Wallet
from local_network import Why, on_open_network


@on_open_network(Why.ANYONE_READS)
def test_no_account_is_given_the_keys_that_a_holder_has_replaced(network, client, tmp_path):
    ann, bob = (Wallet.create(tmp_path / name, "classical") for name in ("ann", "bob"))
    for name in ("ann", "bob"):
        network.run("account", "open", tmp_path / name, "--from=test:0", "--amount=1000")
    early = Wallet.create_joint(tmp_path / "early", 1, [ann.keys, bob.keys])
    copy = shutil.copy(tmp_path / "ann/account.json", tmp_path / "ann.json")
    opened = client.open(bob, early.keys, 5, "OPEN-1")
    client.rekey(ann, Signer.generate("lattice"), "REKEY-1", without_backup=True)
    assert client.open(bob, early.keys, 5, "OPEN-1").height == opened.height

    with pytest.raises(KeyFileError, match="has made keys to replace"):
        Wallet.read_keys(tmp_path / "ann")
    copied = Wallet.read_keys(copy)
    joint = Wallet.create_joint(tmp_path / "joint", 2, [copied, bob.keys])
    with pytest.raises(KeyFileError, match="has replaced these keys"):
        client.open(bob, joint.keys, 500, "OPEN-2")
    with pytest.raises(KeyFileError, match="has replaced these keys"):
        client.draft_rekey(bob, joint.keys)


@on_open_network(Why.ANYONE_READS)
def test_a_holder_who_rekeys_while_the_change_waits_is_not_installed(
    network, client, bank, tmp_path
):
    dee, eve = network.fund(tmp_path / "dee"), Wallet.create(tmp_path / "eve", "classical")
    board = Wallet.create_joint(tmp_path / "board", 1, [dee.keys, eve.keys])
    draft = client.draft_rekey(bank, board.keys)
    signed = client.sign_draft(client.sign_draft(draft, eve), bank)
    client.rekey(dee, Signer.generate("lattice"), "REKEY-1", without_backup=True)
    for step in (
        lambda: draft.sign(dee, network.genesis),
        lambda: client.check_draft(draft),
        lambda: client.submit_draft(signed),
    ):
        with pytest.raises(KeyFileError, match="replace"):
            step()


@on_open_network(Why.JOINT_WALLET)
def test_no_account_is_given_a_holder_whom_a_joint_one_has_replaced(client, bank, tmp_path):
    ann, cy = (Wallet.create(tmp_path / name, "classical") for name in ("ann", "cy"))
    treasury = Wallet.create_joint(tmp_path / "treasury", 1, [ann.keys, cy.keys])
    client.open(bank, treasury.keys, 5, "OPEN-1")
    client.submit_draft(client.sign_draft(client.draft_rekey(treasury, ann.keys), ann))
    with pytest.raises(KeyFileError, match="has replaced these keys"):
        client.draft_rekey(bank, treasury.keys)


@pytest.mark.parametrize(("away_s", "words"), [(6, "has replaced"), (inf, "only one node says")])
@on_open_network(Why.ANYONE_READS)
def test_one_node_of_two_does_not_hide_a_rekey_while_the_other_is_away(
    network, client, bank, away_s, words
):
    class LiarAndAway(httpx.HTTPTransport):
        def handle_request(self, request):
            if request.url.path == f"/v1/accounts/{bank.account.hex()}":
                if str(request.url).startswith(network.urls[0]):
                    return httpx.Response(404, json={"error": {"code": "not_found", "message": ""}})
                if time.monotonic() < back_at:
                    raise httpx.ConnectError("the connection was refused")
            return super().handle_request(request)

    replaced = bank.keys
    client.rekey(bank, Signer.generate("lattice"), "REKEY-1", without_backup=True)
    back_at = time.monotonic() + away_s
    with (
        Client(
            network.genesis, network.urls[:2], transport=LiarAndAway(), timeout_s=300
        ) as deceived,
        pytest.raises((KeyFileError, NodeError), match=words),
    ):
        deceived.draft_rekey(Wallet.load_test(network.directory / "net", 2), replaced)


def test_a_rekeyed_wallet_does_not_give_out_its_first_keys(network, client, bank):
    before, first = Wallet.load(bank.directory), bank.keys
    in_memory = Wallet(bank.signer(first))
    client.rekey(bank, new := Signer.generate("lattice"), "REKEY-1", without_backup=True)
    in_memory.add(new)
    for wallet in (bank, before, Wallet.load(bank.directory), in_memory):
        with pytest.raises(KeyFileError, match="has made keys to replace"):
            wallet.keys.to_json()


@pytest.mark.parametrize("maker", ["python", "command"])
def test_a_flipped_bit_never_reads_as_another_key(network, tmp_path, maker):
    if maker == "python":
        Wallet.create(tmp_path / "bank", "classical")
    else:
        network.run("account", "new", tmp_path / "bank", "--suite=classical")
    file = tmp_path / "bank/keys/ed25519.0.key"
    whole, keys = file.read_bytes(), Wallet.load(tmp_path / "bank").keys
    for place, byte in enumerate(whole):
        file.write_bytes(whole[:place] + bytes([byte ^ 1]) + whole[place + 1 :])
        try:
            is_right = Wallet.load(tmp_path / "bank").holds(keys)
        except KeyFileError as error:
            is_right = file.name in str(error)
        assert is_right, place


@pytest.mark.parametrize("wrong", [None, "a typo"])
def test_no_key_is_saved_beside_encrypted_ones_that_its_passphrase_does_not_open(tmp_path, wrong):
    Signer.generate("classical").save(tmp_path / "keys", "the passphrase")
    with pytest.raises(KeyFileError, match="opens none"):
        Signer.generate("classical").save(tmp_path / "keys", wrong)
    Signer.generate("classical").save(tmp_path / "keys", "the passphrase")
    assert len(list((tmp_path / "keys").iterdir())) == 2


def test_an_empty_passphrase_writes_no_key(tmp_path):
    with pytest.raises(KeyFileError, match="empty"):
        Wallet.create(tmp_path / "wallet", "classical", "")
    assert not list(tmp_path.rglob("*.key"))


def test_a_backup_from_between_the_two_steps_of_a_rekey_reaches_the_money(
    client, bank, shop, tmp_path
):
    bank.add(signer := Signer.generate("hybrid"))
    backup = shutil.copytree(bank.directory, tmp_path / "backup")
    later = Wallet.load(bank.directory)
    assert client.rekey(later, later.prepared(signer.keys.fingerprint), "REKEY").settled
    assert client.account(bank.account).keys == signer.keys
    assert client.pay(Wallet.load(backup), shop, 1, "A").settled
    with pytest.raises(KeyFileError, match="lacks"):
        later.prepared(bytes(32))
