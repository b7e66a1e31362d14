"""Each rule must fail on a real record in which one thing is changed."""

from collections.abc import Callable
from dataclasses import replace
from typing import Any

import pytest

from faultcheck.judge import (
    anchors,
    archives,
    chain,
    dates,
    disks,
    handovers,
    inclusion,
    interbank,
    isolation,
    money,
    nodes,
    privacy,
    progress,
    seats,
    version_3,
    version_4,
    version_5,
)
from faultcheck.judge.facts import Facts, parse
from faultcheck.judge.verdicts import RULES, Rule, apply
from faultcheck.record import (
    COMMIT_LIMIT_S,
    REJOIN_LIMIT_S,
    RESUME_LIMIT_S,
    STOP_LIMIT_S,
    TAKEOVER_LIMIT_S,
    Exchange,
    Fault,
    Record,
)
from keyturn.accounts import StatementPage
from keyturn.blocks import Certificate, Evidence
from keyturn.encoding import encode
from keyturn.transfers import Transfer

Doctor = Callable[[Record], Record | Facts]
Choice = Callable[[Exchange], object]

CASES: list[tuple[Rule, str, Doctor]] = []
OTHER_HASH = "ab" * 32


def breaks(rule: Rule, words: str) -> Callable[[Doctor], Doctor]:
    def register(doctor: Doctor) -> Doctor:
        CASES.append((rule, words, doctor))
        return doctor

    return register


def last(record: Record, route: str, choice: Choice = lambda _: True) -> Exchange:
    return next(e for e in reversed(record.exchanges) if e.route == route and e.ok and choice(e))


def changed(record: Record, old: Exchange, **fields: Any) -> Record:
    exchanges = [replace(e, **fields) if e is old else e for e in record.exchanges]
    return replace(record, exchanges=exchanges)


def answering(record: Record, old: Exchange, **fields: Any) -> Record:
    return changed(record, old, answer=old.answer | fields)


def failing(record: Record, old: Exchange, status: int, code: str, **fields: Any) -> Record:
    return changed(record, old, status=status, answer={"error": {"code": code}} | fields)


def without(record: Record, choice: Choice) -> Record:
    return replace(record, exchanges=[e for e in record.exchanges if not choice(e)])


def with_fault(record: Record, kind: str, which: list[int], start: float, end: float) -> Record:
    return replace(record, faults=[*record.faults, Fault(kind, start, start, end, end, which)])


def settled(record: Record) -> Exchange:
    return last(record, "submit", lambda e: e.answer.get("outcome") == "settled")


def recertified(record: Record, change: Callable[[Certificate], Certificate]) -> Record:
    """Changes the certificate of the first hybrid block."""
    height = Facts(record).schedule.eras()[1][0]
    old = last(record, "evidence", lambda e: e.args["height"] == height)
    evidence = parse(Evidence, old.answer["evidence"])
    forged = replace(evidence, certificate=change(evidence.certificate))
    return answering(record, old, evidence=encode(forged).hex())


@breaks(chain.certified, "not a quorum")
def a_short_certificate(r: Record) -> Record:
    return recertified(r, lambda c: replace(c, signers=c.signers[:2]))


@breaks(chain.certified, "not of the suite")
def a_hybrid_certificate_with_one_half(r: Record) -> Record:
    def strip(certificate: Certificate) -> Certificate:
        halves = tuple(replace(s, signatures=s.signatures[:64]) for s in certificate.signers)
        return replace(certificate, signers=halves)

    return recertified(r, strip)


@breaks(chain.one_chain, OTHER_HASH)
def a_fork(r: Record) -> Record:
    return answering(r, last(r, "block"), hash=OTHER_HASH)


@breaks(chain.one_chain, "has no block")
def a_reverted_block(r: Record) -> Record:
    return answering(r, last(r, "status"), height=10**6)


@breaks(chain.needs_quorum, "committed with no quorum")
def commits_while_half_are_paused(r: Record) -> Record:
    return with_fault(r, "pause", [0, 1], *Facts(r).timeline.whole)


