"""Finds the rare spellings of `BIC/TXID` under which an earlier release has paid.

A name has about 2,400, and the chain has only their hashes (journal/one-name-for-a-payment.md).
"""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import replace

from .clearing import Hold
from .errors import unless_refused
from .intents import Intent
from .looking_up import own_entries
from .queries import Queries
from .reader import Account
from .references import has_bic, rare_spellings
from .transfers import Pay

# No release that pays under them can follow a later protocol version.
_LAST_VERSION = 6
# Reading this many entries of a statement costs about as much as asking for one name's spellings.
_ENTRIES_A_NAME = 100

Finder = Callable[[Sequence[bytes]], Iterable[bytes]]
"""Gives those of some references that the account has used."""


def with_rare_spellings(
    queries: Queries, account: Account, intents: Sequence[Intent], used_among: Finder
) -> Sequence[Intent]:
    """Adds to each the spellings of its BIC that the account has used."""
    if queries.trust.genesis.version > _LAST_VERSION:
        return intents
    if not (named := [it for it in intents if it.rare is None and has_bic(it.text)]):
        return intents
    found = None
    if account.entries <= len(named) * _ENTRIES_A_NAME:
        with unless_refused("pruned"):
            found = _in_statement(queries, account, named)
    if found is None:
        found = [[*used_among(rare_spellings(it.text))] for it in named]
    widened = {
        id(it): replace(it, references=[*dict.fromkeys([*it.references, *rare])], rare=rare)
        for it, rare in zip(named, found, strict=True)
    }
    return [widened.get(id(it), it) for it in intents]


def _in_statement(queries: Queries, account: Account, named: Sequence[Intent]) -> list[list[bytes]]:
    """A name is hashed in every way only if an order has its amount."""
    paid = [it for it in own_entries(queries, account, 1) if it.outcome.reason is None]
    used, amounts = {it.reference for it in paid}, {it.amount for it in paid}

    def spellings(intent: Intent) -> list[bytes]:
        is_new = isinstance(intent.action, Pay | Hold) and intent.action.amount not in amounts
        return [] if is_new else [it for it in rare_spellings(intent.text) if it in used]

    return [*map(spellings, named)]
