"""A file of payments that travels between its signers, as `keyturn payment` reads and writes it.

Its orders are built from its readable fields each time, so what a person checks is what is signed.
"""

import json
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path
from typing import Any, Self

from .approving import Approval, approve_offline, require_todays_form
from .caching import cached_property
from .clearing import Accept
from .details import Details
from .encoding import FORMAT_VERSION, U32, U64, Hash, decode, encode, from_hex
from .errors import (
    AlteredDraft,
    TooFewSignatures,
    WrongHolder,
    require,
)
from .files import flag, parse_json, read_json, require_only, write_document
from .genesis import Genesis
from .holders import Approvals, Signing
from .intents import Intent
from .lines import Line
from .owners import Joint, Owner, owner_from_json
from .proofs import Checkpoint
from .references import Reference, make_reference, require_ordinary
from .sent import link
from .sent_history import ProvedState, SentHistory, is_fresh
from .transfers import (
    MAX_BULK_PAYMENTS,
    Cancel,
    Claim,
    Open,
    Order,
    Outcome,
    Rekey,
    Transfer,
)
from .verifier import Verifier
from .wallet import Wallet

_KIND = "keyturn-payments"
_FORMAT_OF_VERSION_5, _FORMAT_OF_AN_ACT, _ATOMIC_FORMAT = _LONG_FORMATS = 2, 3, 4
_WHAT = "a draft of payments"
_FIELDS = (
    *("kind", "format", "network", "sender", "since", "unpaid_through", "last_valid", "after"),
    *("bulk_size", "cancel", "payments", "rekey", "claim", "keys", "history", "proof"),
    *("approvals", "signatures"),
)


@dataclass(frozen=True)
class KeyChange:
    reference: bytes
    keys: Owner
    proofs: Approvals = field(default_factory=dict)
    """Those of the new holders, who sign first."""


@dataclass(frozen=True)
class GrantPath:
    position: U32
    path: tuple[Hash, ...]


@dataclass(frozen=True)
class KeyClaim:
    reference: bytes
    grant: GrantPath


