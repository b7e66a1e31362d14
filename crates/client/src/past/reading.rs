//! Reads an account's orders from nodes, and proves that none is missing. An old record stands in
//! only for what nodes have pruned.

use std::path::{Path, PathBuf};

use itertools::Itertools;
use keyturn_chain::{Account, AccountId, Height};
use keyturn_crypto::{Hash, Rule};

use super::old_record::OldRecord;
use super::{Extent, Mark, Point, Sent, Wanted};
use crate::{Light, Result};

/// After how many of an old record's newest receipts a node's list may go on.
const MAX_JOINS: usize = 4;

/// One reading of the orders of `sender`, which gives those that are `wanted`.
struct Reading<'a> {
    light: &'a Light,
    sender: AccountId,
    wanted: &'a Wanted,
    /// The sender as the block at `to` left it, from protocol version 4.
    account: Option<Account>,
    to: Height,
}

impl Light {
    /// All that `sender` sent under the `wanted` references within `extent`, at least through `to`.
    pub(super) async fn scan(
        &self,
        sender: AccountId,
        wanted: &Wanted,
        extent: Extent<'_>,
        to: Height,
    ) -> Result<Vec<Sent>> {
        let (account, height) = self.proof_for(sender, to).await?.unzip();
        let reading = Reading { light: self, sender, wanted, account, to: height.unwrap_or(to) };
        match extent {
            Extent::Whole(wallet) => reading.whole(wallet).await,
            Extent::Since(since, after) => reading.since(since, after).await,
        }
    }

    /// The account, proved at `least` or later. `None` before version 4.
    async fn proof_for(
        &self,
        sender: AccountId,
        least: Height,
    ) -> Result<Option<(Account, Height)>> {
        if !self.version().has(Rule::SentRecords) {
            return Ok(None);
        }
        let is_late_enough = |(_, height): &(Account, Height)| *height >= least;
        if let Some(at_hand) = self.last_account(sender).filter(is_late_enough) {
            return Ok(Some(at_hand));
        }
        match self.account(sender).await {
            Ok(proved) => Ok(Some(proved).filter(is_late_enough)),
            Err(error) if error.is_conflict() || error.is_passing() => Err(error),
            // The statement gives the same answer, or names the cause.
            Err(_) => Ok(None),
        }
    }

    /// Where earlier releases kept the orders of `sender`: in its `wallet`, and on this machine.
    pub(crate) fn old_record_dirs(&self, sender: AccountId, wallet: Option<&Path>) -> Vec<PathBuf> {
        let on_machine = self.state_dir("sent").map(|dir| dir.join(sender.to_string()));
        let dirs = wallet.map(|wallet| wallet.join("sent")).into_iter().chain(on_machine);
        dirs.filter(|dir| dir.exists()).collect()
    }

    fn old_records(&self, sender: AccountId, wallet: Option<&Path>) -> Vec<OldRecord> {
        let read = |dir: PathBuf| {
            let record = OldRecord::read(&dir, self.network(), sender);
            record.inspect_err(|error| self.warn_of_record(&dir, error)).ok()
        };
        self.old_record_dirs(sender, wallet).into_iter().filter_map(read).collect()
    }
}

