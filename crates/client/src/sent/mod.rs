//! Searching what an account has sent for some references. The statement is the truth, and a cache
//! saves reading it again (journal/paying-once.md).

mod cache;
mod lacking;
mod matching;
mod recent;
mod run;
mod signed;

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_api::ErrorCode;
use keyturn_chain::{AccountId, Entry, Height, Outcome, Receipt, Reference, Role, TransferId};
use keyturn_crypto::{Hash, Rule};
use tokio::time::{Instant, sleep};

use self::cache::{Cache, Range};
pub(crate) use self::recent::Recent;
pub use self::signed::{Attempt, Signed};
use crate::{Error, Light, Notice, Result};

/// A long search saves its progress after this many transfers, or this long.
const SAVE_TRANSFERS: usize = 1 << 18;
const SAVE_PERIOD: Duration = Duration::from_secs(10);

/// Where to look for earlier attempts at a payment.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Search {
    /// A height at or before the first attempt. 0 is always safe.
    pub since: Height,
    /// A directory that keeps the account's own orders. If it is missing, damaged or old, the search
    /// is slower. With it, a search starts where that record does, or else at 0, whatever `since`
    /// is. Only before protocol version 4 does it skip pruned blocks below `since`.
    pub cache: Option<PathBuf>,
    /// A wallet's directory of [`Signed`] references. The search starts early enough for each attempt
    /// that is recorded there, whatever `since` is, and a payment is recorded before it is sent.
    pub signed: Option<PathBuf>,
    /// What a long order follows, below `since`. The search then needs no block from before that.
    pub after: Option<Point>,
}

impl Search {
    /// A search of the statement alone.
    pub fn since(since: Height) -> Self {
        Self { since, cache: None, signed: None, after: None }
    }
}

/// A committed transfer, proved by its receipt or by the statement.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Record {
    pub id: TransferId,
    pub height: Height,
    pub outcome: Outcome,
}

impl Record {
    pub(crate) fn of(receipt: &Receipt) -> Self {
        let (id, height) = (receipt.transfer.order.id(), receipt.header.height);
        Self { id, height, outcome: receipt.outcome }
    }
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

/// The hash that an account's sent record may have had after the block at `height`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Point {
    pub height: Height,
    pub hash: Hash,
}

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

    /// A search for a sender whose wallet is elsewhere. This machine keeps the record of its orders.
    pub fn search_of(&self, sender: AccountId, since: Height) -> Search {
        let has_records = self.version().has(Rule::SentRecords);
        Search { cache: self.sent_dir(sender).filter(|_| has_records), ..Search::since(since) }
    }

    /// All that `sender` sent under the `wanted` references, at least up to the height `to`, in order.
    pub(crate) async fn search(
        &self,
        sender: AccountId,
        wanted: &Wanted,
        search: &Search,
        to: Height,
    ) -> Result<Vec<Sent>> {
        let scan = async |since| {
            let mut found = self.scan(sender, wanted, search, since, to).await?;
            found.sort_by_key(|sent| (sent.record.height, sent.record.id));
            found.dedup();
            Ok::<_, Error>(found)
        };
        // Another copy of the wallet may have paid before any `since`, and only the chain knows.
        let recorded = |dir| Cache::open(dir, self.network(), sender).range().map(|it| it.from);
        let start = search.cache.as_deref().map(|dir| recorded(dir).unwrap_or_default());
        let start = start.map_or(search.since, |start| start.min(search.since));
        let may_skip = start < search.since && !self.version().has(Rule::SentRecords);
        let (found, since) = match scan(start).await {
            Err(error) if may_skip && is_pruned(&error) => {
                (scan(search.since).await?, search.since)
            }
            found => (found?, start),
        };
        let may_miss = since > Height::GENESIS;
        let Some(dir) = search.signed.as_ref().filter(|_| may_miss) else { return Ok(found) };
        let known: HashSet<_> = found.iter().map(|sent| sent.reference).collect();
        let open = wanted.0.iter().map(|it| it.0).filter(|reference| !known.contains(reference));
        let missed = Signed::new(dir, self.network()).missed(open, since)?;
        let Some(Attempt { reference, after }) = missed else { return Ok(found) };
        scan(after.next()).await.map_err(|error| {
            if is_pruned(&error) { Error::SignedBefore { reference, after } } else { error }
        })
    }

    /// Also gives `cache` back, if it is still true and in step with the disk.
    async fn scan_statement(
        &self,
        sender: AccountId,
        wanted: &Wanted,
        cache: Option<Cache>,
        since: Height,
        to: Height,
    ) -> Result<(Vec<Sent>, Option<Cache>)> {
        let mut scan = Scan { light: self, sender, wanted, to, cache, found: Vec::new() };
        let cached = scan.go_on_from_cache(since).await?;
        if cached == Cached::Useless {
            scan.found.clear();
            scan.cache.iter_mut().for_each(Cache::clear);
        }
        if cached != Cached::Whole {
            scan.read(since, None).await?;
        }
        Ok((scan.found, scan.cache))
    }

    /// Records in the wallet's directory `dir` that `references` are about to be signed.
    pub(crate) fn note_signing(
        &self,
        dir: &Path,
        references: impl IntoIterator<Item = Reference>,
        after: Height,
    ) -> Result<()> {
        if !Signed::new(dir, self.network()).add(references, after)? {
            let cost = "so the wallet keeps no record of these payments";
            self.notify(Notice::Warning(format!("{} is read-only, {cost}", dir.display())));
        }
        Ok(())
    }
}

