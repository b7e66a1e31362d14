"""A short run with no migration. Each rule about references, seats and handovers fails on a doctored copy."""

from dataclasses import replace

import pytest
from test_doctored import answering, changed, failing, last, with_fault, without

from faultcheck.judge import chain, dates, handovers, money, seats, version_5
from faultcheck.judge.candidacies import replay
from faultcheck.judge.facts import Facts, parse
from faultcheck.judge.verdicts import apply
from keyturn.accounts import AccountProof
from keyturn.controls import Accept, Decline, Notice, Ready, Seat, Unchanged
from keyturn.encoding import encode
from keyturn.log import LogProof
from keyturn.profiles import Floor, Rise


@pytest.fixture(scope="module")
def record(short_run):
    return short_run


@pytest.fixture
def facts(record):
    return Facts(record)


def fails(rule, doctored, words):
    facts = doctored if isinstance(doctored, Facts) else Facts(doctored)
    return any(words in violation for violation in apply(rule, facts).violations)


def late_repeat(facts):
    return next(
        send
        for send in facts.sends
        if send.acknowledged and send.order.details.created_ms is None
        if send.order.needs_version_5 and "transfer" in send.exchange.args
        if send.result["height"] + facts.genesis.window_blocks < facts.own_height(send.exchange)
    )


def with_memory(record, is_chosen, memory):
    read = last(record, "account", lambda e: is_chosen(parse(AccountProof, e.answer["proof"])))
    proof = parse(AccountProof, read.answer["proof"])
    doctored = replace(proof, profile=replace(proof.profile, memory=memory))
    return answering(record, read, proof=encode(doctored).hex())


def test_a_draft_of_version_4_commits(facts):
    transfer = next(it for it in facts.by_id if facts.orders[it].long)
    facts.orders[transfer] = replace(facts.orders[transfer], long=False, after=bytes(32))
    assert fails(version_5.starts_at_its_height, facts, "a void draft woke")


def test_a_node_refuses_the_new_forms(record, facts):
    doctored = failing(record, late_repeat(facts).exchange, 400, "needs_version5")
    assert fails(version_5.starts_at_its_height, doctored, "it was refused")


@pytest.mark.parametrize("code", ["pruned", "conflict"])
def test_a_late_repeat_does_not_get_its_outcome(record, facts, code):
    doctored = failing(record, late_repeat(facts).exchange, 400, code)
    assert fails(version_5.late_repeats_are_answered, doctored, f"it got {code}")


def test_a_node_loses_or_changes_an_entry(record):
    read = last(record, "entry", lambda e: Facts(record).own_height(e) > e.answer["height"])
    assert fails(version_5.right_log_entries, failing(record, read, 404, "not_found"), "lacks")
    proof = parse(LogProof, read.answer["proof"])
    moved = encode(replace(proof, entry=replace(proof.entry, height=1))).hex()
    assert fails(version_5.right_log_entries, answering(record, read, proof=moved), "log's root")
    assert fails(version_5.right_log_entries, answering(record, read, height=1), "does not have it")


@pytest.mark.parametrize("base", [0, 2**62])
def test_a_floor_is_too_low_or_too_high(record, base):
    doctored = with_memory(record, lambda it: it.floor, Floor(base, Rise(0, 0), Rise(0, 0)))
    assert fails(version_5.floors_hold, doctored, f"its floor is {base}")


def test_a_payment_commits_under_the_floor(facts):
    sender, entry = next(it for it in facts.payments if it[1].details.created_ms)
    facts.payments.append(
        (sender, replace(entry, height=entry.height + facts.genesis.window_blocks + 1))
    )
    assert fails(version_5.floors_hold, facts, "under the floor")
    assert fails(money.at_most_once, facts, "2 outcomes")


def test_a_fresh_payment_is_called_too_old(record, facts):
    fresh = next(s for s in facts.sends if s.acknowledged and s.order.details.created_ms)
    assert fails(
        version_5.floors_hold, failing(record, fresh.exchange, 400, "too_old"), "not too old"
    )


def edit_controls(facts, kind, edit):
    """Gives `edit` each message with that kind of request or word, for a list to put in its place."""

    def edited(control):
        is_chosen = isinstance(getattr(control.request, "word", control.request), kind)
        return edit(control) if is_chosen else [control]

    facts.controls = [(height, new) for height, old in facts.controls for new in edited(old)]
    return facts


def saying(control, word):
    return replace(control, request=replace(control.request, word=word))


def spoiled(control):
    return [replace(control, signatures=control.signatures[::-1])]


def declining(control):
    return [saying(control, Decline(control.request.word.candidate))]


def takeover(facts):
    return next(it for it in replay(facts) if it.succeeds(facts))


def locking(record):
    """The polls can miss the few blocks for which the proposal was locked."""
    candidacy = takeover(Facts(record))
    pending = {"state": "locked", "suite": "ed25519", "version": 6, "action": "set parameters"}
    pending |= {"proposal": candidacy.locked.hex(), "activation_height": candidacy.first_height}
    return answering(record, last(record, "schedule"), pending=pending)