impl Reading<'_> {
    async fn whole(&self, wallet: Option<&Path>) -> Result<Vec<Sent>> {
        let pruned = match self.after(Mark::default(), &[]).await {
            Err(error) if error.is_pruned() => error,
            read => return read.map(|orders| orders.expect("every history starts at the opening")),
        };
        let records = self.light.old_records(self.sender, wallet);
        let receipts = records.iter().flat_map(|record| record.receipts.iter().copied());
        let receipts = receipts.sorted_by_key(|(sent, position)| (sent.record.height, *position));
        let receipts = receipts.map(|(sent, _)| sent).dedup().collect_vec();
        for OldRecord { mark, orders, .. } in records {
            match self.after(mark, &receipts).await {
                Ok(Some(later)) => return Ok([self.keep(orders), later].concat()),
                Err(error) if !error.is_pruned() => return Err(error),
                _ => {}
            }
        }
        Err(pruned)
    }

    async fn since(&self, since: Height, after: Option<Point>) -> Result<Vec<Sent>> {
        if let Some(orders) = self.listed(after.as_slice(), &[]).await {
            return Ok(orders);
        }
        let stated = self.stated(since, self.last_height(), None).await?;
        Ok(stated.expect("any hash will do").0)
    }

    /// Those above `mark`. `None` if that is of another history. `receipts` are some of them, in
    /// order, whose blocks nodes may have pruned.
    async fn after(&self, mut mark: Mark, receipts: &[Sent]) -> Result<Option<Vec<Sent>>> {
        if let Some(orders) = self.listed(&mark.points(), receipts).await {
            return Ok(Some(orders));
        }
        let mut early = Vec::new();
        // Only the statement has what came before version 4. The sent record goes on from its end.
        // A lie about that end only costs time, since the rest of the statement is then read too.
        if self.account.is_some()
            && let Some(end) = self.light.said_end_of_version_3(self.sender, self.to).await
            && mark.height < end
        {
            let Some(stated) = self.stated_after(mark, end).await? else { return Ok(None) };
            (early, mark) = stated;
            if let Some(later) = self.listed(&mark.points(), receipts).await {
                return Ok(Some([early, later].concat()));
            }
        }
        // At least one page is read, which shows that the mark is of this history.
        let later = self.stated_after(mark, self.last_height().max(mark.height.next())).await?;
        Ok(later.map(|(later, _)| [early, later].concat()))
    }

    /// Later entries are strangers'. With no order under version 4, any may be its own.
    fn last_height(&self) -> Height {
        let last = self.account.as_ref().map(|account| account.sent().height);
        last.filter(|&last| last > Height::GENESIS).unwrap_or(self.to)
    }

    /// The orders that lead from one of `points` to the account's proved sent record, if `receipts`
    /// and a node's list have them.
    async fn listed(&self, points: &[Point], receipts: &[Sent]) -> Option<Vec<Sent>> {
        let (account, start) = (self.account.as_ref()?, points.first()?.height);
        let receipts = &receipts[receipts.partition_point(|it| it.record.height <= start)..];
        let ends = receipts.iter().rev().map(|it| it.record.height).dedup().take(MAX_JOINS);
        for height in ends.chain([start]).collect_vec() {
            let own = &receipts[..receipts.partition_point(|it| it.record.height <= height)];
            let joined =
                |point: &Point| Point { height, hash: point.hash_after(own.iter().copied()) };
            let points = points.iter().map(joined).collect_vec();
            if let Some(later) = self.light.listed_orders(account, &points).await {
                return Some([self.keep(own.to_vec()), self.keep(later)].concat());
            }
        }
        None
    }

    async fn stated_after(&self, mark: Mark, to: Height) -> Result<Option<(Vec<Sent>, Mark)>> {
        match mark.height {
            Height::GENESIS => self.stated(Height::GENESIS, to, None).await,
            height => self.stated(height.next(), to, Some(mark.entries_hash)).await,
        }
    }

    /// Those in the statement from `from` through `to`, and the mark at its end. `None` if the
    /// account's entries did not have the hash `known` before it.
    async fn stated(
        &self,
        mut from: Height,
        to: Height,
        mut known: Option<Hash>,
    ) -> Result<Option<(Vec<Sent>, Mark)>> {
        let mut found = Vec::new();
        while from <= to {
            let page = self.light.statement_page_after(known, self.sender, from, to).await?;
            if known.is_some_and(|known| known != page.opening_hash) {
                return Ok(None);
            }
            found.extend(page.entries.iter().filter_map(Sent::of).filter(|it| self.wanted.has(it)));
            (from, known) = (page.through.next(), Some(page.closing_hash));
        }
        let end = Mark { height: to, entries_hash: known.unwrap_or_default(), sent_hash: None };
        Ok(Some((found, end)))
    }

    fn keep(&self, mut orders: Vec<Sent>) -> Vec<Sent> {
        orders.retain(|sent| self.wanted.has(sent));
        orders
    }
}
