"""A map in SQLite, which itself has no checksums, that notices damage to its rows.

Each row names the next key, so an intact one also proves that no key between the two is missing.
"""

import sqlite3
from hashlib import sha256

_TABLE = """
    CREATE TABLE IF NOT EXISTS checked (key BLOB PRIMARY KEY, next BLOB, value BLOB, sum BLOB)
    WITHOUT ROWID
"""
_KEY_BYTES = 16
_FIRST, _END = b"", b"\xff" * (_KEY_BYTES + 1)


class Damaged(sqlite3.DatabaseError):
    pass


class CheckedMap:
    def __init__(self, db: sqlite3.Connection) -> None:
        self._db = db
        db.execute(_TABLE)

    def lock(self) -> None:
        """Keeps other processes from writing until the transaction ends."""
        self._db.execute("BEGIN IMMEDIATE")

    def get(self, name: bytes) -> bytes | None:
        found, _, value = self._row_for(key := _key(name))
        return value if found == key else None

    def put(self, name: bytes, value: bytes) -> None:
        before, after, its_value = self._row_for(key := _key(name))
        if before != key:
            self._write(before, key, its_value)
        self._write(key, after, value)

    def _row_for(self, key: bytes) -> tuple[bytes, bytes, bytes]:
        """The row of `key`, or else the one before its place."""
        query = "SELECT key, next, value, sum FROM checked WHERE key <= ? ORDER BY key DESC LIMIT 1"
        match self._db.execute(query, (key,)).fetchone():
            case (bytes(found), bytes(after), bytes(value), checksum):
                if checksum == _sum(found, after, value) and found <= key < after:
                    return found, after, value
            case None if not self._db.execute("SELECT 1 FROM checked LIMIT 1").fetchone():
                return _FIRST, _END, b""
        raise Damaged("a row is damaged or missing")

    def _write(self, key: bytes, after: bytes, value: bytes) -> None:
        row = (key, after, value, _sum(key, after, value))
        self._db.execute("REPLACE INTO checked VALUES (?, ?, ?, ?)", row)


def _key(name: bytes) -> bytes:
    return sha256(name).digest()[:_KEY_BYTES]


def _sum(key: bytes, after: bytes, value: bytes) -> bytes:
    return sha256(bytes([len(key), len(after)]) + key + after + value).digest()[:8]
