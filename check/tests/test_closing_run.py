"""Gateways go through a migration, the raise, the closing and a migration of the closed network.

Each rule of version 7 must then fail on that record, if one thing in it is changed.
"""

import re
from dataclasses import replace
from unittest.mock import patch

import pytest
from doctoring import registrar, violations

from faultcheck.driver import changes, closure, scenario
from faultcheck.judge import gateway_payments, gateway_service, interbank, privacy
from faultcheck.judge.books import RETURNS, TELLINGS, has_message, name_of, words
from faultcheck.judge.facts import Facts
from faultcheck.judge.verdicts import RULES, apply
from faultcheck.record import Record
from faultcheck.recorder.clerks import CODES
from faultcheck.recorder.closing import await_rejoin
from faultcheck.recorder.snoops import NEIGHBOUR, REMOVED_READER, REPLACED_KEYS, STRANGER
from keyturn.accounts import Role

# No doctor changes these, and they take long to prove.
PROVED_ONCE = ("books", "schedule", "reported_by_life")
DECLINED = "|".join(CODES)
CASES = []
breaks = registrar(CASES)
LEAKS = []
leaks = registrar(LEAKS)


async def migrate(faults, forger, *_):
    await faults.back_up(faults.net.nodes)
    await await_rejoin(faults.tap)
    steps = [changes.to_hybrid, changes.to_version_7, *scenario.CLOSING, changes.to_lattice]
    steps += [changes.credit_transfers, forger.tempt, closure.search_for_names]
    for step in (*scenario.OPENINGS, *steps):
        await scenario._play(faults, step)


@pytest.fixture(scope="module")
def proved(run):
    with patch.object(scenario, "play", migrate):
        return Facts(Record.load(run("--rounds", "0", "--gateway-rate", "3")))


def test_every_rule_holds_through_a_migration_the_raise_and_one_of_a_closed_network(proved):
    """The fixture fails unless every rule holds."""
    committees = [proved.schedule.committee(height) for height, _ in proved.schedule.eras()]
    assert [(it.version, it.access.closed) for it in committees] == [
        (6, False),
        (6, False),
        (7, True),
    ]


def transfer_that(copy, outcome):
    """The sender of a credit transfer that has ended so, and that end."""
    ends = ((name[0], copy.books.end(name)) for name in copy.books.credit_transfers)
    return next((sender, end) for sender, end in ends if end and words(end)[0] == outcome)


def page_with(copy, kind):
    """An answer of an inbox, and its first message of that kind."""
    call = copy.last("inbox", lambda it: any(m["kind"] == kind for m in it.answer["messages"]))
    return call, next(it for it in call.answer["messages"] if it["kind"] == kind)


def change_message(copy, kind, change):
    call, message = page_with(copy, kind)
    listed = [it | change(it) if it is message else it for it in call.answer["messages"]]
    copy.answer(call, messages=listed)


def own_entry(copy, prefix):
    orders = ((name[0], it) for name, own in copy.books.outcomes.items() for it in own)
    return next(
        it for it in orders if it[1].reference.startswith(prefix) and not it[1].outcome.reason
    )


def shift_requests(copy, seconds):
    copy.calls = [
        replace(it, sent=it.sent + seconds) if it.route == "pacs.008" else it for it in copy.calls
    ]


@breaks(gateway_payments.true_status_reports, "the chain has ended it with")
def the_payer_gets_another_code(copy):
    copy.rewrite("pacs.008", DECLINED, "MS03")


@breaks(gateway_payments.true_status_reports, "its hold is open")
def the_payer_gets_rjct_on_a_passed_deadline_alone(copy):
    for own in copy.entries.values():
        own[:] = [it for it in own if words(it)[0] != "expired"]


@breaks(gateway_payments.true_status_reports, "another transaction has its reference")
def an_altered_resend_gets_the_first_status(copy):
    call = copy.last("pacs.008", lambda it: re.search(DECLINED, it.answer))
    body = call.args["body"]
    altered = [it | {"amount": it["amount"] + 1} for it in body["transactions"]]
    copy.change(call, args=call.args | {"body": body | {"transactions": altered}})


@breaks(gateway_payments.true_status_reports, "no other order")
def a_resend_is_called_a_conflict(copy):
    copy.change(copy.last("pacs.008"), status=409, answer={"first": {"id": "ab" * 32}})


