"""Numbered pieces of bytes that change together, in an SQLite file or in memory."""

import os
import sqlite3
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, closing, contextmanager
from pathlib import Path
from threading import RLock
from typing import NamedTuple, Protocol

from . import forks
from .errors import Damaged, KeyFileError

_BUSY_S, _BUSY_PAUSE_S = 10, 0.005
# What SQLite says of a file's contents. Its other errors are of the disk, a lock or the process.
_DAMAGE = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR)


class Transaction(NamedTuple):
    get: Callable[[int], bytes]
    """A part that is missing is empty."""
    put: Callable[[int, bytes], None]


class Parts(Protocol):
    def transaction(self, *, writes: bool) -> AbstractContextManager[Transaction]: ...


class MemoryParts:
    """Its owner lets one thread at a time use it. A `fork` copies it between two transactions."""

    def __init__(self) -> None:
        self._parts: dict[int, bytes] = {}

    @contextmanager
    def transaction(self, *, writes: bool) -> Iterator[Transaction]:
        parts = dict(self._parts) if writes else self._parts
        yield Transaction(lambda part: parts.get(part, b""), parts.__setitem__)
        self._parts = parts


class _Turn:
    """Held for each use of SQLite and for a `fork`, since a child would inherit SQLite's locks."""

    def __init__(self) -> None:
        forks.register(self)
        if os.name == "posix":
            os.register_at_fork(
                before=self._before_fork,
                after_in_parent=lambda: self.lock.release(),
                after_in_child=self.renew,
            )

    def renew(self) -> None:
        self.lock = RLock()

    def _before_fork(self) -> None:
        self.lock.acquire()


_turn = _Turn()


class FileParts:
    """Processes may share the file. It is open only during a transaction, which ends on disk.

    A transaction raises `Damaged` for the file's contents, and `KeyFileError` for any other fault.
    """

    def __init__(self, file: Path) -> None:
        self.file = file

    @contextmanager
    def transaction(self, *, writes: bool) -> Iterator[Transaction]:
        forks.renew_if_forked()
        gives_up_at = time.monotonic() + _BUSY_S
        try:
            while True:
                with _turn.lock, closing(sqlite3.connect(self.file, 0, isolation_level=None)) as db:
                    if _begin(db, writes, may_wait=time.monotonic() < gives_up_at):
                        yield _transaction_of(db)
                        db.commit()
                        return
                time.sleep(_BUSY_PAUSE_S)
        except UnicodeDecodeError as error:
            raise Damaged("its table is damaged") from error
        except sqlite3.Error as error:
            if _code(error) in _DAMAGE:
                raise Damaged(str(error)) from error
            raise KeyFileError(f"cannot use {self.file} now: {error}") from error


def _begin(db: sqlite3.Connection, writes: bool, may_wait: bool) -> bool:
    """Takes every lock that the transaction needs. Returns false if another process holds one."""
    try:
        # A journal whose removal is not synced would undo the transaction after a loss of power.
        db.execute("PRAGMA synchronous = EXTRA")
        db.execute("CREATE TABLE IF NOT EXISTS part (id INTEGER PRIMARY KEY, data BLOB)")
        db.execute("BEGIN EXCLUSIVE" if writes else "BEGIN")
        db.execute("SELECT 1 FROM part LIMIT 1").fetchall()
    except sqlite3.Error as error:
        if may_wait and _code(error) == sqlite3.SQLITE_BUSY:
            return False
        raise
    return True


def _transaction_of(db: sqlite3.Connection) -> Transaction:
    def get(part: int) -> bytes:
        row = db.execute("SELECT CAST(data AS BLOB) FROM part WHERE id = ?", (part,)).fetchone()
        return row[0] if row and isinstance(row[0], bytes) else b""

    def put(part: int, data: bytes) -> None:
        db.execute("REPLACE INTO part VALUES (?, ?)", (part, data))

    return Transaction(get, put)


def _code(error: sqlite3.Error) -> int:
    """The primary result code, without the details in the higher bits."""
    return getattr(error, "sqlite_errorcode", 0) & 0xFF
