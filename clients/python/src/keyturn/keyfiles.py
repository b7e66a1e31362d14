"""Private keys as PKCS#8 files (RFC 5958, with RFC 8410 for Ed25519 and RFC 9881 for ML-DSA).

The library's own loader cannot read an ML-DSA file that holds an expanded key beside its seed,
which is what OpenSSL writes. So the structure is read here, and the library gets the seed.
"""

import errno
import os
import re
from base64 import b64decode, b64encode
from contextlib import suppress
from hashlib import shake_256
from pathlib import Path
from textwrap import wrap
from typing import Annotated

from cryptography.hazmat import asn1
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from cryptography.x509 import ObjectIdentifier

from . import pbes2
from .errors import Invalid, KeyFileError, require
from .files import write_file
from .keys import PublicKey
from .schemes import ED25519, ML_DSA_65, ML_DSA_87, SLH_DSA_128F, SLH_DSA_128S, PrivateKey, Scheme
from .slh_dsa import SlhDsaPrivateKey

MAX_FILE_BYTES = 1 << 20

_SCHEMES = {
    ObjectIdentifier("1.3.101.112"): ED25519,
    ObjectIdentifier("2.16.840.1.101.3.4.3.18"): ML_DSA_65,
    ObjectIdentifier("2.16.840.1.101.3.4.3.19"): ML_DSA_87,
    ObjectIdentifier("2.16.840.1.101.3.4.3.20"): SLH_DSA_128S,
    ObjectIdentifier("2.16.840.1.101.3.4.3.21"): SLH_DSA_128F,
}
# FIPS 204's k and l, and the length of an expanded key.
_SHAPES = {ML_DSA_65: (6, 5, 4032), ML_DSA_87: (8, 7, 4896)}
_PEM = re.compile(rb"-----BEGIN ([A-Z0-9 ]+)-----([^-]*)-----END \1-----")
_FINGERPRINT = re.compile(rb"Fingerprint: ([0-9a-fA-F]{64})\r?\n")
_SEED_TAG, _SEQUENCE_TAG = b"\x80", b"\x30"


@asn1.sequence
class _KeyType:
    id: ObjectIdentifier
    parameters: ObjectIdentifier | asn1.Null | None


@asn1.sequence
class _Key:
    version: int
    type: _KeyType
    private: bytes
    attributes: Annotated[asn1.SetOf[asn1.TLV] | None, asn1.Implicit(0)]
    public: Annotated[asn1.BitString | None, asn1.Implicit(1)]


@asn1.sequence
class _Both:
    seed: bytes
    expanded: bytes


def read_key(file: Path, passphrase: str | None) -> PrivateKey:
    try:
        with file.open("rb") as opened:
            _check_mode(file, os.fstat(opened.fileno()))
            data = opened.read(MAX_FILE_BYTES + 1)
        require(len(data) <= MAX_FILE_BYTES, "it is far too long for a key file")
        key = _private_key(_open(_der(data), passphrase))
        # Files of earlier releases and of other programs state no fingerprint.
        if stated := _FINGERPRINT.match(data):
            is_whole = stated[1].decode().lower() == _fingerprint(key)
            require(is_whole, "it is damaged: its key does not have the fingerprint that it states")
        return key
    except OSError as error:
        raise KeyFileError(f"cannot read the key {file}: {error.strerror}") from error
    except Invalid as error:
        raise KeyFileError(f"cannot read the key {file}: {error}") from None
    except ValueError:
        raise KeyFileError(f"cannot read the key {file}: it is damaged, or not PKCS#8") from None


def require_usable(passphrase: str | None) -> None:
    """An empty one comes from a secret that failed to load, and must not leave keys in the clear."""
    if passphrase is not None and not passphrase:
        raise KeyFileError("the passphrase is empty; give None for keys in the clear")


def check_passphrase(directory: Path, passphrase: str | None) -> None:
    """A directory with encrypted keys gets a new one only under a passphrase that opens one of them."""
    has_encrypted = False
    for file in directory.glob("*.key"):
        with suppress(Invalid, ValueError):
            if pbes2.is_encrypted(der := _der(file.read_bytes())):
                has_encrypted = True
                _open(der, passphrase)
                return
    if has_encrypted:
        problem = f"{directory} has encrypted keys, and the passphrase opens none of them"
        raise KeyFileError(f"{problem}. Give the right one, or move those files away")


