//! Statements, by height or by time.

use std::time::Duration;

use futures_util::future::try_join_all;
use keyturn_api::StatementQuery;
use keyturn_chain::{AccountId, Amount, Entry, Height, StatementPage};
use keyturn_crypto::Hash;
use tokio::time::Instant;

use super::{Cursor, Light, Notice};
use crate::{Node, Result};

/// Each round trip of a search narrows its range to one of this many parts.
const SEARCH_PARTS: u64 = 16;

/// Every entry of one account in a range of heights, proved complete.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Statement {
    pub from: Height,
    pub through: Height,
    pub opening_balance: Amount,
    pub entries: Vec<Entry>,
    pub closing_balance: Amount,
    /// The account's running hash of entries before the range, and after it.
    pub opening_hash: Hash,
    pub closing_hash: Hash,
}

impl Light {
    /// The statement from `from` through `to`, which must be committed. It is held in memory.
    pub async fn statement(
        &self,
        account: AccountId,
        from: Height,
        to: Height,
    ) -> Result<Statement> {
        self.statement_until(usize::MAX, account, from, to).await
    }

    /// As [`Self::statement`], but it reads no further page once it has `enough` entries.
    pub async fn statement_until(
        &self,
        enough: usize,
        account: AccountId,
        from: Height,
        to: Height,
    ) -> Result<Statement> {
        let mut whole = self.statement_page(account, from, to).await?;
        while whole.through < to && whole.entries.len() < enough {
            let page = self.statement_page(account, whole.through.next(), to).await?;
            whole.entries.extend(page.entries);
            (whole.through, whole.closing_balance) = (page.through, page.closing_balance);
            whole.closing_hash = page.closing_hash;
        }
        Ok(whole)
    }

    /// The first part of [`Self::statement`]. The next page starts after its `through`.
    pub async fn statement_page(
        &self,
        account: AccountId,
        from: Height,
        to: Height,
    ) -> Result<Statement> {
        self.statement_page_after(None, account, from, to).await
    }

    /// As [`Self::statement_page`], and also from a node that has pruned the account's earlier
    /// entries. `known` must be the `closing_hash` of a statement through the height before `from`.
    pub async fn statement_page_after(
        &self,
        known: Option<Hash>,
        account: AccountId,
        from: Height,
        to: Height,
    ) -> Result<Statement> {
        let query = |stale| StatementQuery {
            from: Some(from),
            to: Some(to),
            hash_before: known,
            stale,
            ..Default::default()
        };
        let read = async |node: Node| {
            let asked_at = Instant::now();
            let ask = async |stale| node.statement_page(account, &query(stale)).await;
            let page = self.stale_if_allowed(ask).await?;
            *self.0.page_time.lock() = asked_at.elapsed();
            self.verify_page(&node, &page, known, account, [from, to]).await
        };
        let usual = *self.0.page_time.lock();
        let page = self.persist(|| self.pool().ask_expecting(usual, &read)).await?;
        self.notify(Notice::Statement { through: page.through, to });
        Ok(page)
    }

    /// The first place after `pruned` from which any node gives the statement.
    pub async fn first_kept_cursor(&self, pruned: Cursor) -> Result<Cursor> {
        let now = self.cursor_now(pruned.account).await?;
        let is_kept = async |from| {
            if from <= pruned.next {
                return Ok(false);
            }
            match self.statement_page(pruned.account, from, from).await {
                Err(error) if error.is_gone() => Ok(false),
                page => page.map(|_| true),
            }
        };
        let first = first_that(now.next.back(1), is_kept).await?;
        Ok(if first == now.next { now } else { self.cursor(pruned.account, first) })
    }

    /// Checks a page that `node` gave, and that its header is committed.
    pub(super) async fn verify_page(
        &self,
        node: &Node,
        page: &StatementPage,
        known: Option<Hash>,
        account: AccountId,
        [from, to]: [Height; 2],
    ) -> Result<Statement> {
        let proved = page.check_after(known, &account, from, to);
        let proved = proved.map_err(|error| node.bad_answer(error))?;
        self.confirm(node, &page.header, Duration::ZERO).await?;
        let hash_after = |hash, entry: &Entry| entry.hash_after(&hash);
        let before = page.entries.iter().take_while(|entry| entry.height < from);
        let opening_hash = before.fold(page.hash_before, hash_after);
        Ok(Statement {
            from,
            through: proved.through,
            opening_balance: proved.opening_balance,
            entries: proved.entries.to_vec(),
            closing_balance: proved.closing_balance,
            opening_hash,
            closing_hash: proved.entries.iter().fold(opening_hash, hash_after),
        })
    }

    /// The first height whose block's time is `time_ms` or later, or the one after the trusted
    /// height `tip` if there is none up to that.
    ///
    /// A block counts as no later than any block after it at which the time was set back. So periods
    /// that meet share no block and leave none out, however far the time had run ahead.
    pub async fn first_height_at(&self, time_ms: u64, tip: Height) -> Result<Height> {
        let mut earliest = Height::GENESIS;
        let set_backs =
            self.schedule().newest().lineage().cloned().unwrap_or_default().time_set_backs;
        for (&height, _) in set_backs.range(..=tip).rev() {
            if self.time(height).await? < time_ms {
                earliest = height;
                break;
            }
        }
        first_that(
            tip,
            async |height| Ok(height >= earliest && self.time(height).await? >= time_ms),
        )
        .await
    }
}

/// The first height up to `tip` from which `holds` is true, or the one after `tip`.
async fn first_that<F: Future<Output = Result<bool>>>(
    tip: Height,
    holds: impl Fn(Height) -> F,
) -> Result<Height> {
    let (mut low, mut high) = (Height::GENESIS, tip.next());
    while low < high {
        let step = high.since(low).div_ceil(SEARCH_PARTS);
        let probes: Vec<_> =
            (low.0 + step - 1..high.0).step_by(step as usize).map(Height).collect();
        let found = try_join_all(probes.iter().map(|&height| holds(height))).await?;
        let (before, from) = probes.split_at(found.partition_point(|holds| !holds));
        low = before.last().map_or(low, |height| height.next());
        high = from.first().copied().unwrap_or(high);
    }
    Ok(low)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Searches where each answer takes a second, and gives the result with the seconds that it took.
    async fn search(tip: u64, first: u64) -> (u64, u64) {
        let holds = async |height: Height| {
            assert!(height.0 <= tip);
            tokio::time::sleep(Duration::from_secs(1)).await;
            Ok(height.0 >= first)
        };
        let start = Instant::now();
        (first_that(Height(tip), holds).await.unwrap().0, start.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn a_search_finds_every_height_and_takes_seven_round_trips_for_a_year_of_blocks() {
        for (tip, first) in (0..70).flat_map(|tip| (0..=tip + 1).map(move |first| (tip, first))) {
            assert_eq!(search(tip, first).await.0, first, "of {tip}");
        }
        for first in [0, 1, 31_415_926, 63_000_000, 63_000_001] {
            let (found, round_trips) = search(63_000_000, first).await;
            assert!(found == first && round_trips <= 7, "{found} for {first} in {round_trips}");
        }
    }
}