@breaks(chain.no_equivocation, "equivocated")
def an_honest_validator_equivocates(r: Record) -> Record:
    twins = {node for fault in r.faults if fault.kind == "twin" for node in fault.nodes}
    found = {"validator": min({0, 1, 2, 3} - twins), "height": 5}
    return answering(r, last(r, "equivocations"), equivocations=[found])


@breaks(money.never_lost, "has no block")
def an_acknowledged_block_is_lost(r: Record) -> Record:
    height = settled(r).answer["height"]
    return without(r, lambda e: e.route == "evidence" and e.args["height"] >= height)


@breaks(money.never_lost, "another payment")
def the_receipt_of_another_payment(r: Record) -> Record:
    old = settled(r)
    sender = old.answer["sender"]
    other = last(r, "submit", lambda e: e.answer.get("sender", sender) != sender)
    return answering(r, old, **other.answer)


@breaks(money.never_lost, "its receipt says")
def a_settled_payment_is_called_rejected(r: Record) -> Record:
    return answering(r, settled(r), outcome="rejected")


@breaks(money.at_most_once, "2 outcomes")
def a_payment_commits_twice(r: Record) -> Facts:
    """Changes the proved ledger, since no record can be doctored to prove this."""
    facts = Facts(r)
    sender, entry = facts.payments[-1]
    facts.ledger[sender].append(replace(entry, height=entry.height + 1))
    del facts.payments
    return facts


@breaks(money.only_genuine, "never sent with a signature")
def an_unsigned_transfer_commits(r: Record) -> Record:
    def unsigned(text: str) -> str:
        return encode(replace(parse(Transfer, text), signatures=b"")).hex()

    sends = [e for e in r.exchanges if e.route == "submit" and "transfer" in e.args]
    rest = [e for e in r.exchanges if e.route != "submit"]
    forged = [replace(e, args={"transfer": unsigned(e.args["transfer"])}) for e in sends]
    return replace(r, exchanges=rest + forged)


@breaks(money.true_refusals, "called expired, but committed")
def an_expired_transfer_commits(r: Record) -> Record:
    def own_receipt(e: Exchange) -> bool:
        sent = e.args.get("transfer")
        return bool(sent) and e.answer["id"] == parse(Transfer, str(sent)).order.id.hex()

    return failing(r, last(r, "submit", own_receipt), 400, "expired")


@breaks(money.true_refusals, "there is no conflict")
def a_payment_conflicts_with_itself(r: Record) -> Record:
    return failing(r, settled(r), 409, "conflict", first=settled(r).answer)


@breaks(money.true_refusals, "unknown_sender")
def an_empty_disk_denies_an_account(r: Record) -> Record:
    return failing(r, settled(r), 400, "unknown_sender")


@breaks(money.right_outcomes, "not those of the replay")
def a_receiver_is_not_credited(r: Record) -> Facts:
    facts = Facts(r)
    entries = next(iter(facts.ledger.values()))
    entries.remove(next(entry for entry in entries[1:] if entry.change > 0))
    return facts


@breaks(money.right_outcomes, "the supply changed")
def money_appears(r: Record) -> Record:
    return answering(r, last(r, "supply"), total=str(r.genesis.accounts.supply + 1))


@breaks(money.right_balances, "it is ")
def a_wrong_balance(r: Record) -> Record:
    old = last(r, "account")
    return answering(r, old, balance=str(int(old.answer["balance"]) + 1))


@breaks(money.whole_statements, "do not give the account's hash")
def a_statement_leaves_out_an_entry(r: Record) -> Record:
    old = last(r, "statement", lambda e: not e.closing and e.answer["entries"])
    page = parse(StatementPage, old.answer["page"])
    return answering(r, old, page=encode(replace(page, entries=page.entries[:-1])).hex())


@breaks(money.right_lookups, "another transfer")
def a_lookup_finds_another_transfer(r: Record) -> Record:
    return changed(r, last(r, "transfer"), args={"id": OTHER_HASH})


@breaks(chain.audits_agree, OTHER_HASH)
def an_audit_ends_on_another_chain(r: Record) -> Record:
    return answering(r, last(r, "audit"), head_hash=OTHER_HASH)


@breaks(chain.audits_agree, "the audit failed")
def an_audit_fails(r: Record) -> Record:
    return answering(r, last(r, "audit"), ok=False)


