//! Proving the heights of orders that came from a node's list. The sent hash does not cover those,
//! so such an order comes with no height (journal/bugs/liar-chooses-heights.md).

use std::collections::HashMap;

use keyturn_chain::{AccountId, Height};

use super::Sent;
use crate::Light;

/// For more orders than this, a page of the statement costs less than their receipts.
const FEW_ORDERS: usize = 8;

impl Light {
    /// Gives a height to each of `orders` that lacks one, as far as nodes can still prove it.
    pub(super) async fn prove_heights(&self, sender: AccountId, orders: &mut [Sent]) {
        let records = orders.iter_mut().map(|sent| &mut sent.record);
        let mut open: Vec<_> = records.filter(|record| record.proved_height().is_none()).collect();
        open.sort_unstable_by_key(|record| record.id.last_valid());
        let (count, mut proved, mut next, mut skip) = (open.len(), HashMap::new(), 0, 1);
        while let Some(record) = open.get(next) {
            if proved.contains_key(&record.id) {
                next += 1;
                continue;
            }
            let Ok(receipt) = self.receipt_of(record).await else {
                // Nodes prune the oldest first, and there may be millions of those.
                (next, skip) = (next + skip, 2 * skip);
                continue;
            };
            let height = receipt.header.height;
            proved.insert(record.id, height);
            skip = 1;
            if count - next > FEW_ORDERS
                && let Ok(page) = self.statement_page(sender, height, self.height()).await
            {
                proved.extend(page.entries.iter().map(|entry| (entry.transfer, entry.height)));
            }
        }
        for record in open {
            record.height = proved.get(&record.id).copied().unwrap_or(Height::GENESIS);
        }
    }
}
