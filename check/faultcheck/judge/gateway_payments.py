"""Rules about the payments that gateways make."""

import math
from collections import defaultdict
from typing import Any
from xml.etree import ElementTree

from keyturn.accounts import Entry, Role
from keyturn.encoding import from_hex
from keyturn.errors import Invalid, require
from keyturn.transfers import Reason

from ..record import CLOCK_SKEW_S, Exchange
from ..recorder.desk import ANSWER_WITHIN_S
from ..recorder.iso20022 import CURRENCY
from .books import RETURNS, TELLINGS, Name, bank, details, has_message, name_of, words
from .facts import Facts
from .interbank import status_in, status_of
from .tally import Tally

Fields = dict[str, Any]

STATES = {"settled": "accepted", "declined": "declined", "expired": "expired"}


def pay_once(facts: Facts, tally: Tally) -> None:
    """Gateways give a reference one outcome at most, and order only what a caller asked for"""
    books, asked = facts.books, _requests(facts)
    for name, entries in books.outcomes.items():
        with tally.case(f"reference {name[1].hex()} of {name[0].hex()}"):
            require(len(entries) == 1, f"it has {len(entries)} outcomes")
            is_asked = any(_orders(facts, call, it, entries[0]) for call, it in asked[name])
            # Rules of their own say who may have asked for those.
            require(is_asked or name[1].startswith((RETURNS, TELLINGS)), "no caller asked for it")
    for account, entries in books.entries.items():
        with tally.case(f"account {account.hex()}"):
            require(bool(entries), "no closing statement proves its entries")
    tally.applies = bool(books.entries)
    tally.note = f"{sum(map(len, asked.values()))} requests"


def _requests(facts: Facts) -> dict[Name, list[tuple[Exchange, Fields]]]:
    """Each payment and each transaction that was sent, with its call."""
    asked = defaultdict(list)
    for call in facts.books.asked("pay", "pacs.008"):
        for fields in call.args["body"].get("transactions", [call.args["body"]]):
            asked[name_of(call, fields["reference"])].append((call, fields))
    return asked


def _orders(facts: Facts, call: Exchange, fields: Fields, entry: Entry) -> bool:
    if call.route == "pay":
        return _is_payment(fields, entry)
    if entry.role is Role.CANCELLER:
        return bool(_faults(call, fields)) or _was_late(facts, call, entry)
    return not _faults(call, fields) and _is_transaction(fields, entry)


def _was_late(facts: Facts, call: Exchange, entry: Entry) -> bool:
    """Whether its time to accept may have passed before the chain had it."""
    is_past = facts.known.reached(entry.height) + CLOCK_SKEW_S > call.sent + ANSWER_WITHIN_S
    return is_past and facts.schedule.committee(entry.height).version >= 7


def _is_payment(body: Fields, entry: Entry) -> bool:
    role = Role.RESERVER if "hold" in body else Role.PAYER
    asked = role, from_hex(body["to"]), int(body["amount"])
    is_alike = all(body.get(field) == value for field, value in details(entry).items())
    return is_alike and asked == (entry.role, entry.counterparty, entry.amount)


def _is_transaction(fields: Fields, entry: Entry) -> bool:
    role = Role.RESERVER if has_message(entry) else Role.PAYER
    asked = role, fields["to"], fields["amount"], None
    made = entry.role, entry.counterparty.hex(), entry.amount, entry.details.created_ms
    return asked == made and fields["currency"] == CURRENCY


def _faults(call: Exchange, fields: Fields) -> set[str]:
    """The reasons for which the transaction cannot be paid as it stands."""
    message = call.args["body"]
    checks = {
        "AM03": fields["currency"] != CURRENCY,
        "CNOR": fields["to"] is None,
        "AM10": message["total"] != sum(it["amount"] for it in message["transactions"]),
    }
    return {code for code, is_so in checks.items() if is_so}


def true_outcomes(facts: Facts, tally: Tally) -> None:
    """What a gateway answers to a payment is on the final chain, and so is a conflict's cause"""
    asked, late = _requests(facts), 0
    for call in facts.books.asked("pay"):
        if call.status in (200, 409, 410):
            with tally.case(call):
                body = call.args["body"]
                entry = facts.books.outcome(name := name_of(call, body["reference"]))
                if call.status == 410:
                    require("created" in body and not entry, "it was called too old")
                    continue
                if entry is None:
                    raise Invalid("the final chain has no outcome for it")
                require(_is_payment(body, entry) == call.ok, f"it got {call.status} for {entry}")
                _check_outcome(facts, name, call.answer if call.ok else call.answer["first"])
                others = (it for it, _ in asked[name] if it is not call and it.sent < call.done)
                require(not call.answer.get("earlier") or any(others), "no request was earlier")
                late += entry.height + facts.genesis.window_blocks < facts.known.at(call.sent)
    tally.applies = bool(facts.books.entries)
    tally.note = f"{late} after the window"


def _check_outcome(facts: Facts, name: Name, answer: Fields) -> None:
    if (entry := facts.books.outcome(name)) is None:
        raise Invalid("the final chain has no outcome for it")
    right: Fields = {"id": entry.transfer.hex(), "height": entry.height, "reference": name[1].hex()}
    if answer["height"] is None and entry.height < (facts.first_of_version(5) or math.inf):
        # The sent record proves such an outcome, and only the block proves its height.
        del right["height"]
    if answer["time"] is not None:
        right["time"] = facts.headers[entry.height].time_ms
    if "to" in answer:
        right |= {"to": entry.counterparty.hex(), "amount": str(entry.amount)} | details(entry)
    require(all(answer.get(field) == it for field, it in right.items()), f"the chain has {right}")
    outcomes = [words(it) for it in (entry, facts.books.end(name)) if it]
    require((answer["outcome"], answer["reason"]) in outcomes, f"the chain has {outcomes}")


