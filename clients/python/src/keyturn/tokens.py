"""Private keys that `keyturn account new --pkcs11` has made in a PKCS#11 token."""

import os
import re
from collections.abc import Callable
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeVar

from . import forks
from .encoding import from_hex
from .errors import Invalid, KeyFileError, require
from .files import locked_here, read_json
from .keys import PublicKey
from .schemes import ED25519, SCHEMES, find_scheme, scheme_named

if TYPE_CHECKING:
    import pkcs11

T = TypeVar("T")

FILE_NAME = "token.json"
_FORMAT = 2
# Tokens from before PKCS#11 3.1 wrap an Ed25519 point in two bytes of DER.
_NO_PROCESS = 0
_POINT_BYTES = 32


class _Sessions:
    """A login holds for a whole process, so its wallets share one session with each token."""

    def __init__(self) -> None:
        self.started_in: dict[str, int] = {}
        """By module, the process that has initialized it."""
        forks.register(self)

    def renew(self) -> None:
        self.open: dict[tuple[str, str], tuple[str, pkcs11.Session]] = {}
        """By module and label, the PIN and the session."""


_sessions, _library = _Sessions(), forks.Gate("the token's library")


class Token:
    """The keys that one wallet has in a token. It logs in when they are first needed."""

    def __init__(
        self, module: str, label: str, prefixes: list[str], pin: str | None, refusal_note: Path
    ) -> None:
        self._module, self._label, self._pin = module, label, pin
        self._refusal_note = refusal_note
        names = "|".join(scheme.name for scheme in SCHEMES)
        self._own = re.compile(f"(?:{'|'.join(prefixes)})({names})\\.[0-9]+")
        self._has_refused = False

    @staticmethod
    def of_wallet(directory: Path, pin: str | None) -> "Token | None":
        def convert(fields: Any) -> Token:
            keys, prefixes = fields.get("keys"), []
            if keys is not None:
                require(keys["format"] == _FORMAT, f"format {keys['format']!r} is unknown")
                prefixes.append(f"keyturn/{from_hex(keys['owner']).hex()}/")
            if keys is None or keys["uses_unowned"]:
                prefixes.append("keyturn/")
            return Token(os.fspath(fields["module"]), fields["label"], prefixes, pin, note)

        file, note = directory / FILE_NAME, directory / "pin-refused"
        try:
            return read_json(file, "a token's settings", convert) if os.path.lexists(file) else None
        except Invalid as error:
            raise KeyFileError(f"{error}; restore it from the wallet's backup") from error

    def find_keys(self) -> list["TokenKey"]:
        def find(session: "pkcs11.Session") -> list[TokenKey]:
            from pkcs11 import Attribute, ObjectClass

            found = []
            for half in list(session.get_objects({Attribute.CLASS: ObjectClass.PUBLIC_KEY})):
                if name := self._own.fullmatch(label := half[Attribute.LABEL]):
                    scheme = scheme_named(name[1])
                    is_point = scheme is ED25519
                    key = half[Attribute.EC_POINT if is_point else Attribute.VALUE]
                    public = PublicKey(scheme.id, key[-_POINT_BYTES:] if is_point else key)
                    found.append(TokenKey(self, label, public))
            return found

        return self._use(find)

    def sign(self, label: str, scheme: int, message: bytes) -> bytes:
        def sign(session: "pkcs11.Session") -> bytes:
            from pkcs11 import Mechanism, ObjectClass

            key: Any = session.get_key(ObjectClass.PRIVATE_KEY, label=label)
            return bytes(key.sign(message, mechanism=Mechanism(find_scheme(scheme).mechanism)))

        return self._use(sign)

    def _use(self, work: Callable[["pkcs11.Session"], T]) -> T:
        """Tries once more in a new session, since a token may drop one or log it out."""
        if self._pin is None:
            raise self._error("give its PIN to Wallet.load as the passphrase")
        try:
            from pkcs11 import PKCS11Error
        except ImportError:
            raise self._error("this takes `pip install keyturn[pkcs11]`") from None
        with _library.passing():
            if held := _sessions.open.get(place := (self._module, self._label)):
                with suppress(PKCS11Error):
                    if held[0] == self._pin:
                        return work(held[1])
                with suppress(PKCS11Error):
                    _sessions.open.pop(place)[1].close()
            try:
                # No other login may come between the look at the tries that are left and the try.
                with ExitStack() as turn:
                    with suppress(OSError):
                        turn.enter_context(locked_here(Path(self._module)))
                    _sessions.open[place] = self._pin, (session := self._log_in(self._pin))
                return work(session)
            except PKCS11Error as error:
                # Many libraries find a token that has been away only once they are initialized again.
                if self._module in _sessions.started_in:
                    _sessions.started_in[self._module] = _NO_PROCESS
                raise self._error(f"it failed with {error!r}") from error

    def _log_in(self, pin: str) -> "pkcs11.Session":
        import pkcs11

        # Neither a loop nor a job that is run again and again may use up the token's tries.
        if not (self._has_refused or self._refusal_note.exists()):
            library = pkcs11.lib(self._module)
            if _sessions.started_in.setdefault(self._module, os.getpid()) != os.getpid():
                for place in [it for it in _sessions.open if it[0] == self._module]:
                    del _sessions.open[place]
                library.reinitialize()
                _sessions.started_in[self._module] = os.getpid()
            token = library.get_token(token_label=self._label)
            if token.flags & pkcs11.TokenFlag.USER_PIN_FINAL_TRY:
                raise self._error("one more wrong PIN would lock it; log in with its own tool")
            if token.flags & pkcs11.TokenFlag.USER_PIN_COUNT_LOW:
                self._require_room_for_note()
            try:
                return token.open(user_pin=pin)
            except (pkcs11.PinIncorrect, pkcs11.PinLenRange):
                self._has_refused = True
                with suppress(OSError):
                    self._refusal_note.touch()
        remedy = f"delete {self._refusal_note}, and load the wallet again with the right one"
        raise self._error(f"it refuses the PIN; {remedy}")

    def _require_room_for_note(self) -> None:
        try:
            self._refusal_note.touch()
            self._refusal_note.unlink()
        except OSError as error:
            problem = f"it has refused a PIN, and {self._refusal_note} cannot be written"
            raise self._error(f"{problem}; check the PIN, and log in with its own tool") from error

    def _error(self, problem: str) -> KeyFileError:
        return KeyFileError(f"the wallet keeps its keys in a token, {self._label!r}: {problem}")


@dataclass(frozen=True)
class TokenKey:
    token: Token
    label: str
    public: PublicKey

    @property
    def has_known_owner(self) -> bool:
        """One that release 0.2 made may belong to any wallet that shares the token."""
        return self.label.count("/") > 1

    def sign(self, message: bytes) -> bytes:
        signature = self.token.sign(self.label, self.public.scheme, message)
        if not find_scheme(self.public.scheme).verify(self.public.key, message, signature):
            raise KeyFileError(f"the token's signature by {self.label} does not verify")
        return signature
