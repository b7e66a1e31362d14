"""The calls of a `Client` that draft a clearing house's orders, for holders who sign apart."""

from datetime import UTC, datetime
from pathlib import Path

from .clearing import Accept, AssetCode, Decline, Hold, Issue, Redeem, Suspend, Suspension
from .clearing_calls import ClearingCalls
from .details import NO_DETAILS, Details
from .drafting import draft_order
from .drafts import Draft
from .errors import require
from .lines import Line
from .owners import Identity, Owner
from .references import Name
from .transfers import Action, Open, OpenIn
from .wallet import Wallet, account_of, read_account_file

Sender = Wallet | bytes


class ClearingDrafts(ClearingCalls):
    """Each takes the arguments of the call without `draft_`, and needs no key.

    It raises `Invalid` if its reference has had an outcome.
    """

    def draft_issue(self, issuer: Sender, amount: int, reference: Name) -> Draft:
        return self._draft(issuer, Issue(amount), reference)

    def draft_redeem(self, issuer: Sender, amount: int, reference: Name) -> Draft:
        return self._draft(issuer, Redeem(amount), reference)

    def draft_suspend(
        self, issuer: Sender, account: bytes, reference: Name, stop: Suspension = Suspension.BOTH
    ) -> Draft:
        require(isinstance(stop, Suspension), f"{stop!r:.40} is no Suspension")
        return self._draft(issuer, Suspend(account, stop), reference)

    def draft_reinstate(self, issuer: Sender, account: bytes, reference: Name) -> Draft:
        return self.draft_suspend(issuer, account, reference, Suspension.NONE)

    def draft_open(
        self,
        sender: Sender,
        keys: Owner | str | Path,
        amount: int,
        reference: Name,
        memo: str | bytes = b"",
        created: datetime | None = None,
    ) -> Draft:
        return self._draft(
            sender, self._opening(keys, amount), reference, Details.of(memo, created)
        )

    def draft_hold(
        self,
        sender: Sender,
        receiver: bytes,
        amount: int,
        reference: Name,
        memo: str | bytes = b"",
        created: datetime | None = None,
        *,
        seconds: int,
    ) -> Draft:
        hold = Hold(receiver, amount, self._blocks(self._queries.speak_for(sender), seconds), None)
        return self._draft(sender, hold, reference, Details.of(memo, created))

    def draft_accept_hold(self, receiver: Sender, hold: bytes) -> Draft:
        return self._draft_end(receiver, hold, Accept)

    def draft_decline_hold(self, receiver: Sender, hold: bytes) -> Draft:
        return self._draft_end(receiver, hold, Decline)

    def _draft_end(self, receiver: Sender, hold: bytes, kind: type[Accept | Decline]) -> Draft:
        new, state = self.new_reference(receiver), self.hold_state(hold)
        require(state.pledge.receiver == account_of(receiver), "the hold is for another account")
        require(state.end is None, f"the hold is {state.state} already")
        details = Details.of(created=datetime.now(UTC) if new.drawn_after.dated else None)
        return self._draft(receiver, kind(state.pledge), new.reference, details)

    def _draft(
        self, sender: Sender, action: Action, reference: Name, details: Details = NO_DETAILS
    ) -> Draft:
        line = Line.of(account_of(sender), action, reference, 1, details)
        return draft_order(self._queries, self._search(sender), account_of(sender), [line])

    def _opening(self, keys: Owner | str | Path, amount: int) -> Open:
        keys, dated, asset = (
            read_account_file(keys) if isinstance(keys, str | Path) else Identity(keys)
        )
        if asset is None:
            return Open(keys, amount, dated=dated)
        return OpenIn(keys, amount, dated=dated, asset=AssetCode(asset))
