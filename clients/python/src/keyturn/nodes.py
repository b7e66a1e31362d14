"""Chooses which node to ask, and when to give up on it."""

import time
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from concurrent.futures import Future, wait
from contextlib import contextmanager
from functools import partial
from threading import Thread
from typing import Any, Generic, TypeVar

from . import forks
from .connections import Connections
from .crowding import Crowd
from .deadline import Deadline
from .errors import Invalid, NodeError, Reused, Timeout, require
from .node import Address, Node, field
from .passes import Passes
from .refusals import LASTING_CODES, awaited_refusal, pruned_at_last, refusal

T = TypeVar("T")

RETRY_PAUSE_S = 0.1
MAX_RETRY_PAUSE_S = 1.0
# A node that holds this many abandoned attempts open gets no more, which bounds threads and sockets.
MAX_ABANDONED = 16
# A node that missed the last question to all gets this share of the usual time for the next.
SILENT_NODE_PATIENCE = 1 / 8
# A node may make progress slowly on purpose. So a long attempt is ended, and the next gets this many
# times as long.
TURN_GROWTH = 2
# If only one node has answered a question to all, a busy one gets this share of the usual time.
SECOND_ANSWER_PATIENCE = 1 / 4
_SILENT_CODES = ("timeout", "unreachable")


class _Attempt(Generic[T]):
    """Runs a question on a thread of its own, so that the caller can leave at the deadline.

    A socket's timeout starts anew with each byte, and resolving a name has none.
    """

    def __init__(self, node: Node, question: Callable[[Node], T], abandoned: set[Any]) -> None:
        self._node, self._abandoned = node, abandoned
        self._answer: Future[T] = Future()
        if len(abandoned) >= MAX_ABANDONED:
            self._answer.set_exception(NodeError("timeout", "earlier requests are still open"))
        else:
            with self._cancelled_by_an_interrupt():
                Thread(target=self._run, args=(question,), daemon=True).start()

    @contextmanager
    def _cancelled_by_an_interrupt(self) -> Iterator[None]:
        """Also by what a signal's handler raises, such as a task queue's time limit."""
        try:
            yield
        except BaseException:
            self._node.deadline.cancel()
            raise

    def _run(self, question: Callable[[Node], T]) -> None:
        try:
            self._answer.set_result(question(self._node))
        except Invalid as error:
            self._answer.set_exception(NodeError("bad_answer", str(error)))
        except Exception as error:  # noqa: BLE001 (the caller raises it)
            self._answer.set_exception(error)

    def when_answered(self, act: Callable[[], None]) -> None:
        """Also if its caller has stopped waiting by then."""
        self._answer.add_done_callback(lambda it: None if it.exception() else act())

    def result(self, sooner: Deadline | None = None) -> T:
        limits = (self._node.patience, self._node.deadline, sooner)
        while not self._answer.done():
            left = min(limit.left() for limit in limits if limit)
            if left <= 0:
                self._abandoned.add(self._answer)
                self._answer.add_done_callback(self._abandoned.discard)
                raise NodeError("timeout", "the node is too slow")
            with self._cancelled_by_an_interrupt():
                wait([self._answer], left)
        return self._answer.result()


