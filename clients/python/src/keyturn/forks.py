"""Lets a client that was made before a `fork` go on in the child, as in a server's workers.

The child has none of the parent's threads, so their locks would stay held. It also shares the
parent's sockets, so each would read the other's answers.
"""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from threading import Lock
from typing import Protocol
from weakref import WeakSet

from .errors import KeyturnError


class Renewable(Protocol):
    def renew(self) -> None:
        """Makes its locks and connections anew, and keeps what it has verified."""


_renewables: WeakSet[Renewable] = WeakSet()
_renewed_in = os.getpid()
_locks_by_process: dict[int, Lock] = {}


def register(renewable: Renewable) -> None:
    """Calls `renew` now, and again in each child."""
    renew_if_forked()
    renewable.renew()
    _renewables.add(renewable)


def renew_if_forked() -> None:
    """Comes before the use of a lock or socket. A hook would miss servers that fork in C."""
    global _renewed_in
    if (process := os.getpid()) != _renewed_in:
        with _locks_by_process.setdefault(process, Lock()):
            if process != _renewed_in:
                for renewable in list(_renewables):
                    renewable.renew()
                _renewed_in = process


class Gate:
    """Lets one thread at a time into a library whose own locks a child would inherit.

    A `fork` waits until none is inside. One that C code makes cannot, so its child may be refused.
    """

    def __init__(self, library: str) -> None:
        self._library, self._is_inside = library, False
        register(self)
        if hasattr(os, "register_at_fork"):
            os.register_at_fork(before=self._close, after_in_parent=lambda: self._lock.release())

    def renew(self) -> None:
        self._lock = Lock()

    def _close(self) -> None:
        renew_if_forked()
        self._lock.acquire()

    @contextmanager
    def passing(self) -> Iterator[None]:
        renew_if_forked()
        with self._lock:
            if self._is_inside:
                raise KeyturnError(
                    f"this process was forked while another thread was in {self._library}, which "
                    "could now hang. Start it anew, and have the server fork before its threads pay"
                )
            self._is_inside = True
            try:
                yield
            finally:
                self._is_inside = False
