"""Keys that a rekey has replaced get no new power, since they may have been stolen."""

import time

from .deadline import Deadline
from .errors import Invalid, KeyFileError, NodeError, Timeout
from .owners import Joint, Owner
from .queries import Queries
from .reader import Account, Reader, VerifiedReceipt
from .refusals import LASTING_CODES, RESTART_S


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


def check_not_overtaken(queries: Queries, rekey: VerifiedReceipt, keys: Owner) -> None:
    """Two copies of a wallet can each settle a rekey in one block, and the later keys stay."""
    if not rekey.settled:
        return
    present = _keys_after(queries, rekey)
    if present != keys and not (rekey.earlier and _has_outlasted_its_block(queries, rekey)):
        raise KeyFileError(
            "the rekey has settled, but another one has replaced its keys since. Keep every copy "
            "of the wallet: only the one that made that rekey reaches the money"
        )


def _keys_after(queries: Queries, rekey: VerifiedReceipt) -> Owner:
    """The account's keys as of that block, or of a later one."""
    patience = Deadline(RESTART_S)
    while True:
        try:
            return queries.account(rekey.order.sender, patience, at_least=rekey.height).keys
        except (NodeError, Timeout) as error:
            if patience.left() <= 0:
                raise Timeout(
                    "the rekey has settled, but no node shows whether another one has replaced "
                    f"its keys. Keep every copy of the wallet: {error}"
                ) from error
        time.sleep(RESTART_S / 50)


def _has_outlasted_its_block(queries: Queries, rekey: VerifiedReceipt) -> bool:
    """Whether the statement shows that no change of keys followed it in its block."""
    pages = queries.pages(rekey.order.sender, rekey.height, rekey.height)
    entries = (it for page in pages for it in page.entries)
    may_be_rekeys = [it.transfer for it in entries if it.outcome.settled and not it.amount]
    return may_be_rekeys[-1:] == [rekey.order.id]


def _find(queries: Queries, owner: Owner) -> Account | None:
    """Absence has no proof, so one node of two is not believed. The other gets time to come back."""
    heard, patience = set[str](), Deadline(RESTART_S)
    deadline, at_least = queries.deadline(), queries.trust.acknowledged_height()

    def read(reader: Reader) -> Account:
        try:
            return reader.account(owner.account_id)
        except (Invalid, NodeError) as error:
            if isinstance(error, Invalid) or error.code in LASTING_CODES:
                heard.add(reader.node.address.url)
            raise

    while True:
        try:
            return queries.ask_newest(read, deadline, at_least)
        except NodeError as error:
            if error.code != "not_found":
                raise
        if len(heard) >= min(2, queries.nodes.count):
            return None
        if patience.left() <= 0:
            raise NodeError(
                "unreachable",
                f"only one node says that {owner.account_id.hex()} has no account, so its keys may "
                "have been replaced. Try again, or name a further node",
            )
