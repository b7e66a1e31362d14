//! Searching by the account's sent record, from protocol version 4. A wallet that knows every order
//! which leads to the proved hash reads no statement, so strangers' payments cost it nothing.

use std::path::Path;

use keyturn_api::ErrorCode;
use keyturn_chain::{Account, AccountId, Height, Receipt};
use keyturn_crypto::Rule;

use super::cache::{Cache, Range};
use super::recent::{Recent, with_retries};
use super::statement::Scan;
use super::unanswered::{Unanswered, guess_path};
use super::{Extent, ORIGIN, Point, Sent, Wanted, place};
use crate::light::off_thread;
use crate::{Light, Node, Result, Wallet};

/// An account as the block at `height` left it, and what a wallet has of its orders.
struct Matching<'a> {
    scan: Scan<'a>,
    account: Account,
    height: Height,
    recent: Recent,
    /// As in [`Extent::Since`].
    since: Height,
    after: Option<Point>,
}

/// Whether receipts have got into a record.
#[derive(PartialEq, Eq)]
pub(crate) enum Kept {
    No,
    Yes,
    /// They have, and are by now so many that they belong in the cache.
    DueToMove,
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
        let (top, since, after) = match extent {
            Extent::Whole(top) => (top, Height::GENESIS, None),
            Extent::Since(since, after) => (None, since, after),
        };
        let open = |top| {
            self.open_record(top, sender).inspect_err(|error| self.warn_of_record(top, error)).ok()
        };
        let (cache, recent) = top.and_then(open).unzip();
        let (mut scan, recent) = (
            Scan { light: self, sender, wanted, cache, read_orders: None },
            recent.unwrap_or_default(),
        );
        let through = scan.range().map_or(since, |it| it.through);
        // A statement that ends with the wallet's last payment needs no new certificate. With no
        // proved hash yet, it would carry the cache past the start of the sent record.
        let is_cheap = to.since(through) <= self.genesis().window_blocks && recent.ends_at(to);
        let least = scan.range().map_or(to, |it| it.through.max(to));
        match self.proof_for(sender, least, is_cheap).await? {
            Some((account, height)) => {
                Matching { scan, account, height, recent, since, after }.search().await
            }
            None => {
                // The proved hash stays behind, so the orders that lead on from it must stay too.
                scan.read_orders = is_cheap.then(Recent::default);
                let found = scan.statement(since, to).await;
                top.zip(scan.read_orders).map(|(top, read)| self.keep_receipts(top, &read));
                found
            }
        }
    }

    /// The account, proved at `least` or later. `None` before version 4, or if the statement `is_cheap`.
    async fn proof_for(
        &self,
        sender: AccountId,
        least: Height,
        is_cheap: bool,
    ) -> Result<Option<(Account, Height)>> {
        if !self.version().has(Rule::SentRecords) {
            return Ok(None);
        }
        let is_late_enough = |(_, height): &(Account, Height)| *height >= least;
        let at_hand = self.last_account(sender).filter(is_late_enough);
        if at_hand.is_some() || is_cheap {
            return Ok(at_hand);
        }
        match self.account(sender).await {
            Ok(proved) => Ok(Some(proved).filter(is_late_enough)),
            Err(error) if error.is_conflict() || error.is_passing() => Err(error),
            // The statement gives the same answer, or names the cause.
            Err(_) => Ok(None),
        }
    }

    /// As [`Self::keep_receipts`], and moves the orders into the cache once they are many.
    /// Says whether they are kept.
    pub(crate) async fn note_sent(&self, sender: AccountId, top: &Path, new: &Recent) -> bool {
        let kept = self.keep_receipts(top, new);
        if kept == Kept::DueToMove {
            self.move_into_cache(sender, top).await;
        }
        kept != Kept::No
    }

    /// Keeps the `new` orders in the record in `top`, since nodes may have pruned them by the next
    /// search.
    pub(crate) fn keep_receipts(&self, top: &Path, new: &Recent) -> Kept {
        if !self.version().has(Rule::SentRecords) || new.orders().next().is_none() {
            return Kept::Yes;
        }
        let dir = with_retries(|| place::of_network(top, self.network()));
        match dir
            .and_then(|dir| new.add_to(&dir))
            .inspect_err(|error| self.warn_of_record(top, error))
        {
            Ok(true) => Kept::DueToMove,
            Ok(false) => Kept::Yes,
            Err(_) => Kept::No,
        }
    }

    /// If it fails, the orders stay where they are, and the next search moves them.
    async fn move_into_cache(&self, sender: AccountId, top: &Path) {
        let Ok((cache, recent)) = self.open_record(top, sender) else { return };
        let Ok((account, height)) = self.account(sender).await else { return };
        let wanted = &Wanted::new([].into_iter());
        let scan = Scan { light: self, sender, wanted, cache: Some(cache), read_orders: None };
        Matching { scan, account, height, recent, since: Height::GENESIS, after: None }
            .find()
            .await;
    }
}

