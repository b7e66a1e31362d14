//! Searching by the statement, which has all of an account's entries in every protocol version.

use std::io::ErrorKind;
use std::time::Duration;

use itertools::Itertools;
use keyturn_chain::{AccountId, Height};
use keyturn_crypto::Hash;
use tokio::time::Instant;

use super::cache::{Cache, Range};
use super::{Recent, Sent, Wanted};
use crate::{Light, Result};

/// A long search saves its progress after this many transfers, or this long.
const SAVE_TRANSFERS: usize = 1 << 18;
const SAVE_PERIOD: Duration = Duration::from_secs(10);

/// A search of one account, and its cache for as long as that is in step with the disk.
pub(super) struct Scan<'a> {
    pub light: &'a Light,
    pub sender: AccountId,
    pub wanted: &'a Wanted,
    pub cache: Option<Cache>,
    /// If it is there, it gets the account's own orders that are read.
    pub read_orders: Option<Recent>,
}

impl Scan<'_> {
    /// The wanted orders from `since` through `to`. With a cache, `since` is genesis.
    pub async fn statement(&mut self, since: Height, to: Height) -> Result<Vec<Sent>> {
        if let Some((range, mut found)) = self.cached() {
            let is_of_this_history = match range.through < to {
                true => self.read(range.through.next(), to, Some(range), &mut found).await?,
                false => self.had_hash(range).await?,
            };
            if is_of_this_history {
                return Ok(found);
            }
            self.cache.iter_mut().for_each(Cache::clear);
        }
        let mut found = Vec::new();
        self.read(since, to, None, &mut found).await?;
        Ok(found)
    }

    /// The cache's range, if it starts at genesis.
    pub fn range(&self) -> Option<Range> {
        self.cache.as_ref()?.range().filter(Range::is_from_genesis)
    }

    /// [`Self::range`], and the wanted orders in it.
    pub fn cached(&mut self) -> Option<(Range, Vec<Sent>)> {
        let (range, cache) = (self.range()?, self.cache.as_mut()?);
        let found = match self.wanted.expired_by {
            Some(_) => cache.orders().filter_ok(|sent| self.wanted.has(sent)).collect(),
            None => cache.find(&self.wanted.sorted),
        };
        let error = match found {
            Ok(found) => return Some((range, found)),
            Err(error) => error,
        };
        self.light.warn_of_record(cache.dir(), &error);
        match error.kind() {
            ErrorKind::InvalidData => cache.clear(),
            _ => self.cache = None,
        }
        None
    }

    /// As [`Cache::extend`]. If that fails, the next search only takes longer.
    pub fn save(&mut self, range: Range, sent: Vec<Sent>, sent_hash: Option<Hash>) {
        let Some(cache) = self.cache.take() else { return };
        let dir = cache.dir().to_owned();
        match cache.extend(range, sent, sent_hash) {
            Ok(cache) => self.cache = cache,
            Err(error) => self.light.warn_of_record(&dir, &error),
        }
    }

    /// Whether the account had the running hash of `range`.
    async fn had_hash(&self, Range { through, entries_hash, .. }: Range) -> Result<bool> {
        let (light, sender) = (self.light, self.sender);
        match light.statement_page(sender, through, through).await {
            Err(error) if error.is_pruned() => {}
            page => return page.map(|page| page.closing_hash == entries_hash),
        }
        // That page starts with the account's last entry. Its present state needs only later ones.
        let (account, height) = light.account(sender).await?;
        if height == through {
            return Ok(account.posting.entries_hash == entries_hash);
        }
        let after = light.statement_page_after(Some(entries_hash), sender, through.next(), height);
        Ok(after.await?.opening_hash == entries_hash)
    }

    /// Reads the statement from `from` through `to`. Returns false if it does not continue `before`.
    async fn read(
        &mut self,
        mut from: Height,
        to: Height,
        mut before: Option<Range>,
        found: &mut Vec<Sent>,
    ) -> Result<bool> {
        let (mut unsaved, mut saved_at) = (Vec::new(), Instant::now());
        while from <= to {
            let known = before.map(|before| before.entries_hash);
            let page = self.light.statement_page_after(known, self.sender, from, to).await?;
            if known.is_some_and(|known| known != page.opening_hash) {
                return Ok(false);
            }
            let sent = page.entries.iter().filter_map(Sent::of);
            found.extend(sent.clone().filter(|sent| self.wanted.has(sent)));
            self.read_orders.iter_mut().for_each(|orders| orders.extend(&page.entries));
            let range = Range {
                from: before.map_or(from, |before| before.from),
                through: page.through,
                entries_hash: page.closing_hash,
            };
            (from, before) = (page.through.next(), Some(range));
            if self.cache.is_none() {
                continue;
            }
            unsaved.extend(sent);
            if from > to || unsaved.len() >= SAVE_TRANSFERS || saved_at.elapsed() > SAVE_PERIOD {
                self.save(range, std::mem::take(&mut unsaved), None);
                saved_at = Instant::now();
            }
        }
        Ok(true)
    }
}
