//! Finding the rows that the Python client of release 0.1 paid with the spaces of a column around
//! their references. A row has hundreds of such spellings, so only those that the account has used
//! are kept (journal/bugs/results-dropped-a-padding.md).

use std::collections::HashSet;

use keyturn_chain::{AccountId, Reference};
use keyturn_client::{Attempts, Error, Fate, Light, Result, Search};
use rayon::prelude::*;

use crate::{Payroll, Row};

/// Between this many rows, an interrupt or a timeout is noticed.
const ROWS_AT_ONCE: usize = 1 << 14;

/// Each such spelling that is among `used`, with the place of its row.
pub fn used_by(rows: &[Row], used: &HashSet<Reference>) -> Vec<(Reference, usize)> {
    if used.is_empty() {
        return Vec::new();
    }
    let spellings = |(place, row): (usize, &Row)| {
        row.reference.in_columns().filter(|it| used.contains(it)).map(move |it| (it, place))
    };
    rows.par_iter().enumerate().flat_map_iter(spellings).collect()
}

impl Payroll {
    /// As [`Light::attempts_before_signing`], also under those spellings, which its payments then keep.
    pub async fn earlier_attempts(
        &self,
        light: &Light,
        sender: AccountId,
        search: &Search,
    ) -> Result<Attempts> {
        let learnt = match self.learn_columns(light.early_references(sender, search)).await {
            Err(error) if !error.is_pruned() => return Err(error),
            learnt => learnt,
        };
        let earlier = light.attempts_before_signing(sender, self.payments(search)).await?;
        // Pruned orders matter only if something is left to sign.
        if earlier.fates.iter().any(Fate::is_open) {
            learnt?;
        }
        Ok(earlier)
    }

    /// As [`Light::known_attempts`], also under those spellings. Pruned orders are left to the signer.
    pub async fn known_attempts(
        &self,
        light: &Light,
        sender: AccountId,
        search: &Search,
    ) -> Result<Attempts> {
        let mut learnt = self.learn_columns(light.early_references(sender, search)).await;
        if learnt.as_ref().is_err_and(Error::is_pruned) {
            learnt = self.learn_columns(light.early_references_since(sender, search)).await;
        }
        match learnt {
            Err(error) if !error.is_pruned() => Err(error),
            _ => light.known_attempts(sender, self.payments(search)).await,
        }
    }

    /// The spellings among those of `used` that have come since the last search.
    pub fn new_columns(&self, mut used: HashSet<Reference>) -> Vec<(Reference, u32)> {
        // A run's own orders would otherwise have every row hashed again.
        self.payments.iter().for_each(|payment| _ = used.remove(&payment.reference));
        let mut compared = self.compared.lock();
        used.retain(|&reference| compared.insert(reference));
        used_by(&self.rows, &used).into_iter().map(|(it, place)| (it, place as u32)).collect()
    }

    async fn learn_columns(
        &self,
        used: impl Future<Output = Result<HashSet<Reference>>>,
    ) -> Result<()> {
        let (used, mut found) = (used.await?, Vec::new());
        for (rows, first) in self.rows.chunks(ROWS_AT_ONCE).zip((0..).step_by(ROWS_AT_ONCE)) {
            found.extend(used_by(rows, &used).into_iter().map(|(it, at)| (it, first + at as u32)));
            tokio::task::yield_now().await;
        }
        *self.compared.lock() = used;
        if !found.is_empty() {
            self.former_with_columns.get_or_init(|| [self.former.as_slice(), &found].concat());
        }
        Ok(())
    }
}
