"""Rules about which process may sign for a validator, from protocol version 5."""

from collections import defaultdict
from typing import NamedTuple

from keyturn.controls import Accept, Seat
from keyturn.encoding import from_hex
from keyturn.errors import require

from ..record import CLOCK_SKEW_S, Exchange
from .candidacies import replay
from .facts import Facts
from .tally import Tally


class Occupant(NamedTuple):
    since: int
    id: bytes | None


VACANT = Occupant(0, None)


class Seats:
    """Each validator's occupants, from the chain's claims and acceptances alone."""

    def __init__(self, facts: Facts) -> None:
        offers = [(it.validator, Occupant(h + 1, word.new)) for h, it, word in facts.notices(Seat)]
        for candidacy in (it for it in replay(facts) if it.succeeds(facts)):
            first = candidacy.first_height
            for node, answer in candidacy.answers.items():
                if (
                    isinstance(answer, Accept)
                    and answer.seat
                    and _is_newly_keyed(facts, node, first)
                ):
                    offers.append((node, Occupant(first, answer.seat)))
        self._occupants = defaultdict[int, list[Occupant]](lambda: [VACANT])
        for node, occupant in sorted(offers, key=lambda offer: offer[1].since):
            if occupant.id != self._occupants[node][-1].id:
                self._occupants[node].append(occupant)

    def owner(self, node: int, height: int) -> Occupant:
        return next(it for it in reversed(self._occupants[node]) if it.since <= height)


def _is_newly_keyed(facts: Facts, node: int, first: int) -> bool:
    old, new = (facts.schedule.committee(height).keyed.get(node) for height in (first - 1, first))
    return not (old and new and set(old.keys.keys) & set(new.keys.keys))


def follow_the_claims(facts: Facts, tally: Tally) -> None:
    """A seat moves only by its validator's claim on the present id, and nodes name its holder"""
    tally.applies = facts.first_of_version(5) is not None
    if not tally.applies:
        return
    seats, claims = Seats(facts), list(facts.notices(Seat))
    for height, control, claim in claims:
        with tally.case(f"the claim of validator {control.validator} in block {height}"):
            present = seats.owner(control.validator, height).id
            require(claim.previous == present != claim.new, "it does not replace the present id")
            member = facts.schedule.committee(height).keyed[control.validator]
            control.check_notice(member.keys, facts.genesis.hash)
    last = {status.node: status for status in facts.answered("status")}
    for status in facts.answered("status"):
        if (is_last := status is last[status.node]) or status.answer.get("seat"):
            with tally.case(status):
                _check_shown_seat(facts, seats, status, is_last)
    tally.note = f"{len(claims)} claims"


def _check_shown_seat(facts: Facts, seats: Seats, status: Exchange, is_last: bool) -> None:
    """It is the seat of the node's open height, which follows the status's height by a moment."""
    shown, open_height = status.answer["seat"], status.answer["height"] + 1
    said = Occupant(shown["since"], from_hex(shown["id"]))
    right = seats.owner(status.node, open_height if is_last else min(said.since, open_height))
    require(said == right, f"it shows the seat {shown}, and not the one since {right.since}")
    if shown["own"] and (life := facts.timeline.life(status)):
        restart = facts.timeline.restarts(status.node)[life - 1]
        is_new = said.since > facts.known.at(restart.sure_until) + 1
        require(is_new, f"it takes an id from before the {restart} for its own")


def lost_record_waits_for_its_claim(facts: Facts, tally: Tally) -> None:
    """A node that has lost its disk signs no block until the chain has given it the seat"""
    tally.applies = facts.first_of_version(5) is not None
    seats = Seats(facts)
    signed = {
        (entry.signer, certificate.statement.height)
        for certificate in facts.certificates
        for entry in certificate.signers
    }
    # A resumed node signs under the old id, and so may a twin or a signer.
    excuses = facts.timeline.of_kind("held_back", "twin", "standby")
    for loss in facts.timeline.of_kind("empty_disk", "wiped_data"):
        # The process that died cannot have signed a block that was proposed afterwards.
        dead_ms = 1000 * (loss.sure_from + CLOCK_SKEW_S)
        later = sorted(
            h for h, (contents, _) in facts.bodies.items() if contents.clock_ms > dead_ms
        )
        excused = {n for f in excuses if f.start < loss.end and loss.start < f.end for n in f.nodes}
        for node in set(loss.nodes) - excused:
            if (old := seats.owner(node, facts.known.at(loss.start) + 1)) != VACANT:
                with tally.case(f"node {node} after {loss}"):
                    early = [
                        h for h in later if (node, h) in signed and seats.owner(node, h) == old
                    ]
                    require(not early, f"it signed the blocks {early[:5]} of the process before it")
