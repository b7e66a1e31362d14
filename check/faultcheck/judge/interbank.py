"""Rules about credit transfers, the inbox, returns and recalls."""

from collections import defaultdict
from typing import Any
from uuid import UUID
from xml.etree import ElementTree

from keyturn.accounts import Entry, Role
from keyturn.encoding import encode, from_hex
from keyturn.errors import Invalid, require
from keyturn.hashing import digest
from keyturn.interbank import Declined

from ..record import CLOCK_SKEW_S, Exchange
from ..recorder.desk import ANSWER_WITHIN_S
from ..recorder.iso20022 import customers, decimal
from .books import RETURNS, TELLINGS, Name, bank, has_message, name_of, words
from .facts import Facts
from .tally import Tally

RETURN_ATTEMPTS = 64
Status = tuple[str | None, str | None]


def status_in(report: ElementTree.Element) -> Status:
    return report.findtext(".//{*}TxSts"), report.findtext(".//{*}Rsn/{*}Cd")


def status_of(end: Entry | None) -> Status:
    """That of a credit transfer which has ended so."""
    if end is None:
        raise Invalid("it got a status, and its hold is open")
    code = end.annex.code if isinstance(end.annex, Declined) else "MS03"
    statuses: dict[str, Status] = {"settled": ("ACSC", None), "declined": ("RJCT", code)}
    return statuses.get(words(end)[0], ("RJCT", "AB05"))


def _applies(facts: Facts) -> bool:
    return bool(facts.books.entries) and facts.first_of_version(7) is not None


def _items(facts: Facts) -> dict[tuple[bytes, str], dict[str, Any]]:
    """All that the inboxes have listed, by the account and the id."""
    pages = facts.books.answered("inbox")
    return {(bank(call), it["id"]): it for call in pages for it in call.answer["messages"]}


def _named(items: dict[tuple[bytes, str], dict[str, Any]], call: Exchange) -> Name:
    """The credit transfer that a pacs.002 or a pacs.004 is about."""
    item = items[bank(call), call.args["body"]["message"]]
    return from_hex(item["from"]), from_hex(item["reference"])


def end_as_answered(facts: Facts, tally: Tally) -> None:
    """A credit transfer ends alike for both banks, as the paid one said or at its deadline"""
    books, items = facts.books, _items(facts)
    verdicts, first_sent = defaultdict(set), dict[Name, float]()
    for call in books.asked("pacs.002"):
        verdicts[_named(items, call)].add(call.args["body"]["code"])
    for call in books.asked("pacs.008"):
        for name in (name_of(call, it["reference"]) for it in call.args["body"]["transactions"]):
            first_sent[name] = min(call.sent, first_sent.get(name, call.sent))
    booked = min((call.answer["through"] for call in books.asked("booked")), default=0)
    seen = defaultdict(list)
    for own in books.entries.values():
        for it in own:
            if it.role in (Role.RECEIVER, Role.CREDITOR) and words(it)[0] != "held":
                seen[it.counterparty, it.reference].append((it.height, it.outcome, it.annex))
    for name, hold in books.credit_transfers.items():
        with tally.case(f"reference {name[1].hex()} of {name[0].hex()}"):
            ends = books.ends.get(name, [])
            require(len(ends) <= 1, f"it has {len(ends)} ends")
            paid = [(it.height, it.outcome, it.annex) for it in ends if it.height <= booked]
            require(paid == [it for it in seen[name] if it[0] <= booked], "the banks' books differ")
            waits = first_sent[name], facts.known.reached(hold.height)
            _check_end(facts, books.end(name), verdicts[name], waits, max(booked, hold.height))
    tally.applies = _applies(facts)
    endings = [words(it)[0] for name in books.credit_transfers for it in books.ends.get(name, [])]
    tally.note = ", ".join(f"{endings.count(it)} {it}" for it in sorted(set(endings)))


def _check_end(
    facts: Facts, end: Entry | None, verdicts: set[str | None], waits: tuple[float, float], tip: int
) -> None:
    """Its time to accept began between the two times of `waits`."""
    earliest, latest = (1000 * (it + ANSWER_WITHIN_S) for it in waits)
    earliest, latest = earliest - 1000 * CLOCK_SKEW_S, latest + 1000 * CLOCK_SKEW_S
    # A block expires holds by its parent's time.
    last_open = facts.headers[(end.height if end else tip + 1) - 1]
    parent = facts.headers[last_open.height - 1]
    require(parent.time_ms <= latest, f"block {last_open.height} left it open past its deadline")
    if end is not None:
        time_ms = facts.headers[end.height].time_ms
        match words(end)[0]:
            case "settled":
                require(None in verdicts, "nobody accepted it")
                require(time_ms <= latest, "it was accepted after its deadline")
            case "declined":
                require(status_of(end)[1] in verdicts, "nobody declined it with that code")
            case _:
                require(time_ms > earliest, "it expired early")