impl Wallet {
    /// Adds to its record of the account's orders one that the program has signed and sent by itself.
    pub async fn note_receipt(&self, light: &Light, receipt: &Receipt) {
        if light.has_log_at(receipt.header.height) {
            return;
        }
        let mut recent = Recent::default();
        recent.push(receipt);
        light.note_sent(self.id, &self.cache_dir(), &recent).await;
    }
}

impl Matching<'_> {
    async fn search(mut self) -> Result<Vec<Sent>> {
        if let Some(found) = self.find().await {
            return Ok(found);
        }
        let (light, since, last) = (self.scan.light, self.since, self.account.sent().height);
        if Height::GENESIS < last && last < since {
            return Ok(Vec::new());
        }
        // Only the statement has what came before version 4. The sent record goes on from its end.
        // A lie about that end only costs time, since the rest of the statement is then read too.
        if self.scan.cache.is_some()
            && let Some((_, end)) =
                light.said_end_of_version_3(&self.account, self.height, &[]).await
            && Height::GENESIS < end
            && self.scan.range().is_none_or(|it| it.through < end)
        {
            self.scan.statement(since, end).await?;
            if let Some(found) = self.find().await {
                return Ok(found);
            }
        }
        // Later entries are strangers'. With no order under version 4, any may be its own.
        let end = if last == Height::GENESIS { self.height } else { last };
        let end = self.scan.range().map_or(end, |it| it.through.max(end));
        let found = self.scan.statement(since, end).await?;
        if self.scan.range().is_some_and(|it| it.through == end) {
            self.save(Vec::new());
        }
        Ok(found)
    }

    /// The wanted orders, if its own record and some further orders lead to the proved hash. The
    /// record then takes those in.
    async fn find(&mut self) -> Option<Vec<Sent>> {
        let (range, found) = self.scan.cached().unzip();
        let mut points = Vec::from_iter(self.after);
        if let Some(Range { through, entries_hash, .. }) = range {
            points
                .extend(Some(self.recent.point).filter(|it| *it != ORIGIN && it.height <= through));
            // The running hash of entries leads on only if it is where the sent record starts.
            points.push(Point { height: through, hash: entries_hash });
        }
        let has_hash = self.after.is_some() || points.contains(&self.recent.point);
        let (start, new) = match self.known_path(&points) {
            Some(path) => path,
            None => {
                if !has_hash && self.since == Height::GENESIS {
                    points.push(ORIGIN);
                }
                match self.fetch_path(&points).await {
                    Some(path) => path,
                    None => self.guess_path(&points).await?,
                }
            }
        };
        let mut found = found.unwrap_or_default();
        if start == ORIGIN {
            found.clear();
            self.scan.cache.iter_mut().for_each(Cache::clear);
        }
        found.extend(new.iter().filter(|sent| self.scan.wanted.has(sent)));
        self.save(new);
        Some(found)
    }

    /// As [`Light::fetch_path`]. It first asks only for what follows the wallet's own receipts, since
    /// nodes may have pruned those.
    async fn fetch_path(&self, points: &[Point]) -> Option<(Point, Vec<Sent>)> {
        let (light, account, start) = (self.scan.light, &self.account, *points.first()?);
        if let Some((end, mut own)) = start.beyond(self.recent.orders())
            && let Some((_, later)) = light.fetch_path(account, &[end]).await
        {
            own.extend(later);
            return Some((start, own));
        }
        light.fetch_path(account, points).await
    }

    /// As [`Self::known_path`], with the orders whose receipts never came. If other copies of the
    /// wallet have sent orders since, it takes those from the blocks that a node still has.
    async fn guess_path(&self, points: &[Point]) -> Option<(Point, Vec<Sent>)> {
        let (Scan { light, sender, cache, .. }, proved) = (&self.scan, self.account.sent().hash);
        let own = cache.as_ref()?.dir().to_owned();
        let dirs = Vec::from_iter(
            light.sent_dir(*sender).filter(|it| *it != own).into_iter().chain([own]),
        );
        let first = points.iter().map(|point| point.height).min()?;
        if dirs.iter().all(|dir| Unanswered::read(dir, first).is_empty()) {
            return None;
        }
        let guess = |known: Vec<Sent>| {
            let (dirs, points) = (dirs.clone(), points.to_vec());
            let guess = move |start: Point| {
                let unanswered =
                    Vec::from_iter(dirs.iter().flat_map(|it| Unanswered::read(it, start.height)));
                Some((start, guess_path(start, proved, known.clone(), &unanswered)?))
            };
            off_thread(move || points.into_iter().find_map(guess))
        };
        let receipts = self.recent.clone().joined(light.receipts_on_machine(*sender));
        if let Some(path) = guess(receipts.orders().collect()).await {
            return Some(path);
        }
        let with_list = async |node: Node| {
            let from = node.status().await?.earliest.bodies.max(first.next());
            let mut known = Vec::from_iter(receipts.orders().filter(|it| it.record.height < from));
            let listed = light.said_orders(&node, &self.account, from).await?;
            let lacks = || node.lacks(ErrorCode::Pruned, "it lacks some of the account's orders");
            if listed.is_empty() {
                return Err(lacks());
            }
            known.extend(listed);
            let (start, mut orders) = guess(known).await.ok_or_else(lacks)?;
            // The hash does not cover the heights that the node gave.
            let unproved = orders.iter_mut().filter(|it| it.record.height >= from);
            unproved.for_each(|it| it.record.height = Height::GENESIS);
            Ok((start, orders))
        };
        light.read_known(with_list).await.ok()
    }

    /// As [`Light::fetch_path`], from the receipts that the wallet or this machine has had.
    fn known_path(&self, points: &[Point]) -> Option<(Point, Vec<Sent>)> {
        let path = |recent: &Recent| {
            let path =
                |&it: &Point| Some((it, it.path_to(self.account.sent().hash, recent.orders())?));
            points.iter().chain([&ORIGIN]).find_map(path)
        };
        path(&self.recent).or_else(|| {
            let elsewhere = self.scan.light.receipts_on_machine(self.scan.sender);
            path(&self.recent.clone().joined(elsewhere))
        })
    }

    /// Notes that the cache, with `new`, has all the account's orders.
    fn save(&mut self, new: Vec<Sent>) {
        let (through, entries_hash) = (self.height, self.account.posting.entries_hash);
        let range = Range { from: Height::GENESIS, through, entries_hash };
        self.scan.save(range, new, Some(self.account.sent().hash));
        self.scan.cache.iter().for_each(|cache| Unanswered::forget(cache.dir(), through));
    }
}