def test_a_proposal_locks_with_no_reports(record):
    facts = Facts(locking(record))
    assert not apply(chain.activates_as_locked, facts).violations
    assert fails(chain.activates_as_locked, edit_controls(facts, Ready, lambda _: []), "no ready")


def test_an_accepted_migration_is_postponed(record):
    view = last(locked := locking(record), "schedule")
    doctored = answering(locked, view, pending=view.answer["pending"] | {"suite": "ml-dsa-65"})
    assert fails(chain.activates_as_locked, doctored, "it locked ('ml-dsa-65', 6), but")


def test_a_whole_run_has_one_era(record):
    doctored = without(locking(record), lambda e: e.route == "no_migrations")
    assert fails(chain.activates_as_locked, doctored, "both migrations")


def test_a_node_hides_a_control_message(record):
    read = last(record, "bodies", lambda e: any(body["controls"] for body in e.answer))
    doctored = changed(record, read, answer=[body | {"controls": []} for body in read.answer])
    assert fails(version_5.notices_are_timely, doctored, "no node gave the body")


@pytest.mark.parametrize(
    ("rule", "kind", "edit", "words"),
    [
        (version_5.notices_are_timely, Seat, lambda it: [it, it], "second of its kind"),
        (
            version_5.notices_are_timely,
            Seat,
            lambda it: [replace(it, request=Notice(it.request.after - 20, it.request.word))],
            "out of date",
        ),
        (version_5.notices_are_timely, Seat, lambda it: [replace(it, ruling=Unchanged())], "unfit"),
        (handovers.follow_the_answers, Accept, lambda _: [], "too few had accepted"),
        (handovers.follow_the_answers, Accept, declining, "too few had accepted"),
        (handovers.follow_the_answers, Accept, declining, "the decline of validator"),
        (handovers.follow_the_answers, Accept, spoiled, "signature on a notice"),
        (seats.follow_the_claims, Seat, spoiled, "signature on a notice"),
        (
            seats.follow_the_claims,
            Seat,
            lambda it: [saying(it, replace(it.request.word, previous=None))],
            "does not replace the present id",
        ),
    ],
)
def test_a_notice_is_wrong(facts, rule, kind, edit, words):
    assert fails(rule, edit_controls(facts, kind, edit), words)


def test_an_accepted_candidate_does_not_take_over(facts):
    first = takeover(facts).first_height
    earlier = tuple(it for it in facts.schedule.handovers if it.committee.first_height < first)
    facts.schedule = replace(facts.schedule, handovers=earlier)
    assert fails(handovers.follow_the_answers, facts, "did not take over")


def test_a_node_shows_a_false_acceptance(record):
    shown = {"committee": "ab" * 32, "accepted": [0], "silent": []}
    doctored = answering(record, last(record, "schedule"), candidate=shown)
    assert fails(handovers.follow_the_answers, doctored, "in no block")


@pytest.mark.parametrize("is_paused", [False, True])
def test_only_a_fault_of_a_needed_member_excuses_a_late_switch(record, facts, is_paused):
    silent = min(takeover(facts).ready)
    dead = list(set(facts.nodes) - takeover(facts).ready)
    calm = without(record, lambda e: e.route == "status" and e.ok and not e.answer["voting"])
    harmed = dead + [silent] * is_paused
    doctored = Facts(with_fault(replace(calm, faults=[]), "pause", harmed, *facts.timeline.whole))
    edit_controls(doctored, Accept, lambda it: [] if it.validator == silent else [it])
    assert fails(handovers.switch_in_time, doctored, "it failed with") != is_paused


def test_a_node_shows_the_wrong_seat(record, facts):
    status = last(record, "status")
    other = status.answer["seat"] | {"id": "ab" * 16}
    assert fails(seats.follow_the_claims, answering(record, status, seat=other), "shows the seat")
    shown = (e.answer["seat"] for e in facts.answered("status") if e.node == status.node)
    first = next(filter(None, shown)) | {"own": True}
    assert fails(seats.follow_the_claims, answering(record, status, seat=first), "shows the seat")
    polled = last(record, "status", lambda e: e.node == status.node and not e.closing)
    assert fails(seats.follow_the_claims, answering(record, polled, seat=first), "for its own")


def test_a_replaced_machine_signs_with_no_claim(facts):
    lost_at = facts.known.at(facts.timeline.of_kind("empty_disk")[-1].start)
    facts.controls = [(height, it) for height, it in facts.controls if height <= lost_at]
    assert fails(seats.lost_record_waits_for_its_claim, facts, "of the process before it")


@pytest.mark.parametrize(
    ("shift_ms", "words"), [(1, "and not"), (100_000, "s ahead"), (-200_000, "before it was sent")]
)
def test_a_block_has_the_wrong_time(facts, shift_ms, words):
    paid = {entry.height for _, entry in facts.payments} & facts.bodies.keys()
    header = next(facts.headers[height] for height in paid if facts.headers[height].round == 0)
    facts.headers[header.height] = replace(header, time_ms=header.time_ms + shift_ms)
    assert fails(dates.time_is_the_proposers, facts, words)
