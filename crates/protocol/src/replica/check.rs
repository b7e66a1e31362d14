//! Signature checks, which run away from the replica's thread.

use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{Ballot, Certificate, Height, Rejection, Schedule, Statement, Verified, Vote};
use keyturn_consensus::{Answer, VerifiedAnswer};

use crate::{Block, Input, Peer};

/// What comes with a proposal's signature.
#[derive(Debug)]
pub(super) struct Proposed {
    pub block: Arc<Block>,
    /// When the leader held the block to be due, by this node's clock.
    pub due: Duration,
    pub arrived: Duration,
}

#[derive(Debug)]
pub(super) enum Unchecked {
    Vote(Vote, Option<Proposed>),
    Certificate(Arc<Certificate>),
    Answer(Box<Answer>),
    /// Two conflicting votes of a height that is over.
    Conflict(Box<[Vote; 2]>),
}

#[derive(Debug)]
pub(super) enum Valid {
    Vote(Verified<Vote>, Option<Proposed>),
    Certificate(Verified<Certificate>),
    Answer(VerifiedAnswer),
    Conflict(Box<[Vote; 2]>),
    /// It is not looked at: another certificate on the same statement has just proved valid, or it
    /// is of a committee that has long ended.
    Superfluous,
}

/// A signed message that waits to be verified.
#[derive(Debug)]
pub struct Check {
    pub(super) schedule: Arc<Schedule>,
    /// `None` for what this node signed or stored itself.
    pub(super) from: Option<Peer>,
    pub(super) item: Unchecked,
}

/// The verdict on a [`Check`].
#[derive(Debug)]
pub struct Checked {
    pub(super) from: Option<Peer>,
    pub(super) verdict: Result<Valid, Rejection>,
    /// The height of a vote that came from the vote batcher.
    pub(super) batched_at: Option<Height>,
}

impl Check {
    /// Verifies all of `checks`, the votes among them together.
    pub fn run_all(checks: Vec<Self>) -> Vec<Input> {
        let (mut checks, mut inputs) = (checks.into_iter().peekable(), Vec::new());
        // Each goes by its own schedule, since a later one may start after its height.
        while let Some(schedule) = checks.peek().map(|check| Arc::clone(&check.schedule)) {
            let alike = || checks.next_if(|check| Arc::ptr_eq(&check.schedule, &schedule));
            inputs.extend(Self::run_under(&schedule, std::iter::from_fn(alike)));
        }
        inputs
    }

    fn run_under(schedule: &Schedule, checks: impl Iterator<Item = Self>) -> Vec<Input> {
        let mut checked = Vec::new();
        let (mut votes, mut senders, mut certified) = (Vec::new(), Vec::new(), Vec::new());
        for Self { from, item, .. } in checks {
            let verdict = match item {
                Unchecked::Vote(vote, proposed) => {
                    let Statement { height, ballot, .. } = vote.statement;
                    let batched_at = (!matches!(ballot, Ballot::Propose { .. })).then_some(height);
                    votes.push(vote);
                    senders.push((from, proposed, batched_at));
                    continue;
                }
                Unchecked::Certificate(held) if certified.contains(&held.statement) => {
                    Ok(Valid::Superfluous)
                }
                Unchecked::Certificate(held) => schedule
                    .verify(Arc::unwrap_or_clone(held))
                    .inspect(|valid| certified.push(valid.statement))
                    .map(Valid::Certificate),
                Unchecked::Answer(answer) => answer.verify(schedule).map(Valid::Answer),
                // Nobody is blamed for a forged one, since any relay of the last heights may have brought it.
                Unchecked::Conflict(pair) => {
                    let is_valid = schedule.verify_votes(pair.to_vec()).iter().all(Result::is_ok);
                    Ok(if is_valid { Valid::Conflict(pair) } else { Valid::Superfluous })
                }
            };
            checked.push(Checked { from, verdict, batched_at: None });
        }
        for (verdict, sender) in schedule.verify_votes(votes).into_iter().zip(senders) {
            let (from, proposed, batched_at) = sender;
            let verdict = verdict.map(|vote| Valid::Vote(vote, proposed));
            checked.push(Checked { from, verdict, batched_at });
        }
        // A peer that lags signs under a committee that this node may no longer hold.
        for Checked { verdict, .. } in &mut checked {
            if matches!(verdict, Err(Rejection::BeforeSchedule(_))) {
                *verdict = Ok(Valid::Superfluous);
            }
        }
        checked.into_iter().map(Input::Checked).collect()
    }
}
