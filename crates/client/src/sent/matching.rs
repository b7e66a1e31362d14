//! Searching by the account's sent record, from protocol version 4. A wallet that knows every order
//! which leads to the proved hash reads no statement, so strangers' payments cost it nothing.

use std::path::Path;

use keyturn_chain::{Account, AccountId, Height};
use keyturn_crypto::{Hash, Rule};

use super::cache::{Cache, Range};
use super::recent::Recent;
use super::{Search, Sent, Wanted};
use crate::{Light, Result};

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
        let mut cache = dir.map(|dir| Cache::open(dir, self.network(), sender));
        let read_through = cache.as_ref().and_then(Cache::range).map_or(since, |it| it.through);
        let Some((account, height)) = self.proof_for(sender, read_through, to).await? else {
            return Ok(self.scan_statement(sender, wanted, cache, since, to).await?.0);
        };
        let (last, proof) = (account.sent().height, Proof { account, height });
        let recent = dir.map_or_else(Recent::empty, Recent::read);
        let known = cache.as_ref().and_then(|it| it.range().zip(it.find(&wanted.0).ok()));
        let (range, found) = known.unzip();
        let mut found = found.unwrap_or_default();

        let continued = range.filter(|it| it.from <= since).and_then(|it| proof.after(it, &recent));
        let (from, new) = if let Some(continued) = continued {
            continued
        } else if let Some(all) = proof.orders_after((Height::GENESIS, Hash::default()), &recent) {
            found.clear();
            cache.iter_mut().for_each(Cache::clear);
            (Height::GENESIS, all)
        } else if Height::GENESIS < last && last < since {
            return Ok(found);
        } else {
            // Later entries are strangers'. With no order under version 4, any may be its own.
            let end = if last == Height::GENESIS { height } else { last };
            let end = end.max(range.map_or(end, |range| range.through.min(height)));
            (found, cache) = self.scan_statement(sender, wanted, cache, since, end).await?;
            let read = cache.as_ref().and_then(Cache::range).filter(|it| it.through == end);
            let Some(read) = read else { return Ok(found) };
            (read.from, Vec::new())
        };
        found.extend(new.iter().filter(|sent| wanted.places(sent.reference).next().is_some()));
        if let Some((cache, dir)) = cache.zip(dir) {
            proof.save(cache, dir, from, new);
        }
        Ok(found)
    }

    /// The account, proved at `to` or later. `None` before version 4, or if the statement after
    /// `read_through` is so short that it is likely to cost less than a certificate.
    async fn proof_for(
        &self,
        sender: AccountId,
        read_through: Height,
        to: Height,
    ) -> Result<Option<(Account, Height)>> {
        if !self.version().has(Rule::SentRecords) {
            return Ok(None);
        }
        let is_late_enough = |(_, height): &(Account, Height)| *height >= to;
        let at_hand = self.last_account(sender).filter(is_late_enough);
        if at_hand.is_some() || to.since(read_through) <= self.genesis().window_blocks {
            return Ok(at_hand);
        }
        match self.account(sender).await {
            Ok(proved) => Ok(Some(proved).filter(is_late_enough)),
            Err(error) if error.is_conflict() => Err(error),
            // The statement gives the same answer, or names the cause.
            Err(_) => Ok(None),
        }
    }
}

/// An account as the block at `height` left it.
struct Proof {
    account: Account,
    height: Height,
}

impl Proof {
    /// If `recent` has all the orders that a cache of `range` lacks: where that starts, and those.
    fn after(&self, range: Range, recent: &Recent) -> Option<(Height, Vec<Sent>)> {
        // The running hash of entries leads on only if it is where the sent record starts.
        let points = [(recent.height, recent.hash), (range.through, range.entries_hash)];
        let mut within = points.into_iter().filter(|(height, _)| *height <= range.through);
        let orders = within.find_map(|point| self.orders_after(point, recent))?;
        (range.through <= self.height).then_some((range.from, orders))
    }

    fn orders_after(&self, point: (Height, Hash), recent: &Recent) -> Option<Vec<Sent>> {
        recent.leading_to(self.account.sent().hash, point)
    }

    /// Notes that `cache`, with `new`, has all the account's orders from the height `from` on. If it
    /// cannot be written, the next search takes longer.
    fn save(&self, mut cache: Cache, dir: &Path, from: Height, new: Vec<Sent>) {
        let Self { account, height } = self;
        let range = Range { from, through: *height, entries_hash: account.posting.entries_hash };
        if cache.extend(range, new) == Ok(true) {
            Recent::restart(dir, *height, account.sent().hash);
        }
    }
}
