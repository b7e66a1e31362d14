//! Payments that must settle by some time. Before protocol version 7 an order names only its last height, so in a halt it
//! outlives that time (journal/bugs/transaction-settles-after-its-reject-time.md).

use std::time::{Duration, UNIX_EPOCH};

use keyturn_chain::Height;
use keyturn_crypto::Rule;
use tokio::time::{Instant, timeout_at};

use super::tally::Tally;
use super::{Ending, Paid};
use crate::Error;

/// Gives `attempt` up at `deadline`, so that no node gets an order after that, however late blocks are.
pub(super) async fn until(
    deadline: Option<Instant>,
    attempt: impl Future<Output = Ending>,
) -> Ending {
    match deadline {
        Some(deadline) => timeout_at(deadline, attempt).await.unwrap_or(Ending::Outdated),
        None => attempt.await,
    }
}

impl Tally<'_> {
    /// From protocol version 7 the chain keeps to it, and the rejection of a late order is its outcome.
    fn deadline(&self, place: usize) -> Option<u64> {
        let payment = &self.payments[place];
        payment
            .deadline
            .filter(|_| payment.is_timed() && !self.light.version().has(Rule::CreditTransfers))
    }

    /// The first deadline of the payments at `places`. It binds all that share a signature.
    pub fn first_deadline(&self, places: &[usize]) -> Option<Instant> {
        let first = places.iter().filter_map(|&place| self.deadline(place)).min()?;
        let left = Duration::from_millis(first).saturating_sub(UNIX_EPOCH.elapsed().ok()?);
        Instant::now().checked_add(left)
    }

    /// Ends the payments at `places` for which no block can come in time, and takes them out. Gives the
    /// last height that can be in time for all others.
    pub fn refuse_late(
        &mut self,
        places: &mut Vec<usize>,
        on_result: &mut impl FnMut(usize, &Paid),
    ) -> Height {
        let mut last = Height(u64::MAX);
        if places.iter().all(|&place| self.deadline(place).is_none()) {
            return last;
        }
        let newest = self.light.newest().expect("the sender was proved in some block");
        let block_ms = self.light.block_time().as_millis() as u64;
        let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        places.retain(|&place| {
            let Some(deadline) = self.deadline(place) else { return true };
            let blocks = deadline.saturating_sub(newest.time_ms) / block_ms;
            if blocks == 0 || deadline <= now {
                self.note(place, Paid::Refused(Error::Late), on_result);
                return false;
            }
            last = last.min(newest.height + blocks);
            true
        });
        last
    }
}
