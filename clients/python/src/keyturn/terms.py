"""Terms: payments among several accounts that settle together or not at all."""

import json
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property, partial
from pathlib import Path
from typing import Any, NamedTuple, Self

from .clearing import Accept, Pledge
from .encoding import encode, from_hex
from .errors import require
from .files import parse_json, read_json, require_only, write_document
from .genesis import Genesis
from .lines import amount_from_json
from .references import kept_for_terms, make_reference, right_spelling
from .transfers import MAX_BULK_PAYMENTS, Pay, SettlementTerms

_KIND, _WHAT = "keyturn-terms", "a file of terms"


class Leg(NamedTuple):
    sender: bytes
    receiver: bytes
    amount: int


@dataclass(frozen=True)
class TermsFile:
    """What all parties get, as `keyturn terms draw` writes it. Legs are numbered from 1."""

    network: bytes
    name: str
    settler: bytes
    legs: tuple[Leg, ...]

    def __post_init__(self) -> None:
        require(isinstance(self.name, str), "the name of terms is a text")
        make_reference(self.name)
        require(len(self.legs) <= MAX_BULK_PAYMENTS, "terms have at most 256 legs")
        encode(self._on_chain)
        require(all(it.amount for it in self.legs), "a leg's amount is zero")
        # Only an acceptance tells their bulk from a longer one.
        has_hold = any(it.sender != self.settler for it in self.legs)
        require(has_hold, "terms need a payer other than their settler; see pay_atomically")

    @classmethod
    def draw(
        cls, genesis: Genesis, name: str, settler: bytes, legs: Iterable[tuple[bytes, bytes, int]]
    ) -> Self:
        """Each leg is a sender, a receiver and an amount. No earlier terms may have had `name`.

        The settler's own payments are put last, so that the holds can fund them.
        """
        ordered = sorted((Leg(*it) for it in legs), key=lambda it: it.sender == settler)
        terms = cls(genesis.hash, name, settler, tuple(ordered))
        # No client would make its holds.
        right = right_spelling(f"{name.strip()}/1")
        problem = f"the name gives a hold another spelling of {right}, which names a transaction"
        require(right is None, f"{problem}; choose a name that is no BIC")
        return terms

    @classmethod
    def load(cls, file: str | Path, genesis: Genesis) -> Self:
        return read_json(file, _WHAT, partial(cls._from_json, genesis))

    @classmethod
    def from_text(cls, text: str, genesis: Genesis) -> Self:
        return parse_json(text, "the text", _WHAT, partial(cls._from_json, genesis))

    def save(self, file: str | Path) -> None:
        """It replaces only terms or an empty file."""
        write_document(file, self.to_text(), _KIND, "file of terms")

    def to_text(self) -> str:
        legs = [
            {"from": it.sender.hex(), "to": it.receiver.hex(), "amount": str(it.amount)}
            for it in self.legs
        ]
        head = {"kind": _KIND, "network": self.network.hex(), "name": self.name}
        return json.dumps({**head, "settler": self.settler.hex(), "legs": legs}, indent=2) + "\n"

    @cached_property
    def digest(self) -> bytes:
        """What their holds are bound to."""
        return self._on_chain.digest

    def require_network(self, genesis: Genesis) -> None:
        require(self.network == genesis.hash, "the terms are for another network")

    def hold_reference(self, number: int) -> str:
        return f"{self.name.strip()}/{number}"

    def hold_of(self, payer: bytes, number: int | None) -> tuple[str, Leg]:
        """The one leg that `payer` must hold, or the one with that number, after its reference."""
        own = [
            (self.hold_reference(at), it)
            for at, it in enumerate(self.legs, 1)
            if it.sender == payer != self.settler and number in (None, at)
        ]
        require(bool(own), "the terms ask this account for no such hold")
        require(len(own) == 1, "this account pays several legs, so name the leg of each hold")
        return own[0]

    def action(self, number: int) -> Pay | Accept:
        sender, receiver, amount = self.legs[number - 1]
        if sender == self.settler:
            return Pay(receiver, amount)
        return Accept(Pledge(sender, make_reference(self.hold_reference(number)), receiver, amount))

    def bulk(self, attempt: int) -> list[tuple[Pay | Accept, bytes]]:
        """The members of the settler's order, each with its reference.

        Members count back from the last, while a hold's reference counts from the first. So terms
        with more or fewer legs never have the same acceptance under the same reference.
        """
        members = enumerate(self._on_chain.legs, -len(self.legs))
        return [
            (it, kept_for_terms(f"{self.name.strip()}/{attempt}/{back}")) for back, it in members
        ]

    @cached_property
    def _on_chain(self) -> SettlementTerms:
        return SettlementTerms(self.settler, tuple(map(self.action, range(1, len(self.legs) + 1))))

    @classmethod
    def _from_json(cls, genesis: Genesis, fields: Any) -> Self:
        require(fields["kind"] == _KIND, "it is of another kind")
        require_only(fields, "kind", "network", "name", "settler", "legs")
        for leg in fields["legs"]:
            require_only(leg, "from", "to", "amount")
        legs = tuple(
            Leg(from_hex(it["from"]), from_hex(it["to"]), amount_from_json(it["amount"]))
            for it in fields["legs"]
        )
        terms = cls(from_hex(fields["network"]), fields["name"], from_hex(fields["settler"]), legs)
        terms.require_network(genesis)
        return terms
