"""SLH-DSA (FIPS 205) from `pqcrypto`, with the methods that `cryptography` gives its keys."""

from dataclasses import dataclass
from typing import Any, ClassVar, Self

from pqcrypto import InvalidSignatureError
from pqcrypto.sign import slh_dsa_sha2_128f, slh_dsa_sha2_128s

from .errors import require

PUBLIC_BYTES, PRIVATE_BYTES = 32, 64


@dataclass(frozen=True)
class SlhDsaPublicKey:
    raw: bytes

    def public_bytes_raw(self) -> bytes:
        return self.raw


class SlhDsaPrivateKey:
    """The standard's `SK.seed`, `SK.prf`, `PK.seed` and `PK.root`."""

    _library: ClassVar[Any]

    def __init__(self, raw: bytes) -> None:
        self._raw = raw

    @classmethod
    def generate(cls) -> Self:
        return cls(bytes(cls._library.keygen()[1]))

    @classmethod
    def from_private_bytes(cls, raw: bytes) -> Self:
        """Signs once, since the library has no other way to show that the seeds give the root."""
        require(len(raw) == PRIVATE_BYTES, f"an SLH-DSA private key has {PRIVATE_BYTES} bytes")
        key = cls(raw)
        is_whole = cls.verify(key.public_key().raw, b"", key.sign(b""))
        require(is_whole, "its public key is not that of its private key")
        return key

    @classmethod
    def verify(cls, key: bytes, message: bytes, signature: bytes) -> bool:
        try:
            cls._library.verify(key, message, signature)
        except (InvalidSignatureError, ValueError):
            return False
        return True

    def private_bytes_raw(self) -> bytes:
        return self._raw

    def public_key(self) -> SlhDsaPublicKey:
        return SlhDsaPublicKey(self._raw[-PUBLIC_BYTES:])

    def sign(self, message: bytes) -> bytes:
        return bytes(self._library.sign(self._raw, message))


class FastKey(SlhDsaPrivateKey):
    _library = slh_dsa_sha2_128f


class SmallKey(SlhDsaPrivateKey):
    _library = slh_dsa_sha2_128s