@dataclass(frozen=True, kw_only=True)
class Draft:
    """Payments, or a change of keys. `Client.draft` makes one, and none of its methods asks a node."""

    network: bytes
    sender: bytes
    keys: Owner
    """Whose signatures it takes: the sender's when it was drafted, or the ones that it claims."""
    since: int = 0
    """Where the search of a drafter of an earlier release began."""
    unpaid_through: int
    """Its drafter says that no payment had an outcome through this height. Nobody signs this."""
    last_valid: int
    long: bool = False
    """Whether it is of protocol version 5, under which alone its orders count."""
    cancels: bool = False
    """Whether it withdraws its `payments`, and makes none."""
    atomic: bool = False
    """Whether its `payments` settle together or not at all."""
    after: bytes | None = None
    """Chains its orders under version 4: the hash of the sender's sent record when it was drafted."""
    history: SentHistory | None = field(default=None, repr=False)
    """The sender's orders that lead to `after` or `proof`. Only earlier releases wrote it."""
    proof: ProvedState | None = field(default=None, repr=False)
    """The sender's state when it was drafted, unless it has an `after`."""
    bulk_size: int
    payments: tuple[Line, ...] = ()
    rekey: KeyChange | None = None
    claim: KeyClaim | None = None
    approvals: Approvals = field(default_factory=dict)

    def __post_init__(self) -> None:
        encode((self.network, self.sender, self.after or self.sender), tuple[Hash, ...])
        encode((self.since, self.unpaid_through, self.last_valid, self.bulk_size), tuple[U64, ...])
        require(1 <= self.bulk_size <= MAX_BULK_PAYMENTS, "bulk_size must be from 1 to 256")
        kinds = sum(map(bool, (self.payments, self.rekey, self.claim)))
        require(kinds <= 1, "it has more than one of payments, a rekey and a claim")
        is_change = bool(self.rekey or self.claim)
        require(not (self.cancels and is_change), "a change of keys cannot have `cancel`")
        if self.atomic or self._has_act:
            is_one_order = not is_change if self.atomic else len(self.payments) == 1
            require(
                self.long and is_one_order and not self.cancels, "its fields do not go together"
            )
        for line in self.payments:
            line.require_true_to_act(self.sender)
        settles_terms = self.atomic and any(isinstance(it.act, Accept) for it in self.payments)
        if not (settles_terms or self.cancels):
            for line in self.payments:
                require_ordinary(line.reference)
        if self.long:
            require(self.after is None, "a draft of protocol version 5 has no `after`")
        else:
            is_new = self.cancels or any(line.details for line in self.payments)
            require(not is_new, "a memo, `created` or a cancellation needs protocol version 5")

    @classmethod
    def load(cls, file: str | Path) -> Self:
        return read_json(file, _WHAT, cls._from_fields)

    @classmethod
    def from_text(cls, text: str) -> Self:
        return parse_json(text, "the text", _WHAT, cls._from_fields)

    def save(self, file: str | Path) -> None:
        """It replaces only a draft or an empty file, so that a wrong path destroys no key."""
        write_document(file, self.to_text(), _KIND, "draft")

    def to_text(self) -> str:
        fields: dict[str, Any] = {
            "kind": _KIND,
            "format": self._format,
            "network": self.network.hex(),
            "sender": self.sender.hex(),
            "since": self.since or None,
            "unpaid_through": self.unpaid_through,
            "last_valid": self.last_valid,
            "after": self.after and self.after.hex(),
            "bulk_size": self.bulk_size,
            "cancel": self.cancels or None,
            "payments": [*map(Line.to_json, self.payments)],
            "keys": self.keys.to_json(),
            "history": self.history and encode(self.history).hex(),
            "proof": self.proof and encode(self.proof).hex(),
        }
        if rekey := self.rekey:
            new = {"reference": rekey.reference.hex(), "keys": rekey.keys.to_json()}
            fields["rekey"] = new | {"proofs": _write_approvals(rekey.proofs)}
        if claim := self.claim:
            fields["claim"] = {
                "reference": claim.reference.hex(),
                "grant": encode(claim.grant).hex(),
            }
        if isinstance(self.keys, Joint):
            fields["approvals"] = _write_approvals(self.approvals)
        else:
            fields["signatures"] = _write_approvals(self.approvals).get("0")
        return json.dumps({k: v for k, v in fields.items() if v is not None}, indent=2) + "\n"

    @property
    def _has_act(self) -> bool:
        return any(line.act for line in self.payments)

    @property
    def _format(self) -> int:
        if self.atomic:
            return _ATOMIC_FORMAT
        if self._has_act:
            return _FORMAT_OF_AN_ACT
        return _FORMAT_OF_VERSION_5 if self.long else FORMAT_VERSION

    @property
    def new_keys(self) -> Owner | None:
        """The keys that the account is to get, by a rekey or a claim."""
        if self.rekey:
            return self.rekey.keys
        return self.keys if self.claim else None

    @property
    def opening(self) -> Open | None:
        return next((it.act for it in self.payments if isinstance(it.act, Open)), None)

    @property
    def total(self) -> int:
        """Of its payments. A change of keys has none to go by, since it gives away all the money."""
        require(not (self.rekey or self.claim), "the draft gives the account to other keys")
        require(self._format != _FORMAT_OF_AN_ACT, "the draft orders no payment, so read its `act`")
        return 0 if self.cancels else sum(line.amount for line in self.payments if not line.act)

    @property
    def signed_by(self) -> list[bytes]:
        """The account's holders that have signed, each by the id in its own `account.json`."""
        return [self.keys.holders[number].account_id for number in sorted(self.approvals)]

    @property
    def lacking(self) -> int:
        """How many more signers it takes."""
        return _lacking(self.keys, self.approvals) + self._lacking_proofs

    def describe(self, genesis: Genesis) -> str:
        """All that a holder agrees to, in plain words. It first checks the signatures so far."""
        self._check(genesis)
        lines = [f"From the account {self.sender.hex()}, on the network {genesis.name!r}"]
        lines += map(Line.describe, self.payments)
        if rekey := self.rekey:
            lines.append("The account and all its money go to new keys.")
            lines += _describe_holders("new holder", rekey.keys, rekey.proofs)
        elif self.claim:
            lines.append("The frozen account and all its money go to the keys that it was granted.")
        elif self.cancels:
            lines.append(f"These {len(self.payments)} payments are withdrawn, and no money moves.")
        elif self.atomic:
            lines.append(f"All settle, or none does. This account pays {self.total} in all.")
        elif not self._has_act:
            lines.append(f"{len(self.payments)} payments, {self.total} in all.")
        role = "new holder" if self.claim else "present holder"
        lines += _describe_holders(role, self.keys, self.approvals)
        minutes = (self.last_valid - self.unpaid_through) * genesis.block_ms / 60_000
        life = f"{minutes:.1f} minutes" if minutes < 120 else f"{minutes / 60:.1f} hours"
        lines.append(
            f"It is valid through height {self.last_valid}. Its drafter says that this is about "
            f"{life} after it was drafted."
        )
        if self.after is not None:
            lines.append("Any other order of the account that comes first voids it.")
        return "\n".join(lines)

    def sign(
        self,
        wallet: Wallet,
        genesis: Genesis,
        *,
        checkpoint: Checkpoint | None = None,
        again: bool = False,
    ) -> Self:
        """The draft with all the signatures that the wallet can give by now.

        It asks no node, and raises `Unchecked` unless it can tell that no payment would be
        repeated with the same `created`. Only `Client.sign_draft` finds one with another. It needs its drafter's `checkpoint`, if that had one. `again` has no effect.
        """
        return self._sign(
            wallet, genesis, partial(approve_offline, self, Verifier(genesis, checkpoint), wallet)
        )

    def _sign(self, wallet: Wallet, genesis: Genesis, approve: Callable[[], Approval]) -> Self:
        """`approve` raises unless the wallet may sign the payments."""
        self._check(genesis)
        require_todays_form(self)
        if (empowered := self.opening.keys if self.opening else self.new_keys) is not None:
            wallet.require_unreplaced_in(empowered)
        signed, has_proved = self, False
        if self.rekey and self._lacking_proofs:
            # The order covers the proof, so that takes no further holder once it is whole.
            if not (new := self._proving(self.rekey).sign(wallet)):
                raise WrongHolder("the new holders sign first, and this wallet is none of them")
            rekey = replace(self.rekey, proofs={**self.rekey.proofs, **new})
            signed, has_proved = replace(self, rekey=rekey), True
            if signed._lacking_proofs:
                return signed
        if not wallet.holders_among(self.keys):
            if has_proved:
                return signed
            raise WrongHolder(f"this wallet is no holder of the account {self.sender.hex()}")
        if set(wallet.holders_among(self.keys)) <= self.approvals.keys():
            return signed
        approve()
        return replace(signed, approvals={**self.approvals, **signed._approving.sign(wallet)})

    def transfers(self) -> list[Transfer]:
        """The signed orders, in the order in which they are sent."""
        signatures = self._approving.join(self.approvals)
        return [Transfer(*signed) for signed in zip(self.orders, signatures, strict=True)]

    @cached_property
    def orders(self) -> list[Order]:
        """Each chained one follows the hash that the one before leaves if all its members settle."""
        self._check_references()
        orders, after = [], self.after
        for run in self._runs():
            members = [
                replace(it.order(self.sender, self.last_valid), after=after, long=self.long)
                for it in run
            ]
            if self.atomic:
                return [Order.atomic(members)]
            orders.append(members[0] if len(members) == 1 else Order.bulk(members))
            after = after and hash_if_settled(after, members)
        return orders

    @cached_property
    def references(self) -> list[bytes]:
        return [make_reference(line.reference) for line in self.payments]

    @cached_property
    def intents(self) -> list[Intent]:
        """One for each of its `payments`."""
        if not self.cancels:
            return [line.intent for line in self.payments]
        return [
            Intent(Cancel(), [reference], Details(it.details.created_ms), is_drafted=True)
            for it, reference in zip(self.payments, self.references, strict=True)
        ]

    def is_fresh_after(self, sent_hash: bytes) -> bool:
        """Whether its one reference is such that no order which leads to that hash can have it."""
        return len(self.references) == 1 and is_fresh(self.references[0], sent_hash)

    def _check_history(self) -> None:
        if self.history is not None and self.after not in (None, self.history.hash):
            raise AlteredDraft("the draft's history does not lead to its `after`")

    def _check_references(self) -> None:
        """The orders of a row can be more than a window apart, and would then both be paid."""
        is_unique = len(set(self.references)) == len(self.references)
        require(is_unique, "two payments have the same reference")

    def _runs(self) -> Iterator[Sequence[Intent]]:
        if rekey := self.rekey:
            (proof,) = self._proving(rekey).join(rekey.proofs)
            yield [Intent(Rekey(rekey.keys, proof), [rekey.reference])]
        if claim := self.claim:
            yield [
                Intent(Claim(self.keys, claim.grant.position, claim.grant.path), [claim.reference])
            ]
        size = len(self.payments) if self.atomic else 1 if self.cancels else self.bulk_size
        for at in range(0, len(self.intents), size or 1):
            yield self.intents[at : at + size]

    @property
    def _lacking_proofs(self) -> int:
        return _lacking(self.rekey.keys, self.rekey.proofs) if self.rekey else 0

    @cached_property
    def _approving(self) -> Signing:
        return Signing(self.keys, self.network, "transfer", [encode(it) for it in self.orders])

    def _proving(self, rekey: KeyChange) -> Signing:
        statement = self.sender + rekey.reference + encode(rekey.keys)
        return Signing(rekey.keys, self.network, "rekey", [statement])

    def _check(self, genesis: Genesis) -> None:
        require(self.network == genesis.hash, "the draft is for another network")
        if self.rekey:
            self._proving(self.rekey).check(self.rekey.proofs)
        if self.approvals:
            try:
                self._approving.check(self.approvals)
            except TooFewSignatures:
                raise AlteredDraft("a new holder's signature was taken out of the draft") from None
        self._check_history()

    @classmethod
    def _from_fields(cls, fields: Any) -> Self:
        require(fields["kind"] == _KIND, "it is of another kind")
        is_long = fields["format"] in _LONG_FORMATS
        require(
            is_long or fields["format"] == FORMAT_VERSION, f"format {fields['format']!r} is unknown"
        )
        require_only(fields, *_FIELDS)
        keys, rekey, after = owner_from_json(fields["keys"]), None, fields.get("after")
        if (change := fields.get("rekey")) is not None:
            require_only(change, "reference", "keys", "proofs")
            reference, new = from_hex(change["reference"]), owner_from_json(change["keys"])
            proofs = _read_approvals(new, change.get("proofs", {}))
            rekey = KeyChange(encode(reference, Reference), new, proofs)
        if (claim := fields.get("claim")) is not None:
            require_only(claim, "reference", "grant")
            reference, grant = from_hex(claim["reference"]), from_hex(claim["grant"])
            claim = KeyClaim(encode(reference, Reference), decode(GrantPath, grant))
        if isinstance(keys, Joint):
            require(not fields.get("signatures"), "a joint account's draft has no `signatures`")
            approvals = fields.get("approvals", {})
        else:
            require(not fields.get("approvals"), "only a joint account's draft has `approvals`")
            approvals = {"0": fields["signatures"]} if fields.get("signatures") else {}
        history, proof = fields.get("history"), fields.get("proof")
        draft = cls(
            network=from_hex(fields["network"]),
            sender=from_hex(fields["sender"]),
            keys=keys,
            since=fields.get("since", 0),
            unpaid_through=fields["unpaid_through"],
            last_valid=fields["last_valid"],
            long=is_long,
            cancels=flag(fields, "cancel"),
            atomic=fields["format"] == _ATOMIC_FORMAT,
            after=None if after is None else encode(from_hex(after), Hash),
            history=None if history is None else decode(SentHistory, from_hex(history)),
            proof=None if proof is None else decode(ProvedState, from_hex(proof)),
            bulk_size=fields["bulk_size"],
            payments=tuple(map(Line.from_json, fields["payments"])),
            rekey=rekey,
            claim=claim,
            approvals=_read_approvals(keys, approvals),
        )
        require(draft._format == fields["format"], "its format is not that of its orders")
        draft._check_references()
        return draft


