//! The credit transfers that wait for each bank's answer. A silent bank must leave room for the others.

use std::collections::HashMap;

use keyturn_chain::AccountId;
use parking_lot::Mutex;

use crate::MAX_TRANSACTIONS;

/// How many wait in all, and for each bank.
#[derive(Default)]
pub struct Waiting(Mutex<(usize, HashMap<AccountId, usize>)>);

/// One transfer waits for as long as this lives.
pub struct Wait<'a>(&'a Waiting, AccountId);

impl Waiting {
    /// A bank may have as many as there is room left.
    pub fn has_room_for(&self, bank: &AccountId) -> bool {
        let (all, each) = &*self.0.lock();
        each.get(bank).is_none_or(|own| own + all < MAX_TRANSACTIONS)
    }

    pub fn begin(&self, bank: AccountId) -> Wait<'_> {
        let (all, each) = &mut *self.0.lock();
        *all += 1;
        *each.entry(bank).or_default() += 1;
        Wait(self, bank)
    }
}

impl Drop for Wait<'_> {
    fn drop(&mut self) {
        let (all, each) = &mut *self.0.0.lock();
        *all -= 1;
        match each.get_mut(&self.1).expect("it has begun") {
            1 => _ = each.remove(&self.1),
            own => *own -= 1,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_silent_bank_takes_half_of_the_room_that_is_left() {
        let waiting = Waiting::default();
        let fill = |bank| {
            Vec::from_iter(std::iter::from_fn(|| {
                waiting.has_room_for(&bank).then(|| waiting.begin(bank))
            }))
        };
        let waits = [1, 2, 3].map(|it| fill(AccountId([it; 32])));
        assert_eq!(waits.each_ref().map(Vec::len), [2, 4, 8].map(|it| MAX_TRANSACTIONS / it));
        drop(waits);
        assert_eq!(*waiting.0.lock(), Default::default());
    }
}
