//! Signature checks of transfers, ahead of their execution.

use std::sync::Arc;

use hashbrown::HashMap;
use keyturn_chain::{Action, Order, Rekeying, Transfer, TransferId};
use keyturn_crypto::{Checks, Hash, SignatureError};

use crate::accounts::AccountKeys;
use crate::{Batch, State, parallel};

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
    verdicts: Arc<[Option<Verdict>]>,
}

impl PreVerified {
    pub fn batch(&self) -> &Arc<Batch> {
        &self.batch
    }

    pub(crate) fn transfers(&self) -> impl Iterator<Item = (&Transfer, Option<&Verdict>)> {
        let verdict = |position: usize| self.verdicts.get(position)?.as_ref();
        self.batch.transfers.iter().zip((0..).map(verdict))
    }
}

impl From<Arc<Batch>> for PreVerified {
    fn from(batch: Arc<Batch>) -> Self {
        Self { batch, verdicts: Arc::default() }
    }
}

impl State {
    /// Verifies the transfers of `batches` together: the more at once, the cheaper each.
    pub fn pre_verify(&self, batches: &[Arc<Batch>]) -> Vec<PreVerified> {
        let transfers: Vec<_> = batches.iter().flat_map(|batch| &batch.transfers).collect();
        let senders = self.gate(&transfers).into_iter().map(Result::ok);
        let jobs = transfers.into_iter().zip(senders);
        let mut verdicts = verify(&self.network, jobs).into_iter();
        let pre_verified = |batch: &Arc<Batch>| PreVerified {
            batch: batch.clone(),
            verdicts: verdicts.by_ref().take(batch.transfers.len()).collect(),
        };
        batches.iter().map(pre_verified).collect()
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
