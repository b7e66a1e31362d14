"""Payments as a caller names them, before they are given a life and a signature."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Self
from uuid import UUID

from .clearing import Accept, Hold, Issue, Redeem, Suspend
from .details import NO_DETAILS, Details
from .encoding import encode
from .errors import Invalid, require
from .reader import Account
from .references import (
    OF_TERMS,
    in_quotes,
    known_as,
    make_reference,
    other_spellings,
    require_ordinary,
)
from .transfers import Action, Cancel, Claim, Order, Pay, Rekey


@dataclass(frozen=True)
class NewReference:
    """A random reference from `Client.new_reference`. No order up to that state can have it."""

    reference: bytes
    network: bytes
    drawn_after: Account


@dataclass(frozen=True)
class Intent:
    """An order without its last valid height."""

    action: Action
    references: Sequence[bytes]
    """The one to use, and then any under which it may have been made before."""
    details: Details = NO_DETAILS
    text: str | None = None
    """Its name, if that is a text."""
    is_drafted: bool = False
    """Whether it withdraws a draft's line, and so has just the name that this had."""
    rare: Sequence[bytes] | None = None
    """The further spellings that the account has used, once those have been searched for."""

    @classmethod
    def of(cls, action: Action, name: str | bytes | UUID, details: Details = NO_DETAILS) -> Self:
        if isinstance(action, Cancel):
            # An outcome under another spelling leaves this one usable, so it must not stand for it.
            return cls(action, [make_reference(name)], details)
        return cls.in_all_spellings(action, name, details)

    @classmethod
    def in_all_spellings(
        cls, action: Action, name: str | bytes | UUID, details: Details = NO_DETAILS
    ) -> Self:
        return cls(action, known_as(name), details, name if isinstance(name, str) else None)

    @classmethod
    def behind(cls, order: Order) -> Self:
        is_drafted = isinstance(order.action, Cancel)
        return cls(order.action, [order.reference], order.details, is_drafted=is_drafted)

    @property
    def reference(self) -> bytes:
        return self.references[0]

    @property
    def others_in_log(self) -> list[bytes]:
        """Its other references under which a release can pay from protocol version 5 on."""
        usual = in_quotes(self.text) + other_spellings(self.text) if self.text else []
        return [it for it in dict.fromkeys([*usual, *(self.rare or ())]) if it != self.reference]

    def having_used(self, spellings: Sequence[bytes]) -> Self:
        references = [*dict.fromkeys([*self.references, *spellings])]
        return replace(self, references=references, rare=[*(self.rare or ()), *spellings])

    def order(self, sender: bytes, last_valid: int) -> Order:
        return Order(sender, self.reference, last_valid, self.action, details=self.details)


def check_intents(sender: bytes, intents: Sequence[Intent]) -> None:
    """A bad argument fails here, before anything is paid, and not as some node's fault."""
    seen: set[bytes] = set()
    for place, intent in enumerate(intents):
        encode(intent.order(sender, 0))
        if intent.reference in seen:
            raise Invalid(f"payment {place} repeats a reference")
        seen.add(intent.reference)


def require_fit(account: Account, intents: Sequence[Intent]) -> None:
    """Refuses what the account's kind does not have."""
    # The log must keep what became of terms.
    settles_terms = all(it.details.created_ms is None for it in intents) and any(
        isinstance(it.action, Accept) for it in intents
    )
    for intent in intents:
        withdraws_terms = isinstance(intent.action, Cancel) and intent.reference.startswith(
            OF_TERMS
        )
        is_of_terms = settles_terms or withdraws_terms
        require_ordinary(intent.reference, is_of_terms=is_of_terms)
        if account.dated and not isinstance(
            intent.action, Rekey | Claim | Issue | Redeem | Suspend
        ):
            problem = "a dated account's payment needs `created`, and the same one on every try"
            if isinstance(intent.action, Cancel):
                problem += ". Withdraw an order that has none with `draft_cancel`"
            is_bound = isinstance(intent.action, Hold) and intent.action.terms is not None
            is_lasting = is_bound or is_of_terms or intent.is_drafted
            require(is_lasting or intent.details.created_ms is not None, problem)
        else:
            require(
                intent.details.created_ms is None, "only a dated account's payment has `created`"
            )


def payments_among(intents: Sequence[Intent]) -> list[Pay]:
    return [intent.action for intent in intents if isinstance(intent.action, Pay)]
