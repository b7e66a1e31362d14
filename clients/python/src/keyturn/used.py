"""The references that a sender has used: read from its statement once, and then kept up to date.

It is only a cache. Before each use it is tied to a verified account, by the hash of its sent record
or of its entries. So one that is missing, damaged, restored or of another history makes a payment
slower, never doubled. From protocol version 4 the sender's own receipts keep it up to date, and a
node lists only the orders that came from elsewhere.
"""

import sqlite3
from collections import OrderedDict
from collections.abc import Collection, Iterable
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from threading import Lock

from . import forks, lacking
from .attempts import Attempts
from .errors import Invalid, KeyFileError, NodeError, require
from .lacking import Listed
from .queries import Queries
from .reader import Account, VerifiedReceipt
from .sent import ZERO, SentOrder, hash_after
from .sent_store import Coverage, SentStore
from .transfers import first_valid

FILE_NAME = "sent.sqlite"
# A large write copies nearly the whole file, so a first reading makes few of them.
ENTRIES_A_WRITE = 200_000

# How many senders' caches a client holds open. Each takes up to 2 MB of memory.
MAX_SENDERS = 32
# SQLite keeps a database of this name in a temporary file once it outgrows that memory.
_TEMPORARY, _IN_MEMORY = "", ":memory:"
_DAMAGE = (Invalid, sqlite3.Error, UnicodeDecodeError)

Found = dict[bytes, set[tuple[int, bytes]]]


class Caches:
    """Those of the senders that were asked for last. Threads may share it."""

    def __init__(self, queries: Queries) -> None:
        self._queries = queries
        self._open: OrderedDict[tuple[bytes, Path | None], UsedReferences] = OrderedDict()
        self._inherited: list[UsedReferences] = []
        """SQLite forbids a child to use a connection of its parent, even to close it."""
        forks.register(self)

    def renew(self) -> None:
        self._inherited += self._open.values()
        self._open.clear()
        self._lock = Lock()

    def of(self, sender: bytes, directory: Path | None) -> "UsedReferences":
        forks.renew_if_forked()
        with self._lock:
            used = self._open.pop((sender, directory), None)
            used = self._open[sender, directory] = used or UsedReferences(self._queries, directory)
            oldest = self._open.popitem(last=False)[1] if len(self._open) > MAX_SENDERS else None
        if oldest is not None:
            oldest.close()
        return used

    def note(self, sender: bytes, receipts: Iterable[VerifiedReceipt]) -> None:
        """Tells each open cache of the sender about its own orders."""
        with self._lock:
            held = [used for (account, _), used in self._open.items() if account == sender]
        if held and self._queries.trust.committee.version >= 4:
            orders = [receipt.sent_order() for receipt in receipts]
            for used in held:
                used.note(orders)

    def close(self) -> None:
        forks.renew_if_forked()
        with self._lock:
            held = list(self._open.values())
        for used in held:
            used.close()


