//! What the leader of a round proposes, and when.

use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{Ballot, Round};

use super::Rounds;
use crate::mempool::short;
use crate::replica::Context;
use crate::replica::effects::EVERYONE;
use crate::replica::safety_rules::SigningIdentity;
use crate::{BatchRef, Block, Consensus, Draft, Record, Task};

/// How long a leader waits past the due time for the batches of busy lanes.
const LANE_PATIENCE: Duration = Duration::from_millis(50);
/// A round that starts this long after the block was due follows a timeout.
const AFTER_TIMEOUT: Duration = Duration::from_millis(100);

impl Rounds {
    pub(super) fn propose(&mut self, identity: &SigningIdentity, cx: &mut Context) {
        let (height, round) = (self.vote_set.height, self.round);
        if self.leader(round) != identity.id
            || self.building == Some(round)
            || cx
                .safety_rules
                .has_signed(height, round, |ballot| matches!(ballot, Ballot::Propose { .. }))
            || !cx.fx.reached(self.starts)
        {
            return;
        }
        let justifies =
            |&(earlier, block): &_| self.vote_set.justifies(round, block, Some(earlier));
        let at_hand = |(earlier, hash)| Some((earlier, self.blocks.get(&hash)?.clone()));
        let again = self.vote_set.prepared().rev().filter(justifies).find_map(at_hand);
        if let Some((earlier, block)) = again {
            self.sign_proposal(identity, block, Some(earlier), cx);
        } else if self.vote_set.skips_between(None, round) {
            let awaits = cx.batch_store.awaited().any(|lane| cx.peers.validator(lane).is_some());
            if !awaits || cx.fx.reached(cx.pacemaker.due + LANE_PATIENCE) {
                let careful = round > Round(0) && self.entered > cx.pacemaker.due + AFTER_TIMEOUT;
                let candidates = cx.batch_store.choose(
                    identity.id,
                    &self.vote_set.committee,
                    cx.limits,
                    careful,
                );
                self.building = Some(round);
                cx.fx.task(Task::Build { height, round, candidates });
            }
        }
    }

    /// Tells the peers which batches the block will name, so that they execute it while this node does.
    pub fn on_drafted(&self, round: Round, batches: &[BatchRef], cx: &mut Context) {
        if round == self.round {
            let (height, late_us) = (self.vote_set.height, cx.pacemaker.late_us(cx.fx.now));
            let batches = batches.iter().map(|named| short(named.hash)).collect();
            cx.fx.send(EVERYONE, Consensus::Draft(Draft { height, round, batches, late_us }));
        }
    }

    pub fn on_built(&mut self, block: Arc<Block>, identity: &SigningIdentity, cx: &mut Context) {
        let built = (block.header.height, block.header.round);
        if built == (self.vote_set.height, self.round) && self.building == Some(self.round) {
            self.sign_proposal(identity, block, None, cx);
        }
    }

    fn sign_proposal(
        &mut self,
        identity: &SigningIdentity,
        block: Arc<Block>,
        prepared: Option<Round>,
        cx: &mut Context,
    ) {
        let hash = block.header.hash();
        let fits = self.blocks.add(hash, block.clone(), self.vote_set.height, cx.limits);
        assert!(fits, "a leader builds its block within the limits");
        self.record_certificates(cx);
        cx.fx.record(Record::Block(block));
        self.cast(identity, self.round, Ballot::Propose { block: hash, prepared }, cx);
    }
}
