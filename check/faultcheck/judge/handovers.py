"""Rules about how the next committee accepts its handover, from protocol version 5."""

from dataclasses import replace

from keyturn.controls import Accept, Decline
from keyturn.errors import require

from ..record import NOTICE_S
from .candidacies import Candidacy, replay
from .facts import Facts
from .tally import Tally
from .timeline import UNABLE


def follow_the_answers(facts: Facts, tally: Tally) -> None:
    """A candidate takes over exactly if a quorum of it has accepted, by its new keys"""
    tally.applies = facts.first_of_version(5) is not None
    candidacies = replay(facts)
    successes = {it.first_height: it for it in candidacies if it.succeeds(facts)}
    for candidacy in successes.values():
        with tally.case(candidacy):
            _check_takeover(facts, candidacy)
    for new in (handover.committee for handover in facts.schedule.handovers):
        old = facts.schedule.committee(new.first_height - 1)
        if old.version >= 5 and new.first_height not in successes:
            with tally.case(f"the handover at {new.first_height}"):
                # Only late keys, claims and the end of a late-key window need no acceptance.
                is_routine = (old.suite, old.version) == (new.suite, new.version)
                is_routine &= old.keyed.items() <= new.keyed.items()
                is_routine &= (old.members, old.terms) != (new.members, new.terms)
                require(is_routine, "too few had accepted it")
    for height, control, _ in facts.notices(Decline):
        if member := facts.schedule.committee(height).keyed.get(control.validator):
            with tally.case(f"the decline of validator {member.id} in block {height}"):
                control.check_notice(member.keys, facts.genesis.hash)
    for view in facts.answered("schedule"):
        if shown := view.answer.get("candidate"):
            with tally.case(view):
                so_far = facts.notices(Accept)
                senders = {
                    control.validator
                    for height, control, word in so_far
                    if height <= view.answer["height"]
                    and word.candidate.hex() == shown["committee"]
                }
                require(
                    set(shown["accepted"]) <= senders, "it shows an acceptance that is in no block"
                )
                require(not senders & set(shown["silent"]), "it hides an acceptance")
    tally.note = f"{len(successes)} of {len(candidacies)} candidates took over"


def _check_takeover(facts: Facts, candidacy: Candidacy) -> None:
    new = facts.schedule.committee(candidacy.first_height)
    named = {answer.candidate for answer in candidacy.answers.values()}
    is_in_force = new.first_height == candidacy.first_height and named == {new.hash}
    require(is_in_force, "it did not take over")
    for _, control, word in facts.notices(Accept):
        if word.candidate == new.hash:
            control.check_notice(new.keyed[control.validator].keys, facts.genesis.hash)


def switch_in_time(facts: Facts, tally: Tally) -> None:
    """A change that has locked in is on time if a quorum stays sound, however many others are down"""
    tally.applies = facts.first_of_version(5) is not None
    short_handed = 0
    for candidacy in replay(facts):
        for sound in _sound_groups(facts, candidacy):
            owed = dict.fromkeys(sound, Accept(b"", None))
            if replace(candidacy, answers=candidacy.answers | owed).succeeds(facts):
                short_handed += len(sound) < len(facts.nodes)
                with tally.case(candidacy):
                    require(candidacy.succeeds(facts), f"it failed with {sorted(sound)} sound")
    tally.note = f"{short_handed} with nodes missing"


def _sound_groups(facts: Facts, candidacy: Candidacy) -> list[set[int]]:
    """The quorums that were ready, linked and voting from the cut-off to the epoch's last block."""
    first = candidacy.first_height
    cut_off = first - facts.genesis.epoch_blocks // 2
    start, end = facts.known.reached(cut_off - 1), facts.known.reached(first - 1)
    statuses = (e for e in facts.answered("status") if start < e.done and e.sent < end)
    voters = candidacy.ready - {e.node for e in statuses if not e.answer["voting"]}
    groups = facts.timeline.unharmed((start - NOTICE_S, end), UNABLE)
    return [group & voters for group in groups if facts.is_quorum(group & voters)]
