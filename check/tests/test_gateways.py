"""Each rule about gateways must fail on a real record in which one thing is changed."""

import math
from dataclasses import replace

import pytest
from doctoring import registrar, violations

from faultcheck.judge import gateway_payments as payments
from faultcheck.judge import gateway_reads as reads
from faultcheck.judge import gateway_service as service
from faultcheck.judge.books import bank
from faultcheck.judge.facts import Facts
from faultcheck.judge.verdicts import RULES
from keyturn.accounts import Role

CASES = []
breaks = registrar(CASES)


@pytest.fixture(scope="module")
def proved(short_run):
    return Facts(short_run)


@breaks(payments.pay_once, "it has 2 outcomes")
def a_repeat_is_paid_again(copy):
    call, entry = copy.settled()
    copy.entries[bank(call)].append(replace(entry, height=entry.height + 1))


@breaks(payments.pay_once, "no caller asked for it")
def a_gateway_pays_another_amount(copy):
    call, entry = copy.settled()
    own = copy.entries[bank(call)]
    own[own.index(entry)] = replace(entry, amount=entry.amount + 7)


@breaks(payments.pay_once, "no caller asked for it")
def a_gateway_cancels_a_sound_payment(copy):
    call, entry = copy.settled()
    own = copy.entries[bank(call)]
    own[own.index(entry)] = replace(entry, role=Role.CANCELLER)


@breaks(payments.true_outcomes, "has no outcome")
def an_acknowledged_payment_is_lost(copy):
    call, entry = copy.settled()
    copy.entries[bank(call)].remove(entry)


@breaks(payments.true_outcomes, "the chain has")
def a_rejection_is_called_settled(copy):
    call = copy.last("pay", lambda it: it.answer["outcome"] == "rejected")
    copy.answer(call, outcome="settled", reason=None)


@breaks(payments.true_outcomes, "the chain has")
def a_payment_of_version_5_has_no_height(copy):
    copy.answer(copy.last("pay", lambda it: "memo" in it.args["body"]), height=None)


@breaks(payments.true_outcomes, "it got 200")
def an_altered_repeat_gets_the_first_outcome(copy):
    call = copy.last("pay", status=409)
    copy.change(call, status=200, answer=call.answer["first"])


@breaks(payments.true_outcomes, "it got 409")
def a_repeat_is_called_a_conflict(copy):
    call, _ = copy.settled()
    copy.change(call, status=409, answer={"first": call.answer})


@breaks(payments.true_outcomes, "too old")
def a_paid_payment_is_called_too_old(copy):
    copy.change(copy.settled()[0], status=410)


@breaks(payments.true_outcomes, "no request was earlier")
def a_first_request_is_called_a_repeat(copy):
    call, _ = copy.settled()
    copy.drop(lambda it: it is not call)
    copy.answer(call, earlier=True)


@breaks(payments.true_lookups, "called unpaid")
def a_look_up_misses_a_payment(copy):
    call = copy.last("lookup")
    copy.change(call, status=404, answer={"unpaid_through": call.answer["height"]})


@breaks(payments.true_lookups, "it got")
def a_look_up_with_its_time_is_asked_for_one(copy):
    copy.change(copy.last("lookup"), status=409, answer={"error": {"code": "created_needed"}})


@breaks(payments.true_lookups, "the chain has")
def a_look_up_gives_another_order(copy):
    copy.answer(copy.last("lookup"), id="ab" * 32)


@breaks(payments.true_status_reports, "it is paid, and got RJCT")
def a_paid_transaction_is_rejected(copy):
    copy.rewrite("pacs.008", "ACSC", "RJCT")


@breaks(payments.true_status_reports, "it is not paid, and got ACSC")
def an_unpaid_transaction_is_accepted(copy):
    copy.rewrite("pacs.008", "RJCT", "ACSC")


@breaks(payments.true_status_reports, "its reason is none of")
def a_rejection_has_a_false_reason(copy):
    copy.rewrite("pacs.008", "AM03|CNOR", "AM04")


