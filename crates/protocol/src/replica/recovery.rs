//! Decides when a node that has started may sign again.
//!
//! A restored backup looks like an intact disk, so every start takes this same path. If the chain
//! moves, the node signs from a height that no earlier life of it can have reached. If the chain
//! stalls, it resumes from its record, merged with the statements that its peers show.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keyturn_chain::{Height, ValidatorId, Verified, Vote, Weight};

use super::answer::{Answer, Inquiry, RecoveryResponse, Report};
use super::effects::{Effects, to};
use super::peers::Peers;
use super::safety_rules::SafetyRules;
use super::tuning::stall_after;
use super::vote_set::VoteSet;
use crate::{Consensus, Standing};

const ASK_EVERY: Duration = Duration::from_millis(500);
/// A node that already votes asks more rarely: it only wants to clear its mark and watch for twins.
const ASK_WHILE_VOTING_EVERY: Duration = Duration::from_secs(3);
/// Answers are dear to verify, so a peer may send one for each inquiry, and save up only this many.
const MAX_OWED: u32 = 4;
/// A settled node only looks for a twin, which is not worth verifying a long answer for.
const MAX_SHOWN_ONCE_SETTLED: usize = 32;

#[derive(Debug)]
pub struct Recovery {
    inquiry: Inquiry,
    stall: Duration,
    /// Each peer's latest answer from a height that this node has not reached. Such a height is a
    /// mere claim, so the answer waits until sync has proved it.
    unproved: BTreeMap<ValidatorId, Box<Answer>>,
    reports: BTreeMap<ValidatorId, Report>,
    owed: BTreeMap<ValidatorId, u32>,
    next_ask: Duration,
    moved_at: Duration,
    /// The first asking since the chain stalled. Only answers from then on show that it stalled for
    /// the others too, and that this node is not just cut off.
    stalled_since: Option<u64>,
    /// No earlier life of this node can have signed at this height or above.
    fresh_from: Option<Height>,
    resumed: bool,
    held_back: bool,
    operator_resumes: bool,
    twin: bool,
    /// Whether this node has reached the height that its peers were at when it started.
    pub caught_up: bool,
}

impl Recovery {
    pub fn new(about: Option<ValidatorId>, nonce: [u8; 16], block: Duration) -> Self {
        Self {
            inquiry: Inquiry { nonce, attempt: 0, about },
            stall: stall_after(block),
            unproved: BTreeMap::new(),
            reports: BTreeMap::new(),
            owed: BTreeMap::new(),
            next_ask: Duration::ZERO,
            moved_at: Duration::ZERO,
            stalled_since: None,
            fresh_from: None,
            resumed: false,
            held_back: false,
            operator_resumes: false,
            twin: false,
            caught_up: false,
        }
    }

    /// What keeps a validator that holds its keys from signing at `open`, if anything.
    pub fn standing(&self, open: Height) -> Standing {
        match self.fresh_from {
            _ if self.twin => Standing::Twin,
            _ if self.resumed => Standing::Voting,
            _ if self.held_back => Standing::HeldBack,
            Some(from) if open >= from => Standing::Voting,
            Some(from) => Standing::Waiting(from),
            None => Standing::CatchingUp,
        }
    }

    pub fn resume(&mut self) {
        self.operator_resumes = self.held_back;
    }

    /// The chain has moved on without this node, so answers that showed a stall are out of date.
    pub fn doubt_stall(&mut self) {
        let next = self.inquiry.attempt + 1;
        self.stalled_since = self.stalled_since.map(|_| next);
    }

    pub fn ask(&mut self, peer: ValidatorId, fx: &mut Effects) {
        let owed = self.owed.entry(peer).or_default();
        *owed = (*owed + 1).min(MAX_OWED);
        fx.send(to(peer), Consensus::Inquiry(self.inquiry));
    }

    pub fn is_settled(&self, open: Height) -> bool {
        self.fresh_from.is_some_and(|from| open >= from)
    }

    /// Returns the answer if it can be verified now.
    pub fn receive(&mut self, answer: Box<Answer>, open: Height) -> Option<Box<Answer>> {
        let Report { inquiry, signer, open_height, ref shown, .. } = answer.report;
        let asked = Inquiry { attempt: inquiry.attempt.min(self.inquiry.attempt), ..self.inquiry };
        let most = if self.is_settled(open) { MAX_SHOWN_ONCE_SETTLED } else { Report::MAX_SHOWN };
        if inquiry != asked || shown.len() > most {
            return None;
        }
        *self.owed.get_mut(&signer).filter(|owed| **owed > 0)? -= 1;
        if open_height <= open {
            return Some(answer);
        }
        // The earliest answers give the earliest height to sign from.
        if self.unproved.get(&signer).is_none_or(|held| !held.report.voting) {
            self.unproved.insert(signer, answer);
        }
        None
    }

    /// Notes that the chain moved to `open`, and returns the answers that can be verified now.
    pub fn advance(&mut self, open: Height, fx: &mut Effects) -> Vec<Answer> {
        self.moved_at = fx.now;
        (self.stalled_since, self.held_back, self.operator_resumes) = (None, false, false);
        let proved = self.unproved.extract_if(.., |_, held| held.report.open_height <= open);
        proved.map(|(_, answer)| *answer).collect()
    }

