//! What a process has learned from its peers' answers: how far the chain is, whether it has stalled, and
//! when its validator last voted. Nothing here lets it sign.

use std::collections::{BTreeMap, BTreeSet};

use keyturn_chain::{Height, ValidatorId, Vote};

use crate::guard::OwnVotes;
use crate::voting::OpenHeight;
use crate::{Inquiry, Report};

/// Rule R4. A live validator misses a height now and then, when a block commits before it has voted.
pub const SILENT_HEIGHTS: u64 = 3;

#[derive(Debug, Clone)]
pub struct Survey {
    pub inquiry: Inquiry,
    /// Answers to earlier attempts are from before this process was left behind.
    first_attempt: u64,
    /// Each peer's latest report under the open height's committee.
    reports: BTreeMap<ValidatorId, Report>,
    /// No earlier process of this validator can have signed at this height or above.
    pub fresh_from: Option<Height>,
    /// The highest height at which a peer has shown a vote of this validator.
    pub last_shown: Option<Height>,
    /// Whether the chain has stalled here since the inquiry's current attempt began.
    pub stalled: bool,
    /// The first height of the newest committee that this node has been told of.
    newest_committee_from: Height,
    /// Whether more than two thirds of the weight has vouched for a height that this node holds.
    pub caught_up: bool,
}

impl Survey {
    pub fn new(about: Option<ValidatorId>, nonce: [u8; 16]) -> Self {
        Self {
            inquiry: Inquiry { nonce: Inquiry::nonce_from(nonce), attempt: 0, about },
            first_attempt: 0,
            reports: BTreeMap::new(),
            fresh_from: None,
            last_shown: None,
            stalled: false,
            newest_committee_from: Height::GENESIS,
            caught_up: false,
        }
    }

    pub fn me(&self) -> Option<ValidatorId> {
        self.inquiry.about
    }

    pub fn on_open(&mut self, open: &OpenHeight) {
        self.stalled = false;
        // A node that is behind may have been answered under keys that are retired by now.
        self.reports.retain(|_, report| report.committee == open.committee().hash());
    }

    pub fn on_later_committee(&mut self, first: Height) {
        self.newest_committee_from = self.newest_committee_from.max(first);
    }

    /// Rule R8: whether a later committee is known than that of `height`.
    pub fn is_superseded(&self, height: Height) -> bool {
        height < self.newest_committee_from
    }

    /// Begins a new attempt. A node that is cut off also sees no commits, so only answers to this
    /// attempt show that the chain has stalled for the others too.
    pub fn on_stalled(&mut self) {
        self.stalled = true;
        self.inquiry.attempt += 1;
    }

    /// From now on only new answers count.
    pub fn ask_again(&mut self) {
        self.inquiry.attempt += 1;
        self.first_attempt = self.inquiry.attempt;
        self.reports.clear();
    }

    pub fn counts(&self, report: &Report, open: &OpenHeight) -> bool {
        // Rule R8. The block that hands over may have to be decided again, by its own committee.
        let is_at_handover = report.open_height.next() == self.newest_committee_from;
        // Rule R1. The keys of an earlier committee may be retired, and its schemes broken.
        self.inquiry.is_answered_by(report)
            && report.inquiry.attempt >= self.first_attempt
            && report.open_height <= open.height
            && report.committee == open.committee().hash()
            && (is_at_handover || !self.is_superseded(open.height))
    }

    /// Keeps a report that [counts](Self::counts).
    pub fn keep(&mut self, report: Report) {
        // A machine that its validator has left answers too, and must not hide the one that votes.
        let age = |report: &Report| (report.inquiry.attempt, report.open_height, report.voting);
        if self.reports.get(&report.signer).is_none_or(|held| age(held) <= age(&report)) {
            self.reports.insert(report.signer, report);
        }
    }

    /// Rule R2: notes a shown vote of this validator, and returns whether the record wrongly lacks it.
    /// Whoever shows it is at the height `from`.
    pub fn on_shown(
        &mut self,
        (vote, from): (&Vote, Height),
        open: &OpenHeight,
        own: &OwnVotes,
    ) -> bool {
        let height = vote.statement.height;
        // This node does not know the committees beyond, so it verified the vote under the wrong one.
        let is_last = open.schedule.epochs().is_last(open.height);
        if height > if is_last { open.height } else { open.height.next() } {
            return false;
        }
        if height + SILENT_HEIGHTS >= from {
            self.last_shown = self.last_shown.max(Some(height));
        }
        // The record has forgotten what is below its floor, and anyone can replay that.
        // Keys that have been replaced may be in anyone's hands.
        let keys_at = |at| Some(&open.schedule.signers_at(at).ok()?.member(vote.signer)?.keys);
        let is_current = height >= own.floor()
            && (height >= open.committee().first_height || keys_at(height) == keys_at(open.height));
        // Only another statement counts: whoever breaks one scheme can sign its half anew.
        is_current && !own.contains(&vote.statement)
    }