@breaks(payments.true_status_reports, "has no outcome")
def a_rejected_transaction_can_still_be_paid(copy):
    for own in copy.entries.values():
        own[:] = [it for it in own if it.role is not Role.CANCELLER]


@breaks(payments.holds_end_once, "it has the ends")
def a_hold_ends_twice(copy):
    for own in copy.entries.values():
        own += [it for it in own if it.role is Role.DEBTOR]


@breaks(payments.holds_end_once, "nobody said accept")
def a_hold_is_accepted_unasked(copy):
    copy.drop(lambda it: it.route == "accept")


@breaks(payments.holds_end_once, "it is declined")
def a_declined_hold_is_called_accepted(copy):
    call = copy.last("decline")
    copy.change(call, route="accept", answer=call.answer | {"state": "accepted"})


@breaks(payments.holds_end_once, "it is accepted")
def an_accepted_hold_is_called_expired(copy):
    copy.change(copy.last("accept"), status=409, answer={"error": {"code": "expired"}})


@breaks(reads.incoming_once, "the chain has")
def an_incoming_payment_is_skipped(copy):
    call = copy.last("incoming", lambda it: len(it.answer["payments"]) > 1)
    copy.answer(call, payments=call.answer["payments"][1:])


@breaks(reads.incoming_once, "lines for")
def an_incoming_payment_comes_twice(copy):
    copy.calls += [it for it in copy.calls if it.route == "incoming"]


@breaks(reads.incoming_once, "it missed")
def the_incoming_payments_end_early(copy):
    copy.drop(lambda it: it.route == "incoming")


@breaks(reads.right_statements, "it is {")
def a_balance_is_wrong(copy):
    copy.answer(call := copy.last("account"), balance=f"{int(call.answer['balance']) + 1}")


@breaks(reads.right_statements, "lines for")
def a_statement_leaves_out_an_entry(copy):
    call = copy.last("statement", lambda it: it.answer["entries"])
    copy.answer(call, entries=call.answer["entries"][:-1])


@breaks(reads.right_statements, "its entries differ")
def a_camt_books_a_debit_as_a_credit(copy):
    copy.rewrite("camt.053", "DBIT", "CRDT")


@breaks(service.requests_end, "its last answer was")
def a_payment_never_gets_an_answer(copy):
    copy.change(copy.last("pay", lambda it: it.args.get("insists")), status=504)


@breaks(service.requests_end, "after a rekey")
def a_rekey_ends_all_payments(copy):
    for own in copy.entries.values():
        del own[[it.role for it in own].index(Role.REKEYER) + 1 :]


@breaks(service.stays_up, "it got 400")
def a_sound_request_is_called_malformed(copy):
    copy.change(copy.last("pay"), status=400)


@breaks(service.stays_up, "it exited with")
def a_gateway_that_listens_exits_by_itself(copy):
    copy.change(copy.last("exit"), answer={"status": 1})


@breaks(service.answers_in_time, "no answer for 6.0 s")
def a_sound_gateway_is_slow(copy):
    after_all_faults = max(it.done for it in copy.calls) + 600
    copy.change(copy.last("pay"), sent=after_all_faults, done=after_all_faults + 6)


@breaks(reads.answers_are_current, "was known")
def a_balance_is_old(copy):
    copy.answer(copy.last("account"), height=1)


@breaks(reads.answers_are_current, "was known")
def unpaid_is_proved_only_up_to_an_old_block(copy):
    copy.answer(copy.last("lookup", status=404), unpaid_through=1)


@breaks(reads.answers_are_current, "its end was known")
def a_hold_is_called_open_after_its_end(copy):
    call = copy.last("hold", lambda it: it.answer["state"] != "held")
    copy.change(call, sent=math.inf, answer=call.answer | {"state": "held"})


@pytest.mark.parametrize(("rule", "words", "doctor"), CASES, ids=[c[2].__name__ for c in CASES])
def test_the_rule_fails(proved, rule, words, doctor):
    assert any(words in violation for violation in violations(proved, rule, doctor))


def test_every_rule_has_a_doctored_record():
    assert {rule for rule, _, _ in CASES} == {it for it in RULES if ".gateway_" in it.__module__}
