//! One measure of each validator's health, for leaders, lanes and pulls (journal/health.md).
//!
//! A validator is *slow* here if its votes keep coming well after the quorum's. Nobody needs to agree
//! on whom to pull from or lend to. But a leader that only some skip costs a round. So a node tells a
//! peer that it finds it slow, and a peer that a third of the weight finds so declares that it is
//! *limping*. All then skip its rounds at once, from the same height on. Liars can make anyone seem
//! slow, so declarations count only while the limping and the benched together weigh at most half.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use keyturn_chain::{Committee, Height, ValidatorId};

use super::effects::{EVERYONE, Effects, to};
use super::peers::Peers;
use super::tuning::{
    COMPLAINT_BLOCKS, LATE_OF_LAST, LIMPING_NOTICE_BLOCKS, LOST_LOAN_BLOCKS, WITHHOLDING_BLOCKS,
};
use crate::Consensus;
use crate::mempool::LEAST_CARRIERS;

#[derive(Debug, Default)]
struct PeerHealth {
    /// The last height at which it sent prepare or commit.
    voted: Height,
    /// A bit for each of the last heights at which it was late, the newest lowest.
    late: u8,
    /// When this node last told it that it is slow, and when it last told this node.
    complained_to: Option<Height>,
    complained: Option<Height>,
    limping: Range<Height>,
    /// The last height at which one of its batches had to be pulled, and until when it is distrusted.
    pulled: Option<Height>,
    withholds_until: Height,
    /// Until when it is lent nothing, since it lost a loan.
    defaults_until: Height,
}

impl PeerHealth {
    fn is_slow(&self) -> bool {
        let (late, of_last) = LATE_OF_LAST;
        (self.late & ((1 << of_last) - 1)).count_ones() >= late
    }
}

#[derive(Debug, Default)]
pub struct Health {
    open: Height,
    /// Whether the committee is large enough for lanes to pool.
    lanes_pool: bool,
    /// Those whose declaration of limping counts at the open height.
    limping: BTreeSet<ValidatorId>,
    records: BTreeMap<ValidatorId, PeerHealth>,
    /// The height whose votes are judged next, and when.
    deadline: Option<(Height, Duration)>,
    judged: Height,
}

impl Health {
    fn record(&mut self, id: ValidatorId) -> &mut PeerHealth {
        self.records.entry(id).or_default()
    }

    fn holds(&self, id: ValidatorId, test: impl Fn(&PeerHealth) -> bool) -> bool {
        self.records.get(&id).is_some_and(test)
    }

    pub fn is_limping(&self, id: ValidatorId) -> bool {
        self.limping.contains(&id)
    }

    pub fn lanes_pool(&self) -> bool {
        self.lanes_pool
    }

    /// Whether it leaves its transfers to other lanes. In a small committee a batch costs it little
    /// more than a loan, which takes a hop longer.
    pub fn has_no_lane(&self, id: ValidatorId) -> bool {
        self.lanes_pool && self.is_limping(id)
    }

    /// Whether its batches may be missing elsewhere, so that a leader must know who holds them.
    pub fn is_distrusted(&self, lane: ValidatorId) -> bool {
        self.has_no_lane(lane) || self.holds(lane, |record| record.withholds_until > self.open)
    }

    /// Whether it is worth waiting for, or pulling from.
    pub fn is_sound(&self, id: ValidatorId) -> bool {
        !self.is_distrusted(id) && !self.holds(id, PeerHealth::is_slow)
    }

    /// The sound validators that voted a moment ago, with their round trips, but for any that have
    /// lost a loan. If a third have, the fault is more likely overload.
    pub fn helpers(&self, peers: &Peers) -> Vec<(ValidatorId, Duration)> {
        let mut fit: Vec<_> = peers.live(self.open).filter(|(id, _)| self.is_sound(*id)).collect();
        let defaults = |id| self.holds(id, |record| record.defaults_until > self.open);
        if 3 * fit.iter().filter(|(id, _)| defaults(*id)).count() <= fit.len() {
            fit.retain(|(id, _)| !defaults(*id));
        }
        fit
    }

