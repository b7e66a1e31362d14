//! Signature checks of transfers, ahead of their execution.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::Transfer;
use keyturn_crypto::Hash;

use crate::clear::{Cleared, Judged};
use crate::gate::Sender;
use crate::verify::Verdict;
use crate::{Batch, State, cost};

/// A batch with verdicts on none, some or all of its transfers. Execution checks the rest, so its
/// result never depends on whether, or at which height, a batch was pre-verified.
#[derive(Debug, Clone)]
pub struct PreVerified {
    batch: Arc<Batch>,
    verdicts: Arc<Vec<Option<Verdict>>>,
    /// A place for each member of each transfer, once any was looked at.
    cleared: Arc<Vec<Option<Cleared>>>,
    /// How many of its first transfers were looked at since [`Self::reopen`], and their members.
    seen: usize,
    seen_members: usize,
    /// The root of the state that looked at them, if one state looked at all.
    seen_by: Option<Hash>,
    cost_left: Duration,
    waste: Duration,
    useful: Duration,
    /// The positions of those so far that their senders' keys have not signed.
    badly_signed: Vec<usize>,
}

impl PreVerified {
    pub fn batch(&self) -> &Arc<Batch> {
        &self.batch
    }

    /// The [cost](cost::of_transfer) of the transfers that are still to be looked at.
    pub fn cost_left(&self) -> Duration {
        self.cost_left
    }

    /// What the batch costs beyond that of valid transfers: its control messages, and those
    /// transfers so far that a block would drop. It is the same on every node with this state.
    pub fn waste(&self) -> Duration {
        self.waste
    }

    /// The [cost](cost::of_transfer) of those transfers so far that would get an outcome.
    pub fn useful(&self) -> Duration {
        self.useful
    }

    /// The transfers so far that their senders' keys have not signed.
    pub fn badly_signed(&self) -> impl ExactSizeIterator<Item = &Transfer> {
        self.badly_signed.iter().map(|&position| &self.batch.transfers[position])
    }

    /// Starts again for a new state, in which senders may have other keys. Verdicts that still
    /// stand are not reached twice.
    pub fn reopen(&mut self) {
        let (verdicts, cleared) = (self.verdicts.clone(), self.cleared.clone());
        *self = Self { verdicts, cleared, ..self.batch.clone().into() };
    }

    pub(crate) fn transfers(&self) -> impl Iterator<Item = (&Transfer, Option<&Verdict>)> {
        let verdict = |position: usize| self.verdicts.get(position)?.as_ref();
        self.batch.transfers.iter().zip((0..).map(verdict))
    }

    pub(crate) fn cleared(&self) -> &[Option<Cleared>] {
        &self.cleared
    }

    /// The places of the members of the transfers at `positions`, which were the last to be taken.
    fn places_to_clear(&mut self, positions: Range<usize>, root: Hash) -> &mut [Option<Cleared>] {
        let members = |some: &[Transfer]| some.iter().map(|it| it.order.member_count()).sum();
        let cleared = Arc::make_mut(&mut self.cleared);
        if cleared.is_empty() {
            *cleared = vec![None; members(&self.batch.transfers)];
        }
        self.seen_by = (positions.start == 0 || self.seen_by == Some(root)).then_some(root);
        let first = self.seen_members;
        self.seen_members += members(&self.batch.transfers[positions]);
        &mut cleared[first..self.seen_members]
    }

    /// The positions of the next transfers, until they have used up `budget`.
    fn take(&mut self, budget: &mut Duration) -> Range<usize> {
        let first = self.seen;
        while let Some(transfer) = self.batch.transfers.get(self.seen).filter(|_| !budget.is_zero())
        {
            let cost = cost::of_transfer(transfer);
            (*budget, self.cost_left) = (budget.saturating_sub(cost), self.cost_left - cost);
            self.seen += 1;
        }
        first..self.seen
    }

    /// Whether the transfer at `position` has a verdict under `sender`'s keys.
    fn knows(&self, position: usize, sender: &Sender) -> bool {
        matches!(self.verdicts.get(position), Some(Some(known)) if known.stands_for(sender))
    }

