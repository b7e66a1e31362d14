//! Signature checks of transfers, ahead of their execution.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use hashbrown::HashMap;
use keyturn_chain::{Action, Order, Rekeying, Transfer, TransferId};
use keyturn_crypto::{Checks, Hash, SignatureError};

use crate::accounts::AccountKeys;
use crate::{Batch, State, cost, parallel};

/// Larger runs are hardly faster, and one bad signature makes its whole run be checked twice.
const TRANSFERS_A_RUN: usize = 8192;

/// An account and its keys, as some state had them.
#[derive(Debug, Clone)]
pub(crate) struct Sender {
    pub number: u32,
    pub keys: AccountKeys,
}

/// What a transfer's signatures are worth. It stands for as long as the sender has these keys.
#[derive(Debug, Clone)]
pub(crate) struct Verdict {
    pub keys: AccountKeys,
    pub signed: Result<(), SignatureError>,
    /// Whether the new keys' proof is valid, if the transfer has one.
    pub proved: bool,
    /// Hashed here, where the time is not on a block's critical path.
    pub id: TransferId,
}

/// A batch with verdicts on none, some or all of its transfers. Execution checks the rest, so its
/// result never depends on whether, or at which height, a batch was pre-verified.
#[derive(Debug, Clone)]
pub struct PreVerified {
    batch: Arc<Batch>,
    verdicts: Arc<Vec<Option<Verdict>>>,
    /// How many of its first transfers were looked at since [`Self::reopen`].
    seen: usize,
    cost_left: Duration,
    waste: Duration,
    forgeries: usize,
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

    /// How many transfers so far are not signed by their senders.
    pub fn forgeries(&self) -> usize {
        self.forgeries
    }

    /// Starts again for a new state, in which senders may have other keys. Verdicts that still
    /// stand are not reached twice.
    pub fn reopen(&mut self) {
        *self = Self { verdicts: std::mem::take(&mut self.verdicts), ..self.batch.clone().into() };
    }

    pub(crate) fn transfers(&self) -> impl Iterator<Item = (&Transfer, Option<&Verdict>)> {
        let verdict = |position: usize| self.verdicts.get(position)?.as_ref();
        self.batch.transfers.iter().zip((0..).map(verdict))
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
        matches!(self.verdicts.get(position), Some(Some(known)) if known.keys == sender.keys)
    }

    /// Notes for each transfer at `positions` whether it has a sender, and any new verdict.
    fn note(
        &mut self,
        positions: Range<usize>,
        found: impl Iterator<Item = (bool, Option<Verdict>)>,
    ) {
        let verdicts = Arc::make_mut(&mut self.verdicts);
        verdicts.resize(verdicts.len().max(positions.end), None);
        for (position, (has_sender, fresh)) in positions.zip(found) {
            let (transfer, verdict) = (&self.batch.transfers[position], &mut verdicts[position]);
            *verdict = fresh.or(verdict.take());
            if !has_sender {
                self.waste += cost::of_dropping(transfer);
            } else if verdict.as_ref().is_some_and(|verdict| verdict.signed.is_err()) {
                self.waste += cost::of_forgery(transfer);
                self.forgeries += 1;
            }
        }
    }
}

