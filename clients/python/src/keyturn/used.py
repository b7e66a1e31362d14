"""The references that a sender has used: read from its statement once, and then kept up to date.

Before each use the record is tied to a verified account, by the hash of its sent record or of its
entries. So one that is missing, damaged or restored never doubles a payment. But once nodes have
pruned the orders it is their only copy, so nothing is ever taken out of it.

From protocol version 4 the sender's own receipts keep it up to date, and a node lists only the
orders that came from elsewhere.
"""

import errno
import logging
from collections.abc import Callable, Collection, Iterable
from contextlib import suppress
from dataclasses import replace
from functools import partial
from pathlib import Path
from threading import Lock
from typing import TypeVar

from . import forks, lacking
from .errors import Damaged, KeyFileError, NodeError, Timeout
from .parts import MemoryParts
from .queries import Queries
from .reader import Account
from .record_files import RecordFiles, Store
from .sent import ZERO, SentOrder, hash_after
from .sent_directory import SentDirectory
from .sent_store import Coverage, Found, SentStore
from .transfers import Order, last_valid_of

T = TypeVar("T")

# A large write copies nearly the whole file, so a first reading makes few of them.
ENTRIES_A_WRITE = 200_000
# After how many of its newest receipts a wallet tries to go on with a node's list.
MAX_JOINS = 4
# The record may be damaged in each of its two places.
_TRIES = 3

_log = logging.getLogger("keyturn")


