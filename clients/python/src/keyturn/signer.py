"""Private keys, from PKCS#8 files or new."""

import os
import secrets
from pathlib import Path
from typing import Self

from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization

from .errors import Invalid, KeyFileError
from .keys import Keys, PublicKey, Suite
from .schemes import SCHEMES, PrivateKey, find_scheme


class Signer:
    """One private key for each scheme of a suite."""

    def __init__(self, *private_keys: PrivateKey) -> None:
        pairs = sorted(((public_key(key), key) for key in private_keys), key=lambda p: p[0].scheme)
        self.keys = Keys(tuple(public for public, _ in pairs))
        self.private_keys = [private for _, private in pairs]

    @classmethod
    def generate(cls, suite: str) -> Self:
        """New keys, in memory only. `keyturn account new` makes a wallet on disk."""
        schemes = map(find_scheme, Suite.parse(suite).schemes)
        return cls(*(scheme.from_seed(secrets.token_bytes(32)) for scheme in schemes))

    @classmethod
    def load(cls, *files: str | Path, passphrase: str | None = None) -> Self:
        """Reads one PKCS#8 file for each scheme."""
        return cls(*(read_key(Path(file), passphrase) for file in files))

    def sign(self, network: bytes, name: str, encoded: bytes) -> bytes:
        message = self.keys.message(network, name, encoded)
        return b"".join(key.sign(message) for key in self.private_keys)


def public_key(key: PrivateKey) -> PublicKey:
    for scheme in SCHEMES:
        if isinstance(key, scheme.private_type):
            return PublicKey(scheme.id, key.public_key().public_bytes_raw())
    raise Invalid(f"{type(key).__name__} is no private key of a Keyturn scheme")


def read_key(file: Path, passphrase: str | None) -> PrivateKey:
    try:
        if os.name == "posix" and file.stat().st_mode & 0o077:
            raise KeyFileError(f"{file} is open to other users; give it mode 600")
        pem = file.read_bytes()
        # A wallet may mix plain and encrypted files, and the library refuses a needless password.
        password = passphrase.encode() if passphrase and b"ENCRYPTED PRIVATE KEY" in pem else None
        key = serialization.load_pem_private_key(pem, password)
    except (OSError, TypeError, ValueError, UnsupportedAlgorithm) as error:
        raise KeyFileError(f"cannot read the key {file}: {error}") from error
    if not isinstance(key, PrivateKey):
        raise KeyFileError(f"{file} holds a key of no Keyturn scheme")
    return key
