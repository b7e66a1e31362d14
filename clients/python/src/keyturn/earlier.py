"""The receipts of transfers that a search has found, with few requests."""

from collections import defaultdict
from collections.abc import Iterable
from functools import partial

from .accounts import Role
from .errors import NodeError
from .parallel import for_each
from .proofs import ProofFile
from .queries import Queries
from .reader import VerifiedReceipt
from .transfers import Order, Pay, last_valid_of

# From this many transfers in a block, its part of the statement costs less than their receipts.
MIN_TRANSFERS_A_PAGE = 8

Use = tuple[int, bytes]
"""The height and id of a transfer. The height is only a hint."""


def receipts(queries: Queries, sender: bytes, uses: Iterable[Use]) -> dict[bytes, VerifiedReceipt]:
    """By transfer id."""
    # Those with no height that were signed together are mostly in a few blocks.
    groups, found = defaultdict[object, set[bytes]](set), dict[bytes, VerifiedReceipt]()
    for height, transfer in uses:
        groups[height or last_valid_of(transfer)].add(transfer)
    for key, ids in groups.items():
        while len(ids) >= MIN_TRANSFERS_A_PAGE:
            if isinstance(key, int):
                more = _from_statement(queries, sender, key, ids, None)
            else:
                first = queries.receipt(ids.pop())
                found[first.order.id] = first
                more = _from_statement(queries, sender, first.height, ids, first.order.after)
            if not more:
                break
            found |= more
            ids.difference_update(more)
    deadline = queries.deadline()

    def fetch(transfer: bytes) -> None:
        found[transfer] = queries.receipt(transfer, deadline)
        deadline.restart()

    for_each([it for ids in groups.values() for it in ids], fetch, deadline)
    return found


def _from_statement(
    queries: Queries, sender: bytes, height: int, ids: set[bytes], after: bytes | None
) -> dict[bytes, VerifiedReceipt]:
    """An entry and its transfer's id give the whole order of a payment, but of no other action.

    A long order also takes its `after`, which all of a sender's in one block share.
    """
    try:
        (page,) = queries.pages(sender, height, height)
    except NodeError:
        # A page also needs the block of the entry before it, and a receipt does not.
        return {}
    header, found = queries.ask(lambda reader: reader.header(height, known=True)), {}
    for entry in page.entries:
        if entry.role is Role.PAYER and entry.transfer in ids:
            last_valid, is_long = last_valid_of(entry.transfer)
            if is_long and after is None:
                after = queries.receipt(entry.transfer).order.after
            pay, named = Pay(entry.counterparty, entry.amount), after if is_long else None
            order = Order(sender, entry.reference, last_valid, pay, after=named)
            proof = partial(_proof, queries, entry.transfer)
            found[entry.transfer] = VerifiedReceipt.of(
                order, entry.outcome, entry.position, header, proof
            )
    return found


def _proof(queries: Queries, transfer: bytes) -> ProofFile:
    return queries.receipt(transfer).proof
