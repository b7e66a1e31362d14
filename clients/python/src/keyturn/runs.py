"""Files of items in order of reference, in the command line's format.

A file has pages of one size, so a search bisects it. A page is a checksum, and then a list that is
padded with zeros. A file has an id and a count, and each checksum covers both.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from hashlib import sha256
from pathlib import Path
from struct import pack
from typing import Any, Generic, TypeVar

from .errors import KeyFileError
from .files import write_file

Item = TypeVar("Item", bound=tuple[Any, ...])
"""It starts with a reference."""

_PAGE_BYTES, _CONTENT_BYTES = 4096, 4064


@dataclass(frozen=True)
class Run(Generic[Item]):
    """Reading raises `KeyFileError` if the file is damaged or cannot be reached."""

    path: Path
    id: int
    count: int
    page_items: int
    unpack: Callable[[bytes, int], list[Item]]
    """Gives the first so many items of a page."""

    def write(self, packed: Sequence[bytes]) -> None:
        """Takes all `count` items in order, and returns once they are on disk."""

        def encode(page: int) -> bytes:
            items = packed[page * self.page_items : (page + 1) * self.page_items]
            content = (pack("<I", len(items)) + b"".join(items)).ljust(_CONTENT_BYTES, b"\0")
            return self._checksum(page, content) + content

        write_file(self.path, map(encode, self._pages))

    def find(self, references: Iterable[bytes]) -> Iterator[Item]:
        stretches = [(self._pages, sorted(references))]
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

    def items(self) -> Iterator[Item]:
        return (item for page in self._pages for item in self._page(page))

    @property
    def _pages(self) -> range:
        return range(-(-self.count // self.page_items))

    def _page(self, page: int) -> list[Item]:
        try:
            with self.path.open("rb") as opened:
                opened.seek(page * _PAGE_BYTES)
                checksum, content = opened.read(32), opened.read(_CONTENT_BYTES)
        except OSError as error:
            raise KeyFileError(f"cannot read {self.path}: {error.strerror}") from error
        if checksum != self._checksum(page, content):
            raise KeyFileError(f"{self.path} is damaged; restore it from a backup, or move it away")
        return self.unpack(content[4:], int.from_bytes(content[:4], "little"))

    def _checksum(self, page: int, content: bytes) -> bytes:
        return sha256(pack("<QQQI", self.id, self.count, page, len(content)) + content).digest()
