"""Gives each payment all its names, before any search for its outcome.

`references.known_as` has the usual ones. A name with a BIC has about 2,400 more, and the chain has only
their hashes, so this finds those that the account has used (journal/one-name-for-a-payment.md).
"""

from collections.abc import Callable, Iterable, Sequence

from .errors import NodeError, unless_refused
from .intents import Intent
from .looking_up import own_entries
from .queries import Queries
from .reader import Account
from .references import has_bic, rare_spellings

# No release that pays under them can follow a later protocol version.
_LAST_VERSION = 6
# Reading this many entries of a statement costs about as much as asking for one name's spellings.
_ENTRIES_A_NAME = 100
# All rare spellings of this many names take 9 MB.
_FEW_NAMES = 64

Finder = Callable[[Sequence[bytes], int | None], Iterable[bytes]]
"""Gives those of some references that the account has used, for a payment with that `created`."""


def with_all_names(
    queries: Queries, account: Account, intents: Sequence[Intent], used_among: Finder
) -> Sequence[Intent]:
    """Adds to each the rare spellings that the account may have used. Their actions do not matter."""
    if queries.trust.genesis.version > _LAST_VERSION:
        return intents
    if not (named := [it for it in intents if it.rare is None and has_bic(it.text)]):
        return intents
    used = None
    if account.entries <= len(named) * _ENTRIES_A_NAME:
        with unless_refused("pruned"):
            used = {it.reference for it in own_entries(queries, account, 1)}

    def spellings(intent: Intent) -> list[bytes]:
        if used is not None:
            return [it for it in rare_spellings(intent.text) if it in used] if used else []
        try:
            return [*used_among(rare_spellings(intent.text), intent.details.created_ms)]
        except NodeError as error:
            if error.code != "pruned" or len(named) > _FEW_NAMES:
                raise
            # Any of them may lie in the gap.
            return rare_spellings(intent.text)

    widened = {id(it): it.having_used(spellings(it)) for it in named}
    return [widened.get(id(it), it) for it in intents]
