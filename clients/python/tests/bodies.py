"""Block bodies, which the package has no use for, with the control messages that tests bring about."""

from dataclasses import dataclass, replace
from typing import Annotated

import httpx

from keyturn import Details, Order, Outcome, Pay, Suite, Transfer, decode_frames, encode
from keyturn.accounts import Posting
from keyturn.encoding import U8, U16, U32, U64, Hash
from keyturn.keys import Keys, PublicKey
from keyturn.references import Reference

SeatId = Annotated[bytes, 16]


@dataclass(frozen=True)
class Register:
    key: PublicKey
    proof: bytes


@dataclass(frozen=True)
class ProposeBlockMs:
    """The one proposal that it reads: a change of parameters, with a list of only `BlockMs`."""

    TAG = b"\6\1\0\0\0\3"

    block_ms: U32
    activation: U64
    min_ready: U16
    deadline: U64


@dataclass(frozen=True)
class Approve:
    proposal: Hash


class Withdraw(Approve):
    pass


@dataclass(frozen=True)
class Ready:
    proposal: Hash | None
    activation: U64
    keys: tuple[Hash, ...]
    proof: bytes


@dataclass(frozen=True)
class Claim:
    keys: Keys
    position: U32
    path: tuple[Hash, ...]


@dataclass(frozen=True)
class Seat:
    previous: SeatId | None
    new: SeatId


@dataclass(frozen=True)
class Accept:
    candidate: Hash
    seat: SeatId | None


@dataclass(frozen=True)
class Decline:
    candidate: Hash


@dataclass(frozen=True)
class Notice:
    after: U64
    word: Seat | Accept | Decline


@dataclass(frozen=True)
class Control:
    validator: U32
    sequence: U64
    suite: Suite
    request: Register | ProposeBlockMs | Approve | Withdraw | Ready | Claim | Notice
    signatures: bytes
    is_unchanged: bool
    """Its ruling, which is no refusal."""


@dataclass(frozen=True)
class Single:
    signatures: bytes


@dataclass(frozen=True)
class OfRekey:
    signatures: bytes
    proof: bytes


@dataclass(frozen=True)
class Dropped:
    place: U32
    reference: Reference
    pay: Pay


@dataclass(frozen=True)
class DroppedWithDetails(Dropped):
    details: Details


@dataclass(frozen=True)
class OfBulk:
    signatures: bytes
    members: U32
    dropped: tuple[Dropped, ...]


@dataclass(frozen=True)
class OfBulkWithDetails(OfBulk):
    dropped: tuple[DroppedWithDetails, ...]


@dataclass(frozen=True)
class Listed:
    transfer: Transfer
    outcome: Outcome


@dataclass(frozen=True)
class Body:
    """One with its witnesses."""

    clock_ms: U64
    batches: Hash
    mark: U32
    pruned: U8
    witnesses: tuple[Single | OfRekey | OfBulk | OfBulkWithDetails, ...]
    controls: tuple[Control, ...]
    transfers: tuple[Listed, ...]
    postings: tuple[Posting, ...]

    def signed(self):
        """Each signed transfer, with those of its members that got an outcome."""
        rest = list(self.transfers)
        for witness in self.witnesses:
            count = witness.members - len(witness.dropped) if isinstance(witness, OfBulk) else 1
            listed, rest = rest[:count], rest[count:]
            orders = [it.transfer.order for it in listed]
            for dropped in getattr(witness, "dropped", ()):
                member = replace(orders[0], reference=dropped.reference, action=dropped.pay)
                member = replace(member, details=getattr(dropped, "details", Details()))
                orders.insert(dropped.place, member)
            order = Order.bulk(orders) if isinstance(witness, OfBulk) else orders[0]
            yield Transfer(order, witness.signatures), listed
        assert rest == []


def post(url, transfer):
    body = {"transfers": [encode(transfer).hex()]}
    return httpx.post(f"{url}/v1/transfers", json=body, trust_env=False, timeout=300).json()


def bodies(network, first, last):
    while first <= last:
        url = f"{network.urls[0]}/v1/archive/bodies?from={first}&to={last}"
        for body in decode_frames(Body, httpx.get(url, trust_env=False, timeout=300).content):
            yield first, body
            first += 1
