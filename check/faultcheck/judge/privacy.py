"""Rules about what a network keeps from whom."""

import math

from keyturn.errors import require

from ..record import RESTARTS, Exchange
from ..recorder.snoops import NEIGHBOUR, REMOVED_READER, REPLACED_KEYS, STRANGER
from ..recorder.tap import READER
from .facts import Facts
from .tally import Tally

# A node restarts itself when its signer comes or goes.
NEW_PROCESS = RESTARTS | {"standby"}
TOKEN_S = 3600


def no_names(facts: Facts, tally: Tally) -> None:
    """No node's disk or log holds a customer's name, and neither does the archive"""
    for search in facts.asked("search"):
        if any(facts.books.asked("pacs.008")):
            with tally.case(search):
                require(not search.answer["names"], f"these have one: {search.answer['names']}")
                require(bool(search.answer["memos"]), "the search finds no memo either")
    tally.applies = bool(facts.books.entries)


def _barred_from(facts: Facts) -> dict[str, float]:
    """For each caller, a height from which it has no right to what it asks for."""
    heights = {it.args["who"]: it.answer["height"] for it in facts.asked("barred")}
    return {
        who: heights.get(who, math.inf)
        for who in (STRANGER, NEIGHBOUR, REPLACED_KEYS, REMOVED_READER)
    }


def shows_outsiders_nothing(facts: Facts, tally: Tally) -> None:
    """A closed network shows nothing to a stranger, another account, replaced keys or a removed reader"""
    barred, refused = _barred_from(facts), set()
    for snoop in facts.asked("snoop"):
        who, is_own = snoop.args["who"], snoop.args["is_own"]
        if snoop.status and not (who == NEIGHBOUR and is_own):
            with tally.case(snoop):
                tip = max(facts.own_height(snoop), snoop.answer["height"] if snoop.ok else 0)
                require(not snoop.ok or tip < barred[who], f"it was shown at height {tip}")
                refused |= {who} if tip >= barred[who] else set()
    tally.applies = barred[STRANGER] < math.inf
    if tally.applies:
        with tally.case("the run"):
            access = facts.schedule.committee(int(barred[STRANGER])).access
            require(access.closed, "the chain has not closed the network")
            require(refused == barred.keys(), f"only {sorted(refused)} were refused")


def serves_insiders(facts: Facts, tally: Tally) -> None:
    """A reader, and an account that asks about itself, are refused only a token that has ended"""
    for token in facts.asked("token"):
        if token.args["who"] in (READER, NEIGHBOUR) and token.status:
            with tally.case(token):
                require(token.status not in (401, 403), f"it got {token.answer}")
    for exchange in facts.record.exchanges:
        if exchange.failure == "not permitted":
            _check_refusal(facts, tally, exchange, exchange.answer)
    for snoop in facts.asked("snoop"):
        if snoop.args["who"] == NEIGHBOUR and snoop.args["is_own"] and snoop.status in (401, 403):
            _check_refusal(facts, tally, snoop, snoop.args["token_from"])
    tally.applies = any(facts.asked("barred"))


def _check_refusal(facts: Facts, tally: Tally, refusal: Exchange, token_from: float | None) -> None:
    if token_from is not None:
        with tally.case(refusal):
            life = Exchange(refusal.node, "", {}, token_from, refusal.done, 0, None)
            is_due = refusal.done - token_from > TOKEN_S
            require(is_due or facts.timeline.overlaps(life, NEW_PROCESS), "its token was good")
