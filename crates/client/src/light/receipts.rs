//! Fetching receipts.

use std::time::Duration;

use keyturn_api::paths::{self, fill};
use keyturn_api::{ErrorCode, TransferRecord};
use keyturn_chain::{AccountId, Order, Receipt, Reference, TransferId};

use super::Light;
use crate::{Node, Record, Result};

impl Light {
    /// The receipt of the transfer `id`. "Not found" is only the nodes' word. A closed network gives it for
    /// another's transfer too, so there an account gets "not permitted".
    pub async fn receipt(&self, id: TransferId) -> Result<Receipt> {
        let read = self.read(async |node| self.receipt_from(&node, id).await).await;
        if read.as_ref().is_err_and(|error| error.api_code() == Some(ErrorCode::NotFound)) {
            self.require_network().await?;
        }
        read.map_err(|error| match self.sees_everything() && !error.may_be_anothers() {
            true => error,
            false => error.if_absent_hidden(),
        })
    }

    /// The receipt of a transfer that is known to be committed.
    pub async fn receipt_of(&self, record: &Record) -> Result<Receipt> {
        self.read_known(async |node| self.receipt_from(&node, record.id).await).await
    }

    /// The transfer that a node says is the newest under `reference`. `None` is only the nodes' word.
    pub(crate) async fn holder(
        &self,
        sender: AccountId,
        reference: Reference,
    ) -> Result<Option<Receipt>> {
        let is_wanted = |order: &Order| (order.sender, order.reference) == (sender, reference);
        let read = async |node: Node| {
            let path = fill(&fill(paths::REFERENCE, sender), reference);
            self.verify_record(&node, self.current(&node, &path).await?, is_wanted).await
        };
        match self.pool().ask(read).await {
            Err(error) if error.is_absent() => Ok(None),
            receipt => receipt.map(Some),
        }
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
