"""Encrypted PKCS#8 (RFC 5958), under the passphrase schemes of RFC 8018 and RFC 7914."""

import secrets
from typing import Any

from cryptography.hazmat import asn1
from cryptography.hazmat.decrepit.ciphers.algorithms import TripleDES
from cryptography.hazmat.primitives import hashes, padding
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.kdf.pbkdf2 import PBKDF2HMAC
from cryptography.hazmat.primitives.kdf.scrypt import Scrypt
from cryptography.x509 import ObjectIdentifier

from .errors import Invalid, require

WRONG_PASSPHRASE = "the passphrase is wrong"

# New files take 128 MiB and a few tenths of a second for each guess.
SCRYPT_COST, SCRYPT_BLOCK = 2**17, 8
# A file cannot ask for more work than this.
MAX_SCRYPT_BYTES, MAX_ITERATIONS = 2**30, 10**7

_PBES2 = ObjectIdentifier("1.2.840.113549.1.5.13")
_PBKDF2 = ObjectIdentifier("1.2.840.113549.1.5.12")
_SCRYPT = ObjectIdentifier("1.3.6.1.4.1.11591.4.11")
_AES_256 = ObjectIdentifier("2.16.840.1.101.3.4.1.42")
# Each runs in CBC mode, with a key of this length.
_CIPHERS: dict[ObjectIdentifier, tuple[Any, int]] = {
    ObjectIdentifier("2.16.840.1.101.3.4.1.2"): (algorithms.AES, 16),
    ObjectIdentifier("2.16.840.1.101.3.4.1.22"): (algorithms.AES, 24),
    _AES_256: (algorithms.AES, 32),
    ObjectIdentifier("1.2.840.113549.3.7"): (TripleDES, 24),
}
_HASHES = {
    ObjectIdentifier(f"1.2.840.113549.2.{number}"): kind
    for number, kind in enumerate(
        (hashes.SHA1(), hashes.SHA224(), hashes.SHA256(), hashes.SHA384(), hashes.SHA512()), 7
    )
}
_REMEDY = "convert it with `openssl pkcs8 -topk8 -scrypt`"


@asn1.sequence
class _Algorithm:
    id: ObjectIdentifier
    parameters: asn1.TLV


@asn1.sequence
class _Encrypted:
    scheme: _Algorithm
    data: bytes


@asn1.sequence
class _Pbes2:
    derivation: _Algorithm
    cipher: _Algorithm


@asn1.sequence
class _Hmac:
    id: ObjectIdentifier
    nothing: asn1.Null | None


@asn1.sequence
class _Pbkdf2:
    salt: bytes
    iterations: int
    key_bytes: int | None
    hmac: _Hmac | None


@asn1.sequence
class _Scrypt:
    salt: bytes
    cost: int
    block: int
    parallel: int
    key_bytes: int | None


def is_encrypted(der: bytes) -> bool:
    try:
        asn1.decode_der(_Encrypted, der)
    except ValueError:
        return False
    return True


def decrypt(der: bytes, passphrase: str) -> bytes:
    file = asn1.decode_der(_Encrypted, der)
    require(file.scheme.id == _PBES2, f"its encryption is older than PBES2; {_REMEDY}")
    scheme = file.scheme.parameters.parse(_Pbes2)
    require(scheme.cipher.id in _CIPHERS, f"its cipher is not AES or 3DES in CBC mode; {_REMEDY}")
    algorithm, key_bytes = _CIPHERS[scheme.cipher.id]
    key = _derive(scheme.derivation, passphrase, key_bytes)
    decryptor = Cipher(algorithm(key), modes.CBC(scheme.cipher.parameters.parse(bytes))).decryptor()
    padded = decryptor.update(file.data) + decryptor.finalize()
    unpadder = padding.PKCS7(algorithm.block_size).unpadder()
    try:
        return unpadder.update(padded) + unpadder.finalize()
    except ValueError:
        raise Invalid(WRONG_PASSPHRASE) from None


def encrypt(der: bytes, passphrase: str) -> bytes:
    salt, iv = secrets.token_bytes(16), secrets.token_bytes(16)
    cost = _Scrypt(salt=salt, cost=SCRYPT_COST, block=SCRYPT_BLOCK, parallel=1, key_bytes=None)
    scheme = _Pbes2(derivation=_algorithm(_SCRYPT, cost), cipher=_algorithm(_AES_256, iv))
    key = _derive(scheme.derivation, passphrase, 32)
    padder = padding.PKCS7(algorithms.AES.block_size).padder()
    encryptor = Cipher(algorithms.AES(key), modes.CBC(iv)).encryptor()
    data = encryptor.update(padder.update(der) + padder.finalize()) + encryptor.finalize()
    return asn1.encode_der(_Encrypted(scheme=_algorithm(_PBES2, scheme), data=data))


def _algorithm(oid: ObjectIdentifier, parameters: object) -> _Algorithm:
    return _Algorithm(id=oid, parameters=asn1.decode_der(asn1.TLV, asn1.encode_der(parameters)))


def _derive(derivation: _Algorithm, passphrase: str, key_bytes: int) -> bytes:
    if derivation.id == _SCRYPT:
        s = derivation.parameters.parse(_Scrypt)
        bounded = min(s.cost, s.block, s.parallel) > 0
        bounded &= 128 * s.cost * s.block * s.parallel <= MAX_SCRYPT_BYTES
        require(bounded, "its scrypt cost is outside the limit of 1 GiB")
        return Scrypt(s.salt, key_bytes, s.cost, s.block, s.parallel).derive(passphrase.encode())
    require(derivation.id == _PBKDF2, f"its key derivation is not scrypt or PBKDF2; {_REMEDY}")
    p = derivation.parameters.parse(_Pbkdf2)
    require(0 < p.iterations <= MAX_ITERATIONS, "its iterations are outside the limit of 10^7")
    require(p.hmac is None or p.hmac.id in _HASHES, f"its hash is not SHA-1 or SHA-2; {_REMEDY}")
    kind = hashes.SHA1() if p.hmac is None else _HASHES[p.hmac.id]
    return PBKDF2HMAC(kind, key_bytes, p.salt, p.iterations).derive(passphrase.encode())
