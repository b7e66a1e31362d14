"""Verified reads from whichever node can answer them."""

import time
from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass
from typing import TypeVar

from .accounts import Statement
from .nodes import Nodes
from .prover import Prover
from .reader import Reader

T = TypeVar("T")

PAGE_ENTRIES = 1000


@dataclass(frozen=True)
class Queries:
    nodes: Nodes
    prover: Prover
    timeout_s: float

    def deadline(self) -> float:
        return time.monotonic() + self.timeout_s

    def ask(
        self,
        question: Callable[[Reader], T],
        deadline: float | None = None,
        give_up_on: Collection[str] = (),
    ) -> T:
        floor = self._floor()
        return self.nodes.ask(
            lambda node: question(Reader(self.prover, node, floor)),
            deadline or self.deadline(),
            give_up_on,
        )

    def ask_newest(self, question: Callable[[Reader], T], deadline: float | None = None) -> T:
        """For a question about the present, to which a node that is cut off has an old answer."""
        floor = self._floor()
        return self.nodes.ask_newest(
            lambda claim, node: question(Reader(self.prover, node, max(floor, claim))),
            deadline or self.deadline(),
        )

    def pages(
        self, account: bytes, first: int, last: int, limit: int = PAGE_ENTRIES
    ) -> Iterator[Statement]:
        """Each page has the timeout to itself."""

        def next_page(reader: Reader) -> Statement:
            return reader.statement_page(account, first, last, limit)

        while first <= last:
            page = self.ask(next_page)
            first = page.through + 1
            yield page

    def _floor(self) -> int:
        """A caller must see its own payments, whichever node answers."""
        verifier = self.prover.verifier
        return max(1, verifier.height, verifier.checkpoint.height if verifier.checkpoint else 0)
