//! Which validators are slow, and which lanes withhold their batches (journal/health.md).
//!
//! Each node judges by what it sees, and only to choose whom it relies on itself: its relays, and the
//! peers that it passes transfers to or pulls from.

use std::collections::BTreeMap;
use std::time::Duration;

use keyturn_chain::{Committee, Height, ValidatorId};
use keyturn_crypto::Hash;
use keyturn_mempool::Tempo;

use super::peers::Peers;
use super::tuning::{EXCUSED_BLOCKS, LATE_OF_LAST, WITHHOLDING_BLOCKS};
use crate::effects::Effects;

#[derive(Debug, Default)]
struct PeerHealth {
    /// The last height at which it sent prepare or commit.
    voted: Height,
    /// A bit for each of the last heights at which it was late, the newest lowest.
    late: u8,
    /// The last height at which one of its batches had to be pulled, and until when it is distrusted.
    pulled: Option<Height>,
    withholds_until: Height,
    /// The last height at which each peer has asked this node for one of its batches.
    askers: BTreeMap<ValidatorId, Height>,
}

#[derive(Debug, Default)]
pub struct Health {
    open: Height,
    tempo: Tempo,
    records: BTreeMap<ValidatorId, PeerHealth>,
    /// The height whose votes are judged next, and when.
    deadline: Option<(Height, Duration)>,
    judged: Height,
    /// Until then, a batch that is missing here says nothing of its lane.
    excused_until: Height,
    /// When each column was last excused for a relay that had gone.
    columns_excused: BTreeMap<u32, Height>,
    /// The batches that were pulled before they were overdue: when, and of which lane and column.
    awaited: BTreeMap<Hash, (Height, ValidatorId, u32)>,
}

impl Health {
    fn record(&mut self, id: ValidatorId) -> &mut PeerHealth {
        self.records.entry(id).or_default()
    }

    fn holds(&self, id: ValidatorId, test: impl Fn(&PeerHealth) -> bool) -> bool {
        self.records.get(&id).is_some_and(test)
    }

    /// Whether its votes do not keep coming well after most others.
    pub fn is_prompt(&self, id: ValidatorId) -> bool {
        let (late, of_last) = LATE_OF_LAST;
        !self.holds(id, |record| (record.late & ((1 << of_last) - 1)).count_ones() >= late)
    }

    /// Whether its batches may be missing elsewhere, so that a leader must know who holds them.
    pub fn is_distrusted(&self, lane: ValidatorId) -> bool {
        self.holds(lane, |record| record.withholds_until > self.open)
    }

    /// Whether it is worth passing to, or pulling from.
    pub fn is_sound(&self, id: ValidatorId) -> bool {
        self.is_prompt(id) && !self.is_distrusted(id)
    }

    pub fn advance(&mut self, open: Height, committee: &Committee, tempo: Tempo) {
        (self.open, self.tempo) = (open, tempo);
        self.records.retain(|id, _| committee.member(*id).is_some());
        self.columns_excused.retain(|_, since| *since + WITHHOLDING_BLOCKS > open);
        let never_came = self.awaited.extract_if(.., |_, (height, ..)| height.next() < open);
        for (_, (_, lane, column)) in Vec::from_iter(never_came) {
            self.on_pulled(lane, column);
        }
    }

    /// A new link may lead to a new process.
    pub fn forget_pace(&mut self, id: ValidatorId) {
        self.record(id).late = 0;
    }

    pub fn saw_vote(&mut self, id: ValidatorId, height: Height) {
        let record = self.record(id);
        record.voted = record.voted.max(height);
    }

    /// Votes of `height` are late after `deadline`. Only the first call for a height counts.
    pub fn expect_votes(&mut self, height: Height, deadline: Duration) {
        if self.deadline.is_none() && height > self.judged {
            self.deadline = Some((height, deadline));
        }
    }

