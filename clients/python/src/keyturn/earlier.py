"""The receipts of transfers that a search has found, with few requests."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import replace
from functools import partial

from .accounts import Role
from .errors import NodeError
from .intents import Intent
from .parallel import for_each
from .past import Use, Uses
from .queries import Queries
from .reader import VerifiedReceipt
from .results import Conflict, Result, best_of, is_claim
from .runs import Run
from .transfers import Order, Pay, last_valid_of

# From this many transfers in a block, its part of the statement costs less than their receipts.
MIN_TRANSFERS_A_PAGE = 8


def results_of(
    queries: Queries, sender: bytes, intents: Sequence[Intent], among: Uses | Run[Use]
) -> dict[bytes, Result]:
    """Fetches the receipts of their references, and tells each payment's own from a rival's."""
    found = Uses(among.find({reference for intent in intents for reference in intent.references}))
    uses, results = [[*found.find(it.references)] for it in intents], dict[bytes, Result]()
    try:
        receipts = _receipts(queries, sender, found.items())
    except NodeError as error:
        error.add_note(
            f"{sum(map(bool, uses))} of these references have had an outcome, so none of them is "
            "sent again. Their receipts are what is missing."
        )
        raise
    for intent, each in zip(intents, uses, strict=True):
        outcomes = [
            it if it.order.does(intent.action, intent.details) else Conflict(it)
            for it in _oldest_first(receipts[use.transfer] for use in each)
            if it.order.details.created_ms == intent.details.created_ms
            and (it.order.reference == intent.reference or not is_claim(sender, it))
        ]
        if outcomes:
            results[intent.reference] = best_of(intent.reference, outcomes)
    return results


def receipts_of(queries: Queries, sender: bytes, uses: Iterable[Use]) -> list[VerifiedReceipt]:
    return _oldest_first(_receipts(queries, sender, uses).values())


def _oldest_first(receipts: Iterable[VerifiedReceipt]) -> list[VerifiedReceipt]:
    return sorted(receipts, key=lambda receipt: (receipt.height, receipt.position))


def _receipts(queries: Queries, sender: bytes, uses: Iterable[Use]) -> dict[bytes, VerifiedReceipt]:
    """By transfer id."""
    # Those with no height that were signed together are mostly in a few blocks.
    groups, found = defaultdict[object, set[bytes]](set), dict[bytes, VerifiedReceipt]()
    for use in uses:
        groups[use.height or last_valid_of(use.transfer)].add(use.transfer)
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

    A long order of version 4 also takes its `after`, which all of a sender's in one block share.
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
            pay = Pay(entry.counterparty, entry.amount)
            order = Order(
                sender, entry.reference, last_valid, pay, long=is_long, details=entry.details
            )
            if order.id != entry.transfer:
                after = after or queries.receipt(entry.transfer).order.after
                order = replace(order, long=False, after=after)
            proof = partial(queries.proof, entry.transfer)
            found[entry.transfer] = VerifiedReceipt.of(
                order, entry.outcome, entry.position, header, proof
            )
    return found
