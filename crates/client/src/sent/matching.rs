//! Searching by the account's sent record, from protocol version 4. A wallet that knows every order
//! which leads to the proved hash reads no statement, so strangers' payments cost it nothing.

use std::path::Path;

use keyturn_chain::{Account, AccountId, Height, Receipt};
use keyturn_crypto::{Hash, Rule};
use keyturn_files::FileError;

use super::cache::{Cache, Range};
use super::recent::Recent;
use super::{Point, Search, Sent, Wanted};
use crate::{Error, Light, Result, Wallet};

/// Where the sent record of an account starts that had no entry before protocol version 4.
const ORIGIN: Point = Point { height: Height::GENESIS, hash: Hash([0; 32]) };

/// An account as the block at `height` left it, and what a wallet has of its orders.
struct Matching<'a> {
    light: &'a Light,
    account: Account,
    height: Height,
    dir: Option<&'a Path>,
    cache: Option<Cache>,
    /// As [`Search::after`].
    after: Option<Point>,
}

impl Light {
    /// All that `sender` sent under the `wanted` references from `since` on, at least through `to`.
    pub(super) async fn scan(
        &self,
        sender: AccountId,
        wanted: &Wanted,
        search: &Search,
        since: Height,
        to: Height,
    ) -> Result<Vec<Sent>> {
        let dir = search.cache.as_deref();
        let cache = dir.map(|dir| Cache::open(dir, self.network(), sender));
        let range = cache.as_ref().and_then(Cache::range).filter(|it| it.from <= since);
        let gap = to.since(range.map_or(since, |it| it.through));
        // A statement that ends with the wallet's last payment needs no new certificate. With no
        // proved hash yet, it would carry the cache past the start of the sent record.
        let is_cheap =
            || gap <= self.genesis().window_blocks && dir.is_some_and(|it| Recent::ends_at(it, to));
        let Some((account, height)) = self.proof_for(sender, to, is_cheap).await? else {
            return Ok(self.scan_statement(sender, wanted, cache, since, to).await?.0);
        };
        Matching { light: self, account, height, dir, cache, after: search.after }
            .search(wanted, since)
            .await
    }

    /// The account, proved at `to` or later. `None` before version 4, or if the statement `is_cheap`.
    async fn proof_for(
        &self,
        sender: AccountId,
        to: Height,
        is_cheap: impl FnOnce() -> bool,
    ) -> Result<Option<(Account, Height)>> {
        if !self.version().has(Rule::SentRecords) {
            return Ok(None);
        }
        let is_late_enough = |(_, height): &(Account, Height)| *height >= to;
        let at_hand = self.last_account(sender).filter(is_late_enough);
        if at_hand.is_some() || is_cheap() {
            return Ok(at_hand);
        }
        match self.account(sender).await {
            Ok(proved) => Ok(Some(proved).filter(is_late_enough)),
            Err(error) if error.is_conflict() => Err(error),
            // The statement gives the same answer, or names the cause.
            Err(_) => Ok(None),
        }
    }

    /// Keeps the `new` orders of `sender` in the wallet's cache `dir`, or else on this machine, since
    /// nodes may have pruned them by the next search.
    pub(crate) async fn note_sent(&self, sender: AccountId, dir: Option<&Path>, new: Recent) {
        if !self.version().has(Rule::SentRecords) {
            return;
        }
        let Some(dir) = dir else {
            self.sent_dir(sender).map(|dir| new.add_to(&dir));
            return;
        };
        if new.add_to(dir)
            && let Ok(mut matching) = Matching::at_tip(self, sender, dir).await
        {
            let since = matching.range().map_or(Height::GENESIS, |it| it.from);
            matching.find(&Wanted::new([].into_iter()), since).await;
        }
    }
}

impl Wallet {
    /// Starts its record of the account's orders anew, at the height that it returns. A search from
    /// there on then needs no earlier block, so **an earlier payment can be made again**. It is for
    /// a wallet whose earlier orders no node has any more.
    pub async fn forget_orders(&self, light: &Light) -> Result<Height> {
        let dir = &self.cache_dir();
        let mut matching = Matching::at_tip(light, self.id, dir).await?;
        let from = matching.height.next();
        let unwritable = || Error::File(FileError::at(dir)("cannot write it; try again"));
        matching.save(from, Vec::new()).then_some(from).ok_or_else(unwritable)
    }

    /// Adds to that record an order which the program has signed and sent by itself.
    pub async fn note_receipt(&self, light: &Light, receipt: &Receipt) {
        let mut recent = Recent::empty();
        recent.push(receipt);
        light.note_sent(self.id, Some(&self.cache_dir()), recent).await;
    }
}

impl<'a> Matching<'a> {
    async fn at_tip(light: &'a Light, sender: AccountId, dir: &'a Path) -> Result<Self> {
        let cache = Some(Cache::open(dir, light.network(), sender));
        let (account, height) = light.account(sender).await?;
        Ok(Self { light, account, height, dir: Some(dir), cache, after: None })
    }

