"""Who signs for an account: the keys of one holder, or from protocol version 4 several holders."""

from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass
from itertools import pairwise
from typing import Any, ClassVar, NamedTuple, Self

from .caching import cached_property
from .clearing import AssetCode
from .encoding import U8, encode
from .errors import require
from .hashing import digest
from .keys import Keys, Suite

NEWEST_VERSION = 7
MAX_HOLDERS = 8
MAX_JOINT_BYTES = 16_384
MAX_TRANSFER_BYTES = 196_608
_TRANSFER_BYTES_BEFORE_5 = 65_536
# What a long `Rekey` takes besides its keys, its proof and its signatures.
_REKEY_BYTES = 98


@dataclass(frozen=True)
class Joint:
    """Any `threshold` of the holders act for the account. Make one with `Joint.of`."""

    TAG: ClassVar[bytes] = b"\xfd"

    threshold: U8
    holders: tuple[Keys, ...]

    def __post_init__(self) -> None:
        count, keys = len(self.holders), [key for it in self.holders for key in it.keys]
        require(2 <= count <= MAX_HOLDERS, f"a joint account has 2 to {MAX_HOLDERS} holders")
        require(all(holder.keys for holder in self.holders), "a holder has no key")
        is_in_range = type(self.threshold) is int and 1 <= self.threshold <= count
        require(is_in_range, f"the threshold is not from 1 to {count}")
        require(len(set(keys)) == len(keys), "two holders have the same key")
        is_sorted = all(_rank(a) < _rank(b) for a, b in pairwise(self.holders))
        require(is_sorted, "the holders are not in order")

    @classmethod
    def of(cls, threshold: int, holders: Iterable["Owner"]) -> Self:
        """Takes the holders in any order, and refuses what no account may have."""
        given = list(holders)
        sole = [holder for holder in given if isinstance(holder, Keys)]
        require(sole == given, "each holder is the keys of one wallet, and no joint account")
        joint = cls(threshold, tuple(sorted(sole, key=_rank)))
        joint.check_size(NEWEST_VERSION)
        return joint

    def to_json(self) -> dict[str, Any]:
        return {"threshold": self.threshold, "holders": [it.to_json() for it in self.holders]}

    @property
    def suite(self) -> Suite:
        """That of the weakest holder."""
        return min((holder.suite for holder in self.holders), key=lambda suite: suite.strength)

    @cached_property
    def fingerprint(self) -> bytes:
        return digest("keys", encode(self))

    @property
    def account_id(self) -> bytes:
        """The id of the account that is opened for these holders."""
        return digest("account", encode(self))

    def check_size(self, version: int) -> None:
        """Raises `Invalid` if the keys are too long, or if the holders could not replace them."""
        size, parts = len(encode(self)), sorted(1 + it.signature_bytes for it in self.holders)
        rekey = _REKEY_BYTES + size + 2 * sum(parts[-self.threshold :])
        limit = MAX_TRANSFER_BYTES if version >= 5 else _TRANSFER_BYTES_BEFORE_5
        require(
            size <= MAX_JOINT_BYTES and rekey <= limit,
            "so many keys and signatures of these suites do not fit in one transfer; "
            "name fewer holders, or lower the threshold",
        )

    def check(self, signatures: bytes, network: bytes, name: str, encoded: bytes) -> None:
        """Raises `Invalid` unless exactly `threshold` holders have signed."""
        check_holders(self, signatures, network, name, encoded)


Owner = Keys | Joint


class Identity(NamedTuple):
    """All that an account's id is made from."""

    keys: Owner
    """Those that it is opened with."""
    dated: bool = False
    asset: str | None = None
    """The code of its asset, unless that is the network's first."""

    @property
    def account(self) -> bytes:
        if self.asset is not None:
            start = encode(AssetCode(self.asset)) + encode(self.dated)
            return digest("asset-account", start + encode(self.keys))
        return digest("dated-account", encode(self.keys)) if self.dated else self.keys.account_id


def owner_from_json(value: Any) -> Owner:
    if not isinstance(value, dict):
        return Keys.from_json(value)
    require(set(value) == {"threshold", "holders"}, "it needs just a threshold and holders")
    return Joint(value["threshold"], tuple(map(Keys.from_json, value["holders"])))


def digest_statement(owner: Owner, name: str, encoded: bytes) -> bytes:
    """What each holder signs, for the purpose `digest`, in place of the statement itself."""
    return encode(f"keyturn/1/{name}", str) + owner.fingerprint + digest(name, encoded)


def join_parts(owner: Owner, parts: Mapping[int, bytes]) -> bytes:
    """Makes the owner's signatures from those of its holders, by number. It takes no spare one."""
    return b"".join(bytes([number]) + parts[number] for number in sorted(parts)[: owner.threshold])


def is_by_digest(owner: Owner, signatures: bytes) -> bool:
    """From version 4 one holder may sign so too, which its number before the signatures shows."""
    return len(signatures) == 1 + owner.holders[0].signature_bytes


def check_holders(
    owner: Owner, signatures: bytes, network: bytes, name: str, encoded: bytes
) -> None:
    """Raises `Invalid` unless `signatures` is exactly `threshold` valid parts, in order."""
    statement, lowest = digest_statement(owner, name, encoded), 0
    for _ in range(owner.threshold):
        require(bool(signatures), "too few holders have signed")
        number = signatures[0]
        require(lowest <= number < len(owner.holders), "the holders' numbers do not rise")
        holder = owner.holders[number]
        end, lowest = 1 + holder.signature_bytes, number + 1
        holder.check(signatures[1:end], network, "digest", statement)
        signatures = signatures[end:]
    require(not signatures, "more holders have signed than the threshold")


def _rank(holder: Keys) -> list[tuple[int, bytes]]:
    return [(key.scheme, key.key) for key in holder.keys[:1]]


def strength_of(owner: Owner, retired: Collection[int]) -> int:
    """The strength of the weakest holder, on a network that has retired those schemes."""
    return min(holder.suite.strength_without(retired) for holder in owner.holders)
