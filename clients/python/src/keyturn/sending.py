"""Sends signed transfers until a node proves each one's outcome."""

import time
from collections.abc import Collection, Iterator, Mapping, Sequence
from functools import partial
from math import inf

from .crowding import Place
from .deadline import Deadline
from .encoding import encode
from .errors import NodeError, require
from .node import field, refusal
from .parallel import for_each
from .queries import Queries
from .reader import Account, Reader
from .results import Conflict, Judge, Result, TooOld, reference_used
from .signer import check_can_receive
from .transfers import Claim, Open, Order, ReceiptDecoder, Rekey, Transfer

MAX_REQUEST_PAYMENTS = 1024
# nginx refuses a body of more than 1 MiB unless it is told otherwise.
MAX_REQUEST_BYTES = 1_000_000
# About one full bulk. A link of 0.1 Mbit/s carries it within a node's patience.
SMALL_REQUEST_BYTES = 32_000


_Request = list[tuple[list[Order], str]]
"""Each transfer's members, and its encoding."""


class Sending:
    """Transfers of one sender with different references."""

    def __init__(self, queries: Queries, sender: Account, transfers: Sequence[Transfer]) -> None:
        for transfer in transfers:
            if isinstance(transfer.order.action, Open | Rekey | Claim):
                check_can_receive(transfer.order.action.keys, queries.trust.committee.version)
        self._queries, self._judge = queries, Judge(queries, sender)
        self._transfers = [(it.order.members(), encode(it).hex()) for it in transfers]
        self.results: dict[bytes, Result] = {}
        """By reference. After an error it holds those that were proved before it."""
        self.sent: dict[bytes, int] = {}
        """By reference, the last valid height of each that may have reached a node."""
        self.sent_ids: set[bytes] = set()
        self._ends = time.monotonic() + life_of_check(queries, sender, transfers)

    def run(self, deadline: Deadline, give_up_on: Collection[str] = ()) -> None:
        """Sends all at once. If no node answers in time, the link may be too thin for that."""
        requests = list(_requests(self._transfers, MAX_REQUEST_BYTES))
        if self._try(requests, deadline, give_up_on):
            return
        most_bytes = SMALL_REQUEST_BYTES
        while unanswered := self._unanswered(self._transfers):
            if self._try([next(_requests(unanswered, most_bytes))], deadline, give_up_on):
                most_bytes = min(2 * most_bytes, MAX_REQUEST_BYTES)
                deadline.restart()
            else:
                most_bytes = SMALL_REQUEST_BYTES

    def _try(
        self, requests: list[_Request], deadline: Deadline, give_up_on: Collection[str]
    ) -> bool:
        """Returns false if they took too long, and could be fewer."""
        sizes = [len(encoded) for request in requests for _, encoded in request]
        slow = ("timeout",) if len(sizes) > 1 and sum(sizes) > SMALL_REQUEST_BYTES else ()

        def send(request: _Request) -> None:
            with self._queries.nodes.crowd.place(deadline) as place:
                attempt = partial(self._send_if_open, place, request)
                self._queries.ask(attempt, deadline, (*give_up_on, *slow), place.pause)

        try:
            for_each(requests, send, deadline)
        except NodeError as error:
            if error.code not in slow:
                raise
            return False
        return True

    def _unanswered(self, request: _Request) -> _Request:
        return [it for it in request if any(m.reference not in self.results for m in it[0])]

    def _send_if_open(self, place: Place, request: _Request, reader: Reader) -> None:
        if time.monotonic() >= self._ends:
            raise NodeError("stale", "the check of its references is too old to send it")
        place.require_room(reader.node)
        try:
            self._send(request, reader)
        except NodeError as error:
            place.note_refusal(reader.node, error)
            raise

    def _send(self, request: _Request, reader: Reader) -> None:
        unanswered = self._unanswered(request)
        orders = [member for members, _ in unanswered for member in members]
        if not unanswered:
            return
        self.sent.update((order.reference, order.last_valid) for order in orders)
        self.sent_ids.update(order.id for order in orders)
        body = {"transfers": [encoded for _, encoded in unanswered]}
        answer = reader.node.submit(orders[0].sender, body)
        if "error" in answer:
            raise refusal(answer)
        results = field(answer, "results", list)
        require(len(results) == len(orders), "the answer has another number of results")
        refusals, decoder = list[NodeError](), ReceiptDecoder()
        for order, result in zip(orders, results, strict=True):
            require(isinstance(result, dict), "a result is not an object")
            if "error" in result and result.get("first") is None:
                refusals.append(refusal(result))
                continue
            try:
                record = result.get("first") or result
                self.results[order.reference] = self._judge.by_record(
                    reader, order, record, decoder
                )
            except NodeError as error:
                if error.code not in ("conflict", "reused"):
                    raise
                # Signing again cures some refusals, but not this one.
                refusals.insert(0, error)
        if refusals:
            raise refusals[0]


def life_of_check(queries: Queries, sender: Account, transfers: Sequence[Transfer]) -> float:
    """For how many seconds they may be sent, after a check of their references in that state.

    A long dated order outlives the chain's hold on a rival that comes after the check.
    """
    window = queries.trust.genesis.window_blocks
    is_long = any(it.order.last_valid > sender.height + window for it in transfers)
    return window * queries.trust.block_s / 2 if is_long and sender.dated else inf


def require_no_repeat(
    members: Sequence[Order], results: Mapping[bytes, Result], sender: Account, window: int
) -> None:
    """A bulk is sent whole, so the chain must still hold the reference of each that is paid."""
    for member in members:
        result = results.get(member.reference)
        receipt = result.first if isinstance(result, Conflict) else result
        if result is None or receipt is None or isinstance(receipt, TooOld):
            continue
        is_logged = receipt.height >= (sender.log_since or inf)
        is_held = is_logged or (
            member.after is None and member.last_valid <= receipt.height + window
        )
        if not is_held or reference_used(result) != member.reference:
            problem = f"one of its references had an outcome at height {receipt.height}"
            remedy = "Let nobody send these bytes. Once they have expired, sign the others anew"
            raise NodeError("conflict", f"{problem}, and would be paid again. {remedy}")


def _requests(transfers: _Request, most_bytes: int) -> Iterator[_Request]:
    request: _Request = []
    size = count = 0
    for members, encoded in transfers:
        is_full = count + len(members) > MAX_REQUEST_PAYMENTS or size + len(encoded) > most_bytes
        if request and is_full:
            yield request
            request, size, count = [], 0, 0
        request.append((members, encoded))
        size, count = size + len(encoded), count + len(members)
    yield request
