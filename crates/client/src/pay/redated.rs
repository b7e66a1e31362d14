//! Stops a dated account's retry that has another `created`, which the chain would pay again
//! (journal/bugs/dated-retry-paid-twice.md).

use std::collections::BTreeSet;

use futures_util::future::join_all;
use keyturn_chain::Action;
use keyturn_names::is_of_terms;
use tokio::time::{Duration, timeout};

use super::tally::Tally;
use super::{Paid, Payment};
use crate::fate::Proof;
use crate::past::Currency;
use crate::{Dating, Error, ReferenceText, Result};

/// Only this many refusals name the first payment's time, since each takes a request.
const NAMED: usize = 16;
/// The longest wait for something that no answer depends on.
const PATIENCE: Duration = Duration::from_secs(5);

impl Payment {
    fn can_be_paid_again(&self) -> bool {
        let pays = match &self.action {
            Action::Message(message) => message.purpose.amount().is_some(),
            action => matches!(action, Action::Pay { .. } | Action::Hold { terms: None, .. }),
        };
        pays && !self.name.is_drawn() && !is_of_terms(self.reference())
    }
}

/// The places whose references have paid with another time. With a `gap` in the index, that may be any.
struct Doubtful {
    places: Vec<usize>,
    gap: Option<Error>,
}

impl Tally<'_> {
    /// Ends each open payment whose reference has paid before, or all if nothing can show that.
    pub async fn refuse_redated(&mut self, on_result: &mut impl FnMut(usize, &Paid)) -> Result<()> {
        // The chain refuses a reference that was used lately, but not another spelling of it.
        let has_bic = |text: &ReferenceText| text.transaction().is_some_and(|it| it.has_bic());
        let has_others = self.payments.iter().filter_map(|it| it.name.text()).any(has_bic);
        let currency = if has_others { Currency::present() } else { Currency::Recent };
        let doubtful = self.doubtful(self.open_places().collect(), currency).await?;
        if doubtful.places.is_empty() {
            return Ok(());
        }
        // They may have their outcomes, under a former spelling or in a block that is left.
        self.light.account(self.sender).await?;
        self.learn_state().await?;
        self.inquire(doubtful.places.clone(), Proof::AtAnyCost, on_result).await?;
        self.refuse_doubtful(doubtful, on_result).await;
        Ok(())
    }

    /// Ends the payments at the sorted `places`, which can have no outcome under their own times.
    /// "Too old" advises a new payment, so it takes a reference that has paid under no other.
    pub async fn end_too_old(
        &mut self,
        places: Vec<usize>,
        on_result: &mut impl FnMut(usize, &Paid),
    ) -> Result<()> {
        let doubtful = self.doubtful(places.clone(), Currency::present()).await?;
        self.refuse_doubtful(doubtful, on_result).await;
        places.into_iter().for_each(|it| self.note(it, Paid::Refused(Error::TooOld), on_result));
        Ok(())
    }

    async fn doubtful(&self, mut places: Vec<usize>, currency: Currency) -> Result<Doubtful> {
        let list = self.payments;
        places.retain(|&it| self.is_dated() && list[it].can_be_paid_again());
        if places.is_empty() {
            return Ok(Doubtful { places, gap: None });
        }
        let former = self.former.iter().map(|&(it, place)| (it, place as usize));
        let mut spellings = Vec::from_iter(places.iter().map(|&it| (list[it].reference(), it)));
        spellings.extend(former.filter(|(_, place)| places.binary_search(place).is_ok()));
        let names = Vec::from_iter(spellings.iter().map(|&(it, place)| (it, self.created(place))));
        match self.light.used_names(self.sender).uses(&names, currency).await {
            Ok(uses) => {
                // The log shows a lasting order under another spelling, which may be only a claim.
                let taken =
                    spellings.iter().zip(&uses).filter(|&(&(_, place), &[is_taken, is_alike])| {
                        is_taken && !(is_alike && self.created(place).is_none())
                    });
                let mut taken = BTreeSet::from_iter(taken.map(|(&(_, place), _)| place));
                // The chain itself answers a true repeat.
                let repeats = places.iter().zip(&uses).filter(|(_, [_, is_repeat])| *is_repeat);
                repeats.for_each(|(place, _)| _ = taken.remove(place));
                Ok(Doubtful { places: Vec::from_iter(taken), gap: None })
            }
            Err(error) if error.is_pruned() => Ok(Doubtful { places, gap: Some(error) }),
            Err(error) => Err(error),
        }
    }

    async fn refuse_doubtful(
        &mut self,
        Doubtful { mut places, gap }: Doubtful,
        on_result: &mut impl FnMut(usize, &Paid),
    ) {
        let (light, sender, list) = (self.light, self.sender, self.payments);
        places.retain(|&place| self.is_open(place));
        let named = places.iter().take(if gap.is_none() { NAMED } else { 0 });
        let ask = |&place: &usize| timeout(PATIENCE, light.holder(sender, list[place].reference()));
        let mut firsts = join_all(Vec::from_iter(named.map(ask))).await.into_iter();
        for place in places {
            let first = firsts.next().and_then(|it| it.ok()?.ok()?);
            let created = first.map(|it| Dating::of(it.transfer.order.details.created));
            let redated = Error::Redated { reference: list[place].reference(), created };
            self.note(place, Paid::Refused(gap.clone().unwrap_or(redated)), on_result);
        }
    }

    /// Has this machine remember what the run has paid. If that fails, the next run reads it.
    pub async fn keep_names(&self) {
        if self.is_dated() && self.results.iter().any(|it| matches!(it, Some(Paid::Now(_)))) {
            drop(timeout(PATIENCE, Box::pin(self.light.used_names(self.sender).keep())).await);
        }
    }
}
