//! When a process that has started may sign.
//!
//! A disk that was rolled back can look intact, so every start takes this same path. If the chain
//! moves, the node signs from a height that no earlier process can have reached. If the chain
//! stalls, it resumes from its record, unless that may lack votes: then only its operator can let it.
//! A process that knows all its votes, by a signer's guard or since it has run all along, waits for
//! neither.

mod answer;
mod keys;
pub mod seating;

use std::collections::{BTreeMap, BTreeSet};

use keyturn_chain::{Height, ValidatorId, Vote};
use keyturn_crypto::Hash;

pub use self::answer::{Answer, Inquiry, Report, VerifiedAnswer};
pub use self::keys::Occasion;
use crate::guard::OwnVotes;
use crate::restart::seating::Seating;
use crate::voting::OpenHeight;
use crate::{Action, Guarding, Standing, Unused};

/// Rule R4. A live validator misses a height now and then, when a block commits before it has voted.
pub const SILENT_HEIGHTS: u64 = 3;

/// What a process has found out about the votes of those before it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct PastVotes {
    /// The height from which none of them can have signed.
    pub settled_from: Option<Height>,
    /// Whether a peer has shown one that its record lacked, or its keys have come from elsewhere.
    pub were_lacking: bool,
}

#[derive(Debug, Clone)]
pub struct Recovery {
    pub inquiry: Inquiry,
    /// Answers to earlier attempts are from before this process was left behind.
    first_attempt: u64,
    /// Each peer's latest report under the open height's committee.
    reports: BTreeMap<ValidatorId, Report>,
    /// No earlier process of this validator can have signed at this height or above.
    fresh_from: Option<Height>,
    /// The highest height at which a peer has shown a vote of this validator.
    last_shown: Option<Height>,
    /// The highest height of such a vote that the record lacked.
    last_lacked: Option<Height>,
    /// Whether a quorum has gone on beyond that vote and `fresh_from`, and heard no later one.
    key_is_silent: bool,
    /// Whether its record is known to lack none of this validator's recent votes.
    knows_its_votes: bool,
    /// The lowest height for which that is known.
    knows_from: Height,
    has_signer: bool,
    unused: Unused,
    /// Its record may lack votes that were signed with only these keys.
    pub strange_keys: Vec<Hash>,
    /// Whether its record was lost at the start, as that of a home's copy is.
    began_lost: bool,
    /// Whether it has been seated with keys that may have signed elsewhere.
    has_foreign_keys: bool,
    was_seated: bool,
    /// `None` until a height is open.
    seating: Option<Seating>,
    /// Whether the chain has stalled since the inquiry's current attempt began.
    stalled: bool,
    resumed: bool,
    /// The height at which its operator resumed it, if it is a quorum by itself.
    resumed_alone_at: Option<Height>,
    /// Whether it was its operator who resumed it last.
    is_overruled: bool,
    /// Whether it resumed on the word of a superseded committee, which holds for that height alone.
    resumed_for_handover: bool,
    held_back: bool,
    twin: bool,
    /// The committee under which a voting process of this same validator has answered this one.
    rival_in: Option<Hash>,
    /// The first height of the newest committee that this node has been told of.
    newest_committee_from: Height,
    /// Whether more than two thirds of the weight has vouched for a height that this node holds.
    pub caught_up: bool,
}

impl Recovery {
    pub fn new(
        about: Option<ValidatorId>,
        nonce: [u8; 16],
        guarding: Guarding,
        unused: Unused,
        began_lost: bool,
    ) -> Self {
        Self {
            inquiry: Inquiry { nonce: Inquiry::nonce_from(nonce), attempt: 0, about },
            first_attempt: 0,
            reports: BTreeMap::new(),
            fresh_from: None,
            last_shown: None,
            last_lacked: None,
            key_is_silent: false,
            knows_its_votes: matches!(guarding, Guarding::Whole | Guarding::WholeFrom(_)),
            knows_from: if let Guarding::WholeFrom(from) = guarding {
                from
            } else {
                Height::GENESIS
            },
            has_signer: guarding != Guarding::None,
            began_lost: began_lost && !(unused.is_original && guarding == Guarding::None),
            unused,
            strange_keys: Vec::new(),
            has_foreign_keys: false,
            was_seated: false,
            seating: None,
            stalled: false,
            resumed: false,
            resumed_alone_at: None,
            is_overruled: false,
            resumed_for_handover: false,
            held_back: false,
            twin: false,
            rival_in: None,
            newest_committee_from: Height::GENESIS,
            caught_up: false,
        }
    }

