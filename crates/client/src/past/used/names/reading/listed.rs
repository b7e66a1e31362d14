//! A closed network proves no statement of an account's first blocks after the pruned ones. Nodes still list
//! its orders there, and have their receipts (journal/bugs/dated-account-needed-whole-blocks.md).

use std::collections::HashSet;

use futures_util::{StreamExt, stream};
use keyturn_api::{Encoded, OwnOrder};
use keyturn_chain::{Entry, Height, Outcome};

use crate::past::used::UsedNames;
use crate::past::used::names::fingerprints;
use crate::{Node, Record, Result};

const RECEIPTS_AT_ONCE: usize = 16;

impl UsedNames {
    /// Takes in each order of these blocks that any node lists. It fails unless all nodes answer.
    pub(super) async fn read_listed(&self, from: Height, last: Height) -> Result<()> {
        let mut records = Vec::new();
        for node in self.light.pool().nodes.iter() {
            records.extend(self.listed_by(node, from, last).await?);
        }
        let mut seen = HashSet::new();
        records.retain(|it| seen.insert(it.id));
        let receipt = async |record| Box::pin(self.light.receipt_of(&record)).await;
        let mut receipts = stream::iter(records).map(receipt).buffered(RECEIPTS_AT_ONCE);
        while let Some(receipt) = receipts.next().await.transpose()? {
            let made = [(receipt.transfer, receipt.outcome)];
            let entries = Entry::among(&self.account, receipt.header.height, 0, &made);
            self.shared.known.lock().recent.extend(fingerprints(self.shared.kind, &entries));
        }
        Ok(())
    }

    async fn listed_by(&self, node: &Node, mut from: Height, last: Height) -> Result<Vec<Record>> {
        let mut records = Vec::new();
        while from <= last {
            let page = match node.sent(self.account, from, last).await {
                Err(error) if error.is_pruned() => break,
                page => page?,
            };
            if page.through != last
                && (page.orders.is_empty() || !(from..last).contains(&page.through))
            {
                return Err(node.bad_answer("its page of orders ends at a wrong height"));
            }
            for Encoded(OwnOrder { transfer: id, height, outcome, .. }) in page.orders {
                // The chain has ordered an expiry, and not the account.
                if outcome != Outcome::Expired {
                    records.push(Record { id, height, outcome });
                }
            }
            from = page.through.next();
        }
        Ok(records)
    }
}