    async fn search(mut self, wanted: &Wanted, since: Height) -> Result<Vec<Sent>> {
        if let Some(found) = self.find(wanted, since).await {
            return Ok(found);
        }
        let last = self.account.sent().height;
        if Height::GENESIS < last && last < since {
            return Ok(self.cached(wanted).map(|(_, found)| found).unwrap_or_default());
        }
        // Only the statement has what came before version 4. The sent record goes on from its end.
        if self.cache.is_some()
            && let Some(end) = self.light.said_end_of_version_3(&self.account, self.height).await
            && since.max(Height(1)) <= end
            && self.range().is_none_or(|it| it.from > since || it.through < end)
        {
            self.read_statement(wanted, since, end).await?;
            if let Some(found) = self.find(wanted, since).await {
                return Ok(found);
            }
        }
        // Later entries are strangers'. With no order under version 4, any may be its own.
        let end = if last == Height::GENESIS { self.height } else { last };
        let end = end.max(self.range().map_or(end, |it| it.through.min(self.height)));
        let found = self.read_statement(wanted, since, end).await?;
        if let Some(read) = self.range().filter(|it| it.through == end) {
            self.save(read.from, Vec::new());
        }
        Ok(found)
    }

    async fn read_statement(
        &mut self,
        wanted: &Wanted,
        since: Height,
        end: Height,
    ) -> Result<Vec<Sent>> {
        let (sender, cache) = (self.account.posting.account, self.cache.take());
        let found;
        (found, self.cache) = self.light.scan_statement(sender, wanted, cache, since, end).await?;
        Ok(found)
    }

    fn range(&self) -> Option<Range> {
        self.cache.as_ref().and_then(Cache::range)
    }

    fn cached(&self, wanted: &Wanted) -> Option<(Range, Vec<Sent>)> {
        self.range().zip(self.cache.as_ref()?.find(&wanted.0).ok())
    }

    /// The `wanted` orders from `since` on, if its own record and some further orders lead to the
    /// proved hash. The record then takes those in.
    async fn find(&mut self, wanted: &Wanted, since: Height) -> Option<Vec<Sent>> {
        let recent = self.dir.map_or_else(Recent::empty, Recent::read);
        let is_usable = |(it, _): &(Range, _)| it.from <= since && it.through <= self.height;
        let (range, found) = self.cached(wanted).filter(is_usable).unzip();
        let mut points = Vec::from_iter(self.after);
        if let Some(Range { through, entries_hash, .. }) = range {
            points.extend(Some(recent.point).filter(|it| *it != ORIGIN && it.height <= through));
            // The running hash of entries leads on only if it is where the sent record starts.
            points.push(Point { height: through, hash: entries_hash });
        }
        let has_hash = self.after.is_some() || points.contains(&recent.point);
        let (start, new) = match self.known_path(&points, recent) {
            Some(path) => path,
            None => {
                if !has_hash && since == Height::GENESIS {
                    points.push(ORIGIN);
                }
                self.light.fetch_path(&self.account, &points).await?
            }
        };
        let mut found = found.unwrap_or_default();
        if start == ORIGIN {
            found.clear();
            self.cache.iter_mut().for_each(Cache::clear);
        }
        found.extend(new.iter().filter(|sent| wanted.places(sent.reference).next().is_some()));
        let from = if start == ORIGIN { Some(Height::GENESIS) } else { range.map(|it| it.from) };
        if let Some(from) = from.filter(|_| Some(start) != self.after) {
            self.save(from, new);
        }
        Some(found)
    }

    /// As [`Light::fetch_path`], from the receipts that the wallet or this machine has had.
    fn known_path(&self, points: &[Point], recent: Recent) -> Option<(Point, Vec<Sent>)> {
        let path = |recent: &Recent| {
            let path =
                |&it: &Point| Some((it, it.path_to(self.account.sent().hash, recent.orders())?));
            points.iter().chain([&ORIGIN]).find_map(path)
        };
        path(&recent).or_else(|| {
            let elsewhere = Recent::read(&self.light.sent_dir(self.account.posting.account)?);
            path(&recent.joined(elsewhere))
        })
    }

    /// Notes that the cache, with `new`, has all the account's orders from the height `from` on, and
    /// says whether it could. If not, the next search takes longer.
    fn save(&mut self, from: Height, new: Vec<Sent>) -> bool {
        let Some((cache, dir)) = self.cache.as_mut().zip(self.dir) else { return false };
        let (height, entries_hash) = (self.height, self.account.posting.entries_hash);
        cache.extend(Range { from, through: height, entries_hash }, new) == Ok(true)
            && Recent::restart(dir, Point { height, hash: self.account.sent().hash })
    }
}
