//! A short fault run on real processes, and doctored copies of its record, which must not pass.

use std::sync::LazyLock;

use keyturn_api::{Commit, Encoded, ErrorCode, TransferRecord, TransferResult};
use keyturn_chain::{Body, Certificate, Height, Outcome, Reason};
use keyturn_crypto::{Hash, Suite};
use keyturn_lab::faults::check;
use keyturn_lab::faults::record::{Answer, Entry, Event, Record, Request};
use keyturn_lab::sim::{Finding, Promise};
use serde_json::Value;

use crate::lab;

/// The run's report, and its record.
static RUN: LazyLock<(Value, Record)> = LazyLock::new(|| {
    let file = tempfile::NamedTempFile::new().unwrap();
    let path = file.path().display();
    let report =
        lab(&format!("faults --validators 4 --seconds 20 --rate 20 --seed 1 --record {path}"));
    assert_eq!(lab(&format!("faults --check {path}")), report);
    (report, Record::read(file.path()).unwrap())
});

#[test]
fn every_promise_holds_through_both_migrations_and_every_kind_of_fault() {
    let report = &RUN.0;
    let count = |field: &str| report[field].as_object().unwrap().len();
    assert_eq!((count("harms"), count("outages")), (9, 2), "{report}");
    assert_eq!(report["eras"].as_array().unwrap().len(), 3);
    assert!(report["acknowledged"].as_u64() > Some(0) && report["ok"] == true);
}

#[track_caller]
fn assert_breaks(promise: Promise, words: &str, doctor: impl FnOnce(&mut Record)) {
    let mut record = RUN.1.clone();
    doctor(&mut record);
    let findings = check(&record).unwrap();
    let fits = |it: &Finding| matches!(it, Finding::Violation(p, why) if *p == promise && why.contains(words));
    assert!(findings.iter().any(fits), "no {promise} with {words:?} in {findings:?}");
}

fn exchanges(record: &mut Record) -> impl DoubleEndedIterator<Item = (&mut Request, &mut Answer)> {
    record.entries.iter_mut().filter_map(|entry| match &mut entry.event {
        Event::Exchange { request, answer, .. } => Some((request, &mut **answer)),
        _ => None,
    })
}

/// What `$pattern` binds in the last exchange that it fits.
macro_rules! last {
    ($record:expr, $pattern:pat $(if $guard:expr)? => $part:expr) => {
        exchanges($record).rev().find_map(|exchange| match exchange {
            $pattern $(if $guard)? => Some($part),
            _ => None,
        }).unwrap()
    };
}

fn chains(record: &mut Record) -> impl Iterator<Item = &mut Vec<Encoded<Commit>>> {
    exchanges(record).filter_map(|(_, answer)| match answer {
        Answer::Chain(commits) => Some(commits),
        _ => None,
    })
}

/// The first body with a transfer, in the chain that the checker replays.
fn first_body(record: &mut Record) -> &mut Body {
    let mut bodies = chains(record).next().unwrap().iter_mut().flat_map(|it| &mut it.0.body);
    bodies.find(|body| !body.transfers.is_empty()).unwrap()
}

fn last_certificate(record: &mut Record) -> &mut Certificate {
    last!(record, (_, Answer::Evidence(Encoded(evidence))) => &mut evidence.certificate)
}

fn last_receipt(record: &mut Record) -> &mut TransferRecord {
    last!(record, (_, Answer::Submitted(TransferResult::Committed(told))) => told)
}

/// Adds an exchange of node 0 after all others.
fn append(record: &mut Record, request: Request, answer: Answer) {
    let at_ms = record.entries.last().unwrap().ended_ms + 1;
    let event = Event::Exchange { node: 0, request, answer: answer.into() };
    record.entries.push(Entry { began_ms: at_ms, ended_ms: at_ms, event });
}

fn refusal(code: ErrorCode) -> Answer {
    Answer::Refused(code.because("doctored"))
}

#[test]
fn a_block_that_one_node_showed_or_holds_and_the_others_do_not_breaks_p1() {
    assert_breaks(Promise::Agreement, "is both", |record| {
        last!(record, (_, Answer::Status(status)) => status).hash = Hash([7; 32]);
    });
    assert_breaks(Promise::Agreement, "is both", |record| {
        chains(record).last().unwrap()[5].0.header.time_ms += 1;
    });
}

#[test]
fn a_short_spoilt_or_missing_certificate_breaks_p1() {
    assert_breaks(Promise::Agreement, "by weight", |it| last_certificate(it).signers.truncate(2));
    assert_breaks(Promise::Agreement, "not its one signature", |record| {
        last_certificate(record).signers[0].1.0.truncate(64);
    });
    assert_breaks(Promise::Agreement, "no evidence", |record| {
        chains(record).last().unwrap()[5].0.evidence = None;
    });
}

#[test]
fn an_acknowledgement_that_the_chain_does_not_bear_out_breaks_p2() {
    assert_breaks(Promise::Durability, "acknowledged", |record| {
        last_receipt(record).receipt.0.header.height = Height(1 << 40);
    });
    assert_breaks(Promise::Durability, "acknowledged", |record| {
        last_receipt(record).summary.reason = Some(Reason::ZeroAmount);
    });
}

