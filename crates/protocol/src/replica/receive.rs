//! Takes each message from a peer, and each verdict on one, to where it belongs.

use std::sync::Arc;

use keyturn_chain::{Ballot, ValidatorId, Vote};
use keyturn_consensus::{Answer, Inquiry, Report};
use keyturn_crypto::Suite;
use keyturn_ledger::Batch;
use keyturn_mempool::Limits;

use super::Replica;
use super::check::{Check, Checked, Proposed, Unchecked, Valid};
use super::peers::Costly;
use super::repair::{Name, send_certificates};
use super::tuning::STEADY_LINK;
use crate::broadcast::{Haste, Item, Phase};
use crate::effects::to;
use crate::gated::Waiting;
use crate::{Block, Consensus, Draft, Event, Peer, Proposal, Task, To, Want};

impl Replica {
    pub(super) fn receive(&mut self, from: Peer, message: Consensus) {
        let now = self.cx.fx.now;
        if let Peer::Validator(id) = from {
            self.roll_call.saw_message(id, now);
        }
        match (from, message) {
            (_, Consensus::Presence { height, voting }) => {
                self.cx.peers.forget_claim(from);
                self.cx.peers.saw_presence(from, height, voting, now);
                if let Peer::Validator(id) = from {
                    self.roll_call.review(id, self.open_height(), &self.cx);
                    // A voter that tells of a block, and has sent no vote on it, takes this node to follow.
                    if voting && self.cx.peers.validator(id).is_some_and(|it| it.voted < height) {
                        self.cx.sources.remind(id, &mut self.cx.fx);
                    }
                }
                match (from, voting) {
                    (Peer::Validator(id), true) => self.cx.sources.on_present(id, &mut self.cx.fx),
                    (Peer::Validator(id), false) => self.cx.sources.drop_relay(id, &mut self.cx.fx),
                    (Peer::Guest(_), _) => {}
                }
                // The executor also fetches old bodies, so it wants to know of peers that are not ahead.
                if height <= self.open_height().back(1) {
                    self.cx.fx.task(Task::PeerAt(from, height));
                }
            }
            (_, Consensus::Want(Want::Certificates { height, .. }))
                if height < self.open_height() =>
            {
                self.announce(To::One(from));
            }
            (_, Consensus::Inquiry(inquiry)) => self.answer(from, inquiry),
            (_, Consensus::Forward(bundle)) => self.flow.on_passed(from, bundle, &mut self.cx),
            (Peer::Validator(id), message) => self.receive_from_validator(id, message),
            // A validator that this node cannot identify yet is a guest, and only sync helps then.
            (Peer::Guest(_), Consensus::Vote(vote)) => {
                self.cx.peers.saw_vote(from, vote.statement.height, now);
            }
            (Peer::Guest(_), message) => self.receive_repair_from_guest(from, message),
        }
    }

    /// Takes only what a quorum has signed, or what this node awaits by its hash.
    fn receive_repair_from_guest(&mut self, from: Peer, message: Consensus) {
        let Some(rounds) = self.rounds.as_mut().filter(|_| self.cx.turns_to_guests()) else {
            return;
        };
        match message {
            Consensus::Certificate(held) if rounds.vote_set.lacks_certificate(&held.statement) => {
                self.check(Some(from), Unchecked::Certificate(held));
            }
            Consensus::Block(block) if rounds.blocks.is_wanted(&block.header.hash()) => {
                let (hash, open) = (block.header.hash(), rounds.vote_set.height);
                rounds.blocks.add_pulled(hash, block, open, &mut self.cx);
            }
            Consensus::Batch(batch) if batch.is_usable_in(rounds.vote_set.committee.version) => {
                self.cx.batch_store.fill(&batch, self.cx.limits);
            }
            _ => {}
        }
    }

