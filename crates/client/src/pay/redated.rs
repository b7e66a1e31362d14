//! Stops a dated account's retry that has another `created`, which the chain would pay again
//! (journal/bugs/dated-retry-paid-twice.md).

use std::collections::BTreeSet;

use futures_util::future::join_all;
use keyturn_chain::Action;
use tokio::time::{Duration, timeout};

use super::tally::Tally;
use super::{Paid, Payment};
use crate::fate::Proof;
use crate::reference::is_of_terms;
use crate::{Dating, Error, Result};

/// Only this many refusals name the first payment's time, since each takes a request.
const NAMED: usize = 16;
/// The longest wait for something that no answer depends on.
const PATIENCE: Duration = Duration::from_secs(5);

impl Payment {
    fn can_be_paid_again(&self) -> bool {
        matches!(self.action, Action::Pay { .. } | Action::Hold { terms: None, .. })
            && !is_of_terms(self.reference)
    }
}

impl Tally<'_> {
    /// Ends each open payment whose reference has paid before, or all if nothing can show that.
    pub async fn refuse_redated(&mut self, on_result: &mut impl FnMut(usize, &Paid)) -> Result<()> {
        let (light, sender, list) = (self.light, self.sender, self.payments.list);
        let is_checked = |place: &usize| self.is_open(*place) && list[*place].can_be_paid_again();
        if !self.is_dated() || self.is_drawn || !(0..list.len()).any(|it| is_checked(&it)) {
            return Ok(());
        }
        let places = Vec::from_iter((0..list.len()).filter(is_checked));
        let former = self.payments.former.iter().map(|&(it, place)| (it, place as usize));
        let mut spellings = Vec::from_iter(places.iter().map(|&it| (list[it].reference, it)));
        spellings.extend(former.filter(|(_, place)| is_checked(place)));
        let names = Vec::from_iter(spellings.iter().map(|&(it, place)| (it, self.created(place))));
        let (doubtful, gap) = match light.used_names(sender).uses(&names).await {
            Ok(uses) => {
                let taken = spellings.iter().zip(&uses).filter(|(_, [is_taken, _])| *is_taken);
                let mut taken = BTreeSet::from_iter(taken.map(|(&(_, place), _)| place));
                // The chain itself answers a true repeat.
                let repeats = places.iter().zip(&uses).filter(|(_, [_, is_repeat])| *is_repeat);
                repeats.for_each(|(place, _)| _ = taken.remove(place));
                (Vec::from_iter(taken), None)
            }
            Err(error) if error.is_pruned() => (places, Some(error)),
            Err(error) => return Err(error),
        };
        if doubtful.is_empty() {
            return Ok(());
        }
        // They may have their outcomes, under a former spelling or in a block that is left.
        light.account(sender).await?;
        self.learn_state().await?;
        self.inquire(doubtful.clone(), Proof::AtAnyCost, on_result).await?;
        let refused = Vec::from_iter(doubtful.into_iter().filter(|&place| self.is_open(place)));
        let named = refused.iter().take(if gap.is_none() { NAMED } else { 0 });
        let ask = |&place: &usize| timeout(PATIENCE, light.holder(sender, list[place].reference));
        let mut firsts = join_all(Vec::from_iter(named.map(ask))).await.into_iter();
        for place in refused {
            let first = firsts.next().and_then(|it| it.ok()?.ok()?);
            let created = first.map(|it| Dating::of(it.transfer.order.details.created));
            let redated = Error::Redated { reference: list[place].reference, created };
            self.note(place, Paid::Refused(gap.clone().unwrap_or(redated)), on_result);
        }
        Ok(())
    }

    /// Has this machine remember what the run has paid. If that fails, the next run reads it.
    pub async fn keep_names(&self) {
        if self.is_dated() && self.results.iter().any(|it| matches!(it, Some(Paid::Now(_)))) {
            drop(timeout(PATIENCE, Box::pin(self.light.used_names(self.sender).keep())).await);
        }
    }
}