@breaks(chain.one_schedule, "ed25519 at height")
def a_node_keeps_the_old_suite(r: Record) -> Record:
    return answering(r, last(r, "status"), suite="ed25519")


def locking(record: Record, old: Exchange, activation: int) -> Record:
    pending = {
        "state": "locked",
        "suite": "ml-dsa-65",
        "version": 3,
        "action": "change the suite to ml-dsa-65",
        "activation_height": activation,
    }
    return answering(record, old, pending=pending)


@breaks(chain.activates_as_locked, "it locked")
def a_late_activation(r: Record) -> Record:
    return locking(r, last(r, "schedule"), Facts(r).schedule.eras()[2][0] - 1)


@breaks(chain.waits_for_keys, "it locked in")
def a_lock_with_too_few_keys(r: Record) -> Record:
    [fault] = Facts(r).timeline.of_kind("unready")
    return locking(r, last(r, "schedule", lambda e: e.done < fault.sure_until), 10)


@breaks(progress.keeps_committing, "no block for")
def a_halt(r: Record) -> Record:
    old = last(r, "status", lambda e: not e.closing)
    unwatched = without(r, lambda e: e.closing)
    return changed(unwatched, old, done=old.done + COMMIT_LIMIT_S + 1)


@breaks(progress.payments_end, "never acknowledged")
def a_payment_hangs(r: Record) -> Record:
    silent = [replace(e, status=0, answer=None) if e.route == "submit" else e for e in r.exchanges]
    return replace(r, exchanges=silent)


@breaks(progress.nodes_rejoin, "did not vote")
def a_node_never_votes_again(r: Record) -> Record:
    return without(
        r, lambda e: e.route == "status" and e.node == 2 and e.answer and e.answer["voting"]
    )


@breaks(nodes.catches_up_first, "it answers as of 1,")
def an_old_disk_answers_at_once(r: Record) -> Record:
    return answering(r, last(r, "account"), height=1)


@breaks(nodes.never_goes_back, "but had reported")
def a_node_denies_a_block_that_it_had(r: Record) -> Record:
    return failing(r, last(r, "evidence", lambda e: e.args["height"] == 1), 404, "not_found")


@breaks(nodes.answers_are_current, "was known")
def a_balance_lacks_the_newest_block(r: Record) -> Record:
    read = last(r, "account")
    return answering(r, read, height=Facts(r).known.at(read.sent) - 1)


@breaks(nodes.missing_key, "never said")
def a_node_votes_on_with_no_key(r: Record) -> Record:
    return with_fault(r, "missing_key", [0], *Facts(r).timeline.calm()[-1])


@breaks(nodes.honest_readiness, "it is ready after")
def ready_in_a_stall(r: Record) -> Record:
    status = last(r, "status")
    later = {"sent": status.done + 10, "done": status.done + 10}
    added = [replace(status, route="ready", **later), replace(status, **later)]
    return replace(r, exchanges=r.exchanges + added)


@breaks(nodes.stays_up, "nobody stopped it")
def a_node_exits(r: Record) -> Record:
    return changed(r, last(r, "status"), status=0, answer=None, failure="refused")


@breaks(nodes.stays_up, "it answered 500")
def an_internal_error(r: Record) -> Record:
    return failing(r, last(r, "block"), 500, "internal")


@breaks(disks.outlasts_power_loss, "has no block")
def a_power_cut_loses_an_acknowledged_block(r: Record) -> Record:
    cut = settled(r).done + 1
    return with_fault(an_acknowledged_block_is_lost(r), "power_loss", [0, 1, 2, 3], cut, cut)


@breaks(disks.record_is_whole, "its record is lost")
def a_crash_loses_a_vote(r: Record) -> Record:
    return answering(r, last(r, "metrics"), record_lost=1)


@breaks(disks.record_is_whole, "its record is lost")
def a_crash_beside_a_signer_loses_a_vote(r: Record) -> Record:
    trial = last(r, "unstored")
    leaving = min(f.start for f in r.faults if f.kind == "stop" and f.start > trial.done)
    return answering(r, last(r, "metrics", lambda e: trial.sent < e.done < leaving), record_lost=1)


