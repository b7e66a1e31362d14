//! Looking up receipts.

use std::time::Duration;

use keyturn_api::paths::{self, fill};
use keyturn_api::{ErrorCode, TransferRecord};
use keyturn_chain::{AccountId, Height, Order, Outcome, Receipt, Reference, TransferId};

use super::Light;
use crate::sent::{Extent, Record, Search, Wanted};
use crate::{Error, Node, Result};

/// With no statement, nodes are asked about only the first few spellings of a reference.
const MAX_HOLDER_REQUESTS: usize = 16;

/// The result of a search for a sender's reference.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Lookup {
    Found(Box<Receipt>),
    /// The statement proves that no transfer had it, up to this height.
    Absent {
        through: Height,
    },
}

impl Light {
    /// The receipt of the transfer `id`. "Not found" is only the nodes' word.
    pub async fn receipt(&self, id: TransferId) -> Result<Receipt> {
        let read = self.read(async |node| self.receipt_from(&node, id).await).await;
        if read.as_ref().is_err_and(|error| error.api_code() == Some(ErrorCode::NotFound)) {
            self.require_network().await?;
        }
        read
    }

    /// The receipt of a transfer that is known to be committed.
    pub async fn receipt_of(&self, record: &Record) -> Result<Receipt> {
        self.read_known(async |node| self.receipt_from(&node, record.id).await).await
    }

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

    /// As [`Self::lookup`], for any of `references`, and with every outcome that they have had, in
    /// order. That list is `None` if no node holds the statement, but one has such a transfer.
    pub async fn outcomes(
        &self,
        sender: AccountId,
        references: &[Reference],
        search: &Search,
    ) -> Result<(Lookup, Option<Vec<Record>>)> {
        self.tip().await?;
        let through = self.end_of_search(search.since).await?;
        let wanted = Wanted::new(references.iter().map(|&reference| (reference, 0)));
        let part = Extent::Since(search.since, search.after);
        let first = search.cache.as_deref().map_or(part, |top| Extent::Whole(Some(top)));
        let mut found = self.search(sender, &wanted, first, through).await;
        let may_skip = search.cache.is_some() && search.since > Height::GENESIS;
        if may_skip && found.as_ref().is_err_and(Error::is_pruned) {
            found = self.search(sender, &wanted, part, through).await;
        }
        let records: Vec<_> = match found {
            Ok(found) => found.into_iter().map(|sent| sent.record).collect(),
            Err(error) if error.is_pruned() => {
                for &reference in references.iter().take(MAX_HOLDER_REQUESTS) {
                    if let Ok(receipt) = self.holder(sender, reference).await {
                        return Ok((Lookup::Found(receipt.into()), None));
                    }
                }
                return Err(error);
            }
            Err(error) => return Err(error),
        };
        let settled = records.iter().rfind(|record| record.outcome == Outcome::Settled);
        let lookup = match settled.or(records.last()) {
            Some(record) => Lookup::Found(self.receipt_of(record).await?.into()),
            None => Lookup::Absent { through },
        };
        Ok((lookup, Some(records)))
    }

    /// The transfer that a node says is the newest under `reference`.
    async fn holder(&self, sender: AccountId, reference: Reference) -> Result<Receipt> {
        let is_wanted = |order: &Order| (order.sender, order.reference) == (sender, reference);
        let read = async |node: Node| {
            let path = fill(&fill(paths::REFERENCE, sender), reference);
            self.verify_record(&node, self.current(&node, &path).await?, is_wanted).await
        };
        self.pool().ask(read).await
    }

    async fn receipt_from(&self, node: &Node, id: TransferId) -> Result<Receipt> {
        self.verify_record(node, node.transfer(id).await?, |order| order.id() == id).await
    }

    async fn verify_record(
        &self,
        node: &Node,
        record: TransferRecord,
        is_wanted: impl Fn(&Order) -> bool,
    ) -> Result<Receipt> {
        let receipt = record.receipt.0;
        receipt.check_inclusion().map_err(|rejection| node.bad_answer(rejection))?;
        if !is_wanted(&receipt.transfer.order) {
            return Err(node.bad_answer("its receipt is of another transfer"));
        }
        self.confirm(node, &receipt.header, Duration::ZERO).await?;
        Ok(receipt)
    }
}
