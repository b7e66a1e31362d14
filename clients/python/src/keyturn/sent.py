"""An account's sent record: the count and running hash of its own orders, from protocol version 4."""

from collections.abc import Iterable
from dataclasses import dataclass
from hashlib import sha256
from typing import NamedTuple

from .encoding import U64, Hash, encode
from .hashing import tag
from .transfers import OUTCOMES, Outcome

ZERO = bytes(32)

_TAG = tag("sent")
_ENCODED = {reason: encode(outcome) for reason, outcome in OUTCOMES.items()}


@dataclass(frozen=True)
class Sent:
    count: U64
    hash: Hash
    height: U64
    """Of its last order under version 4, or 0 if it has none."""


NOTHING_SENT = Sent(0, ZERO, 0)


class SentOrder(NamedTuple):
    """One of an account's own orders, as a receipt or an entry shows it. They sort in order."""

    height: int
    position: int
    transfer: bytes
    reference: bytes
    outcome: Outcome

    @property
    def is_settled(self) -> bool:
        return self.outcome.settled


def link(before: bytes, transfer: bytes, reference: bytes, outcome: Outcome) -> bytes:
    """The record's hash after one more order."""
    return sha256(_TAG + before + transfer + reference + _ENCODED[outcome.reason]).digest()


def hash_after(before: bytes, orders: Iterable[SentOrder]) -> bytes:
    for order in orders:
        before = link(before, order.transfer, order.reference, order.outcome)
    return before
