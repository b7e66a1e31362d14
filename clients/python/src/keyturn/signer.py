"""Private keys, from PKCS#8 files or new."""

from itertools import count
from pathlib import Path
from typing import Self

from .errors import Invalid, KeyFileError, TooFewSignatures, require
from .files import make_directory
from .keyfiles import check_passphrase, read_key, require_usable, write_key
from .keys import UNSAVED, Keys, PublicKey, Suite
from .owners import Joint, Owner, digest_statement, join_parts
from .schemes import SCHEMES, PrivateKey, find_scheme
from .tokens import TokenKey

SigningKey = PrivateKey | TokenKey


class Signer:
    """One private key for each scheme of a suite."""

    def __init__(self, *private_keys: SigningKey) -> None:
        pairs = sorted(((public_key(key), key) for key in private_keys), key=lambda p: p[0].scheme)
        self.keys = Keys(tuple(public for public, _ in pairs))
        self.private_keys = [private for _, private in pairs]
        self.is_new = False
        """Whether `generate` has made it, and no wallet has taken it yet."""

    @classmethod
    def generate(cls, suite: str) -> Self:
        """New keys. No client gives them an account before they are saved."""
        schemes = map(find_scheme, Suite.parse(suite).schemes)
        signer = cls(*(scheme.private_type.generate() for scheme in schemes))
        UNSAVED.update(zip(signer.keys.keys, signer.private_keys, strict=True))
        signer.is_new = True
        return signer

    @classmethod
    def load(cls, *files: str | Path, passphrase: str | None = None) -> Self:
        """Reads one PKCS#8 file for each scheme."""
        return cls(*(read_key(Path(file), passphrase) for file in files))._as_saved()

    def save(self, directory: str | Path, passphrase: str | None = None) -> list[Path]:
        """Writes each key to a new file `SCHEME.N.key`, and returns once all are on disk."""
        require_usable(passphrase)
        try:
            make_directory(Path(directory))
            check_passphrase(Path(directory), passphrase)
            files = [_save_key(Path(directory), key, passphrase) for key in self.private_keys]
        except OSError as error:
            raise KeyFileError(f"cannot save keys in {directory}: {error.strerror}") from error
        self._as_saved()
        return files

    def _as_saved(self) -> Self:
        for key in self.keys.keys:
            UNSAVED.pop(key, None)
        return self

    def sign(self, network: bytes, name: str, encoded: bytes) -> bytes:
        message = self.keys.message(network, name, encoded)
        return b"".join(key.sign(message) for key in self.private_keys)


class JointSigner:
    """Signs for a joint account in one step, with enough of its holders' signers at hand."""

    def __init__(self, keys: Joint, *holders: Signer) -> None:
        self.keys = keys
        own = {holder.keys: holder for holder in holders}
        self._holders = {n: own[it] for n, it in enumerate(keys.holders) if it in own}
        if len(self._holders) < keys.threshold:
            raise TooFewSignatures(
                f"the account takes {keys.threshold} of its holders, and the keys of "
                f"{len(self._holders)} are at hand; let them sign a draft from Client.draft"
            )

    def sign(self, network: bytes, name: str, encoded: bytes) -> bytes:
        statement = digest_statement(self.keys, name, encoded)
        holders = list(self._holders.items())[: self.keys.threshold]
        return join_parts(
            self.keys, {n: it.sign(network, "digest", statement) for n, it in holders}
        )


def public_key(key: SigningKey) -> PublicKey:
    if isinstance(key, TokenKey):
        return key.public
    for scheme in SCHEMES:
        if isinstance(key, scheme.private_type):
            return PublicKey(scheme.id, key.public_key().public_bytes_raw())
    raise Invalid(f"{type(key).__name__} is no private key of a Keyturn scheme")


def unsaved(owner: Owner) -> list[SigningKey]:
    """The private halves of those keys that exist only in this process's memory."""
    keys = (key for holder in owner.holders for key in holder.keys)
    return [private for key in keys if (private := UNSAVED.get(key)) is not None]


def check_can_receive(owner: Owner, version: int) -> None:
    """Refuses keys under which an account would be lost or open to anyone, or that `version` rejects."""
    keys = [key for holder in owner.holders for key in holder.keys]
    require(bool(keys), "an account needs a key")
    if isinstance(owner, Joint):
        owner.check_size(version)
    for key in keys:
        name = find_scheme(key.scheme).name
        require(key.is_sound(), f"the {name} key is malformed, or anyone can sign for it")
    if any(key in UNSAVED for key in keys):
        raise KeyFileError(
            "the new keys are in no file, so the account would be lost with this process; "
            "make them with Wallet.create, or call signer.save first"
        )


def _save_key(directory: Path, key: SigningKey, passphrase: str | None) -> Path:
    if isinstance(key, TokenKey):
        raise KeyFileError(f"the key {key.label} is in a token, and cannot be saved")
    name = find_scheme(public_key(key).scheme).name
    files = (directory / f"{name}.{number}.key" for number in count())
    while True:
        file = next(file for file in files if not file.exists())
        try:
            write_key(file, key, passphrase)
        except FileExistsError:
            continue
        return file
