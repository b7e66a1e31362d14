"""The references that a sender has used: read from its statement once, and then kept up to date.

It is only a cache. Before each use it is tied to a verified account by the hash of its entries, so
one that is missing, damaged, restored or of another history makes a payment slower, never doubled.
"""

import sqlite3
from collections import OrderedDict
from collections.abc import Collection
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from threading import Lock

from . import forks
from .accounts import Entry, Role
from .attempts import Attempts
from .errors import Invalid, NodeError, require
from .queries import Queries
from .reader import Account
from .sent_store import Coverage, SentStore

FILE_NAME = "sent.sqlite"
# A later `since` keeps what was read before it, if no more entries than this lie between.
BRIDGED_ENTRIES = 10_000
# A large write copies nearly the whole file, so a first reading makes few of them.
ENTRIES_A_WRITE = 200_000

# How many senders' caches a client holds open. Each takes up to 2 MB of memory.
MAX_SENDERS = 32
# SQLite keeps a database of this name in a temporary file once it outgrows that memory.
_TEMPORARY, _IN_MEMORY = "", ":memory:"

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
        with self._lock:
            used = self._open.pop((sender, directory), None)
            used = self._open[sender, directory] = used or UsedReferences(self._queries, directory)
            oldest = self._open.popitem(last=False)[1] if len(self._open) > MAX_SENDERS else None
        if oldest is not None:
            oldest.close()
        return used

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
        self._store: SentStore | None = None
        self._tied: Coverage | None = None
        """The newest that this process has tied to the chain."""
        self._lock = Lock()

    def find(
        self, account: Account, since: int, references: Collection[bytes], attempts: Attempts | None
    ) -> Found:
        """By reference, the height and id of its transfers, at least from `since` to the account's.

        If it has to forget what it has read, it first lists those references in `attempts`.
        """
        with self._lock:
            for next_file in (self._file, _TEMPORARY, _IN_MEMORY):
                try:
                    return self._find(account, since, references, attempts)
                except (Invalid, sqlite3.Error, UnicodeDecodeError):
                    self._discard()
                    self._file = next_file
            return self._find(account, since, references, attempts)

    def close(self) -> None:
        with self._lock:
            self._close()

    def _find(
        self, account: Account, since: int, references: Collection[bytes], attempts: Attempts | None
    ) -> Found:
        store = self._store = self._store or SentStore(self._file)
        network, may_bridge = self._queries.trust.genesis.hash, True
        while True:
            held = store.coverage()
            if held is None or not _serves(held, network, account, since, may_bridge):
                if attempts and held and (held.network, held.account) == (network, account.id):
                    attempts.add((it, height - 1) for it, height in store.references())
                store.start(Coverage(network, account.id, since, since, None, 0))
            elif held == self._tied and held.end > account.height:
                if (found := store.find(held, references)) is not None:
                    return found
            elif held.entries_hash == account.entries_hash or held.first > account.height:
                self._tie(store, held, account)
            elif held.end > account.height:
                # Another process has read further, unless no node has a newer block.
                older, account = account, self._queries.account(account.id)
                is_explained = account.height > older.height and account.entries > older.entries
                require(is_explained, "the cache is of another history")
            else:
                try:
                    self._read_pages(store, held, account)
                except NodeError as error:
                    if error.code != "pruned" or held.end >= since:
                        raise
                    may_bridge = False

    def _read_pages(self, store: SentStore, held: Coverage, account: Account) -> None:
        """Stores what it has read also if the next page fails."""
        new, sent = held, list[Entry]()
        try:
            pages = self._queries.pages(
                account.id, held.end, account.height, known=held.entries_hash
            )
            for page in pages:
                follows = new.entries_hash in (None, page.opening_hash)
                require(follows, "the cache is of another history")
                sent += (entry for entry in page.entries if entry.role is not Role.RECEIVER)
                count = new.least_entries + len(page.entries)
                new = replace(
                    new, end=page.through + 1, entries_hash=page.closing_hash, least_entries=count
                )
                if len(sent) >= ENTRIES_A_WRITE:
                    break
        finally:
            if new is not held:
                store.extend(held, new, sent)
                self._tied = new

    def _tie(self, store: SentStore, held: Coverage, account: Account) -> None:
        """Moves the end to the account's height, over heights at which it has no entry."""
        end, entries_hash = account.height + 1, account.entries_hash
        self._tied = replace(
            held, end=end, entries_hash=entries_hash, least_entries=account.entries
        )
        store.extend(held, self._tied, [])

    def _discard(self) -> None:
        self._close()
        if isinstance(self._file, Path):
            with suppress(OSError):
                self._file.unlink()

    def _close(self) -> None:
        if self._store is not None:
            self._store.close()
        self._store = self._tied = None


def _serves(held: Coverage, network: bytes, account: Account, since: int, may_bridge: bool) -> bool:
    if (held.network, held.account) != (network, account.id) or since < held.first:
        return False
    is_near = account.entries - held.least_entries <= BRIDGED_ENTRIES
    return since <= held.end or (may_bridge and is_near)
