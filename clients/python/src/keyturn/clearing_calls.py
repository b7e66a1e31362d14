"""The calls of a `Client` for assets and holds. Each is as safe to repeat as `pay`."""

from abc import ABC, abstractmethod
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from datetime import UTC, datetime
from math import ceil
from typing import Literal

from .accounts import Entry, Role
from .assets import Asset
from .clearing import Accept, Decline, Hold, Issue, Pledge, Redeem, Suspend, Suspension
from .details import NO_DETAILS, Details
from .encoding import Hash, encode
from .errors import Invalid, NodeError, Rejected, Timeout, require
from .intents import NewReference
from .interbank import Message, ToHold
from .log import LogEntry
from .queries import Queries
from .reader import VerifiedReceipt
from .references import Name
from .results import Conflict, Result
from .searching import Search
from .transfers import LONG_WINDOWS, Action, Reason, Unpaid
from .wallet import Wallet


@dataclass(frozen=True)
class HoldState:
    pledge: Pledge
    until: int
    """The last height at which it can be accepted."""
    terms: bytes | None
    end: VerifiedReceipt | None

    @property
    def state(self) -> Literal["held", "accepted", "declined", "expired"]:
        if self.end is None:
            return "held"
        if self.end.settled:
            return "accepted"
        return "declined" if self.end.hold is Unpaid.DECLINED else "expired"


def _ended_by(account: bytes, entry: Entry) -> Pledge | None:
    """The pledge that an entry of `account` ends, if there is such a hold.

    A dated payer can pay under a hold's reference again, so only the whole pledge names the hold.
    """
    if entry.role is Role.DEBTOR:
        sender, receiver = account, entry.counterparty
    elif entry.role in (Role.RECEIVER, Role.CREDITOR) and entry.outcome.hold is not Unpaid.HELD:
        sender, receiver = entry.counterparty, account
    else:
        return None
    return Pledge(sender, entry.reference, receiver, entry.amount, entry.details)


