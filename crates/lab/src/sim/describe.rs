//! Short words for the trace.

use keyturn_chain::control::{Request, Word};
use keyturn_chain::{Ballot, Body, Header, Statement};
use keyturn_protocol::{Consensus, Message};

const MAX_LETTERS: usize = 160;

pub fn describe_statement(Statement { height, round, ballot }: &Statement) -> String {
    match ballot {
        Ballot::Propose { block, prepared: None } => format!("{height}/{round} propose {block:.6}"),
        Ballot::Propose { block, prepared: Some(earlier) } => {
            format!("{height}/{round} propose {block:.6} of round {earlier}")
        }
        Ballot::Prepare(block) => format!("{height}/{round} prepare {block:.6}"),
        Ballot::Commit(block) => format!("{height}/{round} commit {block:.6}"),
        Ballot::Skip => format!("{height}/{round} skip"),
    }
}

pub fn describe_block(header: &Header, body: &Body) -> String {
    let Header { height, round, .. } = header;
    let mut words =
        format!("{height}/{round} {:.6}, {} transfers", header.hash(), body.transfers.len());
    for (control, ruling) in &body.controls {
        let request = match &control.request {
            Request::Register(registration) => format!("registers {}", registration.key.scheme),
            Request::Propose(proposal) => format!("proposes to {}", proposal.change.summary()),
            Request::Approve(_) => "approves".to_owned(),
            Request::Claim(..) => "claims granted keys".to_owned(),
            Request::Cancel(_) => "cancels".to_owned(),
            Request::Ready(readiness) => format!("is ready for {}", readiness.activation),
            Request::Notice(notice) => match notice.word {
                Word::Seat { new, .. } => format!("claims its seat for {new}"),
                Word::Accept { .. } => "accepts".to_owned(),
                Word::Decline { .. } => "declines".to_owned(),
            },
        };
        words += &format!("; {} {request} ({ruling:?})", control.validator);
    }
    if header.committee != header.next_committee {
        words += "; hands over";
    }
    words
}

pub fn describe(message: &Message) -> String {
    let Message::Consensus(message) = message else { return shortened(message) };
    match message {
        Consensus::Vote(vote) => {
            format!("{} by {}", describe_statement(&vote.statement), vote.signer)
        }
        Consensus::Proposal(proposal) => {
            let batches = proposal.block.batches.len();
            format!("{}, {batches} batches", describe_statement(&proposal.vote.statement))
        }
        Consensus::Certificate(certificate) => {
            format!("certificate {}", describe_statement(&certificate.statement))
        }
        Consensus::Batch(batch) => {
            format!("batch {:.6} of lane {} at {}", batch.hash(), batch.lane(), batch.height())
        }
        other => shortened(other),
    }
}

fn shortened(value: &impl std::fmt::Debug) -> String {
    format!("{value:?}").chars().take(MAX_LETTERS).collect()
}
