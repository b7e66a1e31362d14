"""Rules about what one node says of itself."""

from collections.abc import Iterator

from keyturn.encoding import from_hex
from keyturn.errors import require

from ..record import RESTARTS, Exchange, Fault
from .facts import Facts, Life
from .tally import Tally

# `internal` is left out: only a node whose disk has failed or is damaged may give it.
ERRORS = {
    400: {
        "malformed",
        "forged",
        "unknown_sender",
        "expired",
        "beyond_window",
        "frozen",
        "needs_version3",
        "needs_version4",
        "out_of_turn",
        "needs_version5",
        "after_retired",
        "created_ahead",
    },
    404: {"not_found"},
    408: {"timeout"},
    409: {"conflict"},
    410: {"pruned", "too_old"},
    429: {"busy"},
    503: {"catching_up", "stalled"},
    504: {"undecided"},
}


def catches_up_first(facts: Facts, tally: Tally) -> None:
    """A restarted node catches up before it votes or answers"""
    for exchange, tip in _tips(facts):
        life = facts.timeline.life(exchange)
        says = exchange.answer if exchange.route == "status" else {"caught_up": True}
        if life and (says["caught_up"] or says["voting"]):
            restart = facts.timeline.restarts(exchange.node)[life - 1]
            # One node may have committed a block that the quorum which is asked still has open.
            floor = facts.known.at(restart.sure_until) - 1
            with tally.case(exchange):
                require(tip >= floor, f"it answers as of {tip}, below {floor}, after {restart}")


def never_goes_back(facts: Facts, tally: Tally) -> None:
    """A running node never denies what it has reported"""
    reported = facts.reported_by_life
    for exchange, tip in _tips(facts):
        if earlier := reported.get(facts.life(exchange)):
            with tally.case(exchange):
                floor = earlier.at(exchange.sent)
                require(tip >= floor, f"it answers as of {tip}, but had reported {floor}")


def answers_are_current(facts: Facts, tally: Tally) -> None:
    """No balance, supply or 404 is older than a block that any node had reported"""
    for exchange, tip in _tips(facts):
        if exchange.route not in ("status", "schedule"):
            with tally.case(exchange):
                floor = facts.known.at(exchange.sent)
                require(tip >= floor, f"it answers as of {tip}, though {floor} was known")


def missing_key(facts: Facts, tally: Tally) -> None:
    """A node that lacks a key says so, signs nothing and follows the chain"""
    for fault in facts.timeline.of_kind("missing_key"):
        for node in fault.nodes:
            with tally.case(fault):
                _check_keyless(facts, fault, node)


def _check_keyless(facts: Facts, fault: Fault, node: int) -> None:
    statuses = facts.statuses_during(fault, node)
    heights = [s["height"] for s in statuses if str(s.get("reason")).startswith("missing key")]
    require(bool(heights), "it never said that a key is missing")
    require(heights[-1] > heights[0], "it did not follow the chain")
    require(not any(s["voting"] for s in statuses if s["height"] > heights[0]), "it was voting")
    # The height after the one that it reported was open, and may have had its vote.
    keyless = range(heights[0] + 2, facts.known.at(fault.sure_until) + 1)
    for exchange in facts.answered("evidence"):
        if exchange.args["height"] in keyless:
            certificate = facts.evidence(exchange).certificate
            signed = node in (entry.signer for entry in certificate.signers)
            height = certificate.statement.height
            require(not (signed and height in keyless), f"it signed block {height}")


def honest_readiness(facts: Facts, tally: Tally) -> None:
    """A node that sees no commits is not ready"""
    limit_s = max(5, 10 * facts.genesis.block_ms / 1000)
    reported = facts.reported_by_life
    for exchange in facts.asked("ready"):
        height = exchange.status and facts.next_height(exchange)
        if height and height <= reported[facts.life(exchange)].at(exchange.sent - limit_s):
            with tally.case(exchange):
                require(not exchange.ok, f"it is ready after {limit_s} s at height {height}")


def stays_up(facts: Facts, tally: Tally) -> None:
    """A node runs until it is stopped, and gives only documented errors"""
    first_answer: dict[Life, float] = {}
    for exchange in facts.answered("status"):
        first_answer.setdefault(facts.life(exchange), exchange.done)
    for exchange in facts.record.exchanges:
        if exchange.failure == "refused":
            meant = facts.timeline.overlaps(exchange, RESTARTS | {"standby"})
            was_up = first_answer.get(facts.life(exchange), exchange.sent) < exchange.sent
            with tally.case(exchange):
                require(meant or not was_up, "it is down, and nobody stopped it")
        elif exchange.status and not exchange.ok:
            with tally.case(exchange):
                code = exchange.answer["error"]["code"]
                known = code in ERRORS.get(exchange.status, ()) or _cannot_read(
                    facts, exchange, code
                )
                if exchange.route in ("snoop", "token"):
                    known |= code == "not_permitted" and exchange.status in (401, 403)
                require(known, f"it answered {exchange.status} {exchange.answer['error']}")
    for send in facts.sends:
        if send.error and send.exchange.ok:
            with tally.case(send):
                known = any(send.error in codes for codes in ERRORS.values())
                known = known or _cannot_read(facts, send.exchange, send.error)
                require(known, f"its result is {send.result['error']}")


def _cannot_read(facts: Facts, exchange: Exchange, code: str) -> bool:
    return code == "internal" and facts.timeline.overlaps(exchange, ["failed_disk", "damaged_body"])


def _tips(facts: Facts) -> Iterator[tuple[Exchange, int]]:
    """The answers that put an upper bound on their node's height, each with that bound."""
    for exchange in facts.answered("status", "account", "supply", "schedule"):
        yield exchange, exchange.answer["height"]
    for exchange in facts.asked("block", "evidence", "transfer", "reference", "account"):
        if exchange.status == 404 and (height := _committed_at(facts, exchange)):
            yield exchange, height - 1


def _committed_at(facts: Facts, exchange: Exchange) -> int | None:
    match exchange.args:
        case {"height": int(height)}:
            return height
        case {"id": transfer}:
            entry = facts.by_id.get(from_hex(transfer))
        case {"account": account, "reference": reference}:
            entry = facts.by_reference.get((from_hex(account), from_hex(reference)))
        case _:
            entry = next(iter(facts.ledger[from_hex(exchange.args["account"])]), None)
    return entry.height if entry else None