    /// What keeps a validator that holds its keys from signing at `open`, if anything.
    pub fn standing(&self, open: Height) -> Standing {
        match self.fresh_from {
            _ if self.has_copy() => Standing::Twin,
            _ if self.resumed || self.is_settled(open) => Standing::Voting,
            _ if self.held_back => Standing::HeldBack,
            Some(_) if !self.knows_its_votes => Standing::Waiting(self.silent_from()),
            _ => Standing::CatchingUp,
        }
    }

    fn has_copy(&self) -> bool {
        self.twin || self.rival_in.is_some()
    }

    /// Whether this process is past all that an earlier one can have signed.
    pub fn is_settled(&self, open: Height) -> bool {
        self.fresh_from.is_some_and(|from| open >= from) && (self.key_is_silent || self.resumed)
    }

    pub fn past_votes(&self, open: Height) -> PastVotes {
        // A signer is told at once, since its standby checks for itself that it has reached the height.
        let is_due = self.is_settled(open) || self.has_signer;
        PastVotes {
            settled_from: self.fresh_from.filter(|_| is_due && !self.has_copy()),
            were_lacking: self.last_lacked.is_some() || self.has_foreign_keys,
        }
    }

    /// Rule R8: whether a later committee is known than that of `height`.
    pub fn is_superseded(&self, height: Height) -> bool {
        height < self.newest_committee_from
    }

    /// Rule R4: the height from which answers show that no copy runs. The first answers never do,
    /// since a copy may have only just begun to vote.
    fn silent_from(&self) -> Height {
        let after_shown = self.last_shown.map(|height| height + SILENT_HEIGHTS + 1);
        after_shown.max(self.fresh_from).unwrap_or(Height::GENESIS)
    }

    /// Whether a new answer of `peer` could bring this node closer to being settled.
    pub fn awaits(&self, peer: ValidatorId, open: Height) -> bool {
        let report = self.reports.get(&peer);
        let votes_from = |height| report.is_some_and(|it| it.voting && it.open_height >= height);
        match self.fresh_from {
            _ if self.twin || self.is_settled(open) => false,
            _ if self.stalled => true,
            None => !votes_from(Height::GENESIS),
            Some(_) if self.key_is_silent || self.resumed => false,
            Some(from) if self.last_shown.is_none() => open >= from && !votes_from(from),
            // An answer of release 0.1 shows only two heights, so it takes one from each.
            Some(_) => !votes_from(open.min(self.silent_from())),
        }
    }

    /// The peers that have said that they vote, each with its open height.
    pub fn voters(&self) -> impl Iterator<Item = (ValidatorId, Height)> {
        let voting = self.reports.values().filter(|report| report.voting);
        voting.map(|report| (report.signer, report.open_height))
    }

    pub fn on_later_committee(&mut self, first: Height) {
        self.newest_committee_from = self.newest_committee_from.max(first);
    }

    pub fn on_open(&mut self, open: &OpenHeight) {
        self.on_moving();
        self.resumed &= !std::mem::take(&mut self.resumed_for_handover);
        // A node that is behind may have been answered under keys that are retired by now.
        self.rival_in.take_if(|committee| *committee != open.committee().hash());
        self.reports.retain(|_, report| report.committee == open.committee().hash());
    }

    fn ask_again(&mut self) {
        (self.key_is_silent, self.resumed, self.held_back) = (false, false, false);
        self.inquiry.attempt += 1;
        self.first_attempt = self.inquiry.attempt;
        self.reports.clear();
    }

    /// Its record may lack votes, so it no longer votes on the strength of that.
    fn doubt(&mut self, own: &mut OwnVotes, actions: &mut Vec<Action>) {
        (self.knows_its_votes, self.unused.is_copy) = (false, false);
        self.resumed &= self.is_overruled;
        own.mark_lost(true, actions);
    }

    /// Begins a new attempt. A node that is cut off also sees no commits, so only answers to this
    /// attempt show that the chain has stalled for the others too.
    pub fn on_stalled(&mut self, open: &OpenHeight, own: &mut OwnVotes, actions: &mut Vec<Action>) {
        if self.stalled || self.resumed || self.is_settled(open.height) {
            return;
        }
        self.stalled = true;
        self.inquiry.attempt += 1;
        // Rule R6: the disk has lost a block that it held, and perhaps the votes on that block.
        if open.height.next() == own.newest() && !own.is_guarded() {
            self.doubt(own, actions);
        }
    }