def true_lookups(facts: Facts, tally: Tally) -> None:
    """A gateway's look-up gives the chain's outcome, or a height up to which there is none"""
    for call in facts.books.asked("lookup"):
        name = name_of(call, call.args["name"])
        if call.ok:
            with tally.case(call):
                _check_outcome(facts, name, call.answer)
        elif call.status in (404, 409, 410):
            with tally.case(call):
                require(call.status == 404, f"it got {call.answer}")
                entry, through = facts.books.outcome(name), call.answer["unpaid_through"]
                require(through in facts.headers, "the final chain lacks that height")
                require(not entry or entry.height > through, "it was called unpaid")
    tally.applies = bool(facts.books.entries)


def true_status_reports(facts: Facts, tally: Tally) -> None:
    """`ACSC` is paid, and `RJCT` has a true reason and can never be paid"""
    for call in facts.books.answered("pacs.008"):
        with tally.case(call):
            reports = ElementTree.fromstring(call.answer).findall(".//{*}TxInfAndSts")
            for fields, report in zip(call.args["body"]["transactions"], reports, strict=True):
                _check_report(facts, call, fields, report)
    for call in facts.books.asked("pacs.008"):
        if call.status in (404, 409, 410):
            with tally.case(call):
                sent = call.args["body"]["transactions"]
                firsts = ((it, facts.books.outcome(name_of(call, it["reference"]))) for it in sent)
                taken = {e.transfer.hex() for it, e in firsts if e and not _is_transaction(it, e)}
                require(call.answer["first"]["id"] in taken, "no other order has a reference of it")
    tally.applies = bool(facts.books.entries) and facts.first_of_version(5) is not None


def _check_report(facts: Facts, call: Exchange, fields: Fields, it: ElementTree.Element) -> None:
    require(it.findtext("{*}OrgnlUETR") == fields["reference"], "it is of another transaction")
    if (entry := facts.books.outcome(name := name_of(call, fields["reference"]))) is None:
        raise Invalid("the final chain has no outcome for it")
    is_own, status = _is_transaction(fields, entry), it.findtext("{*}TxSts")
    if name in facts.books.credit_transfers:
        right = status_of(facts.books.end(name))
        if is_own:
            require(status_in(it) == right, f"the chain has ended it with {right}")
            return
        # An agent that the register lacks has no message key, so the rules for direct payments hold.
        is_unpaid = right[0] == "RJCT" or entry.amount != fields["amount"]
        is_direct = fields["to"] is None and is_unpaid
        require(is_direct, f"another transaction has its reference, and it got {status}")
    if is_own and entry.outcome.settled:
        require(status == "ACSC", f"it is paid, and got {status}")
        require(it.findtext("{*}AcctSvcrRef") == entry.transfer.hex()[32:], "its id is wrong")
        return
    require(status == "RJCT", f"it is not paid, and got {status}")
    is_unfunded = is_own and entry.outcome.reason is Reason.INSUFFICIENT_FUNDS
    true = _faults(call, fields) | ({"AM04"} if is_unfunded else set()) or {"AM05"}
    true |= set() if _orders(facts, call, fields, entry) else {"AM05"}
    is_late = entry.role is Role.CANCELLER and _was_late(facts, call, entry)
    true |= {"AB05"} if is_late or (is_own and entry.outcome.reason is Reason.LATE) else set()
    require(it.findtext(".//{*}Rsn/{*}Cd") in true, f"its reason is none of {true}")


def holds_end_once(facts: Facts, tally: Tally) -> None:
    """A hold ends once at most, in a way that was asked for, and gateways name its true state"""
    books, asked = facts.books, set()
    for call in books.asked("hold", "accept", "decline"):
        asked.add((from_hex(call.args["name"]), call.route))
        if call.status in (200, 404, 409):
            with tally.case(call):
                _check_hold(facts, call)
    for hold, (sender, entry) in books.holds.items():
        with tally.case(f"hold {hold.hex()}"):
            ends = [words(it)[0] for it in books.ends.get((sender, entry.reference), [])]
            require(len(ends) <= 1, f"it has the ends {ends}")
            for outcome, route in (("settled", "accept"), ("declined", "decline")):
                require(outcome not in ends or (hold, route) in asked, f"nobody said {route}")
    tally.applies = bool(books.entries) and facts.first_of_version(5) is not None


def _check_hold(facts: Facts, call: Exchange) -> None:
    sender, entry = facts.books.holds[from_hex(call.args["name"])]
    end, answer = facts.books.end((sender, entry.reference)), call.answer
    ended = STATES[words(end)[0]] if end else None
    wanted = {"accept": "accepted", "decline": "declined"}.get(call.route)
    if not call.ok:
        require(wanted != ended == answer["error"]["code"], f"it is {ended or 'open'}")
        return
    right = {"sender": sender.hex(), "receiver": entry.counterparty.hex()}
    right |= {"amount": str(entry.amount), "reference": entry.reference.hex()}
    require(right.items() <= answer.items(), f"the chain has {right}")
    require(wanted is None or bank(call) == entry.counterparty, "another account ended it")
    require(wanted in (None, answer["state"]), f"it got 200, and is {answer['state']}")
    if answer["state"] == "held":
        require(not end or answer["height"] < end.height, f"it was {ended} by then")
    else:
        is_right = end and (answer["state"], answer["height"]) == (ended, end.height)
        require(bool(is_right), f"it is {ended or 'open'}")
