"""Fetches an account's own orders of protocol version 4, as a node lists them."""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass

from .encoding import U64, Hash
from .errors import NodeError, require
from .queries import Queries
from .reader import Account, Reader
from .references import Reference
from .sent import Sent, SentOrder
from .transfers import Outcome

# A node reads a full block for one order in less time than this.
_ORDER_S = 0.05


@dataclass(frozen=True)
class Own:
    reference: Reference
    transfer: Hash
    height: U64
    outcome: Outcome


@dataclass(frozen=True)
class _Page:
    activation: U64
    through: U64
    orders: tuple[Own, ...]


@dataclass(frozen=True)
class Listed:
    """One node's word. The orders count only if they lead to a proved hash, which covers no height."""

    activation: int
    """The first height of protocol version 4."""
    orders: list[SentOrder]


class Listing:
    """Asks one node after another, until one lists orders that lead to the proved hash."""

    def __init__(self, queries: Queries, account: Account) -> None:
        self._queries, self._account = queries, account
        self.activation = 0
        """The first height of protocol version 4, if a node has named it. This is unproved."""

    def fetch(
        self, known: list[SentOrder], first: int, leads: Callable[[list[SentOrder]], bool]
    ) -> list[SentOrder] | None:
        """`known`, and the orders from the height `first` on.

        After a refusal, the statement has them or names the cause.
        """
        if (sent := self._account.sent).height < max(first, 1):
            return None

        def ask(reader: Reader) -> list[SentOrder]:
            listed = read(reader, self._account.id, sent, first)
            self.activation = listed.activation
            require(leads(orders := known + listed.orders), "the orders do not give the hash")
            return orders

        with suppress(NodeError):
            refusals = ("not_found", "pruned", "unauthorized", "bad_answer")
            return self._queries.ask(ask, give_up_on=refusals)
        return None


def read(reader: Reader, account: bytes, sent: Sent, first: int) -> Listed:
    orders: list[SentOrder] = []
    while True:
        path = f"/v1/accounts/{account.hex()}/sent?from={first}&to={sent.height}"
        page = reader.node.get_encoded(path, _Page)
        for it in page.orders:
            require(
                first <= it.height <= page.through, "the orders are not in their heights' order"
            )
            orders.append(SentOrder(it.height, len(orders), it.transfer, it.reference, it.outcome))
            first = it.height
        require(len(orders) <= sent.count, "it lists more orders than the account has sent")
        if page.through == sent.height:
            return Listed(page.activation, orders)
        # A page ends early only with an order, so a liar cannot go on for ever.
        require(bool(page.orders) and first == page.through < sent.height, "a page ends too early")
        first += 1
        reader.node.note_claim(len(page.orders) * _ORDER_S)


def said_first_order(reader: Reader, account: bytes, first: int, last: int) -> int:
    """The first of those heights at which the node's disk has an order of the account. Unproved."""
    path = f"/v1/accounts/{account.hex()}/sent?from={first}&to={last}"
    orders = reader.node.get_encoded(path, _Page).orders
    return min([last + 1, *(it.height for it in orders if it.height >= first)])


def said_orders(reader: Reader, account: bytes, first: int, last: int) -> list[Own]:
    """All that the node's disk has at those heights. Unproved."""
    orders = list[Own]()
    while first <= last:
        path = f"/v1/accounts/{account.hex()}/sent?from={first}&to={last}"
        page = reader.node.get_encoded(path, _Page)
        goes_on = bool(page.orders) and first <= page.through < last
        require(goes_on or page.through == last, "a page ends at a wrong height")
        orders += page.orders
        first = page.through + 1
    return orders
