"""Rules that something happens."""

from itertools import pairwise

from keyturn.errors import require

from ..record import COMMIT_LIMIT_S, REJOIN_LIMIT_S, RESUME_LIMIT_S, STOP_LIMIT_S, TAKEOVER_LIMIT_S
from .facts import Facts
from .tally import Tally


def keeps_committing(facts: Facts, tally: Tally) -> None:
    """Blocks keep committing while a quorum is up, connected and keyed"""
    tally.note = f"longest gap {_limit_gaps(facts, tally, COMMIT_LIMIT_S):.1f} s"


def _limit_gaps(facts: Facts, tally: Tally, limit_s: float) -> float:
    rises, longest_s = facts.known.rises(), 0.0
    for start, end in facts.timeline.with_quorum():
        for before, after in pairwise([start, *(t for t in rises if start < t < end), end]):
            longest_s = max(longest_s, after - before)
            with tally.case(f"height {facts.known.at(before)} from {before:.3f}"):
                require(after - before <= limit_s, f"no block for {after - before:.1f} s")
    return longest_s


def payments_end(facts: Facts, tally: Tally) -> None:
    """A payment that is resent until it is answered gets an outcome"""
    answered: dict[tuple[bytes, bytes], bool] = {}
    for send in facts.sends:
        if send.transfer in facts.genuine:
            held = (send.order.sender, send.order.reference)
            answered[held] = (
                answered.get(held, False) or send.acknowledged or send.error == "too_old"
            )
    for (sender, reference), acknowledged in answered.items():
        with tally.case(f"reference {reference.hex()} of {sender.hex()}"):
            require(acknowledged, "it was never acknowledged")


def nodes_rejoin(facts: Facts, tally: Tally) -> None:
    """Once the faults end, every node votes again with no operator"""
    voting = [exchange for exchange in facts.answered("status") if exchange.answer["voting"]]
    longest_s = 0.0
    for start, end in facts.timeline.calm():
        height = facts.known.at(start)
        back = [e for e in voting if start < e.done <= end and e.answer["height"] > height]
        for node in facts.nodes:
            at = min((exchange.done for exchange in back if exchange.node == node), default=None)
            if at is None and end - start <= REJOIN_LIMIT_S and end < facts.timeline.whole[1]:
                continue
            took_s = (at or end) - start
            longest_s = max(longest_s, took_s)
            with tally.case(f"node {node} after {start:.3f}"):
                in_time = at is not None and took_s <= REJOIN_LIMIT_S
                require(in_time, f"it did not vote for {took_s:.1f} s")
    tally.note = f"longest wait {longest_s:.1f} s"


def resumes_in_time(facts: Facts, tally: Tally) -> None:
    """Commits resume within 10 s of a quorum's return, and never pause for longer"""
    worst_s, returns = 0.0, 0
    for start, end in facts.timeline.with_quorum():
        # The first two that are seen may have committed before the quorum was lost.
        resumed = facts.known.reached(facts.known.at(start) + 3)
        if start > facts.timeline.whole[0] and (resumed <= end or end - start > RESUME_LIMIT_S):
            took_s = min(resumed, end) - start
            worst_s, returns = max(worst_s, took_s), returns + 1
            with tally.case(f"the return at {start:.3f}"):
                require(took_s <= RESUME_LIMIT_S, f"three blocks took {took_s:.1f} s")
    _limit_gaps(facts, tally, RESUME_LIMIT_S)
    tally.note = f"worst of {returns} returns {worst_s:.1f} s"


def takes_over_in_time(facts: Facts, tally: Tally) -> None:
    """A standby votes within five seconds of the active node's failure"""
    for takeover in facts.asked("takeover"):
        with tally.case(takeover):
            took_s = takeover.answer["took_s"]
            require(took_s <= TAKEOVER_LIMIT_S, f"it took {took_s:.1f} s")
    tally.applies = tally.cases > 0


def stops_in_time(facts: Facts, tally: Tally) -> None:
    """SIGTERM ends a node within a second"""
    waits = {str(e): e.done - e.sent for e in facts.asked("exit") if e.args["cause"] == "stop"}
    for subject, took_s in waits.items():
        with tally.case(subject):
            require(took_s <= STOP_LIMIT_S, f"it took {took_s:.2f} s")
    tally.note = f"longest {max(waits.values(), default=0):.2f} s"


def archives_in_time(facts: Facts, tally: Tally) -> None:
    """A sound store has every finished epoch within a minute, also from a wiped node"""
    for wait in facts.asked("archived"):
        with tally.case(wait):
            took_s = wait.done - wait.sent
            require(took_s <= REJOIN_LIMIT_S, f"it took {took_s:.0f} s")
    tally.applies = tally.cases > 0
