//! The rounds of one height: takes votes, proposals and blocks to the core, and carries out what it
//! decides.

mod doubts;
mod leading;
mod skipping;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{Ballot, Certificate, Height, Round, Statement, ValidatorId, Verified, Vote};
use keyturn_consensus::{Action, Certified, Input as CoreInput, Proposal, VoteRequest, VoteSet};
use keyturn_crypto::Hash;
use keyturn_governance::Leaders;

use super::Context;
use super::blocks::Blocks;
use super::check::Proposed;
use super::dating::{Calendar, Date, Stamp};
use super::vote_batcher::VoteBatcher;
use crate::broadcast::{Phase, Step};
use crate::effects::to;
use crate::gated::{Casting, Waiting};
use crate::replica::tuning::{ROUNDS_AHEAD, asking_time, lateness, relay_patience, stall_after};
use crate::{Block, Consensus, Draft, Event, Lack, Record, Tip};

#[derive(Debug, Clone, Copy)]
struct Offered {
    proposal: Proposal,
    /// When its leader held the block to be due.
    due: Duration,
    date: Date,
}

/// What may still come of the current round.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Outlook {
    /// It has no justified proposal yet.
    NoProposal,
    MayCommit,
    /// This node waits for others to vouch for the date of the proposal's block.
    InDoubt,
    /// This node will not prepare the proposal's block.
    Refused,
}

#[derive(Debug)]
pub struct Rounds {
    pub tip: Arc<Tip>,
    /// Those of the next height, if this one changes no committee and skips no further round.
    next_leaders: Leaders,
    pub vote_set: VoteSet,
    pub vote_batcher: VoteBatcher,
    /// When the last vote was counted.
    pub heard_at: Duration,
    pub blocks: Blocks,
    /// The core's round.
    pub round: Round,
    /// When this node entered the round, and when the round's leader should propose.
    pub entered: Duration,
    pub starts: Duration,
    /// Whether a prepare certificate opened the round, so that a commit is likely on its way.
    expects_commit: bool,
    /// The first valid proposal of each round.
    proposals: BTreeMap<Round, Offered>,
    building: Option<Round>,
    /// The block that this node has built in that round, until its batches are on disk.
    built: Option<Hash>,
    /// This node's draft, until its proposal follows.
    draft: Option<Draft>,
    /// Whether a quorum needs four fifths of the live weight, and so waits for its stragglers.
    is_tight: bool,
    /// If not, this node must ask for each certificate, and cannot lead.
    pub is_linked_to_a_quorum: bool,
    /// Whether some lanes have cut.
    has_cuts: bool,
    /// The last round whose leader was asked for a sign of life, and when.
    probed: Option<(Round, Duration)>,
    gave_up: Option<Round>,
    /// How often this node has shown the round's prepares to those who may doubt its block's date.
    reassurances: u32,
}

impl Rounds {
    pub fn new(tip: Arc<Tip>, cx: &Context) -> Self {
        let vote_set = VoteSet::new(tip.height.next(), tip.schedule.clone());
        let live = cx.peers.live(vote_set.height).map(|(id, _)| id).chain(cx.me);
        Self {
            is_tight: 6 * vote_set.committee.weight_of(live).0
                < 5 * vote_set.committee.total_weight().0,
            next_leaders: tip.succession.after(&vote_set.committee, Round(0)),
            is_linked_to_a_quorum: cx.is_linked_to_a_quorum(&vote_set.committee),
            vote_set,
            tip,
            vote_batcher: VoteBatcher::default(),
            heard_at: cx.fx.now,
            blocks: Blocks::default(),
            round: Round(0),
            entered: cx.fx.now,
            starts: cx.pacemaker.due.max(cx.fx.now),
            expects_commit: false,
            proposals: BTreeMap::new(),
            building: None,
            built: None,
            draft: None,
            has_cuts: false,
            probed: None,
            gave_up: None,
            reassurances: 0,
        }
    }

    pub fn leader(&self, round: Round) -> ValidatorId {
        self.tip.leaders.of(round)
    }

