"""Withdraws a payment that may have several names, of which one order can use up only one."""

from dataclasses import replace

from .details import Details
from .drafts import Draft
from .intents import Intent
from .live import live_account
from .paying import pay
from .queries import Queries
from .references import Name, right_spelling
from .results import Result, has_taken_effect, is_claim
from .searching import Search
from .transfers import Cancel
from .wallet import Wallet


def cancel(
    queries: Queries, search: Search, wallet: Wallet, name: Name, details: Details
) -> Result:
    """A misspelt text takes two orders. New payments have its right spelling, and old drafts its own."""
    own, named = (of(Cancel(), name, details) for of in (Intent.of, Intent.in_all_spellings))
    if named.text is None:
        return pay(queries, search, wallet, own)
    account = live_account(queries, wallet.account)
    if made := search.made_otherwise(account, [named]):
        return made[own.reference]
    first = None
    if right := right_spelling(named.text):
        first = pay(queries, search, wallet, Intent.of(Cancel(), right, details))
        if has_taken_effect(first):
            return first
    result = pay(queries, search, wallet, own)
    if not is_claim(account.id, result):
        return result
    return first or search.follow_claims(account, [named], {own.reference: result})[own.reference]


def with_other_names(
    queries: Queries, search: Search, draft: Draft, results: list[Result]
) -> list[Result]:
    """The `results` of a drafted cancellation. Its payments may have been made under other spellings."""
    named = [
        replace(Intent.in_all_spellings(Cancel(), line.reference, it.details), is_drafted=True)
        for line, it, result in zip(draft.payments, draft.intents, results, strict=True)
        if not has_taken_effect(result)
    ]
    account = live_account(queries, draft.sender)
    made = search.made_otherwise(account, named)
    by_reference = dict(zip(draft.references, results, strict=True)) | made
    by_reference = search.follow_claims(account, named, by_reference)
    return [by_reference[it] for it in draft.references]
