"""A wallet's record of the references that it has signed, each written before it is sent.

The chain shows what has had an outcome, but not a signature that may still take effect. Nor can a
signer with no network ask it. The command line shares the record.
"""

import errno
import logging
import re
from collections.abc import Collection, Iterable
from pathlib import Path
from struct import Struct

from .errors import Invalid, KeyFileError
from .files import locked_directory, make_directory
from .runs import Run

Item = tuple[bytes, int]

_ITEM = Struct("<16sQ")
# The first number is the format's version.
_NAME = re.compile(r"1-([0-9a-f]{16})-([0-9]{1,19})\.run")
_READ_ONLY = (errno.EACCES, errno.EPERM, errno.EROFS, errno.ENOSYS)

_log = logging.getLogger("keyturn")


class _AttemptRun(Run[Item]):
    PAGE_ITEMS = 169

    @classmethod
    def all_in(cls, directory: Path) -> list["_AttemptRun"]:
        """From large to small."""
        runs = []
        for file in directory.iterdir():
            if name := _NAME.fullmatch(file.name):
                runs.append(cls(directory, int(name[1], 16), int(name[2])))
            elif file.suffix == ".run":
                raise Invalid(f"{file} is of a newer release")
        return sorted(runs, key=lambda run: -run.count)

    @property
    def path(self) -> Path:
        return self.directory / f"1-{self.id:016x}-{self.count}.run"

    @staticmethod
    def pack(item: Item) -> bytes:
        return _ITEM.pack(*item)

    @staticmethod
    def unpack(data: bytes, count: int) -> list[Item]:
        return list(_ITEM.iter_unpack(data[: count * _ITEM.size]))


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
                    runs = _AttemptRun.all_in(self._directory)
                    for merged in set(runs) - set(_AttemptRun.add(self._directory, runs, attempts)):
                        merged.path.unlink()
                return
            except (OSError, Invalid) as error:
                if not (isinstance(error, OSError) and error.errno in _READ_ONLY):
                    raise self._unusable(error) from None
                if not self._in_memory:
                    cost = "only this process knows what the wallet has signed"
                    _log.warning("cannot write in %s, so %s", self._directory, cost)
        for reference, height in attempts:
            self._in_memory[reference] = max(height, self._in_memory.get(reference, height))

    def heights(self, references: Collection[bytes]) -> list[Item]:
        """Every attempt that is recorded under one of these."""
        found = [(it, self._in_memory[it]) for it in references if it in self._in_memory]
        if self._directory is not None and self._directory.exists():
            wanted = sorted(references)
            try:
                with locked_directory(self._directory):
                    for run in _AttemptRun.all_in(self._directory):
                        found += run.find(wanted)
            except (OSError, Invalid) as error:
                raise self._unusable(error) from None
        return found

    def _unusable(self, error: Exception) -> KeyFileError:
        problem = f"cannot use the record of signed references in {self._directory}: {error}"
        if isinstance(error, Invalid):
            problem += (
                ". Restore that file from a backup, or move it away. Without it, the wallet does "
                "not know of the drafts that it has signed"
            )
        return KeyFileError(problem)