@breaks(disks.held_back, "it said")
def lost_records_vote_unasked(r: Record) -> Record:
    return with_fault(r, "held_back", [0, 1], *Facts(r).timeline.calm()[-1])


@breaks(disks.held_back, "resumed unasked")
def one_resumes_with_a_lost_record(r: Record) -> Record:
    [fault] = Facts(r).timeline.of_kind("held_back")
    old = last(r, "status", lambda e: e.node == fault.nodes[0] and e.sent < fault.sure_until)
    return answering(r, old, voting=True, record_lost=True)


@breaks(disks.exits_with_cause, "its status is 101")
def a_stop_panics(r: Record) -> Record:
    return answering(r, last(r, "exit"), status=101)


@breaks(disks.exits_with_cause, "it said")
def a_full_disk_is_not_named(r: Record) -> Record:
    answer = {"status": 1, "log": "error"}
    return changed(r, last(r, "exit"), args={"cause": "full_disk"}, answer=answer)


@breaks(chain.rotates, "did not change")
def a_rotation_is_dropped(r: Record) -> Record:
    end = Facts(r).timeline.whole[1]
    return with_fault(r, "rotation", [0], end, end)


@breaks(money.pays_once, "it left")
def a_row_is_paid_twice(r: Record) -> Record:
    old = last(r, "pay")
    return changed(r, old, args=old.args | {"rest": old.args["rest"] + 1})


@breaks(chain.refuses_forgeries, "its verdict is")
def an_audit_passes_half_a_seal(r: Record) -> Record:
    return answering(r, last(r, "forgery", lambda e: e.args["forgery"] == "stripped"), ok=True)


@breaks(chain.audits_agree, "the audit failed")
def a_node_that_keeps_all_lacks_a_body(r: Record) -> Record:
    old = last(r, "audit", lambda e: e.args["depth"] == "transfers")
    return answering(r, old, ok=False, problem="missing")


@breaks(disks.prunes, "pruned nothing")
def a_node_does_not_prune(r: Record) -> Record:
    old = last(r, "audit")
    return changed(r, old, args=old.args | {"prunes": True})


def pruning(r: Record, node: int, headers: int = 1) -> Record:
    """The node is set to prune, and has done so by its last status."""
    audit = last(r, "audit", lambda e: e.node == node)
    status = last(r, "status", lambda e: e.node == node)
    r = changed(r, audit, args=audit.args | {"prunes": True})
    earliest = status.answer["earliest"] | {"bodies": 2, "headers": headers}
    return answering(r, status, earliest=earliest)


def header_gone_after(r: Record, kind: str, earliest_headers: list[int]) -> Record:
    """After the run a pruning node has the fault, gives these statuses, and refuses header 1."""
    node, end = last(r, "audit").node, max(e.done for e in r.exchanges) + REJOIN_LIMIT_S
    r = with_fault(pruning(r, node), kind, [node], end + 1, end + 2)
    status = last(r, "status", lambda e: e.node == node)
    said = [status.answer["earliest"] | {"headers": first} for first in earliest_headers]
    added = [replace(status, answer=status.answer | {"earliest": earliest}) for earliest in said]
    added += [replace(last(r, "evidence"), node=node, status=410, args={"height": 1}), status]
    timed = [replace(e, sent=end + at, done=end + at) for at, e in enumerate(added, 3)]
    return replace(r, exchanges=r.exchanges + timed)


def test_a_wiped_node_may_refuse_a_header_that_it_says_it_lacks(record: Record) -> None:
    assert not apply(disks.prunes, Facts(header_gone_after(record, "wiped_data", [9]))).violations


@breaks(disks.prunes, "pruned a header")
def a_header_is_gone_that_a_wiped_node_had_got_back(r: Record) -> Record:
    return header_gone_after(r, "wiped_data", [9, 1])


@breaks(disks.prunes, "pruned a header")
def a_wiped_node_never_says_that_it_lacks_a_header(r: Record) -> Record:
    return header_gone_after(r, "wiped_data", [])


@breaks(disks.prunes, "pruned a header")
def a_torn_disk_loses_a_header(r: Record) -> Record:
    return header_gone_after(r, "torn_disk", [9])


