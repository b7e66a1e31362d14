"""Ed25519 with exactly the verdicts of ZIP-215, from libsodium's group operations.

The verifiers of OpenSSL and libsodium leave out the cofactor and refuse some encodings, so they
would refuse certificates that the network accepts. libsodium's point addition, however, takes
every encoding of a curve point and returns the canonical one. Three doublings bring a point into
the prime-order subgroup, where its multiplication works too. All inputs here are public.
"""

from functools import lru_cache
from hashlib import sha512

from nacl import bindings as sodium
from nacl.exceptions import CryptoError

ORDER = 2**252 + 27742317777372353535851937790883648493
IDENTITY = (1).to_bytes(32, "little")
_BASE = sodium.crypto_scalarmult_ed25519_base_noclamp((1).to_bytes(32, "little"))
# Each committee has nearly all the keys of the one before.
_KEPT_KEYS = 2048


def verify(key: bytes, message: bytes, signature: bytes) -> bool:
    """Whether [8S]B = [8]R + [k][8]A."""
    if len(key) != 32 or len(signature) != 64:
        return False
    r, s = signature[:32], int.from_bytes(signature[32:], "little")
    eight_a, eight_r = _times_eight(key), _times_eight(r)
    if s >= ORDER or eight_a is None or eight_r is None:
        return False
    k = int.from_bytes(sha512(r + key + message).digest(), "little")
    return _multiply(8 * s, _BASE) == sodium.crypto_core_ed25519_add(eight_r, _multiply(k, eight_a))


@lru_cache(_KEPT_KEYS)
def is_acceptable(key: bytes) -> bool:
    """Whether 32 bytes are the canonical encoding of a point that is not of small order."""
    if _times_eight(key) in (None, IDENTITY):
        return False
    return sodium.crypto_core_ed25519_add(key, IDENTITY) == key


def _times_eight(point: bytes) -> bytes | None:
    """None for bytes that are no point of the curve."""
    try:
        for _ in range(3):
            point = sodium.crypto_core_ed25519_add(point, point)
    except CryptoError:
        return None
    return point


def _multiply(scalar: int, point: bytes) -> bytes:
    """A multiple of a point of the prime-order subgroup."""
    scalar %= ORDER
    # libsodium refuses to return the identity, which arises in just these cases.
    if scalar == 0 or point == IDENTITY:
        return IDENTITY
    return sodium.crypto_scalarmult_ed25519_noclamp(scalar.to_bytes(32, "little"), point)