class Record:
    """One sender's orders from the height `first` on. Threads may share it.

    `start` is the account just before that height, if the caller has it.
    """

    def __init__(
        self,
        queries: Queries,
        sender: bytes,
        directory: Path | None = None,
        first: int = 0,
        start: Account | None = None,
    ) -> None:
        self._queries = queries
        self._empty = Coverage(queries.trust.genesis.hash, sender, first, first, None, 0)
        if start is not None:
            self._empty = _through(start, self._empty)
        self._files = RecordFiles(directory, self._empty) if directory else None
        self._memory = SentStore(MemoryParts())
        """The record, if it has no files."""
        self._tied: Coverage | None = None
        """The newest that this process has tied to the chain."""
        forks.register(self)

    def renew(self) -> None:
        self._lock = Lock()

    @property
    def has_been_read(self) -> bool:
        return self._tied is not None

    def find(self, account: Account, references: Collection[bytes]) -> Found:
        """Their transfers, at least up to the account's height."""
        try:
            return self._use(partial(self._find, account, references))
        except NodeError as error:
            if error.code != "pruned" or not self._use(self._adopt_machines_record):
                raise
        return self._use(partial(self._find, account, references))

    def references_expired_by(self, account: Account, height: float) -> set[bytes]:
        """Those of all its orders, up to the account's state, that had expired by that height."""

        def read() -> set[bytes]:
            while True:
                self._find(account, ())
                store, held = self._open()
                try:
                    orders = (
                        it for it in store.orders() if last_valid_of(it.transfer)[0] <= height
                    )
                    references = {it.reference for it in orders}
                except KeyFileError:
                    # Another process may just have merged a run.
                    if self._open()[1] == held:
                        raise
                else:
                    # Or it may have set the record aside.
                    if min(held.end, self._open()[1].end) > account.height:
                        return references

        self.find(account, ())
        return self._use(read)

    def settled_among(self, transfers: Collection[bytes]) -> set[bytes]:
        """Those that it knows to have settled. Only `sent/` keeps outcomes."""

        def read() -> set[bytes]:
            store, _ = self._open()
            orders = store.orders() if isinstance(store, SentDirectory) else ()
            return {it.transfer for it in orders if it.transfer in transfers and it.is_settled}

        return self._use(read)

    def note(self, orders: Collection[SentOrder]) -> bool:
        """Keeps orders whose receipts have come for the next search, and says whether it could."""
        try:
            self._use(lambda: self._open()[0].add_recent(orders))
        except KeyFileError as error:
            _log.warning("the next payment must read %d orders again: %s", len(orders), error)
            return False
        return True

    def keep_unanswered(self, orders: Iterable[Order], after: int) -> list[Path]:
        """Comes before they are sent, and returns their files. It raises on a full disk. Whoever
        keeps a wallet read-only relies on nodes alone to learn what became of them."""
        try:
            if self._files is not None:
                unanswered = self._files.unanswered()
                return [unanswered.add(order, after) for order in orders]
        except OSError as error:
            if error.errno in (errno.ENOSPC, errno.EDQUOT, errno.EFBIG):
                raise KeyFileError(f"an order that cannot be noted is not sent: {error}") from error
        return []

    def entries_read(self) -> int:
        """At least how many of the account's first entries no search has to read again."""
        tied = self._tied.least_entries if self._tied else 0
        return max(tied, self._use(lambda: self._open()[1].least_entries))

    def lacks_sent_hash(self) -> bool:
        """Whether it has yet to be tied to the sent record, from which its receipts lead on."""
        is_due = self._queries.trust.committee.version >= 4
        return is_due and self._use(lambda: self._open()[1].sent_hash) is None

    def known_height(self) -> int:
        """The highest at which it has seen the account, or a receipt of its own."""

        def read() -> int:
            store, held = self._open()
            return max([held.end - 1, *(order.height for order in store.recent())])

        return self._use(read)

    def _use(self, work: Callable[[], T]) -> T:
        forks.renew_if_forked()
        with self._lock:
            for _ in range(_TRIES):
                try:
                    return work()
                except Damaged as damage:
                    self._tied, self._memory = None, SentStore(MemoryParts())
                    if self._files is not None:
                        self._files.set_aside(damage)
            return work()

    def _open(self) -> tuple[Store, Coverage]:
        if self._files is not None:
            return self._files.open()
        return self._memory, self._memory.begin(self._empty)

    def _find(self, account: Account, references: Collection[bytes]) -> Found:
        listed_from, activation = None, 0
        while True:
            store, held = self._open()
            is_tied = self._tied is not None and held.place == self._tied.place
            if held.end > account.height and (is_tied or _is_state_of(held, account)):
                if (found := store.find(held, references)) is not None:
                    return found
            elif held.end > account.height + 1:
                account = self._account_at(held)
            elif _leads(held, account, recent := _between(store.recent(), held, account)):
                self._tie(store, held, account, recent)
            elif _is_state_of(held, account) or (
                held.entries_hash is None and _is_silent_from(held.first, account)
            ):
                self._tie(store, held, account)
            elif held.end > account.height:
                raise Damaged("it is of another history")
            elif listed_from is None or listed_from < activation == held.end:
                listed_from, listing = held.end, lacking.Listing(self._queries, account)
                if (orders := _join(listing, held, account, recent)) is None:
                    orders = self._guess(listing, held, account, recent)
                if orders is not None:
                    self._tie(store, held, account, orders)
                activation = listing.activation
            else:
                self._read_pages(store, held, account, activation)

    def _adopt_machines_record(self) -> bool:
        """Takes what `keyturn payment submit` has sent, and says whether that is anything new."""
        top = self._queries.trust.record_on_machine(self._empty.account)
        if top is None or self._empty.first > 0:
            return False
        store, held = self._open()
        try:
            other = SentDirectory(top, self._empty, may_write=False)
            further, recent = other.coverage(), other.recent()
            orders = other.orders() if further.end > held.end else ()
            new = [it for it in orders if not 0 < it.height < held.end]
        except (Damaged, KeyFileError):
            return False
        if further.end > held.end:
            store.extend(held, further, new)
        if receipts := {it for it in recent if it.height >= held.end} - set(store.recent()):
            store.add_recent(receipts)
        return further.end > held.end or bool(receipts)

    def _guess(
        self, listing: lacking.Listing, held: Coverage, account: Account, recent: list[SentOrder]
    ) -> list[SentOrder] | None:
        """The orders after `held`, though the receipts of some of the wallet's own never came.

        Those of other copies of the wallet must be in the blocks that a node still has.
        """
        if self._files is None or (sent := account.sent) is None:
            return None
        try:
            unanswered = self._files.unanswered()
            if machine := self._queries.trust.record_on_machine(account.id):
                unanswered.also_guess_from(machine)
            if not unanswered.has_any_from(held.end):
                return None
        except OSError:
            return None

        def guess(known: list[SentOrder]) -> list[SentOrder] | None:
            with suppress(OSError):
                for start in _starts(held):
                    if orders := unanswered.guess_path(start, held.end, sent.hash, known):
                        return orders
            return None

        return guess(recent) or listing.complete_unpruned(recent, held.end, guess)

    def _account_at(self, held: Coverage) -> Account:
        """Another process has read further than the node that this one has asked."""
        try:
            return self._queries.account(held.account, at_least=held.end - 1)
        except Timeout as error:
            error.add_note(f"The wallet's record has seen height {held.end - 1} of this network.")
            raise

    def _read_pages(self, store: Store, held: Coverage, account: Account, activation: int) -> None:
        """Reads up to the account's last order. Stores what it has read also if a page fails."""
        new, own, sent = held, list[SentOrder](), account.sent
        last = max(sent.height, held.end) if sent and sent.height else account.height
        # Only the statement has what came before version 4, and a node's list may go on from it.
        stop = activation - 1 if max(held.end, 1) < activation <= last else last
        try:
            for page in self._queries.pages(account.id, held.end, stop, known=held.entries_hash):
                if new.entries_hash not in (None, page.opening_hash):
                    raise Damaged("it is of another history")
                own += (orders := page.own_orders())
                new = replace(
                    new,
                    end=page.through + 1,
                    entries_hash=page.closing_hash,
                    least_entries=new.least_entries + len(page.entries),
                    sent_hash=new.sent_hash and hash_after(new.sent_hash, orders),
                )
                # With no order under version 4, the record counts the entries before that version.
                if new.end > last or (sent and not sent.height and new.least_entries >= sent.count):
                    new = _through(account, new)
                    break
                if len(own) >= ENTRIES_A_WRITE:
                    break
        finally:
            if new is not held:
                store.extend(held, new, own)
                self._tied = new

    def _tie(
        self, store: Store, held: Coverage, account: Account, orders: Iterable[SentOrder] = ()
    ) -> None:
        """Moves the end to the account's height, over heights at which it sent only `orders`."""
        self._tied = _through(account, held)
        store.extend(held, self._tied, orders)
        if self._files is not None:
            with suppress(OSError):
                self._files.unanswered().forget(held.end - 1)


