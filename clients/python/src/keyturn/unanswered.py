"""The directory `sent/unanswered`: each order that has left and whose receipts are not in the record.

If its call is killed and nodes then prune its block, nobody can say what became of it. But there are
few possibilities, and only the true one leads to the account's proved hash.
"""

import secrets
import time
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from itertools import groupby, product
from pathlib import Path
from typing import NamedTuple

from .encoding import FORMAT_VERSION, U16, U64, Hash
from .files import make_directory
from .references import Reference
from .sent import SentOrder, hash_after
from .sent_directory import read_summed, write_summed
from .transfers import OUTCOMES, Order, Reason

# A guess has at most this many orders that were dropped, rejected or overtaken.
MAX_SURPRISES = 4
# Guessing ends after this many hashes, beyond those of the first guess.
MAX_HASHES = 1 << 21


@dataclass(frozen=True)
class _Member:
    transfer: Hash
    reference: Reference


@dataclass(frozen=True)
class _Sent:
    format: U16
    after: U64
    """It had no outcome up to this height."""
    members: tuple[_Member, ...]


class _Step(NamedTuple):
    """Orders that follow each other in the account's sent record, if they are in it."""

    height: int
    orders: list[SentOrder]
    is_guessed: bool


class Unanswered:
    """Its methods may raise `OSError`."""

    def __init__(self, record: Path) -> None:
        self._directory = record / "unanswered"
        self._others = list[Unanswered]()

    def also_guess_from(self, record: Path) -> None:
        """Takes another record's orders into its guesses. It never changes that record."""
        self._others.append(Unanswered(record))

    def add(self, order: Order, after: int) -> Path:
        """Returns its file once that is on disk."""
        members = tuple(_Member(it.id, it.reference) for it in order.members())
        file = self._directory / f"{time.time_ns():020}-{secrets.token_hex(4)}-{order.last_valid}"
        make_directory(self._directory)
        write_summed(file, _Sent(FORMAT_VERSION, after, members))
        return file

    def forget(self, height: int) -> None:
        """Removes those that had expired by `height`, up to which the record has all orders."""
        for file, last_valid in self._files():
            if last_valid <= height:
                with suppress(OSError):
                    file.unlink()

    def has_any_from(self, height: int) -> bool:
        """Whether one of them can have taken effect at that height or later."""
        return any(last_valid >= height for _, last_valid in self._all_files())

    def _all_files(self) -> list[tuple[Path, int]]:
        return [file for it in (*self._others, self) for file in it._files()]

    def guess_path(
        self, start: bytes, first: int, proved: bytes, known: Sequence[SentOrder]
    ) -> list[SentOrder] | None:
        """The orders from the height `first` on that lead from one hash to the other, if those are
        the `known` ones and some of its own. The latter come with no height."""
        answered, steps = {order.transfer for order in known}, list[_Step]()
        for file, last_valid in self._all_files():
            sent = read_summed(file, _Sent) if last_valid >= first else None
            if sent and any(it.transfer not in answered for it in sent.members):
                orders = [
                    SentOrder(0, 0, it.transfer, it.reference, OUTCOMES[None])
                    for it in sent.members
                ]
                steps.append(_Step(sent.after, orders, is_guessed=True))
        if not steps:
            return None
        guessed = {order.transfer for step in steps for order in step.orders}
        blocks = groupby((it for it in known if it.transfer not in guessed), lambda it: it.height)
        steps += (_Step(height, list(orders), is_guessed=False) for height, orders in blocks)
        steps.sort(key=lambda step: (step.height, step.is_guessed))
        paid = {it.reference for it in known if it.outcome == OUTCOMES[None]}
        likely = [
            step
            for step in steps
            if not step.is_guessed or any(it.reference not in paid for it in step.orders)
        ]
        hashes, tries = MAX_HASHES + len(known) + len(guessed), _repeated_tries(likely)
        path = _Guessing(proved, hashes).search_tries(start, likely, tries)
        if path is None and (tries or len(likely) < len(steps)):
            # Two tries can both have an outcome if the chain's hold on their reference lapsed.
            return _Guessing(proved, hashes).search_tries(start, steps, [])
        return path

    def _files(self) -> list[tuple[Path, int]]:
        """Each with its last valid height, oldest first."""
        named = ((it, it.name.rpartition("-")[2]) for it in sorted(self._directory.glob("[0-9]*")))
        return [(file, int(height)) for file, height in named if height.isdecimal()]


@dataclass
class _Guessing:
    proved: bytes
    hashes_left: int

    def search_tries(
        self, running: bytes, steps: list[_Step], tries: list[list[int]]
    ) -> list[SentOrder] | None:
        """As `search`, with ever more surprises. Of each list of `tries` it takes only one."""
        repeated = {place for places in tries for place in places}
        for surprises in range(MAX_SURPRISES + 1):
            for chosen in product(*tries):
                dropped = repeated.difference(chosen)
                kept = [step for place, step in enumerate(steps) if place not in dropped]
                path = self.search(running, kept, surprises)
                if path is not None or self.hashes_left <= 0:
                    return path
        return None

    def search(self, running: bytes, steps: list[_Step], surprises: int) -> list[SentOrder] | None:
        """The start of `steps` that leads to the proved hash, with at most so many surprises."""
        path: list[SentOrder] = []
        for place, step in enumerate(steps):
            for other in _otherwise(steps[place:]) if step.is_guessed and surprises else ():
                if (tail := self.search(running, other, surprises - 1)) is not None:
                    return path + tail
                if self.hashes_left <= 0:
                    break
            self.hashes_left -= len(step.orders)
            if self.hashes_left <= 0:
                return None
            path += step.orders
            if (running := hash_after(running, step.orders)) == self.proved:
                return path
        return None


def _repeated_tries(steps: list[_Step]) -> list[list[int]]:
    """For each payment or bulk that was signed more than once, the places of those tries."""
    tries = dict[tuple[bytes, ...], list[int]]()
    for place, step in enumerate(steps):
        if step.is_guessed:
            tries.setdefault(tuple(it.reference for it in step.orders), []).append(place)
    return [places for places in tries.values() if len(places) > 1]


def _otherwise(steps: list[_Step]) -> Iterator[list[_Step]]:
    """The steps if the first was dropped, rejected, or overtaken by some later ones."""
    step, *later = steps
    yield later
    for reason in Reason if len(step.orders) == 1 else ():
        rejected = step.orders[0]._replace(outcome=OUTCOMES[reason])
        yield [_Step(step.height, [rejected], is_guessed=False), *later]
    for place in range(1, len(later) + 1):
        yield [*later[:place], step, *later[place:]]