def write_key(file: Path, key: PrivateKey, passphrase: str | None) -> None:
    """Returns once the key is on disk. Raises `FileExistsError` rather than replace a file."""
    der, label = _encode(key), "PRIVATE KEY"
    if passphrase:
        der, label = pbes2.encrypt(der, passphrase), f"ENCRYPTED {label}"
    lines = [
        f"Fingerprint: {_fingerprint(key)}",
        f"-----BEGIN {label}-----",
        *wrap(b64encode(der).decode(), 64),
        f"-----END {label}-----",
    ]
    write_file(file, "".join(f"{line}\n" for line in lines).encode(), replace=False)


def _encode(key: PrivateKey) -> bytes:
    if not isinstance(key, SlhDsaPrivateKey):
        return key.private_bytes(Encoding.DER, PrivateFormat.PKCS8, NoEncryption())
    oid = next(oid for oid, it in _SCHEMES.items() if isinstance(key, it.private_type))
    kind, raw = _KeyType(id=oid, parameters=None), key.private_bytes_raw()
    return asn1.encode_der(_Key(version=0, type=kind, private=raw, attributes=None, public=None))


def _fingerprint(key: PrivateKey) -> str:
    """PKCS#8 has no checksum, and every seed is a valid key. RFC 7468 allows text before a block."""
    scheme = next(it for it in _SCHEMES.values() if isinstance(key, it.private_type))
    return PublicKey(scheme.id, key.public_key().public_bytes_raw()).fingerprint.hex()


def _check_mode(file: Path, status: os.stat_result) -> None:
    """Takes a group's access away, which Kubernetes gives to all of a volume at each mount.

    Root may share a key with a group, which is how a service is given a secret.
    """
    if os.name != "posix":
        return
    refusal = KeyFileError(f"{file} is open to other users; give it mode 600")
    if status.st_mode & 0o007:
        raise refusal
    if status.st_mode & 0o070 and status.st_uid != 0:
        try:
            file.chmod(status.st_mode & 0o700)
        except OSError as error:
            if error.errno != errno.EROFS:
                raise refusal from None


def _der(data: bytes) -> bytes:
    blocks = _PEM.findall(data)
    if not blocks:
        require(data.startswith(_SEQUENCE_TAG), "it holds no whole PKCS#8 key, in PEM or DER")
        return data
    keys = [text for label, text in blocks if label in (b"PRIVATE KEY", b"ENCRYPTED PRIVATE KEY")]
    require(bool(keys), f"it holds a {blocks[0][0].decode()}, and no PKCS#8 PRIVATE KEY")
    require(len(keys) == 1, "it holds more than one key")
    return b64decode(b"".join(keys[0].split()), validate=True)


def _open(der: bytes, passphrase: str | None) -> _Key:
    if not pbes2.is_encrypted(der):
        return asn1.decode_der(_Key, der)
    if passphrase is None:
        raise Invalid("it is encrypted, and no passphrase was given")
    plain = pbes2.decrypt(der, passphrase)
    try:
        return asn1.decode_der(_Key, plain)
    except ValueError:
        # One wrong passphrase in 256 leaves a valid padding.
        raise Invalid(pbes2.WRONG_PASSPHRASE) from None


def _private_key(file: _Key) -> PrivateKey:
    require(file.type.id in _SCHEMES, "it holds a key of no Keyturn scheme")
    scheme = _SCHEMES[file.type.id]
    if scheme is ED25519:
        key = scheme.from_seed(asn1.decode_der(bytes, file.private))
    elif issubclass(scheme.private_type, SlhDsaPrivateKey):
        key = scheme.from_seed(file.private)
    else:
        key = _ml_dsa_key(scheme, asn1.decode_der(asn1.TLV, file.private))
    if file.public is not None:
        matches = file.public.as_bytes() == key.public_key().public_bytes_raw()
        require(matches, "its public key is not that of its private key")
    return key


def _ml_dsa_key(scheme: Scheme, choice: asn1.TLV) -> PrivateKey:
    if choice.tag_bytes == _SEED_TAG:
        return scheme.from_seed(bytes(choice.data))
    require(choice.tag_bytes == _SEQUENCE_TAG, "it holds an expanded ML-DSA key without its seed")
    both = choice.parse(_Both)
    key, (rows, columns, length) = scheme.from_seed(both.seed), _SHAPES[scheme]
    # An expanded key starts with rho and K, which the seed gives, and a hash of its public key.
    drawn = shake_256(both.seed + bytes([rows, columns])).digest(128)
    start = drawn[:32] + drawn[96:] + shake_256(key.public_key().public_bytes_raw()).digest(64)
    matches = len(both.expanded) == length and both.expanded.startswith(start)
    require(matches, "its seed and its expanded key are of different keys")
    return key
