//! The chain that the nodes held in the end, and the evidence that they gave for it.

use std::sync::Arc;

use keyturn_api::{Commit, Encoded};
use keyturn_chain::{Evidence, Height};
use keyturn_crypto::Suite;

use crate::faults::record::{Answer, Exchange, Record, Request};
use crate::sim::judge::{Judge, Verdict, require};

fn commits(record: &Record) -> impl Iterator<Item = (Exchange<'_>, &Commit)> {
    record.exchanges().flat_map(|exchange| {
        let commits = if let Answer::Chain(commits) = exchange.answer { &commits[..] } else { &[] };
        commits.iter().map(move |Encoded(commit)| (exchange, commit))
    })
}

/// Gives the judge every node's copy of every block.
pub fn replay(record: &Record, judge: &mut Judge) -> Verdict {
    for exchange in record.exchanges() {
        if let Request::Submit(Encoded(transfer)) = exchange.request {
            judge.books.authorize(&transfer.order);
        }
    }
    commits(record).try_for_each(|(exchange, Commit { header, body, .. })| {
        let height = header.height;
        require!(body.is_some(), Durability, "{exchange} lacks the body of block {height}")?;
        body.iter().try_for_each(|body| judge.enter(header, &Arc::new(body.clone())))
    })
}

pub fn every_node_holds_it(record: &Record, judge: &Judge) -> Verdict {
    (0..record.preface.genesis.validators.len()).try_for_each(|node| {
        let held = commits(record).filter(|(exchange, _)| exchange.node == node);
        let heights = held.map(|(_, commit)| commit.header.height);
        let is_whole = judge.height() > Height(0) && heights.eq((1..=judge.height().0).map(Height));
        require!(is_whole, Durability, "node {node} does not give the whole chain")
    })
}

pub fn blocks_are_certified(record: &Record, judge: &Judge) -> Verdict {
    for (exchange, Commit { header, evidence, .. }) in commits(record) {
        let (evidence, height) =
            (evidence.as_ref().filter(|it| it.header == *header), header.height);
        require!(evidence.is_some(), Agreement, "{exchange} has no evidence for block {height}")?;
        evidence.into_iter().try_for_each(|evidence| proves(evidence, record, judge))?;
    }
    record.exchanges().try_for_each(|exchange| match exchange.answer {
        Answer::Evidence(Encoded(evidence)) => proves(evidence, record, judge),
        _ => Ok(()),
    })
}

fn proves(evidence: &Evidence, record: &Record, judge: &Judge) -> Verdict {
    let (Evidence { header, via, certificate }, epochs) =
        (evidence, record.preface.genesis.epochs());
    let (height, certified) = (header.height, via.as_ref().map_or(header, |via| &via.descendant));
    judge.agrees(height, header.hash())?;
    let is_tied = epochs.of(certified.height) == epochs.of(height)
        && via.as_ref().is_none_or(|via| via.check(epochs, header).is_ok());
    require!(is_tied, Agreement, "the evidence for block {height} is for another")?;
    judge.check_certificate(certificate, certified.height, certified.hash())
}

pub fn audits_pass(record: &Record, judge: &Judge) -> Verdict {
    (0..record.preface.genesis.validators.len()).try_for_each(|node| {
        let audit = record.exchanges().find(|it| it.node == node && *it.request == Request::Audit);
        match audit.map(|audit| audit.answer) {
            Some(Answer::Audited { blocks, head_hash, failure: None }) => {
                judge.agrees(*blocks, *head_hash)
            }
            other => require!(false, Replay, "the audit of node {node} gives {other:?}"),
        }
    })
}

pub fn both_migrations_activate(_: &Record, judge: &Judge) -> Verdict {
    let heights = (0..=judge.height().0).map(Height);
    let mut suites: Vec<_> = heights.map(|height| judge.committee_at(height).suite).collect();
    suites.dedup();
    let are_all = suites == [Suite::CLASSICAL, Suite::HYBRID, Suite::LATTICE];
    require!(are_all, Activation, "the eras are {suites:?}")
}
