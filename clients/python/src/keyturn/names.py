"""The references under which dated accounts have paid.

The chain forgets each after a window, and would then pay a retry that has another `created`.
"""

import logging
import sqlite3
from bisect import bisect_left
from collections.abc import Callable, Sequence
from contextlib import closing
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import TypeVar

from . import forks
from .bodies import Body
from .checked_map import CheckedMap
from .clearing import Accept, Decline, Hold
from .details import Details
from .errors import NodeError, Reused, unless_refused
from .intents import Intent
from .lacking import Own, said_first_order, said_orders
from .marks import place_to_go_on
from .queries import Queries
from .reader import Account, Reader
from .references import OF_TERMS
from .transfers import Outcome, Pay, Unpaid

T = TypeVar("T")
_Use = tuple[bytes, Details, Outcome]

_log = logging.getLogger("keyturn")
_sqlite = forks.Gate("SQLite")


class UsedNames:
    """An index of verified statements. Threads and processes may share its file.

    It has each order's reference with its `created`, and that reference alone.
    """

    def __init__(self, file: Path | None, allows_pruned: bool) -> None:
        self._file, self._allows_pruned = file, allows_pruned
        self._built = set[bytes]()
        """The accounts that it has read to the end. Nobody has accepted a later hole in those."""
        self._checked = set[bytes]()
        """The accounts whose stored marks it has held to the chain."""
        self._memory: sqlite3.Connection | None = None

    def require_unused(self, queries: Queries, account: Account, intents: Sequence[Intent]) -> None:
        """Raises if one's reference is used with another `created`, or if nothing shows that."""
        if not (checked := [it for it in intents if _can_be_redated(it)]):
            return

        def require(db: CheckedMap) -> None:
            for intent in checked:
                if db.get(account.id + intent.reference + _key(intent.details.created_ms)) is None:
                    for name in (intent.reference, *intent.others_in_log):
                        if (paid := db.get(account.id + name)) is not None:
                            raise _reused(intent, paid)

        self._search(queries, account, require)

    def used_among(
        self, queries: Queries, account: Account, names: Sequence[tuple[bytes, int | None]]
    ) -> list[bytes]:
        """Those references that are used. Release 0.5.0 noted a rejected one only with its `created`."""
        used = list[bytes]()

        def find(db: CheckedMap) -> None:
            used[:] = [
                name
                for name, created in names
                if any(db.get(account.id + name + it) is not None for it in (b"", _key(created)))
            ]

        self._search(queries, account, find)
        return used

    def _search(
        self, queries: Queries, account: Account, search: Callable[[CheckedMap], None]
    ) -> None:
        def if_current(db: CheckedMap) -> bool:
            # The unread part may hold this very payment.
            if _mark(db, account)[0] < account.height:
                return False
            self._built.add(account.id)
            search(db)
            return True

        self._check_mark_once(queries, account)
        while not self._use(if_current):
            self.catch_up(queries, account)

    def _check_mark_once(self, queries: Queries, account: Account) -> None:
        if account.id not in self._checked:
            self._set_mark_back(queries, account)
            self._checked.add(account.id)

    def _set_mark_back(self, queries: Queries, account: Account) -> bool:
        """Does so if the chain lacks it. All references stay."""
        mark = self._use(lambda db: _mark(db, account))
        height, known = place = place_to_go_on(queries, account, mark, self._allows_pruned)

        def rewind(db: CheckedMap) -> None:
            db.lock()
            if _mark(db, account) == mark:
                db.put(account.id, height.to_bytes(8) + (known or b""))

        if place != mark:
            self._use(rewind)
        return place != mark

    def catch_up(self, queries: Queries, account: Account) -> None:
        self._check_mark_once(queries, account)
        while (mark := self._use(lambda db: _mark(db, account)))[0] < account.height:
            first, known = mark[0] + 1, mark[1]
            if known == account.entries_hash or not _may_have_ordered(queries, account, first):
                if known == account.entries_hash or not self._set_mark_back(queries, account):
                    self._add(account, mark, (), (account.height, account.entries_hash))
                continue
            try:
                page = next(queries.pages(account.id, first, account.height, known=known))
            except NodeError as error:
                if error.code != "pruned":
                    raise
                if not self._set_mark_back(queries, account):
                    self._go_past_pruned(queries, account, mark)
            else:
                orders = (it for it in page.entries if it.role.is_senders)
                uses = [(it.reference, it.details, it.outcome) for it in orders]
                self._add(account, mark, uses, (page.through, page.closing_hash))

    def _go_past_pruned(
        self, queries: Queries, account: Account, mark: tuple[int, bytes | None]
    ) -> None:
        """A page needs the hash before it, so this takes the first kept block with an order whole.

        A closed network shows an account no block, so there the hole reaches to the first page. If the
        user accepts it, the index still gets the orders in it that nodes list.
        """
        first, body, listed = mark[0] + 1, None, list[_Use]()
        start, all_agree = _first_to_read(queries, account, first, by_orders=True)
        if start <= account.height and (body := _whole_block(queries, start)) is None:
            # A receipt would show an order, but not that its block has no other.
            start, all_agree = _first_to_read(queries, account, first, by_orders=False)
            if start == first:
                raise NodeError("pruned", "no node goes on from the index of this dated account")
        if start > first and _may_have_ordered(queries, account, first, start - 1):
            if not (self._allows_pruned and all_agree) or account.id in self._built:
                raise NodeError(
                    "pruned",
                    "the nodes have pruned blocks that may hold unread payments of this dated "
                    "account, so a retry with another `created` could pay twice. Name a node that "
                    "has them, or make a client with `allow_pruned_references` while all nodes answer",
                )
            _log.warning("the index lacks the pruned references below height %s", start)
            if body is None:
                listed = _listed(queries, account, first, start - 1)
        if start > account.height:
            self._add(account, mark, listed, (account.height, account.entries_hash))
            return
        if body is None:
            self._add(account, mark, listed, (start - 1, None))
            return
        orders = ((it.transfer.order, it.outcome) for it in body.transfers)
        uses = [
            (order.reference, order.details, outcome)
            for order, outcome in orders
            if order.sender == account.id and outcome.hold is not Unpaid.EXPIRED
        ]
        hashes = (it.entries_hash for it in body.postings if it.account == account.id)
        self._add(account, mark, uses, (start, next(hashes, None)))

    def _add(
        self,
        account: Account,
        before: tuple[int, bytes | None],
        uses: Sequence[_Use],
        after: tuple[int, bytes | None],
    ) -> None:
        def add(db: CheckedMap) -> None:
            db.lock()
            if before[0] <= _mark(db, account)[0] < after[0]:
                for reference, details, outcome in uses:
                    name, created = account.id + reference, _key(details.created_ms)
                    db.put(name + created, b"")
                    # An error names the time of the order that has paid, if any has.
                    if outcome.reason is None or db.get(name) is None:
                        db.put(name, created)
                db.put(account.id, after[0].to_bytes(8) + (after[1] or b""))

        self._use(add)

    def _use(self, work: Callable[[CheckedMap], T]) -> T:
        """One transaction. An index whose file fails is built anew in memory."""
        with _sqlite.passing():
            if self._file is not None:
                try:
                    self._file.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
                    with closing(sqlite3.connect(self._file, timeout=60)) as db, db:
                        return work(CheckedMap(db))
                except (OSError, sqlite3.Error, UnicodeError) as error:
                    _log.warning("cannot use the index of references %s: %s", self._file, error)
                    self._file = None
            self._memory = self._memory or sqlite3.connect(":memory:", check_same_thread=False)
            with self._memory as db:
                return work(CheckedMap(db))