@breaks(gateway_service.answers_in_time, "it had no answer for")
def a_gateway_is_slow_to_send_a_transfer_and_prompt_with_its_end(copy):
    def is_held(call):
        names = {name_of(call, it["reference"]) for it in call.args["body"]["transactions"]}
        return names <= copy.books.credit_transfers.keys()

    call = copy.last("pacs.008", is_held)
    # No fault comes before the run.
    copy.calls = [replace(call, sent=min(it.sent for it in copy.calls) - 600)]


@breaks(interbank.end_as_answered, "it has 2 ends")
def a_transfer_ends_twice(copy):
    sender, end = transfer_that(copy, "settled")
    copy.entries[sender].append(end)


@breaks(interbank.end_as_answered, "books differ")
def the_paid_bank_lacks_an_end(copy):
    _, end = transfer_that(copy, "settled")
    own = copy.entries[end.counterparty]
    own[:] = [it for it in own if (it.reference, it.role) != (end.reference, Role.RECEIVER)]


@breaks(interbank.end_as_answered, "nobody accepted it")
def a_gateway_accepts_by_itself(copy):
    copy.drop(lambda it: it.route == "pacs.002" and it.args["body"]["code"] is None)


@breaks(interbank.end_as_answered, "nobody declined it")
def a_gateway_declines_by_itself(copy):
    copy.drop(lambda it: it.route == "pacs.002" and it.args["body"]["code"] is not None)


@breaks(interbank.end_as_answered, "it expired early")
def a_transfer_expires_early(copy):
    shift_requests(copy, 600)


@breaks(interbank.end_as_answered, "past its deadline")
def a_transfer_never_expires(copy):
    the_payer_gets_rjct_on_a_passed_deadline_alone(copy)


@breaks(interbank.answers_get_the_end, "it is ('RJCT'")
def an_acceptance_that_lost_gets_acsc(copy):
    copy.rewrite("pacs.002", "RJCT", "ACSC")


@breaks(interbank.answers_get_the_end, "it is ('ACSC'")
def an_acceptance_that_won_gets_rjct(copy):
    copy.rewrite("pacs.002", "ACSC", "RJCT")


@breaks(interbank.inbox_is_whole, "the chain has")
def a_message_is_skipped(copy):
    call, message = page_with(copy, "pacs.008")
    copy.answer(call, messages=[it for it in call.answer["messages"] if it is not message])


@breaks(interbank.inbox_is_whole, "more than the chain has")
def messages_come_twice(copy):
    copy.calls += [it for it in copy.calls if it.route == "inbox"]


@breaks(interbank.inbox_is_whole, "it missed")
def the_inbox_ends_early(copy):
    copy.drop(lambda it: it.route == "inbox")


@breaks(interbank.inbox_is_whole, "it says")
def a_message_names_another_customer(copy):
    change_message(copy, "pacs.008", lambda it: {"xml": it["xml"].replace("Bo ", "Cy ")})


@breaks(interbank.inbox_is_whole, "has a problem")
def a_sound_message_cannot_be_read(copy):
    change_message(copy, "pacs.008", lambda _: {"problem": "it does not open", "xml": None})


@breaks(interbank.inbox_is_whole, "its status is")
def the_inbox_reports_another_end(copy):
    change_message(copy, "pacs.002", lambda it: {"xml": it["xml"].replace("<TxSts>", "<TxSts>X")})


@breaks(interbank.returned_once, "returned twice")
def a_transfer_is_returned_twice(copy):
    sender, entry = own_entry(copy, RETURNS)
    copy.entries[sender].append(entry)


@breaks(interbank.returned_once, "never paid")
def an_unpaid_transfer_is_returned(copy):
    for own in copy.entries.values():
        own[:] = [it for it in own if it.role is not Role.DEBTOR]


@breaks(interbank.returned_once, "nobody asked")
def a_return_pays_another_account(copy):
    sender, entry = own_entry(copy, RETURNS)
    own = copy.entries[sender]
    own[own.index(entry)] = replace(entry, counterparty=sender)


@breaks(interbank.returned_once, "nobody asked for this return")
def a_gateway_returns_by_itself(copy):
    copy.drop(lambda it: it.route == "pacs.004")


