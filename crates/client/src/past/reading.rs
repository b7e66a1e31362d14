//! Reads an account's orders from its record and from nodes, and proves that none is missing.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::path::Path;
use std::pin::pin;

use futures_util::FutureExt;
use futures_util::future::{Either, select};
use itertools::Itertools;
use keyturn_chain::{Account, AccountId, Height};
use keyturn_crypto::{Hash, Rule};
use tokio::sync::Notify;

use super::kept::{Kept, Unanswered, guess_path};
use super::{Extent, Mark, Point, Sent, Wanted};
use crate::light::off_thread;
use crate::{Light, Result};

/// After how many of a record's newest receipts a node's list may go on.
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
            Extent::Whole(wallet) => {
                let wanted = &Wanted::ALL;
                let all = Reading { wanted, account: reading.account.clone(), ..reading };
                Box::pin(all.whole(wallet)).await.map(|orders| reading.keep(orders))
            }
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
}

impl Reading<'_> {
    /// All orders. It goes on from the newest record that is of this history.
    async fn whole(&self, wallet: Option<&Path>) -> Result<Vec<Sent>> {
        let (light, sender, path) = (self.light.clone(), self.sender, wallet.map(Path::to_owned));
        let mut records = off_thread(move || light.records(sender, path.as_deref())).await;
        let receipts = records.iter().flat_map(|record| record.receipts.iter().copied());
        let receipts = receipts.sorted_by_key(|(sent, position)| (sent.record.height, *position));
        let receipts = receipts.map(|(sent, _)| sent).dedup().collect_vec();
        let unanswered = records.iter_mut().flat_map(|it| it.unanswered.drain(..)).collect_vec();
        records.push(Kept::default());
        records.sort_by_key(|record| Reverse(record.mark.height));
        records.dedup_by_key(|record| record.mark);
        let mut failure = None;
        for Kept { mark, mut orders, .. } in records {
            let read = match self.after(mark, &receipts).await {
                Err(error) if error.is_pruned() => {
                    failure = Some(error);
                    self.guessed(mark, (&orders, &receipts), &unanswered).await
                }
                read => read?,
            };
            let Some((later, _)) = read else { continue };
            orders.extend(later);
            return Ok(orders);
        }
        Err(failure.expect("every history starts at the opening"))
    }

    /// As [`Self::after`], if the orders that nodes have pruned are among the `unanswered` ones.
    async fn guessed(
        &self,
        mark: Mark,
        (earlier, receipts): (&[Sent], &[Sent]),
        unanswered: &[Unanswered],
    ) -> Option<(Vec<Sent>, Mark)> {
        let ids = |orders: &[Sent]| HashSet::from_iter(orders.iter().map(|sent| sent.record.id));
        let (account, earlier, verified) = (self.account.as_ref()?, ids(earlier), ids(receipts));
        let open = unanswered.iter().filter(|it| !it.is_among(&earlier)).cloned().collect_vec();
        if open.is_empty() {
            return None;
        }
        let guess = |mut said: Vec<Sent>| {
            said.retain(|sent| !verified.contains(&sent.record.id));
            let mut known = [receipts, &said].concat();
            known.sort_by_key(|sent| sent.record.height);
            let (open, proved) = (open.clone(), account.sent().hash);
            off_thread(move || {
                mark.points()
                    .into_iter()
                    .find_map(|it| guess_path(it, proved, known.clone(), &open))
            })
        };
        let mut path = match guess(Vec::new()).await {
            Some(path) => path,
            None => self.light.with_unpruned_orders(account, guess).await?,
        };
        let unproved = path.iter_mut().filter(|sent| !verified.contains(&sent.record.id));
        unproved.for_each(|sent| sent.record.height = Height::GENESIS);
        Some((path, self.end()?))
    }

    /// The account's hashes at `to`, from protocol version 4.
    fn end(&self) -> Option<Mark> {
        let account = self.account.as_ref()?;
        let (entries_hash, sent_hash) = (account.posting.entries_hash, Some(account.sent().hash));
        Some(Mark { height: self.to, entries_hash, sent_hash })
    }

    async fn since(&self, since: Height, after: Option<Point>) -> Result<Vec<Sent>> {
        if let Some(orders) = self.listed(after.as_slice(), &[], &Notify::new()).await {
            return Ok(orders);
        }
        let stated = self.stated(since, self.last_height(), None).await?;
        Ok(stated.expect("any hash will do").0)
    }

    /// Those above `mark`, and the mark that they reach. `None` if `mark` is of another history.
    /// `receipts` are some of them, in order, whose blocks nodes may have pruned.
    async fn after(&self, mark: Mark, receipts: &[Sent]) -> Result<Option<(Vec<Sent>, Mark)>> {
        let (points, lack) = (mark.points(), Notify::new());
        let listed = self.listed(&points, receipts, &lack).map(|orders| orders.zip(self.end()));
        // Once one node lacks the list, a silent node that may have it must not delay the statement.
        let stated = lack.notified().then(|()| self.in_statement(mark, receipts));
        match select(pin!(listed), pin!(stated)).await {
            Either::Left((Some(found), _)) => Ok(Some(found)),
            Either::Left((None, stated)) => {
                lack.notify_one();
                stated.await
            }
            Either::Right((Err(error), listed)) => listed.await.map(Some).ok_or(error),
            Either::Right((stated, _)) => stated,
        }
    }

    /// As [`Self::after`], where no list goes on from `mark`.
    async fn in_statement(
        &self,
        mut mark: Mark,
        receipts: &[Sent],
    ) -> Result<Option<(Vec<Sent>, Mark)>> {
        let mut early = Vec::new();
        // Only the statement has what came before version 4. The sent record goes on from its end.
        // A lie about that end only costs time, since the rest of the statement is then read too.
        if self.account.is_some()
            && let Some(end) = self.light.said_end_of_version_3(self.sender, self.to).await
            && mark.height < end
        {
            let Some(stated) = self.stated_after(mark, end).await? else { return Ok(None) };
            (early, mark) = stated;
            if let Some(later) = self.listed(&mark.points(), receipts, &Notify::new()).await {
                return Ok(self.end().map(|end| ([early, later].concat(), end)));
            }
        }
        // At least one page is read, which shows that the mark is of this history.
        let to = self.last_height().max(mark.height.next());
        if to > self.to {
            let (account, height) = self.light.account(self.sender).await?;
            if height <= mark.height {
                let is_own = account.posting.entries_hash == mark.entries_hash;
                return Ok(is_own.then_some((early, mark)));
            }
        }
        let Some((later, end)) = self.stated_after(mark, to).await? else { return Ok(None) };
        Ok(Some(([early, later].concat(), self.end().filter(|_| to <= self.to).unwrap_or(end))))
    }

    /// Later entries are strangers'. With no order under version 4, any may be its own.
    fn last_height(&self) -> Height {
        let last = self.account.as_ref().map(|account| account.sent().height);
        last.filter(|&last| last > Height::GENESIS).unwrap_or(self.to)
    }

    /// The orders that lead from one of `points` to the account's proved sent record, if `receipts`
    /// and a node's list have them.
    async fn listed(
        &self,
        points: &[Point],
        receipts: &[Sent],
        lack: &Notify,
    ) -> Option<Vec<Sent>> {
        let (account, start) = (self.account.as_ref()?, points.first()?.height);
        let receipts = &receipts[receipts.partition_point(|it| it.record.height <= start)..];
        let ends = receipts.iter().rev().map(|it| it.record.height).dedup().take(MAX_JOINS);
        for height in ends.chain([start]).collect_vec() {
            let own = &receipts[..receipts.partition_point(|it| it.record.height <= height)];
            let joined =
                |point: &Point| Point { height, hash: point.hash_after(own.iter().copied()) };
            let points = points.iter().map(joined).collect_vec();
            if let Some(later) = self.light.listed_orders(account, &points, lack).await {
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