    /// Whether a vote at `height` that this process has not signed shows that another one runs.
    pub fn is_by_a_twin(&self, height: Height) -> bool {
        self.fresh_from.is_some_and(|from| height >= from)
    }

    /// Rule R4: the height from which answers show that no copy runs. The first answers never do,
    /// since a copy may have only just begun to vote.
    pub fn silent_from(&self) -> Height {
        let after_shown = self.last_shown.map(|height| height + SILENT_HEIGHTS + 1);
        after_shown.max(self.fresh_from).unwrap_or(Height::GENESIS)
    }

    /// Whether `peer` has said that it votes, at `height` or above.
    pub fn votes_from(&self, peer: ValidatorId, height: Height) -> bool {
        self.reports.get(&peer).is_some_and(|it| it.voting && it.open_height >= height)
    }

    /// Whether the peers whose reports `counts` chooses are a quorum. `with` is this node, if it counts.
    pub fn has_quorum(
        &self,
        open: &OpenHeight,
        with: Option<ValidatorId>,
        counts: impl Fn(&Report) -> bool,
    ) -> bool {
        let others = self.reports.values().filter(|it| counts(it)).map(|it| it.signer);
        let ids = BTreeSet::from_iter(others.chain(with));
        open.committee().is_quorum(open.committee().weight_of(ids))
    }

    pub fn find_fresh_height(&mut self, open: &OpenHeight) {
        self.fresh_from = self.fresh_from.or_else(|| self.unreached_height(open, None, None));
        self.caught_up |= self.fresh_from.is_some();
    }

    /// Rule R3. If an earlier process signed at height X, a quorum had reached X - 1, and an honest
    /// member of it is among any quorum of answers. Other restarted nodes may have forgotten, so
    /// only answers of voters count. The quorum with the lowest heights lets this node sign soonest.
    ///
    /// Any one peer would complete the quorum of a node that is one by itself, even a liar. Such a node
    /// counts from its `own` height.
    pub fn unreached_height(
        &self,
        open: &OpenHeight,
        with: Option<ValidatorId>,
        own: Option<Height>,
    ) -> Option<Height> {
        let votes = |report: &Report| report.voting;
        let has_quorum = |highest: &Height| {
            self.has_quorum(open, with, |it| votes(it) && it.open_height <= *highest)
        };
        let heights = self.reports.values().filter(|it| votes(it)).map(|it| it.open_height);
        let highest = own.into_iter().chain(BTreeSet::from_iter(heights)).find(has_quorum)?;
        // The two quorums meet only if the next height has the same committee.
        let stays = open.height > highest || !open.schedule.epochs().is_last(highest);
        stays.then_some(highest + 2)
    }

    /// Rule R5: whether the chain has stalled for this node and, by their answers, for a quorum.
    pub fn has_stalled_for(
        &self,
        open: &OpenHeight,
        with: Option<ValidatorId>,
        counts: impl Fn(&Report) -> bool,
    ) -> bool {
        let now = (self.inquiry.attempt, open.height);
        let is_here = |it: &Report| (it.inquiry.attempt, it.open_height) == now;
        self.stalled && self.has_quorum(open, with, |it| is_here(it) && counts(it))
    }

    /// Rule R5: whether it has stalled for a quorum with this node, at a height where that may sign.
    pub fn has_stalled(&self, open: &OpenHeight, own: &OwnVotes) -> bool {
        open.height >= own.floor() && self.has_stalled_for(open, self.me(), |_| true)
    }

    /// In a stall, a record vouches for its height unless it is lost.
    pub fn vouch_in_stall(&mut self, open: &OpenHeight, is_lost: bool) {
        let vouches = |report: &Report| report.voting || !report.record_lost;
        self.caught_up |= !self.is_superseded(open.height)
            && self.has_stalled_for(open, self.me().filter(|_| !is_lost), vouches);
    }

    /// A process that signs vouches for its height, whatever its record.
    pub fn vouch_as_voter(&mut self, open: &OpenHeight) {
        self.caught_up |= self.has_quorum(open, self.me(), |report| report.voting);
    }
}