    /// The present round of this height, or the first of the next.
    pub fn round_at(&self, height: Height) -> Round {
        if height > self.vote_set.height { Round(0) } else { self.round }
    }

    /// The leader of a round of this height, or most likely of the next.
    pub fn likely_leader(&self, height: Height, round: Round) -> ValidatorId {
        if height > self.vote_set.height { self.next_leaders.of(round) } else { self.leader(round) }
    }

    pub fn calendar<'a>(&'a self, cx: &'a Context) -> Calendar<'a> {
        Calendar {
            clocks: &cx.clocks,
            now: cx.fx.now,
            committee: &self.vote_set.committee,
            earliest_ms: self.tip.earliest_ms,
        }
    }

    /// All that this node holds of `signer`'s statements, verified or not.
    pub fn statements_of(&self, signer: ValidatorId) -> impl Iterator<Item = Vote> {
        self.vote_set
            .statements_of(signer)
            .into_iter()
            .chain(self.vote_batcher.statements_of(signer))
    }

    /// Whether a vote or proposal of this height is worth verifying.
    pub fn wants(&self, vote: &Vote, has_block: bool) -> bool {
        let Statement { round, ballot, .. } = vote.statement;
        let is_proposal = matches!(ballot, Ballot::Propose { .. });
        round.0 <= self.round.0.saturating_add(ROUNDS_AHEAD)
            && (!is_proposal || vote.signer == self.leader(round))
            && (self.vote_set.lacks(vote) || (has_block && !self.proposals.contains_key(&round)))
    }

    pub fn on_vote(&mut self, vote: Verified<Vote>, proposed: Option<Proposed>, cx: &mut Context) {
        if let Some(proposed) = proposed {
            self.on_proposal(vote.statement, proposed, cx);
        }
        if !self.vote_set.lacks(&vote) {
            return;
        }
        self.heard_at = cx.fx.now;
        let counted = self.vote_set.count(vote);
        if let Some([first, _]) = &counted.conflict {
            cx.recent_votes.on_reported(first);
            self.vote_batcher.distrust(cx.fx.now);
        }
        cx.fx.ready.events.extend(counted.conflict.map(|both| Event::Equivocation(both.into())));
        if let Some(certificate) = counted.certificate {
            self.on_certificate(certificate, false, cx);
        }
    }

    fn on_proposal(&mut self, statement: Statement, proposed: Proposed, cx: &mut Context) {
        let Statement { round, ballot: Ballot::Propose { block, prepared }, .. } = statement else {
            return;
        };
        let is_new_here = prepared.is_some() || proposed.block.header.round == round;
        let leader = self.leader(round);
        let date = if prepared.is_none() {
            self.calendar(cx).judge(Stamp::of(&proposed.block))
        } else {
            Date::Taken
        };
        if self.proposals.contains_key(&round)
            || !is_new_here
            || !self.blocks.add_proposed(block, proposed.block, leader, &self.vote_set, cx.limits)
        {
            return;
        }
        let drafted = cx.drafts.due(leader, (self.vote_set.height, round));
        let due = proposed.due.min(drafted.unwrap_or(Duration::MAX));
        let proposal = Proposal { round, block, prepared };
        self.proposals.insert(round, Offered { proposal, due, date });
        self.step(CoreInput::Proposed(proposal), cx);
        if round == self.round {
            cx.pacemaker.to_proposal.push(proposed.arrived.saturating_sub(self.starts));
        }
    }

    pub fn count_links(&mut self, cx: &Context) {
        self.is_linked_to_a_quorum = cx.is_linked_to_a_quorum(&self.vote_set.committee);
    }

    /// Whether this node has skipped the round, or expects the one before to commit.
    pub fn awaits_certificate(&self) -> bool {
        self.gave_up == Some(self.round) || self.expects_commit
    }

