//! What an account has received under a reference (journal/silence-is-no-proof.md).
//!
//! A search ends in a payment or in an [`Absence`], which names its heights. Whatever else stops it is an error.

use std::collections::HashSet;
use std::ops::RangeInclusive;

use keyturn_chain::{AccountId, Entry, Height, Outcome, Reference};

use crate::light::Backwards;
use crate::past::{Bookmark, Hits, Side};
use crate::{Absence, Light, Names, Rank, Result};

/// A search that has its answer reads about this many entries that no index covers, for a better one.
const FEW_ENTRIES: usize = 16_384;

/// What one payer has sent to an account under a payment's names.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Received {
    /// The payment's entry. That of a hold is its end, if it has had one.
    Found(Entry),
    /// This entry has a `created` though none was given, or the reverse. It may be the one that is meant.
    OtherwiseDated(Entry),
    Absent(Absence),
}

/// Goes back through the blocks that can hold an account's receipts under some references.
struct Walk {
    light: Light,
    account: AccountId,
    references: HashSet<Reference>,
    payer: Option<AccountId>,
    /// It has given all entries from this height on.
    from: Height,
    through: Height,
    /// The end of the index, until the blocks after that are read.
    mark: Option<Bookmark>,
    hits: Vec<Height>,
    /// The blocks below the index.
    rest: Backwards,
    /// How many entries of those it has read.
    unindexed: usize,
}

impl Walk {
    async fn new(
        light: &Light,
        account: AccountId,
        (payer, references): (Option<AccountId>, Vec<Reference>),
        heights: RangeInclusive<Height>,
    ) -> Self {
        let (since, through) = (*heights.start(), *heights.end());
        let indexed = light.heights_of(account, Side::Received, references.iter().copied(), payer);
        let (mark, mut hits, below) = match indexed.await {
            Some(Hits { span, heights }) if since <= span.mark.through.next() => {
                (Some(span.mark), heights, span.from.min(through.next()))
            }
            _ => (None, Vec::new(), through.next()),
        };
        hits.retain(|it| heights.contains(it));
        let rest = Backwards::new(light, account, since..below.max(since));
        let (light, references, from) =
            (light.clone(), references.into_iter().collect(), through.next());
        Self { light, account, references, payer, from, through, mark, hits, rest, unindexed: 0 }
    }

    fn is_sought(&self, entry: &Entry) -> bool {
        Side::of(entry) == Some(Side::Received)
            && self.payer.is_none_or(|it| it == entry.counterparty)
            && self.references.contains(&entry.reference)
    }

    /// The sought entries of some blocks below all that it has read. `None` if no block is left.
    async fn next(&mut self) -> Result<Option<Vec<Entry>>> {
        let (light, account, mut found) = (&self.light, self.account, Vec::new());
        if let Some(mut mark) = self.mark {
            while mark.through < self.through {
                let (hash, from) = (Some(mark.hash), mark.through.next());
                let page = light.statement_page_after(hash, account, from, self.through).await?;
                mark = Bookmark { through: page.through, hash: page.closing_hash };
                found.extend(page.entries.into_iter().filter(|it| self.is_sought(it)));
            }
            self.mark = None;
        } else if let Some(&height) = self.hits.last() {
            found = light.statement_page(account, height, height).await?.entries;
            self.hits.pop();
        } else if let Some(page) = self.rest.next().await? {
            self.unindexed += page.entries.len();
            found = page.entries;
        } else {
            return Ok(None);
        }
        self.from = self.hits.last().map_or(self.rest.reached(), |it| it.next());
        found.retain(|it| self.is_sought(it));
        Ok(Some(found))
    }

    /// The sought messages of the block that stops it, as far as a node shows them. That needs only the block,
    /// where a page also needs the account's entries before it.
    async fn messages_at_the_edge(&self) -> Vec<Entry> {
        if self.mark.is_some() {
            return Vec::new();
        }
        let shown =
            self.light.received_at(self.account, self.from.back(1), |it| self.is_sought(it));
        let shown = Box::pin(shown).await.into_iter().flatten();
        shown.filter(|it| self.is_sought(it)).collect()
    }

    /// For a caller to whom none of the entries so far is the payment.
    fn absence(&self) -> Absence {
        Absence::over(self.from..=self.through)
    }
}

impl Light {
    /// What `payer` has paid to `account`, or held for it, from the height `since` on. A dated payer can use a
    /// reference again, so only an entry with the same `created`, or the same lack of one, is that payment.
    pub async fn received_from(
        &self,
        account: AccountId,
        payer: AccountId,
        (names, created): (Names<'_>, Option<u64>),
        since: Height,
    ) -> Result<Received> {
        let through = self.present().await?.height.max(self.end_of_search(since).await?);
        let mut walk = Walk::new(self, account, (Some(payer), names.all()), since..=through).await;
        let (is_named, mut found) = (names.matcher(), Vec::new());
        // Only a hold's first entry shows whether a namesake is a transaction's.
        let best = |found: &[Entry], is_dated_right: &dyn Fn(Option<u64>) -> bool| {
            let named = HashSet::<_>::from_iter(
                found.iter().filter(|it| is_named(it)).map(|it| it.reference),
            );
            let rank = |it: &&Entry| {
                let rank = Rank::of(it.outcome, true, it.reference == names.own());
                (it.outcome == Outcome::Settled, rank, it.height, it.position)
            };
            let sought = found.iter().filter(|it| named.contains(&it.reference));
            sought.filter(|it| is_dated_right(it.details.created)).max_by_key(rank).cloned()
        };
        let same = |found: &[Entry]| best(found, &|it| it == created);
        let ended = loop {
            match walk.next().await {
                Ok(Some(entries)) => found.extend(entries),
                Ok(None) => break Ok(walk.absence()),
                Err(error) if error.is_pruned() => {
                    found.extend(walk.messages_at_the_edge().await);
                    break Err(error);
                }
                Err(error) => return Err(error),
            }
            let is_final =
                |it: &Entry| it.outcome == Outcome::Settled || walk.unindexed > FEW_ENTRIES;
            if let Some(entry) = same(&found).filter(is_final) {
                return Ok(Received::Found(entry));
            }
        };
        let other = || best(&found, &|it| it.is_some() != created.is_some());
        let shown =
            same(&found).map(Received::Found).or_else(|| other().map(Received::OtherwiseDated));
        shown.map_or(ended.map(Received::Absent), Ok)
    }

    /// The heights, up to the newest verified one, in which nobody has paid `account` under any of `names`.
    /// `None` if someone has. They begin above `since` where earlier ones are pruned, or would take long to read.
    pub async fn unreceived(
        &self,
        account: AccountId,
        names: Names<'_>,
        since: Height,
    ) -> Result<Option<Absence>> {
        let references = names.all();
        if self.has_seen_received(account, &references).await {
            return Ok(None);
        }
        let mut walk = Walk::new(self, account, (None, references), since..=self.height()).await;
        while walk.hits.is_empty() {
            match walk.next().await {
                Ok(Some(entries)) if !entries.is_empty() => break,
                Ok(Some(_)) if walk.unindexed <= FEW_ENTRIES => {}
                Err(error) if !error.is_pruned() => return Err(error),
                _ => return Ok(Some(walk.absence())),
            }
        }
        Ok(None)
    }
}
