"""Rules about how the next committee accepts its handover, from protocol version 5."""

from collections.abc import Iterator
from dataclasses import replace
from itertools import product

from keyturn.committee import Committee, Member
from keyturn.controls import Accept, Applied, Decline, Register
from keyturn.errors import require
from keyturn.keys import Keys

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
            check_takeover(facts, candidacy)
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


def check_takeover(facts: Facts, candidacy: Candidacy) -> None:
    old, new = (facts.schedule.committee(candidacy.first_height - back) for back in (1, 0))
    forms = _with_declined_keys(facts, candidacy, new) if old.version >= 6 else [new]
    sources = {it.hash: it for it in forms}
    named = {answer.candidate for answer in candidacy.answers.values()}
    is_named = len(named) == 1 and named <= sources.keys()
    require(is_named and new.first_height == candidacy.first_height, "it did not take over")
    for _, control, word in facts.notices(Accept):
        if word.candidate in named:
            keys = sources[word.candidate].keyed[control.validator].keys
            control.check_notice(keys, facts.genesis.hash)
    if old.version >= 6:
        for node in (candidacy.declined - candidacy.cancellations) & old.keyed.keys():
            working = {key.scheme: key for key in old.keyed[node].keys.keys}
            is_kept = all(working.get(key.scheme, key) == key for key in new.keyed[node].keys.keys)
            require(is_kept, f"validator {node} got a key that it had declined")


def _with_declined_keys(facts: Facts, candidacy: Candidacy, new: Committee) -> Iterator[Committee]:
    """What the candidate for `new` can have been, without the keys that members turned from."""
    cut_off = candidacy.first_height - facts.genesis.epoch_blocks // 2
    registrations = [
        (height, control.validator, control.request.key)
        for height, control in facts.controls
        if isinstance(control.request, Register) and control.ruling == Applied()
    ]
    last = {(by, key.scheme): key for height, by, key in registrations if height <= cut_off}
    late = {by for height, by, _ in registrations if cut_off < height < candidacy.first_height}
    declined = {by for by, it in candidacy.answers.items() if isinstance(it, Decline)}
    turned = declined | (late - candidacy.answers.keys())

    def forms(member: Member) -> list[Member]:
        if member.id not in turned:
            return [member]
        choices = ({key, last.get((member.id, key.scheme), key)} for key in member.keys.keys)
        return [replace(member, keys=Keys(keys)) for keys in product(*choices)]

    return (replace(new, members=members) for members in product(*map(forms, new.members)))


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