    pub fn on_moving(&mut self) {
        (self.stalled, self.held_back) = (false, false);
    }

    /// Rule R10: a copy may have begun to sign meanwhile, so it passes rule R4 again.
    pub fn on_left_behind(&mut self, open: &OpenHeight) {
        if self.resumed || self.is_settled(open.height) {
            self.knows_its_votes |= self.is_settled(open.height);
            self.ask_again();
        }
    }

    pub fn on_resume(&mut self, open: &OpenHeight) {
        if self.held_back {
            self.resume(open);
            self.is_overruled = true;
            let is_alone = is_quorum(open, self.inquiry.about.into_iter());
            self.resumed_alone_at = is_alone.then_some(open.height);
        }
    }

    fn resume(&mut self, open: &OpenHeight) {
        self.is_overruled = false;
        (self.resumed, self.stalled, self.held_back) = (true, false, false);
        self.resumed_for_handover = self.is_superseded(open.height);
    }

    pub fn on_answer(
        &mut self,
        answer: VerifiedAnswer,
        open: &OpenHeight,
        own: &mut OwnVotes,
        actions: &mut Vec<Action>,
    ) {
        let (report, shown) = answer.into_parts();
        // Rule R1. The keys of an earlier committee may be retired, and its schemes broken.
        let counts = self.inquiry.is_answered_by(&report)
            && report.inquiry.attempt >= self.first_attempt
            && report.open_height <= open.height
            && report.committee == open.committee().hash();
        // Rule R8. The block that hands over may have to be decided again, by its own committee.
        let is_superseded = self.is_superseded(open.height);
        let is_at_handover = report.open_height.next() == self.newest_committee_from;
        if !counts || (is_superseded && !is_at_handover) {
            return;
        }
        // Nobody can have signed with the keys of a process that is not seated yet.
        let bears_on_it = !is_superseded && self.seating != Some(Seating::Unseated);
        if Some(report.signer) == self.inquiry.about {
            // Rule R4: the one that was there first goes on.
            if report.voting && bears_on_it && self.standing(open.height) != Standing::Voting {
                self.rival_in = Some(report.committee);
                self.doubt(own, actions);
            }
            // To a standby, its active node is a voter like any other.
            if self.seating == Some(Seating::Seated) || !report.voting {
                return;
            }
        } else if bears_on_it {
            shown.into_iter().for_each(|vote| self.on_shown(vote, open, own, actions));
        }
        let age = |report: &Report| (report.inquiry.attempt, report.open_height);
        if self.reports.get(&report.signer).is_none_or(|held| age(held) <= age(&report)) {
            self.reports.insert(report.signer, report);
        }
    }

    /// Rule R2: holds a vote by this validator's keys against its record.
    fn on_shown(
        &mut self,
        vote: Vote,
        open: &OpenHeight,
        own: &mut OwnVotes,
        actions: &mut Vec<Action>,
    ) {
        let height = vote.statement.height;
        // This node does not know the committees beyond, so it verified the vote under the wrong one.
        let is_last = open.schedule.epochs().is_last(open.height);
        if height > if is_last { open.height } else { open.height.next() } {
            return;
        }
        self.last_shown = self.last_shown.max(Some(height));
        // The record has forgotten what is below its floor, and anyone can replay that.
        let is_current = height >= own.floor() && height >= open.committee().first_height;
        // Only another statement counts: whoever breaks one scheme can sign its half anew.
        if !is_current || own.contains(&vote.statement) {
            return;
        }
        self.doubt(own, actions);
        self.last_lacked = self.last_lacked.max(Some(height));
        if self.fresh_from.is_some_and(|from| height >= from) {
            self.twin = true;
        } else if self.seating == Some(Seating::Seated) {
            own.adopt(vote, actions);
        }
    }