impl From<Arc<Batch>> for PreVerified {
    fn from(batch: Arc<Batch>) -> Self {
        Self {
            verdicts: Arc::default(),
            seen: 0,
            cost_left: batch.cost(),
            waste: batch.controls.iter().map(cost::of_control).sum(),
            forgeries: 0,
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

    /// Verifies the next transfers of `batches`, in order, until they have used up `budget`. They
    /// are verified together: the more at once, the cheaper each.
    pub fn pre_verify_next<'a>(
        &self,
        batches: impl IntoIterator<Item = &'a mut PreVerified>,
        mut budget: Duration,
    ) {
        let parts = batches.into_iter().map(|batch| (batch.take(&mut budget), batch));
        let parts: Vec<_> = parts.filter(|(positions, _)| !positions.is_empty()).collect();
        let places =
            || parts.iter().flat_map(|(all, batch)| all.clone().map(move |at| (batch, at)));
        let transfers: Vec<_> = places().map(|(batch, at)| &batch.batch.transfers[at]).collect();
        let senders = self.gate(&transfers);
        let have_senders: Vec<_> = senders.iter().map(Result::is_ok).collect();
        let unknown = places()
            .zip(senders)
            .map(|((batch, at), sender)| sender.ok().filter(|sender| !batch.knows(at, sender)));
        let verdicts = verify(&self.network, transfers.into_iter().zip(unknown));
        let mut found = have_senders.into_iter().zip(verdicts);
        parts.into_iter().for_each(|(positions, batch)| batch.note(positions, &mut found));
    }

    pub(crate) fn senders<'a>(
        &self,
        transfers: impl Iterator<Item = &'a Transfer> + Clone,
    ) -> Vec<Option<Sender>> {
        let sender = |number| Sender { number, keys: self.accounts.record(number).keys.clone() };
        let numbers = self.accounts.numbers(transfers.map(|transfer| &transfer.order.sender));
        numbers.into_iter().map(|number| number.map(sender)).collect()
    }
}

/// A verdict for each transfer that comes with a sender.
pub(crate) fn verify<'a>(
    network: &Hash,
    jobs: impl Iterator<Item = (&'a Transfer, Option<Sender>)>,
) -> Vec<Option<Verdict>> {
    let mut jobs: Vec<_> = jobs.collect();
    let copies = take_copies(&mut jobs);
    let run_len = parallel::even_chunks(jobs.len(), TRANSFERS_A_RUN);
    let mut verdicts = parallel::flat_map(&jobs, run_len, |run| verify_run(network, run));
    copies.into_iter().for_each(|(copy, original)| verdicts[copy] = verdicts[original].clone());
    verdicts
}

/// Takes the sender from each transfer that an earlier one equals, and gives the places of both. A
/// storm of resends puts one transfer in many lanes.
fn take_copies(jobs: &mut [(&Transfer, Option<Sender>)]) -> Vec<(usize, usize)> {
    let (mut firsts, mut copies) = (HashMap::with_capacity(jobs.len()), Vec::new());
    for (at, (Transfer { order, signatures }, sender)) in jobs.iter_mut().enumerate() {
        let Some(Sender { number, .. }) = *sender else { continue };
        let key = (number, order.reference, signatures);
        let &mut (first, first_order) = firsts.entry(key).or_insert((at, order));
        if first != at && first_order == order {
            *sender = None;
            copies.push((at, first));
        }
    }
    copies
}

fn verify_run(network: &Hash, jobs: &[(&Transfer, Option<Sender>)]) -> Vec<Option<Verdict>> {
    let mut checks = Checks::default();
    for (Transfer { order, signatures }, sender) in jobs {
        let Some(sender) = sender else { continue };
        checks.push(sender.keys.parts(), network, order, signatures);
        if let Action::Rekey { keys, proof } = &order.action {
            let rekeying = Rekeying { account: order.sender, reference: order.reference, keys };
            checks.push(keys.parts(), network, &rekeying, proof);
        }
    }
    let mut results = checks.run().into_iter();
    let mut next = || results.next().expect("one result for each queued check");
    let checked = jobs.iter().filter(|(_, sender)| sender.is_some());
    let mut ids = Order::ids(checked.map(|(transfer, _)| &transfer.order));
    let verdict = |(transfer, sender): &(&Transfer, Option<Sender>)| {
        let (keys, signed) = (sender.as_ref()?.keys.clone(), next());
        let proved = !matches!(transfer.order.action, Action::Rekey { .. }) || next().is_ok();
        Some(Verdict { keys, signed, proved, id: ids.next().expect("one id for each sender") })
    };
    jobs.iter().map(verdict).collect()
}