class ClearingCalls(ABC):
    _queries: Queries

    def assets(self) -> tuple[Asset, ...]:
        """Each asset's terms and supply, from protocol version 5 on."""
        return self._queries.assets()

    def issue(self, issuer: Wallet, amount: int, reference: Name) -> VerifiedReceipt:
        return self._once(issuer, Issue(amount), reference, 0)

    def redeem(self, issuer: Wallet, amount: int, reference: Name) -> VerifiedReceipt:
        return self._once(issuer, Redeem(amount), reference, 0)

    def suspend(
        self, issuer: Wallet, account: bytes, reference: Name, stop: Suspension = Suspension.BOTH
    ) -> VerifiedReceipt:
        """It holds from the next block on."""
        require(isinstance(stop, Suspension), f"{stop!r:.40} is no Suspension")
        return self._once(issuer, Suspend(account, stop), reference, 0)

    def reinstate(self, issuer: Wallet, account: bytes, reference: Name) -> VerifiedReceipt:
        return self.suspend(issuer, account, reference, Suspension.NONE)

    def hold(
        self,
        wallet: Wallet,
        receiver: bytes,
        amount: int,
        reference: Name,
        memo: str | bytes = b"",
        created: datetime | None = None,
        *,
        seconds: int,
    ) -> VerifiedReceipt:
        """Reserves the money. The receipt's `hold` is then `HELD`, and its `order.id` names the hold.

        Once the hold has been accepted, a repeat returns the `settled` receipt of that acceptance.
        Once it has been declined or has expired, a repeat raises `Rejected`.
        """
        action = Hold(
            receiver, amount, self._blocks(self._queries.speak_for(wallet), seconds), None
        )
        return self._reserve(wallet, action, reference, Details.of(memo, created))

    def hold_state(self, hold: bytes) -> HoldState:
        """What has become of the hold with that id. Its end needs nodes that have the blocks."""
        encode(hold, Hash)
        # Nodes that have seen its end prove no height with their denial.
        tip = self._queries.tip().height
        try:
            shown = self._queries.ask_newest(lambda reader: reader.open_hold(hold), at_least=tip)
            return HoldState(shown.pledge, shown.until, shown.terms, None)
        except NodeError as error:
            if error.code != "not_found":
                raise
        held, state = self._reserved(hold)
        pledge, place = state.pledge, (held.height, held.position)
        # In a closed network, each party finds the end in its own statement.
        knows, is_closed = self._queries.nodes.passes.knows, self._queries.trust.is_closed
        is_receiver = is_closed and knows(pledge.receiver) and not knows(pledge.sender)
        party = pledge.receiver if is_receiver else pledge.sender
        through = self._queries.account(party, at_least=held.height).height
        for page in self._queries.pages(party, held.height, through):
            for it in page.entries:
                if (it.height, it.position) > place and _ended_by(party, it) == pledge:
                    return replace(state, end=self._queries.receipt(it.transfer))
        return state

    def accept_hold(self, receiver: Wallet, hold: bytes) -> HoldState:
        """The hold may have ended in another way, so read `state`.

        It raises `Rejected` if the hold stays open.
        """
        return self._end(receiver, hold, Accept)

    def decline_hold(self, receiver: Wallet, hold: bytes) -> HoldState:
        """As `accept_hold`."""
        return self._end(receiver, hold, Decline)

    def _reserve(
        self, wallet: Wallet, action: Hold, reference: Name, details: Details = NO_DETAILS
    ) -> VerifiedReceipt:
        held = self._once(wallet, action, reference, 0, details)
        if held.earlier and held.hold:
            now = self.hold_state(held.order.id)
            if now.end and not now.end.settled:
                raise Rejected(f"the hold was made before, and is {now.state}", now.end)
            if now.end:
                return now.end.as_earlier()
        return held

    def _end_of(self, made: object) -> VerifiedReceipt | None:
        """The receipt that ended the hold, if `made` is the outcome that made one and it has ended."""
        if not isinstance(made, VerifiedReceipt | LogEntry) or made.outcome.hold is not Unpaid.HELD:
            return None
        end = self.hold_state(made.transfer if isinstance(made, LogEntry) else made.order.id).end
        return end.as_earlier() if end else None

    def _as_it_stands(self, conflict: Conflict) -> Conflict:
        """The conflict is proved even if the end of the other order's hold is not."""
        try:
            end = self._end_of(conflict.first)
        except (NodeError, Timeout):
            return Conflict(conflict.first, end_unknown=True)
        return Conflict(conflict.first, end=end) if end else conflict

    def _up_to_date(self, results: list[Result]) -> list[Result]:
        """Those results, with the end of each hold that has had one."""
        return [
            self._as_it_stands(it) if isinstance(it, Conflict) else self._end_of(it) or it
            for it in results
        ]

    @contextmanager
    def _present_conflicts(self) -> Iterator[None]:
        try:
            yield
        except Conflict as conflict:
            raise self._as_it_stands(conflict) from None

    def _once(
        self,
        wallet: Wallet,
        action: Action,
        reference: Name | NewReference,
        since: int,
        details: Details = NO_DETAILS,
    ) -> VerifiedReceipt:
        with self._present_conflicts():
            return self._first_outcome(wallet, action, reference, since, details)

    def _blocks(self, sender: bytes, seconds: int) -> int:
        require(type(seconds) is int and seconds > 0, "a hold lasts a whole number of seconds")
        self._queries.account(sender)
        return ceil(seconds * 1000 / round(self._queries.trust.block_s * 1000))

    def _reserved(self, hold: bytes) -> tuple[VerifiedReceipt, HoldState]:
        held = self._queries.receipt(hold)
        order, action = held.order, held.order.action
        match action:
            case Hold(receiver, amount, blocks, terms) if held.hold is Unpaid.HELD:
                until = held.height + blocks
            case Message(receiver, _, ToHold(amount)) if held.hold is Unpaid.HELD:
                # A credit transfer's deadline ends it sooner.
                until = held.height + LONG_WINDOWS * self._queries.trust.genesis.window_blocks
                terms = None
            case _:
                raise Invalid(f"the transfer {hold.hex()} has reserved no money")
        pledge = Pledge(order.sender, order.reference, receiver, amount, order.details)
        return held, HoldState(pledge, until, terms, None)

    def _end(self, receiver: Wallet, hold: bytes, kind: type[Accept | Decline]) -> HoldState:
        self._queries.speak_for(receiver)
        state = self.hold_state(hold)
        require(state.pledge.receiver == receiver.account, "the hold is for another account")
        if state.end is not None:
            return state
        # A hold ends once, so each try may have a reference and a time of its own.
        new = self.new_reference(receiver)
        details = Details.of(created=datetime.now(UTC) if new.drawn_after.dated else None)
        end = self._once(receiver, kind(state.pledge), new, 0, details)
        if end.reason is None:
            return replace(state, end=end)
        if end.reason is Reason.NO_SUCH_HOLD and (state := self.hold_state(hold)).end:
            return state
        raise Rejected(f"the hold is still open: {end.reason.name.lower()}", end)

    @abstractmethod
    def new_reference(self, sender: Wallet | bytes) -> NewReference: ...

    @abstractmethod
    def _search(self, sender: Wallet | bytes) -> Search: ...

    @abstractmethod
    def _first_outcome(
        self,
        wallet: Wallet,
        action: Action,
        reference: Name | NewReference,
        since: int,
        details: Details = NO_DETAILS,
    ) -> VerifiedReceipt: ...
