"""The part of P7 that a client can see."""

from collections import Counter, defaultdict

from keyturn.errors import require

from ..record import NOTICE_S, STORE_FAULTS
from .facts import Facts, Send
from .tally import Tally
from .version_5 import Floors

LIMIT_BLOCKS = 12


def accepted_is_included(facts: Facts, tally: Tally) -> None:
    """A payment that a sound validator has accepted has its outcome within 12 blocks"""
    attempts = defaultdict(list)
    for send in sorted(facts.sends, key=lambda send: send.exchange.sent):
        if send.transfer in facts.genuine and send.order.after is None:
            attempts[send.transfer, send.order.reference].append(send)
    spans, waits = facts.timeline.with_quorum(), Counter[int]()
    for first, *later in attempts.values():
        entry = facts.by_reference.get((first.order.sender, first.order.reference))
        # The reported height can be one behind the chain's.
        began, height = first.exchange.sent, facts.known.at(first.exchange.sent) + 1
        created = first.order.details.created_ms
        if not entry and created and created <= Floors(facts, first.order.sender).most(height):
            # It may be too old, and is then not accepted. Rule 61 judges that.
            continue
        wait = (entry.height if entry else len(facts.headers)) - height
        ended = facts.known.reached(height + min(wait, LIMIT_BLOCKS))
        sends = [first, *(send for send in later if send.exchange.sent < ended)]
        has_quorum = any(start <= began and ended <= end for start, end in spans)
        if wait >= 0 and has_quorum and all(_is_held(facts, send, ended) for send in sends):
            waits[wait] += 1
            with tally.case(first):
                require(wait <= LIMIT_BLOCKS, f"it waited {wait} blocks")
    quick = sum(count for wait, count in waits.items() if wait <= 3)
    tally.note = f"{quick} within three, longest {max(waits, default=0)}"


def _is_held(facts: Facts, send: Send, until: float) -> bool:
    """Whether the node took it, and had neither a fault nor fresh links from then on."""
    exchange = send.exchange
    if send.error not in (None, "undecided") or exchange.failure not in (None, "timeout"):
        return False
    return not any(
        fault.kind == "twin" or exchange.node in (fault.nodes or facts.timeline.cut_off(fault))
        for fault in facts.timeline.faults
        if fault.kind not in STORE_FAULTS
        if fault.start < until and exchange.sent < fault.end + NOTICE_S
    )