def answers_get_the_end(facts: Facts, tally: Tally) -> None:
    """The paid bank's pacs.002 gets the status with which the chain has ended the transfer"""
    items, overruled = _items(facts), 0
    for call in facts.books.asked("pacs.002"):
        if call.status in (200, 404, 409, 410):
            with tally.case(call):
                require(call.ok, f"it got {call.answer}")
                right = status_of(facts.books.end(_named(items, call)))
                require(status_in(ElementTree.fromstring(call.answer)) == right, f"it is {right}")
                overruled += right[1] != call.args["body"]["code"]
    tally.applies = _applies(facts)
    tally.note = f"{overruled} overruled"


def inbox_is_whole(facts: Facts, tally: Tally) -> None:
    """A cursor that passes between gateways gives each message once, in order and as it was sent"""
    books, items = facts.books, _items(facts)
    due = {account: _due(facts, account) for account in books.entries}
    listed = dict.fromkeys(due, 0)
    for call in books.answered("inbox"):
        with tally.case(call):
            first, messages = listed[bank(call)], call.answer["messages"]
            listed[bank(call)] += len(messages)
            entries = due[bank(call)][first : first + len(messages)]
            require(len(entries) == len(messages), "it lists more than the chain has")
            for message, (kinds, entry) in zip(messages, entries, strict=True):
                _check_item(facts, message, kinds, entry)
                if message["kind"] == "pacs.002":
                    ended = items[bank(call), message["ends"]]
                    is_own = (ended["kind"], ended["reference"]) == (
                        "pacs.008",
                        message["reference"],
                    )
                    require(is_own, "it ends another message")
    reached = {bank(call): call.answer["through"] for call in books.asked("booked")}
    for account, own in due.items():
        with tally.case(f"account {account.hex()}"):
            require(account in reached, "its caller never got to the end")
            missed = [it for _, it in own[listed[account] :] if it.height <= reached[account]]
            require(not missed, f"it missed {len(missed)} messages")
            ids = sum(owner == account for owner, _ in items)
            require(ids == listed[account], "two messages have one id")
    tally.applies = bool(due)
    tally.note = f"{sum(listed.values())} messages"


def _due(facts: Facts, account: bytes) -> list[tuple[set[str], Entry]]:
    """The entries that its inbox must list, each with the kinds that it may have."""

    def kinds(it: Entry) -> set[str]:
        is_transfer = (it.counterparty, it.reference) in facts.books.credit_transfers
        match it.role:
            case Role.TOLD:
                return {"camt.056", "camt.029"}
            case Role.RECEIVER | Role.CREDITOR if is_transfer:
                return {"pacs.008" if has_message(it) else "pacs.002"}
            case Role.RECEIVER:
                return {"pacs.004" if has_message(it) else "camt.053"}
        return set()

    return [(own, it) for it in facts.books.entries[account] if (own := kinds(it))]


def _check_item(facts: Facts, message: dict[str, Any], kinds: set[str], entry: Entry) -> None:
    right = {"from": entry.counterparty.hex(), "reference": entry.reference.hex()}
    right |= {"amount": str(entry.amount), "outcome": words(entry)[0]}
    is_right = right.items() <= message.items() and message["kind"] in kinds
    is_right &= message["time"] == facts.headers[entry.height].time_ms
    require(is_right, f"the chain has {kinds} {right} at {entry.height}")
    require(not message.get("problem"), f"a sound message has a problem: {message.get('problem')}")
    document = ElementTree.fromstring(message["xml"])
    match message["kind"]:
        case "pacs.008":
            uetr = str(UUID(bytes=entry.reference))
            paths = ("UETR", "IntrBkSttlmAmt", "Dbtr/{*}Nm", "Cdtr/{*}Nm")
            said = [document.findtext(".//{*}" + path) for path in paths]
            require(said == [uetr, decimal(entry.amount), *customers(uetr)], f"it says {said}")
        case "pacs.002":
            require(status_in(document) == status_of(entry), f"its status is {status_of(entry)}")
        case "pacs.004":
            amount = document.findtext(".//{*}RtrdIntrBkSttlmAmt")
            require(amount == decimal(entry.amount), f"it says {amount}")


def returned_once(facts: Facts, tally: Tally) -> None:
    """Only a settled transfer is returned, once and to its payer, and a pacs.004 gets its true status"""
    books, items = facts.books, _items(facts)
    calls = defaultdict(list)
    for call in books.asked("pacs.004"):
        calls[_named(items, call)].append(call)
    unasked = {name for name in books.outcomes if name[1].startswith(RETURNS)}
    for original, own in calls.items():
        names = [(bank(own[0]), _attempt(original, n)) for n in range(1, RETURN_ATTEMPTS + 1)]
        unasked -= set(names)
        attempts = [it for name in names for it in books.outcomes.get(name, [])]
        is_paid = bool((end := books.end(original)) and end.outcome.settled)
        with tally.case(f"reference {original[1].hex()} of {original[0].hex()}"):
            require(is_paid or not attempts, "it was returned, and never paid")
            require(sum(it.outcome.settled for it in attempts) <= 1, "it was returned twice")
            asked = {(original[0], it.args["body"]["amount"]) for it in own}
            require({(it.counterparty, it.amount) for it in attempts} <= asked, "nobody asked")
        for call in own:
            if call.status in (200, 404, 409, 410):
                with tally.case(call):
                    _check_return(call, attempts, is_paid, own)
    for account, reference in unasked:
        with tally.case(f"reference {reference.hex()} of {account.hex()}"):
            raise Invalid("nobody asked for this return")
    tally.applies = _applies(facts)
    made = (it for name, own in books.outcomes.items() if name[1].startswith(RETURNS) for it in own)
    settled = [it.outcome.settled for it in made]
    tally.note = f"{sum(settled)} settled, {settled.count(False)} rejected"


