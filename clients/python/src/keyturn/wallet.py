"""An account's id with its private keys."""

from pathlib import Path
from typing import Any, Self

from .encoding import FORMAT_VERSION, U8, U64, Hash, encode, from_hex
from .errors import Invalid, KeyFileError, require
from .files import read_json
from .hashing import digest
from .keys import Keys, Suite
from .schemes import ED25519
from .signer import Signer, public_key, read_key


class Wallet:
    """Holds any number of signers, since an account's id outlives its keys."""

    def __init__(self, *signers: Signer, account: bytes | None = None) -> None:
        """Without `account`, it is the one that the first signer's keys open."""
        require(bool(signers or account), "a wallet needs a signer")
        self.account = account or signers[0].keys.account_id
        self._private_keys = {
            public_key(key): key for signer in signers for key in signer.private_keys
        }

    @classmethod
    def load(cls, directory: str | Path, passphrase: str | None = None) -> Self:
        """Reads a wallet that `keyturn account new` made."""
        account = _read_hash(Path(directory, "account.json"), "keyturn-account", "id")
        files = Path(directory, "keys").glob("*.key")
        return cls(*(Signer(read_key(key, passphrase)) for key in files), account=account)

    @classmethod
    def load_test(cls, directory: str | Path, index: int) -> Self:
        """The funded account `test:index` of the test network in `directory`."""
        seed = _read_hash(Path(directory, "test-accounts.json"), "keyturn-test-accounts", "seed")
        path = seed + encode(index, U64) + encode(Suite((ED25519.id,))) + encode(ED25519.id, U8)
        return cls(Signer(ED25519.from_seed(digest("test-key", path))))

    def signer(self, keys: Keys) -> Signer:
        """The signer for the account's present keys."""
        if not all(key in self._private_keys for key in keys.keys):
            raise KeyFileError(f"the wallet lacks the account's present {keys.suite} keys")
        return Signer(*(self._private_keys[key] for key in keys.keys))


def _read_hash(file: Path, kind: str, name: str) -> bytes:
    def convert(fields: Any) -> bytes:
        require(fields["kind"] == kind, "it is of another kind")
        require(fields["format"] == FORMAT_VERSION, f"format {fields['format']!r} is unknown")
        return encode(from_hex(fields[name]), Hash)

    try:
        return read_json(file, f"a {kind} file", convert)
    except Invalid as error:
        raise KeyFileError(str(error)) from error