    pub fn hear(
        &mut self,
        response: RecoveryResponse,
        safety_rules: &mut SafetyRules,
        fx: &mut Effects,
    ) {
        let RecoveryResponse { report, mut shown } = response;
        shown.sort_by_key(|vote| vote.statement.height);
        shown.into_iter().for_each(|vote| self.see_own(vote, safety_rules, fx));
        let is_older = |held: &Report| held.inquiry.attempt <= report.inquiry.attempt;
        if self.reports.get(&report.signer).is_none_or(is_older) {
            self.reports.insert(report.signer, report);
        }
    }

    /// Holds a statement by this validator's key against the record. The record has forgotten those
    /// below its newest height, so they prove nothing: any peer could replay them.
    fn see_own(&mut self, vote: Verified<Vote>, safety_rules: &mut SafetyRules, fx: &mut Effects) {
        let height = vote.statement.height;
        if height < safety_rules.floor() {
            return;
        }
        let recorded = safety_rules.find(&vote.statement);
        if self.fresh_from.is_some_and(|from| height >= from) {
            // This life signs a statement once, so even other signature bytes are another's.
            self.twin |= recorded != Some(&vote);
        } else if recorded.is_none() {
            safety_rules.mark_lost(true, fx);
            safety_rules.adopt(vote.into_inner(), fx);
        }
    }

    pub fn act(
        &mut self,
        vote_set: &VoteSet,
        peers: &Peers,
        has_lane: bool,
        safety_rules: &mut SafetyRules,
        fx: &mut Effects,
    ) {
        let open = vote_set.height;
        if self.fresh_from.is_none() {
            // Any quorum of answers will do, and the earliest lets this node sign soonest.
            let heights = BTreeSet::from_iter(self.reports.values().map(|it| it.open_height));
            self.fresh_from =
                heights.into_iter().find_map(|highest| self.fresh_height(highest, vote_set));
        }
        self.caught_up |= self.fresh_from.is_some();
        if self.is_settled(open) {
            safety_rules.mark_lost(false, fx);
            return;
        }
        if !has_lane {
            // A guest may be linked to only a few validators, so it goes by most of those.
            self.caught_up |= 2 * self.reports.len() > peers.validators().count();
            if self.caught_up {
                return;
            }
        }
        if !self.resumed && self.stalled_since.is_none() && fx.reached(self.moved_at + self.stall) {
            self.stalled_since = Some(self.inquiry.attempt + 1);
            self.next_ask = fx.now;
        }
        self.resume_in_stall(vote_set, safety_rules.lost);
        self.ask_again(vote_set, peers, fx);
    }

    /// If an earlier life signed at height X, a quorum had reached X - 1, and an honest member of it
    /// is among any quorum of answers. Other restarted nodes may have forgotten, so only answers of
    /// voters count. This goes by the answers up to the `highest` height.
    fn fresh_height(&self, highest: Height, vote_set: &VoteSet) -> Option<Height> {
        let (schedule, open) = (&vote_set.schedule, vote_set.height);
        let reports = self.reports.values().filter(|report| report.open_height <= highest);
        let voting = reports.filter(|report| report.voting);
        let committee = schedule.committee_at(highest);
        let alike = voting.filter(|report| report.committee == committee.hash());
        let weight = committee.weight_of(alike.map(|report| report.signer));
        // The quorums meet only if the next height has the same committee. Otherwise ask again.
        let stays = (open > highest || !schedule.epochs().is_last(highest))
            && schedule.committee_at(highest.next()).hash() == committee.hash();
        (stays && committee.is_quorum(weight)).then_some(highest + 2)
    }

    fn resume_in_stall(&mut self, vote_set: &VoteSet, is_lost: bool) {
        let Some(since) = self.stalled_since.filter(|_| !self.resumed) else { return };
        let weigh = |counts: &dyn Fn(&Report) -> bool| -> Weight {
            let here = self.reports.values().filter(|report| report.open_height == vote_set.height);
            let others = here.filter(|report| counts(report)).map(|report| report.signer);
            vote_set.committee.weight_of(others.chain(self.inquiry.about))
        };
        if vote_set.committee.is_quorum(weigh(&|report| report.inquiry.attempt >= since)) {
            // Answers from before the stall count too: the first quorum may leave out the lost.
            let lost = weigh(&|report| report.record_lost);
            let few_lost = lost.is_under_a_third_of(vote_set.committee.total_weight());
            self.resumed = !is_lost || few_lost || self.operator_resumes;
            self.held_back = !self.resumed;
            self.caught_up = true;
        }
    }

    fn ask_again(&mut self, vote_set: &VoteSet, peers: &Peers, fx: &mut Effects) {
        let period = if self.resumed { ASK_WHILE_VOTING_EVERY } else { ASK_EVERY };
        if !fx.every(&mut self.next_ask, period) {
            return;
        }
        self.inquiry.attempt += 1;
        let stalled = self.stalled_since.is_some() && !self.resumed;
        let counts =
            |report: &Report| report.voting && report.committee == vote_set.committee.hash();
        for (peer, _) in peers.validators() {
            let answered = self.reports.get(&peer).is_some_and(counts)
                || self.unproved.get(&peer).is_some_and(|held| held.report.voting);
            if stalled || !(answered || self.fresh_from.is_some()) {
                self.ask(peer, fx);
            }
        }
        if stalled {
            // The chain is not getting to the heights that these claim, so make room for new ones.
            self.unproved.clear();
        }
    }
}
