//! Opens a height: its limits and pace, and what has waited for it.

use std::sync::Arc;

use keyturn_consensus::Input as CoreInput;

use super::Replica;
use super::check::Unchecked;
use super::repair::Repair;
use super::rounds::Rounds;
use super::tuning::{BATCH_MARGIN, REMIND_BLOCKS, first_window, relay_wait};
use crate::broadcast::Neighbour;
use crate::mempool::Limits;
use crate::{Peer, Record, Tip, To};

impl Replica {
    /// Opens the height after `tip`.
    pub(super) fn advance(&mut self, tip: Arc<Tip>) {
        let open = tip.height.next();
        let blocks = open.since(self.open_height());
        if blocks == 0 {
            return;
        }
        self.look_for_backlog(Some(tip.hash));
        let cx = &mut self.cx;
        let closed = self.rounds.take().filter(|_| blocks == 1);
        let committed = closed.as_ref().and_then(|closed| closed.blocks.get(&tip.hash));
        let expired = cx.batch_store.advance(open, committed.map(Arc::as_ref));
        cx.peers.opened = cx.fx.now;
        cx.pre_verifying.advance(&cx.batch_store);
        if open.0 % REMIND_BLOCKS < blocks {
            cx.peers.remind_executor(open, &mut cx.fx);
        }
        let committee = tip.schedule.committee_at(open);
        let settings = committee.block_settings(self.first_settings);
        cx.limits = Limits::new(settings.max_block_bytes, committee);
        cx.pacemaker.block = settings.block_time();
        cx.own_lane.advance(&tip.rekeyed);
        self.suspects.acquit(&tip, blocks > 1);
        // Until a third vote on the open height, nobody can have committed it.
        let ahead = committee.weight_of(cx.peers.claiming(tip.height));
        if ahead.is_under_a_third_of(committee.total_weight()) {
            self.suspects.convict().for_each(|lane| cx.convict(lane));
        }
        cx.health.advance(open, committee);
        cx.recent_votes.advance(open, committee.first_height);
        if blocks > 1 || !cx.core.is_voting() || cx.sources.is_behind() {
            cx.health.excuse_lanes();
        }
        cx.sources.columns_that_lost_a_relay().for_each(|column| cx.health.excuse_column(column));
        cx.columns = cx.tuning.columns(committee.members.len());
        cx.outflow.advance(first_window(cx.columns), cx.fx.now);
        let wait = relay_wait(cx.pacemaker.to_prepared.typical());
        cx.subscribers.advance((open, cx.columns), cx.me, wait);
        let way = cx.peers.one_way() + cx.subscribers.longest_wait();
        cx.lead = (way + BATCH_MARGIN).min(cx.pacemaker.block / 2);
        cx.pacemaker.advance(cx.fx.now, open, blocks, cx.lead);
        let opened = CoreInput::Open(open, tip.schedule.clone());
        self.rounds.insert(Rounds::new(tip, cx)).step(opened, cx);
        self.previous = closed;
        self.last_votes.advance(open);
        self.ticks.advance(open, &expired, cx);
        let reach = cx.tuning.reach(cx.peers.one_way());
        let near = cx.peers.live(open).filter(|(_, round_trip)| *round_trip <= reach);
        let near = near.map(|(id, _)| Neighbour { id, is_prompt: cx.health.is_prompt(id) });
        let voter = cx.me.filter(|_| cx.core.is_voting());
        cx.sources.advance((open, cx.columns), voter, &Vec::from_iter(near), &mut cx.fx);
        self.roll_call.outdate();
        self.repair = Repair::default();
        self.restore_record();
        for (link, batch) in self.ahead.take(open) {
            self.receive_batch(link, true, batch);
        }
        for (vote, proposed) in self.early.take(open) {
            self.consider(vote, proposed);
        }
        for answer in self.inquiries.advance(open, &mut self.cx) {
            let from = Peer::Validator(answer.report.signer);
            self.check(Some(from), Unchecked::Answer(Box::new(answer)));
        }
        self.announce(To::Guests);
    }

    /// Takes up what an earlier process stored for the open height.
    fn restore_record(&mut self) {
        let open = self.open_height();
        let reached: Vec<_> =
            self.recorded.extract_if(.., |entry| entry.height() <= open).collect();
        for entry in reached.into_iter().filter(|entry| entry.height() == open) {
            match (entry, &mut self.rounds) {
                (Record::Certificate(held), _) => {
                    _ = self.check(None, Unchecked::Certificate(held))
                }
                (Record::Batch(_, batch), _) => self.cx.batch_store.restore(batch),
                (Record::Block(block), Some(rounds)) => {
                    rounds.blocks.add(block.header.hash(), block, open, self.cx.limits);
                }
                (Record::Block(_) | Record::Signed(_), _) => {}
            }
        }
    }
}
