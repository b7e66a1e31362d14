"""Rules about what gateways tell of an account."""

from typing import Any
from xml.etree import ElementTree

from keyturn.accounts import Entry, Role
from keyturn.encoding import from_hex
from keyturn.errors import require

from ..record import Exchange
from ..recorder.iso20022 import decimal
from .books import bank, details, words
from .facts import Facts
from .tally import Tally

RECEIVED = (Role.RECEIVER, Role.CREDITOR)


def incoming_once(facts: Facts, tally: Tally) -> None:
    """A cursor that passes between gateways gives each incoming payment once, and in order"""
    books = facts.books
    due = {it: [e for e in own if e.role in RECEIVED] for it, own in books.entries.items()}
    booked = dict.fromkeys(due, 0)
    for call in books.answered("incoming"):
        with tally.case(call):
            first, lines = booked[bank(call)], call.answer["payments"]
            booked[bank(call)] += len(lines)
            _check_lines(facts, lines, due[bank(call)][first : first + len(lines)])
    reached = {bank(call): call.answer["through"] for call in books.asked("booked")}
    for account, entries in due.items():
        with tally.case(f"account {account.hex()}"):
            require(account in reached, "its caller never got to the end")
            missed = [it for it in entries[booked[account] :] if it.height <= reached[account]]
            require(not missed, f"it missed {len(missed)} payments")
    tally.applies = bool(due)
    tally.note = f"{sum(booked.values())} lines"


def _check_lines(facts: Facts, lines: list[dict[str, Any]], entries: list[Entry]) -> None:
    require(len(lines) == len(entries), f"it has {len(lines)} lines for {len(entries)} entries")
    for line, entry in zip(lines, entries, strict=True):
        ids = {"transfer": entry.transfer, "reference": entry.reference}
        right = details(entry) | {field: it.hex() for field, it in ids.items()}
        right |= {"role": entry.role.name.lower(), "counterparty": entry.counterparty.hex()}
        right |= {"amount": str(entry.amount), "balance": str(entry.balance)}
        right |= {"height": entry.height, "time": facts.headers[entry.height].time_ms}
        right["outcome"], right["reason"] = words(entry)
        require(all(line.get(field) == it for field, it in right.items()), f"the chain has {right}")


def right_statements(facts: Facts, tally: Tally) -> None:
    """A gateway's balances and statements are the chain's, in JSON and as camt.053"""
    checks = {"account": _check_balance, "statement": _check_statement, "camt.053": _check_camt}
    for call in facts.books.answered(*checks):
        with tally.case(call):
            checks[call.route](facts, call)
    tally.applies = bool(facts.books.entries)


def answers_are_current(facts: Facts, tally: Tally) -> None:
    """No gateway's balance, `unpaid` or open hold is older than a block that a node had reported"""
    for call in facts.books.asked("account", "lookup"):
        if call.status == (200 if call.route == "account" else 404):
            with tally.case(call):
                tip = call.answer["height" if call.ok else "unpaid_through"]
                floor = facts.known.at(call.sent)
                require(tip >= floor, f"it answers as of {tip}, though {floor} was known")
    for call in facts.books.answered("hold"):
        with tally.case(call):
            sender, entry = facts.books.holds[from_hex(call.args["name"])]
            if call.answer["state"] == "held" and (
                end := facts.books.end((sender, entry.reference))
            ):
                require(end.height > facts.known.at(call.sent), "its end was known")
    tally.applies = bool(facts.books.entries)


def _check_balance(facts: Facts, call: Exchange) -> None:
    height, signs = call.answer["height"], {Role.RESERVER: 1, Role.DEBTOR: -1}
    so_far = (it for it in facts.books.entries[bank(call)] if it.height <= height)
    held = sum(it.amount * signs.get(it.role, 0) for it in so_far if it.outcome.reason is None)
    right = {"balance": str(facts.books.balance(bank(call), height)), "held": str(held)}
    is_right = right.items() <= call.answer.items()
    require(is_right and call.answer["time"] == facts.headers[height].time_ms, f"it is {right}")


def _period(facts: Facts, call: Exchange, first: int, last: int) -> tuple[list[Entry], list[int]]:
    """Its entries, and the balances at its ends."""
    asked = call.args["query"]
    require(first == asked["from"] and last <= asked["to"], "it is of another period")
    entries = [it for it in facts.books.entries[bank(call)] if first <= it.height <= last]
    return entries, [facts.books.balance(bank(call), height) for height in (first - 1, last)]


def _check_statement(facts: Facts, call: Exchange) -> None:
    answer = call.answer
    entries, (opening, closing) = _period(facts, call, answer["from"], answer["through"])
    is_whole = answer["through"] == call.args["query"]["to"]
    require(is_whole or not answer["closed"], "it ends early, and is called closed")
    _check_lines(facts, answer["entries"], entries)
    right = {"opening_balance": opening, "closing_balance": closing}
    right["credits"] = sum(max(0, it.change) for it in entries)
    right["debits"] = sum(max(0, -it.change) for it in entries)
    require(all(answer[field] == str(it) for field, it in right.items()), f"its sums are {right}")


def _check_camt(facts: Facts, call: Exchange) -> None:
    [statement] = ElementTree.fromstring(call.answer).findall(".//{*}Stmt")
    first, last = map(int, statement.findtext("{*}Id", "").split("-"))
    entries, ends = _period(facts, call, first, last)
    balances = [it.findtext("{*}Amt") for it in statement.findall("{*}Bal")]
    require(balances == [*map(decimal, ends)], f"the balances at its ends are {ends}")
    is_closed = "CLBD" in (it.text for it in statement.findall("{*}Bal//{*}Cd"))
    require(
        last == call.args["query"]["to"] or not is_closed, "it ends early, and is called closed"
    )
    paths = ("{*}Amt", "{*}CdtDbtInd", "{*}Sts/{*}Cd", "{*}AcctSvcrRef", ".//{*}ClrSysRef")
    shown = [[*map(it.findtext, paths)] for it in statement.findall("{*}Ntry")]
    made = {it.reference for it in entries if it.role == Role.RESERVER and it.change}
    ended = {it.reference for it in entries if it.role == Role.DEBTOR}
    within = made & ended
    right = [line for it in entries for line in _bookings(it, it.reference in within)]
    require(shown == right, "its entries differ")


def _bookings(entry: Entry, is_within: bool) -> list[list[str | None]]:
    """`is_within`: a hold with the entry's reference begins and ends in the statement."""

    def line(side: str, status: str, suffix: str = "") -> list[str | None]:
        reference = None if suffix else entry.reference.hex()
        return [decimal(entry.amount), side, status, entry.transfer.hex()[32:] + suffix, reference]

    if entry.role == Role.DEBTOR:
        release = [] if is_within else [line("CRDT", "BOOK", "-R")]
        return release + ([] if entry.change else [line("DBIT", "BOOK")])
    if entry.role == Role.RESERVER and entry.change:
        pending = [line("CRDT", "PDNG", "-R"), line("DBIT", "PDNG")]
        return [] if is_within else [line("DBIT", "BOOK", "-H"), *pending]
    return [line("CRDT" if entry.change > 0 else "DBIT", "BOOK")] if entry.change else []
