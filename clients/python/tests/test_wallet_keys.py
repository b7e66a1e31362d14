"""New keys go only where they belong, and their owner is told to back them up."""

import shutil

import pytest

from keyturn import KeyFileError, Signer, Wallet
from local_network import REPOSITORY


def test_a_wallet_is_not_made_among_the_keys_of_a_node(tmp_path):
    (key,) = Signer.generate("classical").save(tmp_path / "keys")
    with pytest.raises(KeyFileError, match="already holds keys"):
        Wallet.create(tmp_path, "classical")
    assert sorted(tmp_path.rglob("*")) == [key.parent, key]


def test_a_wallet_whose_keys_are_in_a_token_takes_no_key_file(tmp_path):
    copy = shutil.copytree(REPOSITORY / "golden/release-0.2/token/wallet", tmp_path / "wallet")
    wallet, new = Wallet.load(copy), Signer.generate("lattice")
    for use in (
        lambda: wallet.add(new),
        lambda: wallet.keep_opened(new.keys),
        lambda: wallet.signer(wallet.keys),
    ):
        with pytest.raises(KeyFileError, match="in a token"):
            use()
    assert list(copy.rglob("*.key")) == []


def test_new_keys_come_with_a_warning_to_back_them_up(tmp_path, caplog):
    wallet, opened = Wallet.create(tmp_path, "classical"), Signer.generate("lattice").keys
    wallet.add(Signer.generate("lattice"))
    wallet.keep_opened(opened)
    directories = (tmp_path, tmp_path / "opened" / opened.account_id.hex())
    assert [line.split(":")[0] for line in caplog.messages] == [
        f"back up {it} now" for it in directories
    ]
