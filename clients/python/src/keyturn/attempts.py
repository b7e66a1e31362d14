"""A wallet's record of the references that it has signed, each written before it is sent.

A search that starts at a late `since` would miss an earlier attempt, and pay again. So the search
for a recorded reference starts early enough. The command line shares the record.
"""

import errno
import logging
from collections.abc import Collection, Iterable
from pathlib import Path

from .errors import Invalid, KeyFileError
from .files import locked_directory, make_directory
from .runs import Item, Run

_READ_ONLY = (errno.EACCES, errno.EPERM, errno.EROFS, errno.ENOSYS)

_log = logging.getLogger("keyturn")


class Attempts:
    """Each is a reference, and the height above which it can have taken effect.

    Threads and processes may share the record. `in_memory` serves a wallet that can write none.
    """

    def __init__(self, directory: Path | None, in_memory: dict[bytes, int]) -> None:
        self._directory, self._in_memory = directory, in_memory

    def add(self, attempts: Iterable[Item]) -> None:
        """Returns once they are on disk."""
        attempts = list(attempts)
        if self._directory is not None and attempts:
            try:
                make_directory(self._directory)
                with locked_directory(self._directory):
                    Run.add(self._directory, attempts)
                return
            except (OSError, Invalid) as error:
                if not (isinstance(error, OSError) and error.errno in _READ_ONLY):
                    raise self._unusable(error) from None
                if not self._in_memory:
                    cost = "only this process knows what the wallet has signed"
                    _log.warning("cannot write in %s, so %s", self._directory, cost)
        _keep_lowest(self._in_memory, attempts)

    def earliest(self, references: Collection[bytes]) -> dict[bytes, int]:
        """The lowest height of each of these that is recorded."""
        found = {it: self._in_memory[it] for it in references if it in self._in_memory}
        if self._directory is not None and self._directory.exists():
            wanted = sorted(references)
            try:
                with locked_directory(self._directory):
                    for run in Run.all_in(self._directory):
                        _keep_lowest(found, run.find(wanted))
            except (OSError, Invalid) as error:
                raise self._unusable(error) from None
        return found

    def _unusable(self, error: Exception) -> KeyFileError:
        problem = f"cannot use the record of signed references in {self._directory}: {error}"
        if isinstance(error, Invalid):
            problem += (
                ". Restore that file from a backup, or move it away. Without it, only a search of "
                "the whole statement finds the payments that it lists"
            )
        return KeyFileError(problem)


def _keep_lowest(heights: dict[bytes, int], attempts: Iterable[Item]) -> None:
    for reference, height in attempts:
        heights[reference] = min(height, heights.get(reference, height))
