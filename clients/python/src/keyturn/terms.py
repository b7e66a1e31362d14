"""A file of terms, as `keyturn terms draw` writes it."""

from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple, Self

from .clearing import Accept, Pledge
from .encoding import encode, from_hex
from .errors import require
from .files import read_json
from .genesis import Genesis
from .lines import amount_from_json
from .references import make_reference
from .transfers import MAX_BULK_PAYMENTS, Pay, SettlementTerms


class Part(NamedTuple):
    sender: bytes
    receiver: bytes
    amount: int
    reference: str
    """That of its hold, unless the settler pays it."""


@dataclass(frozen=True)
class TermsFile:
    settler: bytes
    legs: tuple[Part, ...]

    @classmethod
    def load(cls, file: str | Path, genesis: Genesis) -> Self:
        def convert(fields: Any) -> tuple[bytes, tuple[Part, ...]]:
            require(fields["kind"] == "keyturn-terms", "it is of another kind")
            require(from_hex(fields["network"]) == genesis.hash, "it is for another network")
            require(len(fields["legs"]) <= MAX_BULK_PAYMENTS, "it has more than 256 legs")
            name, settler = fields["name"].strip(), from_hex(fields["settler"])
            legs = tuple(
                Part(
                    from_hex(it["from"]),
                    from_hex(it["to"]),
                    amount_from_json(it["amount"]),
                    f"{name}/{number}",
                )
                for number, it in enumerate(fields["legs"], 1)
            )
            require(all(it.amount for it in legs), "a leg's amount is zero")
            # Only a hold keeps a second attempt from settling them again.
            require(any(it.sender != settler for it in legs), "its settler is its only payer")
            encode(cls(settler, legs).terms)
            return settler, legs

        return cls(*read_json(file, "a file of terms", convert))

    @property
    def terms(self) -> SettlementTerms:
        """For `Client.hold` and `Client.settle`."""
        return SettlementTerms(self.settler, tuple(map(self._leg, self.legs)))

    def references(self, attempt: int = 1) -> list[str]:
        """For `Client.settle`. They are those of `keyturn terms settle --attempt`."""
        return [f"{it.reference}/{attempt}" for it in self.legs]

    def _leg(self, part: Part) -> Pay | Accept:
        sender, receiver, amount, reference = part
        if sender == self.settler:
            return Pay(receiver, amount)
        return Accept(Pledge(sender, make_reference(reference), receiver, amount))