@breaks(interbank.returned_once, "has not settled")
def a_lost_return_gets_acsc(copy):
    for own in copy.entries.values():
        own[:] = [it for it in own if not (it.role is Role.PAYER and has_message(it))]


@breaks(interbank.returned_once, "it got {")
def the_resend_of_a_return_is_called_a_conflict(copy):
    call = copy.last("pacs.004", lambda it: "ACSC" in it.answer)
    copy.calls.append(replace(call, status=409, answer={"error": {"code": "conflict"}}))


@breaks(interbank.told_once, "has not delivered it")
def a_lost_recall_gets_actc(copy):
    sender, entry = own_entry(copy, TELLINGS)
    copy.entries[sender].remove(entry)


@breaks(interbank.told_once, "and the inbox has")
def a_delivered_recall_is_called_a_conflict(copy):
    first = next(copy.books.answered("camt.056"))
    copy.change(first, status=409)


@breaks(interbank.told_once, "nobody sent this message")
def a_gateway_recalls_by_itself(copy):
    copy.drop(lambda it: it.route == "camt.056")


@breaks(interbank.true_enquiries, "has no outcome")
def an_unknown_transaction_is_called_rejected(copy):
    call = copy.last("pacs.028")
    copy.change(call, answer=call.answer.replace("PDNG", "RJCT"))


@breaks(interbank.true_enquiries, "its end was known")
def an_ended_transaction_is_called_pending(copy):
    call = copy.last("pacs.028", lambda it: "ACSC" in it.answer)
    copy.change(call, sent=call.sent + 600, answer=call.answer.replace("ACSC", "PDNG"))


@pytest.mark.parametrize(("rule", "words", "doctor"), CASES, ids=[c[2].__name__ for c in CASES])
def test_the_rule_fails(proved, rule, words, doctor):
    assert any(words in violation for violation in violations(proved, rule, doctor))


def last(facts, route, **args):
    asked = [it for it in facts.asked(route) if args.items() <= it.args.items() and it.status]
    return asked[-1]


@leaks(privacy.no_names, "these have one")
def a_log_has_a_name(facts):
    search = last(facts, "search")
    return replace(search, answer=search.answer | {"names": ["logs/node0.log"]})


@leaks(privacy.no_names, "finds no memo")
def the_search_is_blind(facts):
    return replace(last(facts, "search"), answer={"names": [], "memos": []})


for caller in (STRANGER, NEIGHBOUR, REPLACED_KEYS, REMOVED_READER):

    @leaks(privacy.shows_outsiders_nothing, "it was shown")
    def an_outsider_is_shown_an_old_block(facts, who=caller):
        snoop = last(facts, "snoop", who=who, is_own=who == REPLACED_KEYS)
        return replace(snoop, status=200, answer={"height": 1})


@leaks(privacy.shows_outsiders_nothing, "it was shown")
def a_node_that_has_reported_nothing_yet_shows_a_new_block(facts):
    snoop = last(facts, "snoop", who=STRANGER)
    return replace(snoop, sent=0, done=0, status=200, answer={"height": max(facts.headers)})


@leaks(privacy.serves_insiders, "it got")
def the_reader_gets_no_token(facts):
    return replace(last(facts, "token", who="reader"), status=403)


@leaks(privacy.serves_insiders, "its token was good")
def an_account_is_refused_its_own_balance(facts):
    snoop = last(facts, "snoop", who=NEIGHBOUR, is_own=True)
    return replace(snoop, status=403, args=snoop.args | {"token_from": snoop.sent})


LEAK_IDS = [f"{case[2].__name__}-{place}" for place, case in enumerate(LEAKS)]


@pytest.mark.parametrize(("rule", "words", "doctor"), LEAKS, ids=LEAK_IDS)
def test_the_rule_fails_with_one_more_exchange(proved, rule, words, doctor):
    facts = Facts(replace(proved.record, exchanges=[*proved.record.exchanges, doctor(proved)]))
    vars(facts).update({name: getattr(proved, name) for name in PROVED_ONCE})
    assert any(words in violation for violation in apply(rule, facts).violations)


def test_every_rule_has_a_doctored_record():
    own = {it for it in RULES if it.__module__ in (interbank.__name__, privacy.__name__)}
    assert own <= {rule for rule, _, _ in CASES + LEAKS}