@breaks(disks.prunes, "lacks headers at the end")
def a_pruning_node_ends_without_its_first_header(r: Record) -> Record:
    return pruning(r, last(r, "audit").node, headers=2)


@breaks(progress.resumes_in_time, "three blocks took")
def a_slow_return(r: Record) -> Record:
    old = last(r, "status", lambda e: not e.closing)
    late = changed(without(r, lambda e: e.closing), old, done=old.done + RESUME_LIMIT_S + 2)
    return with_fault(late, "pause", [0, 1], old.done, old.done + 1)


@breaks(progress.stops_in_time, "it took")
def a_slow_stop(r: Record) -> Record:
    old = last(r, "exit")
    return changed(r, old, done=old.sent + STOP_LIMIT_S + 1)


@breaks(money.true_refusals, "met only `busy`")
def a_busy_node_takes_a_transfer(r: Record) -> Record:
    busy = {"status": 429, "answer": {"error": {"code": "busy"}}}
    return replace(
        r, exchanges=[replace(e, **busy) if e.route == "submit" else e for e in r.exchanges]
    )


@breaks(money.never_lost, "'amount'")
def an_answer_names_another_amount_than_its_receipt(r: Record) -> Record:
    return answering(r, settled(r), amount="0")


@breaks(nodes.stays_up, "no result")
def a_member_of_a_bulk_gets_no_result(r: Record) -> Record:
    old = last(r, "submit", lambda e: len(e.answer.get("results", ())) > 1)
    return answering(r, old, results=old.answer["results"][:-1])


def alone_for_good(r: Record) -> Record:
    """Says that node 0 was cut off all along."""
    start, end = Facts(r).timeline.whole
    cut = Fault("partition", start, start, end, end, sides=[[0], [1, 2, 3]])
    return replace(r, faults=[cut])


@breaks(isolation.says_it_is_cut_off, "account")
def a_cut_off_node_shows_a_balance(r: Record) -> Record:
    return alone_for_good(r)


@breaks(isolation.hands_back_in_time, "it kept the transfer")
def a_cut_off_node_keeps_a_transfer(r: Record) -> Record:
    old = last(r, "submit", lambda e: e.node == 0)
    silent = changed(r, old, sent=old.done - 60, status=0, answer=None, failure="timeout")
    return alone_for_good(silent)


@breaks(isolation.clients_go_around, "it then showed")
def the_client_shows_a_cut_off_nodes_balance(r: Record) -> Record:
    return answering(r, last(r, "failover"), shown={"height": 1})


@breaks(disks.mends_old_bodies, "the audit failed")
def a_damaged_body_stays_damaged(r: Record) -> Record:
    return answering(r, last(r, "mending"), ok=False)


@breaks(version_3.bulks_start_with_it, "it refused a bulk")
def a_node_refuses_bulks_in_version_3(r: Record) -> Record:
    def is_bulk(e: Exchange) -> bool:
        return len(e.args.get("transfers", ())) == 1

    return failing(r, last(r, "submit", is_bulk), 400, "needs_version3")


@breaks(version_3.freeze_holds, "it committed at height")
def a_frozen_account_pays(r: Record) -> Record:
    return answering(r, last(r, "classical", lambda e: e.args["rule"] == "frozen"), height=1)


@breaks(version_3.freeze_holds, "it was called frozen")
def an_account_stays_frozen(r: Record) -> Record:
    return failing(r, settled(r), 400, "frozen")


@breaks(version_3.window_closes, "it has keys")
def a_laggard_keeps_its_old_keys(r: Record) -> Record:
    old = last(r, "late_key")
    return changed(r, old, args=old.args | {"closes": old.args["closes"] - 1})


@breaks(chain.standby_takes_over, "lacks its vote")
def a_standby_never_signs(r: Record) -> Record:
    old = last(r, "takeover")
    signers = {s.signer for s in parse(Evidence, old.answer["evidence"]).certificate.signers}
    return changed(r, old, node=min({0, 1, 2, 3} - signers))


@breaks(anchors.forger_misleads_nobody, "it followed the forger")
def a_wiped_node_forgets_its_anchor(r: Record) -> Record:
    return answering(r, tempted_node(r), height=7)