    /// Takes a certificate. It `is_stored` if it comes from this node's own record.
    pub fn on_certificate(&mut self, held: Certified, is_stored: bool, cx: &mut Context) {
        let Statement { height, round, ballot } = held.statement;
        if !self.vote_set.lacks_certificate(&held.statement) {
            return;
        }
        match ballot {
            Ballot::Commit(_) => {
                cx.pacemaker.decided = Some(cx.fx.now);
                let delay = cx.fx.now.saturating_sub(cx.pacemaker.due);
                cx.fx.event(Event::Decided { height, round, delay });
            }
            Ballot::Prepare(_) if round == self.round && self.gave_up != Some(round) => {
                cx.pacemaker.to_prepared.push(cx.fx.now.saturating_sub(self.starts));
            }
            _ => {}
        }
        if matches!(ballot, Ballot::Prepare(_)) && !is_stored {
            let slack = lateness(cx.pacemaker.block, cx.pacemaker.to_prepared.typical());
            cx.health.expect_votes(height, cx.fx.now + slack + cx.subscribers.longest_wait());
        }
        self.vote_set.certificates.keep(held.clone());
        let input = if is_stored { CoreInput::StoredCertificate } else { CoreInput::Certificate };
        self.step(input(held), cx);
    }

    /// Takes a commit certificate that sync has found, if this node holds the block. Whoever formed
    /// it may withhold the body or have lost it, and then the voters have the only copies.
    pub fn on_synced_certificate(&mut self, held: Certified, cx: &mut Context) {
        if matches!(held.statement.ballot, Ballot::Commit(hash) if self.blocks.get(&hash).is_some())
        {
            self.on_certificate(held, false, cx);
        }
    }

    /// Gives the core an input, and carries out its actions.
    pub fn step(&mut self, input: CoreInput, cx: &mut Context) {
        for action in cx.core.step(input) {
            match action {
                Action::Sign(request) => self.cast(request, cx),
                Action::Adopt(vote) => cx.fx.record(Record::Signed(vote)),
                Action::Store(held) => {
                    cx.fx.record(Record::Certificate(Arc::new(Certificate::clone(&held))));
                }
                Action::MarkLost(lost) => cx.fx.gated().lost = Some(lost),
                Action::ForgetEarlierIds => cx.fx.gated().forgets_earlier_ids = true,
                Action::Enter { round, prepared } => {
                    (self.round, self.entered, self.expects_commit) = (round, cx.fx.now, prepared);
                    self.reassurances = 0;
                    let wait = if prepared { cx.pacemaker.commit_wait() } else { Duration::ZERO };
                    self.starts = cx.pacemaker.due.max(cx.fx.now + wait);
                    if self.vote_set.certificates.skips_between(None, round) {
                        let committee = &self.vote_set.committee;
                        self.next_leaders = self.tip.succession.after(committee, round);
                    } else {
                        // A block that was drafted ahead has no justification.
                        self.building = None;
                    }
                }
            }
        }
    }

    /// Gives the round its full time from now on, for a node that only now begins to vote.
    pub fn join(&mut self, cx: &Context) {
        self.entered = cx.fx.now;
        self.starts = self.starts.max(cx.fx.now);
    }

    /// This round's proposal, if the certificates at hand justify it.
    fn justified(&self) -> Option<Offered> {
        let offered = self.proposals.get(&self.round).copied();
        offered.filter(|it| self.vote_set.certificates.justify(it.proposal))
    }

    /// The leader of a proposal that rests on certificates that this node lacks.
    pub fn leader_ahead(&self) -> Option<ValidatorId> {
        let (&round, offered) = self.proposals.range(self.round..).next_back()?;
        (!self.vote_set.certificates.justify(offered.proposal)).then(|| self.leader(round))
    }

    /// Whether the height waits for more votes on `statement` than have come.
    pub fn lacks_votes(&self, statement: &Statement) -> bool {
        let is_passed = statement.ballot == Ballot::Skip && statement.round < self.round;
        !is_passed
            && self.vote_set.certificates.committed().is_none()
            && self.vote_set.lacks_certificate(statement)
            && !self.vote_batcher.has_enough(statement, &self.vote_set.committee)
    }

