"""Where a wallet keeps its record of orders. No part of it is ever deleted."""

import logging
import os
import secrets
from contextlib import suppress
from pathlib import Path

from .errors import Damaged, KeyFileError
from .parts import FileParts, MemoryParts
from .sent_directory import SentDirectory, of_network
from .sent_store import Coverage, SentStore
from .unanswered import Unanswered

Store = SentStore | SentDirectory

_log = logging.getLogger("keyturn")


class RecordFiles:
    """The record is in `sent/`. Earlier releases kept their own in `sent.sqlite`.

    That file lacks the outcomes which `sent/` needs, so it cannot be converted. It stays in use for
    as long as it has been read further, since nodes may have pruned what only it holds.
    """

    def __init__(self, wallet: Path, empty: Coverage) -> None:
        self._top, self._old_file, self._empty = wallet / "sent", wallet / "sent.sqlite", empty
        self._wallet = wallet
        self._is_past_old_file = False
        self._in_use: Store | None = None
        self._copy: SentStore | None = None
        """It stands in for files that this process may only read."""

    def open(self) -> tuple[Store, Coverage]:
        """The account's record as it is now."""
        if all(map(_is_writable, (self._wallet, self._top, self._old_file))):
            return self._open(may_write=True)
        if self._copy is None:
            copy = SentStore(MemoryParts())
            copy.begin(self._empty)
            with suppress(Damaged):
                store, held = self._open(may_write=False)
                copy.extend(self._empty, held, store.orders())
                shared = SentDirectory(self._top, self._empty, may_write=False)
                copy.add_recent({*store.recent(), *shared.recent()})
            self._copy = copy
        self._in_use = self._copy
        return self._copy, self._copy.begin(self._empty)

    def unanswered(self) -> Unanswered:
        """It may raise `OSError`."""
        return Unanswered(of_network(self._top, self._empty.network, may_write=False))

    def set_aside(self, cause: Damaged) -> None:
        """Takes the files that were opened last out of use, and keeps them under another name."""
        _log.warning(
            "the record of orders in %s is damaged, and is set aside: %s", self._wallet, cause
        )
        if isinstance(self._in_use, SentDirectory):
            self._in_use.set_aside()
            self._is_past_old_file = False
        elif self._in_use is self._copy:
            self._copy = SentStore(MemoryParts())
        else:
            self._set_old_file_aside()

    def _open(self, may_write: bool) -> tuple[Store, Coverage]:
        shared = SentDirectory(self._top, self._empty, may_write=may_write)
        held = shared.coverage()
        if not self._is_past_old_file and self._old_file.is_file():
            old = self._in_use = SentStore(FileParts(self._old_file))
            if (own := old.coverage()) and (own.network, own.account) == (
                held.network,
                held.account,
            ):
                # Some were begun at a `since`, and show nothing about the orders before it.
                if own.first <= 1 and own.end > held.end:
                    # The command line leaves its receipts only in `sent/`.
                    theirs = {it for it in shared.recent() if it.height >= own.end}
                    if may_write and (new := theirs - set(old.recent())):
                        old.add_recent(new)
                    return old, own
                if may_write:
                    shared.add_recent(it for it in old.recent() if it.height >= held.end)
            self._is_past_old_file = True
        self._in_use = shared
        return shared, held

    def _set_old_file_aside(self) -> None:
        aside = f"{self._old_file}.damaged-{secrets.token_hex(8)}"
        try:
            for suffix in ("-journal", ""):
                with suppress(FileNotFoundError):
                    os.rename(f"{self._old_file}{suffix}", f"{aside}{suffix}")
        except OSError as error:
            raise KeyFileError(f"cannot set {self._old_file} aside: {error.strerror}") from error


def _is_writable(path: Path) -> bool:
    return os.access(path, os.W_OK) or not os.access(path, os.F_OK)
