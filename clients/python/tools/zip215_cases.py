"""Ed25519 signatures and keys on which libraries disagree."""

from hashlib import sha512

from nacl import bindings as sodium

from keyturn.signer import Signer
from keyturn.tokens import TokenKey
from keyturn.zip215 import IDENTITY, ORDER

FIELD = 2**255 - 19
NO_POINT = (2).to_bytes(32, "little")
ORDER_8 = bytes.fromhex("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a")
# The point with y = 3, which is not of small order, under its second name.
UNREDUCED_KEY = (FIELD + 3).to_bytes(32, "little")


def edge_signatures(signer: Signer, message: bytes) -> list[tuple[str, bytes, bool]]:
    """Signatures by the signer's Ed25519 key, each with a name and ZIP-215's verdict."""
    key = signer.private_keys[0]
    assert not isinstance(key, TokenKey)
    expanded = sha512(key.private_bytes_raw()).digest()
    secret = int.from_bytes(expanded[:32], "little") & (2**254 - 8) | 2**254

    def sign(r: bytes, nonce: int = 0, add: int = 0) -> bytes:
        k = int.from_bytes(sha512(r + signer.keys.keys[0].key + message).digest(), "little")
        return r + ((nonce + k * secret) % ORDER + add).to_bytes(32, "little")

    seven = sodium.crypto_scalarmult_ed25519_base_noclamp((7).to_bytes(32, "little"))
    return [
        ("r-of-mixed-order", sign(sodium.crypto_core_ed25519_add(seven, ORDER_8), 7), True),
        ("r-of-small-order", sign(ORDER_8), True),
        ("r-is-identity", sign(IDENTITY), True),
        ("r-unreduced", sign((FIELD + 1).to_bytes(32, "little")), True),
        ("r-negative-zero", sign((1 + 2**255).to_bytes(32, "little")), True),
        ("r-no-point", sign(NO_POINT), False),
        ("s-unreduced", sign(seven, 7, add=ORDER), False),
        ("s-off-by-one", sign(seven, 7, add=1), False),
    ]


def edge_keys(honest: bytes) -> list[tuple[str, bytes, bool]]:
    """Keys, each with a name and whether it is acceptable."""
    return [
        ("mixed-order", sodium.crypto_core_ed25519_add(honest, ORDER_8), True),
        ("small-order", ORDER_8, False),
        ("identity", IDENTITY, False),
        ("unreduced", UNREDUCED_KEY, False),
        ("no-point", NO_POINT, False),
        ("short", honest[:31], False),
    ]
