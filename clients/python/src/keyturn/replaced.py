"""Keys that a rekey has replaced get no new power, since they may have been stolen."""

from .errors import KeyFileError, NodeError
from .owners import Joint, Owner
from .queries import Queries
from .reader import Account


def check_unreplaced(queries: Queries, owner: Owner) -> None:
    """Refuses an owner with a holder whom its own account, or the owner's, has since replaced."""
    firsts: list[Owner] = [*owner.holders, owner] if isinstance(owner, Joint) else [owner]
    for first in firsts:
        # A holder needs no account of its own.
        account = _find(queries, first)
        if account and any(holder not in account.keys.holders for holder in first.holders):
            raise KeyFileError(
                f"the account {first.account_id.hex()} has replaced these keys; "
                "make a new wallet, and name that"
            )


def check_can_open(queries: Queries, owner: Owner) -> None:
    """An account that exists gets nothing new by an opening, which may be a repeat."""
    if isinstance(owner, Joint) and _find(queries, owner) is None:
        check_unreplaced(queries, owner)


def _find(queries: Queries, owner: Owner) -> Account | None:
    try:
        return queries.account(owner.account_id)
    except NodeError as error:
        if error.code != "not_found":
            raise
        return None
