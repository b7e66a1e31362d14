//! Opens a height: its limits and pace, and what has waited for it.

use std::sync::Arc;

use keyturn_consensus::Input as CoreInput;

use super::Replica;
use super::check::Unchecked;
use super::relay::Columns;
use super::repair::Repair;
use super::rounds::Rounds;
use super::tuning::{REMIND_BLOCKS, relay_wait};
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
        let cx = &mut self.cx;
        let closed = self.rounds.take().filter(|_| blocks == 1);
        let committed = closed.as_ref().and_then(|closed| closed.blocks.get(&tip.hash));
        let batches = committed.and_then(|block| cx.batch_store.all_of(block));
        self.batch_timer.loans.saw_committed(batches.as_deref().unwrap_or_default());
        cx.batch_store.advance(open, committed.map(Arc::as_ref));
        let took = cx.fx.now - std::mem::replace(&mut cx.peers.opened, cx.fx.now);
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
        cx.health.advance(open, committee, tip.leaders.benched());
        self.batch_timer.advance(open, took, cx);
        cx.lead = self.batch_timer.lead(cx.peers.one_way(), cx.pacemaker.block);
        cx.cut_span = self.batch_timer.cut_span().unwrap_or(cx.pacemaker.block);
        cx.pacemaker.advance(cx.fx.now, open, blocks, cx.lead);
        let columns = Columns::of(tip.schedule.committee_at(open), self.relays_from);
        let leaders = tip.leaders.clone();
        let opened = CoreInput::Open(open, tip.schedule.clone());
        self.rounds.insert(Rounds::new(tip, cx)).step(opened, cx);
        self.previous = closed;
        self.last_votes.advance(open);
        let wait = relay_wait(cx.pacemaker.to_prepared.typical());
        cx.subscribers.advance((open, columns), cx.me, wait);
        cx.subscribers.set_leaders(leaders, &mut cx.fx);
        let voter = cx.me.filter(|_| cx.core.is_voting());
        cx.sources.advance((open, columns), voter, (&cx.peers, &cx.health), &mut cx.fx);
        self.roll_call.outdate();
        self.repair = Repair::default();
        self.restore_record();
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