def _join(
    listing: lacking.Listing, held: Coverage, account: Account, recent: list[SentOrder]
) -> list[SentOrder] | None:
    """The orders after `held`. If their blocks are pruned, its own receipts may be the first."""
    heights = sorted({order.height + 1 for order in recent}, reverse=True)
    for first in (held.end, *heights[:MAX_JOINS]):
        own = [order for order in recent if order.height < first]
        if (orders := listing.fetch(own, first, partial(_leads, held, account))) is not None:
            # The hash covers no height, so those of the list are not kept.
            return own + [order._replace(height=0) for order in orders[len(own) :]]
    return None


def _between(orders: list[SentOrder], held: Coverage, account: Account) -> list[SentOrder]:
    return [order for order in orders if held.end <= order.height <= account.height]


def _leads(held: Coverage, account: Account, orders: list[SentOrder]) -> bool:
    """Whether `orders` are all that the account has sent since `held`."""
    ends = (hash_after(start, orders) for start in _starts(held))
    return account.sent is not None and account.sent.hash in ends


def _starts(held: Coverage) -> list[bytes]:
    """The hash of its entries leads on only if the account's sent record started there."""
    starts = (ZERO,) if held.entries_hash is None else (held.sent_hash, held.entries_hash)
    return [start for start in starts if start]


def _is_state_of(held: Coverage, account: Account) -> bool:
    """Whether the account has the entries, or the orders, with which the record ends."""
    is_silent = account.sent is not None and held.sent_hash == account.sent.hash
    return is_silent or held.entries_hash == account.entries_hash


def _through(account: Account, held: Coverage) -> Coverage:
    sent_hash = account.sent.hash if account.sent else held.sent_hash
    return replace(
        held,
        end=account.height + 1,
        entries_hash=account.entries_hash,
        least_entries=account.entries,
        # Until its first entry under version 4, the account's next order may be no link of that hash.
        sent_hash=None if sent_hash == account.entries_hash else sent_hash,
    )


def _is_silent_from(height: int, account: Account) -> bool:
    """Whether the account is proved to have sent nothing from that height on."""
    return height > account.height or (
        account.sent is not None and 0 < account.sent.height < height
    )
