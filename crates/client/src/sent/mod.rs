//! Searching what an account has sent for some references. The statement is the truth, and a cache
//! saves reading it again (journal/paying-once.md).

mod cache;
mod run;

use std::path::PathBuf;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_api::ErrorCode;
use keyturn_chain::{AccountId, Entry, Height, Outcome, Reference, Role, TransferId};
use tokio::time::{Instant, sleep};

use self::cache::{Cache, Range};
use crate::{Error, Light, Notice, Result};

/// A long search saves its progress after this many transfers, or this long.
const SAVE_TRANSFERS: usize = 1 << 18;
const SAVE_PERIOD: Duration = Duration::from_secs(10);

/// Where to look for earlier attempts at a payment.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Search {
    /// A height at or before the first attempt. 0 is always safe.
    pub since: Height,
    /// A directory that keeps what has been read of this account's statement. If it is missing,
    /// damaged or old, the search is slower and gives the same result.
    pub cache: Option<PathBuf>,
}

impl Search {
    /// A search of the statement alone.
    pub fn since(since: Height) -> Self {
        Self { since, cache: None }
    }
}

/// A committed transfer, proved by its receipt or by the statement.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Record {
    pub id: TransferId,
    pub height: Height,
    pub outcome: Outcome,
}

/// A sender's entry, cut down to what a search needs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Sent {
    pub reference: Reference,
    pub record: Record,
}

impl Sent {
    fn of(entry: &Entry) -> Option<Self> {
        let record = Record { id: entry.transfer, height: entry.height, outcome: entry.outcome };
        (entry.role != Role::Receiver).then_some(Self { reference: entry.reference, record })
    }
}

/// References in order, each with the place of the payment that it may stand for.
pub(crate) struct Wanted(Vec<(Reference, u32)>);

impl Wanted {
    pub fn new(references: impl Iterator<Item = (Reference, u32)>) -> Self {
        let mut sorted: Vec<_> = references.collect();
        sorted.sort_unstable();
        Self(sorted)
    }

    pub fn places(&self, reference: Reference) -> impl Iterator<Item = usize> {
        let from = &self.0[self.0.partition_point(|&(other, _)| other < reference)..];
        from.iter().take_while(move |(other, _)| *other == reference).map(|&(_, at)| at as usize)
    }
}

impl Light {
    /// A recent verified height, up to which a search from `since` goes. A `since` that lies beyond
    /// it would find no earlier attempt now, nor this one later.
    pub(crate) async fn end_of_search(&self, since: Height) -> Result<Height> {
        let is_current = |height: Height| since <= height.next();
        let recent = self.newest().filter(|header| self.is_recent(header));
        if let Some(header) = recent.filter(|header| is_current(header.height)) {
            return Ok(header.height);
        }
        let mut tip = self.tip().await?.height;
        if !is_current(tip) {
            // The height may have come from a node that is a moment ahead of these.
            sleep(2 * self.block_time()).await;
            tip = self.tip().await?.height;
        }
        if is_current(tip) { Ok(tip) } else { Err(Error::SinceAboveTip { since, tip }) }
    }

    /// All that `sender` sent under the `wanted` references up to the height `to`, in order.
    pub(crate) async fn search(
        &self,
        sender: AccountId,
        wanted: &Wanted,
        search: &Search,
        to: Height,
    ) -> Result<Vec<Sent>> {
        let (since, network) = (search.since, self.network());
        let cache = search.cache.as_ref().map(|dir| Cache::open(dir, network, sender));
        let mut scan = Scan { light: self, sender, wanted, to, cache, found: Vec::new() };
        if !scan.go_on_from_cache(since).await? {
            scan.found.clear();
            scan.cache.iter_mut().for_each(Cache::clear);
            scan.read(since, None).await?;
        }
        scan.found.retain(|sent| (since..=to).contains(&sent.record.height));
        scan.found.sort_by_key(|sent| sent.record.height);
        Ok(scan.found)
    }
}

struct Scan<'a> {
    light: &'a Light,
    sender: AccountId,
    wanted: &'a Wanted,
    to: Height,
    cache: Option<Cache>,
    found: Vec<Sent>,
}

impl Scan<'_> {
    /// Returns false if the cache is of no use: it starts too late, is damaged, is of another
    /// history, or ends before the blocks that nodes still hold.
    async fn go_on_from_cache(&mut self, since: Height) -> Result<bool> {
        let Some(cache) = &self.cache else { return Ok(false) };
        let Some(range) = cache.range().filter(|range| range.from <= since) else {
            return Ok(false);
        };
        let Ok(found) = cache.find(&self.wanted.0) else { return Ok(false) };
        self.found = found;
        let is_whole = if range.through < self.to {
            self.read(range.through.next(), Some(range)).await
        } else if range.through <= self.light.height()
            || range.through <= self.light.tip().await?.height
        {
            let page = self.light.statement_page(self.sender, range.through, range.through).await;
            page.map(|page| page.closing_hash == range.entries_hash)
        } else {
            Ok(false)
        };
        match is_whole {
            Err(error) if error.api_code() == Some(ErrorCode::Pruned) && range.through < since => {
                Ok(false)
            }
            is_whole => is_whole,
        }
    }

    /// Reads the statement from `from` on. Returns false if it does not continue `before`.
    async fn read(&mut self, mut from: Height, mut before: Option<Range>) -> Result<bool> {
        let (mut unsaved, mut saved_at) = (Vec::new(), Instant::now());
        while from <= self.to {
            let page = self.light.statement_page(self.sender, from, self.to).await?;
            if before.is_some_and(|before| before.entries_hash != page.opening_hash) {
                return Ok(false);
            }
            let sent = page.entries.iter().filter_map(Sent::of);
            let is_wanted = |sent: &Sent| self.wanted.places(sent.reference).next().is_some();
            self.found.extend(sent.clone().filter(is_wanted));
            let range = Range {
                from: before.map_or(from, |before| before.from),
                through: page.through,
                entries_hash: page.closing_hash,
            };
            (from, before) = (page.through.next(), Some(range));
            let Some(cache) = &mut self.cache else { continue };
            unsaved.extend(sent);
            if from > self.to || unsaved.len() >= SAVE_TRANSFERS || saved_at.elapsed() > SAVE_PERIOD
            {
                match cache.extend(range, std::mem::take(&mut unsaved)) {
                    Ok(true) => saved_at = Instant::now(),
                    Ok(false) => self.cache = None,
                    Err(error) => {
                        let cost = "so the next payment reads the statement again";
                        self.light.notify(Notice::Warning(format!("{error}, {cost}")));
                        self.cache = None;
                    }
                }
            }
        }
        Ok(true)
    }
}
