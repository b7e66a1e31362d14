"""The long drafts of protocol version 4, whose orders each name the hash that the one before leaves."""

from collections.abc import Sequence
from contextlib import suppress

from .drafts import Draft, hash_if_settled
from .errors import NodeError
from .lacking import Listing
from .past import Use
from .queries import Queries
from .reader import Account
from .sent import SentOrder, hash_after
from .transfers import OUTCOMES


def turn_of(draft: Draft, account: Account) -> int | None:
    """The place of its next order. None if the account's hash is not one of the draft's."""
    row = [order.after for order in draft.orders if order.after]
    row.append(hash_if_settled(row[-1], draft.orders[-1].members()))
    return row.index(account.sent.hash) if account.sent.hash in row else None


def orders_since_drafting(
    queries: Queries, draft: Draft, account: Account, known: Sequence[SentOrder] = ()
) -> list[Use] | None:
    """The orders that lead from its `after` to the proved hash, if those are `known` or shown."""
    if (after := draft.after) is None:
        return None

    def leads(orders: Sequence[SentOrder]) -> bool:
        return hash_after(after, orders) == account.sent.hash

    first = draft.unpaid_through + 1
    orders = known if leads(known) else Listing(queries, account).fetch([], first, leads)
    if orders is None:
        with suppress(NodeError):
            pages = queries.pages(account.id, first, account.sent.height)
            orders = [order for page in pages for order in page.own_orders()]
    return [*map(Use.of, orders)] if orders is not None and leads(orders) else None


def settled_before(draft: Draft, turn: int) -> list[Use]:
    members = (member for order in draft.orders[:turn] for member in order.members())
    return [Use(member.reference, member.id, 0, OUTCOMES[None]) for member in members]


def undecided() -> NodeError:
    problem = (
        "the draft does not follow the account's last order, and no node shows that it is past"
    )
    return NodeError("undecided", f"{problem}. It may still take effect until it expires")
