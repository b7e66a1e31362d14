"""An account's id with its private keys."""

import json
import logging
from collections.abc import Callable
from pathlib import Path
from typing import Any, Self, TypeVar

from .attempts import Attempts
from .encoding import FORMAT_VERSION, U8, U64, Hash, encode, from_hex
from .errors import Invalid, KeyFileError, require
from .files import read_json, write_file
from .hashing import digest
from .keyfiles import read_key
from .keys import Keys, Suite
from .owners import Owner
from .schemes import ED25519
from .signer import Signer, public_key, unsaved

T = TypeVar("T")

_log = logging.getLogger("keyturn")


class Wallet:
    """Holds any number of signers, since an account's id outlives its keys."""

    def __init__(self, *signers: Signer, account: bytes | None = None) -> None:
        """Without `account`, it is the one that the first signer's keys open."""
        require(bool(signers or account), "a wallet needs a signer")
        self.account = account or signers[0].keys.account_id
        self.directory: Path | None = None
        self._unwritten_attempts: dict[bytes, dict[bytes, int]] = {}
        self._first_keys = signers[0].keys if signers and account is None else None
        self._passphrase: str | None = None
        self._private_keys = {
            public_key(key): key for signer in signers for key in signer.private_keys
        }

    @classmethod
    def create(cls, directory: str | Path, suite: str, passphrase: str | None = None) -> Self:
        """Makes new keys in a new directory, as `keyturn account new` does."""
        if _key_files(directory) and not Path(directory, "account.json").exists():
            raise KeyFileError(f"{directory} already holds keys, perhaps of a node or a signer")
        signer = Signer.generate(suite)
        _write_wallet(Path(directory), signer.keys, signer, passphrase)
        return cls(signer)._stored_in(directory, passphrase)

    @classmethod
    def load(cls, directory: str | Path, passphrase: str | None = None) -> Self:
        """Reads a wallet that `create` or `keyturn account new` made."""
        remedy = "; restore it from the wallet's backup"
        keys = _read(Path(directory, "account.json"), "keyturn-account", _first_keys, remedy)
        try:
            signers = [Signer(read_key(key, passphrase)) for key in _key_files(directory)]
        except KeyFileError as error:
            raise KeyFileError(f"{error}. If it is damaged, restore it from a backup") from None
        wallet = cls(*signers, account=keys.account_id)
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

    def holds(self, keys: Owner) -> bool:
        return isinstance(keys, Keys) and all(key in self._private_keys for key in keys.keys)

    def signer(self, keys: Owner) -> Signer:
        """The signer for the account's present keys."""
        if not (isinstance(keys, Keys) and self.holds(keys)):
            problem = f"the wallet lacks the account's present {keys.suite} keys"
            self._require_no_token("this client cannot sign for it")
            if self.directory is not None:
                files = ", ".join(map(str, _key_files(self.directory))) or "no key file"
                problem += (
                    f". It has {files}. Load it again if another process has changed the keys, "
                    "or else restore keys/ from a backup made after the last rekey"
                )
            raise KeyFileError(problem)
        return Signer(*(self._private_keys[key] for key in keys.keys))

    def add(self, signer: Signer) -> None:
        """Takes more keys. A wallet with a directory first saves them, under its passphrase."""
        new = [key for key in signer.private_keys if public_key(key) not in self._private_keys]
        if self.directory is not None and new:
            self._require_no_token("it takes no key file")
            Signer(*new).save(self.directory / "keys", self._passphrase)
            _log.warning("back up %s now: no earlier backup has its new keys", self.directory)
        self._private_keys |= {public_key(key): key for key in new}

    def keep_opened(self, keys: Keys) -> None:
        """Saves another account's keys as the wallet `opened/ID`, if they are in no file yet."""
        if self.directory is not None and (private_keys := unsaved(keys)):
            self._require_no_token("it takes no key file")
            directory = self.directory / "opened" / keys.account_id.hex()
            _write_wallet(directory, keys, Signer(*private_keys), self._passphrase)
            _log.warning("back up %s now: it holds the only keys of a new account", directory)

    def attempts(self, network: bytes) -> Attempts:
        """The references that it has signed for the network."""
        directory = self.directory / "signed" / network.hex() if self.directory else None
        return Attempts(directory, self._unwritten_attempts.setdefault(network, {}))

    def _require_no_token(self, problem: str) -> None:
        if self.directory is not None and (self.directory / "token.json").exists():
            place = f"{self.directory} keeps its keys in a token"
            raise KeyFileError(f"{place}, so {problem}; use the command line for it")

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


def _key_files(directory: str | Path) -> list[Path]:
    return sorted(Path(directory, "keys").glob("*.key"))


def _first_keys(fields: Any) -> Keys:
    keys = Keys.from_json(fields["keys"])
    require(_hash(fields["id"]) == keys.account_id, "the id is not that of the keys")
    return keys


def _hash(text: object) -> bytes:
    return encode(from_hex(text), Hash)


def _read(file: Path, kind: str, take: Callable[[Any], T], remedy: str = "") -> T:
    def convert(fields: Any) -> T:
        require(fields["kind"] == kind, "it is of another kind")
        require(fields["format"] == FORMAT_VERSION, f"format {fields['format']!r} is unknown")
        return take(fields)

    try:
        return read_json(file, f"a {kind} file", convert)
    except Invalid as error:
        raise KeyFileError(f"{error}{remedy}") from error