    fn receive_from_validator(&mut self, id: ValidatorId, message: Consensus) {
        let (from, open) = (Peer::Validator(id), self.open_height());
        match (message, &mut self.rounds) {
            (Consensus::Vote(vote), _) => self.receive_vote(id, vote),
            (Consensus::Proposal(proposal), _) => self.receive_proposal(id, proposal),
            (Consensus::Relayed(items), _) => self.receive_relayed(id, &items),
            (Consensus::Feed(feed), _) => self.receive_feed(id, feed),
            (Consensus::Batch(batch), _) => self.receive_batch(id, batch.lane() == id, batch),
            (Consensus::Vouch(batches), _) => {
                self.cx.sources.remind(id, &mut self.cx.fx);
                self.cx.batch_store.vouch(id, batches);
            }
            (Consensus::Reminder(named), _) => {
                super::vouching::on_reminder(id, named, &mut self.cx)
            }
            (Consensus::Lacking(named), _) => {
                self.ticks.vouching.on_lacking(id, named, &mut self.cx)
            }
            (Consensus::Declined(first), _) => self.flow.on_declined(id, first),
            (Consensus::AskMark(number), _) => {
                self.cx.subscribers.send_batches_for(id, &mut self.cx.fx);
                self.cx.fx.send(to(id), Consensus::MarkSent(number));
                self.cx.fx.send(to(id), Consensus::Mark(number));
            }
            (Consensus::MarkSent(number), _) => self.cx.marks.on_sent(id, number),
            (Consensus::Crowded, _) => self.cx.sources.on_crowded(id),
            (Consensus::Mark(number), _) => self.cx.marks.on_come(id, number),
            (Consensus::Clock { wall_ms }, _) => {
                self.cx.clocks.note_peer(id, wall_ms, self.cx.fx.now)
            }
            (Consensus::AskClock { asked_ms }, _) => self.cx.clocks.note_question(id, asked_ms),
            (Consensus::TimedClock { asked_ms, wall_ms }, _) => {
                self.cx.clocks.note_answer(id, (asked_ms, wall_ms), self.cx.fx.now)
            }
            (Consensus::Draft(draft), _) => {
                self.relay_lead(Item::Draft(id, draft.clone()));
                self.note_draft(id, draft);
            }
            (Consensus::Answer(answer), _) => self.receive_answer(id, answer),
            (Consensus::Holding { height, batches }, _) => {
                self.cx.batch_store.note_holder(id, height, batches);
            }
            (Consensus::Want(Want::Block(hash, lacking)), Some(rounds)) => {
                let previous = || self.previous.as_ref()?.blocks.get(&hash);
                match rounds.blocks.get(&hash).or_else(previous) {
                    Some(block) => self.repair.send_block(id, block, lacking, rounds, &mut self.cx),
                    // It has probably committed here, and sync will bring it.
                    None => self.announce(to(id)),
                }
            }
            (Consensus::Want(Want::Batches(hashes)), Some(rounds)) => {
                for hash in hashes.into_iter().take(Limits::BATCHES) {
                    self.repair.send_batch(id, hash, Name::Whole, rounds, &mut self.cx);
                }
            }
            (Consensus::Want(Want::Drafted(lacking)), Some(rounds)) => {
                self.repair.send_drafted(id, lacking, rounds, &mut self.cx);
            }
            (Consensus::Want(Want::Certificates { height, prepared, skipped }), Some(rounds)) => {
                send_certificates(id, height, &prepared, &skipped, rounds, &mut self.cx);
            }
            (Consensus::Certificate(certificate), Some(rounds))
                if rounds.vote_set.lacks_certificate(&certificate.statement) =>
            {
                self.check(Some(from), Unchecked::Certificate(certificate));
            }
            (Consensus::Block(block), Some(rounds)) => {
                let hash = block.header.hash();
                if rounds.blocks.is_wanted(&hash) {
                    rounds.blocks.add_pulled(hash, block, open, &mut self.cx);
                }
            }
            _ => {}
        }
    }

    fn receive_vote(&mut self, id: ValidatorId, vote: Vote) {
        if self.is_its_own(id, &vote, None) {
            let is_spare = self.rounds.as_ref().is_some_and(|rounds| {
                vote.statement.height <= rounds.vote_set.height
                    && !rounds.lacks_votes(&vote.statement)
            });
            let haste = if is_spare { Haste::Spare } else { Haste::Soon };
            if !matches!(vote.statement.ballot, Ballot::Propose { .. }) {
                self.cx.subscribers.offer(Item::Vote(vote.clone()), haste, self.cx.fx.now);
            }
            self.note_voter(&vote, None);
            self.consider(vote, None);
        }
    }

