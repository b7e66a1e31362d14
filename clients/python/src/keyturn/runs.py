"""Files of items in order of reference, in the command line's format.

A file has pages of one size, so a search bisects it. A page is a checksum, and then a list that is
padded with zeros. A file has a random id and a count, and each checksum covers both.
"""

import heapq
import secrets
from abc import ABC, abstractmethod
from bisect import bisect_left, bisect_right
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from hashlib import sha256
from itertools import chain, count, islice
from pathlib import Path
from struct import pack
from typing import Any, ClassVar, Generic, Self, TypeVar

from .errors import Damaged
from .files import write_file

Item = TypeVar("Item", bound=tuple[Any, ...])
"""It starts with a reference."""

_PAGE_BYTES, _CONTENT_BYTES = 4096, 4064
_SORTED_IN_MEMORY = 200_000


@dataclass(frozen=True)
class Run(ABC, Generic[Item]):
    """Its methods raise `Damaged` if it is."""

    PAGE_ITEMS: ClassVar[int]

    directory: Path
    id: int
    count: int

    @property
    @abstractmethod
    def path(self) -> Path: ...

    @staticmethod
    @abstractmethod
    def pack(item: Item) -> bytes: ...

    @staticmethod
    @abstractmethod
    def unpack(data: bytes, count: int) -> list[Item]: ...

    @classmethod
    def add(cls, directory: Path, runs: Sequence[Self], new: Sequence[Item]) -> list[Self]:
        """The runs that hold `new` too, from large to small. The caller removes the others.

        Each run stays over twice as large as the next, so there are few.
        """
        kept, total, merged = list(runs), len(new), []
        while kept and kept[-1].count <= 2 * total:
            merged.append(kept.pop())
            total += merged[-1].count
        sources = [sorted(new), *(run.items() for run in merged)]
        is_small = total <= _SORTED_IN_MEMORY
        items = sorted(chain(*sources)) if is_small else heapq.merge(*sources, key=lambda it: it[0])
        run = cls(directory, secrets.randbits(64), total)
        write_file(run.path, run._encode(iter(items)))
        return [*kept, run]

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
        return range(-(-self.count // self.PAGE_ITEMS))

    def items(self) -> Iterator[Item]:
        return (item for page in self._pages for item in self._page(page))

    def _page(self, page: int) -> list[Item]:
        with self.path.open("rb") as opened:
            opened.seek(page * _PAGE_BYTES)
            checksum, content = opened.read(32), opened.read(_CONTENT_BYTES)
        if checksum != self._checksum(page, content):
            raise Damaged(f"{self.path} is damaged")
        return self.unpack(content[4:], int.from_bytes(content[:4], "little"))

    def _encode(self, items: Iterator[Item]) -> Iterator[bytes]:
        for page in count():
            if not (packed := [self.pack(item) for item in islice(items, self.PAGE_ITEMS)]):
                return
            content = (pack("<I", len(packed)) + b"".join(packed)).ljust(_CONTENT_BYTES, b"\0")
            yield self._checksum(page, content) + content

    def _checksum(self, page: int, content: bytes) -> bytes:
        return sha256(pack("<QQQI", self.id, self.count, page, len(content)) + content).digest()
