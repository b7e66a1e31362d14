"""Reads the orders that an account sent before protocol version 5, and proves that they are all."""

from collections.abc import Iterable, Iterator, Sequence
from functools import partial
from typing import NamedTuple, Self

from .lacking import Listing
from .queries import Queries
from .reader import Account
from .sent import ZERO, SentOrder, hash_after
from .transfers import Outcome

# After how many of an old record's newest receipts a node's list may go on.
_MAX_JOINS = 4


class Use(NamedTuple):
    """One outcome of a reference."""

    reference: bytes
    transfer: bytes
    height: int
    """Only a hint, and perhaps 0."""
    outcome: Outcome | None
    """Unknown if it comes from a `sent.sqlite`."""

    @classmethod
    def of(cls, order: SentOrder) -> Self:
        return cls(order.reference, order.transfer, order.height, order.outcome)


class Uses:
    """In memory, with the look-ups of a `Run`."""

    def __init__(self, uses: Iterable[Use] = ()) -> None:
        self._by_reference: dict[bytes, list[Use]] = {}
        self.add(uses)

    def add(self, uses: Iterable[Use]) -> None:
        for use in uses:
            self._by_reference.setdefault(use.reference, []).append(use)

    def find(self, wanted: Iterable[bytes]) -> Iterator[Use]:
        return (use for reference in wanted for use in self._by_reference.get(reference, ()))

    def items(self) -> Iterator[Use]:
        return self.find(self._by_reference)


class Mark(NamedTuple):
    """A place in an account's history: just before the height `end`, with its two hashes there."""

    end: int
    entries_hash: bytes
    sent_hash: bytes | None

    @classmethod
    def after(cls, account: Account) -> Self:
        return cls(account.height + 1, account.entries_hash, account.sent.hash)

    def leads_to(self, account: Account, orders: Sequence[SentOrder]) -> bool:
        """The hash of its entries leads on only if the account's sent record started there."""
        starts = filter(None, (self.sent_hash, self.entries_hash))
        return any(hash_after(start, orders) == account.sent.hash for start in starts)


OPENING = Mark(0, ZERO, None)


def orders_since(
    queries: Queries, account: Account, mark: Mark, receipts: Iterable[SentOrder] = ()
) -> list[SentOrder] | None:
    """All from the mark up to the account's sent record. None if the mark is of another history.

    `receipts` are some of them, whose blocks the nodes may have pruned.
    """
    known = sorted({it for it in receipts if it.height >= mark.end})
    if mark.leads_to(account, known):
        return known
    listing = Listing(queries, account)
    joins = sorted({order.height + 1 for order in known}, reverse=True)[:_MAX_JOINS]
    for first in (mark.end, *joins):
        before = [order for order in known if order.height < first]
        if (orders := listing.fetch(before, first, partial(mark.leads_to, account))) is not None:
            return orders
    last = account.sent.height or (account.log_since or account.height + 1) - 1
    # Only the statement has what came before version 4, and a node's list may go on from it.
    stop = listing.activation - 1 if max(mark.end, 1) < listing.activation <= last else last
    orders, running = [], mark.entries_hash
    for page in queries.pages(account.id, mark.end, stop, known=running if mark.end else None):
        if page.opening_hash != running:
            return None
        orders += page.own_orders()
        running = page.closing_hash
        if page.through == last or running == account.sent.hash:
            return orders
    if stop == last:
        # The account's last order is before the mark, so its statement has nothing to add.
        return [] if _is_on_history(queries, account, mark) else None
    rest = orders_since(queries, account, Mark(stop + 1, running, None), known)
    return None if rest is None else orders + rest


def _is_on_history(queries: Queries, account: Account, mark: Mark) -> bool:
    if mark.entries_hash == account.entries_hash:
        return True
    last = min(mark.end, account.height)
    pages = queries.pages(account.id, mark.end, last, known=mark.entries_hash)
    return any(page.opening_hash == mark.entries_hash for page in pages)
