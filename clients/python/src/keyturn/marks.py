"""Checks where an index has stopped. That may be in blocks that operators have given up since."""

import time

from .errors import NodeError, unless_refused
from .queries import Queries
from .reader import Account

Mark = tuple[int, bytes | None]
"""The last height that is indexed, and the account's running hash there if that is known."""

_START: Mark = (0, None)


def place_to_go_on(queries: Queries, account: Account, mark: Mark, allows_pruned: bool) -> Mark:
    """That is `mark`, unless the chain lacks it. Nothing tells where two histories part."""
    height, known = mark
    # Another process may have stored it a moment ago.
    for pause_s in (0, 2 * queries.trust.block_s):
        if height > account.height:
            time.sleep(pause_s)
            account = queries.account(account.id)
    if known == account.entries_hash:
        return min(height, account.height), known
    if height <= account.height and (known is None or not _is_denied(queries, account, mark)):
        return mark
    if not allows_pruned and _hash_before(queries, account, 1, None) is None:
        raise NodeError(
            "pruned",
            "the index of this dated account has read blocks that the nodes lack, and they have "
            "pruned the start of its statement. Name a node that has it, or make a client with "
            "`allow_pruned_references`",
        )
    return _START


def _is_denied(queries: Queries, account: Account, mark: Mark) -> bool:
    """Whether it is proved that the account had another hash there."""
    height, known = mark
    if height == account.height:
        return True
    # A node says `pruned` of a page that does not go on from the hash that it is given.
    shown = _hash_before(queries, account, height + 1, known)
    return (shown or _hash_before(queries, account, height + 1, None)) not in (None, known)


def _hash_before(
    queries: Queries, account: Account, height: int, known: bytes | None
) -> bytes | None:
    with unless_refused("pruned"):
        return next(queries.pages(account.id, height, height, 1, known)).opening_hash
    return None
