"""Lets a client that was made before a `fork` go on in the child, as in a server's workers.

The child has none of the parent's threads, so their locks would stay held. It also shares the
parent's sockets, so each would read the other's answers.
"""

import os
from threading import Lock
from typing import Protocol
from weakref import WeakSet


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