    /// Whether the height waits for more items of `phase` than have come.
    pub fn lacks(&self, phase: Phase) -> bool {
        match phase.step {
            Step::Batch | Step::Draft | Step::Propose => !self.blocks.has_begun(),
            Step::Prepare | Step::CommitOrSkip => {
                // A few skips of a prepared round say nothing of its commit votes.
                let is_prepared =
                    self.vote_set.certificates.prepared().any(|it| it.0 == phase.round);
                let is_moot = |it: &Statement| {
                    is_prepared && it.ballot == Ballot::Skip && self.vote_set.lacks_certificate(it)
                };
                let sent = self.vote_batcher.statements().filter(|it| Phase::of(it) == phase);
                sent.filter(|it| !is_moot(it)).all(|statement| self.lacks_votes(statement))
            }
        }
    }

    /// A batch has come. Once some lanes have cut, each relay should bring cuts by the time that the
    /// block is due. One that has died is so replaced before the draft needs it.
    pub fn on_cut(&mut self, cx: &mut Context) {
        if cx.columns.has_relays()
            && !self.has_cuts
            && 3 * cx.batch_store.heard().count() >= cx.columns.length()
        {
            self.has_cuts = true;
            let patience = cx.relay_silence();
            let by =
                (cx.pacemaker.due + cx.batch_store.last_block_cost / 4).max(cx.fx.now + patience);
            cx.sources.expect(
                Phase::cut(self.vote_set.height),
                Lack { since: cx.fx.now, by },
                patience,
            );
        }
    }

    /// Takes a vote that is not verified yet.
    pub fn add_unverified(&mut self, vote: Vote, cx: &mut Context) {
        let (statement, total) = (vote.statement, self.vote_set.committee.total_weight());
        let is_few = |it: &VoteBatcher| it.weight_on(&statement).is_under_a_third_of(total);
        let was_few = is_few(&self.vote_batcher);
        let is_in_column = cx.me.is_some_and(|me| cx.columns.is_shared(me, vote.signer));
        let lacked = self.lacks_votes(&statement);
        self.vote_batcher.add(vote, &self.vote_set, cx.fx.now);
        if lacked && (self.is_tight || !self.lacks_votes(&statement)) {
            let sent = self.vote_batcher.weight_on(&statement).0 as f64 / total.0 as f64;
            cx.subscribers.hurry(2.0 / 3.0 - sent, cx.fx.now);
        }
        // If most relays have died, a third of the votes never comes. Then this node's own column shows
        // that others should have voted by now. Its own vote shows nothing, since it may be early.
        let (phase, silence) = (Phase::of(&statement), cx.relay_silence());
        let wait = if was_few && !is_few(&self.vote_batcher) {
            silence
        } else if is_in_column && cx.subscribers.has_half_of(phase) {
            relay_patience(cx.pacemaker.to_prepared.typical()) * 2 / 3
        } else {
            return;
        };
        cx.sources.expect(phase, Lack { since: cx.fx.now, by: cx.fx.now + wait }, silence);
    }

    /// Does all that the height allows now. A node that does not vote only follows.
    pub fn act(&mut self, cx: &mut Context) {
        if let Some((block, certificate)) = self.vote_set.certificates.committed() {
            return self.blocks.commit(block, certificate, &self.vote_set, cx);
        }
        let votes = cx.core.is_voting();
        if votes {
            for (round, block) in cx.core.blocks_to_prepare_again() {
                self.execute(round, block, cx);
            }
            if cx.fx.reached(cx.pacemaker.due + stall_after(cx.pacemaker.block)) {
                self.echo(cx);
                self.pass_split_rounds(cx);
            }
        }
        self.settle_doubt(cx);
        self.reassure(cx);
        let outlook = match self.justified() {
            Some(Offered { date: Date::Refused, .. }) => Outlook::Refused,
            Some(Offered { date: Date::InDoubt(_), .. }) => Outlook::InDoubt,
            Some(Offered { proposal, due, .. }) => {
                // A liar leads some later round of most heights, so only a justified proposal sets
                // the pace.
                cx.pacemaker.observe_leader(due);
                self.execute(self.round, proposal.block, cx)
            }
            None => {
                let prepared = self.vote_set.certificates.prepared().next_back();
                if let Some((_, block)) = prepared.filter(|it| !self.blocks.is_gathered(&it.1)) {
                    self.blocks.gather(block, None, &self.vote_set, cx);
                }
                let round = self.drafting_round(cx);
                self.blocks.speculate(self.leader(round), round, votes, &self.vote_set, cx);
                self.propose(cx);
                Outlook::NoProposal
            }
        };
        if votes {
            self.watch_leader(outlook, cx);
        }
    }

