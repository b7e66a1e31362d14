"""A time limit on lack of progress."""

import time
from collections.abc import Hashable


class Deadline:
    def __init__(self, seconds: float) -> None:
        self.seconds = seconds
        self._ends = time.monotonic() + seconds
        self._is_cancelled = False
        self._steps: set[Hashable] = set()

    def left(self) -> float:
        return 0 if self._is_cancelled else self._ends - time.monotonic()

    def restart(self) -> None:
        self._ends = max(self._ends, time.monotonic() + self.seconds)

    def restart_once_for(self, step: Hashable) -> None:
        if step not in self._steps:
            self._steps.add(step)
            self.restart()

    def extend(self, seconds: float) -> None:
        self._ends += seconds

    def cancel(self) -> None:
        """Ends it for good, so that no thread starts another request under it."""
        self._is_cancelled = True

    def sleep(self, seconds: float) -> None:
        time.sleep(max(0, min(seconds, self.left())))
