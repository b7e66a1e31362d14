"""Finds the payments that version 0.1 made with the spaces of a column around their references."""

from collections.abc import Collection
from math import inf

from .reader import Account
from .references import in_columns
from .trust import Trust
from .used import Record

# A text has a thousand such spellings. For more texts than this, it is cheaper to read the record.
FEW_TEXTS = 4
# Version 0.1 refuses a committee of any later protocol version.
_LAST_VERSION = 2


def end_of_early_orders(trust: Trust) -> float:
    """A height by which all orders of version 0.1 have expired.

    They may have a former spelling, and the chain does not hold today's reference for those.
    """
    if trust.genesis.version > _LAST_VERSION:
        return 0
    newest, window = trust.committee, trust.genesis.window_blocks
    return newest.first_height + window if newest.version > _LAST_VERSION else inf


def used_spellings(
    trust: Trust, record: Record, account: Account, texts: Collection[str]
) -> dict[str, set[bytes]]:
    """Those that the account has used, for each text that has any."""
    if trust.genesis.version > _LAST_VERSION or not texts:
        return {}
    if len(texts) <= FEW_TEXTS:
        used = set(record.find(account, {it for text in texts for it in in_columns(text)}))
    else:
        used = record.references_expired_by(account, end_of_early_orders(trust))
    return {text: own for text in texts if used and (own := used.intersection(in_columns(text)))}
