"""Rules that come with protocol version 4."""

from typing import Any

from keyturn.accounts import AccountProof, Role
from keyturn.encoding import from_hex
from keyturn.errors import require
from keyturn.owners import Joint
from keyturn.sent import ZERO, Sent, link

from .facts import Facts, parse
from .money import require_rest
from .tally import Tally

REFUSALS = {
    "one holder's file": "too_few_signatures",
    "voided draft": "voided",
    "replaced holder": "missing_key",
}


class SentRecords:
    """Each account's sent record at each height, worked out from the ledger."""

    def __init__(self, facts: Facts) -> None:
        self._steps: dict[bytes, list[tuple[int, Sent]]] = {}
        start, end = facts.first_of_version(4), facts.first_of_version(5)
        for account, entries in facts.ledger.items():
            sent = Sent(0, ZERO, 0)
            steps = self._steps[account] = [(0, sent)]
            for entry in entries:
                if end is not None and entry.height >= end:
                    break
                if start is None or entry.height < start:
                    sent = Sent(sent.count + 1, entry.hash_after(sent.hash), 0)
                elif entry.role is not Role.RECEIVER:
                    linked = link(sent.hash, entry.transfer, entry.reference, entry.outcome)
                    sent = Sent(sent.count + 1, linked, entry.height)
                steps.append((entry.height, sent))

    def after(self, account: bytes, height: int) -> Sent:
        return next(sent for at, sent in reversed(self._steps[account]) if at <= height)


def starts_at_its_height(facts: Facts, tally: Tally) -> None:
    """Long orders count from version 4's first block on, and one that waited for it is made"""
    start = facts.first_of_version(4)
    longs = [send for send in facts.sends if send.order.after is not None]
    for transfer in {send.order.id for send in longs} & facts.by_id.keys():
        with tally.case(transfer.hex()):
            is_due = start is not None and facts.by_id[transfer].height >= start
            require(is_due, "it came too early")
    early = [send for send in facts.sends if send.error == "needs_version4"]
    for send in early:
        with tally.case(send):
            had = facts.own_height(send.exchange)
            require(start is None or had < start, f"it refused the order at height {had}")
            require(send.order.after is not None, "the order is an ordinary one")
    if start is not None and early:
        with tally.case("the run"):
            require(early[0].order.id in facts.by_id, "the order that waited never committed")
    tally.applies = start is not None and facts.genesis.version < 5
    tally.note = f"from height {start}"


def holders_sign_together(facts: Facts, tally: Tally) -> None:
    """A joint account pays with exactly its threshold of holders, whichever they are"""
    joint = {a for a, owner in facts.record.accounts.items() if isinstance(owner, Joint)}
    sends = [send for send in facts.sends if send.order.sender in joint]
    signed = {send.order.id for send in sends if send.transfer in facts.genuine}
    forged = [send for send in sends if send.order.id not in signed]
    for send in forged:
        with tally.case(send):
            is_void = send.order.id not in facts.by_id and not send.acknowledged
            require(is_void, "it was paid without its holders")
    for send in sends:
        if send.transfer in facts.genuine:
            with tally.case(send):
                require(send.error not in ("forged", "malformed"), "its holders were refused")
    tally.applies = facts.first_of_version(4) is not None
    if tally.applies:
        with tally.case("the run"):
            require(bool(forged and signed & facts.by_id.keys()), "it lacks a payment or a forgery")
    tally.note = f"{len(signed & facts.by_id.keys())} payments, {len(forged)} forged sends"


def long_orders_take_turns(facts: Facts, tally: Tally) -> None:
    """A long order takes effect only in its turn, and is called out of turn only outside it"""
    records = SentRecords(facts)
    longs = {send.order.id: send.order for send in facts.sends if send.order.after is not None}
    for transfer in longs.keys() & facts.by_id.keys():
        with tally.case(transfer.hex()):
            order, entry = longs[transfer], facts.by_id[transfer]
            before = records.after(order.sender, entry.height - 1)
            require(order.after == before.hash, "it committed out of turn")
            bulks = (s.transfer.order.members() for s in facts.sends if s.order.id == transfer)
            members = {member.id for bulk in bulks for member in bulk}
            own = (e for a, e in facts.payments if (a, e.height) == (order.sender, entry.height))
            require(next(own).transfer in members, "another order came first in its block")
    for send in facts.sends:
        if send.error == "out_of_turn":
            with tally.case(send):
                tips = range(facts.own_height(send.exchange), facts.highest_tip(send.exchange) + 1)
                hashes = {records.after(send.order.sender, tip).hash for tip in tips}
                require(send.order.after is not None, "the order is not long")
                require(hashes != {send.order.after}, "it was its turn")
    tally.applies = facts.first_of_version(4) is not None and facts.genesis.version < 5
    made = len(longs.keys() & facts.by_id.keys())
    tally.note = f"{made} made, {len(longs) - made} void"


def right_sent_records(facts: Facts, tally: Tally) -> None:
    """Each account's proved sent record is that of its own orders, and starts from its past"""
    records, start = SentRecords(facts), facts.first_of_version(4)
    for exchange in facts.answered("account"):
        if start is not None and exchange.answer["height"] >= start:
            with tally.case(exchange):
                right = records.after(from_hex(exchange.args["account"]), exchange.answer["height"])
                proved = parse(AccountProof, exchange.answer["proof"]).sent_record
                require(proved == right, f"its record is {proved}, and not {right}")
    tally.applies = start is not None


def backup_pays_nothing_again(facts: Facts, tally: Tally) -> None:
    """A wallet's old backup does not repeat under version 4 what was paid before it"""
    for run in facts.asked("restored"):
        with tally.case(run):
            first, again = run.answer["first"], run.answer["again"]
            require(again.get("id") == first["id"], f"it did not find the first payment: {again}")
            require_rest(facts, run)
    tally.applies = tally.cases > 0


def treasury_pays_once(facts: Facts, tally: Tally) -> None:
    """Holders' drafts pay once across crashes; too few, a void draft and an old holder do not"""
    for run in facts.asked("treasury"):
        for step, answer in run.answer.items():
            with tally.case(f"the {step}"):
                ending = _ending(answer)
                require(ending == REFUSALS.get(step, "settled"), f"it ended in {str(answer)[:300]}")
        with tally.case(run):
            require_rest(facts, run)
    tally.applies = tally.cases > 0


def _ending(answer: dict[str, Any]) -> object:
    if "error" in answer:
        return answer["error"]["code"]
    match answer:
        case {"unpaid": []}:
            return "settled"
        case {"unpaid": [{"outcome": "refused", "reason": str(reason)}]} if "void" in reason:
            return "voided"
    return answer.get("outcome")