    /// Judges the votes once they are due. A validator that has yet to vote on its link is late too, so one
    /// that has just returned is relied on only once it has shown that it keeps up.
    pub fn act(&mut self, peers: &Peers, fx: &mut Effects) {
        let Some((height, _)) = self.deadline.take_if(|(_, at)| fx.reached(*at)) else { return };
        self.judged = height;
        for (id, _) in peers.validators().filter(|(_, it)| it.voting || it.voted == Height::GENESIS)
        {
            let record = self.record(id);
            record.late = record.late << 1 | u8::from(record.voted < height);
        }
    }

    /// This node is catching up, and misses batches by its own fault.
    pub fn excuse_lanes(&mut self) {
        self.excused_until = self.open + self.tempo.heights(EXCUSED_BLOCKS);
    }

    /// This node changes the relay of `column`, and may miss its batches. A relay can bring that about
    /// at will, so it counts only now and then.
    pub fn excuse_column(&mut self, column: u32) {
        self.columns_excused.entry(column).or_insert(self.open);
    }

    /// A batch that was pulled early counts against its lane only if the lane's own copy never comes.
    pub fn await_copy(&mut self, batch: Hash, lane: ValidatorId, column: u32) {
        self.awaited.insert(batch, (self.open, lane, column));
    }

    pub fn on_copy(&mut self, batch: Hash) {
        self.awaited.remove(&batch);
    }

    /// A batch of `lane` had to be pulled. Twice in a short while, and it is taken to withhold.
    pub fn on_pulled(&mut self, lane: ValidatorId, column: u32) {
        let open = self.open;
        let is_excused = |since: &Height| open < *since + self.tempo.heights(EXCUSED_BLOCKS);
        if open < self.excused_until || self.columns_excused.get(&column).is_some_and(is_excused) {
            return;
        }
        let last = self.record(lane).pulled.replace(open);
        if last.is_some_and(|last| last < open && last + WITHHOLDING_BLOCKS > open) {
            self.on_withheld(lane);
        }
    }

    /// `asker` has pulled a batch of `lane` from this node. A third of the weight cannot all be lying, so
    /// the lane does not send to everyone. Pulls spread over the holders, so it may take a few blocks
    /// until one has heard from so many.
    pub fn on_asked(&mut self, lane: ValidatorId, asker: ValidatorId, committee: &Committee) {
        let (open, since) = (self.open, self.open.back(self.tempo.heights(EXCUSED_BLOCKS)));
        let askers = &mut self.record(lane).askers;
        askers.retain(|_, height| *height >= since);
        askers.insert(asker, open);
        let weight = committee.weight_of(askers.keys().copied());
        if !weight.is_under_a_third_of(committee.total_weight()) {
            self.on_withheld(lane);
        }
    }

    pub fn on_withheld(&mut self, lane: ValidatorId) {
        self.record(lane).withholds_until = self.open + WITHHOLDING_BLOCKS;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_validator_that_has_just_returned_is_relied_on_after_two_prompt_votes() {
        let (mut health, mut peers, id) = (Health::default(), Peers::default(), ValidatorId(4));
        let (peer, now) = (crate::Peer::Validator(id), Duration::ZERO);
        peers.link(peer, now, Default::default(), now);
        let mut is_prompt_after = |height: &u64| {
            let (height, is_voting) = (Height(*height), *height >= 10);
            peers.saw_presence(peer, height.back(1), is_voting, now);
            health.saw_vote(id, if is_voting { height } else { Height::GENESIS });
            health.expect_votes(height, now);
            health.act(&peers, &mut Effects::default());
            health.is_prompt(id)
        };
        assert_eq!(Vec::from_iter((5..13).filter(&mut is_prompt_after)), [5, 6, 11, 12]);
    }

    #[test]
    fn a_relay_that_keeps_going_does_not_shield_the_lanes_of_its_own_column() {
        let (mut health, lane) = (Health::default(), ValidatorId(4));
        let mut is_distrusted_at = |open: &u64| {
            health.open = Height(*open);
            health.excuse_column(1);
            health.on_pulled(lane, 1);
            health.is_distrusted(lane)
        };
        assert_eq!((0..20).find(&mut is_distrusted_at), Some(EXCUSED_BLOCKS + 1));
    }
}
