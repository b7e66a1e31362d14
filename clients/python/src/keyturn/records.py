"""The records of orders that one client holds."""

from collections import OrderedDict
from collections.abc import Iterable, Sequence
from pathlib import Path
from threading import Lock
from weakref import WeakValueDictionary

from . import forks
from .queries import Queries
from .reader import Account, VerifiedReceipt
from .transfers import Order
from .used import Record

# How many records a client keeps that it could read again, from a file or for a look-up.
MAX_SPARE_RECORDS = 32

_Key = tuple[bytes, Path | None, int]


class Records:
    """Threads may share it."""

    def __init__(self, queries: Queries) -> None:
        self._queries = queries
        self._only_copies: dict[bytes, Record] = {}
        """By sender, those that have served a payment and have no file."""
        self._spare: OrderedDict[_Key, Record] = OrderedDict()
        self._alive: WeakValueDictionary[_Key, Record] = WeakValueDictionary()
        """The spare ones, and those that have dropped out of them while a call still uses them."""
        forks.register(self)

    def renew(self) -> None:
        self._lock = Lock()

    def whole(self, sender: bytes, directory: Path | None) -> Record:
        """All the sender's orders: in its wallet, or else in memory for as long as the client."""
        forks.renew_if_forked()
        with self._lock:
            if directory is not None:
                return self._keep((sender, directory, 0))
            if sender not in self._only_copies:
                self._spare.pop((sender, None, 0), None)
                read = self._alive.pop((sender, None, 0), None)
                self._only_copies[sender] = read or Record(self._queries, sender)
            return self._only_copies[sender]

    def since(self, sender: bytes, first: int) -> Record:
        """At least the orders from the height `first` on. No signature may rest on it."""
        forks.renew_if_forked()
        with self._lock:
            whole = self._only_copies.get(sender)
            return whole if whole and whole.has_been_read else self._keep((sender, None, first))

    def after(self, account: Account) -> Record:
        """The orders that follow that state, for a reference that was drawn after it."""
        forks.renew_if_forked()
        with self._lock:
            return self._keep((account.id, None, account.height + 1), account)

    def note(self, sender: bytes, receipts: Iterable[VerifiedReceipt]) -> bool:
        """Tells each record of the sender about its own orders, and says whether all keep them."""
        orders = [receipt.sent_order() for receipt in receipts]
        kept = [record.note(orders) for record in self._of(sender) if orders]
        return all(kept)

    def keep_unanswered(self, sender: bytes, orders: Sequence[Order]) -> list[Path]:
        """Tells each record of the sender about orders that are about to be sent."""
        after = self._queries.trust.height
        return [file for it in self._of(sender) for file in it.keep_unanswered(orders, after)]

    def _of(self, sender: bytes) -> list[Record]:
        """None before protocol version 4, where no hash could show that own orders are all."""
        with self._lock:
            held = [record for (account, *_), record in self._alive.items() if account == sender]
            held += filter(None, [self._only_copies.get(sender)])
        return held if self._queries.trust.committee.version >= 4 else []

    def _keep(self, key: _Key, start: Account | None = None) -> Record:
        record = self._alive.get(key) or Record(self._queries, *key, start=start)
        self._spare[key] = self._alive[key] = record
        self._spare.move_to_end(key)
        if len(self._spare) > MAX_SPARE_RECORDS:
            self._spare.popitem(last=False)
        return record
