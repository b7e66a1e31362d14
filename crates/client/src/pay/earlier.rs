//! The one question about old history: which orders from before protocol version 5 have a payment's names.
//!
//! The chain has forgotten those references. So nothing that a caller passes can shorten this search
//! before a signature (journal/one-search-before-signing.md).

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use itertools::Itertools;
use keyturn_api::ErrorCode;
use keyturn_chain::{Height, Reference};
use keyturn_crypto::Hash;
use rayon::prelude::*;

use super::asking::{Asking, Source};
use super::run::{Coverage, Reply, Seen};
use crate::past::kept::afters;
use crate::past::{Extent, Wanted};
use crate::record::Sent;
use crate::{Error, Light, Name, Names, Result, Search};

/// Between the columns of this many payments, an interrupt or a timeout is noticed.
const COLUMNS_AT_ONCE: usize = 1 << 14;

impl Light {
    /// Every reference that a payment of this `name` can have had before protocol version 5.
    pub(super) fn earlier_references(
        &self,
        name: &Name,
    ) -> impl Iterator<Item = Reference> + use<> {
        let names = name.names(self.genesis().version);
        [names.own()].into_iter().chain(names.usual()).chain(names.columns())
    }
}

impl Asking<'_> {
    pub(super) async fn earlier(
        &self,
        places: &[usize],
        more: Vec<(Reference, u32)>,
    ) -> Result<Reply> {
        let Search { since, after, wallet } = self.search;
        let whole = self.found(places, &more, Extent::Whole(wallet.as_deref())).await;
        let may_skip =
            matches!(self.source, Source::Signed) && (*since > Height::GENESIS || after.is_some());
        let (found, coverage) = match whole {
            Err(error) if error.is_pruned() && may_skip => {
                let wanted = &self.wanted(places, more.clone());
                let recorded = self.light.recorded_orders(self.sender.id(), wanted);
                let recorded = with_places(recorded, wanted);
                match self.found(places, &more, Extent::Since(*since, *after)).await {
                    Err(error) if error.is_pruned() => (recorded, Coverage::Unread),
                    found => ([found?, recorded].concat(), Coverage::Lives),
                }
            }
            found => (found?, Coverage::Whole),
        };
        let found = found.into_iter().unique_by(|(place, sent)| (*place, sent.record.id));
        Ok(Reply::Earlier(
            self.with_afters(found.sorted_by_key(|it| it.0).collect()).await?,
            coverage,
        ))
    }

    fn names(&self, place: usize) -> Names<'_> {
        self.payments[place].name.names(self.light.genesis().version)
    }

    fn wanted(&self, places: &[usize], more: Vec<(Reference, u32)>) -> Wanted {
        let of = |&place: &usize| {
            let names = self.names(place);
            [names.own()].into_iter().chain(names.usual()).map(move |it| (it, place as u32))
        };
        Wanted::new(places.iter().flat_map(of).chain(more))
    }

    async fn found(
        &self,
        places: &[usize],
        more: &[(Reference, u32)],
        extent: Extent<'_>,
    ) -> Result<Vec<(usize, Sent)>> {
        let (light, sender) = (self.light, self.sender);
        let wanted = match self.source {
            Source::Index { sieve, .. } => {
                let of = |&place: &usize| {
                    light
                        .earlier_references(&self.payments[place].name)
                        .map(move |it| (it, place as u32))
                };
                let all = places.iter().flat_map(of).chain(more.iter().copied());
                Wanted::new(all.filter(|it| sieve.is_none_or(|sieve| sieve.may_have(it.0))))
            }
            Source::Nodes | Source::Signed => {
                self.wanted(places, [&self.columns(places, extent).await?, more].concat())
            }
        };
        if wanted.references().next().is_none() {
            return Ok(Vec::new());
        }
        let found = light.search(sender.id(), Some(sender), &wanted, extent, sender.height).await?;
        Ok(with_places(found, &wanted))
    }

    /// A text has hundreds of spellings with the spaces of a column, so a list keeps only those that the account
    /// has used (journal/bugs/results-dropped-a-padding.md).
    async fn columns(&self, places: &[usize], extent: Extent<'_>) -> Result<Vec<(Reference, u32)>> {
        let used = match places.iter().any(|&it| self.payments[it].name.text().is_some()) {
            true => self.light.early_references_in(self.sender, extent).await?,
            false => HashSet::new(),
        };
        let mut found = Vec::new();
        for some in places.chunks(COLUMNS_AT_ONCE).take_while(|_| !used.is_empty()) {
            found.par_extend(some.par_iter().flat_map_iter(|&place| {
                let columns = self.names(place).columns();
                columns.filter(|it| used.contains(it)).map(move |it| (it, place as u32))
            }));
            tokio::task::yield_now().await;
        }
        Ok(found)
    }

    /// Finds what each long order followed. All of one sender's in a block share that, and mostly those of one
    /// draft do.
    async fn with_afters(&self, found: Vec<(usize, Sent)>) -> Result<Vec<(usize, Result<Seen>)>> {
        let (mut by_height, mut last) = (HashMap::<Height, Option<Arc<Hash>>>::new(), None);
        let mut all = Vec::new();
        for (place, sent) in found {
            let is_own = |after: &Option<Arc<Hash>>| {
                let seen = Seen { sent, after: after.clone() };
                self.payments[place].attempt_at(self.sender.id(), &seen).is_some()
            };
            let known = [by_height.get(&sent.record.height).cloned().flatten(), last.clone()];
            let kept = || {
                self.kept_afters(sent.record.id.last_valid())
                    .map(|it| Some(Arc::new(it)))
                    .find(is_own)
            };
            let after = match known.into_iter().find(is_own) {
                _ if !sent.record.id.is_long() => Ok(None),
                Some(after) => Ok(after),
                None if let Some(after) = kept() => Ok(after),
                // A record may lack a height, so only its own receipt shows a long order to differ.
                None => match self.light.receipt_of(&sent.record).await {
                    Ok(receipt) => Ok(receipt.transfer.order.after().map(|it| Arc::new(*it))),
                    Err(error) => Err(used_by_long_order(error, place, &sent)),
                },
            };
            if let Ok(after @ Some(_)) = &after {
                by_height.insert(sent.record.height, after.clone());
                last = after.clone();
            }
            match after {
                // A whole list then fails, and it may have a million such rows.
                Err(error) if !matches!(self.source, Source::Index { .. }) => return Err(error),
                after => all.push((place, after.map(|after| Seen { sent, after }))),
            }
        }
        Ok(all)
    }

    /// The hashes that a long order with `last_valid` is known here to have followed.
    fn kept_afters(&self, last_valid: Height) -> impl Iterator<Item = Hash> {
        let records = self.light.record_dirs(self.sender.id(), self.search.wallet.as_deref());
        let drafted = self.search.after.map(|it| it.hash);
        drafted.into_iter().chain(records.into_iter().flat_map(move |it| afters(&it, last_valid)))
    }
}

fn with_places(found: Vec<Sent>, wanted: &Wanted) -> Vec<(usize, Sent)> {
    let places = |sent: Sent| wanted.places(sent.reference).map(move |place| (place, sent));
    found.into_iter().flat_map(places).collect()
}

/// Names the payment that cannot be told from a rival, if `error` says that its receipt is pruned.
fn used_by_long_order(mut error: Error, place: usize, sent: &Sent) -> Error {
    if let Error::Api { error: said, .. } | Error::Gone { error: said, .. } = &mut error
        && said.code == ErrorCode::Pruned
    {
        said.message += &format!(
            ". The reference of payment {}, {}, has had an outcome, and only its receipt shows \
             whether that was this payment. Check that in your books, and leave it out",
            place + 1,
            sent.reference
        );
    }
    error
}