    /// Draws the conclusions from the reports so far.
    pub fn conclude(&mut self, open: &OpenHeight, own: &mut OwnVotes, actions: &mut Vec<Action>) {
        if self.is_superseded(open.height) {
            // Rule R8: nothing that outlasts this height may rest on such a committee's word.
            return self.resume_in_stall(open, own);
        }
        if !self.is_settled(open.height) {
            self.fresh_from = self.fresh_from.or_else(|| self.unreached_height(open, None));
            self.caught_up |= self.fresh_from.is_some();
            // Rule R4: a running copy of this validator would have voted since.
            let beyond = self.voters().filter(|(_, at)| *at >= self.silent_from());
            self.key_is_silent = is_quorum(open, beyond.map(|(id, _)| id));
            self.resume_with_known_votes(open, own);
            self.trust_first_start(open, own, actions);
            self.resume_in_stall(open, own);
            // A lost record vouches for no height, until its operator has resumed it.
            let voters = self.voters().map(|(id, _)| id).chain(self.inquiry.about);
            self.caught_up |= is_quorum(open, voters) && self.resumed;
        }
        // Rule R7. The others may never be a quorum without this node. Once it has resumed with a
        // lost record it counts as faulty anyway, so its own weight can stand in that quorum.
        let has_passed =
            || self.unreached_height(open, self.inquiry.about).is_some_and(|at| open.height >= at);
        // A copy that ran beside this process may have signed at the height of R3, or above it.
        let is_past_lacked = Some(open.height) > self.last_lacked;
        let is_alone = !self.has_copy() && self.seating == Some(Seating::Seated);
        if own.is_lost()
            && is_past_lacked
            && is_alone
            && (self.is_settled(open.height) || (self.resumed && has_passed()))
        {
            own.mark_lost(false, actions);
        }
    }

    /// Rule R3. If an earlier process signed at height X, a quorum had reached X - 1, and an honest
    /// member of it is among any quorum of answers. Other restarted nodes may have forgotten, so
    /// only answers of voters count. The quorum with the lowest heights lets this node sign soonest.
    fn unreached_height(&self, open: &OpenHeight, with: Option<ValidatorId>) -> Option<Height> {
        let has_quorum = |highest: &Height| {
            let voters = self.voters().filter(|(_, at)| at <= highest).map(|(id, _)| id);
            is_quorum(open, voters.chain(with))
        };
        let heights = BTreeSet::from_iter(self.voters().map(|(_, at)| at));
        // Any one peer would complete the quorum of a node that is one by itself, even a liar.
        let own = with.and(self.resumed_alone_at);
        let highest = own.into_iter().chain(heights).find(has_quorum)?;
        // The two quorums meet only if the next height has the same committee.
        let stays = open.height > highest || !open.schedule.epochs().is_last(highest);
        stays.then_some(highest + 2)
    }

    /// Rule R9. It cannot equivocate, so it only has to be at the chain's height. Restored peers do
    /// not vouch for that. Rule R3 of other nodes needs every voter at or above its own last vote.
    fn resume_with_known_votes(&mut self, open: &OpenHeight, own: &OwnVotes) {
        let vouching = self.reports.values().filter(|report| report.voting || self.caught_up);
        let ids = vouching.map(|report| report.signer).chain(self.inquiry.about);
        if self.knows_its_votes
            && open.height >= own.newest().max(self.knows_from)
            && is_quorum(open, ids)
        {
            self.caught_up = true;
            self.resume(open);
        }
    }

    /// Whether the chain has stalled for this node and, by their answers, for a quorum with it.
    /// `counts` chooses among the others, and `with` is this node if it counts.
    fn has_stalled_for(
        &self,
        open: &OpenHeight,
        with: Option<ValidatorId>,
        counts: impl Fn(&Report) -> bool,
    ) -> bool {
        let now = (self.inquiry.attempt, open.height);
        let here = self.reports.values().filter(|it| (it.inquiry.attempt, it.open_height) == now);
        let others = here.filter(|report| counts(report)).map(|report| report.signer);
        self.stalled && is_quorum(open, others.chain(with))
    }

    /// Rule R5. What others say of their own records is no ground to resume, since a liar admits
    /// nothing.
    fn resume_in_stall(&mut self, open: &OpenHeight, own: &OwnVotes) {
        let me = self.inquiry.about;
        let is_lost = own.is_lost();
        if open.height >= own.floor() && self.has_stalled_for(open, me, |_| true) {
            let vouches = |report: &Report| report.voting || !report.record_lost;
            self.caught_up |= !self.is_superseded(open.height)
                && self.has_stalled_for(open, me.filter(|_| !is_lost), vouches);
            self.held_back = is_lost;
            if !is_lost {
                self.resume(open);
            }
        }
    }
}

fn is_quorum(open: &OpenHeight, ids: impl Iterator<Item = ValidatorId>) -> bool {
    open.committee().is_quorum(open.committee().weight_of(BTreeSet::from_iter(ids)))
}
