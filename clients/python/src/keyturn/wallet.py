"""An account's id with its private keys."""

import json
import logging
from collections.abc import Callable, Iterable
from itertools import product
from pathlib import Path
from typing import Any, Self, TypeVar

from .encoding import FORMAT_VERSION, U8, U64, Hash, encode, from_hex
from .errors import Invalid, KeyFileError, TooFewSignatures, require
from .files import flag, make_directory, read_json, require_only, write_file
from .hashing import digest
from .keys import Keys, PublicKey, Suite
from .owners import NEWEST_VERSION, Identity, Joint, Owner, owner_from_json
from .prepared import Prepared
from .schemes import ED25519, find_scheme
from .signer import JointSigner, Signer, SigningKey, check_can_receive, public_key, unsaved
from .tokens import Token, TokenKey

T = TypeVar("T")

_log = logging.getLogger("keyturn")
# By these a node's home or a signer's directory is known, also if its keys are elsewhere.
_OTHERS_FILES = ("config.toml", "signer.json", "token.json", "signing.record", "fingerprints.json")
_REPLACED = "the wallet has made keys to replace its first ones; make a new wallet, and name that"
_NOT_PLAIN = (
    "is of a dated account or a further asset, which keys alone do not open; "
    "give Client.open its path"
)


class Wallet:
    """Holds any number of signers, since an account's id outlives its keys."""

    def __init__(self, *signers: Signer, account: bytes | None = None) -> None:
        """Without `account`, it is the one that the first signer's keys open."""
        require(bool(signers or account), "a wallet needs a signer")
        self.account = account or signers[0].keys.account_id
        self.directory: Path | None = None
        self._token: Token | None = None
        self.first_keys: Owner | None = signers[0].keys if signers and account is None else None
        self._has_added_keys = False
        self._prepared: Prepared | None = None
        for signer in signers:
            signer.is_new = False
        self._passphrase: str | None = None
        self._private_keys = {
            public_key(key): key for signer in signers for key in signer.private_keys
        }

    @classmethod
    def create(
        cls,
        directory: str | Path,
        suite: str,
        passphrase: str | None = None,
        *,
        dated: bool = False,
        asset: str | None = None,
    ) -> Self:
        """Makes new keys in a new directory, as `keyturn account new` does."""
        _require_no_keys(directory)
        signer = Signer.generate(suite)
        identity = Identity(signer.keys, dated, asset)
        wallet = cls(signer, account=identity.account)
        _write_wallet(Path(directory), identity, signer, passphrase)
        wallet.first_keys = signer.keys
        return wallet._stored_in(directory, passphrase)

    @classmethod
    def create_joint(
        cls,
        directory: str | Path,
        threshold: int,
        holders: Iterable[Owner],
        *,
        dated: bool = False,
        asset: str | None = None,
    ) -> Self:
        """A wallet with no keys, for an account of any `threshold` of the holders."""
        _require_no_keys(directory)
        check_can_receive(joint := Joint.of(threshold, holders), NEWEST_VERSION)
        _write_wallet(Path(directory), Identity(joint, dated, asset))
        return cls.load(directory)

    @staticmethod
    def read_keys(path: str | Path) -> Owner:
        """The public keys in an `account.json`, or in that of a wallet, to give them an account.

        They are the wallet's first keys, so a wallet that has made later ones is refused.
        """
        keys, dated, asset = read_account_file(path)
        if dated or asset:
            raise KeyFileError(f"{path} {_NOT_PLAIN}")
        return keys

    @classmethod
    def load(cls, directory: str | Path, passphrase: str | None = None) -> Self:
        """Reads what `create` or `keyturn account new` made. For a token, `passphrase` is the PIN."""
        identity = _read_keys(Path(directory, "account.json"))
        wallet = cls(*_stored_signers(directory, passphrase), account=identity.account)
        wallet.first_keys = identity.keys
        return wallet._stored_in(directory, passphrase)

    @classmethod
    def load_test(cls, directory: str | Path, index: int) -> Self:
        """The funded account `test:index` of the test network in `directory`."""
        file = Path(directory, "test-accounts.json")
        seed = _read(file, "keyturn-test-accounts", lambda fields: _hash(fields["seed"]))
        path = seed + encode(index, U64) + encode(Suite((ED25519.id,))) + encode(ED25519.id, U8)
        return cls(Signer(ED25519.from_seed(digest("test-key", path))))

    @property
    def keys(self) -> Owner:
        """The public keys that open the account. As `read_keys`, it refuses replaced ones."""
        if self.directory and self.first_keys and self.first_keys.account_id != self.account:
            raise KeyFileError(f"the wallet {_NOT_PLAIN}")
        if self.first_keys is None or self.first_keys.account_id != self.account:
            raise KeyFileError("the wallet does not know the keys that open its account")
        if self._has_added_keys or self._has_replaced(self.first_keys):
            raise KeyFileError(f"{_REPLACED}. Client.account has the account's present keys")
        return self.first_keys

    def require_unreplaced_in(self, new: Owner) -> None:
        """Refuses to give `new` an account if that has first keys which the wallet has replaced."""
        if self.first_keys in new.holders and self._has_replaced(self.first_keys):
            raise KeyFileError(_REPLACED)

    def holds(self, owner: Owner) -> bool:
        """Whether it can sign for `owner` alone."""
        if isinstance(owner, Keys):
            return self._has(owner)
        return len(self.holders_among(owner)) >= owner.threshold

    def holders_among(self, owner: Owner) -> list[int]:
        """The numbers of the holders for whom it signs a draft."""

        def held() -> list[int]:
            own = {public for public, key in self._private_keys.items() if self._owns(key)}
            return [n for n, holder in enumerate(owner.holders) if own >= set(holder.keys)]

        if not held():
            self._list_token()
        return held()

    def signer(self, keys: Owner) -> Signer:
        """The signer for the present keys of an account with one holder, or for one holder."""
        if isinstance(keys, Joint):
            raise TooFewSignatures("the account is a joint one; let its holders sign a draft")
        if not self.holds(keys):
            problem = f"the wallet lacks the account's present {keys.suite} keys"
            if self._token is not None:
                problem += ": its token does not hold them"
            elif self.directory is not None:
                files = ", ".join(map(str, _key_files(self.directory))) or "no key file"
                problem += (
                    f". It has {files}. Load it again if another process has changed the keys, "
                    "or else restore keys/ from a backup made after the last rekey"
                )
            raise KeyFileError(problem)
        return Signer(*(self._private_keys[key] for key in keys.keys))

    def signer_for(self, owner: Owner) -> Signer | JointSigner:
        """As `signer`, and also for a joint account of which it has enough holders."""
        if not isinstance(owner, Joint):
            return self.signer(owner)
        holders = (owner.holders[number] for number in self.holders_among(owner))
        return JointSigner(owner, *map(self.signer, holders))

    def each_signer(self) -> list[Signer]:
        """One for each of its keys, from the oldest."""
        self._list_token()
        return [Signer(key) for key in list(self._private_keys.values())]

    def add(self, signer: Signer) -> None:
        """Takes more keys. A wallet with a directory first saves them, under its passphrase."""
        taken = {public_key(key): key for key in signer.private_keys}
        is_added, note = not taken.keys() <= self._private_keys.keys(), None
        # Keys from a file may be ones that the account has had before.
        if is_added and (signer.is_new or unsaved(signer.keys)):
            older = tuple(key.fingerprint for key in self._private_keys)
            note = Prepared(signer.keys.fingerprint, older)
        if self.directory is not None:
            self._store(self.directory, taken, is_added, note)
        self._private_keys |= taken
        self._prepared = note or self._prepared
        self._has_added_keys |= is_added
        signer.is_new = False

    def knows_as_newer(self, new: Owner, present: Owner) -> bool:
        """Whether it can tell that the account has not had `new` before its `present` keys."""
        if present in (new, self.first_keys) or present.account_id == self.account:
            return True
        notes = (self._prepared, Prepared.read(self.directory) if self.directory else None)
        own = {
            key.fingerprint
            for it in present.holders
            for key in it.keys
            if key in self._private_keys
        }
        return any(it and it.keys == new.fingerprint and own <= {*it.older} for it in notes)

    def prepared(self, fingerprint: bytes) -> Signer:
        """The keys with this `keys.fingerprint`, which `add` has saved for a later `Client.rekey`."""
        self._list_token()
        choices: dict[int, list[SigningKey | None]] = {}
        for public, key in self._private_keys.items():
            choices.setdefault(public.scheme, [None]).append(key)
        for chosen in product(*choices.values()):
            keys = [key for key in chosen if key is not None]
            if keys and (signer := Signer(*keys)).keys.fingerprint == fingerprint:
                return signer
        raise KeyFileError(f"the wallet lacks the keys {fingerprint.hex()}")

    def keep_opened(self, keys: Owner) -> None:
        """Saves another account's keys as the wallet `opened/ID`, if they are in no file yet."""
        if self.directory is not None and isinstance(keys, Keys) and (private := unsaved(keys)):
            self._require_no_token()
            self._require_no_stray_passphrase(self.directory)
            directory = self.directory / "opened" / keys.account_id.hex()
            _write_wallet(directory, Identity(keys), Signer(*private), self._passphrase)
            _log.warning("back up %s now: it holds the only keys of a new account", directory)

    def _store(
        self,
        directory: Path,
        keys: dict[PublicKey, SigningKey],
        is_added: bool,
        note: Prepared | None,
    ) -> None:
        """It goes by what is stored now, since a file may have gone since the wallet was loaded."""
        if self._token is not None:
            stored = {it.public for it in self._token.find_keys()}
        else:
            stored = {it.keys.keys[0] for it in _stored_signers(directory, self._passphrase)}
        if not (lacking := [key for public, key in keys.items() if public not in stored]):
            return
        self._require_no_token()
        self._require_no_stray_passphrase(directory)
        Signer(*lacking).save(directory / "keys", self._passphrase)
        _log.warning("back up %s now: no earlier backup has its new keys", directory)
        if is_added:
            try:
                _mark_as_replaced(directory / "account.json")
                if note is not None:
                    note.write(directory)
            except OSError as error:
                raise KeyFileError(f"cannot write in {directory}: {error.strerror}") from error

    def _has_replaced(self, first: Owner) -> bool:
        return self.directory is not None and _has_later_keys(self.directory, first)

    def _has(self, keys: Keys) -> bool:
        if not self._private_keys.keys() >= set(keys.keys):
            self._list_token()
        return self._private_keys.keys() >= set(keys.keys)

    def _list_token(self) -> None:
        """Another process may have made keys in the token since they were last listed."""
        if self._token is not None:
            self._private_keys = {it.public: it for it in self._token.find_keys()}

    def _owns(self, key: object) -> bool:
        """A key that release 0.2 put in a token may be another holder's."""
        if not isinstance(key, TokenKey) or key.has_known_owner:
            return True
        return isinstance(self.first_keys, Keys) and key.public in self.first_keys.keys

    def _require_no_token(self) -> None:
        if self._token is not None:
            place = f"{self.directory} keeps its keys in a token"
            raise KeyFileError(f"{place}, so it takes no key file; use the command line for it")

    def _require_no_stray_passphrase(self, directory: Path) -> None:
        """One that has opened no key may be meant for something else, and be lost with the account."""
        files = _key_files(directory)
        if self._passphrase and files and all(map(_is_in_the_clear, files)):
            raise KeyFileError(
                f"{directory} was loaded with a passphrase, but its keys are not under it. Load it "
                "with none, or first encrypt them with `keyturn key encrypt`"
            )

    def _stored_in(self, directory: str | Path, passphrase: str | None) -> Self:
        self.directory, self._passphrase = Path(directory).absolute(), passphrase
        self._token = Token.of_wallet(self.directory, passphrase)
        return self


