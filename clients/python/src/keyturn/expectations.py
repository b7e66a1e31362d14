"""What a caller expects a receipt to say. A true receipt may be of any payment."""

from dataclasses import dataclass
from uuid import UUID

from .clearing import Accept, Hold, Pledge
from .errors import Invalid, Rejected, require
from .interbank import Message, ToTell
from .log import LogFact, LogReceipt
from .proofs import Subject
from .references import in_columns, known_as
from .transfers import Open, Order, Outcome, Pay, Receipt


@dataclass(frozen=True)
class Expected:
    sender: bytes | None = None
    reference: str | bytes | UUID | None = None
    to: bytes | None = None
    amount: int | None = None
    allow_rejected: bool = False

    def check_subject(self, subject: Subject) -> None:
        if isinstance(subject, Receipt):
            self.check(subject.transfer.order, subject.outcome, subject)
        elif isinstance(subject, LogReceipt) and subject.order is not None:
            self.check(subject.order, subject.entry.outcome, subject)
        elif isinstance(subject, LogReceipt):
            self._check_names(subject.sender, subject.entry.reference)
            self._check_effect(None, subject.entry.outcome, subject)
        elif isinstance(subject, LogFact):
            fact = subject.fact
            # The log does not say which order has ended a hold, and only its pledge counts.
            if isinstance(fact, Pledge):
                fact = Order(fact.receiver, fact.reference, 0, Accept(fact))
            self.check(fact, subject.entry.outcome, subject)
        else:
            terms = (self.sender, self.reference, self.to, self.amount)
            require(all(it is None for it in terms), "the file proves a block, and no transfer")

    def check(self, order: Order, outcome: Outcome, receipt: object) -> None:
        # Whoever ends a hold chooses that order's reference, and could name another invoice.
        payment = order.ended_hold(outcome) or order
        self._check_names(payment.sender, payment.reference)
        self._check_effect(order, outcome, receipt)

    def _check_names(self, sender: bytes, reference: bytes) -> None:
        require(self.sender in (None, sender), f"the sender is {sender.hex()}")
        if (name := self.reference) is not None:
            spellings = known_as(name) + (in_columns(name) if isinstance(name, str) else [])
            require(reference in spellings, f"the reference is not that of {name!r}")

    def _check_effect(self, order: Order | None, outcome: Outcome, receipt: object) -> None:
        if self.to is not None or self.amount is not None:
            if order is None:
                raise Invalid("the file proves an outcome, but no receiver or amount")
            receiver, amount = _payment(order, outcome)
            require(self.to in (None, receiver), f"the receiver is {receiver.hex()}")
            require(self.amount in (None, amount), f"the amount is {amount}, not {self.amount!r}")
        if (reason := outcome.reason) and not self.allow_rejected:
            raise Rejected(f"the ledger rejected the transfer: {reason.name.lower()}", receipt)
        if outcome.hold and not self.allow_rejected:
            raise Rejected(f"nobody was paid: the outcome is {outcome.hold.name.lower()}", receipt)


def _payment(order: Order, outcome: Outcome) -> tuple[bytes, int]:
    """The receiver and the amount."""
    if pledge := order.ended_hold(outcome):
        return pledge.receiver, pledge.amount
    if isinstance(order.action, Pay | Hold):
        return order.action.receiver, order.action.amount
    if isinstance(order.action, Message) and not isinstance(order.action.purpose, ToTell):
        return order.action.receiver, order.action.purpose.amount
    if isinstance(order.action, Open):
        return order.action.account, order.action.amount
    raise Invalid("the receipt is of an order that pays nobody")
