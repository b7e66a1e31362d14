//! What is known of one batch ahead of its execution: its verdicts, and how much of it is waste.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{AccountId, Height, ValidatorId};
use keyturn_ledger::{Batch, PreVerified, Query, State, cost};

use super::key_changes::KeyChanges;

pub(super) struct Inspection {
    pub verdicts: PreVerified,
    /// The lane or relay that has brought it, unless it was pulled. Batches are unsigned, so a relay or
    /// a leader can make up one of any lane.
    pub link: Option<ValidatorId>,
    pub is_reported: bool,
    /// Whether a block has committed without it since it came.
    pub is_left_over: bool,
    /// How many of its first transfers have been in a slice. A new state does not reset it.
    begun: usize,
    /// The sender of each bad signature that no change of keys explains.
    forged: Vec<AccountId>,
    /// What the other bad signatures cost. That is load and not waste: any client can bring it
    /// about, and can cost more with as many bytes of valid rekeys.
    excused: Duration,
    /// The height of a state, and what that still needs of the index of references.
    lookup: Option<(Height, Option<Query>)>,
}

impl Inspection {
    pub fn new(batch: Arc<Batch>) -> Self {
        Self {
            verdicts: batch.into(),
            link: None,
            is_reported: false,
            is_left_over: false,
            begun: 0,
            forged: Vec::new(),
            excused: Duration::ZERO,
            lookup: None,
        }
    }

    pub fn batch(&self) -> &Arc<Batch> {
        self.verdicts.batch()
    }

    pub fn is_from_lane(&self) -> bool {
        self.link == Some(self.batch().lane())
    }

    /// Its lane on the link that has brought it. Each such pair answers for its own waste.
    pub fn account(&self) -> (ValidatorId, Option<ValidatorId>) {
        (self.batch().lane(), self.link)
    }

    /// The positions of the transfers that no slice has had.
    pub fn unbegun(&self) -> Range<usize> {
        self.begun..self.batch().transfers.len()
    }

    /// The positions of the next transfers that have to pass the gate again. They end where one of the
    /// parts that are `under_way` begins, so that no signature is verified twice.
    pub fn outdated<'a>(&self, under_way: impl Iterator<Item = &'a Range<usize>>) -> Range<usize> {
        let start = self.verdicts.unseen().start;
        let later = under_way.filter(|part| part.end > start);
        start..later.map(|part| part.start).fold(self.begun, usize::min).max(start)
    }

    pub fn begin(&mut self, positions: Range<usize>) {
        self.begun = self.begun.max(positions.end);
    }

    /// About what the transfers at `positions` cost.
    pub fn cost_of(&self, positions: &Range<usize>) -> Duration {
        self.batch().cost() * positions.len() as u32 / self.batch().transfers.len().max(1) as u32
    }

    /// Whether `state` can execute it at once.
    pub fn is_finished(&self, state: &State) -> bool {
        self.batch().transfers.is_empty()
            || matches!(self.lookup, Some((height, None)) if height == state.height())
    }

    /// Its signatures come first, so that a batch of forgeries costs no read.
    fn plan_lookup(&mut self, state: &State) {
        self.lookup.take_if(|(height, _)| *height != state.height());
        if self.lookup.is_none() && self.verdicts.cost_left().is_zero() {
            self.lookup = Some((state.height(), self.verdicts.query(state)));
        }
    }

    /// What `state` needs of the index, once that is all that is left.
    pub fn take_query(&mut self, state: &State) -> Option<Query> {
        self.plan_lookup(state);
        self.lookup.take_if(|(_, query)| query.is_some())?.1
    }

    pub fn waste(&self) -> Duration {
        self.verdicts.waste() - self.excused
    }

    pub fn waste_without_bad_signatures(&self) -> Duration {
        self.verdicts.waste() - self.verdicts.badly_signed().map(cost::of_forgery).sum::<Duration>()
    }

    /// The part of [`Self::waste`] that is not for control messages.
    pub fn transfers_waste(&self) -> Duration {
        self.waste() - self.batch().controls.iter().map(cost::of_control).sum::<Duration>()
    }

    /// What its control messages cost without copies, which a client can bring about by resending.
    pub fn distinct_controls_cost(&self) -> Duration {
        let mut seen = BTreeSet::new();
        let distinct = self.batch().controls.iter().filter(|it| seen.insert(&it.signatures.0));
        distinct.map(cost::of_control).sum()
    }

    pub fn forged(&self) -> &[AccountId] {
        &self.forged
    }

    /// Takes stock after new verdicts or an answer: sorts the bad signatures that have been found so
    /// far, and sees whether it is finished.
    pub fn review(&mut self, state: &State, key_changes: &KeyChanges) {
        self.lookup = None;
        self.plan_lookup(state);
        (self.forged, self.excused) = Default::default();
        for transfer in self.verdicts.badly_signed() {
            if key_changes.includes(&transfer.order.sender) {
                self.excused += cost::of_forgery(transfer);
            } else {
                self.forged.push(transfer.order.sender);
            }
        }
    }

    /// As [`PreVerified::reopen`].
    pub fn reopen(&mut self) {
        self.verdicts.reopen();
        (self.forged, self.excused, self.lookup) = Default::default();
    }
}
