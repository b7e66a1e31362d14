//! When, within a height, this node's lane spreads its excess and sends its batch.

use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{Ballot, ValidatorId};
use keyturn_ledger::{Batch, Bundle};

use super::Context;
use super::rounds::Rounds;
use super::tuning::{BATCH_MARGIN, NEAR_LANE};
use crate::mempool::Occasion;
use crate::{Consensus, To};

/// How long before the due time a lane sends its batch, so that it gets to the leader just in time.
pub fn lead(one_way: Duration, block: Duration) -> Duration {
    (one_way + BATCH_MARGIN).min(block / 2)
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum BatchTimer {
    SpreadFar,
    SpreadNear,
    Cut,
    /// What a peer forwarded just too late for the batch still gets one of its own, unless an
    /// early batch follows.
    Straggler,
    /// After a large block, what has come in since goes out while the votes travel, so that peers
    /// verify it in that idle time and not before the next proposal. So it does if a pull holds this
    /// node up while the others move on, since it may then be too late for the next cut.
    Early,
    Done,
}

impl BatchTimer {
    pub fn act(&mut self, lane: ValidatorId, rounds: &Rounds, cx: &mut Context) {
        let cut_at = cx.pacemaker.due.saturating_sub(cx.lead);
        for (stage, reach, next) in [
            (Self::SpreadFar, cx.lead.saturating_sub(BATCH_MARGIN) + NEAR_LANE, Self::SpreadNear),
            (Self::SpreadNear, NEAR_LANE, Self::Cut),
        ] {
            if *self == stage && cx.fx.reached(cut_at.saturating_sub(reach + BATCH_MARGIN)) {
                // After a late block, there is no time to reach the far lanes.
                let left = cut_at.saturating_sub(cx.fx.now + BATCH_MARGIN / 2).max(NEAR_LANE);
                spread(Occasion::InTime(reach.min(left)), cx);
                *self = next;
            }
        }
        // With little idle time between blocks, transfers move on as they come in.
        if cx.follows_large_block() || cx.is_pressed() {
            let open = rounds.vote_set.height;
            if matches!(self, Self::SpreadFar | Self::SpreadNear) {
                let left = cut_at.saturating_sub(cx.fx.now + 2 * BATCH_MARGIN).max(NEAR_LANE);
                spread(Occasion::Ahead(left, open), cx);
            } else if cx.fx.now >= cx.pacemaker.due {
                spread(Occasion::Ahead(Duration::MAX, open.next()), cx);
            }
        }
        if *self == Self::Cut && cx.fx.reached(cut_at) {
            // A leader names a suspect lane's batch only once enough nodes say that they hold it.
            if cx.batch_store.waiting().any(|batch| batch.height() < rounds.vote_set.height) {
                rounds.tell_holding(rounds.round, cx);
            }
            spread(Occasion::Overflow, cx);
            send_batch(lane, rounds, cx);
            *self = if cx.follows_large_block() { Self::Early } else { Self::Straggler };
        }
        if *self == Self::Straggler && cx.own_lane.has_staying() {
            if cx.fx.now < cx.pacemaker.due {
                send_batch(lane, rounds, cx);
            }
            *self = Self::Early;
        }
    }

    /// Call it once this node has voted, so that an early batch shares its prepare vote's packets.
    pub fn follow_votes(&mut self, lane: ValidatorId, rounds: &Rounds, cx: &mut Context) {
        let is_prepare = |ballot: Ballot| matches!(ballot, Ballot::Prepare(_));
        let is_idle = cx.follows_large_block() && cx.core.has_signed(is_prepare);
        let is_held_up = cx.own_lane.has_transfers() && rounds.is_held_up();
        if matches!(self, Self::Straggler | Self::Early) && (is_idle || is_held_up) {
            let bundle = cx.own_lane.cut_early();
            if bundle != Bundle::default() {
                let (to, batch) = seal(lane, bundle, rounds, cx);
                cx.fx.send_after_sync(to, batch);
            }
            *self = Self::Done;
        }
    }
}

fn spread(
    occasion: Occasion,
    Context { own_lane, batch_store, peers, limits, fx, .. }: &mut Context,
) {
    own_lane.spread(occasion, batch_store, peers, *limits, fx);
}

fn send_batch(lane: ValidatorId, rounds: &Rounds, cx: &mut Context) {
    let bundle = cx.own_lane.cut(cx.limits);
    // The leader waits for a lane that was busy, so that one sends even an empty batch.
    if bundle != Bundle::default() || cx.batch_store.awaited().any(|awaited| awaited == lane) {
        let (to, batch) = seal(lane, bundle, rounds, cx);
        cx.fx.send(to, batch);
    }
}

/// Makes `bundle` this lane's next batch, and says to whom that goes.
fn seal(lane: ValidatorId, bundle: Bundle, rounds: &Rounds, cx: &mut Context) -> (To, Consensus) {
    let batch = Arc::new(Batch::new(lane, rounds.vote_set.height, bundle));
    tracing::trace!(height = batch.height().0, bytes = batch.bytes(), "sent a batch");
    cx.batch_store.push(&batch, cx.limits);
    cx.pre_verifying.add(batch.clone(), &mut cx.fx);
    // Everyone gets it. If only the leader did, all would pull from it and it would time out.
    let everyone = To::Validators { first: Some(rounds.leader(rounds.round)) };
    (everyone, Consensus::Batch(batch))
}
