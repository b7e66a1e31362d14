//! Looking up what became of a sender's reference.

use futures_util::future::join_all;
use itertools::Itertools;
use keyturn_chain::{AccountId, Height, LogProof, LogReceipt, Receipt, Reference};
use keyturn_names::is_of_transaction;

use crate::fate::{Inquiry, Proof, Sought};
use crate::past::{Extent, Search, Wanted};
use crate::pay::ONLY_DATED;
use crate::record::{Record, Sent};
use crate::{Dating, Error, Light, Names, Rank, ReferenceText, Result};

/// With no statement, nodes are asked about only the first few spellings of a reference.
const MAX_HOLDER_REQUESTS: usize = 16;

/// The result of a search for a sender's reference.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Lookup {
    Found(Box<Receipt>),
    /// No node has the block of the transfer, and the log proves its outcome.
    Logged(Box<LogReceipt>),
    /// It is proved that no transfer had it, up to this height.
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
        self.look_up(sender, references, Dating::Any, search).await
    }

    /// As [`Self::lookup`], for all [names](Self::names) of `text`.
    pub async fn lookup_as(
        &self,
        sender: AccountId,
        text: &ReferenceText,
        search: &Search,
    ) -> Result<Lookup> {
        self.look_up_as(sender, text, Dating::Any, search).await
    }

    /// As [`Self::lookup_as`], for only the orders of `dating`.
    pub async fn look_up_as(
        &self,
        sender: AccountId,
        text: &ReferenceText,
        dating: Dating,
        search: &Search,
    ) -> Result<Lookup> {
        Ok(self.outcomes_of(sender, self.names(text), dating, search).await?.0)
    }

    /// As [`Self::outcomes`], for all [names](Self::names) of `text`.
    pub async fn outcomes_as(
        &self,
        sender: AccountId,
        text: &ReferenceText,
        search: &Search,
    ) -> Result<(Lookup, Option<Vec<Record>>)> {
        self.outcomes_of(sender, self.names(text), Dating::Any, search).await
    }

    /// As [`Self::outcomes`], for only the orders of `dating`.
    pub async fn look_up(
        &self,
        sender: AccountId,
        references: &[Reference],
        dating: Dating,
        search: &Search,
    ) -> Result<(Lookup, Option<Vec<Record>>)> {
        let (&own, others) =
            references.split_first().ok_or(Error::Unfit("it needs a reference"))?;
        self.outcomes_of(sender, Names::only(own).and(others), dating, search).await
    }

    async fn outcomes_of(
        &self,
        sender: AccountId,
        names: Names<'_>,
        dating: Dating,
        search: &Search,
    ) -> Result<(Lookup, Option<Vec<Record>>)> {
        let (own, rare) = (names.own(), Box::pin(self.rare_to_seek(sender, names, search)).await?);
        let references =
            Vec::from_iter([own].into_iter().chain(names.usual()).chain(rare).unique());
        // First, so that the mark is not above the heights that follow.
        let unused = self.unused_up_to(sender, &references).await;
        self.present().await?;
        let mut through = self.end_of_search(search.since).await?;
        let (mut found, mut gap) = (Vec::new(), None);
        if dating.takes(None) {
            let all = references.iter().copied().chain(names.columns());
            let wanted = Wanted::new(all.map(|it| (it, 0)));
            match self.look_up_before_log(sender, &wanted, search, through).await {
                Err(error) if error.is_pruned() => gap = Some(error),
                earlier => found = earlier?,
            }
        }
        if matches!(dating, Dating::At(_)) && !self.is_dated(sender).await? {
            return Err(Error::Unfit(ONLY_DATED));
        }
        let mut log_since = Height(u64::MAX);
        if let Some(state) = self.sender(sender).await? {
            let wanted = Wanted::new(references.iter().map(|&it| (it, 0)));
            let sought = vec![Sought { place: 0, reference: own, dating }];
            let inquiry =
                Inquiry::new(self, &state, &wanted, sought).starting(search.since, unused);
            let later = inquiry.run(Proof::AtAnyCost).await?;
            found.extend(later.found);
            (gap, through, log_since) = (later.gap.or(gap), state.height, state.log_since);
        }
        let is_lock =
            |it: &Sent| it.is_claim(sender) && (it.reference != own || names.claimant().is_some());
        let is_claimed = found.iter().any(|it| it.reference == own && is_lock(it));
        found.retain(|it| !is_lock(it));
        if let Some(transaction) = names.claimant().filter(|_| is_claimed && found.is_empty()) {
            // The claim has ended the search, so nothing is proved of its transaction yet.
            let names = Names::only(transaction);
            return Box::pin(self.outcomes_of(sender, names, dating, search)).await;
        }
        if dating.takes(None) && found.iter().all(|it| it.record.outcome.is_rejected()) {
            match Box::pin(self.under_namesake(sender, names)).await {
                Err(error) if error.is_pruned() && !found.is_empty() => {}
                transaction => found.extend(transaction?),
            }
        }
        if found.is_empty() && gap.is_some() {
            found = Box::pin(self.newest_under(sender, &references, dating)).await;
            found.retain(|it| !is_lock(it));
        }
        found.sort_by_key(|it| it.record.height);
        // A tie goes to the newest.
        let best = found.iter().max_by_key(|it| {
            Rank::of(it.record.outcome, true, it.reference == own && log_since <= it.record.height)
        });
        let all = gap.is_none().then(|| found.iter().map(|sent| sent.record).collect());
        match (best, gap) {
            (Some(sent), _) => Ok((self.evidence_of(sender, sent).await?, all)),
            (None, None) => Ok((Lookup::Absent { through }, all)),
            (None, Some(gap)) => Err(gap),
        }
    }

    /// Those of its rare spellings that the account may have used. For one name, asking for all of them costs less
    /// than building an index, but only a lasting account's are all in the log.
    async fn rare_to_seek(
        &self,
        sender: AccountId,
        names: Names<'_>,
        search: &Search,
    ) -> Result<Vec<Reference>> {
        if let Some(text) = names.text().filter(|_| names.has_rare())
            && let Some(state) = self.sender(sender).await?
            && (state.floor().is_some() || self.index_of(&state).is_built())
            && let wallet = search.wallet.as_deref()
            && let used = self.used_spellings(&state, vec![text.clone()], None, wallet).await?
            && used.gap.is_none()
        {
            return Ok(used.each.concat());
        }
        Ok(names.rare().collect())
    }

    /// The order under the namesake, if that is a transaction's.
    async fn under_namesake(&self, sender: AccountId, names: Names<'_>) -> Result<Option<Sent>> {
        let Some(namesake) = names.namesake().filter(|_| self.has_log()) else { return Ok(None) };
        let mut logged = None;
        let keep = |it: LogProof| logged = Some(Sent::logged(&it.entry));
        self.log_entries(sender, &[namesake], keep).await?;
        let Some(sent) = logged else { return Ok(None) };
        let order = self.receipt_of(&sent.record).await?.transfer.order;
        Ok(logged.filter(|_| is_of_transaction(&order, self.genesis().version)))
    }

    /// The newest order under each of the first few `references`, as far as nodes still have its receipt.
    async fn newest_under(
        &self,
        sender: AccountId,
        references: &[Reference],
        dating: Dating,
    ) -> Vec<Sent> {
        let asked = references.iter().take(MAX_HOLDER_REQUESTS).map(|&it| self.holder(sender, it));
        let receipts = join_all(Vec::from_iter(asked)).await.into_iter().flatten().flatten();
        let sought = receipts.filter(|it| dating.takes(it.transfer.order.details.created));
        sought
            .map(|it| Sent { reference: it.transfer.order.reference, record: Record::of(&it) })
            .collect()
    }

    async fn look_up_before_log(
        &self,
        sender: AccountId,
        wanted: &Wanted,
        search: &Search,
        through: Height,
    ) -> Result<Vec<Sent>> {
        let part = Extent::Since(search.since, search.after);
        let first = search.wallet.as_deref().map_or(part, |it| Extent::Whole(Some(it)));
        let found = self.search(sender, None, wanted, first, through).await;
        let may_skip = search.wallet.is_some() && search.since > Height::GENESIS;
        if may_skip && found.as_ref().is_err_and(Error::is_pruned) {
            return self.search(sender, None, wanted, part, through).await;
        }
        found
    }

    /// The receipt of `sent`, or else its entry in the log.
    async fn evidence_of(&self, sender: AccountId, sent: &Sent) -> Result<Lookup> {
        match self.receipt_of(&sent.record).await {
            Err(error) if error.is_pruned() => {
                let logged = match self.has_log() {
                    true => self.log_receipt(sender, sent.reference).await.ok(),
                    false => None,
                };
                let own = logged.filter(|it| it.proof.entry.transfer == sent.record.id);
                Ok(Lookup::Logged(own.ok_or(Error::NoReceipt(sent.record))?.into()))
            }
            receipt => Ok(Lookup::Found(receipt?.into())),
        }
    }
}
