"""An account's id with its private keys."""

import json
from pathlib import Path
from typing import Self

from .encoding import FORMAT_VERSION
from .errors import KeyFileError
from .keys import Keys
from .signer import Signer, public_key, read_key


class Wallet:
    """Holds any number of signers, since an account's id outlives its keys."""

    def __init__(self, *signers: Signer, account: bytes | None = None) -> None:
        """Without `account`, it is the one that the first signer's keys open."""
        self.account = account or signers[0].keys.account_id
        self._private_keys = {
            public_key(key): key for signer in signers for key in signer.private_keys
        }

    @classmethod
    def load(cls, directory: str | Path, passphrase: str | None = None) -> Self:
        """Reads a wallet that `keyturn account new` made."""
        file = Path(directory, "account.json")
        try:
            public = json.loads(file.read_bytes())
            if (public["kind"], public["format"]) != ("keyturn-account", FORMAT_VERSION):
                raise KeyFileError(f"{file} is not an account file of format {FORMAT_VERSION}")
            account = bytes.fromhex(public["id"])
        except (OSError, ValueError, KeyError, TypeError) as error:
            raise KeyFileError(f"cannot read the account file {file}: {error!r}") from error
        files = Path(directory, "keys").glob("*.key")
        return cls(*(Signer(read_key(key, passphrase)) for key in files), account=account)

    def signer(self, keys: Keys) -> Signer:
        """The signer for the account's present keys."""
        if not all(key in self._private_keys for key in keys.keys):
            raise KeyFileError(f"the wallet lacks the account's present {keys.suite} keys")
        return Signer(*(self._private_keys[key] for key in keys.keys))
