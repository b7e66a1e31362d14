//! What the leader of a round proposes, and when.

use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{Ballot, Round};

use super::Rounds;
use crate::replica::Context;
use crate::replica::effects::EVERYONE;
use crate::replica::lanes::short;
use crate::replica::pen::Seat;
use crate::{Block, Consensus, Draft, Record, Task};

/// How long a leader waits past the due time for the batches of busy lanes.
const LANE_PATIENCE: Duration = Duration::from_millis(50);
/// A round that starts this long after the block was due follows a timeout.
const AFTER_TIMEOUT: Duration = Duration::from_millis(100);

impl Rounds {
    pub(super) fn propose(&mut self, seat: &Seat, cx: &mut Context) {
        let (height, round) = (self.poll.height, self.round);
        if self.leader(round) != seat.id
            || self.building == Some(round)
            || cx.pen.has_signed(height, round, |ballot| matches!(ballot, Ballot::Propose { .. }))
            || !cx.fx.reached(self.starts)
        {
            return;
        }
        let justifies = |&(earlier, block): &_| self.poll.justifies(round, block, Some(earlier));
        let at_hand = |(earlier, hash)| Some((earlier, self.blocks.get(&hash)?.clone()));
        let again = self.poll.prepared().rev().filter(justifies).find_map(at_hand);
        if let Some((earlier, block)) = again {
            self.sign_proposal(seat, block, Some(earlier), cx);
        } else if self.poll.skips_between(None, round) {
            let awaits = cx.shelf.awaited().any(|lane| cx.peers.validator(lane).is_some());
            if !awaits || cx.fx.reached(cx.pace.due + LANE_PATIENCE) {
                let careful = round > Round(0) && self.entered > cx.pace.due + AFTER_TIMEOUT;
                let batches = cx.shelf.choose(seat.id, &self.poll.committee, cx.limits, careful);
                self.building = Some(round);
                let named = batches.iter().map(|batch| short(batch.hash())).collect();
                let late_us = cx.pace.late_us(cx.fx.now);
                cx.fx.send(
                    EVERYONE,
                    Consensus::Draft(Draft { height, round, batches: named, late_us }),
                );
                cx.fx.task(Task::Build { height, round, batches });
            }
        }
    }

    pub fn on_built(&mut self, block: Arc<Block>, seat: &Seat, cx: &mut Context) {
        let built = (block.header.height, block.header.round);
        if built == (self.poll.height, self.round) && self.building == Some(self.round) {
            self.sign_proposal(seat, block, None, cx);
        }
    }

    fn sign_proposal(
        &mut self,
        seat: &Seat,
        block: Arc<Block>,
        prepared: Option<Round>,
        cx: &mut Context,
    ) {
        let hash = block.header.hash();
        let fits = self.blocks.add(hash, block.clone(), self.poll.height, cx.limits);
        assert!(fits, "a leader builds its block within the limits");
        self.record_certificates(cx);
        cx.fx.record(Record::Block(block));
        self.cast(seat, self.round, Ballot::Propose { block: hash, prepared }, cx);
    }
}
