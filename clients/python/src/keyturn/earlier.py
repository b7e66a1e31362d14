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
    by_height, found = defaultdict[int, set[bytes]](set), dict[bytes, VerifiedReceipt]()
    for height, transfer in uses:
        by_height[height].add(transfer)
    for height, ids in by_height.items():
        if len(ids) >= MIN_TRANSFERS_A_PAGE:
            found |= _from_statement(queries, sender, height, ids)
    deadline = queries.deadline()

    def fetch(transfer: bytes) -> None:
        found[transfer] = queries.receipt(transfer, deadline)
        deadline.restart()

    for_each([it for ids in by_height.values() for it in ids if it not in found], fetch, deadline)
    return found


def _from_statement(
    queries: Queries, sender: bytes, height: int, ids: set[bytes]
) -> dict[bytes, VerifiedReceipt]:
    """An entry and its transfer's id give the whole order of a payment, but of no other action.

    A long order also takes its `after`, which all of a sender's in one block share.
    """
    # The height may be a node's word. And a page, unlike a receipt, needs the entry before it.
    if not 0 < height <= queries.trust.height:
        return {}
    try:
        (page,) = queries.pages(sender, height, height)
    except NodeError:
        return {}
    header, found = queries.ask(lambda reader: reader.header(height, known=True)), {}
    after = None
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