def _mark(db: CheckedMap, account: Account) -> tuple[int, bytes | None]:
    """The last height that is indexed, and the account's running hash there if that is known."""
    mark = db.get(account.id) or b""
    return int.from_bytes(mark[:8]), mark[8:] or None


def _whole_block(queries: Queries, height: int) -> Body | None:
    try:
        return queries.ask(lambda reader: reader.body(height))
    except NodeError as error:
        if error.code != "not_permitted" or not queries.trust.is_closed:
            raise
    return None


def _listed(queries: Queries, account: Account, first: int, last: int) -> list[_Use]:
    """Each order at those heights that any node lists, from its receipt. All nodes must answer."""

    def ask(reader: Reader) -> list[Own]:
        with unless_refused("pruned"):
            return said_orders(reader, account.id, first, last)
        return []

    lists = queries.ask_each(ask, queries.deadline())
    if len(lists) < queries.nodes.count:
        raise NodeError("pruned", "a node has not listed the orders that it has kept; try again")
    # The chain has ordered an expiry, and not the account.
    own = (it for each in lists.values() for it in each if it.outcome.hold is not Unpaid.EXPIRED)
    receipts = map(queries.receipt, {it.transfer for it in own})
    return [
        (it.order.reference, it.order.details, it.outcome)
        for it in receipts
        if it.order.sender == account.id
    ]


