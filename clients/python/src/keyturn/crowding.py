"""Sending while nodes turn payments away: no bytes go in vain, and the oldest call goes first."""

import time
from collections.abc import Iterator
from contextlib import contextmanager
from math import inf
from threading import Condition

from . import forks
from .deadline import Deadline
from .errors import NodeError
from .node import Node, refusal

# With these a node refuses a request whatever it holds.
_CLOSED_CODES = ("busy", "stalled", "catching_up")
# How often the oldest call asks again, and for how long it keeps the others back as it does.
ASKING_PAUSE_S = 0.1
TURN_S = 0.25


class Crowd:
    """All threads of one client share it."""

    def __init__(self) -> None:
        self.closed: set[str] = set()
        """The URLs of the nodes that have last turned a payment away."""
        forks.register(self)

    def renew(self) -> None:
        self.changed = Condition()
        self.line: dict[Place, float] = {}
        """Until when each keeps younger calls back."""

    @contextmanager
    def place(self, deadline: Deadline) -> Iterator["Place"]:
        forks.renew_if_forked()
        place = Place(self, deadline)
        try:
            place.await_turn()
            yield place
        finally:
            place.leave()


class Place:
    """That of one request in the line, over all its tries."""

    def __init__(self, crowd: Crowd, deadline: Deadline) -> None:
        self._crowd, self._deadline = crowd, deadline
        self._since, self._found_full = time.monotonic(), False

    def require_room(self, node: Node) -> None:
        """Asks a node that has refused with an empty request, which costs it almost nothing."""
        if node.address.url in self._crowd.closed:
            answer = node.request("POST", "/v1/transfers", {"transfers": []})
            if "error" in answer and (error := refusal(answer)).code in _CLOSED_CODES:
                self._found_full |= error.code == "busy"
                raise error
            self._crowd.closed.discard(node.address.url)
        self.leave()

    def note_refusal(self, node: Node, error: NodeError) -> None:
        if error.code in _CLOSED_CODES:
            self._crowd.closed.add(node.address.url)

    def pause(self, seconds: float) -> None:
        """Comes between two rounds of the nodes. If they were full, it grows no longer with age."""
        if self._found_full:
            self._found_full, seconds = False, ASKING_PAUSE_S
            self._keep_back(inf)
        else:
            self.leave()
        self._deadline.sleep(seconds)
        self.await_turn()

    def await_turn(self) -> None:
        line = self._crowd.line

        def is_behind() -> bool:
            now = time.monotonic()
            return any(it._since < self._since and now < until for it, until in line.items())

        with self._crowd.changed:
            while is_behind() and (left := self._deadline.left()) > 0:
                self._crowd.changed.wait(min(left, ASKING_PAUSE_S))
            if self in line:
                # A silent node may hold this call up for seconds, and must not hold up the line.
                self._keep_back(time.monotonic() + TURN_S)

    def leave(self) -> None:
        with self._crowd.changed:
            if self._crowd.line.pop(self, None):
                self._crowd.changed.notify_all()

    def _keep_back(self, until: float) -> None:
        with self._crowd.changed:
            self._crowd.line[self] = until
