"""Suites, public keys, and what it means that signatures are by them."""

from collections.abc import Collection, Sequence
from dataclasses import dataclass
from itertools import pairwise
from typing import Any, Self

from .encoding import U8, encode, from_hex
from .errors import require
from .hashing import digest, tag
from .schemes import find_scheme, scheme_named

MAX_SCHEMES = 3
_ALIASES = {"classical": "ed25519", "hybrid": "ed25519+ml-dsa-65", "lattice": "ml-dsa-65"}


def rises(numbers: Sequence[int]) -> bool:
    return all(a < b for a, b in pairwise(numbers))


@dataclass(frozen=True)
class Suite:
    schemes: tuple[U8, ...]

    def __post_init__(self) -> None:
        shapely = 1 <= len(self.schemes) <= MAX_SCHEMES and rises(self.schemes)
        require(shapely, "a suite needs 1 to 3 schemes in rising order")

    @classmethod
    def parse(cls, text: str) -> Self:
        """Reads `ed25519+ml-dsa-65` and the like, or `classical`, `hybrid` or `lattice`."""
        names = _ALIASES.get(text.strip().lower(), text).split("+")
        return cls(tuple(sorted(scheme_named(name).id for name in names)))

    @property
    def strength(self) -> int:
        return self.strength_without(())

    def strength_without(self, retired: Collection[int]) -> int:
        """Its strength on a network that has retired those schemes."""
        return max(0 if it in retired else find_scheme(it).strength for it in self.schemes)

    def __str__(self) -> str:
        return "+".join(find_scheme(scheme).name for scheme in self.schemes)


@dataclass(frozen=True)
class PublicKey:
    scheme: U8
    key: bytes

    def __reduce__(self) -> tuple[Any, ...]:
        """Another process must know too that the private half is in no file."""
        return _unpickled, (self.scheme, self.key, self in UNSAVED)

    @property
    def fingerprint(self) -> bytes:
        return digest("key", encode(self))

    def is_acceptable(self, version: int) -> bool:
        scheme = find_scheme(self.scheme)
        return (
            scheme.since_version <= version
            and len(self.key) == scheme.key_bytes
            and scheme.is_acceptable(self.key)
        )

    def is_sound(self) -> bool:
        """Whether it is well formed, and not one for which anyone is known to be able to sign."""
        scheme = find_scheme(self.scheme)
        return self.is_acceptable(scheme.since_version) and not scheme.is_trivial(self.key)


UNSAVED: dict[PublicKey, Any] = {}
"""The private halves of generated keys that are in no file. None where another process holds one."""


def _unpickled(scheme: int, key: bytes, is_unsaved: bool) -> PublicKey:
    public = PublicKey(scheme, key)
    if is_unsaved:
        UNSAVED.setdefault(public, None)
    return public


@dataclass(frozen=True)
class Keys:
    """One public key for each scheme of a suite."""

    keys: tuple[PublicKey, ...]

    def __post_init__(self) -> None:
        shapely = len(self.keys) <= MAX_SCHEMES and rises(self.schemes)
        require(shapely, "keys need at most 3 schemes in rising order")

    @classmethod
    def from_json(cls, keys: Any) -> Self:
        for key in keys:
            require(set(key) == {"scheme", "key"}, "a key needs just the fields scheme and key")
        return cls(tuple(PublicKey(scheme_named(k["scheme"]).id, from_hex(k["key"])) for k in keys))

    def to_json(self) -> list[dict[str, str]]:
        return [{"scheme": find_scheme(k.scheme).name, "key": k.key.hex()} for k in self.keys]

    @property
    def schemes(self) -> tuple[int, ...]:
        return tuple(key.scheme for key in self.keys)

    @property
    def suite(self) -> Suite:
        return Suite(self.schemes)

    @property
    def holders(self) -> tuple[Self]:
        """Keys count as an owner with one holder, beside a `Joint`."""
        return (self,)

    @property
    def threshold(self) -> int:
        return 1

    @property
    def signature_bytes(self) -> int:
        return sum(find_scheme(scheme).signature_bytes for scheme in self.schemes)

    @property
    def fingerprint(self) -> bytes:
        return digest("keys", encode(self))

    @property
    def account_id(self) -> bytes:
        """The id of the account that is opened with these keys."""
        return digest("account", encode(self))

    def message(self, network: bytes, name: str, encoded: bytes) -> bytes:
        """What each of these keys signs for a purpose."""
        return tag(name) + network + encode(self.suite) + encoded

    def check(self, signatures: bytes, network: bytes, name: str, encoded: bytes) -> None:
        """Raises `Invalid` unless there is exactly one valid signature for each key."""
        message = self.message(network, name, encoded)
        schemes = [find_scheme(scheme) for scheme in self.schemes]
        is_whole = len(signatures) == self.signature_bytes
        require(is_whole, f"the signatures are not of the suite {self.suite}")
        for key, scheme in zip(self.keys, schemes, strict=True):
            signature, signatures = (
                signatures[: scheme.signature_bytes],
                signatures[scheme.signature_bytes :],
            )
            valid = scheme.verify(key.key, message, signature)
            require(valid, f"a bad {scheme.name} signature on a {name}")
