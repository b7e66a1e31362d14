//! The transfers that this node has passed to other lanes, until it knows what became of them.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{Action, Height, Transfer, ValidatorId};
use keyturn_ledger::Batch;

use crate::REOFFER_BLOCKS;

#[derive(Debug)]
struct Loan {
    helper: ValidatorId,
    at: Duration,
    /// The height whose block should hold it.
    due: Height,
    transfers: Vec<Transfer>,
    /// Whether the helper has sent a batch since, which probably holds the transfers.
    is_answered: bool,
    /// The helper's batches that blocks have named since.
    carried: Vec<Arc<Batch>>,
}

#[derive(Debug, Default)]
pub struct Loans(Vec<Loan>);

impl Loans {
    pub fn add(
        &mut self,
        helper: ValidatorId,
        at: Duration,
        due: Height,
        transfers: Vec<Transfer>,
    ) {
        self.0.push(Loan { helper, at, due, transfers, is_answered: false, carried: Vec::new() });
    }

    pub fn saw_batch(&mut self, lane: ValidatorId) {
        self.0.iter_mut().filter(|loan| loan.helper == lane).for_each(|it| it.is_answered = true);
    }

    pub fn saw_committed(&mut self, batches: &[Arc<Batch>]) {
        for loan in &mut self.0 {
            loan.carried.extend(batches.iter().filter(|it| it.lane() == loan.helper).cloned());
        }
    }

    /// Takes back what was lent before `time`, for a block up to `due`, to lanes that have sent no
    /// batch since and `may_be_dead`.
    pub fn take_unanswered(
        &mut self,
        time: Duration,
        due: Height,
        may_be_dead: impl Fn(ValidatorId) -> bool,
    ) -> Vec<Transfer> {
        let is_lost = |loan: &mut Loan| {
            !loan.is_answered && loan.at < time && loan.due <= due && may_be_dead(loan.helper)
        };
        self.0.extract_if(.., is_lost).flat_map(|loan| loan.transfers).collect()
    }

    /// The helpers that were given any of `lost`, sent a batch, and did not get it into a block. A
    /// block may have had no room for it, and a helper's ration none for an opening.
    pub fn defaulters(&self, lost: &[Transfer]) -> BTreeSet<ValidatorId> {
        let name = |transfer: &Transfer| (transfer.order.sender, transfer.order.reference);
        let owed = lost.iter().filter(|it| !matches!(it.order.action, Action::Open { .. }));
        let lost: HashSet<_> = owed.map(name).collect();
        let has_defaulted = |loan: &&Loan| {
            let mut missing: HashSet<_> =
                loan.transfers.iter().map(name).filter(|it| lost.contains(it)).collect();
            let mut carried = loan.carried.iter().flat_map(|batch| &batch.transfers);
            while !missing.is_empty()
                && let Some(transfer) = carried.next()
            {
                missing.remove(&name(transfer));
            }
            !missing.is_empty()
        };
        let answered = self.0.iter().filter(|loan| loan.is_answered);
        answered.filter(has_defaulted).map(|loan| loan.helper).collect()
    }

    /// Forgets the loans whose transfers would have been offered again by now.
    pub fn advance(&mut self, open: Height) {
        self.0.retain(|loan| loan.due + REOFFER_BLOCKS + 1 >= open);
    }
}

#[cfg(test)]
mod tests {
    use keyturn_chain::{AccountId, Amount, Order, Reference};
    use keyturn_crypto::{Keys, Signatures};
    use keyturn_ledger::Bundle;

    use super::*;

    const HELPER: ValidatorId = ValidatorId(1);

    fn lent(action: Action) -> (Loans, Vec<Transfer>) {
        let (sender, reference) = (AccountId([1; 32]), Reference([2; 16]));
        let order = Order { sender, reference, last_valid: Height(9), after: None, action };
        let (mut loans, transfers) =
            (Loans::default(), vec![Transfer { order, signatures: Signatures::default() }]);
        loans.add(HELPER, Duration::ZERO, Height(1), transfers.clone());
        loans.saw_batch(HELPER);
        (loans, transfers)
    }

    #[test]
    fn a_helper_is_not_blamed_for_what_a_full_block_dropped() {
        let (mut loans, lost) =
            lent(Action::Pay { receiver: AccountId([3; 32]), amount: Amount(1) });
        assert_eq!(loans.defaulters(&lost), [HELPER].into());
        let bundle = Bundle { controls: Vec::new(), transfers: lost.clone() };
        loans.saw_committed(&[Arc::new(Batch::new(HELPER, Height(1), bundle))]);
        assert_eq!(loans.defaulters(&lost), [].into());
    }

    #[test]
    fn a_helper_is_not_blamed_for_an_opening() {
        let (loans, lost) = lent(Action::Open { keys: Keys::default().into(), amount: Amount(1) });
        assert_eq!(loans.defaulters(&lost), [].into());
    }
}
