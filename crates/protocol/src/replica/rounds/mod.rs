//! The voting rules of one height.
//!
//! A commit certificate in round r rules out a skip certificate there, since no honest validator
//! signs both. So every later justified proposal carries the same block.

mod leading;
mod skipping;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{Ballot, Certificate, Round, Statement, ValidatorId, Verified, Vote};
use keyturn_crypto::Hash;

use super::Context;
use super::blocks::Blocks;
use super::check::Proposed;
use super::safety_rules::SigningIdentity;
use super::vote_batcher::VoteBatcher;
use super::vote_set::{VoteSet, block_of};
use crate::{Consensus, Event, Proposal, Record, Tip};

/// Votes further ahead than this are dropped. A node so far behind asks for certificates.
const ROUNDS_AHEAD: u32 = 8;

#[derive(Debug, Clone, Copy)]
struct Offered {
    block: Hash,
    /// The round whose prepare certificate it names.
    prepared: Option<Round>,
    /// When its leader held the block to be due.
    due: Duration,
}

#[derive(Debug)]
pub struct Rounds {
    pub tip: Arc<Tip>,
    pub vote_set: VoteSet,
    pub vote_batcher: VoteBatcher,
    /// When the last vote was counted.
    pub heard_at: Duration,
    pub blocks: Blocks,
    pub round: Round,
    /// When this node entered the round, and when the round's leader should propose.
    pub entered: Duration,
    pub starts: Duration,
    /// Whether a prepare certificate opened the round, so that a commit is likely on its way.
    expects_commit: bool,
    /// The first valid proposal of each round.
    proposals: BTreeMap<Round, Offered>,
    /// Certificates that the next signature may rest on, and that are not in the record yet.
    unrecorded: Vec<Record>,
    building: Option<Round>,
    gave_up: Option<Round>,
}

impl Rounds {
    pub fn new(tip: Arc<Tip>, cx: &Context) -> Self {
        Self {
            vote_set: VoteSet::new(tip.height.next(), tip.schedule.clone()),
            tip,
            vote_batcher: VoteBatcher::default(),
            heard_at: cx.fx.now,
            blocks: Blocks::default(),
            round: Round(0),
            entered: cx.fx.now,
            starts: cx.pacemaker.due,
            expects_commit: false,
            proposals: BTreeMap::new(),
            unrecorded: Vec::new(),
            building: None,
            gave_up: None,
        }
    }

    pub fn leader(&self, round: Round) -> ValidatorId {
        self.tip.leaders.of(round)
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
        if counted.conflict.is_some() {
            self.vote_batcher.distrust(cx.fx.now);
        }
        cx.fx.ready.events.extend(counted.conflict.map(|both| Event::Equivocation(both.into())));
        if let Some(certificate) = counted.certificate {
            self.on_certificate(certificate, true, cx);
        }
    }

    fn on_proposal(&mut self, statement: Statement, proposed: Proposed, cx: &mut Context) {
        let Statement { round, ballot: Ballot::Propose { block, prepared }, .. } = statement else {
            return;
        };
        let is_new_here = prepared.is_some() || proposed.block.header.round == round;
        let leader = self.leader(round);
        if self.proposals.contains_key(&round)
            || !is_new_here
            || !self.blocks.add_proposed(block, proposed.block, leader, &self.vote_set, cx.limits)
        {
            return;
        }
        let drafted = cx.drafts.due(leader, (self.vote_set.height, round));
        let due = proposed.due.min(drafted.unwrap_or(Duration::MAX));
        self.proposals.insert(round, Offered { block, prepared, due });
        if round == self.round {
            cx.pacemaker.to_proposal.push(proposed.arrived.saturating_sub(self.starts));
        }
    }

    /// Takes a certificate. It is `unrecorded` unless it comes from this node's own record.
    pub fn on_certificate(
        &mut self,
        held: Verified<Certificate>,
        unrecorded: bool,
        cx: &mut Context,
    ) {
        let Statement { height, round, ballot } = held.statement;
        if !self.vote_set.lacks_certificate(&held.statement) {
            return;
        }
        if let Ballot::Commit(_) = ballot {
            let delay = cx.fx.now.saturating_sub(cx.pacemaker.due);
            cx.fx.event(Event::Decided { height, round, delay });
        } else if unrecorded {
            self.unrecorded.push(Record::Certificate(Arc::new(Certificate::clone(&held))));
        }
        self.vote_set.keep(Arc::new(held));
        let prepared = matches!(ballot, Ballot::Prepare(_));
        if prepared && round == self.round && self.gave_up != Some(round) {
            cx.pacemaker.to_prepared.push(cx.fx.now.saturating_sub(self.starts));
        }
        self.enter(round.next(), prepared, cx);
    }

