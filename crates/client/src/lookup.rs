//! Looking up what became of a sender's reference.

use keyturn_chain::{AccountId, Height, LogProof, LogReceipt, Receipt, Reference};
use keyturn_crypto::ProtocolVersion;
use keyturn_names::is_of_transaction;

use crate::fate::{Inquiry, Proof, Sought};
use crate::past::{Extent, Search, Wanted};
use crate::pay::ONLY_DATED;
use crate::record::{Record, Sent};
use crate::{Dating, Error, Light, ReferenceText, Result};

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
        self.outcomes_under(sender, [references; 2], Dating::Any, search).await
    }

    /// As [`Self::lookup`], with only the former spellings that a [`Teller`](crate::Teller)
    /// heeds: those from before protocol version 5, the one in quotes, and those of a transaction's name.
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
        let others = self.quoted(text).into_iter().chain(text.other_spellings());
        let logged = Vec::from_iter([text.reference()].into_iter().chain(others));
        Ok(self.outcomes_named(sender, text, Some(&logged), dating, search).await?.0)
    }

    /// As [`Self::outcomes`], for all spellings of `text`.
    pub async fn outcomes_as(
        &self,
        sender: AccountId,
        text: &ReferenceText,
        search: &Search,
    ) -> Result<(Lookup, Option<Vec<Record>>)> {
        self.outcomes_named(sender, text, None, Dating::Any, search).await
    }

    /// As [`Self::outcomes`], for only the orders of `dating`. Former spellings count only before protocol
    /// version 5.
    pub async fn look_up(
        &self,
        sender: AccountId,
        references: &[Reference],
        dating: Dating,
        search: &Search,
    ) -> Result<(Lookup, Option<Vec<Record>>)> {
        let own = references.get(..1).unwrap_or_default();
        self.outcomes_under(sender, [references, own], dating, search).await
    }

    /// A claim under `text` is rejected whatever becomes of its transaction, so that is looked up instead.
    async fn outcomes_named(
        &self,
        sender: AccountId,
        text: &ReferenceText,
        logged: Option<&[Reference]>,
        dating: Dating,
        search: &Search,
    ) -> Result<(Lookup, Option<Vec<Record>>)> {
        let all = self.spellings(text);
        let logged = logged.unwrap_or(&all);
        let mut found = self.outcomes_under(sender, [&all, logged], dating, search).await;
        if matches!(found, Ok((Lookup::Absent { .. }, _)))
            && (text.has_bic() && self.genesis().version < ProtocolVersion::V7)
            && let Some(state) = self.sender(sender).await?
            && let name = vec![(text.clone(), None)]
            && let used = self.used_spellings(&state, name, None, search.wallet.as_deref())
            && let rare = Box::pin(used).await?.concat()
            && !rare.is_empty()
        {
            let [all, logged] = [&all, logged].map(|it| [it, &rare].concat());
            found = Box::pin(self.outcomes_under(sender, [&all, &logged], dating, search)).await;
        }
        let record = match &found {
            Ok((Lookup::Found(receipt), _)) => Record::of(receipt),
            Ok((Lookup::Logged(receipt), _)) => Record::logged(&receipt.proof.entry),
            Err(Error::NoReceipt(record)) => *record,
            Ok((Lookup::Absent { .. }, _)) if dating.takes(None) && self.has_log() => {
                let Some(namesake) = text.namesake() else { return found };
                let mut logged = None;
                let keep = |it: LogProof| logged = Some(Sent::logged(&it.entry));
                self.log_entries(sender, &[namesake], keep).await?;
                return match logged {
                    Some(sent) if self.is_transaction(&sent).await? => {
                        Ok((self.evidence_of(sender, &sent).await?, Some(vec![sent.record])))
                    }
                    _ => found,
                };
            }
            _ => return found,
        };
        let is_claim = Sent { reference: text.reference(), record }.is_claim(sender);
        let Some(name) = text.transaction().filter(|_| is_claim) else { return found };
        let own = &[name.reference()];
        Box::pin(self.outcomes_under(sender, [own, own], dating, search)).await
    }

    async fn is_transaction(&self, sent: &Sent) -> Result<bool> {
        let order = self.receipt_of(&sent.record).await?.transfer.order;
        Ok(is_of_transaction(&order, self.genesis().version))
    }

    /// Under protocol version 5, only the `logged` ones of the references count.
    async fn outcomes_under(
        &self,
        sender: AccountId,
        [references, logged]: [&[Reference]; 2],
        dating: Dating,
        search: &Search,
    ) -> Result<(Lookup, Option<Vec<Record>>)> {
        // First, so that the mark is not above the heights that follow.
        let unused = self.unused_up_to(sender, logged).await;
        self.present().await?;
        let mut through = self.end_of_search(search.since).await?;
        let [wanted, logged] =
            [references, logged].map(|some| Wanted::new(some.iter().map(|&it| (it, 0))));
        let (mut found, mut gap) = (Vec::new(), None);
        if dating.takes(None) {
            match self.look_up_before_log(sender, &wanted, search, through).await {
                Err(error) if error.is_pruned() => gap = Some(error),
                earlier => found = earlier?,
            }
        }
        if matches!(dating, Dating::At(_)) && !self.is_dated(sender).await? {
            return Err(Error::Unfit(ONLY_DATED));
        }
        if let (Some(state), Some(&reference)) = (self.sender(sender).await?, references.first()) {
            let sought = vec![Sought { place: 0, reference, dating }];
            let inquiry =
                Inquiry::new(self, &state, &logged, sought).starting(search.since, unused);
            let mut later = inquiry.run(Proof::AtAnyCost).await?;
            if !later.found.iter().all(|it| it.is_claim(sender)) {
                later.found.retain(|it| !it.is_claim(sender));
            }
            let has_own = later.found.iter().any(|sent| sent.reference == reference);
            found
                .extend(later.found.into_iter().filter(|it| !has_own || it.reference == reference));
            (gap, through) = (later.gap.or(gap), state.height);
        }
        let settled = found.iter().rfind(|sent| !sent.record.outcome.is_rejected());
        let lookup = match (settled.or(found.last()), &gap) {
            (Some(sent), _) => self.evidence_of(sender, sent).await?,
            (None, None) => Lookup::Absent { through },
            (None, Some(error)) => {
                for &reference in references.iter().take(MAX_HOLDER_REQUESTS) {
                    if let Ok(Some(receipt)) = self.holder(sender, reference).await
                        && dating.takes(receipt.transfer.order.details.created)
                    {
                        return Ok((Lookup::Found(receipt.into()), None));
                    }
                }
                return Err(error.clone());
            }
        };
        Ok((lookup, gap.is_none().then(|| found.iter().map(|sent| sent.record).collect())))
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
