//! Takes each message from a peer, and each verdict on one, to where it belongs.

use std::sync::Arc;

use keyturn_chain::{Ballot, ValidatorId, Vote};
use keyturn_consensus::{Answer, Inquiry, Report};
use keyturn_ledger::Batch;

use super::Replica;
use super::check::{Check, Checked, Proposed, Unchecked, Valid};
use super::effects::to;
use super::peers::Costly;
use super::relay::is_relayed;
use super::repair::send_certificates;
use super::tuning::{MAX_SIGNATURE_BYTES, RELAYED_AHEAD_BLOCKS, STEADY_LINK};
use crate::mempool::Limits;
use crate::{Consensus, Event, Feed, Peer, Proposal, Task, To, Want};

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
                if let (Peer::Validator(id), false) = (from, voting) {
                    self.cx.sources.drop_relay(id, &mut self.cx.fx);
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
            (_, Consensus::Forward(bundle)) => {
                if self.cx.lane().is_some()
                    && self.cx.own_lane.admits(from, &bundle, self.cx.limits)
                {
                    self.cx.fx.task(Task::CheckForwarded(from, bundle));
                }
            }
            (Peer::Validator(id), message) => self.receive_from_validator(id, message),
            // A validator that this node cannot identify yet is a guest, and only sync helps then.
            (Peer::Guest(_), Consensus::Vote(vote)) => {
                self.cx.peers.saw_vote(from, vote.statement.height, now);
            }
            (Peer::Guest(_), _) => {}
        }
    }

    fn receive_from_validator(&mut self, id: ValidatorId, message: Consensus) {
        let (from, now, open) = (Peer::Validator(id), self.cx.fx.now, self.open_height());
        match (message, &mut self.rounds) {
            (Consensus::Vote(vote), _) => self.receive_vote(id, vote, None),
            (Consensus::Proposal(Proposal { vote, block, late_us }), _) => {
                let due = self.cx.peers.time_there(from, late_us, now);
                self.cx.pacemaker.glimpse(vote.statement.height, due);
                self.receive_vote(id, vote, Some(Proposed { block, due, arrived: now }));
            }
            (Consensus::Relayed(votes), _) => self.receive_relayed(id, Arc::unwrap_or_clone(votes)),
            (Consensus::Feed(feed), _) => self.receive_feed(id, feed),
            (Consensus::Batch(batch), _) => self.receive_batch(id, batch),
            (Consensus::Draft(draft), _) => {
                let due = self.cx.peers.time_there(from, draft.late_us, now);
                self.cx.drafts.note(id, draft, due, open);
            }
            (Consensus::Complaint, Some(rounds)) => {
                if let Some(me) = self.cx.lane() {
                    self.cx.health.on_complaint(
                        id,
                        me,
                        &rounds.vote_set.committee,
                        &mut self.cx.fx,
                    );
                }
            }
            (Consensus::Limping { from }, _) => self.cx.health.on_limping(id, from),
            (Consensus::Answer(answer), _) => self.receive_answer(id, answer),
            (Consensus::Holding { height, batches }, _) if height == open => {
                self.cx.batch_store.note_holder(id, batches);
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
                    self.repair.send_batch(id, hash, rounds, &mut self.cx);
                }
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

    fn receive_vote(&mut self, id: ValidatorId, vote: Vote, proposed: Option<Proposed>) {
        let from = Peer::Validator(id);
        if vote.signer != id
            || vote.signatures.0.len() > MAX_SIGNATURE_BYTES
            || proposed.as_ref().is_some_and(|with| with.block.batches.len() > Limits::BATCHES)
        {
            return self.cx.fx.event(Event::Misbehaved(from, "an oversized vote, or another's"));
        }
        if let Some(me) = self.cx.me {
            self.cx.subscribers.offer(&vote, me, self.cx.fx.now);
        }
        self.note_voter(&vote, None);
        self.consider(vote, proposed);
    }

    /// Takes an unverified vote as a sign of life.
    fn note_voter(&mut self, Vote { signer, statement, .. }: &Vote, relay: Option<ValidatorId>) {
        let cx = &mut self.cx;
        if is_relayed(statement) {
            cx.sources.saw_vote(*signer, statement, relay);
        }
        // A few lying relays could otherwise make it seem that the chain is far ahead.
        if relay.is_none() || statement.height <= cx.core.height().next() {
            cx.peers.saw_vote(Peer::Validator(*signer), statement.height, cx.fx.now);
            self.roll_call.saw_vote(*signer, statement.height, cx.fx.now);
            if is_relayed(statement) {
                cx.health.saw_vote(*signer, statement.height);
            }
        }
    }

    fn receive_relayed(&mut self, relay: ValidatorId, votes: Vec<Vote>) {
        let Some(committee) = self.rounds.as_ref().map(|it| it.vote_set.committee.clone()) else {
            return;
        };
        let furthest = self.open_height() + RELAYED_AHEAD_BLOCKS;
        for vote in votes {
            if !is_relayed(&vote.statement) || vote.signatures.0.len() > MAX_SIGNATURE_BYTES {
                let relay = Peer::Validator(relay);
                return self.cx.fx.event(Event::Misbehaved(relay, "a vote that is never relayed"));
            }
            if self.cx.sources.accepts(relay, vote.signer)
                && committee.member(vote.signer).is_some()
                && vote.statement.height <= furthest
            {
                self.note_voter(&vote, Some(relay));
                self.consider(vote, None);
            }
        }
    }

    fn receive_feed(&mut self, peer: ValidatorId, feed: Feed) {
        let cx = &mut self.cx;
        let was_direct = cx.subscribers.is_direct(peer);
        cx.subscribers.set(peer, feed);
        cx.sources.on_feed(peer, feed, &mut cx.fx);
        if feed == Feed::Own
            && !was_direct
            && cx.subscribers.may_repeat(peer, cx.core.signed().count())
        {
            // The peer may have asked because it is stuck at the height that this node has just left.
            for vote in cx.core.last_commits().filter(|_| self.was_voting) {
                cx.fx.send_after_sync(to(peer), Consensus::Vote(vote.clone()));
            }
            self.repeat_votes_to(peer);
        }
    }

    /// Has a vote verified if it is news for the open height, or holds it for a later one.
    pub(super) fn consider(&mut self, vote: Vote, proposed: Option<Proposed>) {
        let height = vote.statement.height;
        let Some(rounds) = self.rounds.as_mut().filter(|open| height <= open.vote_set.height)
        else {
            return self.early.hold(vote, proposed);
        };
        if height < rounds.vote_set.height
            || rounds.blocks.is_committing()
            || !rounds.wants(&vote, proposed.is_some())
        {
            return;
        }
        if matches!(vote.statement.ballot, Ballot::Propose { .. }) {
            self.check_vote(vote, proposed);
        } else {
            rounds.vote_batcher.add(vote, &rounds.vote_set, self.cx.fx.now);
        }
    }

    pub(super) fn check_vote(&mut self, vote: Vote, proposed: Option<Proposed>) {
        let from = (Some(vote.signer) != self.cx.me).then_some(Peer::Validator(vote.signer));
        self.check(from, Unchecked::Vote(vote, proposed));
    }

    fn receive_batch(&mut self, from: ValidatorId, batch: Arc<Batch>) {
        let (cx, Some(rounds)) = (&mut self.cx, &self.rounds) else { return };
        let lane = batch.lane();
        // A block that names it is invalid, since a build that knows only this version cannot read it.
        if !batch.is_usable_in(rounds.vote_set.committee.version) {
            return;
        }
        let is_pushed = from == lane && rounds.vote_set.committee.member(lane).is_some();
        if !(if is_pushed {
            cx.batch_store.push(&batch, cx.limits)
        } else {
            cx.batch_store.fill(&batch)
        }) {
            return;
        }
        if is_pushed {
            self.batch_timer.loans.saw_batch(lane);
            return cx.pre_verifying.add(batch, &mut cx.fx);
        }
        let steady = cx.peers.validator(lane).is_some_and(|l| l.since + STEADY_LINK < cx.fx.now);
        if steady && rounds.blocks.blames(lane, &rounds.vote_set) {
            cx.health.on_pulled(lane);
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
            heights
                .flat_map(move |height| height.statements_of(about))
                .chain(self.early.statements_of(about))
        };
        let shown = inquiry.about.into_iter().flat_map(statements_of).take(Report::MAX_SHOWN);
        if let Some(answer) = self.cx.core.answer(inquiry, shown.collect()) {
            self.cx.fx.send_after_sync(To::One(to), Consensus::Answer(Box::new(answer)));
        }
    }

    pub(super) fn check(&mut self, from: Option<Peer>, item: Unchecked) {
        let Some(rounds) = &mut self.rounds else { return };
        if from.is_some() && self.cx.core.is_left_to_sync() {
            return;
        }
        if from.is_none_or(|peer| self.cx.peers.start_check(peer)) {
            let schedule = rounds.tip.schedule.clone();
            self.cx.fx.ready.checks.push(Check { schedule, from, item });
        } else {
            rounds.vote_batcher.distrust(self.cx.fx.now);
        }
    }

    pub(super) fn on_checked(&mut self, Checked { from, verdict }: Checked) {
        let (cx, Some(rounds)) = (&mut self.cx, &mut self.rounds) else { return };
        from.into_iter().for_each(|peer| cx.peers.end_check(peer));
        match verdict {
            Ok(Valid::Vote(vote, proposed)) if vote.statement.height == rounds.vote_set.height => {
                rounds.on_vote(vote, proposed, cx);
            }
            Ok(Valid::Vote(..) | Valid::Superfluous) => {}
            Ok(Valid::Certificate(certificate)) => {
                rounds.on_certificate(Arc::new(certificate), from.is_none(), cx);
            }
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
