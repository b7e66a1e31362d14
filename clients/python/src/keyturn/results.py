"""What can become of a payment, and what a node's answer proves about that."""

import re
from collections.abc import Iterable
from functools import partial

from .blocks import Header
from .clearing import Hold
from .details import Details
from .encoding import from_hex
from .errors import KeyturnError, NodeError, Reused, UsedUnseen, require
from .interbank import Message
from .log import LogEntry, LogProof
from .node import encoded_field, field
from .queries import Queries
from .reader import Account, Reader, VerifiedReceipt
from .transfers import Order, Pay, Reason, ReceiptDecoder, Unpaid

# A currency, an amount and an agent, and a mark. Up to protocol version 5 there was no mark.
_TRANSACTION_MEMO = re.compile(rb"[A-Z]{3} ([0-9.]+) ([^ ]*)((?: .*)? [#~][^ ]*)?")
_BIC = re.compile(rb"[A-Za-z0-9]{4}[A-Z]{2}[A-Za-z0-9]{2}(?:[A-Za-z0-9]{3})?")


class Conflict(KeyturnError):
    """Another order, `first`, has the reference, and this one was not made.

    `first` is only the log's entry if the node has pruned that order's block. If that order made a
    hold which has ended, `first` is the receipt of that end. `end_unknown` says that it made one,
    and no node proves that to be open, or how it has ended.
    """

    def __init__(
        self,
        first: VerifiedReceipt | LogEntry,
        *,
        end: VerifiedReceipt | None = None,
        end_unknown: bool = False,
    ) -> None:
        super().__init__(first)
        self.first, self.end_unknown, self._used_at = end or first, end_unknown, first.height

    @property
    def cancelled(self) -> bool:
        return self.first.reason is Reason.CANCELLED

    def __str__(self) -> str:
        user = "a cancellation" if self.cancelled else "another payment"
        doubt = ", and what has become of its hold is not known" if self.end_unknown else ""
        return f"{user} used the reference at height {self._used_at}{doubt}"


class TooOld(KeyturnError):
    """A dated account's payment was never made, and can no longer be made with that `created`."""


Result = VerifiedReceipt | Conflict | TooOld


def reference_used(result: Result) -> bytes | None:
    """That of the order which has had the outcome. It may be a former spelling."""
    first = result.first if isinstance(result, Conflict) else result
    if isinstance(first, TooOld):
        return None
    return first.reference if isinstance(first, LogEntry) else first.order.reference


def is_claim(sender: bytes, result: Result | LogEntry) -> bool:
    """Whether its order only keeps others from a spelling of an ISO 20022 transaction's name."""
    first = result.first if isinstance(result, Conflict) else result
    if isinstance(first, TooOld) or first.reason is not Reason.ZERO_AMOUNT:
        return False
    action, details = Pay(sender, 0), Details(memo=b"pacs.008")
    if isinstance(first, LogEntry):
        claim = Order(sender, first.reference, 0, action, details=details)
        return first.attempt_at(claim) is not None
    return first.order.does(action, details)


def is_of_transaction(result: Result, first_version: int) -> bool:
    """Whether a gateway has made its order for a transaction, as its memo shows."""
    first = result.first if isinstance(result, Conflict) else result
    if not isinstance(first, VerifiedReceipt):
        raise NodeError("pruned", "only its block shows whether a transaction has this name")
    action, memo = first.order.action, _TRANSACTION_MEMO.fullmatch(first.order.details.memo)
    if not isinstance(action, Pay):
        return isinstance(action, Message)
    if not memo or not (memo[3] or first_version <= 5 or _BIC.fullmatch(memo[2])):
        return False
    return memo[1].replace(b".", b"", 1).strip(b"0") == str(action.amount).encode().strip(b"0")


def has_taken_effect(result: Result | LogEntry) -> bool:
    """Whether an order has done what it says, be it this payment or another."""
    first = result.first if isinstance(result, Conflict) else result
    return not isinstance(first, TooOld) and first.reason is None


def best_of(reference: bytes, results: Iterable[Result]) -> Result:
    """A payment's result, if several orders had its `reference` or another of its names."""

    def rank(it: Result) -> tuple[bool, bool, bool]:
        # Money that has moved must never be reported as unpaid.
        is_alike = isinstance(it, VerifiedReceipt)
        return has_taken_effect(it), is_alike, reference_used(it) == reference

    return max(results, key=rank)


def is_settled(result: Result) -> bool:
    return isinstance(result, VerifiedReceipt) and result.settled


def receipt_in(result: Result) -> VerifiedReceipt:
    if not isinstance(result, VerifiedReceipt):
        raise result
    return result


class Judge:
    """Verifies what nodes say of one account's orders. Threads may share one."""

    def __init__(self, queries: Queries, sender: Account) -> None:
        self._queries, self._log_since = queries, sender.log_since
        self._held_from = sender.height - queries.trust.genesis.window_blocks
        self._headers: dict[int, Header] = {}

    def by_record(
        self, reader: Reader, order: Order, record: object, decoder: ReceiptDecoder
    ) -> Result:
        """`record` has a receipt or a proof from the log, under the order's reference."""
        if isinstance(record, dict) and "proof" in record:
            return self._by_log(reader, order, record)
        receipt = decoder.decode(from_hex(field(record, "receipt", str)))
        return self.by_receipt(order, reader.verify_receipt(receipt))

    def by_receipt(self, order: Order, receipt: VerifiedReceipt) -> Result:
        """Raises a `NodeError` if another payment has the reference, but may release it in time."""
        other, height = receipt.order, receipt.height
        is_rival = other.sender == order.sender and other.reference == order.reference
        require(is_rival, "the receipt is of another transfer")
        if other.is_same_payment(order):
            return receipt
        problem = f"the reference was used at height {height}"
        if other.details.created_ms != order.details.created_ms:
            require(height >= self._held_from, "the receipt is of an earlier payment")
            raise Reused(
                "reused",
                f"{problem} with another `created`, {other.details.created_text}. A retry must "
                "give that. If this call is repeated later, it makes a second payment",
            )
        is_for_ever = self._log_since is not None and height >= self._log_since
        is_short = order.after is None and not order.long
        window = self._queries.trust.genesis.window_blocks
        if is_for_ever or (is_short and 0 <= order.last_valid - height <= window):
            return Conflict(receipt)
        raise NodeError("conflict", problem)

    def _by_log(self, reader: Reader, order: Order, record: object) -> Result:
        proof = encoded_field(record, "proof", LogProof)
        proof.check(recent := encoded_field(record, "header", Header), order.sender)
        reader.trust.prove(reader.node, recent)
        entry = proof.entry
        if (attempt := entry.attempt_at(order)) is None:
            try:
                first = reader.receipt(entry.transfer)
            except NodeError as error:
                # A hold's repeat can have another count of blocks, so only the order itself tells.
                if isinstance(order.action, Hold) and entry.outcome.hold is Unpaid.HELD:
                    problem = (
                        f"the reference was used at height {entry.height}, perhaps by this order"
                    )
                    raise UsedUnseen(error.code, f"{problem}: {error.args[1]}") from None
                return Conflict(entry)
            return first if first.order.is_same_payment(order) else Conflict(first)
        if entry.height not in self._headers:
            self._headers[entry.height] = reader.header(entry.height, known=True)
            reader.node.note_progress()
        header, write_proof = self._headers[entry.height], partial(self._queries.proof, attempt.id)
        return VerifiedReceipt.of(attempt, entry.outcome, entry.position, header, write_proof)