def _first_to_read(
    queries: Queries, account: Account, first: int, by_orders: bool
) -> tuple[int, bool]:
    """By the nodes' word, the first height from `first` on that begins a page, or has an order.

    It also says whether every node has answered, since a hole would outlast its silence.
    """
    heard = set[int]()

    def ask_each(question: Callable[[Reader], T]) -> list[T]:
        answers = queries.ask_each(question, queries.deadline())
        heard.add(len(answers))
        return [*answers.values()]

    def is_kept(height: int) -> bool:
        def has_page(reader: Reader) -> bool:
            with unless_refused("pruned"):
                return bool(reader.statement_page(account.id, height, account.height, 1, None))
            return False

        return any(ask_each(has_page))

    def first_order(reader: Reader) -> int:
        with unless_refused("pruned"):
            return said_first_order(reader, account.id, first, account.height)
        return account.height + 1

    start = min(ask_each(first_order) if by_orders else (), default=account.height + 1)
    # An archive serves pages, and lists no orders.
    start = first + bisect_left(range(first, start), True, key=is_kept)
    return start, heard == {queries.nodes.count}


def _key(created_ms: int | None) -> bytes:
    return b"-" if created_ms is None else b"%d" % created_ms


def _can_be_redated(intent: Intent) -> bool:
    """Whether the chain would take a retry with another `created` for a new order, where that matters."""
    action = intent.action
    # A hold ends once. A drafted cancellation has the time of its draft, which may be that very retry.
    if isinstance(action, Accept | Decline) or intent.is_drafted:
        return False
    pays = isinstance(action, Pay) or (isinstance(action, Hold) and action.terms is None)
    is_timed = intent.details.created_ms is not None
    return (pays or is_timed) and not intent.reference.startswith(OF_TERMS)


def _may_have_ordered(queries: Queries, account: Account, first: int, last: int = 2**64) -> bool:
    """A rise of the floor covers the outcomes of half a window, from the one that scheduled it."""
    if (floor := account.floor) is None or account.has_logged:
        return True
    window = queries.trust.genesis.window_blocks
    starts = [it.height - window - 1 for it in (floor.older, floor.newer) if it.height]
    is_earlier = floor.base > 0 and first < starts[0]
    return is_earlier or any(it <= last and first <= it + window // 2 for it in starts)


def _reused(intent: Intent, created: bytes) -> Reused:
    other = "none"
    if created != _key(None):
        time = datetime.fromtimestamp(0, UTC) + timedelta(milliseconds=int(created))
        other = time.isoformat(timespec="milliseconds")
    return Reused(
        "reused",
        f"a payment with another `created`, {other}, has the reference "
        f"{intent.text or intent.reference.hex()}, so this one is not sent. Repeat the first as it "
        "was, or give a new payment a new reference",
    )
