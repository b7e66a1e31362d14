"""The account that one call keeps of its payments."""

from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager
from math import inf

from .deadline import Deadline
from .errors import Reused, Voided
from .queries import Queries
from .reader import Account, VerifiedReceipt
from .results import Result
from .searching import Search
from .sending import Sending
from .transfers import Transfer


class Tally:
    """What one call has sent, and the results that it has so far."""

    def __init__(self, queries: Queries, count: int) -> None:
        self._queries, self._count = queries, count
        self.results: dict[bytes, Result] = {}
        self._sent: dict[bytes, int] = {}
        self._sent_after: dict[bytes, int] = {}
        """By transfer id, a height that was committed before this call first sent it."""

    @property
    def has_sent(self) -> bool:
        return bool(self._sent)

    def take(self, results: Mapping[bytes, Result]) -> None:
        """Marks each as `earlier`, unless it is the outcome of the very order that was sent."""
        for reference, it in dict(results).items():
            if isinstance(it, VerifiedReceipt) and it.height <= self._sent_after.get(
                it.order.id, inf
            ):
                it = it.as_earlier()
            self.results.setdefault(reference, it)

    def adopt(self, shared: "Tally", reference: bytes) -> None:
        """Takes over what a run for several calls has done with this one's payment."""
        self._sent_after = shared._sent_after
        if reference in shared._sent:
            self._sent[reference] = shared._sent[reference]
        if reference in shared.results:
            self.results[reference] = shared.results[reference]

    def leave_out(self, count: int) -> None:
        self._count -= count

    def send(
        self,
        search: Search,
        sender: Account,
        transfers: Sequence[Transfer],
        deadline: Deadline,
        give_up_on: Collection[str] = (),
    ) -> None:
        sending, trust = Sending(self._queries, sender, transfers), self._queries.trust
        height = max(trust.height, trust.acknowledged_height())
        try:
            sending.run(deadline, give_up_on)
        finally:
            self._sent |= sending.sent
            self._sent_after = dict.fromkeys(set(sending.sent_ids), height) | self._sent_after
            self.take(sending.results)
            if receipts := [
                it for it in [*sending.results.values()] if isinstance(it, VerifiedReceipt)
            ]:
                trust.acknowledge(max(it.height for it in receipts))
                search.keep(sender)

    @contextmanager
    def noting_doubt(self) -> Iterator[None]:
        """An exception that ends the call says what became of its payments."""
        try:
            yield
        except Voided:
            raise
        except BaseException as error:
            advice = "" if isinstance(error, Reused) else " The same call is safe to repeat."
            error.add_note(_describe_doubt(self._count, self.results, self._sent) + advice)
            raise


def _describe_doubt(count: int, results: Collection[bytes], sent: Mapping[bytes, int]) -> str:
    """What became of `count` payments, for a note on the exception that ended their call."""
    open_until = [height for reference, height in dict(sent).items() if reference not in results]
    doubt = f", which may commit up to height {max(open_until)}" if open_until else ""
    return (
        f"Payments with an outcome: {len(results)}. In doubt: {len(open_until)}{doubt}. "
        f"Not sent by this call: {count - len(results) - len(open_until)}. Nothing more is sent."
    )
