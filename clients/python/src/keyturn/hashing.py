"""Tagged hashes, and the trees of RFC 9162."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cache
from hashlib import sha256

from .encoding import U32, Hash, encode
from .errors import Invalid, require

Path = tuple[Hash, ...]

_WRONG_LENGTH = "the path has the wrong length"


@cache
def tag(name: str) -> bytes:
    text = f"keyturn/1/{name}".encode()
    return bytes([len(text)]) + text


def digest(name: str, encoded: bytes) -> bytes:
    return sha256(tag(name) + encoded).digest()


def leaf(encoded: bytes) -> bytes:
    return sha256(b"\0" + encoded).digest()


def node(left: bytes, right: bytes) -> bytes:
    return sha256(b"\1" + left + right).digest()


class GrowingTree:
    """A tree that gives its root after each item, and keeps only its full subtrees' roots."""

    def __init__(self, items: Sequence[bytes] = ()) -> None:
        self._size = 0
        self._peaks: list[bytes] = []
        for item in items:
            self.append(item)

    def append(self, encoded: bytes) -> None:
        peak, full = leaf(encoded), self._size
        while full % 2:
            peak, full = node(self._peaks.pop(), peak), full // 2
        self._peaks.append(peak)
        self._size += 1

    def root(self) -> bytes:
        if not self._peaks:
            return sha256().digest()
        root = self._peaks[-1]
        for peak in reversed(self._peaks[:-1]):
            root = node(peak, root)
        return root


def path_of(items: Sequence[bytes], index: int) -> Path:
    """The siblings of the item at `index`, from the leaf upwards."""
    if len(items) == 1:
        return ()
    half = 1 << (len(items) - 1).bit_length() - 1
    if index < half:
        return (*path_of(items[:half], index), GrowingTree(items[half:]).root())
    return (*path_of(items[half:], index - half), GrowingTree(items[:half]).root())


def climb(leaf_hash: bytes, index: int, size: int, path: Sequence[bytes]) -> bytes:
    """The root that `path` leads to from the leaf at `index` of `size`."""
    require(index < size, "the position is outside the tree")
    reached, last, siblings = leaf_hash, size - 1, iter(path)
    try:
        while last > 0:
            if index % 2:
                reached = node(next(siblings), reached)
            elif index < last:
                reached = node(reached, next(siblings))
            index, last = index // 2, last // 2
    except StopIteration:
        raise Invalid(_WRONG_LENGTH) from None
    require(next(siblings, None) is None, _WRONG_LENGTH)
    return reached


@dataclass(frozen=True)
class Tree:
    size: U32
    root: Hash

    def holds(self, encoded: bytes, position: int, path: Path) -> bool:
        return climb(leaf(encoded), position, self.size, path) == self.root

    def check(self, encoded: bytes, position: int, path: Path) -> None:
        require(self.holds(encoded, position, path), "the path does not lead to the root")


def tree_of(items: Sequence[object], kind: object = None) -> Tree:
    return Tree(len(items), GrowingTree([encode(item, kind) for item in items]).root())
