//! What nodes said of the chain while it grew, against what it came to be.

use std::collections::BTreeMap;

use keyturn_api::{AccountRecord, ErrorCode, ScheduleReport, Supply};
use keyturn_chain::control::view::Stage;
use keyturn_chain::{AccountId, Height};

use crate::faults::record::{Answer, Record, Request};
use crate::sim::judge::{Judge, Verdict, require};

/// No fault here makes a node fail a request, blame an honest one, or entertain a forgery.
pub fn answers_are_sound(record: &Record) -> Verdict {
    use ErrorCode::{Forged, Internal, Malformed, UnknownSender};
    record.exchanges().try_for_each(|exchange| {
        let (answer, code) = (exchange.answer, exchange.answer.error().map(|error| error.code));
        let is_unsound = match exchange.request {
            _ if matches!(answer, Answer::Garbled(_)) || code == Some(Internal) => true,
            Request::SubmitForged(_) => answer.receipt().is_some(),
            Request::Account(_) => code == Some(ErrorCode::NotFound),
            _ => matches!(code, Some(Forged | Malformed | UnknownSender)),
        };
        require!(!is_unsound, Soundness, "{exchange} answered {answer:?}")
    })
}

pub fn tips_are_on_the_chain(record: &Record, judge: &Judge) -> Verdict {
    record.exchanges().try_for_each(|exchange| match exchange.answer {
        Answer::Status(status) => judge.agrees(status.height, status.hash),
        _ => Ok(()),
    })
}

pub fn suites_follow_the_chain(record: &Record, judge: &Judge) -> Verdict {
    for exchange in record.exchanges() {
        let claims = match exchange.answer {
            Answer::Status(status) => vec![(status.height, status.suite)],
            Answer::Schedule(ScheduleReport { eras, governance }) => {
                let locked = governance.pending.iter().filter(|it| it.state == Stage::Locked);
                let locked = locked.map(|it| (it.terms.activation_height, it.terms.suite));
                let starts = eras.iter().map(|era| (era.from_height, era.suite)).chain(locked);
                let mut claims = vec![(governance.height.next(), governance.suite)];
                for (height, suite) in starts {
                    let is_new = height.0 == 0 || judge.committee_at(height.back(1)).suite != suite;
                    require!(is_new, Activation, "{exchange} starts {suite} late, at {height}")?;
                    claims.push((height, suite));
                }
                claims
            }
            _ => continue,
        };
        for (height, suite) in claims {
            let is_right = judge.committee_at(height).suite == suite;
            require!(is_right, Activation, "{exchange} has {suite} at height {height}")?;
        }
    }
    Ok(())
}

/// The judge has held every posting against books of its own.
pub fn balances_add_up(record: &Record, judge: &Judge) -> Verdict {
    let (accounts, supply) = (&record.preface.accounts, record.preface.genesis.accounts.supply);
    let opening = accounts.iter().map(|(keys, sum)| ((AccountId::of(keys), Height(0)), *sum));
    let mut balances: BTreeMap<_, _> = opening.collect();
    for (header, body) in judge.blocks() {
        balances.extend(body.postings.iter().map(|it| ((it.account, header.height), it.balance)));
    }
    record.exchanges().try_for_each(|exchange| match (exchange.request, exchange.answer) {
        (Request::Account(id), Answer::Account(AccountRecord { balance, height, .. })) => {
            let due = balances.range((*id, Height(0))..=(*id, *height)).next_back();
            let is_right = due.is_some_and(|(_, due)| due == balance);
            require!(is_right, Money, "{exchange} gives {id} {balance} at height {height}")
        }
        (_, Answer::Supply(Supply { total, .. })) => {
            require!(*total == supply, Money, "{exchange} gives a supply of {total}")
        }
        _ => Ok(()),
    })
}
