//! The transfers that this node has passed to other lanes, until it knows what became of them.

use std::collections::{BTreeSet, HashSet};
use std::time::Duration;

use keyturn_chain::{Height, Transfer, ValidatorId};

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
        self.0.push(Loan { helper, at, due, transfers, is_answered: false });
    }

    pub fn saw_batch(&mut self, lane: ValidatorId) {
        self.0.iter_mut().filter(|loan| loan.helper == lane).for_each(|it| it.is_answered = true);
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

    /// The helpers that were given any of `lost`, and sent a batch without it.
    pub fn defaulters(&self, lost: &[Transfer]) -> BTreeSet<ValidatorId> {
        let name = |transfer: &Transfer| (transfer.order.sender, transfer.order.reference);
        let lost: HashSet<_> = lost.iter().map(name).collect();
        let holds_lost = |loan: &&Loan| loan.transfers.iter().any(|it| lost.contains(&name(it)));
        self.0
            .iter()
            .filter(|loan| loan.is_answered)
            .filter(holds_lost)
            .map(|it| it.helper)
            .collect()
    }

    /// Forgets the loans whose transfers would have been offered again by now.
    pub fn advance(&mut self, open: Height) {
        self.0.retain(|loan| loan.due + REOFFER_BLOCKS + 1 >= open);
    }
}