def read_account_file(path: str | Path) -> Identity:
    """That of an `account.json` or a wallet."""
    file = Path(path, "account.json") if Path(path).is_dir() else Path(path)
    identity, real = _read_keys(file), file.resolve()
    is_in_wallet = real.name == "account.json"
    if _is_marked(file) or (is_in_wallet and _has_later_keys(real.parent, identity.keys)):
        raise KeyFileError(f"{file}: {_REPLACED}")
    return identity


def _require_no_keys(directory: str | Path) -> None:
    is_used = _key_files(directory) or any(Path(directory, it).exists() for it in _OTHERS_FILES)
    if is_used and not Path(directory, "account.json").exists():
        raise KeyFileError(f"{directory} already holds keys, perhaps of a node or a signer")


def _write_wallet(
    directory: Path, identity: Identity, signer: Signer | None = None, passphrase: str | None = None
) -> None:
    file = directory / "account.json"
    if file.exists():
        raise KeyFileError(f"{directory} is a wallet already")
    # The keys go first, since whoever has the public file can fund the account.
    if signer is not None:
        signer.save(directory / "keys", passphrase)
    fields = {
        "kind": "keyturn-account",
        "format": FORMAT_VERSION,
        "id": identity.account.hex(),
        "keys": identity.keys.to_json(),
        **({"dated": True} if identity.dated else {}),
        **({"asset": identity.asset} if identity.asset else {}),
    }
    try:
        make_directory(directory)
        write_file(file, f"{json.dumps(fields, indent=2)}\n".encode(), replace=False)
    except OSError as error:
        raise KeyFileError(f"cannot write {file}: {error.strerror}") from error


