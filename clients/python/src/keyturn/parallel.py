"""Work on a few threads, which an interrupt of the caller does not wait for."""

from collections import deque
from collections.abc import Callable, Sequence
from threading import Thread
from typing import TypeVar

from .deadline import Deadline

T = TypeVar("T")

THREADS = 8


def for_each(items: Sequence[T], work: Callable[[T], None], deadline: Deadline) -> None:
    """Starts no item after an error, and raises the first. An interrupt cancels `deadline`.

    The standard thread pool finishes its queue before it lets an exception or the interpreter out.
    """
    if len(items) == 1:
        work(items[0])
        return
    waiting, errors = deque(items), list[Exception]()

    def run() -> None:
        while not errors:
            try:
                item = waiting.popleft()
            except IndexError:
                return
            try:
                work(item)
            except Exception as error:  # noqa: BLE001 (the caller raises it)
                errors.append(error)

    threads = [Thread(target=run, daemon=True) for _ in items[:THREADS]]
    try:
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
    except BaseException:
        deadline.cancel()
        raise
    if errors:
        raise errors[0]
