"""An account's id with its private keys."""

import json
from collections.abc import Callable
from pathlib import Path
from typing import Any, Self, TypeVar

from .encoding import FORMAT_VERSION, U8, U64, Hash, encode, from_hex
from .errors import Invalid, KeyFileError, require
from .files import read_json, write_file
from .hashing import digest
from .keyfiles import read_key
from .keys import Keys, Suite
from .schemes import ED25519
from .signer import Signer, public_key, unsaved

T = TypeVar("T")


class Wallet:
    """Holds any number of signers, since an account's id outlives its keys."""

    def __init__(self, *signers: Signer, account: bytes | None = None) -> None:
        """Without `account`, it is the one that the first signer's keys open."""
        require(bool(signers or account), "a wallet needs a signer")
        self.account = account or signers[0].keys.account_id
        self.directory: Path | None = None
        self._first_keys = signers[0].keys if signers and account is None else None
        self._passphrase: str | None = None
        self._private_keys = {
            public_key(key): key for signer in signers for key in signer.private_keys
        }

    @classmethod
    def create(cls, directory: str | Path, suite: str, passphrase: str | None = None) -> Self:
        """Makes new keys in a new directory, as `keyturn account new` does."""
        signer = Signer.generate(suite)
        _write_wallet(Path(directory), signer.keys, signer, passphrase)
        return cls(signer)._stored_in(directory, passphrase)

    @classmethod
    def load(cls, directory: str | Path, passphrase: str | None = None) -> Self:
        """Reads a wallet that `create` or `keyturn account new` made."""
        account, keys = _read(
            Path(directory, "account.json"),
            "keyturn-account",
            lambda fields: (_hash(fields["id"]), Keys.from_json(fields["keys"])),
        )
        files = Path(directory, "keys").glob("*.key")
        wallet = cls(*(Signer(read_key(key, passphrase)) for key in files), account=account)
        wallet._first_keys = keys
        return wallet._stored_in(directory, passphrase)

    @classmethod
    def load_test(cls, directory: str | Path, index: int) -> Self:
        """The funded account `test:index` of the test network in `directory`."""
        file = Path(directory, "test-accounts.json")
        seed = _read(file, "keyturn-test-accounts", lambda fields: _hash(fields["seed"]))
        path = seed + encode(index, U64) + encode(Suite((ED25519.id,))) + encode(ED25519.id, U8)
        return cls(Signer(ED25519.from_seed(digest("test-key", path))))

    @property
    def keys(self) -> Keys:
        """The public keys that open the account."""
        if self._first_keys is None or self._first_keys.account_id != self.account:
            raise KeyFileError("the wallet does not know the keys that open its account")
        return self._first_keys

    def holds(self, keys: Keys) -> bool:
        return all(key in self._private_keys for key in keys.keys)

    def signer(self, keys: Keys) -> Signer:
        """The signer for the account's present keys."""
        if not self.holds(keys):
            raise KeyFileError(f"the wallet lacks the account's present {keys.suite} keys")
        return Signer(*(self._private_keys[key] for key in keys.keys))

    def add(self, signer: Signer) -> None:
        """Takes more keys. A wallet with a directory first saves them, under its passphrase."""
        new = [key for key in signer.private_keys if public_key(key) not in self._private_keys]
        if self.directory is not None:
            Signer(*new).save(self.directory / "keys", self._passphrase)
        self._private_keys |= {public_key(key): key for key in new}

    def keep_opened(self, keys: Keys) -> None:
        """Saves another account's keys as the wallet `opened/ID`, if they are in no file yet."""
        if self.directory is not None and (private_keys := unsaved(keys)):
            directory = self.directory / "opened" / keys.account_id.hex()
            _write_wallet(directory, keys, Signer(*private_keys), self._passphrase)

    def _stored_in(self, directory: str | Path, passphrase: str | None) -> Self:
        self.directory, self._passphrase = Path(directory).absolute(), passphrase
        return self


def _write_wallet(directory: Path, keys: Keys, signer: Signer, passphrase: str | None) -> None:
    file = directory / "account.json"
    if file.exists():
        raise KeyFileError(f"{directory} is a wallet already")
    # The keys go first, since whoever has the public file can fund the account.
    signer.save(directory / "keys", passphrase)
    fields = {
        "kind": "keyturn-account",
        "format": FORMAT_VERSION,
        "id": keys.account_id.hex(),
        "keys": keys.to_json(),
    }
    try:
        write_file(file, f"{json.dumps(fields, indent=2)}\n".encode(), replace=False)
    except OSError as error:
        raise KeyFileError(f"cannot write {file}: {error.strerror}") from error


def _hash(text: object) -> bytes:
    return encode(from_hex(text), Hash)


def _read(file: Path, kind: str, take: Callable[[Any], T]) -> T:
    def convert(fields: Any) -> T:
        require(fields["kind"] == kind, "it is of another kind")
        require(fields["format"] == FORMAT_VERSION, f"format {fields['format']!r} is unknown")
        return take(fields)

    try:
        return read_json(file, f"a {kind} file", convert)
    except Invalid as error:
        raise KeyFileError(str(error)) from error
