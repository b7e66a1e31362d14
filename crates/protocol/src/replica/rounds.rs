//! The voting rules of one height.
//!
//! A commit certificate in round r rules out a skip certificate there, since no honest validator
//! signs both. So every later justified proposal carries the same block.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{Ballot, Certificate, Round, Statement, ValidatorId, Verified, Vote};
use keyturn_crypto::Hash;
use keyturn_ledger::Leaders;

use super::Context;
use super::blocks::Blocks;
use super::check::Proposed;
use super::effects::{EVERYONE, to};
use super::lanes::short;
use super::pen::Seat;
use super::poll::{Poll, block_of};
use super::sieve::Sieve;
use crate::{Block, Consensus, Draft, Event, Proposal, Record, Task, Tip};

/// Votes further ahead than this are dropped. A node so far behind asks for certificates.
const ROUNDS_AHEAD: u32 = 8;
/// How long a leader waits past the due time for the batches of busy lanes.
const LANE_PATIENCE: Duration = Duration::from_millis(50);
/// How long a live leader's last vote may trail those of the quorum, beyond the way from there.
const SILENCE: Duration = Duration::from_millis(30);
/// A round that starts this long after the block was due follows a timeout.
const AFTER_TIMEOUT: Duration = Duration::from_millis(100);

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
    pub poll: Poll,
    pub sieve: Sieve,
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
            poll: Poll::new(tip.height.next(), tip.schedule.clone()),
            tip,
            sieve: Sieve::default(),
            heard_at: cx.fx.now,
            blocks: Blocks::default(),
            round: Round(0),
            entered: cx.fx.now,
            starts: cx.pace.due,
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
        self.poll.statements_of(signer).into_iter().chain(self.sieve.statements_of(signer))
    }

    /// Whether a vote or proposal of this height is worth verifying.
    pub fn wants(&self, vote: &Vote, has_block: bool) -> bool {
        let Statement { round, ballot, .. } = vote.statement;
        let is_proposal = matches!(ballot, Ballot::Propose { .. });
        round.0 <= self.round.0.saturating_add(ROUNDS_AHEAD)
            && (!is_proposal || vote.signer == self.leader(round))
            && (self.poll.lacks(vote) || (has_block && !self.proposals.contains_key(&round)))
    }

    pub fn on_vote(&mut self, vote: Verified<Vote>, proposed: Option<Proposed>, cx: &mut Context) {
        if let Some(proposed) = proposed {
            self.on_proposal(vote.statement, proposed, cx);
        }
        if !self.poll.lacks(&vote) {
            return;
        }
        self.heard_at = cx.fx.now;
        let counted = self.poll.count(vote);
        if counted.conflict.is_some() {
            self.sieve.distrust(cx.fx.now);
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
            || !self.blocks.add_proposed(block, proposed.block, leader, &self.poll, cx.limits)
        {
            return;
        }
        let drafted = cx.drafts.due(leader, (self.poll.height, round));
        let due = proposed.due.min(drafted.unwrap_or(Duration::MAX));
        self.proposals.insert(round, Offered { block, prepared, due });
        if round == self.round {
            cx.pace.to_proposal.push(proposed.arrived.saturating_sub(self.starts));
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
        if !self.poll.lacks_certificate(&held.statement) {
            return;
        }
        if let Ballot::Commit(_) = ballot {
            let delay = cx.fx.now.saturating_sub(cx.pace.due);
            cx.fx.event(Event::Decided { height, round, delay });
        } else if unrecorded {
            self.unrecorded.push(Record::Certificate(Arc::new(Certificate::clone(&held))));
        }
        self.poll.keep(Arc::new(held));
        let prepared = matches!(ballot, Ballot::Prepare(_));
        if prepared && round == self.round && self.gave_up != Some(round) {
            cx.pace.to_prepared.push(cx.fx.now.saturating_sub(self.starts));
        }
        self.enter(round.next(), prepared, cx);
    }

    /// Enters `round`, unless this node is past it: its round never falls.
    pub fn enter(&mut self, round: Round, expects_commit: bool, cx: &Context) {
        if round > self.round {
            (self.round, self.entered, self.expects_commit) = (round, cx.fx.now, expects_commit);
            let wait = if expects_commit { cx.pace.commit_wait() } else { Duration::ZERO };
            self.starts = cx.pace.due.max(cx.fx.now + wait);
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
        offered.filter(|it| self.poll.justifies(self.round, it.block, it.prepared))
    }

    /// The leader of a proposal that rests on certificates that this node lacks.
    pub fn leader_ahead(&self) -> Option<ValidatorId> {
        let (&round, &Offered { block, prepared, .. }) =
            self.proposals.range(self.round..).next_back()?;
        (!self.poll.justifies(round, block, prepared)).then(|| self.leader(round))
    }

    /// Does all that the height allows now. Without a `seat` the node follows and signs nothing.
    pub fn act(&mut self, seat: Option<&Seat>, cx: &mut Context) {
        if let Some(seat) = seat {
            self.record_certificates(cx);
            // Even if the height is decided here: with many down, peers need nearly every vote.
            for (round, block) in self.poll.prepared() {
                self.cast(seat, round, Ballot::Commit(block), cx);
            }
        }
        if let Some(certificate) = self.poll.committed() {
            let block = block_of(&certificate.statement).expect("a commit names a block");
            return self.blocks.commit(block, certificate, &self.poll, cx);
        }
        if let Some(seat) = seat.filter(|_| cx.pen.lost) {
            self.prepare_again(seat, cx);
        }
        let Some(Offered { block, due, .. }) = self.justified() else {
            let prepared = self.poll.prepared().next_back();
            if let Some((_, block)) = prepared.filter(|(_, block)| !self.blocks.is_gathered(block))
            {
                self.blocks.gather(block, None, &self.poll, cx);
            }
            let leader = self.leader(self.round);
            self.blocks.rehearse(leader, self.round, seat.is_some(), &self.poll, cx);
            if let Some(seat) = seat {
                self.propose(seat, cx);
                self.watch_leader(seat, None, cx);
            }
            return;
        };
        // A liar leads some later round of most heights, so only a justified proposal sets the pace.
        cx.pace.observe_leader(due);
        let proposer = self.leader(self.round);
        let valid = self.blocks.execute(block, proposer, seat.is_some(), &self.poll, cx);
        if let Some(seat) = seat {
            if valid == Some(true) {
                self.cast(seat, self.round, Ballot::Prepare(block), cx);
            }
            self.watch_leader(seat, Some(valid != Some(false)), cx);
        }
    }

    /// A lost record may have held the only certificate behind a commit vote that peers have shown.
    /// This node cannot skip that round, so it helps to form the certificate again. Its commit shows
    /// that the block was justified.
    fn prepare_again(&mut self, seat: &Seat, cx: &mut Context) {
        for Vote { statement, .. } in cx.pen.signed_at(self.poll.height) {
            let Statement { round, ballot: Ballot::Commit(block), .. } = statement else {
                continue;
            };
            let ballot = Ballot::Prepare(block);
            if self.poll.lacks_certificate(&Statement { ballot, ..statement })
                && self.blocks.execute(block, self.leader(round), true, &self.poll, cx)
                    == Some(true)
            {
                self.cast(seat, round, ballot, cx);
            }
        }
    }

    fn record_certificates(&mut self, cx: &mut Context) {
        self.unrecorded.drain(..).for_each(|record| cx.fx.record(record));
    }

    fn cast(&self, seat: &Seat, round: Round, ballot: Ballot, cx: &mut Context) {
        let statement = Statement { height: self.poll.height, round, ballot };
        let Some(vote) = cx.pen.sign(seat, statement, &mut cx.fx) else { return };
        let mut message = self.message(vote, cx);
        if let (Consensus::Proposal(drafted), Ballot::Propose { prepared: None, .. }) =
            (&mut message, ballot)
        {
            drafted.block = Arc::new(drafted.block.with_batches(Vec::new()));
        }
        cx.fx.publish(seat.id, message);
    }

    /// This node's own statement as a message. A proposal goes with its block, if that is at hand.
    pub fn message(&self, vote: Vote, cx: &Context) -> Consensus {
        let block = match vote.statement.ballot {
            Ballot::Propose { block, .. } => self.blocks.get(&block).cloned(),
            _ => None,
        };
        let late_us = cx.pace.late_us(cx.fx.now);
        match block {
            Some(block) => Consensus::Proposal(Proposal { vote, block, late_us }),
            None => Consensus::Vote(vote),
        }
    }

    fn propose(&mut self, seat: &Seat, cx: &mut Context) {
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

    /// Skips the round once it times out, or sooner if its leader is known to be of no use.
    /// `proposal` says whether the justified proposal, if there is one, may still prove valid.
    fn watch_leader(&mut self, seat: &Seat, proposal: Option<bool>, cx: &mut Context) {
        if self.gave_up == Some(self.round) {
            return;
        }
        let is_fast = self.round < Leaders::FAST_ROUNDS;
        let skips = self.poll.weight_on(self.round, Ballot::Skip);
        let timeout = if is_fast && !self.proposals.contains_key(&self.round) {
            let is_building = self.building == Some(self.round);
            let built =
                self.blocks.rehearsal_end(self.round).or(is_building.then_some(Duration::MAX));
            cx.pace.timeout_with_work(built.unwrap_or_default().saturating_sub(self.starts))
        } else if is_fast && skips.0 > 0 {
            cx.pace.contested_timeout()
        } else {
            cx.pace.round_timeout()
        };
        // With a third gone to skip, no commit certificate can form in this round. In a later round
        // an honest node among them has waited its full time, so nobody waits for the most patient.
        let is_lost = !skips.is_under_a_third_of(self.poll.committee.total_weight());
        let timed_out = cx.fx.reached(self.starts + timeout) || (is_lost && !is_fast);
        if timed_out || is_lost || (is_fast && self.is_hopeless(seat, proposal, cx)) {
            self.skip(seat, timed_out, cx);
        }
    }

    fn is_hopeless(&self, seat: &Seat, proposal: Option<bool>, cx: &mut Context) -> bool {
        let leader = self.leader(self.round);
        if proposal.is_some() || leader == seat.id {
            return proposal == Some(false);
        }
        if self.expects_commit && !cx.fx.reached(self.starts) {
            return false;
        }
        let Some(link) = cx.peers.validator(leader).filter(|link| link.voting) else {
            return true;
        };
        // A live validator voted at the last height, and in any round of this one that is over.
        let expected = if self.round == Round(0) { self.tip.height } else { self.poll.height };
        let may_trail = link.heard.next() == expected;
        let patience = (link.round_trip / 2 + SILENCE) * u32::from(may_trail);
        link.heard < expected && cx.fx.reached(self.entered + patience)
    }

    /// Skips every round so far in which this node has not sent commit. Skipping only the current
    /// one could leave an earlier round with no certificate, and then no proposal is ever justified.
    fn skip(&mut self, seat: &Seat, timed_out: bool, cx: &mut Context) {
        let (height, round) = (self.poll.height, self.round);
        self.gave_up = Some(round);
        if timed_out {
            cx.pace.time_out();
        }
        cx.fx.event(Event::Skipped { height, round, leader: self.leader(round), timed_out });
        if cx.fx.now >= cx.pace.due {
            self.tell_holding(round.next(), cx);
        }
        (0..=round.0).for_each(|earlier| self.cast(seat, Round(earlier), Ballot::Skip, cx));
    }

    /// Tells the leader of `round` which batches wait here.
    pub fn tell_holding(&self, round: Round, cx: &mut Context) {
        let batches = cx.shelf.waiting().map(|batch| short(batch.hash())).collect();
        let holding = Consensus::Holding { height: self.poll.height, batches };
        if Some(self.leader(round)) != cx.me {
            cx.fx.send(to(self.leader(round)), holding);
        }
    }
}
