"""Files and arguments that cannot be used are refused with their cause."""

import logging
import traceback
from base64 import b64encode
from hashlib import sha256
from itertools import repeat
from pathlib import Path
from uuid import UUID

import httpx
import pytest

from keyturn import (
    Client,
    Genesis,
    Invalid,
    KeyFileError,
    NodeError,
    Signer,
    Timeout,
    Wallet,
    make_reference,
)
from keyturn.grants import read_grants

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


@pytest.mark.parametrize(
    "node",
    [
        "http://user:s3cret@127.0.0.1:port",
        "ftp://user:s3cret@127.0.0.1",
        "user:s3cret@127.0.0.1",
        "http://user:1/s3cret@127.0.0.1",
        "http://user:s3cret#@127.0.0.1",
    ],
)
def test_a_bad_url_is_named_without_its_password(node):
    with pytest.raises(Invalid, match=r"127\.0\.0\.1") as error:
        Client(Genesis.load(GENESIS), [node])
    assert "s3cret" not in "".join(traceback.format_exception(error.value))


def test_a_password_is_sent_and_never_shown(caplog):
    sent = set()

    def refuse(request):
        sent.add(request.headers["Authorization"])
        return httpx.Response(next(statuses), text="<html>")

    caplog.set_level(logging.DEBUG)
    nodes, transport = ["http://user:s3cret%2F@node.invalid"], httpx.MockTransport(refuse)
    for status, kind, cause in ((502, Timeout, "Bad Gateway"), (401, NodeError, "unauthorized")):
        statuses, timeout_s = repeat(status), 2 if kind is Timeout else 300
        client = Client(Genesis.load(GENESIS), nodes, timeout_s=timeout_s, transport=transport)
        with pytest.raises(kind, match=cause) as error:
            client.tip()
        assert "s3cret" not in "".join(traceback.format_exception(error.value)) + caplog.text
    assert sent == {"Basic " + b64encode(b"user:s3cret/").decode()}


def test_every_spelling_of_a_uuid_is_its_bytes():
    uuid = UUID("123e4567-e89b-12d3-a456-426614174abc")
    for spelling in (uuid, str(uuid), str(uuid).upper(), uuid.hex, f"{{{uuid}}}", uuid.urn.upper()):
        assert make_reference(spelling) == uuid.bytes
    assert make_reference(f"INV-{uuid}") == sha256(f"INV-{uuid}".encode()).digest()[:16]


def test_a_list_of_grants_may_have_what_the_command_line_passes_over(tmp_path):
    row = f"{'7a' * 32};{'03' * 32};{'E4' * 32}"
    (plain := tmp_path / "plain.csv").write_text(f"holder;old_keys;new_keys\n{row}")
    (saved := tmp_path / "saved.csv").write_text(f"March\r\n\r\nHolder;Old keys;New keys\r\n{row}")
    assert read_grants(saved) == read_grants(plain) != []


@pytest.mark.parametrize("encoding", ["utf-8", "utf-16-le", "utf-16-be"])
def test_a_list_of_grants_is_read_in_the_encoding_that_its_mark_names(tmp_path, encoding):
    text = f"\ufeffholder\told_keys\tnew_keys\r\n3\t\t{'ab' * 32}\r\n"
    (tmp_path / "grants").write_bytes(text.encode(encoding))
    assert [it.new.hex() for it in read_grants(tmp_path / "grants")] == ["ab" * 32]