#[test]
fn a_node_that_has_lost_a_block_or_denies_a_transfer_breaks_p2() {
    assert_breaks(Promise::Durability, "whole chain", |record| {
        chains(record).last().unwrap().remove(5);
    });
    assert_breaks(Promise::Durability, "denies", |record| {
        let id = first_body(record).transfers[0].0.order.id();
        append(record, Request::Lookup(id), refusal(ErrorCode::NotFound));
    });
}

#[test]
fn a_block_that_a_replay_or_an_audit_refuses_breaks_p3() {
    assert_breaks(Promise::Replay, "a replay refuses", |record| {
        first_body(record).transfers[0].0.signatures.0[0] ^= 1;
    });
    assert_breaks(Promise::Replay, "the audit", |record| {
        *last!(record, (_, Answer::Audited { failure, .. }) => failure) = Some("doctored".into());
    });
}

#[test]
fn a_node_that_stays_on_a_suite_or_switches_late_breaks_p4() {
    assert_breaks(Promise::Activation, "has ed25519 at", |record| {
        last!(record, (_, Answer::Status(it)) if it.suite == Suite::HYBRID => it).suite =
            Suite::CLASSICAL;
    });
    assert_breaks(Promise::Activation, "late", |record| {
        last!(record, (_, Answer::Schedule(it)) if it.eras.len() > 1 => it).eras[1]
            .from_height
            .0 += 1;
    });
    assert_breaks(Promise::Activation, "the eras are", |record| {
        chains(record).for_each(|chain| chain.truncate(9));
    });
}

#[test]
fn a_halt_breaks_p5_unless_there_was_no_quorum() {
    let delay_from = |record: &mut Record, place: usize| {
        for entry in &mut record.entries[place..] {
            entry.began_ms += if matches!(entry.event, Event::Outage(_)) { 0 } else { 31_000 };
            entry.ended_ms += 31_000;
        }
    };
    let outage = RUN.1.entries.iter().position(|it| matches!(it.event, Event::Outage(_))).unwrap();
    assert_breaks(Promise::Progress, "committed nothing", |record| {
        record.entries.retain(|entry| !matches!(entry.event, Event::Outage(_)));
        delay_from(record, outage);
    });
    let mut excused = RUN.1.clone();
    delay_from(&mut excused, outage);
    assert_eq!(check(&excused).unwrap(), []);
}

#[test]
fn a_payment_with_no_outcome_or_a_run_with_no_end_breaks_p5() {
    assert_breaks(Promise::Progress, "never got an outcome", |record| {
        let mut transfer = last_receipt(record).receipt.0.transfer.clone();
        transfer.order.reference.0[0] ^= 1;
        append(record, Request::Submit(Encoded(transfer)), refusal(ErrorCode::Undecided));
    });
    assert_breaks(Promise::Progress, "stops before", |record| record.entries.truncate(100));
    assert_breaks(Promise::Progress, "broke off", |record| {
        record.entries.last_mut().unwrap().event = Event::Aborted("doctored".into());
    });
}

#[test]
fn a_second_outcome_a_false_refusal_or_anothers_receipt_breaks_exactly_once() {
    assert_breaks(Promise::ExactlyOnce, "and again", |record| {
        let body = first_body(record);
        body.transfers.push(body.transfers[0].clone());
    });
    assert_breaks(Promise::ExactlyOnce, "expired", |record| {
        let transfer = last_receipt(record).receipt.0.transfer.clone();
        append(record, Request::Submit(Encoded(transfer)), refusal(ErrorCode::Expired));
    });
    assert_breaks(Promise::ExactlyOnce, "busy", |record| {
        let sent = Request::Submit(Encoded(last_receipt(record).receipt.0.transfer.clone()));
        let attempts = exchanges(record).filter(|(request, _)| **request == sent);
        attempts.for_each(|(_, answer)| *answer = refusal(ErrorCode::Busy));
    });
    assert_breaks(Promise::ExactlyOnce, "another payment", |record| {
        let told = last_receipt(record).clone();
        let mut transfer = told.receipt.0.transfer.clone();
        transfer.order.reference.0[0] ^= 1;
        let answer = Answer::Submitted(TransferResult::Committed(told.into()));
        append(record, Request::Submit(Encoded(transfer)), answer);
    });
}

#[test]
fn a_wrong_balance_supply_or_outcome_breaks_the_books() {
    assert_breaks(Promise::Money, "at height", |record| {
        last!(record, (_, Answer::Account(account)) => account).balance.0 += 1;
    });
    assert_breaks(Promise::Money, "supply", |record| {
        last!(record, (_, Answer::Supply(supply)) => supply).total.0 += 1;
    });
    assert_breaks(Promise::Money, "Rejected", |record| {
        first_body(record).transfers[0].1 = Outcome::Rejected(Reason::InsufficientFunds);
    });
    assert_breaks(Promise::Money, "forged", |record| {
        first_body(record).transfers[0].0.order.reference.0[0] ^= 1;
    });
}

#[test]
fn a_restarted_node_that_votes_from_the_past_is_caught() {
    assert_breaks(Promise::Restarts, "serves height 1,", |record| {
        let mut status = last!(record, (_, Answer::Status(it)) if it.voting => it.clone());
        status.height = Height(1);
        let restart = Event::Restarted { node: 0 };
        record.entries.push(Entry { event: restart, ..record.entries.last().unwrap().clone() });
        append(record, Request::Status, Answer::Status(status));
    });
}

#[test]
fn an_internal_error_is_caught() {
    assert_breaks(Promise::Soundness, "Internal", |record| {
        append(record, Request::Status, refusal(ErrorCode::Internal));
    });
}