fn is_pruned(error: &Error) -> bool {
    error.api_code() == Some(ErrorCode::Pruned)
}

/// What a cache, and the statement after it, give of a search.
#[derive(PartialEq)]
enum Cached {
    Whole,
    /// It starts too late, or ends before the blocks that nodes still hold. Its transfers are true.
    Part,
    /// It is missing, damaged or of another history.
    Useless,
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
    async fn go_on_from_cache(&mut self, since: Height) -> Result<Cached> {
        let read = |cache: &Cache| cache.range().zip(cache.find(&self.wanted.0).ok());
        let Some((range, found)) = self.cache.as_ref().and_then(read) else {
            return Ok(Cached::Useless);
        };
        self.found = found;
        let is_whole = if range.through < self.to {
            self.read(range.through.next(), Some(range)).await
        } else if range.through <= self.light.height()
            || range.through <= self.light.tip().await?.height
        {
            self.is_of_this_history(range).await
        } else {
            Ok(false)
        };
        match is_whole {
            Ok(true) if range.from <= since => Ok(Cached::Whole),
            Ok(true) => Ok(Cached::Part),
            Ok(false) => Ok(Cached::Useless),
            Err(error) if is_pruned(&error) && range.through < since => Ok(Cached::Part),
            Err(error) => Err(error),
        }
    }

    /// Whether the account had the running hash of `range`, which ends at a committed height.
    async fn is_of_this_history(&self, Range { through, entries_hash, .. }: Range) -> Result<bool> {
        let (light, sender) = (self.light, self.sender);
        match light.statement_page(sender, through, through).await {
            Err(error) if is_pruned(&error) => {}
            page => return page.map(|page| page.closing_hash == entries_hash),
        }
        // That page starts with the account's last entry. Its present state needs only later ones.
        let (account, height) = light.account(sender).await?;
        if height <= through {
            return Ok(account.posting.entries_hash == entries_hash);
        }
        let after = light.statement_page_after(Some(entries_hash), sender, through.next(), height);
        Ok(after.await?.opening_hash == entries_hash)
    }

    /// Reads the statement from `from` on. Returns false if it does not continue `before`.
    async fn read(&mut self, mut from: Height, mut before: Option<Range>) -> Result<bool> {
        let (mut unsaved, mut saved_at) = (Vec::new(), Instant::now());
        while from <= self.to {
            let known = before.map(|before| before.entries_hash);
            let page = self.light.statement_page_after(known, self.sender, from, self.to).await?;
            if known.is_some_and(|known| known != page.opening_hash) {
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
