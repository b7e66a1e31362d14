"""Key files as OpenSSL saves them load, and contradictory ones are refused with their cause."""

import os
from base64 import b64decode
from hashlib import sha256
from pathlib import Path

import pytest
from cryptography.hazmat.primitives import serialization

from keyturn import KeyFileError, Signer, Wallet

KEYS = Path(__file__).parent / "keys"
PUBLIC = dict(line.split() for line in (KEYS / "public-keys.txt").read_text().splitlines())
GOOD = sorted(file.name for file in KEYS.iterdir() if file.name.split(".")[0] in PUBLIC)


@pytest.fixture
def load(tmp_path):
    def load(data, passphrase="sesame", mode=0o600):
        file = tmp_path / "key"
        file.unlink(missing_ok=True)
        file.write_bytes(data)
        file.chmod(mode)
        return Signer.load(file, passphrase=passphrase)

    return load


def der(name):
    return b64decode("".join((KEYS / name).read_text().splitlines()[1:-1]))


@pytest.mark.parametrize("name", GOOD)
def test_each_way_of_saving_gives_the_key_that_openssl_sees(load, name):
    public = load((KEYS / name).read_bytes()).private_keys[0].public_key()
    encoded = public.public_bytes(
        serialization.Encoding.DER, serialization.PublicFormat.SubjectPublicKeyInfo
    )
    assert sha256(encoded).hexdigest() == PUBLIC[name.split(".")[0]]


def test_a_file_that_windows_saved_is_the_same_key(load):
    pem = (KEYS / "ed25519.pem").read_bytes()
    assert load(b"\xef\xbb\xbf" + pem.replace(b"\n", b"\r\n")).keys == load(pem).keys


@pytest.mark.parametrize(
    ("name", "passphrase", "cause"),
    [
        ("refused.expanded-only.pem", None, "without its seed"),
        ("refused.pkcs12.pem", "sesame", "older than PBES2"),
        ("refused.public.pem", None, "holds a PUBLIC KEY"),
        ("refused.p256.pem", None, "no Keyturn scheme"),
        ("ed25519.sha1.pem", None, "no passphrase was given"),
        ("ed25519.sha1.pem", "other", "passphrase is wrong"),
        ("README.md", None, "no whole PKCS#8 key"),
    ],
)
def test_a_refusal_gives_the_true_cause(load, name, passphrase, cause):
    with pytest.raises(KeyFileError, match=cause):
        load((KEYS / name).read_bytes(), passphrase)


def test_a_seed_that_contradicts_its_expanded_key_is_refused(load):
    good = der("ml-dsa-65.pem")
    # One byte each of the seed, and of the expanded key's rho, K and hash of the public key.
    for place in (30, 66, 98, 130):
        bad = bytearray(good)
        bad[place] ^= 1
        with pytest.raises(KeyFileError, match="of different keys"):
            load(bytes(bad))


def test_a_public_key_beside_the_private_one_must_match(load):
    plain = der("ed25519.pem")

    def with_public(key):
        return b"\x30\x51\x02\x01\x01" + plain[5:] + b"\x81\x21\x00" + key

    keys = load(plain).keys
    assert load(with_public(keys.keys[0].key)).keys == keys
    with pytest.raises(KeyFileError, match="not that of its private key"):
        load(with_public(Signer.generate("classical").keys.keys[0].key))


def test_a_file_cut_anywhere_is_refused(load):
    whole = (KEYS / "ed25519.scrypt.der").read_bytes()
    for length in range(len(whole)):
        with pytest.raises(KeyFileError):
            load(whole[:length])


def test_only_a_file_of_root_stays_open_to_its_group(load, monkeypatch, tmp_path):
    pem, real = (KEYS / "ed25519.pem").read_bytes(), os.fstat

    def owned_by(user):
        monkeypatch.setattr(
            os, "fstat", lambda f: os.stat_result((*real(f)[:4], user, *real(f)[5:]))
        )

    modes = []
    for user in (0, 1000):
        owned_by(user)
        assert load(pem, mode=0o660).keys
        modes += [it.stat().st_mode & 0o777 for it in tmp_path.rglob("*") if it.is_file()]
    assert modes == [0o660, 0o600]
    for user, mode in ((0, 0o444), (1000, 0o604)):
        owned_by(user)
        with pytest.raises(KeyFileError, match="open to other users"):
            load(pem, mode=mode)


def test_a_new_wallet_is_encrypted_as_other_readers_expect_and_is_never_replaced(tmp_path):
    wallet = Wallet.create(tmp_path / "new", "hybrid", "sésame")
    assert Wallet.load(tmp_path / "new", "sésame").holds(wallet.keys)
    pem = (tmp_path / "new/keys/ed25519.0.key").read_bytes()
    by_library = serialization.load_pem_private_key(pem, "sésame".encode())
    assert Signer(by_library).keys.keys == wallet.keys.keys[:1]
    with pytest.raises(KeyFileError, match="a wallet already"):
        Wallet.create(tmp_path / "new", "hybrid")
