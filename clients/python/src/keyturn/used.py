"""The references that a sender has used, read from its statement once and then kept up to date."""

from collections import defaultdict
from collections.abc import Iterable
from threading import Lock

from .accounts import Role
from .queries import Queries
from .reader import Account


class UsedReferences:
    """Threads may share one."""

    def __init__(self, queries: Queries) -> None:
        self._queries = queries
        self._transfers: dict[bytes, dict[bytes, int]] = defaultdict(dict)
        """By reference, the height of each transfer that had it."""
        self._first, self._through = 0, -1
        self._entries: int | None = None
        """How many entries the account had at `_through`, if that is known."""
        self._lock = Lock()

    def cover(self, since: int, account: Account) -> None:
        """Reads what it lacks of the heights from `since` to the account's."""
        with self._lock:
            if not self._first <= since <= self._through + 1:
                self._first, self._through, self._entries = since, since - 1, None
            if account.height <= self._through:
                return
            if account.entries != self._entries:
                self._entries = None
                for page in self._queries.pages(account.id, self._through + 1, account.height):
                    for entry in page.entries:
                        if entry.role is not Role.RECEIVER:
                            self._transfers[entry.reference][entry.transfer] = entry.height
                    self._through = page.through
            self._through, self._entries = account.height, account.entries

    def transfers(self, references: Iterable[bytes]) -> list[bytes]:
        """The ids of the transfers that had any of these, oldest first."""
        with self._lock:
            found = [item for r in references for item in self._transfers.get(r, {}).items()]
        return [transfer for transfer, _ in sorted(found, key=lambda item: item[1])]