    fn receive_proposal(&mut self, id: ValidatorId, proposal: Proposal) {
        if self.is_its_own(id, &proposal.vote, Some(&proposal.block)) {
            if matches!(proposal.vote.statement.ballot, Ballot::Propose { .. }) {
                self.relay_lead(Item::Proposal(proposal.clone()));
            }
            let (vote, proposed) = self.time_proposal(proposal);
            self.cx.pacemaker.glimpse(vote.statement.height, proposed.due);
            self.note_voter(&vote, None);
            self.consider(vote, Some(proposed));
        }
    }

    /// Whether `sender` may send this vote as its own. If not, it has misbehaved.
    fn is_its_own(&mut self, sender: ValidatorId, vote: &Vote, block: Option<&Block>) -> bool {
        let is_fit = vote.signer == sender && !is_oversized(vote, block);
        if !is_fit {
            let cause = "an oversized vote, or another's";
            self.cx.fx.event(Event::Misbehaved(Peer::Validator(sender), cause));
        }
        is_fit
    }

    pub(super) fn time_proposal(&self, proposal: Proposal) -> (Vote, Proposed) {
        let (Proposal { vote, block, late_us }, arrived) = (proposal, self.cx.fx.now);
        let due = self.cx.peers.time_there(Peer::Validator(vote.signer), late_us, arrived);
        (vote, Proposed { block, due, arrived })
    }

    pub(super) fn note_draft(&mut self, leader: ValidatorId, draft: Draft) {
        let due = self.cx.peers.time_there(Peer::Validator(leader), draft.late_us, self.cx.fx.now);
        self.cx.drafts.note(leader, draft, due, self.open_height());
    }

    /// Takes an unverified vote as a sign of life.
    pub(super) fn note_voter(&mut self, vote: &Vote, relay: Option<ValidatorId>) {
        let (cx, Vote { signer, statement, .. }) = (&mut self.cx, vote);
        if relay.is_none() {
            cx.sources.saw_direct(*signer, Phase::of(statement));
        }
        // A few lying relays could otherwise make it seem that the chain is far ahead.
        if relay.is_none() || statement.height <= cx.core.height().next() {
            cx.peers.saw_vote(Peer::Validator(*signer), statement.height, cx.fx.now);
            self.roll_call.saw_vote(*signer, statement, cx.fx.now);
            if matches!(statement.ballot, Ballot::Prepare(_) | Ballot::Commit(_)) {
                cx.health.saw_vote(*signer, statement.height);
            }
        }
    }

    /// Has a vote verified if it is news for the open height, or holds it for a later one.
    pub(super) fn consider(&mut self, vote: Vote, proposed: Option<Proposed>) {
        let height = vote.statement.height;
        let Some(rounds) = self.rounds.as_mut().filter(|open| height <= open.vote_set.height)
        else {
            return self.early.hold(vote, proposed);
        };
        self.last_votes.note(&vote);
        self.cx.recent_votes.note(&vote);
        if height < rounds.vote_set.height
            || rounds.blocks.is_committing()
            || !rounds.wants(&vote, proposed.is_some())
        {
            return;
        }
        if matches!(vote.statement.ballot, Ballot::Propose { .. }) {
            self.check_vote(vote, proposed);
        } else {
            rounds.add_unverified(vote, &mut self.cx);
        }
    }

    pub(super) fn check_vote(&mut self, vote: Vote, proposed: Option<Proposed>) -> bool {
        let from = (Some(vote.signer) != self.cx.me).then_some(Peer::Validator(vote.signer));
        self.check(from, Unchecked::Vote(vote, proposed))
    }

    /// A batch `is_pushed` if it comes from its lane or that lane's relay, and else it was pulled.
    pub(super) fn receive_batch(&mut self, from: ValidatorId, is_pushed: bool, batch: Arc<Batch>) {
        let (cx, Some(rounds)) = (&mut self.cx, &mut self.rounds) else { return };
        let (lane, committee) = (batch.lane(), &rounds.vote_set.committee);
        // A block that names it is invalid, since a build that knows only this version cannot read it.
        if !batch.is_usable_in(committee.version) {
            return;
        }
        if is_pushed && committee.member(lane).is_some() {
            if cx.take_batch(from, batch.clone()) {
                return rounds.on_cut(cx);
            }
            cx.health.on_copy(batch.hash());
            self.ahead.hold(from, &batch, (rounds.vote_set.height, cx.tempo()), cx.limits);
        }
        if !cx.batch_store.fill(&batch, cx.limits) || is_pushed {
            return;
        }
        // The lane or its relay has withheld it. If a stand-in had it, the lane has sent it.
        if cx.sources.stand_ins().any(|id| id == from && cx.columns.is_shared(id, lane)) {
            return cx.sources.on_outrun(lane, &mut cx.fx);
        }
        let steady = cx.peers.validator(lane).is_some_and(|l| l.since + STEADY_LINK < cx.fx.now);
        if steady && !cx.is_backlogged() && rounds.blocks.blames(lane, &rounds.vote_set) {
            match rounds.blocks.is_hasty {
                true => cx.health.await_copy(batch.hash(), lane, cx.columns.column(lane)),
                false => cx.health.on_pulled(lane, cx.columns.column(lane)),
            }
        }
    }

