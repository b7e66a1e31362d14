//! How a node that has fallen behind returns to the tip while the load goes on
//! (journal/bugs/never-catches-up.md).
//!
//! Its link may carry little more than the load, so each transfer should cross it once: in a body that
//! sync brings, or in a batch.

use keyturn_chain::Height;
use keyturn_crypto::Rule;
use keyturn_mempool::AHEAD_BLOCKS;

use super::Replica;
use super::tuning::{FAR_BEHIND_BLOCKS, REJOINING_BLOCKS};
use crate::broadcast::Need;
use crate::{Purpose, Task};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    AtTheTip,
    /// It asks for no batches, and sync brings every block.
    Behind,
    /// It has asked for batches again, at this open height. Sync brings only the few blocks whose
    /// batches it has missed, and it lags while those share its link with the batches of later ones.
    Rejoining(Height),
}

#[derive(Debug, Default)]
pub struct Returning {
    stage: Stage,
    /// What the executor was last told.
    last_to_fetch: Option<Height>,
    purpose: Option<Purpose>,
}

impl Replica {
    /// A validator that has had no state for a few blocks' time is behind, and its link is needed for a snapshot.
    fn await_a_state(&mut self) {
        let cx = &mut self.cx;
        let patience = cx.pacemaker.block * FAR_BEHIND_BLOCKS as u32;
        if cx.me.is_some()
            && cx.peers.validators().any(|(_, link)| link.since + patience <= cx.fx.now)
        {
            self.returning.stage = Stage::Behind;
            cx.sources.set_need(Need::NoBatches, &mut cx.fx);
        }
    }

    /// Chooses between batches and sync.
    pub(super) fn find_the_way_back(&mut self) {
        let (open, claimed) = (self.open_height(), self.claimed_height());
        let (cx, Some(rounds)) = (&mut self.cx, &self.rounds) else {
            return self.await_a_state();
        };
        let [far, ahead, rejoining] =
            [FAR_BEHIND_BLOCKS, AHEAD_BLOCKS, REJOINING_BLOCKS].map(|it| cx.tempo().heights(it));
        let stage = match self.returning.stage {
            // Only a node with a lane is sent batches.
            _ if cx.lane().is_none() => Stage::AtTheTip,
            Stage::AtTheTip if claimed >= open + far => Stage::Behind,
            Stage::Behind if claimed <= open => Stage::Rejoining(open),
            Stage::Rejoining(_) if claimed >= open + ahead => Stage::Behind,
            Stage::Rejoining(since) if open >= since + rejoining => Stage::AtTheTip,
            same => same,
        };
        let need = match stage {
            Stage::Behind => Need::NoBatches,
            Stage::Rejoining(_) => Need::MissedBatches,
            Stage::AtTheTip => Need::Usual,
        };
        cx.sources.set_need(need, &mut cx.fx);
        cx.relies_on_sync = stage != Stage::AtTheTip && claimed >= open;
        let last_to_fetch = matches!(stage, Stage::Rejoining(_)).then(|| {
            // A draft whose batches are all here is most likely the block, but its leader may lie.
            let patience_ends = cx.peers.opened + cx.pacemaker.commit_wait();
            let is_at_hand = rounds.blocks.is_committing()
                || (rounds.blocks.has_begun() && !cx.fx.reached(patience_ends));
            open.back(is_at_hand.into())
        });
        self.returning.stage = stage;
        let is_returning = stage != Stage::AtTheTip && !self.roll_call.stalled;
        let purpose = match cx.lane() {
            Some(_) if is_returning || cx.is_backlogged() => Purpose::Hurrying,
            lane => Purpose::usual(lane),
        };
        let told = self.returning.purpose.unwrap_or(Purpose::usual(cx.me));
        if purpose != told && rounds.vote_set.committee.version.has(Rule::LeanBodies) {
            self.returning.purpose = Some(purpose);
            cx.fx.task(Task::FetchFor(purpose));
        }
        if std::mem::replace(&mut self.returning.last_to_fetch, last_to_fetch) != last_to_fetch {
            cx.fx.task(Task::FetchUpTo(last_to_fetch));
        }
    }
}
