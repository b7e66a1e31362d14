"""One payment of a draft."""

from typing import Any, NamedTuple, Self

from .acts import act_from_json, act_to_json, describe_act, party_and_amount
from .details import NO_DETAILS, Details
from .encoding import U64, encode, from_hex
from .errors import Invalid, require
from .files import require_only
from .intents import Intent
from .references import Name, make_reference
from .transfers import Action, Pay


def amount_from_json(amount: Any) -> int:
    is_number = isinstance(amount, str) and amount.isascii() and amount.isdigit()
    require(is_number, f"the amount {amount!r:.40} is not digits in quotes")
    return int(amount)


class Line(NamedTuple):
    receiver: bytes
    amount: int
    reference: str
    line: int
    """Its place in the list or file that it came from, counted from 1."""
    details: Details = NO_DETAILS
    act: Action | None = None
    """What it orders in place of a payment."""

    @property
    def name(self) -> str:
        return f"payment {self.line}, {self.reference!r},"

    @property
    def intent(self) -> Intent:
        return Intent.of(self.act or Pay(self.receiver, self.amount), self.reference, self.details)

    @property
    def memo(self) -> str:
        try:
            return self.details.memo.decode()
        except UnicodeError:
            raise Invalid(f"{self.name} has a memo that its signers cannot read as text") from None

    @classmethod
    def of(cls, sender: bytes, action: Action, name: Name, line: int, details: Details) -> Self:
        text = name if isinstance(name, str) else make_reference(name).hex()
        to, amount = party_and_amount(action, sender)
        return cls(to, amount, text, line, details, None if isinstance(action, Pay) else action)

    @classmethod
    def from_json(cls, fields: Any) -> Self:
        require_only(fields, "line", "to", "amount", "reference", "memo", "created_ms", "act")
        amount, reference = amount_from_json(fields["amount"]), fields["reference"]
        require(isinstance(reference, str), f"the reference {reference!r:.40} is not text")
        details = Details(fields.get("created_ms"), Details.of(fields.get("memo", "")).memo)
        line = cls(from_hex(fields["to"]), amount, reference, fields["line"], details)
        encode(Pay(line.receiver, line.amount)), encode(line.line, U64), encode(details)
        if fields.get("act") is None:
            return line
        act = act_from_json(fields["act"], line.receiver, amount)
        encode(act)
        return line._replace(act=act)

    def require_true_to_act(self, sender: bytes) -> None:
        if self.act is not None:
            to, amount = party_and_amount(self.act, sender)
            needed = f"must have the `to` {to.hex()} and the `amount` {amount}, by its `act`"
            require((self.receiver, self.amount) == (to, amount), f"{self.name} {needed}")

    def to_json(self) -> dict[str, object]:
        fields = {
            "line": self.line,
            "to": self.receiver.hex(),
            "amount": str(self.amount),
            "reference": self.reference,
            "memo": self.memo or None,
            "created_ms": self.details.created_ms,
            "act": self.act and act_to_json(self.act),
        }
        return {name: value for name, value in fields.items() if value is not None}

    def describe(self) -> str:
        text = f"  to {self.receiver.hex()}  {self.amount:>20}  {self.reference.strip()}"
        if self.act:
            text += f"  no payment, but: {describe_act(self.act)}"
        if self.details.created_ms is not None:
            text += f"  created {self.details.created_text}"
        # Quoting keeps a memo from forging a line, or steering a terminal.
        return f"{text}  memo {self.memo!r}" if self.memo else text
