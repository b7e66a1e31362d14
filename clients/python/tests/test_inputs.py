"""Files and arguments that cannot be used are refused with their cause."""

from pathlib import Path

import pytest

from keyturn import Client, Genesis, Invalid, KeyFileError, Signer, Wallet

GENESIS = Path(__file__).parents[3] / "golden/chains/written/genesis.json"


def test_a_genesis_that_windows_saved_is_the_same_network(tmp_path):
    (tmp_path / "genesis.json").write_text(GENESIS.read_text(), "utf-8-sig", newline="\r\n")
    assert Genesis.load(tmp_path / "genesis.json").hash == Genesis.load(GENESIS).hash


@pytest.mark.parametrize(
    ("data", "cause"),
    [
        (None, "No such file"),
        (b"{}", "lacks the field"),
        (b"[" * 100_000, "recursion"),
        ("{}".encode("utf-16"), "not UTF-8"),
    ],
    ids=["absent", "empty", "deep", "utf-16"],
)
def test_a_bad_file_is_named_with_the_cause(tmp_path, data, cause):
    file = tmp_path / "account.json"
    if data is not None:
        file.write_bytes(data)
    with pytest.raises(Invalid, match=rf"account\.json.*{cause}"):
        Genesis.load(file)
    with pytest.raises(KeyFileError, match=rf"account\.json.*{cause}"):
        Wallet.load(tmp_path)


@pytest.mark.parametrize("nodes", [[], "http://a", ["a:7601"], ["http://"], ["http://a:port"]])
def test_a_client_needs_a_list_of_urls(nodes):
    with pytest.raises(Invalid, match="URL"):
        Client(Genesis.load(GENESIS), nodes)


def test_a_signer_needs_keys_of_a_known_scheme_and_a_wallet_a_signer():
    with pytest.raises(Invalid, match="bytes is no private key"):
        Signer(bytes(32))
    with pytest.raises(Invalid, match="needs a signer"):
        Wallet()
