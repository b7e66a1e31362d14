"""Which file of a wallet holds its record of orders. No such file is ever deleted or replaced."""

import logging
import os
import secrets
from contextlib import suppress
from pathlib import Path

from .errors import KeyFileError
from .parts import Damaged, FileParts, MemoryParts
from .sent_store import Coverage, SentStore

_log = logging.getLogger("keyturn")


class RecordFiles:
    """The first network that a wallet pays on gets `sent.sqlite`, and each other its own file."""

    def __init__(self, directory: Path, empty: Coverage) -> None:
        self._directory, self._empty = directory, empty
        self._first = directory / "sent.sqlite"
        self._own = directory / f"sent-{empty.network.hex()}.sqlite"
        self._copy: SentStore | None = None
        """It stands in for a file that this process may only read."""
        self._opened: tuple[Path, int | None] = (self._first, None)

    def open(self) -> tuple[SentStore, Coverage]:
        """The account's record as it is now. It is begun if there is none."""
        if not all(map(_is_writable, (self._directory, self._first, self._own))):
            self._copy = self._copy or self._read_into_memory()
            return self._copy, self._copy.begin(self._empty)
        for file in (self._own,) if self._own.exists() else (self._first, self._own):
            self._opened = file, _inode(file)
            if file.is_dir():
                raise Damaged("it is a directory")
            held = (store := SentStore(FileParts(file))).begin(self._empty)
            if self._is_own(held):
                return store, held
        raise Damaged("it is the record of another account")

    def set_aside(self, cause: Damaged) -> None:
        """Renames the file that was opened last, unless another process has done so."""
        (file, inode), self._copy = self._opened, None
        aside = file.with_name(f"{file.name}.damaged-{secrets.token_hex(8)}")
        try:
            if inode is not None and _inode(file) == inode:
                # SQLite would apply the old file's journal to the new one.
                with suppress(FileNotFoundError):
                    os.rename(f"{file}-journal", f"{aside}-journal")
                file.rename(aside)
                _log.warning("%s is damaged (%s), and is kept as %s", file, cause, aside.name)
        except FileNotFoundError:
            pass
        except OSError as error:
            raise KeyFileError(f"cannot set {file} aside: {error.strerror}") from error

    def _read_into_memory(self) -> SentStore:
        copy = SentStore(MemoryParts())
        for file in filter(Path.is_file, (self._own, self._first)):
            with suppress(Damaged):
                held = (store := SentStore(FileParts(file))).coverage()
                if held is not None and self._is_own(held):
                    copy.copy_from(store)
                    break
        return copy

    def _is_own(self, held: Coverage) -> bool:
        return (held.network, held.account) == (self._empty.network, self._empty.account)


def _is_writable(path: Path) -> bool:
    return os.access(path, os.W_OK) or not os.access(path, os.F_OK)


def _inode(file: Path) -> int | None:
    try:
        return file.stat().st_ino
    except FileNotFoundError:
        return None
