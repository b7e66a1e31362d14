//! Fetching the orders that a wallet lacks, such as those that another copy of it has sent.

use keyturn_api::{Encoded, ErrorCode, OwnOrder};
use keyturn_chain::{Account, Height};
use keyturn_crypto::Hash;

use super::{Point, Record, Sent};
use crate::{Light, Node, Notice, Result};

impl Point {
    /// Where those of `orders` lead that come after it, and those orders. `None` if there are none.
    pub(super) fn beyond(self, orders: impl Iterator<Item = Sent>) -> Option<(Self, Vec<Sent>)> {
        let later: Vec<_> = orders.filter(|sent| sent.record.height > self.height).collect();
        let hash = later.iter().fold(self.hash, |hash, sent| sent.link().hash_after(&hash));
        Some((Self { height: later.last()?.record.height, hash }, later))
    }

    /// Those of `orders` that come after it, if they lead from it to the hash `proved`.
    pub(super) fn path_to(
        self,
        proved: Hash,
        orders: impl Iterator<Item = Sent>,
    ) -> Option<Vec<Sent>> {
        let (end, later) = self.beyond(orders).unwrap_or((self, Vec::new()));
        (end.hash == proved).then_some(later)
    }
}

impl Light {
    /// The orders that lead from `point` to the proved `account`. `None` if its orders above that
    /// height do not.
    pub(crate) async fn orders_after(
        &self,
        account: &Account,
        point: Point,
    ) -> Result<Option<Vec<Sent>>> {
        if let Some(orders) = self.listed_path(account, point).await {
            return Ok(Some(orders));
        }
        let (id, proved) = (account.posting.account, account.sent());
        let (mut orders, mut from) = (Vec::new(), point.height.next());
        while from <= proved.height {
            let page = self.statement_page(id, from, proved.height).await?;
            orders.extend(page.entries.iter().filter_map(Sent::of));
            from = page.through.next();
        }
        Ok(point.path_to(proved.hash, orders.into_iter()))
    }

    /// As [`Self::orders_after`], from this machine's receipts or a node's list.
    pub(super) async fn listed_path(&self, account: &Account, point: Point) -> Option<Vec<Sent>> {
        let known = self.receipts_on_machine(account.posting.account);
        match point.path_to(account.sent().hash, known.orders()) {
            Some(orders) => Some(orders),
            None => Some(self.fetch_path(account, &[point]).await?.1),
        }
    }

    /// One of `points`, and the orders that lead from it to the proved `account`, if a node has them
    /// on its disk. The hash does not cover their heights, so they come with none.
    pub(super) async fn fetch_path(
        &self,
        account: &Account,
        points: &[Point],
    ) -> Option<(Point, Vec<Sent>)> {
        let from = points.iter().map(|point| point.height.next()).min()?;
        let read = async |node: Node| {
            let (orders, proved) = (self.said_orders(&node, account, from).await?, account.sent());
            let path = |&it: &Point| Some((it, it.path_to(proved.hash, orders.iter().copied())?));
            let lacks = || node.lacks(ErrorCode::Pruned, "it lacks some of the account's orders");
            points.iter().find_map(path).ok_or_else(lacks)
        };
        // After any failure, the statement gives the same answer or names the cause.
        let (start, mut orders) = self.read_known(read).await.ok()?;
        orders.iter_mut().for_each(|sent| sent.record.height = Height::GENESIS);
        Some((start, orders))
    }

    pub(super) async fn said_orders(
        &self,
        node: &Node,
        account: &Account,
        from: Height,
    ) -> Result<Vec<Sent>> {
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

    /// The last height before protocol version 4, by a node's word, with that node's URL. It gives
    /// none of the nodes and none of the heights that were `tried`.
    pub(super) async fn said_end_of_version_3(
        &self,
        account: &Account,
        tip: Height,
        tried: &[(String, Height)],
    ) -> Option<(String, Height)> {
        let read = async |node: Node| {
            if tried.iter().all(|(url, _)| url != node.url()) {
                let page = node.sent(account.posting.account, tip, tip).await?;
                let end = page.activation.min(tip).back(1);
                if tried.iter().all(|&(_, height)| height != end) {
                    return Ok((node.url().to_owned(), end));
                }
            }
            Err(node.bad_answer("its first height of protocol version 4 leads nowhere"))
        };
        self.read_known(read).await.ok()
    }
}