    pub fn advance(&mut self, open: Height, committee: &Committee, benched: &[ValidatorId]) {
        (self.open, self.lanes_pool) = (open, committee.members.len() >= 2 * LEAST_CARRIERS);
        self.records.retain(|id, _| committee.member(*id).is_some());
        let declared = self.records.iter().filter(|(_, record)| record.limping.contains(&open));
        self.limping = declared.map(|(id, _)| *id).collect();
        let sitting_out = BTreeSet::from_iter(self.limping.iter().chain(benched).copied());
        let keyed = committee.weight_of(committee.keyed().map(|member| member.id));
        if committee.weight_of(sitting_out).0 > keyed.0 / 2 {
            self.limping.clear();
        }
    }

    /// A new link may lead to a new process.
    pub fn forget_pace(&mut self, id: ValidatorId) {
        let record = self.record(id);
        (record.late, record.complained_to, record.complained) = (0, None, None);
    }

    pub fn saw_vote(&mut self, id: ValidatorId, height: Height) {
        let record = self.record(id);
        record.voted = record.voted.max(height);
    }

    /// Votes of `height` are late after `deadline`. Only the first call for a height counts.
    pub fn saw_quorum(&mut self, height: Height, deadline: Duration) {
        if self.deadline.is_none() && height > self.judged {
            self.deadline = Some((height, deadline));
        }
    }

    /// Judges the votes once they are due, and tells the slow.
    pub fn act(&mut self, peers: &Peers, has_say: bool, fx: &mut Effects) {
        let Some((height, _)) = self.deadline.take_if(|(_, at)| fx.reached(*at)) else { return };
        self.judged = height;
        for (id, link) in peers.validators().filter(|(_, link)| link.voting) {
            let record = self.record(id);
            record.late = record.late << 1 | u8::from(record.voted < height);
            let is_news = record.complained_to.is_none_or(|at| at + COMPLAINT_BLOCKS / 2 <= height);
            let is_alive = link.heard + COMPLAINT_BLOCKS / 2 > height;
            if has_say && record.is_slow() && is_news && is_alive {
                record.complained_to = Some(height);
                fx.send(to(id), Consensus::Complaint);
            }
        }
    }

    /// With a third of the weight behind it, at least one complaint is honest.
    pub fn on_complaint(
        &mut self,
        from: ValidatorId,
        me: ValidatorId,
        committee: &Committee,
        fx: &mut Effects,
    ) {
        let open = self.open;
        self.record(from).complained = Some(open);
        if self.holds(me, |own| own.limping.end > open + COMPLAINT_BLOCKS / 2) {
            return;
        }
        let stands =
            |record: &PeerHealth| record.complained.is_some_and(|at| at + COMPLAINT_BLOCKS > open);
        let complainers = self.records.iter().filter(|(_, it)| stands(it)).map(|(id, _)| *id);
        if !committee.weight_of(complainers).is_under_a_third_of(committee.total_weight()) {
            let from = open + LIMPING_NOTICE_BLOCKS;
            self.on_limping(me, from);
            fx.send(EVERYONE, Consensus::Limping { from });
        }
    }

    /// A validator can only give up its own turns, so it is believed.
    pub fn on_limping(&mut self, id: ValidatorId, from: Height) {
        let limping = &mut self.record(id).limping;
        let start = if limping.contains(&from) { limping.start } else { from };
        *limping = start..Height(from.0.saturating_add(COMPLAINT_BLOCKS));
    }

    /// A batch of `lane` had to be pulled. Twice in a short while, and it is taken to withhold.
    pub fn on_pulled(&mut self, lane: ValidatorId) {
        let open = self.open;
        let last = self.record(lane).pulled.replace(open);
        if last.is_some_and(|last| last < open && last + WITHHOLDING_BLOCKS > open) {
            self.on_withheld(lane);
        }
    }

    pub fn on_withheld(&mut self, lane: ValidatorId) {
        self.record(lane).withholds_until = self.open + WITHHOLDING_BLOCKS;
    }

    pub fn on_lost_loan(&mut self, helper: ValidatorId) {
        self.record(helper).defaults_until = self.open + LOST_LOAN_BLOCKS;
    }
}