def _has_later_keys(directory: Path, first: Owner) -> bool:
    """The command line leaves the file `rekeyed`, since a token's keys have no files."""
    if not isinstance(first, Keys):
        return False
    names = {f"{find_scheme(scheme).name}.0.key" for scheme in first.schemes}
    is_marked = (directory / "rekeyed").exists() or _is_marked(directory / "account.json")
    return is_marked or any(key.name not in names for key in _key_files(directory))


def _is_marked(file: Path) -> bool:
    return _read(file, "keyturn-account", lambda fields: flag(fields, "replaced"))


def _mark_as_replaced(file: Path) -> None:
    """Copies of the file then show it on other networks too, where no chain does."""
    fields = _read(file, "keyturn-account", dict)
    if isinstance(_first_keys(fields).keys, Keys) and not flag(fields, "replaced"):
        text = json.dumps(fields | {"replaced": True}, indent=2)
        write_file(file, f"{text}\n".encode(), mode=file.stat().st_mode)


def _stored_signers(directory: str | Path, passphrase: str | None) -> list[Signer]:
    try:
        return [Signer.load(key, passphrase=passphrase) for key in _key_files(directory)]
    except KeyFileError as error:
        raise KeyFileError(f"{error}. If it is damaged, restore it from a backup") from None


def _is_in_the_clear(key: Path) -> bool:
    try:
        Signer.load(key)
    except KeyFileError:
        return False
    return True


def _key_files(directory: str | Path) -> list[Path]:
    return sorted(Path(directory, "keys").glob("*.key"))


def _read_keys(file: Path) -> Identity:
    return _read(file, "keyturn-account", _first_keys, "; restore it from the wallet's backup")


def _first_keys(fields: Any) -> Identity:
    require_only(fields, "kind", "format", "id", "keys", "dated", "asset", "replaced")
    keys = owner_from_json(fields["keys"])
    identity = Identity(keys, flag(fields, "dated"), fields.get("asset"))
    require(_hash(fields["id"]) == identity.account, "the id is not that of the keys")
    return identity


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


def account_of(sender: Wallet | bytes) -> bytes:
    return encode(sender.account if isinstance(sender, Wallet) else sender, Hash)
