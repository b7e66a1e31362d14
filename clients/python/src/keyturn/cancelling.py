"""Withdraws a payment that may have several names, of which one order can use up only one."""

from dataclasses import replace

from .details import Details
from .drafts import Draft
from .errors import NodeError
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
    made, doubt = None, None
    try:
        made = search.made_otherwise(account, [named]).get(own.reference)
    except NodeError as error:
        if error.code not in ("pruned", "reused"):
            raise
        doubt = error

    def send(intent: Intent) -> Result:
        # As with a drafted one, a gap in the index must not keep it from being sent.
        has_gap = doubt is not None and doubt.code == "pruned"
        return pay(queries, search, wallet, replace(intent, is_drafted=has_gap))

    # Whatever the other names have had, a draft under this one could still settle.
    result = send(own)
    if made or has_taken_effect(result):
        return made or result
    first = None
    if right := right_spelling(named.text):
        first = send(Intent.of(Cancel(), right, details))
        if has_taken_effect(first):
            return first
    if doubt and doubt.code == "pruned":
        raise NodeError(
            "pruned",
            "no order under this reference and `created` can take effect any more, but the nodes have "
            "pruned what would show a payment under another spelling or with another `created`",
        ) from doubt
    if doubt:
        raise doubt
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