@breaks(anchors.forger_misleads_nobody, "it believed the forger")
def a_client_forgets_its_anchor(r: Record) -> Record:
    old = last(r, "tempted", lambda e: e.args.get("anchor") == "none")
    return changed(r, old, args=old.args | {"anchor": "remembered"})


@breaks(anchors.forger_misleads_nobody, OTHER_HASH)
def a_client_prefers_the_forger(r: Record) -> Record:
    return answering(r, last(r, "tempted", lambda e: e.args.get("alone") is False), hash=OTHER_HASH)


@breaks(version_3.owner_returns, "the thief's rekey")
def a_thief_rekeys_a_frozen_account(r: Record) -> Record:
    old = last(r, "grant")
    return answering(r, old, **{"thief's rekey": old.answer["claim"]})


@breaks(money.follows_once, "are not")
def an_incoming_payment_is_written_twice(r: Record) -> Record:
    old = last(r, "follow")
    return answering(r, old, written=old.answer["written"] + old.answer["written"][-1:])


def tempted_node(r: Record) -> Exchange:
    return last(r, "tempted", lambda e: e.args["who"] == "node")


@breaks(anchors.forger_misleads_nobody, "did not cut it off")
def the_wiped_node_is_not_cut_off(r: Record) -> Record:
    return replace(r, faults=[fault for fault in r.faults if fault.kind != "partition"])


@breaks(anchors.forger_misleads_nobody, "did not cut it off")
def the_wiped_node_meets_a_true_peer(r: Record) -> Record:
    return answering(r, tempted_node(r), **last(r, "status").answer)


@breaks(anchors.forger_misleads_nobody, "never met the forger")
def the_wiped_node_meets_nobody(r: Record) -> Record:
    return changed(r, tempted_node(r), args={"who": "node", "links": 0})


