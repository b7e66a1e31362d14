"""The proved entries of the accounts that gateways serve, and the calls that they are held against."""

from collections import defaultdict
from collections.abc import Iterator
from typing import Any

from keyturn.accounts import Entry, Role
from keyturn.encoding import from_hex
from keyturn.interbank import Committed
from keyturn.references import make_reference

from ..record import Exchange

Name = tuple[bytes, bytes]
"""An account and a reference. No caller gives one reference two times of creation."""

ORDERED = (Role.PAYER, Role.RESERVER, Role.CANCELLER, Role.TELLER)
# How the references of returns begin, and those of messages with no money.
RETURNS = b"\xffretrn"
TELLINGS = b"\xffnotes"


class Books:
    def __init__(self, entries: dict[bytes, list[Entry]], calls: list[Exchange]) -> None:
        self.entries = entries
        self._calls = calls
        self.outcomes: dict[Name, list[Entry]] = defaultdict(list)
        """Each reference's. There should be one at most."""
        self.ends: dict[Name, list[Entry]] = defaultdict(list)
        """Those of each hold, likewise."""
        self.holds: dict[bytes, tuple[bytes, Entry]] = {}
        """The sender and its entry, by id. These have no message."""
        self.credit_transfers: dict[Name, Entry] = {}
        """The sender's entry of each hold that has one."""
        for account, own in entries.items():
            for entry in own:
                if entry.role in ORDERED:
                    self.outcomes[account, entry.reference].append(entry)
                if entry.role is Role.DEBTOR:
                    self.ends[account, entry.reference].append(entry)
                if entry.role is Role.RESERVER and entry.outcome.reason is None:
                    if has_message(entry):
                        self.credit_transfers[account, entry.reference] = entry
                    else:
                        self.holds[entry.transfer] = account, entry

    def asked(self, *routes: str) -> Iterator[Exchange]:
        return (call for call in self._calls if call.route in routes)

    def answered(self, *routes: str) -> Iterator[Exchange]:
        return (call for call in self.asked(*routes) if call.ok)

    def outcome(self, name: Name) -> Entry | None:
        return next(iter(self.outcomes.get(name, [])), None)

    def end(self, name: Name) -> Entry | None:
        return next(iter(self.ends.get(name, [])), None)

    def balance(self, account: bytes, height: int) -> int:
        return sum(entry.change for entry in self.entries[account] if entry.height <= height)


def bank(call: Exchange) -> bytes:
    return from_hex(call.args["bank"])


def name_of(call: Exchange, reference: str) -> Name:
    return bank(call), make_reference(reference)


def has_message(entry: Entry) -> bool:
    return isinstance(entry.annex, Committed)


def words(entry: Entry) -> tuple[str, str | None]:
    """Its outcome and its reason, as answers spell them."""
    if entry.outcome.reason is not None:
        return "rejected", entry.outcome.reason.name.lower()
    return entry.outcome.hold.name.lower() if entry.outcome.hold else "settled", None


def details(entry: Entry) -> dict[str, Any]:
    """As answers show them, with None for what they leave out."""
    return {"memo": entry.memo.decode() or None, "created": entry.details.created_ms}
