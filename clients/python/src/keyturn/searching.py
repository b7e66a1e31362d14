"""Finds out which payments have had an outcome, before any of them is signed or sent."""

from collections.abc import Collection, Sequence
from dataclasses import dataclass
from typing import Self
from uuid import UUID

from . import earlier
from .earlier import Use
from .encoding import U64, encode
from .errors import Invalid, NodeError, require
from .queries import Queries
from .reader import Account, VerifiedReceipt
from .references import known_as
from .sending import Conflict, Result
from .transfers import Action, Order
from .used import Caches, Found
from .wallet import Wallet


@dataclass(frozen=True)
class Intent:
    """An order without its last valid height."""

    action: Action
    references: Sequence[bytes]
    """The one to use, and then any under which it may have been made before."""

    @classmethod
    def of(cls, action: Action, name: str | bytes | UUID) -> Self:
        return cls(action, known_as(name))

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


class Search:
    """Of one sender's orders, with its wallet's cache if there is one.

    It covers the sender's whole record, whatever `since` says, unless nothing `is_to_be_signed`.
    """

    def __init__(
        self,
        queries: Queries,
        caches: Caches,
        wallet: Wallet | None,
        since: int,
        *,
        is_to_be_signed: bool = True,
    ) -> None:
        encode(since, U64)
        self._queries, self._caches, self.since = queries, caches, since
        self._directory = wallet.directory if wallet else None
        # A later start would replace the record in the wallet.
        self._is_whole = is_to_be_signed or self._directory is not None
        self._attempts = wallet.attempts(queries.trust.genesis.hash) if wallet else None

    def receipts(self, account: Account, references: Sequence[bytes]) -> list[VerifiedReceipt]:
        """Of every order under these references, oldest first."""
        uses = _uses(self._find(account, references), references)
        receipts = earlier.receipts(self._queries, account.id, uses)
        return [receipts[transfer] for _, transfer in uses]

    def results(self, account: Account, intents: Sequence[Intent]) -> dict[bytes, Result]:
        """By reference, for each that has had an outcome up to the account's height."""
        found = self._find(account, {it for intent in intents for it in intent.references})
        return results_of(self._queries, account.id, intents, found)

    def _find(self, account: Account, references: Collection[bytes]) -> Found:
        """Searches from `since`, or from the wallet's own first attempt if that is earlier."""
        since, attempts = self.since, self._attempts
        problem = f"since={since} is not a height that the chain has reached"
        require(since <= account.height + 1, f"{problem}: it is at {account.height}")
        cache = self._caches.of(account.id, self._directory)
        try:
            found = cache.find(account, since, references, attempts, is_whole=self._is_whole)
        except NodeError as error:
            if (
                error.code == "pruned"
                and self._is_whole
                and self._queries.trust.committee.version >= 4
            ):
                error.add_note(
                    "The search needs all the account's orders, whatever `since` says. Name a "
                    "node with an archive. If there is none, see Client.forget."
                )
            raise
        # This comes second, because the cache may just have added to the attempts.
        own = attempts.earliest(set(references) - found.keys()) if attempts and since else {}
        if (first := min(own.values(), default=since) + 1) >= since:
            return found
        try:
            return cache.find(account, first, references, attempts, is_whole=self._is_whole)
        except NodeError as error:
            error.add_note(
                f"This wallet has signed {len(own)} of these references before, so the search starts "
                f"at height {first} whatever `since` says. Name a node that keeps those blocks."
            )
            raise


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
        heights = [height for each in uses for height, _ in each]
        error.add_note(
            f"{len(heights)} of these references have had an outcome, the first at height "
            f"{min(heights)}, so none of them is sent again. Their receipts are what is missing."
        )
        raise
    for intent, each in zip(intents, uses, strict=True):
        if outcomes := [receipts[transfer] for _, transfer in each]:
            same = [receipt for receipt in outcomes if receipt.order.has_action(intent.action)]
            # If one attempt was rejected and another settled, the money has moved.
            best = max(same, key=lambda receipt: receipt.settled, default=None)
            results[intent.references[0]] = best or Conflict(outcomes[0])
    return results


def _uses(found: Found, references: Sequence[bytes]) -> list[Use]:
    """The transfers that had any of these references, oldest first."""
    return sorted([use for reference in references for use in found.get(reference, ())])