    /// Has the block of `round` executed, and tells the core once it is valid and in the record.
    fn execute(&mut self, round: Round, block: Hash, cx: &mut Context) -> Outlook {
        let votes = cx.core.is_voting();
        match self.blocks.execute(block, self.leader(round), votes, &self.vote_set, cx) {
            Some(false) => return Outlook::Refused,
            Some(true) if votes => self.step(CoreInput::Valid(block), cx),
            Some(true) | None => {}
        }
        Outlook::MayCommit
    }

    /// Helps to form a lost prepare certificate again, even if the proposal never came here (rule 8).
    fn echo(&mut self, cx: &mut Context) {
        for others in self.vote_set.partly_prepared() {
            let (block, leader) = (others.block(), self.leader(others.round()));
            if self.blocks.execute(block, leader, true, &self.vote_set, cx) == Some(true) {
                self.step(CoreInput::Echo(others), cx);
            }
        }
    }

    /// Leaves a round whose lost prepare certificate may never form again, since its leader proposed
    /// two blocks (rule 9).
    fn pass_split_rounds(&mut self, cx: &mut Context) {
        for block in self.vote_set.unrivalled() {
            if self.vote_set.certificates.keep_unrivalled(block) {
                self.step(CoreInput::Unrivalled(block), cx);
            }
        }
    }

    fn cast(&mut self, request: VoteRequest, cx: &mut Context) {
        let statement @ Statement { ballot, .. } = request.statement();
        let phase = Phase::of(&statement);
        if phase.step != Step::Propose {
            // An early skip may be this node's alone, and the round has yet to take its course.
            let patience = relay_patience(cx.pacemaker.to_prepared.typical());
            let from = if ballot == Ballot::Skip { self.starts } else { Duration::ZERO };
            let deadline = cx.fx.now.max(from) + patience + asking_time(cx.columns.members());
            cx.sources.await_certificate(phase, deadline);
        }
        let mut block = self.proposed_block(ballot);
        // The draft has named a new block's batches.
        if let (Some(block), Ballot::Propose { prepared: None, .. }) = (&mut block, ballot) {
            *block = Arc::new(block.with_batches(Vec::new()));
        }
        let block = block.map(|block| (block, cx.pacemaker.late_us(cx.fx.now)));
        let is_proposal = phase.step == Step::Propose;
        let draft = self.draft.take_if(|draft| is_proposal && draft.round == phase.round);
        // A missing vote shows among the others, but nothing would show that a relay has lost a proposal.
        let is_backed = |id: &_| is_proposal && !cx.subscribers.is_direct(*id, phase);
        let backups = cx.peers.validators().map(|(id, _)| id).filter(is_backed).map(to).collect();
        let hearers = cx.hearers(phase);
        cx.fx.after_sync(Waiting::Vote(Casting { request, block, hearers, backups, draft }));
    }

    fn proposed_block(&self, ballot: Ballot) -> Option<Arc<Block>> {
        let Ballot::Propose { block, .. } = ballot else { return None };
        self.blocks.get(&block).cloned()
    }

    /// This node's own statement as a message. A proposal goes with its block, if that is at hand.
    pub fn message(&self, vote: Vote, cx: &Context) -> Consensus {
        let late_us = cx.pacemaker.late_us(cx.fx.now);
        match self.proposed_block(vote.statement.ballot) {
            Some(block) => Consensus::Proposal(crate::Proposal { vote, block, late_us }),
            None => Consensus::Vote(vote),
        }
    }
}
