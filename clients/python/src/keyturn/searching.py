"""Finds out which payments have had an outcome, before any of them is signed or sent."""

from collections.abc import Collection, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import NamedTuple, Self
from uuid import UUID

from . import earlier
from .attempts import Attempts
from .columns import end_of_early_orders, used_spellings
from .details import NO_DETAILS
from .earlier import Use
from .encoding import encode
from .errors import Invalid, NodeError, OrdersPruned
from .queries import Queries
from .reader import Account, VerifiedReceipt
from .records import Records
from .references import known_as
from .sending import Conflict, Result
from .sent_store import Found
from .transfers import Action, Order, last_valid_of
from .used import Record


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
    text: str | None = None
    """Its name, if that is a text."""

    @classmethod
    def of(cls, action: Action, name: str | bytes | UUID) -> Self:
        return cls(action, known_as(name), name if isinstance(name, str) else None)

    def order(self, sender: bytes, last_valid: int) -> Order:
        return Order(sender, self.references[0], last_valid, self.action)


def check_intents(sender: bytes, intents: Sequence[Intent]) -> None:
    """A bad argument fails here, before anything is paid, and not as some node's fault."""
    seen: set[bytes] = set()
    for place, intent in enumerate(intents):
        encode(intent.order(sender, 0))
        if intent.references[0] in seen:
            raise Invalid(f"payment {place} repeats a reference")
        seen.add(intent.references[0])


class Unpaid(NamedTuple):
    """None of the account's orders, up to its height, has one of these references.

    It comes from `Search.sort`, or from a draft that proves it. A client signs nothing without one.
    """

    account: Account
    intents: Sequence[Intent]

    def last_attempt(self, attempts: Attempts) -> int:
        """The highest height above which one of the wallet's signatures on these takes effect."""
        return max((height for _, height in attempts.heights(_references(self.intents))), default=0)


def require_awake(last_attempt: int, height: int) -> None:
    """A signature that is dated ahead could wake once a payment made now has released its hold."""
    if last_attempt > height:
        problem = "this wallet has signed one of the references in a draft that may take effect"
        remedy = f"Submit that draft, or try again once the chain has passed height {last_attempt}"
        raise NodeError("undecided", f"{problem} later. {remedy}")


class Search:
    """Of all of one sender's orders since its opening, with its wallet's record if there is one.

    For a `new` reference, those since it was drawn are all that can have it.
    """

    def __init__(
        self,
        queries: Queries,
        records: Records,
        sender: bytes,
        directory: Path | None,
        new: NewReference | None = None,
    ) -> None:
        self._queries, self._sender = queries, sender
        self._spellings: dict[str, Collection[bytes]] = {}
        self._spellings_height = 0
        """The spellings that the account has used are known up to here."""
        self.record = records.whole(sender, directory)
        self._record = self.record if new is None else records.after(new.drawn_after)

    def newest_account(self, at_least: int = 0) -> Account:
        """The newest state that any node proves, and none from before the wallet's last order."""
        at_least = max(at_least, self.record.known_height())
        return self._queries.account(self._sender, at_least=at_least)

    def sort(
        self, account: Account, intents: Sequence[Intent]
    ) -> tuple[dict[bytes, Result], Unpaid]:
        """By reference, the result of each that has had an outcome. And then the others."""
        try:
            intents = self._with_columns(self._record, account, intents)
            found = self._record.find(account, _references(intents))
        except NodeError as error:
            if error.code == "pruned":
                raise OrdersPruned(*error.args) from None
            raise
        results = results_of(self._queries, account.id, intents, found)
        return results, Unpaid(account, [it for it in intents if it.references[0] not in results])

    def results_in(
        self, record: Record, account: Account, intents: Sequence[Intent]
    ) -> dict[bytes, Result]:
        """What a record that may start late shows. That it lacks a reference proves nothing."""
        intents = self._with_columns(record, account, intents)
        self._spellings = {}
        found = record.find(account, _references(intents))
        return results_of(self._queries, account.id, intents, found)

    def _with_columns(
        self, record: Record, account: Account, intents: Sequence[Intent]
    ) -> list[Intent]:
        lower, higher = sorted((self._spellings_height, account.height))
        if lower < min(higher, end_of_early_orders(self._queries.trust)):
            self._spellings, self._spellings_height = {}, account.height
        new = {it.text for it in intents if it.text and it.text not in self._spellings}
        used = used_spellings(self._queries.trust, record, account, new)
        self._spellings |= {text: used.get(text, ()) for text in new}
        return [
            replace(it, references=[*it.references, *more])
            if it.text and (more := self._spellings[it.text])
            else it
            for it in intents
        ]

    def sort_past_pruned(
        self, account: Account, intents: Sequence[Intent]
    ) -> tuple[dict[bytes, Result], Unpaid, NodeError | None]:
        """As `sort`. If receipts are pruned, it leaves out the payments that the record shows to be
        settled, and also returns the refusal."""
        try:
            return *self.sort(account, intents), None
        except NodeError as error:
            if error.code != "pruned" or isinstance(error, OrdersPruned):
                raise
            refusal = error
        found, own = self._record.find(account, _references(intents)), dict[bytes, bytes]()
        for intent in intents:
            for _, transfer in found.get(intent.references[0], ()):
                if intent.order(account.id, last_valid_of(transfer)[0]).id == transfer:
                    own[transfer] = intent.references[0]
        settled = {own[transfer] for transfer in self._record.settled_among(own)}
        others = [intent for intent in intents if intent.references[0] not in settled]
        return *self.sort(account, others), refusal


def receipts_in(
    queries: Queries, record: Record, account: Account, references: Sequence[bytes]
) -> list[VerifiedReceipt]:
    """Of every order in the record that has one of these references, oldest first."""
    uses = _uses(record.find(account, references), references)
    return _oldest_first(earlier.receipts(queries, account.id, uses), uses)


def results_of(
    queries: Queries, sender: bytes, intents: Sequence[Intent], found: Found
) -> dict[bytes, Result]:
    """Fetches the receipts of what was found, and tells each payment's own from a rival's."""
    if not found:
        return {}
    uses, results = [_uses(found, intent.references) for intent in intents], dict[bytes, Result]()
    try:
        receipts = earlier.receipts(queries, sender, (it for each in uses for it in each))
    except NodeError as error:
        error.add_note(
            f"{sum(map(bool, uses))} of these references have had an outcome, so none of them is "
            "sent again. Their receipts are what is missing."
        )
        raise
    for intent, each in zip(intents, uses, strict=True):
        if outcomes := _oldest_first(receipts, each):
            same = [
                receipt for receipt in outcomes if receipt.order.does(intent.action, NO_DETAILS)
            ]
            # If one attempt was rejected and another settled, the money has moved.
            best = max(same, key=lambda receipt: receipt.settled, default=None)
            results[intent.references[0]] = best or Conflict(outcomes[0])
    return results


def _references(intents: Sequence[Intent]) -> set[bytes]:
    return {reference for intent in intents for reference in intent.references}


def _uses(found: Found, references: Sequence[bytes]) -> list[Use]:
    """The transfers that had any of these references."""
    return [use for reference in references for use in found.get(reference, ())]


def _oldest_first(receipts: dict[bytes, VerifiedReceipt], uses: list[Use]) -> list[VerifiedReceipt]:
    own = (receipts[transfer] for transfer in {transfer for _, transfer in uses})
    return sorted(own, key=lambda receipt: (receipt.height, receipt.position))
