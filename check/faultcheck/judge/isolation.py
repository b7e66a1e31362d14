"""Rules about nodes that have lost their peers, but not their clients."""

from collections.abc import Iterator

from keyturn.errors import require

from ..record import NOTICE_S, RESTARTS, Exchange, Fault
from .facts import Facts
from .tally import Tally

# A node is documented to hand a transfer back at a block that comes this long after it.
HAND_BACK_S = 2.0
# For that block to reach the node, and its answer the recorder.
REACH_S = 0.5


def says_it_is_cut_off(facts: Facts, tally: Tally) -> None:
    """A node that is cut off does not pass its state off as current"""
    for fault in facts.timeline.of_kind("partition"):
        routes = ("account", "supply", "transfer", "reference", "ready", "status")
        for exchange in _during(facts, fault, facts.timeline.cut_off(fault), *routes):
            # Its word on itself rests on a timer. Its word on the chain rests on its peers.
            notice_s = NOTICE_S if exchange.route in ("ready", "status") else 0
            if exchange.status and exchange.sent > fault.sure_from + notice_s:
                with tally.case(exchange):
                    require(not _claims_the_present(exchange), f"it answers as usual in {fault}")


def _claims_the_present(exchange: Exchange) -> bool:
    match exchange.route:
        case "status":
            return bool(exchange.answer["voting"])
        case "transfer" | "reference":
            return exchange.status == 404
    return exchange.status in (200, 404)


def clients_go_around(facts: Facts, tally: Tally) -> None:
    """The command line pays past such nodes, and shows a balance with that payment"""
    for run in facts.asked("failover"):
        with tally.case(run):
            paid, shown = run.answer["paid"], run.answer["shown"]
            require(paid.get("outcome") == "settled", f"it did not pay: {paid}")
            require(shown.get("height", 0) >= paid["height"], f"it then showed {shown}")
    longest_s = max((run.done - run.sent for run in facts.asked("failover")), default=0)
    tally.note = f"longest {longest_s:.1f} s"


def hands_back_in_time(facts: Facts, tally: Tally) -> None:
    """A node that is cut off or unheard hands a transfer back within five seconds"""
    for fault in facts.timeline.of_kind("partition", "muted"):
        for exchange in _during(
            facts, fault, fault.nodes or facts.timeline.cut_off(fault), "submit"
        ):
            # With no quorum elsewhere, a node cannot tell that it is the one that is unheard.
            due = facts.known.at(exchange.sent) + 10, facts.known.at(exchange.sent + HAND_BACK_S)
            is_moving = facts.known.at(exchange.done - REACH_S) > max(due)
            if exchange.status or is_moving:
                with tally.case(exchange):
                    require(exchange.failure != "timeout", f"it kept the transfer in {fault}")


def _during(facts: Facts, fault: Fault, nodes: list[int], *routes: str) -> Iterator[Exchange]:
    """The exchanges with those nodes that surely met this fault, and a running process."""
    for exchange in facts.asked(*routes):
        is_within = fault.sure_from < exchange.sent and exchange.done < fault.sure_until
        others = [*RESTARTS, "pause", "twin"]
        if exchange.node in nodes and is_within and not facts.timeline.overlaps(exchange, others):
            yield exchange
