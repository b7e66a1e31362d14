//! How a validator that has restarted or fallen behind returns to the tip while the load goes on
//! (journal/returning.md).
//!
//! Its link may carry little more than the load, so each transfer should cross it once: in a body that
//! sync brings, or in a batch. A body costs its peers far less, so it takes batches only once it can vote.

use keyturn_chain::Height;
use keyturn_crypto::Rule;
use keyturn_mempool::AHEAD_BLOCKS;

use super::Replica;
use super::tuning::{FAR_BEHIND_BLOCKS, REJOINING_BLOCKS};
use crate::{Purpose, Standing, Task};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    AtTheTip,
    /// It asks for no batches or votes, and sync brings every block.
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
    /// Whether others carry the chain on while this node waits for the right to sign. A third of the
    /// weight includes an honest voter.
    fn awaits_its_seat(&self) -> bool {
        let (cx, Some(rounds)) = (&self.cx, &self.rounds) else { return false };
        let committee = &rounds.vote_set.committee;
        matches!(cx.core.standing(), Standing::CatchingUp | Standing::Claiming)
            && !cx.has_stalled()
            && !committee.weight_of(cx.peers.voters()).is_under_a_third_of(committee.total_weight())
    }

    /// Chooses between batches and sync.
    pub(super) fn find_the_way_back(&mut self) {
        let (open, claimed) = (self.open_height(), self.claimed_height());
        let awaits_its_seat = self.awaits_its_seat();
        let (cx, Some(rounds)) = (&mut self.cx, &self.rounds) else {
            // A validator with no state needs its link and its cores to get one.
            if self.cx.me.is_some() && self.cx.peers.voters().next().is_some() {
                self.returning.stage = Stage::Behind;
                self.cx.sources.set_behind(true, &mut self.cx.fx);
            }
            return;
        };
        let [far, ahead, rejoining] =
            [FAR_BEHIND_BLOCKS, AHEAD_BLOCKS, REJOINING_BLOCKS].map(|it| cx.tempo().heights(it));
        let stage = match self.returning.stage {
            // Only a node with a lane is sent batches.
            _ if cx.lane().is_none() => Stage::AtTheTip,
            _ if awaits_its_seat => Stage::Behind,
            Stage::AtTheTip if claimed >= open + far => Stage::Behind,
            Stage::Behind if claimed <= open => Stage::Rejoining(open),
            Stage::Rejoining(_) if claimed >= open + ahead => Stage::Behind,
            Stage::Rejoining(since) if open >= since + rejoining => Stage::AtTheTip,
            same => same,
        };
        cx.sources.set_behind(stage == Stage::Behind, &mut cx.fx);
        cx.relies_on_sync = stage == Stage::Behind || (stage != Stage::AtTheTip && claimed >= open);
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
