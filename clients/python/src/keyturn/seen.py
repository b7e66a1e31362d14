"""The block hashes that a verifier has accepted, so that it notices two blocks at one height."""

from collections import OrderedDict
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from threading import Lock

from . import forks
from .blocks import Header
from .errors import Fork, Invalid
from .proofs import Checkpoint

MAX_REMEMBERED_HEIGHTS = 100_000


class SeenBlocks:
    """Threads may share one."""

    def __init__(self, checkpoint: Checkpoint | None) -> None:
        self.height = checkpoint.height if checkpoint else 0
        self._checkpoint = checkpoint
        self._hashes: OrderedDict[int, bytes] = OrderedDict()
        self._fork: str | None = None
        forks.register(self)

    def renew(self) -> None:
        self._lock = Lock()

    def check_no_fork(self) -> None:
        if self._fork is not None:
            raise Fork(self._fork)

    @contextmanager
    def stopping_at_a_fork(self) -> Iterator[None]:
        """After a `Fork`, nothing more is believed."""
        try:
            yield
        except Fork as fork:
            self._fork = str(fork)
            raise

    def add(self, headers: Sequence[Header], by_old_keys: bool = False) -> None:
        """Takes all or none. A contradiction under old keys is only `Invalid`: they may be broken."""
        hashes = {self._checkpoint.height: self._checkpoint.hash} if self._checkpoint else {}
        claims = (c for h in headers for c in ((h.height - 1, h.parent), (h.height, h.hash)))
        with self._lock, self.stopping_at_a_fork():
            self.check_no_fork()
            for height, block in claims:
                held = hashes.setdefault(height, self._hashes.get(height, block))
                if held != block:
                    problem = f"height {height} has the blocks {held.hex()} and {block.hex()}"
                    raise Invalid(problem) if by_old_keys else Fork(problem)
            self._hashes.update(hashes)
            while len(self._hashes) > MAX_REMEMBERED_HEIGHTS:
                self._hashes.popitem(last=False)
            self.height = max(self.height, *(header.height for header in headers))