def _attempt(original: Name, number: int) -> bytes:
    no_creation_time = b"\0"
    hashed = b"".join([*original, no_creation_time, number.to_bytes(4, "little")])
    return RETURNS + digest("return", hashed)[:10]


def _check_return(
    call: Exchange, attempts: list[Entry], is_paid: bool, all_: list[Exchange]
) -> None:
    body = call.args["body"]
    answers = (
        it for it in all_ if it.ok and status_in(ElementTree.fromstring(it.answer))[0] == "ACSC"
    )
    winners = {it.args["body"]["name"] for it in answers}
    require(len(winners) <= 1, "two returns got ACSC")
    if not call.ok:
        is_taken = any(it.outcome.settled for it in attempts) and body["name"] not in winners
        true = {"conflict": is_taken, "unpaid": not is_paid}
        require(true.get(call.answer["error"]["code"], False), f"it got {call.answer}")
        return
    report = ElementTree.fromstring(call.answer)
    order = report.findtext(".//{*}AcctSvcrRef")
    own = [it for it in attempts if it.amount == body["amount"]]
    if status_in(report)[0] == "ACSC":
        is_made = any(it.outcome.settled and it.transfer.hex()[32:] == order for it in own)
        require(is_made, "it got ACSC, and has not settled")
    else:
        is_unfunded = any(words(it)[1] == "insufficient_funds" for it in own)
        is_true = status_in(report) == ("RJCT", "AM04") and is_unfunded
        require(is_true and body["name"] not in winners, f"it got {status_in(report)}")


def told_once(facts: Facts, tally: Tally) -> None:
    """`ACTC` says that this recall or answer is in the other bank's inbox, and a conflict that another is"""
    books, listed = facts.books, defaultdict(list)
    for (account, _), item in _items(facts).items():
        listed[account, from_hex(item["reference"])].append(item)
    booked = {bank(call): call.answer["through"] for call in books.asked("booked")}
    unasked = {name for name in books.outcomes if name[1].startswith(TELLINGS)}
    for call in books.asked("camt.056", "camt.029"):
        body = call.args["body"]
        named = encode(call.route) + from_hex(body["to"]) + encode(body["name"])
        reference = TELLINGS + digest("tell", named)[:10]
        unasked.discard((bank(call), reference))
        if call.status in (200, 404, 409, 410):
            with tally.case(call):
                entry = books.outcome((bank(call), reference))
                if entry is None or words(entry)[0] != "delivered":
                    raise Invalid("the chain has not delivered it")
                status = status_in(ElementTree.fromstring(call.answer))[0] if call.ok else None
                require(status == "ACTC" or call.status == 409, f"it got {status or call.status}")
                if entry.height <= booked.get(from_hex(body["to"]), 0):
                    [item] = listed[from_hex(body["to"]), reference]
                    uetr = ElementTree.fromstring(item["xml"]).findtext(".//{*}OrgnlUETR")
                    is_own = (item["kind"], uetr) == (call.route, body["reference"])
                    require(is_own == call.ok, f"it got {call.status}, and the inbox has {uetr}")
    for account, reference in unasked:
        with tally.case(f"reference {reference.hex()} of {account.hex()}"):
            raise Invalid("nobody sent this message")
    tally.applies = _applies(facts)


def true_enquiries(facts: Facts, tally: Tally) -> None:
    """A pacs.028 gives the chain's status or `PDNG`, and never `RJCT` for an unknown transaction"""
    books, pending = facts.books, 0
    for call in books.answered("pacs.028"):
        with tally.case(call):
            reports = ElementTree.fromstring(call.answer).findall(".//{*}TxInfAndSts")
            for uetr, report in zip(call.args["body"]["references"], reports, strict=True):
                name, status = name_of(call, uetr), status_in(report)
                entry, end = books.outcome(name), books.end(name)
                last = end if name in books.credit_transfers else entry
                if status[0] == "PDNG":
                    pending += 1
                    is_open = not last or last.height > facts.known.at(call.sent)
                    require(is_open, f"{uetr} is called pending, and its end was known")
                elif name in books.credit_transfers:
                    require(status == status_of(end), f"{uetr} is {status_of(end)}")
                elif entry is None:
                    raise Invalid(f"{uetr} has no outcome, and got {status}")
                else:
                    is_paid = entry.role is Role.PAYER and entry.outcome.settled
                    require(status[0] == ("ACSC" if is_paid else "RJCT"), f"{uetr} got {status}")
    tally.applies = _applies(facts)
    tally.note = f"{pending} pending"
