"""Files of references in order, each with a height, in the command line's format.

A file has pages of one size, so a search bisects it. A page is a checksum, and then a list that is
padded with zeros. The file's name holds a random id and the count, and each checksum covers both.
"""

import heapq
import re
import secrets
from bisect import bisect_left, bisect_right
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from hashlib import sha256
from itertools import chain, count, islice
from pathlib import Path
from struct import Struct, pack
from typing import Self

from .errors import Invalid, require
from .files import write_file

Item = tuple[bytes, int]

_ITEM = Struct("<16sQ")
_PAGE_BYTES, _CONTENT_BYTES, _PAGE_ITEMS = 4096, 4064, 169
_SORTED_IN_MEMORY = 200_000
# The first number is the format's version.
_NAME = re.compile(r"1-([0-9a-f]{16})-([0-9]{1,19})\.run")


@dataclass(frozen=True)
class Run:
    """Its methods raise `Invalid` if it is damaged."""

    directory: Path
    id: int
    count: int

    @classmethod
    def all_in(cls, directory: Path) -> list[Self]:
        """From large to small."""
        runs = []
        for file in directory.iterdir():
            if name := _NAME.fullmatch(file.name):
                runs.append(cls(directory, int(name[1], 16), int(name[2])))
            elif file.suffix == ".run":
                raise Invalid(f"{file} is of a newer release")
        return sorted(runs, key=lambda run: -run.count)

    @classmethod
    def add(cls, directory: Path, new: Sequence[Item]) -> None:
        """Each run stays over twice as large as the next, so there are few."""
        runs, total, merged = cls.all_in(directory), len(new), []
        while runs and runs[-1].count <= 2 * total:
            merged.append(runs.pop())
            total += merged[-1].count
        sources = [sorted(new), *(run._items() for run in merged)]
        items = sorted(chain(*sources)) if total <= _SORTED_IN_MEMORY else heapq.merge(*sources)
        run = cls(directory, secrets.randbits(64), total)
        write_file(run.path, run._encode(iter(items)))
        for old in merged:
            old.path.unlink()

    @property
    def path(self) -> Path:
        return self.directory / f"1-{self.id:016x}-{self.count}.run"

    def find(self, wanted: Sequence[bytes]) -> Iterator[Item]:
        """Each item under one of the sorted references."""
        stretches = [(self._pages, wanted)]
        while stretches:
            pages, wanted = stretches.pop()
            if pages and wanted:
                middle = len(pages) // 2
                items = self._page(pages[middle])
                # A reference at a page's edge may go on in the next page.
                first, last = items[0][0], items[-1][0]
                here = set(wanted[bisect_left(wanted, first) : bisect_right(wanted, last)])
                yield from (item for item in items if item[0] in here)
                stretches.append((pages[:middle], wanted[: bisect_right(wanted, first)]))
                stretches.append((pages[middle + 1 :], wanted[bisect_left(wanted, last) :]))

    @property
    def _pages(self) -> range:
        return range(-(-self.count // _PAGE_ITEMS))

    def _items(self) -> Iterator[Item]:
        return (item for page in self._pages for item in self._page(page))

    def _page(self, page: int) -> list[Item]:
        with self.path.open("rb") as opened:
            opened.seek(page * _PAGE_BYTES)
            checksum, content = opened.read(32), opened.read(_CONTENT_BYTES)
        require(checksum == self._checksum(page, content), f"{self.path} is damaged")
        length = int.from_bytes(content[:4], "little") * _ITEM.size
        return list(_ITEM.iter_unpack(content[4 : 4 + length]))

    def _encode(self, items: Iterator[Item]) -> Iterator[bytes]:
        for page in count():
            if not (packed := [_ITEM.pack(*item) for item in islice(items, _PAGE_ITEMS)]):
                return
            content = (pack("<I", len(packed)) + b"".join(packed)).ljust(_CONTENT_BYTES, b"\0")
            yield self._checksum(page, content) + content

    def _checksum(self, page: int, content: bytes) -> bytes:
        return sha256(pack("<QQQI", self.id, self.count, page, len(content)) + content).digest()
