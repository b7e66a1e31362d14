"""Rules that come with protocol version 3."""

from keyturn.accounts import Role
from keyturn.encoding import from_hex
from keyturn.errors import require
from keyturn.transfers import Bulk

from .facts import Facts
from .tally import Tally

REFUSALS = {
    "thief's rekey": {"frozen"},
    "thief's payment": {"missing_key", "forged"},
    "step down": {"weaker_keys"},
}


def bulks_start_with_it(facts: Facts, tally: Tally) -> None:
    """A bulk counts from version 3's first block on, and not before"""
    start = facts.first_of_version(3)
    bulks = [send for send in facts.sends if isinstance(send.transfer.order.action, Bulk)]
    alone = {send.order.id for send in facts.sends if send.order == send.transfer.order}
    committed = {s.order.id for s in bulks if s.order.id in facts.by_id} - alone
    for transfer in committed:
        with tally.case(transfer.hex()):
            require(
                start is not None and facts.by_id[transfer].height >= start, "it came too early"
            )
    for send in bulks:
        if send.error == "needs_version3":
            with tally.case(send):
                had = facts.own_height(send.exchange)
                require(start is None or had < start, f"it refused a bulk at height {had}")
    if start is not None and bulks:
        with tally.case("the run"):
            require(bool(committed), "no payment committed in a bulk")
    tally.applies = start is not None
    tally.note = f"{len(committed)} payments only in bulks"


def freeze_holds(facts: Facts, tally: Tally) -> None:
    """What a classical key signs moves nothing during a freeze, and no other account is frozen"""
    changes = list(facts.asked("classical"))
    ends = [change.answer["height"] for change in changes[1:]] + [len(facts.headers) + 1]
    spans = [
        range(change.answer["height"], end)
        for change, end in zip(changes, ends, strict=False)
        if change.args["rule"] == "frozen"
    ]
    classical = {a for a, keys in facts.record.accounts.items() if keys.suite.strength == 0}
    for account in classical:
        for entry in facts.ledger[account]:
            if any(entry.height in span for span in spans):
                with tally.case(entry.transfer.hex()):
                    require(entry.role is Role.RECEIVER, f"it committed at height {entry.height}")
    refused = [send for send in facts.sends if send.error == "frozen"]
    for send in refused:
        with tally.case(send):
            # The node judges by the block after its tip, which may be one above any reported.
            lowest, highest = (
                facts.own_height(send.exchange),
                facts.known.at(send.exchange.done) + 3,
            )
            is_due = any(lowest < span.stop and span.start <= highest for span in spans)
            require(send.order.sender in classical and is_due, "it was called frozen")
    if spans:
        with tally.case("the run"):
            require(bool(refused), "no frozen account tried to pay")
    tally.applies = bool(spans)
    tally.note = f"{len(refused)} refusals"


def window_closes(facts: Facts, tally: Tally) -> None:
    """After the late-key window, a laggard's old keys cannot give it new ones"""
    attempts = list(facts.asked("late_key"))
    for attempt in attempts:
        with tally.case(attempt):
            require("error" in attempt.answer, "the late registration succeeded")
            for height in range(attempt.args["closes"], attempt.args["watched_until"] + 1):
                members = {m.id: m for m in facts.schedule.committee(height).members}
                require(not members[attempt.node].keys.keys, f"it has keys at height {height}")
    tally.applies = bool(attempts)


def owner_returns(facts: Facts, tally: Tally) -> None:
    """A grant gives a frozen account to its owner's new keys alone, and those never get weaker"""
    for grant in facts.asked("grant"):
        for step, answer in grant.answer.items():
            with tally.case(f"the {step}"):
                is_settled = answer.get("outcome") == "settled"
                require(is_settled == (step in ("claim", "payment")), f"it ended in {answer}")
                if is_settled:
                    facts.require_on_chain(answer["height"], from_hex(answer["hash"]))
                else:
                    cause = answer.get("reason") or answer["error"]["code"]
                    is_shut_out = step == "thief's payment" and cause == "not_permitted"
                    is_closed = facts.schedule.committee(facts.known.at(grant.sent)).access.closed
                    is_right = cause in REFUSALS[step] or (is_shut_out and is_closed)
                    require(is_right, f"it failed for another cause: {answer}")
    tally.applies = tally.cases > 0
