"""A short run across the raise to protocol version 5. Each of its rules fails on a doctored copy."""

from dataclasses import replace

import pytest
from test_doctored import answering, failing, last

from faultcheck.__main__ import main
from faultcheck.judge import money, version_4, version_5
from faultcheck.judge.facts import Facts, parse
from faultcheck.judge.verdicts import apply
from faultcheck.record import Record
from keyturn.accounts import AccountProof
from keyturn.encoding import encode
from keyturn.log import LogProof
from keyturn.profiles import Floor, Lasting, Rise


@pytest.fixture(scope="module")
def record(tmp_path_factory):
    out = tmp_path_factory.mktemp("faultcheck") / "run"
    options = ["--seed", "1", "--rate", "8", "--protocol-version", "5", "--rounds", "0"]
    assert main(["run", "--out", str(out), *options]) == 0, (
        f"see `faultcheck judge --partial {out}`"
    )
    return Record.load(out)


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


@pytest.mark.parametrize(
    ("form", "shift", "words"), [("after", 0, "a void draft woke"), ("long", -1, "too early")]
)
def test_an_order_commits_under_the_wrong_version(facts, form, shift, words):
    transfer = next(it for it in facts.by_id if getattr(facts.orders[it], form))
    facts.by_id[transfer] = replace(facts.by_id[transfer], height=facts.first_of_version(5) + shift)
    assert fails(version_5.starts_at_its_height, facts, words)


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


def test_the_activation_forgets_a_sent_record(record):
    doctored = with_memory(record, lambda it: it.profile and it.sent_record.count, Lasting(None))
    assert fails(version_4.right_sent_records, doctored, "its record is")
