"""The rule about a block's time, from protocol version 5. Every node's clock is right here."""

from keyturn.errors import require

from .facts import Facts
from .tally import Tally

AHEAD_LIMIT_S = 20
BEHIND_LIMIT_S = 90
FAST_ROUNDS = 6


def time_is_the_proposers(facts: Facts, tally: Tally) -> None:
    """A block has its proposer's time or its parent's, and dates its payments truly"""
    tally.applies = facts.first_of_version(5) is not None
    ahead_s = behind_s = 0.0
    for height, (contents, _) in facts.bodies.items():
        time_ms = facts.headers[height].time_ms
        with tally.case(f"block {height}"):
            right = max(_earliest_ms(facts, height), contents.clock_ms)
            require(time_ms == right, f"its time is {time_ms}, and not {right}")
        with tally.case(f"block {height}"):
            lead_s = time_ms / 1000 - facts.known.reached(height)
            ahead_s = max(ahead_s, lead_s)
            require(lead_s <= AHEAD_LIMIT_S, f"its time is {lead_s:.0f} s ahead")
    for held, sent in facts.first_sent.items():
        entry = facts.by_reference.get(held)
        if entry and entry.height in facts.bodies:
            header = facts.headers[entry.height]
            if header.round < FAST_ROUNDS:
                with tally.case(f"{entry.transfer.hex()} in block {entry.height}"):
                    lag_s = sent - header.time_ms / 1000
                    behind_s = max(behind_s, lag_s)
                    require(
                        lag_s <= BEHIND_LIMIT_S, f"it is dated {lag_s:.0f} s before it was sent"
                    )
    tally.note = f"at most {ahead_s:.1f} s ahead and {behind_s:.1f} s behind"


def _earliest_ms(facts: Facts, height: int) -> int:
    parent_ms = facts.headers[height - 1].time_ms if height > 1 else facts.genesis.time_ms
    set_backs = facts.schedule.committee(height).time_set_backs
    return min([parent_ms, *(it.time_ms for it in set_backs if it.height == height)])
