"""The calls of a `Client` that check, hold and settle terms. Each is safe to repeat."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cache
from typing import Literal, NamedTuple

from .clearing import Accept, Hold, Suspension
from .clearing_drafts import ClearingDrafts, Sender
from .details import NO_DETAILS
from .drafting import draft_order
from .drafts import Draft
from .errors import Invalid, require, unless_refused
from .intents import Intent
from .lines import Line
from .log import LogEntry
from .looking_up import fates
from .paying import pay_together
from .reader import VerifiedReceipt
from .references import Name, make_reference
from .results import Conflict, receipt_in
from .terms import TermsFile
from .terms_attempts import NameTaken, fate, require_in_turn
from .transfers import Cancel, Unpaid
from .wallet import Wallet

State = Literal[
    "waiting", "ready", "settled", "blocked", "unproved", "unbound", "conflict", "failed"
]

# The whole has the first of these states that allows those of all its legs.
_ALLOWED: dict[State, set[str | None]] = {
    "ready": {None, "held"},
    "waiting": {None, "held", "missing"},
    "blocked": {None, "held", "missing", "suspended", "unfunded"},
    "unproved": {None, "held", "missing", "suspended", "unfunded", "unproved"},
    "unbound": {None, "held", "missing", "suspended", "unfunded", "unproved", "unbound"},
}


@dataclass(frozen=True)
class TermsState:
    """In the words of `keyturn terms check`."""

    state: State
    legs: tuple[str | None, ...]
    """None for a payment of the settler's that nothing speaks against."""
    references: tuple[bytes | None, ...]
    """What statements show for each leg. None for a payment of the settler's that has not settled."""


class _Finding(NamedTuple):
    """The state of one hold."""

    state: str
    is_whole: bool = True
    """If not, it is at most proved not to be open, and may have been accepted."""

    @property
    def rules_out_settlement(self) -> bool:
        return self.is_whole and self.state not in ("accepted", "unbound")


def _state_of(legs: Sequence[str | None]) -> State:
    # Holds are read at different heights, and a bound one is accepted only with all others.
    if "accepted" in legs:
        return "settled"
    return next((state for state, allowed in _ALLOWED.items() if allowed >= {*legs}), "failed")


