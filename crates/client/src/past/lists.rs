//! Nodes' lists of an account's own orders, which its sent record proves from protocol version 4.

use std::time::Duration;

use futures_util::{FutureExt, TryFutureExt};
use keyturn_api::{Encoded, ErrorCode, OwnOrder};
use keyturn_chain::{Account, AccountId, Height};
use keyturn_crypto::Hash;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::{Point, Record, Sent};
use crate::{Light, Node, Notice, Result};

/// How long the other nodes get to give a hint, once one has failed to.
const HINT_PATIENCE: Duration = Duration::from_secs(2);

impl Point {
    /// Where those of `orders` lead that come after it.
    pub(super) fn hash_after(self, orders: impl Iterator<Item = Sent>) -> Hash {
        let later = orders.filter(|sent| sent.record.height > self.height);
        later.fold(self.hash, |hash, sent| sent.link().hash_after(&hash))
    }

    fn leads_to(self, account: &Account, orders: &[Sent]) -> bool {
        self.hash_after(orders.iter().copied()) == account.sent().hash
    }
}

impl Light {
    /// The orders that lead to the proved `account` from one of `points`, which share a height, if a
    /// node has them on its disk. The hash does not cover their heights, so they come with none.
    /// It signals `lack` when a node fails to give them.
    pub(super) async fn listed_orders(
        &self,
        account: &Account,
        points: &[Point],
        lack: &Notify,
    ) -> Option<Vec<Sent>> {
        let lead = |orders: &[Sent]| points.iter().any(|point| point.leads_to(account, orders));
        if lead(&[]) {
            return Some(Vec::new());
        }
        let from = points.first()?.height.next();
        let read = async |node: Node| {
            let orders = self.said_orders(&node, account, from).await?;
            let lacks = || node.lacks(ErrorCode::Pruned, "it lacks some of the account's orders");
            lead(&orders).then_some(orders).ok_or_else(lacks)
        };
        // After any failure, the statement gives the same answer or names the cause.
        let mut orders =
            self.read_known(|node| read(node).inspect_err(|_| lack.notify_one())).await.ok()?;
        orders.iter_mut().for_each(|sent| sent.record.height = Height::GENESIS);
        Some(orders)
    }

    /// What `judge` makes of the orders that some node says it has not pruned.
    pub(super) async fn with_unpruned_orders<T, F: Future<Output = Option<T>>>(
        &self,
        account: &Account,
        judge: impl Fn(Vec<Sent>) -> F,
    ) -> Option<T> {
        let read = async |node: Node| {
            let from = node.status().await?.earliest.bodies;
            let judged = judge(self.said_orders(&node, account, from).await?).await;
            judged.ok_or_else(|| node.lacks(ErrorCode::Pruned, "its orders do not suffice"))
        };
        self.pool().ask(read).await.ok()
    }

    async fn said_orders(&self, node: &Node, account: &Account, from: Height) -> Result<Vec<Sent>> {
        let (id, proved, window) =
            (account.posting.account, account.sent(), self.genesis().window_blocks);
        let (mut orders, mut from, to) = (Vec::new(), from, proved.height);
        while from <= to {
            let page = node.sent(id, from, to).await?;
            let mut earliest = from;
            for Encoded(OwnOrder { reference, transfer: id, height, outcome }) in page.orders {
                let life = earliest.max(id.first_valid(window))..=page.through.min(id.last_valid());
                if !life.contains(&height) || orders.len() as u64 >= proved.count {
                    return Err(node.bad_answer("it lists an order that the account cannot have"));
                }
                orders.push(Sent { reference, record: Record { id, height, outcome } });
                earliest = height;
            }
            // A page ends early only with an order, so a liar cannot go on for ever.
            let last = orders.last().map(|sent| sent.record.height);
            if page.through != to
                && (last != Some(page.through) || !(from..to).contains(&page.through))
            {
                return Err(node.bad_answer("its page of orders ends at a wrong height"));
            }
            self.notify(Notice::Statement { through: page.through, to });
            from = page.through.next();
        }
        Ok(orders)
    }

    /// The last height before protocol version 4, by a node's word.
    pub(super) async fn said_end_of_version_3(&self, id: AccountId, tip: Height) -> Option<Height> {
        let lack = Notify::new();
        let read =
            async |node: Node| node.sent(id, tip, tip).await.inspect_err(|_| lack.notify_one());
        let page = tokio::select! {
            page = self.read_known(read) => page.ok()?,
            () = lack.notified().then(|()| sleep(HINT_PATIENCE)) => return None,
        };
        Some(page.activation.min(tip).back(1))
    }
}