    fn receive_answer(&mut self, from: ValidatorId, answer: Box<Answer>) {
        let peer = Peer::Validator(from);
        if answer.report.signer != from {
            return;
        }
        self.cx.peers.saw_claim(peer, answer.report.open_height.back(1), self.cx.fx.now);
        if let Some(answer) = self.inquiries.receive(answer, &self.cx) {
            self.check(Some(peer), Unchecked::Answer(answer));
        }
    }

    fn answer(&mut self, to: Peer, inquiry: Inquiry) {
        let Some(rounds) = &self.rounds else { return };
        if !self.cx.peers.may_answer(to, Costly::Inquiry, self.cx.fx.now) {
            return;
        }
        let statements_of = |about| {
            let heights = self.previous.iter().chain([rounds]);
            let mut held: Vec<_> = heights.flat_map(|height| height.statements_of(about)).collect();
            held.extend(self.last_votes.of(about).filter(|last| !held.contains(last)).cloned());
            held.into_iter().chain(self.early.statements_of(about))
        };
        let shown = inquiry.about.into_iter().flat_map(statements_of).take(Report::MAX_SHOWN);
        if let Some(answer) = self.cx.core.answer(inquiry, shown.collect()) {
            self.cx.fx.after_sync(Waiting::Answer(To::One(to), answer));
        }
    }

    /// Returns whether a verdict will come.
    pub(super) fn check(&mut self, from: Option<Peer>, item: Unchecked) -> bool {
        let Some(rounds) = &mut self.rounds else { return false };
        if from.is_some() && self.cx.core.is_left_to_sync() {
            return false;
        }
        let has_room = from.is_none_or(|peer| self.cx.peers.start_check(peer));
        if has_room {
            let schedule = rounds.tip.schedule.clone();
            self.cx.fx.ready.checks.push(Check { schedule, from, item });
        } else {
            rounds.vote_batcher.distrust(self.cx.fx.now);
        }
        has_room
    }

    pub(super) fn on_checked(&mut self, Checked { from, verdict, batched_at }: Checked) {
        let (cx, Some(rounds)) = (&mut self.cx, &mut self.rounds) else { return };
        from.into_iter().for_each(|peer| cx.peers.end_check(peer));
        if batched_at == Some(rounds.vote_set.height) {
            rounds.vote_batcher.on_checked();
        }
        match verdict {
            Ok(Valid::Vote(vote, proposed)) if vote.statement.height == rounds.vote_set.height => {
                rounds.on_vote(vote, proposed, cx);
            }
            Ok(Valid::Vote(..) | Valid::Superfluous) => {}
            Ok(Valid::Certificate(certificate)) => {
                rounds.on_certificate(Arc::new(certificate), from.is_none(), cx);
            }
            Ok(Valid::Conflict(pair)) => cx.fx.event(Event::Equivocation(pair)),
            Ok(Valid::Answer(answer)) => self.inquiries.verified.push(answer),
            Err(rejection) => {
                rounds.vote_batcher.distrust(cx.fx.now);
                tracing::debug!(?from, %rejection, "refused a signed message");
                if let Some(Peer::Validator(signer)) = from
                    && cx.sources.on_forgery(signer, &mut cx.fx)
                {
                    return;
                }
                let blame = |peer| Event::Misbehaved(peer, "a signature that is not valid");
                cx.fx.ready.events.extend(from.map(blame));
            }
        }
    }
}

/// This bounds what waits unverified.
pub(super) fn is_oversized(vote: &Vote, block: Option<&Block>) -> bool {
    vote.signatures.0.len() > Suite::LONGEST_VOTE
        || block.is_some_and(|block| block.batches.len() > Limits::BATCHES)
}
