//! Opens a height: its limits and pace, and what has waited for it.

use std::sync::Arc;

use keyturn_chain::Height;
use keyturn_consensus::Input as CoreInput;
use keyturn_mempool::{Limits, Tempo};

use super::check::Unchecked;
use super::flow::Closed;
use super::marks::Patience;
use super::repair::Repair;
use super::rounds::Rounds;
use super::tuning::{BATCH_MARGIN, REMIND_BLOCKS, pull_retry, relay_wait};
use super::{Context, Replica};
use crate::broadcast::{Neighbour, Standpoint};
use crate::effects::to;
use crate::{Peer, Record, Tip, To};

impl Replica {
    /// Opens the height after `tip`.
    pub(super) fn advance(&mut self, tip: Arc<Tip>) {
        let open = tip.height.next();
        let blocks = open.since(self.open_height());
        if blocks == 0 {
            return;
        }
        let is_stored = tip.is_stored;
        if !is_stored {
            self.storing.begin(&mut self.cx.fx.ready.gated, self.cx.core.standing());
        }
        self.look_for_backlog(Some(tip.hash));
        let behind = self.claimed_height().max(tip.height).since(self.open_height());
        let cx = &mut self.cx;
        let closed = self.rounds.take().filter(|_| blocks == 1);
        let committed = closed.as_ref().and_then(|closed| closed.blocks.get(&tip.hash));
        let committee = tip.schedule.committee_at(open);
        let settings = committee.block_settings(self.first_settings);
        cx.batch_store.tempo = Tempo::of(settings.block_time());
        let expired = cx.batch_store.advance(open, committed.map(Arc::as_ref));
        cx.recording.advance(open, committed.map(Arc::as_ref), &cx.batch_store);
        let took = cx.fx.now.saturating_sub(std::mem::replace(&mut cx.peers.opened, cx.fx.now));
        cx.pre_verifying.advance(&cx.batch_store);
        if open.0 % REMIND_BLOCKS < blocks {
            cx.peers.remind_executor(open, &mut cx.fx);
        }
        cx.limits = Limits::new(settings.max_block_bytes, committee);
        cx.pacemaker.block = settings.block_time();
        self.suspects.acquit(&tip, blocks > 1);
        // Until a third vote on the open height, nobody can have committed it.
        let ahead = committee.weight_of(cx.peers.claiming(tip.height));
        if ahead.is_under_a_third_of(committee.total_weight()) {
            self.suspects.convict().for_each(|lane| cx.convict(lane));
        }
        cx.health.advance(open, committee, cx.tempo());
        self.last_votes.advance(committee);
        cx.recent_votes.advance(open, committee.first_height);
        if blocks > 1 || !cx.core.is_voting() || cx.sources.is_behind() {
            cx.health.excuse_lanes();
        }
        cx.sources.columns_that_lost_a_relay().for_each(|column| cx.health.excuse_column(column));
        cx.columns = cx.tuning.columns(committee.members.len());
        let (committed, rekeyed) = (committed.map(Arc::as_ref), &tip.rekeyed);
        let closing =
            Closed { open, committee, committed, expired: &expired, rekeyed, took, behind };
        self.flow.advance(&closing, cx);
        let wait = relay_wait(cx.pacemaker.to_prepared.typical());
        cx.subscribers.has_long_votes = cx.core.suite().is_some_and(|it| it.signs_slowly());
        let is_in_column = |(id, _): &_| cx.me.is_some_and(|me| cx.columns.is_shared(*id, me));
        cx.subscribers.live = 1 + cx.peers.live(open).filter(is_in_column).count();
        cx.subscribers.advance((open, cx.columns), cx.me, wait / cx.tuning.cores());
        cx.subscribers.set_places(cx.columns.places_of_a_relay(cx.has_heavy_blocks()), &mut cx.fx);
        let way = cx.peers.one_way() + wait * u32::from(cx.columns.has_relays());
        cx.lead = (way + BATCH_MARGIN).min(cx.pacemaker.block / 2);
        cx.pacemaker.advance(cx.fx.now, (open, blocks), cx.lead, cx.may_owe());
        let opened = CoreInput::Open(open, tip.schedule.clone(), tip.occupant);
        self.rounds.insert(Rounds::new(tip, cx)).step(opened, cx);
        self.previous = closed;
        cx.marks.advance(Patience {
            for_word: cx.relay_silence() / 2,
            for_mark: pull_retry(cx.batch_store.last_block_cost).min(cx.pacemaker.block),
        });
        self.ticks.advance(open, &expired, &mut self.flow, cx);
        let standpoint = cx.standpoint(open);
        cx.sources.advance((open, cx.columns), standpoint, &mut cx.fx);
        self.roll_call.outdate();
        self.repair = Repair::default();
        self.restore_record();
        for (link, batch) in self.ahead.take(open, self.cx.tempo()) {
            self.receive_batch(link, true, batch);
        }
        for (vote, proposed) in self.early.take(open) {
            self.consider(vote, proposed);
        }
        for answer in self.inquiries.advance(open, &mut self.cx) {
            let from = Peer::Validator(answer.report.signer);
            self.check(Some(from), Unchecked::Answer(Box::new(answer)));
        }
        if is_stored {
            self.on_stored();
        }
    }

    pub(super) fn on_stored(&mut self) {
        self.storing.end(&mut self.cx.fx.ready.gated, self.cx.fx.now);
        self.announce(To::Guests);
        for id in self.cx.subscribers.followers().clone() {
            self.announce(to(id));
        }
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

impl Context {
    /// A second cut is worth its hop only where batches are cheap, and blocks leave room for it.
    fn may_owe(&self) -> bool {
        self.has_tight_blocks() || self.columns.has_relays() || self.has_heavy_blocks()
    }

    /// A node that does not vote takes no relays, since it has to hear how far each of its peers is.
    fn standpoint(&self, open: Height) -> Option<Standpoint> {
        let reach = self.tuning.reach(self.peers.one_way());
        let near = self.peers.live(open).filter(|(_, round_trip)| *round_trip <= reach);
        let near = near.map(|(id, _)| Neighbour { id, is_prompt: self.health.is_prompt(id) });
        Some(Standpoint {
            me: self.me.filter(|_| self.core.is_voting())?,
            near: near.collect(),
            has_heavy_blocks: self.has_heavy_blocks(),
        })
    }
}