class TermsCalls(ClearingDrafts):
    def check_terms(self, terms: TermsFile) -> TermsState:
        """Proves which of their holds are in place. It sends nothing."""
        of_holds = tuple(
            None if leg.sender == terms.settler else make_reference(terms.hold_reference(number))
            for number, leg in enumerate(terms.legs, 1)
        )
        accepted = tuple("accepted" if it else None for it in of_holds)
        try:
            known = fate(self._queries, terms)
        except NameTaken:
            # A settler with a program of its own can still settle them under other references.
            numbers = range(1, len(terms.legs) + 1)
            found = [self._find(terms, it).state if of_holds[it - 1] else None for it in numbers]
            if "accepted" in found:
                return TermsState("settled", accepted, of_holds)
            return TermsState(
                "conflict", tuple("held" if it == "held" else "conflict" for it in found), of_holds
            )
        if isinstance(known, int):
            legs = tuple(self._leg_states(terms, known))
            state = _state_of(legs)
            if state in ("ready", "waiting") and self._queries.account(terms.settler).frozen:
                state = "blocked"
            return TermsState(state, legs, of_holds)
        references = (held or it.order.reference for held, it in zip(of_holds, known, strict=True))
        return TermsState("settled", accepted, tuple(references))

    def hold_terms(
        self, payer: Wallet, terms: TermsFile, *, seconds: int, leg: int | None = None
    ) -> VerifiedReceipt:
        """As `hold`, for the payer's part, which then moves only with all the others.

        An account that pays several legs gives the number of each as `leg`.
        """
        return self._reserve(
            payer, *self._bound_hold(self._queries.speak_for(payer), terms, seconds, leg)
        )

    def settle(self, settler: Wallet, terms: TermsFile, attempt: int = 1) -> list[VerifiedReceipt]:
        """Settles all legs in one order, or none. After a rejection, give the next `attempt`.

        Once these terms have settled, every attempt returns those receipts. It raises `NameTaken`
        if other terms have settled under their name.
        """
        if receipts := self._settled(self._queries.speak_for(settler), terms, attempt):
            return receipts
        intents = [Intent.of(*it) for it in terms.bulk(attempt)]
        with self._present_conflicts():
            return pay_together(self._queries, self._search(settler), settler, intents)

    def draft_hold_terms(
        self, payer: Sender, terms: TermsFile, *, seconds: int, leg: int | None = None
    ) -> Draft:
        return self._draft(
            payer, *self._bound_hold(self._queries.speak_for(payer), terms, seconds, leg)
        )

    def draft_settle(self, settler: Sender, terms: TermsFile, attempt: int = 1) -> Draft:
        if self._settled(sender := self._queries.speak_for(settler), terms, attempt):
            raise Invalid("the terms have settled already")
        members = enumerate(terms.bulk(attempt), 1)
        lines = [
            Line.of(sender, action, name, number, NO_DETAILS) for number, (action, name) in members
        ]
        return draft_order(self._queries, self._search(settler), sender, lines, atomic=True)

    def _settled(self, sender: bytes, terms: TermsFile, attempt: int) -> list[VerifiedReceipt]:
        """Their receipts, or none if that attempt may be sent."""
        require(terms.settler == sender, f"only {terms.settler.hex()} can settle these terms")
        if not isinstance(known := fate(self._queries, terms), int):
            return known
        require_in_turn(attempt, known)
        return []

    def _bound_hold(
        self, payer: bytes, terms: TermsFile, seconds: int, number: int | None
    ) -> tuple[Hold, str]:
        terms.require_network(self._queries.trust.genesis)
        reference, leg = terms.hold_of(payer, number)
        return Hold(leg.receiver, leg.amount, self._blocks(payer, seconds), terms.digest), reference

    def _leg_states(self, terms: TermsFile, next_attempt: int) -> list[str | None]:
        holds = self._hold_states(terms, next_attempt)
        account, states = cache(self._queries.account), list[str | None]()
        left, is_funded = account(terms.settler).balance, True
        for number, leg in enumerate(terms.legs, 1):
            sender, receiver = account(leg.sender), account(leg.receiver)
            paid, got = (leg.amount * (it.id == terms.settler) for it in (sender, receiver))
            state = holds.get(number) if sender.asset == receiver.asset else "wrong_asset"
            stops_debits = sender.suspension in (Suspension.DEBITS, Suspension.BOTH)
            stops_debits |= sender.locked and sender.id != terms.settler
            stops_credits = receiver.suspension in (Suspension.CREDITS, Suspension.BOTH)
            if state in (None, "held", "missing") and (stops_debits or stops_credits):
                state = "suspended"
            if is_funded and left < paid:
                state, is_funded = state or "unfunded", False
            left += got - paid
            states.append(state)
        return states

    def _hold_states(self, terms: TermsFile, next_attempt: int) -> dict[int, str]:
        """The state of each hold, by the number of its leg."""
        numbers = (at for at, leg in enumerate(terms.legs, 1) if leg.sender != terms.settler)
        found, is_unsettled = {it: self._find(terms, it) for it in numbers}, False
        # Nodes may hide a settlement, or it may have come just now. So this proof comes last.
        if not all(it.is_whole for it in found.values()):
            if number := next((at for at, it in found.items() if it.rules_out_settlement), None):
                found[number] = self._find(terms, number)
                is_unsettled = found[number].rules_out_settlement
            else:
                with unless_refused("pruned"):
                    _, last = terms.bulk(next_attempt)[-1]
                    is_unsettled = self._lasting_order(terms.settler, last) is None
        return {
            at: it.state if it.is_whole or is_unsettled else "unproved" for at, it in found.items()
        }

    def _find(self, terms: TermsFile, number: int) -> _Finding:
        leg, made = terms.legs[number - 1], None
        with unless_refused("pruned"):
            made = self._lasting_order(leg.sender, terms.hold_reference(number))
            return _Finding("missing" if made is None else self._state_after(made, terms, number))
        payer = self._queries.account(leg.sender, at_least=made.height if made else 0)
        state = "missing" if made is None else "ended"
        return _Finding(state if payer.held < leg.amount else "unproved", is_whole=False)

    def _state_after(self, made: VerifiedReceipt | LogEntry, terms: TermsFile, number: int) -> str:
        """That of a leg whose payer has `made` an order under the reference of its hold."""
        outcome, order_id = (
            (made.outcome, made.transfer) if isinstance(made, LogEntry) else (made, made.order.id)
        )
        if outcome.hold is not Unpaid.HELD:
            return "conflict" if made.reason is None else "rejected"
        hold = self.hold_state(order_id)
        if hold.terms not in (None, terms.digest) or Accept(hold.pledge) != terms.action(number):
            return "conflict"
        # A settler can also accept an ordinary hold.
        return (
            "unbound" if hold.terms is None and hold.state in ("held", "accepted") else hold.state
        )

    def _lasting_order(self, sender: bytes, reference: Name) -> VerifiedReceipt | LogEntry | None:
        probe = Intent.of(Cancel(), reference)
        for shown in fates(self._queries, self._queries.account(sender), [probe]).values():
            return shown.first if isinstance(shown, Conflict) else receipt_in(shown)
        return None
