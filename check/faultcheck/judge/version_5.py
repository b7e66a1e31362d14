"""Rules that come with protocol version 5. That nothing is paid twice is a rule of all versions."""

from bisect import bisect_right

from keyturn.accounts import AccountProof, Role
from keyturn.controls import Applied, Notice, Seat
from keyturn.encoding import from_hex
from keyturn.errors import require

from .facts import Facts, parse
from .money import proved_order
from .tally import Tally

NOTICE_LIFE_BLOCKS = 20
# What a node may say in place of the first outcome. None of these ends a client's tries.
PASSING = {"busy", "catching_up", "stalled", "undecided", "timeout", "internal", "beyond_window"}


def starts_at_its_height(facts: Facts, tally: Tally) -> None:
    """Version 5's orders count from its first block on, and those with an `after` only before it"""
    tally.applies = (start := facts.first_of_version(5)) is not None
    if start is None:
        return
    for transfer in facts.orders.keys() & facts.by_id.keys():
        with tally.case(transfer.hex()):
            order, height = facts.orders[transfer], facts.by_id[transfer].height
            require(height >= start or not order.needs_version_5, "it came too early")
            require(height < start or order.after is None, "a void draft woke")
    for send in facts.sends:
        if send.error in ("needs_version5", "after_retired"):
            with tally.case(send):
                is_early = send.order.needs_version_5 and facts.own_height(send.exchange) < start
                is_late = (
                    send.order.after is not None and facts.highest_tip(send.exchange) + 1 >= start
                )
                require(is_late if send.error == "after_retired" else is_early, "it was refused")
    tally.note = f"from height {start}"


def late_repeats_are_answered(facts: Facts, tally: Tally) -> None:
    """Long after its outcome, a lasting payment gets that outcome from every node, and a rival a conflict"""
    tally.applies = (start := facts.first_of_version(5)) is not None
    if start is None:
        return
    answers, from_the_log = set(), 0
    for send in facts.sends:
        order, had = send.order, facts.own_height(send.exchange)
        first = facts.by_reference.get((order.sender, order.reference))
        is_lasting = order.details.created_ms is None and order.after is None
        is_final = send.result and send.error not in PASSING and send.transfer in facts.genuine
        if (
            first
            and is_lasting
            and is_final
            and start <= first.height < had - facts.genesis.window_blocks
        ):
            with tally.case(send):
                right = None if facts.orders[first.transfer].is_same_payment(order) else "conflict"
                require(send.error == right, f"it got {send.error or 'an outcome'}")
                answers.add(right)
                from_the_log += "proof" in (send.result.get("first") or send.result)
    with tally.case("the run"):
        require(len(answers) == 2, "it lacks a late repeat or a late conflict")
    tally.note = f"{from_the_log} answers from the log"


def right_log_entries(facts: Facts, tally: Tally) -> None:
    """The log proves each lasting outcome, and holds no dated one"""
    for exchange in facts.asked("entry"):
        held = from_hex(exchange.args["account"]), from_hex(exchange.args["reference"])
        if exchange.ok:
            with tally.case(exchange):
                order = proved_order(facts, exchange.answer)
                require((order.sender, order.reference) == held, "it is of another reference")
                require(order.details.created_ms is None, "it is of a dated payment")
        elif exchange.status in (404, 410) and (entry := facts.by_reference.get(held)):
            with tally.case(exchange):
                is_due = entry.details.created_ms is None and entry.height <= facts.own_height(
                    exchange
                )
                require(not is_due, "the node lacks its entry")
    tally.applies = facts.first_of_version(5) is not None


class Floors:
    """The promised bounds on a dated account's floor, from its outcomes alone."""

    def __init__(self, facts: Facts, account: bytes) -> None:
        self._window = facts.genesis.window_blocks
        self._heights, self._newest = list[int](), [0]
        for entry in facts.ledger[account]:
            if entry.role is not Role.RECEIVER:
                self._heights.append(entry.height)
                self._newest.append(max(self._newest[-1], entry.details.created_ms or 0))

    def least(self, height: int) -> int:
        """It has reached each payment whose reference that block no longer holds."""
        return self._newest[bisect_right(self._heights, height - self._window - 1)]

    def most(self, height: int) -> int:
        """No payment raises it within half a window."""
        return self._newest[bisect_right(self._heights, height - self._window // 2 - 1)]


def floors_hold(facts: Facts, tally: Tally) -> None:
    """A dated account's floor reaches what is released, spares what is recent, and stops all below it"""
    owners = facts.record.accounts.items()
    floors = {account: Floors(facts, account) for account, it in owners if account != it.account_id}
    for read in facts.answered("account"):
        if bounds := floors.get(from_hex(read.args["account"])):
            with tally.case(read):
                floor, height = (
                    parse(AccountProof, read.answer["proof"]).floor,
                    read.answer["height"] + 1,
                )
                proved = floor.at(height) if floor else -1
                require(
                    bounds.least(height) <= proved <= bounds.most(height), f"its floor is {proved}"
                )
    for sender, entry in facts.payments:
        if sender in floors:
            with tally.case(entry.transfer.hex()):
                is_above = (entry.details.created_ms or 0) > floors[sender].least(entry.height)
                require(is_above, "it committed under the floor")
    too_old = [send for send in facts.sends if send.error == "too_old"]
    for send in too_old:
        with tally.case(send):
            most = floors[send.order.sender].most(facts.highest_tip(send.exchange) + 1)
            require((send.order.details.created_ms or 0) <= most, "it is not too old")
    tally.applies = facts.first_of_version(5) is not None
    if tally.applies:
        with tally.case("the run"):
            require(bool(too_old), "no payment was too old")
    tally.note = f"{len(too_old)} refusals"


def notices_are_timely(facts: Facts, tally: Tally) -> None:
    """Every block proves its control messages, and holds no stale or repeated notice"""
    tally.applies = (start := facts.first_of_version(5)) is not None
    if start is None:
        return
    for height in range(start, max(facts.headers) + 1):
        with tally.case(f"block {height}"):
            require(height in facts.bodies, "no node gave the body that its header names")
    seen = set()
    for height, control in facts.controls:
        if isinstance(notice := control.request, Notice):
            with tally.case(f"a notice of validator {control.validator} in block {height}"):
                place = (height, control.validator, isinstance(notice.word, Seat))
                require(place not in seen, "it is the second of its kind")
                seen.add(place)
                require(0 < height - notice.after <= NOTICE_LIFE_BLOCKS, "it is out of date")
                right = (facts.schedule.committee(height).suite, 0, Applied())
                require((control.suite, control.sequence, control.ruling) == right, "it is unfit")
    tally.note = f"{len(seen)} notices"
