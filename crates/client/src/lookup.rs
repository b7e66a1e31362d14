//! Looking up what became of a sender's reference.

use itertools::Itertools;
use keyturn_chain::{AccountId, Entry, Height, LogProof, LogReceipt, Receipt, Reference};

use crate::log::Sender;
use crate::past::{Bookmark, Extent, Search, Wanted};
use crate::record::{Record, Sent};
use crate::{Error, Light, ReferenceText, Result};

/// With no statement, nodes are asked about only the first few spellings of a reference.
const MAX_HOLDER_REQUESTS: usize = 16;

/// The result of a search for a sender's reference.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Lookup {
    Found(Box<Receipt>),
    /// No node has the block of the transfer, and the log proves its outcome.
    Logged(Box<LogReceipt>),
    /// The statement proves that no transfer had it, up to this height.
    Absent {
        through: Height,
    },
}

impl Light {
    /// What became of `sender`'s `reference` from the height `since` on: its newest settled
    /// transfer, or else its newest. [`Self::outcomes`] gives all of them.
    pub async fn lookup(
        &self,
        sender: AccountId,
        reference: Reference,
        since: Height,
    ) -> Result<Lookup> {
        Ok(self.outcomes(sender, &[reference], &Search::since(since)).await?.0)
    }

    /// As [`Self::lookup`], for a reference and then its former spellings, with all their outcomes in
    /// order. That list is `None` if no node holds the statement, but one has such a transfer.
    pub async fn outcomes(
        &self,
        sender: AccountId,
        references: &[Reference],
        search: &Search,
    ) -> Result<(Lookup, Option<Vec<Record>>)> {
        self.outcomes_under(sender, references, references, search).await
    }

    /// As [`Self::lookup`], with only the former spellings that [`Teller::pay_as`](crate::Teller::pay_as)
    /// heeds: those from before protocol version 5.
    pub async fn lookup_as(
        &self,
        sender: AccountId,
        text: &ReferenceText,
        search: &Search,
    ) -> Result<Lookup> {
        let references = [vec![text.reference()], self.former(text)].concat();
        Ok(self.outcomes_under(sender, &references, &references[..1], search).await?.0)
    }

    /// Under protocol version 5 only the `logged` ones count, and only the first if the log has that.
    async fn outcomes_under(
        &self,
        sender: AccountId,
        references: &[Reference],
        logged: &[Reference],
        search: &Search,
    ) -> Result<(Lookup, Option<Vec<Record>>)> {
        // First, so that the mark is not above the heights that follow.
        let unused = self.unused_up_to(sender, logged).await;
        self.tip().await?;
        let through = self.end_of_search(search.since).await?;
        let wanted = Wanted::new(references.iter().map(|&reference| (reference, 0)));
        let part = Extent::Since(search.since, search.after);
        let first = search.wallet.as_deref().map_or(part, |it| Extent::Whole(Some(it)));
        let mut found = self.search(sender, None, &wanted, first, through).await;
        let may_skip = search.wallet.is_some() && search.since > Height::GENESIS;
        if may_skip && found.as_ref().is_err_and(Error::is_pruned) {
            found = self.search(sender, None, &wanted, part, through).await;
        }
        let (mut later, mut entries) = (Ok(Vec::new()), Vec::new());
        if let Some(state) = self.sender(sender).await? {
            self.log_entries(sender, logged, |proof| entries.push(proof)).await?;
            if entries.first().map(|it| &it.entry.key.reference) == logged.first() {
                entries.truncate(1);
            }
            let wanted = Wanted::new(logged.iter().map(|&reference| (reference, 0)));
            later = self.later_outcomes(&state, &wanted, &entries, search.since, unused).await;
        }
        let (mut records, mut gap) = (Vec::new(), None);
        for part in [found, later] {
            match part {
                Ok(found) => records.extend(found.into_iter().map(|sent| sent.record)),
                Err(error) if error.is_pruned() => gap = Some(error),
                Err(error) => return Err(error),
            }
        }
        let settled = records.iter().rfind(|record| !record.outcome.is_rejected());
        let lookup = match (settled.or(records.last()), &gap) {
            (Some(record), _) => {
                let entry = entries.into_iter().find(|it| it.entry.transfer == record.id);
                match (self.receipt_of(record).await, entry) {
                    (Err(error), Some(proof)) if error.is_pruned() => Lookup::Logged(
                        self.log_receipt(sender, proof.entry.key.reference).await?.into(),
                    ),
                    (receipt, _) => Lookup::Found(receipt?.into()),
                }
            }
            (None, None) => Lookup::Absent { through },
            (None, Some(error)) => {
                for &reference in references.iter().take(MAX_HOLDER_REQUESTS) {
                    if let Ok(receipt) = self.holder(sender, reference).await {
                        return Ok((Lookup::Found(receipt.into()), None));
                    }
                }
                return Err(error.clone());
            }
        };
        Ok((lookup, gap.is_none().then_some(records)))
    }

    /// The outcomes under protocol version 5. A reference with an entry in the log has no other.
    async fn later_outcomes(
        &self,
        sender: &Sender,
        wanted: &Wanted,
        entries: &[LogProof],
        mut since: Height,
        unused: Option<Bookmark>,
    ) -> Result<Vec<Sent>> {
        let is_wanted = |entry: &Entry| wanted.places(entry.reference).next().is_some();
        if entries.is_empty() {
            let mut known = None;
            match unused {
                Some(mark) if mark.hash == sender.account.posting.entries_hash => {
                    return Ok(Vec::new());
                }
                Some(mark)
                    if (since.max(sender.log_since)..sender.height).contains(&mark.through) =>
                {
                    (since, known) = (mark.through.next(), Some(mark.hash));
                }
                _ => {}
            }
            return self.stated_orders(sender, (since, known), &[], &is_wanted).await;
        }
        Ok(entries.iter().sorted_by_key(|it| it.index).map(|it| Sent::logged(&it.entry)).collect())
    }
}