    /// Enters `round`, unless this node is past it: its round never falls.
    pub fn enter(&mut self, round: Round, expects_commit: bool, cx: &Context) {
        if round > self.round {
            (self.round, self.entered, self.expects_commit) = (round, cx.fx.now, expects_commit);
            let wait = if expects_commit { cx.pacemaker.commit_wait() } else { Duration::ZERO };
            self.starts = cx.pacemaker.due.max(cx.fx.now + wait);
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
        offered.filter(|it| self.vote_set.justifies(self.round, it.block, it.prepared))
    }

    /// The leader of a proposal that rests on certificates that this node lacks.
    pub fn leader_ahead(&self) -> Option<ValidatorId> {
        let (&round, &Offered { block, prepared, .. }) =
            self.proposals.range(self.round..).next_back()?;
        (!self.vote_set.justifies(round, block, prepared)).then(|| self.leader(round))
    }

    /// Whether the height is decided, and this node is still pulling a part of the block.
    pub fn is_held_up(&self) -> bool {
        let decided = self.vote_set.committed().and_then(|held| block_of(&held.statement));
        decided.is_some_and(|block| self.blocks.is_pulling(&block))
    }

    /// Does all that the height allows now. Without a `identity` the node follows and signs nothing.
    pub fn act(&mut self, identity: Option<&SigningIdentity>, cx: &mut Context) {
        if let Some(identity) = identity {
            self.record_certificates(cx);
            // Even if the height is decided here: with many down, peers need nearly every vote.
            for (round, block) in self.vote_set.prepared() {
                self.cast(identity, round, Ballot::Commit(block), cx);
            }
        }
        if let Some(certificate) = self.vote_set.committed() {
            let block = block_of(&certificate.statement).expect("a commit names a block");
            return self.blocks.commit(block, certificate, &self.vote_set, cx);
        }
        if let Some(identity) = identity.filter(|_| cx.safety_rules.lost) {
            self.prepare_again(identity, cx);
        }
        let Some(Offered { block, due, .. }) = self.justified() else {
            let prepared = self.vote_set.prepared().next_back();
            if let Some((_, block)) = prepared.filter(|(_, block)| !self.blocks.is_gathered(block))
            {
                self.blocks.gather(block, None, &self.vote_set, cx);
            }
            let leader = self.leader(self.round);
            self.blocks.speculate(leader, self.round, identity.is_some(), &self.vote_set, cx);
            if let Some(identity) = identity {
                self.propose(identity, cx);
                self.watch_leader(identity, None, cx);
            }
            return;
        };
        // A liar leads some later round of most heights, so only a justified proposal sets the pace.
        cx.pacemaker.observe_leader(due);
        let proposer = self.leader(self.round);
        let valid = self.blocks.execute(block, proposer, identity.is_some(), &self.vote_set, cx);
        if let Some(identity) = identity {
            if valid == Some(true) {
                self.cast(identity, self.round, Ballot::Prepare(block), cx);
            }
            self.watch_leader(identity, Some(valid != Some(false)), cx);
        }
    }

    /// A lost record may have held the only certificate behind a commit vote that peers have shown.
    /// This node cannot skip that round, so it helps to form the certificate again. Its commit shows
    /// that the block was justified.
    fn prepare_again(&mut self, identity: &SigningIdentity, cx: &mut Context) {
        for Vote { statement, .. } in cx.safety_rules.signed_at(self.vote_set.height) {
            let Statement { round, ballot: Ballot::Commit(block), .. } = statement else {
                continue;
            };
            let ballot = Ballot::Prepare(block);
            if self.vote_set.lacks_certificate(&Statement { ballot, ..statement })
                && self.blocks.execute(block, self.leader(round), true, &self.vote_set, cx)
                    == Some(true)
            {
                self.cast(identity, round, ballot, cx);
            }
        }
    }

    fn record_certificates(&mut self, cx: &mut Context) {
        self.unrecorded.drain(..).for_each(|record| cx.fx.record(record));
    }

    fn cast(&self, identity: &SigningIdentity, round: Round, ballot: Ballot, cx: &mut Context) {
        let statement = Statement { height: self.vote_set.height, round, ballot };
        let Some(vote) = cx.safety_rules.sign(identity, statement, &mut cx.fx) else { return };
        let mut message = self.message(vote, cx);
        if let (Consensus::Proposal(drafted), Ballot::Propose { prepared: None, .. }) =
            (&mut message, ballot)
        {
            drafted.block = Arc::new(drafted.block.with_batches(Vec::new()));
        }
        cx.fx.publish(identity.id, message);
    }

    /// This node's own statement as a message. A proposal goes with its block, if that is at hand.
    pub fn message(&self, vote: Vote, cx: &Context) -> Consensus {
        let block = match vote.statement.ballot {
            Ballot::Propose { block, .. } => self.blocks.get(&block).cloned(),
            _ => None,
        };
        let late_us = cx.pacemaker.late_us(cx.fx.now);
        match block {
            Some(block) => Consensus::Proposal(Proposal { vote, block, late_us }),
            None => Consensus::Vote(vote),
        }
    }
}