class UsedReferences:
    """Threads may share one."""

    def __init__(self, queries: Queries, wallet_directory: Path | None) -> None:
        self._queries = queries
        self._file: Path | str = wallet_directory / FILE_NAME if wallet_directory else _TEMPORARY
        self._is_a_wallets = wallet_directory is not None
        self._first = 0
        """Where a record with no wallet starts. Its store cannot tell, since look-ups move that."""
        self._store: SentStore | None = None
        self._tied: Coverage | None = None
        """The newest that this process has tied to the chain."""
        self._lock = Lock()

    def find(
        self,
        account: Account,
        since: int,
        references: Collection[bytes],
        attempts: Attempts | None,
        *,
        is_whole: bool,
    ) -> Found:
        """By reference, the height and id of its transfers, at least from `since` to the account's.

        If it has to forget what it has read, it first lists those references in `attempts`.
        """
        find = self._find_in_whole_record if is_whole else self._find
        with self._lock:
            for next_file in (self._file, _TEMPORARY, _IN_MEMORY):
                try:
                    return find(account, since, references, attempts)
                except _DAMAGE:
                    self._discard()
                    self._file = next_file
            return find(account, since, references, attempts)

    def note(self, orders: Collection[SentOrder]) -> None:
        """Keeps orders whose receipts have come, so that the next search need not read them."""
        with self._lock, suppress(*_DAMAGE):
            self._open().add_recent(orders)

    def forget(self, account: Account, attempts: Attempts | None) -> None:
        """Starts anew after the account's height."""
        with self._lock:
            try:
                self._start(self._held(account), account, account.height + 1, attempts)
                self._tie(self._empty(account, account.height + 1), account)
                self._first = account.height + 1
            except _DAMAGE as error:
                raise KeyFileError(f"cannot write {self._file}: {error}; move it away") from error

    def entries_read(self) -> int:
        """At least how many of the account's first entries no search has to read again."""
        with self._lock, suppress(*_DAMAGE):
            if held := self._open().coverage():
                return held.least_entries
        return 0

    def close(self) -> None:
        with self._lock:
            self._close()

    def _open(self) -> SentStore:
        self._store = self._store or SentStore(self._file)
        return self._store

    def _find_in_whole_record(
        self, account: Account, since: int, references: Collection[bytes], attempts: Attempts | None
    ) -> Found:
        """Another copy of a wallet may have paid before any `since`, and only the chain knows.

        Only before protocol version 4 does it skip pruned blocks below `since`.
        """
        held = self._held(account) if self._is_a_wallets else None
        first = min(since, held.first if held else self._first)
        try:
            return self._find(account, first, references, attempts)
        except NodeError as error:
            may_skip = first < since and self._queries.trust.committee.version < 4
            if error.code != "pruned" or not may_skip:
                raise
        found, self._first = self._find(account, since, references, attempts), since
        return found

    def _find(
        self, account: Account, since: int, references: Collection[bytes], attempts: Attempts | None
    ) -> Found:
        store, listed, may_list = self._open(), None, self._queries.trust.committee.version >= 4
        while True:
            held = self._held(account)
            serving = held if held and held.first <= since else None
            if serving and serving == self._tied and serving.end > account.height:
                if (found := store.find(serving, references)) is not None:
                    return found
            elif self._match(held, account, since, listed.orders if listed else store.recent()):
                continue
            elif may_list and (serving or since == 0):
                listed = lacking.fetch(self._queries, account, serving.end if serving else 0)
                may_list = False
            elif not serving or since > serving.end:
                self._start(held, account, since, attempts)
            elif serving.entries_hash == account.entries_hash or (
                serving.entries_hash is None and _is_silent_from(serving.first, account)
            ):
                self._tie(serving, account)
            elif serving.end > account.height:
                # Another process has read further, unless no node has a newer block.
                older, account = account, self._queries.account(account.id)
                is_explained = account.height > older.height and account.entries > older.entries
                require(is_explained, "the cache is of another history")
            else:
                self._read_pages(serving, account, listed)

    def _held(self, account: Account) -> Coverage | None:
        held, network = self._open().coverage(), self._queries.trust.genesis.hash
        return held if held and (held.network, held.account) == (network, account.id) else None

    def _match(
        self, held: Coverage | None, account: Account, since: int, orders: list[SentOrder]
    ) -> bool:
        """Ties the store to the account if `orders` lead from it to the proved sent record."""
        if account.sent is None:
            return False
        orders = [order for order in orders if order.height <= account.height]
        if held and held.first <= since:
            later = [order for order in orders if order.height >= held.end]
            # The hash of its entries leads on only if the account's record started there.
            for start in filter(None, (held.sent_hash, held.entries_hash)):
                if hash_after(start, later) == account.sent.hash:
                    self._tie(held, account, later)
                    return True
        is_ahead = held is not None and held.end > account.height + 1
        if is_ahead or hash_after(ZERO, orders) != account.sent.hash:
            return False
        self._open().start(empty := self._empty(account, 0))
        self._tie(empty, account, orders)
        return True

    def _start(
        self, held: Coverage | None, account: Account, first: int, attempts: Attempts | None
    ) -> None:
        """Replaces what the store holds by a range that starts at `first`."""
        store, window = self._open(), self._queries.trust.genesis.window_blocks
        if held and first < held.first and not _is_silent_from(first, account):
            # If those blocks are pruned, what it holds cannot be read again either.
            next(self._queries.pages(account.id, first, first))
        if held and attempts:
            # A height may be a node's word, but an id shows when its order can have taken effect.
            attempts.add((it, max(0, first_valid(id, window) - 1)) for it, id in store.references())
        store.start(self._empty(account, first))

    def _empty(self, account: Account, first: int) -> Coverage:
        return Coverage(self._queries.trust.genesis.hash, account.id, first, first, None, 0)

    def _read_pages(self, held: Coverage, account: Account, listed: Listed | None) -> None:
        """Reads up to the account's last order. Stores what it has read also if a page fails."""
        new, own, sent = held, list[SentOrder](), account.sent
        last = max(sent.height, held.end) if sent and sent.height else account.height
        # Only the statement has what came before version 4, and the listed orders may go on from it.
        stop = (
            listed.activation - 1
            if listed and max(held.end, 1) < listed.activation <= last
            else last
        )
        try:
            for page in self._queries.pages(account.id, held.end, stop, known=held.entries_hash):
                follows = new.entries_hash in (None, page.opening_hash)
                require(follows, "the cache is of another history")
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
                self._open().extend(held, new, own)
                self._tied = new

    def _tie(self, held: Coverage, account: Account, orders: Iterable[SentOrder] = ()) -> None:
        """Moves the end to the account's height, over heights at which it sent only `orders`."""
        self._tied = _through(account, held)
        self._open().extend(held, self._tied, orders)

    def _discard(self) -> None:
        self._close()
        if isinstance(self._file, Path):
            with suppress(OSError):
                self._file.unlink()

    def _close(self) -> None:
        if self._store is not None:
            self._store.close()
        self._store = self._tied = None


def _through(account: Account, held: Coverage) -> Coverage:
    return replace(
        held,
        end=account.height + 1,
        entries_hash=account.entries_hash,
        least_entries=account.entries,
        sent_hash=account.sent.hash if account.sent else held.sent_hash,
    )


def _is_silent_from(height: int, account: Account) -> bool:
    """Whether the account is proved to have sent nothing from that height on."""
    return height > account.height or (
        account.sent is not None and 0 < account.sent.height < height
    )