class Nodes:
    """Threads may share one."""

    def __init__(
        self,
        urls: Sequence[str],
        connections: Connections,
        patience_s: float | None,
        block_s: Callable[[], float],
        network: bytes = b"",
    ) -> None:
        require(bool(urls) and not isinstance(urls, str), "give a list of at least one node's URL")
        # One node that is named twice must not outvote another.
        self._addresses = list({a.url: a for a in map(Address.parse, urls)}.values())
        self._silent: set[int] = set()
        self._first = 0
        self.crowd, self.passes = Crowd(), Passes(network)
        self._connections = connections
        self._given_patience_s, self._block_s = patience_s, block_s
        forks.register(self)

    def renew(self) -> None:
        self._abandoned: list[set[Any]] = [set() for _ in self._addresses]

    @property
    def count(self) -> int:
        return len(self._addresses)

    @property
    def patience_s(self) -> float:
        return self._given_patience_s or 2 + 4 * self._block_s()

    def ask(
        self,
        question: Callable[[Node], T],
        deadline: Deadline,
        give_up_on: Collection[str] = (),
        pause: Callable[[float], None] | None = None,
    ) -> T:
        """Asks one node after another, from the last that answered well, until `question` returns.

        After a round of all nodes it raises a refusal whose code is in `give_up_on`. It also
        raises their common `refusal`, if they still give it a block later. `pause` may take the
        place of the sleep between two rounds.
        """
        patience_s, turn_s, pause_s = self.patience_s, self.patience_s, RETRY_PAUSE_S
        failures: dict[int, NodeError] = {}
        refusal_stands_at, began = float("inf"), time.monotonic()
        while True:
            first, count, round_began = self._first, len(self._addresses), time.monotonic()
            for index in ((first + step) % count for step in range(count)):
                if deadline.left() <= 0:
                    if pruned := pruned_at_last(failures.values(), count):
                        raise pruned
                    causes = (f"; {self._addresses[i].url}: {e}" for i, e in failures.items())
                    raise Timeout("no node gave a good answer in time" + "".join(causes))
                try:
                    answer = self._start(index, question, deadline, patience_s, turn_s).result()
                except Reused:
                    # Another try could outlast the rival's hold on the reference, and pay again.
                    raise
                except NodeError as error:
                    failures[index] = error
                    turn_s *= TURN_GROWTH if error.code == "timeout" else 1
                else:
                    self._first = index
                    return answer
            # The first node may be what led the caller astray, as with an old height.
            self._first = (first + 1) % count
            waited_s = time.monotonic() - began
            if refused := refusal(failures.values(), count, waited_s, self.patience_s):
                if round_began >= refusal_stands_at:
                    raise refused.unproved()
                refusal_stands_at = min(refusal_stands_at, time.monotonic() + self._block_s())
            (pause or deadline.sleep)(pause_s)
            # Nodes that have been silent before are not waited for.
            heard = [
                it for i, it in failures.items() if i not in self._silent or it.code in give_up_on
            ]
            if awaited := awaited_refusal(heard, give_up_on, waited_s > self.patience_s):
                raise awaited.unproved()
            patience_s, pause_s = patience_s * 1.5, min(pause_s * 2, MAX_RETRY_PAUSE_S)

    def ask_newest(self, question: Callable[[int, int, Node], T], deadline: Deadline) -> T:
        """Asks the nodes that claim the highest block first.

        `question` takes the height that the node has claimed, and must refuse an older answer. Then
        it takes the highest claim of any node that has said `stalled`.
        """
        was_hasty = bool(self._silent)

        def ask(claim: int, stalled_at: int, node: Node) -> tuple[T, bool]:
            return question(claim, stalled_at, node), node.old_state.is_set()

        answer, is_old = self._ask_highest(ask, deadline)
        if is_old and was_hasty:
            self._silent.clear()
            answer, _ = self._ask_highest(ask, deadline)
        return answer

    def _ask_highest(self, question: Callable[[int, int, Node], T], deadline: Deadline) -> T:
        claims = self.ask_each(_claimed_height, deadline) if len(self._addresses) > 1 else {}
        stalled_at = {0}

        def ask(claim: int, node: Node) -> T:
            try:
                return question(claim, max(set(stalled_at)), node)
            except NodeError as error:
                if error.code == "stalled":
                    stalled_at.add(claims.get(self._addresses.index(node.address), 0))
                raise

        for index in sorted(claims, key=lambda i: (-claims[i], i != self._first)):
            # One failed try must not let an older state win. A balancer may also pass the question
            # to a node that is a little behind the claim.
            for pause_s in (0, self._block_s() / 4, self._block_s()):
                deadline.sleep(pause_s)
                try:
                    asked = partial(ask, claims[index])
                    answer = self._start(index, asked, deadline, self.patience_s).result()
                except NodeError as error:
                    if error.code in LASTING_CODES or error.code in ("timeout", "stalled"):
                        break
                else:
                    self._first = index
                    return answer
        return self.ask(partial(ask, 0), deadline)

    def ask_each(self, question: Callable[[Node], T], deadline: Deadline) -> dict[int, T]:
        """Asks all nodes at once, and gives the answer of each that has one in time."""
        answers, failures = self._ask_at_once(range(self.count), question, deadline)
        patience = Deadline(min(self.patience_s * SECOND_ANSWER_PATIENCE, deadline.left() / 2))
        while len(answers) < 2 and patience.left() > 0:
            if not (
                busy := [
                    i for i, it in failures.items() if it.retryable and it.code not in _SILENT_CODES
                ]
            ):
                break
            deadline.sleep(RETRY_PAUSE_S)
            more, failures = self._ask_at_once(busy, question, deadline)
            answers |= more
        return answers

    def _ask_at_once(
        self, indices: Iterable[int], question: Callable[[Node], T], deadline: Deadline
    ) -> tuple[dict[int, T], dict[int, NodeError]]:
        brief = Deadline(self.patience_s * SILENT_NODE_PATIENCE)
        # The rest of the call needs time too.
        patience_s = min(self.patience_s, deadline.left() / 2)
        attempts = {index: self._start(index, question, deadline, patience_s) for index in indices}
        answers, failures = {}, {}
        for index, attempt in attempts.items():
            try:
                answers[index] = attempt.result(brief if index in self._silent else None)
            except NodeError as error:
                failures[index] = error
                if error.code in _SILENT_CODES:
                    self._silent.add(index)
            attempt.when_answered(partial(self._silent.discard, index))
        return answers, failures

    def listen(self, stream: Callable[[Node], Iterator[T]], patience_s: float) -> Iterator[T]:
        """The items of one node's endless stream, until that fails or an item takes too long."""
        forks.renew_if_forked()
        index, limit = self._first, Deadline(patience_s)
        node = Node(
            self._connections.http, self._addresses[index], limit, limit, limit, self.passes
        )
        items = stream(node)
        try:
            while True:
                limit.restart()
                yield _Attempt(node, lambda _: next(items), self._abandoned[index]).result()
        except NodeError:
            self._first = (index + 1) % self.count
        finally:
            limit.cancel()

    def _start(
        self,
        index: int,
        question: Callable[[Node], T],
        deadline: Deadline,
        patience_s: float,
        turn_s: float = 0,
    ) -> _Attempt[T]:
        forks.renew_if_forked()
        turn = Deadline(max(turn_s, patience_s) if len(self._addresses) > 1 else float("inf"))
        address = self._addresses[index]
        node = Node(
            self._connections.http, address, Deadline(patience_s), deadline, turn, self.passes
        )
        return _Attempt(node, question, self._abandoned[index])


def _claimed_height(node: Node) -> int:
    return field(node.get("/v1/status"), "height", int)