def hash_if_settled(after: bytes, members: Sequence[Order]) -> bytes:
    settled = Outcome()
    for member in members:
        after = link(after, member.id, member.reference, settled)
    return after


def _lacking(owner: Owner, approvals: Approvals) -> int:
    return max(0, owner.threshold - len(approvals))


def _describe_holders(role: str, owner: Owner, approvals: Approvals) -> Iterator[str]:
    count, lacking = len(owner.holders), _lacking(owner, approvals)
    yield f"It takes {owner.threshold} of {count} {role}s, so {lacking} more must sign:"
    for number, holder in enumerate(owner.holders):
        state = "has signed" if number in approvals else "has not signed"
        yield f"  {holder.account_id.hex()}  {holder.suite}  {state}"


def _read_approvals(owner: Owner, fields: Any) -> Approvals:
    numbers = {str(number): number for number in range(len(owner.holders))}
    require(fields.keys() <= numbers.keys(), "it has a signature of no holder")
    return {
        numbers[holder]: tuple(decode(bytes, from_hex(it)) for it in signatures)
        for holder, signatures in fields.items()
    }


def _write_approvals(approvals: Approvals) -> Mapping[str, list[str]]:
    return {str(n): [encode(it).hex() for it in approvals[n]] for n in sorted(approvals)}