    /// Notes for each transfer at `positions` whether it has a sender, and any new verdict.
    fn note(
        &mut self,
        positions: Range<usize>,
        found: impl Iterator<Item = (bool, Option<Verdict>)>,
    ) {
        let verdicts = Arc::make_mut(&mut self.verdicts);
        verdicts.resize(self.batch.transfers.len(), None);
        for (position, (has_sender, fresh)) in positions.zip(found) {
            let (transfer, verdict) = (&self.batch.transfers[position], &mut verdicts[position]);
            *verdict = fresh.or(verdict.take());
            if !has_sender {
                self.waste += cost::of_dropping(transfer);
            } else if verdict.as_ref().is_some_and(|verdict| verdict.signed.is_err()) {
                self.waste += cost::of_forgery(transfer);
                self.badly_signed.push(position);
            } else {
                self.useful += cost::of_transfer(transfer);
            }
        }
    }
}

impl From<Arc<Batch>> for PreVerified {
    fn from(batch: Arc<Batch>) -> Self {
        Self {
            verdicts: Arc::default(),
            cleared: Arc::default(),
            seen: 0,
            seen_members: 0,
            seen_by: None,
            cost_left: batch.cost(),
            waste: batch.controls.iter().map(cost::of_control).sum(),
            useful: Duration::ZERO,
            badly_signed: Vec::new(),
            batch,
        }
    }
}

impl State {
    /// Verifies all the transfers of `batches`.
    pub fn pre_verify(&self, batches: &[Arc<Batch>]) -> Vec<PreVerified> {
        let mut all: Vec<PreVerified> = batches.iter().map(|batch| batch.clone().into()).collect();
        self.pre_verify_next(all.iter_mut(), Duration::MAX);
        all
    }

    /// `batches` with all their transfers looked at by this very state, as execution needs them.
    pub(crate) fn finish_pre_verifying(&self, batches: &[PreVerified]) -> Vec<PreVerified> {
        let (mut batches, root) = (batches.to_vec(), Some(self.root()));
        batches.iter_mut().filter(|batch| batch.seen_by != root).for_each(PreVerified::reopen);
        self.pre_verify_next(&mut batches, Duration::MAX);
        batches
    }

    /// Verifies the next transfers of `batches`, in order, until they have used up `budget`. They
    /// are verified together: the more at once, the cheaper each.
    pub fn pre_verify_next<'a>(
        &self,
        batches: impl IntoIterator<Item = &'a mut PreVerified>,
        mut budget: Duration,
    ) {
        let parts = batches.into_iter().map(|batch| (batch.take(&mut budget), batch));
        let mut parts: Vec<_> = parts.filter(|(positions, _)| !positions.is_empty()).collect();
        if parts.is_empty() {
            return;
        }
        let taken: Vec<_> = parts.iter().map(|(all, it)| (all.clone(), it.batch.clone())).collect();
        let transfers =
            taken.iter().flat_map(|(positions, batch)| &batch.transfers[positions.clone()]);
        let transfers: Vec<_> = transfers.collect();
        let gated = self.gate(&transfers);
        let senders = gated.iter().map(|gated| gated.sender.as_ref().ok());
        let unknown = places(&parts)
            .zip(senders.clone())
            .map(|((batch, at), sender)| sender.filter(|sender| !batch.knows(at, sender)));
        let verdicts = self.verifier.verify(transfers.iter().copied().zip(unknown));
        let mut found = senders.map(|sender| sender.is_some()).zip(verdicts);
        parts.iter_mut().for_each(|(positions, batch)| batch.note(positions.clone(), &mut found));
        let proved =
            places(&parts).map(|(batch, at)| batch.verdicts[at].as_ref()?.proved_if_signed());
        let each = transfers.iter().zip(&gated).zip(proved.collect::<Vec<_>>());
        let root = self.root();
        self.clear(
            each.map(|((Transfer { order, .. }, gated), proved)| Judged { order, gated, proved }),
            parts.into_iter().flat_map(|(positions, batch)| batch.places_to_clear(positions, root)),
        );
    }
}

/// Each position of each part, with its batch.
fn places<'a>(
    parts: &'a [(Range<usize>, &mut PreVerified)],
) -> impl Iterator<Item = (&'a PreVerified, usize)> {
    parts.iter().flat_map(|(positions, batch)| positions.clone().map(move |at| (&**batch, at)))
}
