"""Rules about joint accounts, drafts and wallets' backups."""

from typing import Any

from keyturn.errors import require
from keyturn.owners import Joint

from .facts import Facts
from .money import require_rest
from .tally import Tally

REFUSALS = {
    "one holder's file": "too_few_signatures",
    "voided draft": "voided",
    "replaced holder": "missing_key",
}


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
    with tally.case("the run"):
        require(bool(forged and signed & facts.by_id.keys()), "it lacks a payment or a forgery")
    tally.note = f"{len(signed & facts.by_id.keys())} payments, {len(forged)} forged sends"


def backup_pays_nothing_again(facts: Facts, tally: Tally) -> None:
    """A wallet's old backup does not repeat after a raise what was paid before it"""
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