@breaks(version_4.holders_sign_together, "paid without its holders")
def one_holder_pays_alone(r: Record) -> Record:
    def halved(e: Exchange) -> Exchange:
        transfer = parse(Transfer, e.args["transfer"])
        half = replace(transfer, signatures=transfer.signatures[: len(transfer.signatures) // 2])
        return replace(e, args={"transfer": encode(half).hex()})

    return replace(r, exchanges=[halved(e) if "transfer" in e.args else e for e in r.exchanges])


@breaks(version_4.holders_sign_together, "its holders were refused")
def two_true_holders_are_refused(r: Record) -> Record:
    joint = {account.hex() for account, owner in r.accounts.items() if owner.threshold > 1}
    facts = Facts(r)
    sends = (s for s in facts.sends if s.result.get("sender") in joint)
    return failing(r, next(s for s in sends if s.transfer in facts.genuine).exchange, 400, "forged")


@breaks(version_4.backup_pays_nothing_again, "did not find the first payment")
def a_backup_pays_again(r: Record) -> Record:
    return answering(r, last(r, "restored"), again={"id": OTHER_HASH})


@breaks(version_4.treasury_pays_once, "the one holder's file")
def one_holders_draft_is_paid(r: Record) -> Record:
    return answering(r, last(r, "treasury"), **{"one holder's file": {"unpaid": []}})


@breaks(version_4.treasury_pays_once, "the voided draft")
def a_voided_draft_is_paid(r: Record) -> Record:
    return answering(r, last(r, "treasury"), **{"voided draft": {"unpaid": []}})


@breaks(version_4.treasury_pays_once, "it left")
def a_treasury_pays_a_row_twice(r: Record) -> Record:
    old = last(r, "treasury")
    return changed(r, old, args=old.args | {"rest": old.args["rest"] + 1})


def saying(r: Record, **fields: Any) -> Record:
    """Changes every status."""
    told = (
        replace(e, answer=e.answer | fields) if e.route == "status" and e.ok else e
        for e in r.exchanges
    )
    return replace(r, exchanges=list(told))


@breaks(archives.votes_without_its_store, "it did not vote on")
def a_failed_store_stops_the_votes(r: Record) -> Record:
    return saying(r, voting=False)


@breaks(archives.votes_without_its_store, "it named no trouble")
def a_failed_store_goes_unreported(r: Record) -> Record:
    return saying(r, archive_trouble=None)


@breaks(archives.prunes_only_what_is_stored, "the store lacked")
def a_node_trusts_a_write_that_was_not_kept(r: Record) -> Record:
    old = last(r, "store")
    fifth = f"parts/{6 * Facts(r).genesis.epoch_blocks - 1:012}"
    kept = [c for c in old.answer["changes"] if not (fifth in c[2] and c[2].endswith(".bodies"))]
    return answering(r, old, changes=kept)


@breaks(archives.prunes_only_what_is_stored, "the store lacked")
def a_node_prunes_what_it_has_not_uploaded(r: Record) -> Record:
    fault = Facts(r).timeline.of_kind("failed_store")[0]
    old = last(r, "status", lambda e: e.node in fault.nodes and e.done < fault.sure_until)
    return answering(r, old, earliest={"local_bodies": old.answer["height"] + 20})


@breaks(archives.prunes_only_what_is_stored, "tried to delete")
def a_node_deletes_an_object(r: Record) -> Record:
    old = last(r, "store")
    return answering(r, old, changes=[*old.answer["changes"], [old.sent, "deleted", "main/index"]])


@breaks(archives.history_outlasts_the_store, "the audit failed")
def a_lost_object_stays_lost(r: Record) -> Record:
    old = last(r, "store")
    return answering(r, old, audit=old.answer["audit"] | {"ok": False})


@breaks(archives.history_outlasts_the_store, "no old receipt")
def an_archived_receipt_is_gone(r: Record) -> Record:
    return failing(r, last(r, "transfer", lambda e: e.closing), 410, "pruned")


@breaks(disks.unstored_votes_cost_nothing, "were held back")
def a_power_cut_with_signers_needs_operators(r: Record) -> Record:
    return answering(r, last(r, "unstored"), held_back=[0, 1])


@breaks(progress.takes_over_in_time, "it took")
def a_slow_takeover(r: Record) -> Record:
    return answering(r, last(r, "takeover"), took_s=TAKEOVER_LIMIT_S + 1)


@breaks(inclusion.accepted_is_included, "it waited")
def accepted_payments_are_passed_over(r: Record) -> Facts:
    facts = Facts(r)
    for held, entry in facts.by_reference.items():
        facts.by_reference[held] = replace(entry, height=entry.height + inclusion.LIMIT_BLOCKS + 1)
    return facts


@breaks(progress.archives_in_time, "it took")
def a_slow_archive(r: Record) -> Record:
    wait = last(r, "archived")
    return changed(r, wait, done=wait.sent + REJOIN_LIMIT_S + 1)


@pytest.mark.parametrize(("rule", "words", "doctor"), CASES, ids=[c[2].__name__ for c in CASES])
def test_the_rule_fails(record: Record, rule: Rule, words: str, doctor: Doctor) -> None:
    doctored = doctor(record)
    facts = doctored if isinstance(doctored, Facts) else Facts(doctored)
    assert any(words in violation for violation in apply(rule, facts).violations)


@pytest.mark.parametrize(
    ("kind", "has_gap", "is_excused"),
    [("failed_disk", True, True), ("failed_disk", False, False), ("pause", True, False)],
)
def test_only_a_gap_on_a_failed_disk_is_no_pruning(
    record: Record, kind: str, has_gap: bool, is_excused: bool
) -> None:
    pruning = a_node_prunes_what_it_has_not_uploaded(record)
    status = last(pruning, "status", lambda e: "headers" not in e.answer["earliest"])
    height = status.answer["earliest"]["local_bodies"] - 1
    gaps = [{"kind": "bodies", "from": height, "to": height}] * has_gap
    doctored = answering(pruning, status, history_gaps=gaps)
    doctored = with_fault(doctored, kind, [status.node], status.sent, status.done)
    assert (
        bool(apply(archives.prunes_only_what_is_stored, Facts(doctored)).violations) != is_excused
    )


def test_every_rule_has_a_doctored_record() -> None:
    """Those of version 5 have theirs in `test_short_run.py`, and those of banks in two more files."""
    later = {module.__name__ for module in (dates, handovers, interbank, privacy, seats, version_5)}
    later |= {it.__module__ for it in RULES if ".gateway_" in it.__module__}
    assert {rule for rule, _, _ in CASES} == {it for it in RULES if it.__module__ not in later}
