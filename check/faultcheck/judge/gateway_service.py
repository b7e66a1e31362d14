"""Rules that gateways serve, whatever fails."""

import json
import signal
from collections import Counter, defaultdict
from collections.abc import Iterable

from keyturn.accounts import Entry, Role
from keyturn.errors import require

from ..record import NOTICE_S, STORE_FAULTS, Exchange
from ..recorder.desk import ROUTES
from ..recorder.line import FINAL
from ..recorder.tap import REQUEST_TIMEOUT_S
from .books import name_of
from .facts import Facts
from .tally import Tally
from .timeline import Span

TRY_AGAIN = (408, 429, 503, 504)


def requests_end(facts: Facts, tally: Tally) -> None:
    """A request that is repeated gets a final answer, and gateways pay in each era and after a rekey"""
    books, last = facts.books, dict[str, Exchange]()
    for call in books.asked(*ROUTES):
        if call.args.get("insists"):
            last[json.dumps([call.route, call.args])] = call
    for call in last.values():
        with tally.case(call):
            require(call.status in FINAL, f"its last answer was {call.answer or call.failure}")
    for account, entries in books.entries.items():
        with tally.case(f"account {account.hex()}"):
            paid = [it.height for it in entries if it.role is Role.PAYER and it.outcome.settled]
            suites = {str(facts.schedule.committee(height).suite) for height in paid}
            unpaid = {str(suite) for _, suite in facts.schedule.eras()} - suites
            require(not unpaid, f"it paid nothing under {unpaid}")
            rekeys = [it.height for it in entries if it.role is Role.REKEYER and it.outcome.settled]
            require(bool(rekeys) and max(rekeys) < max(paid), "it paid nothing after a rekey")
    tally.applies = bool(books.entries)
    faults = Counter(call.answer["kind"] for call in books.asked("fault"))
    tally.note = f"{faults.total()} faults of {len(faults)} kinds"


def stays_up(facts: Facts, tally: Tally) -> None:
    """A gateway that listens exits only on a signal, and calls no sound request bad"""
    answered = [call for call in facts.books.asked(*ROUTES) if call.status]
    for call in answered:
        if call.status not in FINAL:
            with tally.case(call):
                require(call.status in TRY_AGAIN, f"it got {call.status} {call.answer}")
    for life in facts.books.asked("exit"):
        with tally.case(life):
            ending = life.answer
            own = (it for it in answered if it.node == life.node and life.sent < it.sent)
            has_listened = any(it.done < ending.get("signalled", life.done) for it in own)
            right = {-signal.SIGKILL} if ending.get("signal") == "SIGKILL" else set()
            right |= {0} if ending.get("signal") == "SIGTERM" else set()
            right |= set() if has_listened else {1, -signal.SIGTERM}
            require(ending["status"] in right, f"it exited with {ending}")
    tally.applies = bool(facts.books.entries)


def answers_in_time(facts: Facts, tally: Tally) -> None:
    """A sound gateway answers within five seconds while the nodes are sound"""
    books, longest = facts.books, 0.0
    of_nodes = [(it.start, it.end) for it in facts.timeline.faults if it.kind not in STORE_FAULTS]
    harms = defaultdict[int, list[Span]](of_nodes.copy)
    for fault in books.asked("fault"):
        harms[fault.node].append((fault.sent, fault.done))
    for life in books.asked("exit"):
        harms[life.node].append((life.sent, life.sent))
    for call in books.asked(*ROUTES):
        held, ended = _wait_for_the_other_bank(facts, call)
        due = call.sent + REQUEST_TIMEOUT_S
        due = min(call.done, due + (ended - held) * (held < due))
        if not any(begin < due and call.sent < end + NOTICE_S for begin, end in harms[call.node]):
            longest = max(longest, took := call.done - call.sent - (ended - held))
            with tally.case(call):
                require(took < REQUEST_TIMEOUT_S, f"it had no answer for {took:.1f} s")
    tally.applies = bool(books.entries)
    tally.note = f"longest {longest:.1f} s"


def _wait_for_the_other_bank(facts: Facts, call: Exchange) -> Span:
    """The part of a pacs.008's time from the last of its holds to the last of their ends."""
    books = facts.books
    sent = call.args["body"]["transactions"] if call.route == "pacs.008" else []
    names = {name_of(call, it["reference"]) for it in sent} & books.credit_transfers.keys()

    def last_seen(entries: Iterable[Entry | None], since: float) -> float:
        seen = (facts.known.reached(it.height) for it in entries if it)
        return min(call.done, max([since, *seen]))

    held = last_seen(map(books.credit_transfers.get, names), call.sent)
    return held, last_seen(map(books.end, names), held)
