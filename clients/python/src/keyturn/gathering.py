"""Puts the payments that threads make from one wallet at the same time into shared bulks.

The first caller leads a group, which others join while it reads the account, so no thread runs in
the background. A caller that is alone waits for nobody.
"""

import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import partial
from threading import Event, Lock

from . import forks
from .errors import KeyturnError, Timeout
from .intents import Intent, check_intents
from .paying import pay_each
from .queries import Queries
from .results import Result
from .searching import Search
from .tally import Tally
from .transfers import Pay
from .wallet import Wallet

# Each group costs three requests, so small ones waste most of the processor.
_GROUPS_A_BLOCK = 8


@dataclass
class _Group:
    tally: Tally
    intents: dict[bytes, Intent]
    has_ended: Event = field(default_factory=Event)
    error: KeyturnError | None = None


class Gatherer:
    def __init__(self, queries: Queries) -> None:
        self._queries = queries
        forks.register(self)

    def renew(self) -> None:
        self._lock, self._open = Lock(), dict[int, _Group]()
        self._next_at = dict[bytes, float]()

    def takes(self, intent: Intent) -> bool:
        """A payment whose `created` is far from now may wait or be searched for, and delay others."""
        trust, created_ms = self._queries.trust, intent.details.created_ms
        near_s = trust.genesis.window_blocks * trust.block_s / 8
        is_timely = created_ms is None or abs(created_ms / 1000 - time.time()) < near_s
        return isinstance(intent.action, Pay) and is_timely

    def pay(self, search: Search, wallet: Wallet, intent: Intent) -> Result:
        check_intents(wallet.account, [intent])
        deadline = self._queries.deadline()
        group, leads = self._join(wallet, intent)
        if not leads:
            _await(group)
        own = Tally(self._queries, 1)
        with own.noting_doubt():
            try:
                if leads:
                    self._lead(group, search, wallet)
            finally:
                own.adopt(group.tally, intent.reference)
            if not own.results:
                queries = self._queries
                if isinstance(group.error, Timeout):
                    if deadline.left() <= 0:
                        raise Timeout(*group.error.args)
                    queries = queries.with_timeout(deadline.left())
                # The error may be due to another payment of the group, or to its leader's time.
                pay_each(queries, search, wallet, own, lambda: [intent])
        return own.results[intent.reference]

    def _join(self, wallet: Wallet, intent: Intent) -> tuple[_Group, bool]:
        """Also says whether the caller leads that group."""
        forks.renew_if_forked()
        with self._lock:
            group = self._open.get(id(wallet))
            if group is not None and intent.reference not in group.intents:
                group.intents[intent.reference] = intent
                return group, False
            group = _Group(Tally(self._queries, 0), {intent.reference: intent})
            self._open.setdefault(id(wallet), group)
            return group, True

    def _close(self, group: _Group, wallet: Wallet) -> Sequence[Intent]:
        with self._lock:
            if self._open.get(id(wallet)) is group:
                del self._open[id(wallet)]
        return [*group.intents.values()]

    def _lead(self, group: _Group, search: Search, wallet: Wallet) -> None:
        close = partial(self._close, group, wallet)
        try:
            time.sleep(max(0, self._next_at.get(wallet.account, 0) - time.monotonic()))
            spacing_s = self._queries.trust.block_s / _GROUPS_A_BLOCK
            self._next_at[wallet.account] = time.monotonic() + spacing_s
            pay_each(self._queries, search, wallet, group.tally, close)
        except KeyturnError as error:
            if len(close()) == 1:
                raise
            group.error = error
        finally:
            close()
            group.has_ended.set()


def _await(group: _Group) -> None:
    try:
        group.has_ended.wait()
    except BaseException as error:
        error.add_note(
            "Another thread sends this payment, so it may commit. The same call is safe to repeat."
        )
        raise
