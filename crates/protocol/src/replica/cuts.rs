//! When, within a height, this node's lane spreads its excess and sends its batch.

use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::ValidatorId;
use keyturn_ledger::{Batch, Bundle};

use super::Context;
use super::rounds::Rounds;
use crate::{Consensus, To};

/// How long before it is needed a message should arrive. It covers the nodes' differing due times.
const MARGIN: Duration = Duration::from_millis(20);
/// Lanes this close can still take a share of what came in just before the cut.
const NEAR: Duration = Duration::from_millis(5);

/// How long before the due time a lane sends its batch, so that it gets to the leader just in time.
pub fn lead(one_way: Duration, block: Duration) -> Duration {
    (one_way + MARGIN).min(block / 2)
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Cuts {
    SpreadFar,
    SpreadNear,
    Cut,
    /// What a peer forwarded just too late for the batch still gets one of its own.
    Straggler,
    Done,
}

impl Cuts {
    pub fn act(&mut self, lane: ValidatorId, rounds: &Rounds, cx: &mut Context) {
        let cut_at = cx.pace.due.saturating_sub(cx.lead);
        for (stage, reach, next) in [
            (Self::SpreadFar, cx.lead.saturating_sub(MARGIN) + NEAR, Self::SpreadNear),
            (Self::SpreadNear, NEAR, Self::Cut),
        ] {
            if *self == stage && cx.fx.reached(cut_at.saturating_sub(reach + MARGIN)) {
                let Context { intake, shelf, peers, limits, fx, .. } = cx;
                intake.spread(rounds.poll.height, reach, shelf, peers, *limits, fx);
                *self = next;
            }
        }
        if *self == Self::Cut && cx.fx.reached(cut_at) {
            // A leader names a suspect lane's batch only once enough nodes say that they hold it.
            if cx.shelf.waiting().any(|batch| batch.height() < rounds.poll.height) {
                rounds.tell_holding(rounds.round, cx);
            }
            send_batch(lane, rounds, cx);
            *self = Self::Straggler;
        }
        if *self == Self::Straggler && cx.intake.has_staying() {
            if cx.fx.now < cx.pace.due {
                send_batch(lane, rounds, cx);
            }
            *self = Self::Done;
        }
    }
}

fn send_batch(lane: ValidatorId, rounds: &Rounds, cx: &mut Context) {
    let bundle = cx.intake.cut(cx.limits);
    // The leader waits for a lane that was busy, so that one sends even an empty batch.
    if bundle != Bundle::default() || cx.shelf.awaited().any(|awaited| awaited == lane) {
        let batch = Arc::new(Batch::new(lane, rounds.poll.height, bundle));
        // Everyone gets it. If only the leader did, all would pull from it and it would time out.
        let everyone = To::Validators { first: Some(rounds.leader(rounds.round)) };
        cx.fx.send(everyone, Consensus::Batch(batch.clone()));
        cx.shelf.push(&batch, cx.limits);
        cx.screening.add(batch, &mut cx.fx);
    }
}
