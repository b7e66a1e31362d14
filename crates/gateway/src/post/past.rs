//! Finds what an id names, and the message whose hold an entry ends.

use std::ops::RangeInclusive;
use std::sync::Arc;

use keyturn_chain::{
    AccountId, Action, End, Entry, Height, Hold, Life, Order, Outcome, Reference, Role, Verdict,
};
use keyturn_client::{Cursor, Error};
use parking_lot::Mutex;

use super::{Block, MessageId, Post, ROLES, Recent, commitment, pledge};

/// A search for a hold reads this many blocks first, and then more at a time.
const FIRST_SPAN: u64 = 32;
const MOST_SPAN: u64 = 4096;

/// The account's entries of one block.
#[derive(Clone)]
pub(super) enum Entries {
    All(Arc<[Entry]>),
    /// The messages that one node has shown. A node gives no statement of the account's first block after
    /// those that it has pruned, which for a quiet bank can be the newest.
    Shown(Arc<[Entry]>),
}

pub(super) fn note_holds(holds: &Mutex<Recent<(AccountId, Reference), Entry>>, entries: &[Entry]) {
    let mut holds = holds.lock();
    for entry in entries.iter().filter(|it| is_lasting_hold(it)) {
        holds.insert((entry.counterparty, entry.reference), entry.clone());
    }
}

fn is_lasting_hold(entry: &Entry) -> bool {
    (entry.role, entry.outcome) == (Role::Creditor, Outcome::Held)
        && entry.details.created.is_none()
}

fn is_ended_by(hold: &Entry, end: &Entry) -> bool {
    let pledged = |it: &Entry| (it.counterparty, it.reference, it.amount, it.details.clone());
    is_lasting_hold(hold)
        && pledged(hold) == pledged(end)
        && (hold.height, hold.position) < (end.height, end.position)
}

impl Post {
    /// The next page after `cursor`, and the cursor after that. `None` if it is past the verified `tip`.
    pub async fn page(
        &self,
        cursor: Cursor,
        tip: Height,
    ) -> Result<Option<(Vec<Arc<Block>>, Cursor)>, Error> {
        let _turn = self.reads.acquire().await;
        let page = Box::pin(self.light.entries_after(cursor, tip, ROLES)).await?;
        let page = page.map(|page| (page.cursor, Block::all_of(page)));
        page.iter().flat_map(|it| &it.1).for_each(|it| note_holds(&self.holds, &it.entries));
        Ok(page.map(|(end, blocks)| (blocks, end)))
    }

    pub(super) fn remember(&self, block: &Block) {
        let mut blocks = self.blocks.lock();
        if blocks.get_or_default(block.before.next).set(Entries::All(block.entries.clone())).is_ok()
        {
            blocks.weigh(block.entries.len());
        }
    }

    /// Those of the committed block at `height`.
    pub(super) async fn entries_at(&self, height: Height) -> Result<Entries, Error> {
        if let Some(entries) = self.feed.peek(|it| Some(it.at(height)?.entries.clone())) {
            return Ok(Entries::All(entries));
        }
        let read = async || {
            let entries = match self.page(self.light.cursor(self.account, height), height).await {
                Err(error) if error.is_pruned() => {
                    Entries::Shown(self.shown(height, |_| true).await?.into())
                }
                page => {
                    let block = page?.and_then(|(mut blocks, _)| blocks.pop());
                    Entries::All(block.map_or_else(Arc::default, |it| it.entries.clone()))
                }
            };
            let (Entries::All(all) | Entries::Shown(all)) = &entries;
            self.blocks.lock().weigh(all.len());
            Ok(entries)
        };
        let cell = self.blocks.lock().get_or_default(height);
        cell.get_or_try_init(read).await.cloned()
    }

    async fn shown(
        &self,
        height: Height,
        is_wanted: impl Fn(&Entry) -> bool,
    ) -> Result<Vec<Entry>, Error> {
        let _turn = self.reads.acquire().await;
        Box::pin(self.light.received_at(self.account, height, is_wanted)).await
    }

    /// `None` if the statement proves that the block at `height` has no entry that `is_wanted`.
    async fn entry_at(
        &self,
        height: Height,
        is_wanted: impl Fn(&Entry) -> bool,
    ) -> Result<Option<Entry>, Error> {
        let find = |entries: &[Entry]| entries.iter().find(|it| is_wanted(it)).cloned();
        Ok(match self.entries_at(height).await? {
            Entries::All(entries) => find(&entries),
            Entries::Shown(entries) if let Some(entry) = find(&entries) => Some(entry),
            Entries::Shown(_) => find(&self.shown(height, &is_wanted).await?),
        })
    }

    /// The entry that the inbox lists as `id`. `None` if the statement proves that there is none.
    pub async fn find(&self, id: MessageId) -> Result<Option<Entry>, Error> {
        self.entry_at(id.height(), |it| it.position == id.position() && it.role != Role::Debtor)
            .await
    }

    /// The entry of the credit transfer that `entry` ends, if it ends one. None is below the height `since`.
    pub async fn transfer_ended_by(
        &self,
        entry: &Entry,
        since: Height,
    ) -> Result<Option<Entry>, Error> {
        // A hold with a message and a memo has a problem, so it ends unpaid.
        let may_be_end = match entry.role {
            Role::Creditor => entry.outcome != Outcome::Held && entry.details.created.is_none(),
            Role::Receiver => entry.details.is_none() && commitment(entry).is_none(),
            _ => false,
        };
        if !may_be_end || entry.height < since {
            return Ok(None);
        }
        let known = self.holds.lock().get(&(entry.counterparty, entry.reference));
        let hold = match (known.filter(|it| is_ended_by(it, entry)), entry.outcome) {
            (Some(hold), _) => Some(hold),
            (None, Outcome::Expired) => self.expired_hold(entry, since).await?,
            (None, Outcome::Settled) if !self.is_own_acceptance(entry).await? => None,
            (None, _) => self.hold_before(entry, since).await?,
        };
        Ok(hold.filter(|it| commitment(it).is_some()))
    }

    /// An expiry's id tells when a credit transfer began. So no sender can cause a long search.
    async fn expired_hold(&self, end: &Entry, since: Height) -> Result<Option<Entry>, Error> {
        let life = Hold::max_blocks(self.light.genesis().window_blocks);
        let heights = [life, 2 * life].map(|it| end.transfer.last_valid().back(it));
        for height in heights.into_iter().filter(|it| (since..=end.height).contains(it)) {
            if let Some(hold) = self.entry_at(height, |it| is_ended_by(it, end)).await? {
                return Ok(Some(hold));
            }
        }
        Ok(None)
    }

    /// Only its receiver can accept a credit transfer. The id tells that of all usual orders.
    async fn is_own_acceptance(&self, entry: &Entry) -> Result<bool, Error> {
        let (id, receiver, amount) = (entry.transfer, self.account, entry.amount);
        let pay = Action::Pay { receiver, amount };
        let short = Order::new(entry.counterparty, entry.reference, id.last_valid(), pay);
        if id == short.id() || id == (Order { life: Life::Long, ..short }).id() {
            return Ok(false);
        }
        let end = End { pledge: pledge(receiver, entry), verdict: Verdict::Accept };
        if id == end.order(id.last_valid()).id() {
            return Ok(true);
        }
        let record = keyturn_client::Record { id, height: entry.height, outcome: entry.outcome };
        let order = Box::pin(self.light.receipt_of(&record)).await?.transfer.order;
        Ok(order.sender == receiver && order.pledge(0).is_some())
    }

    async fn hold_before(&self, end: &Entry, since: Height) -> Result<Option<Entry>, Error> {
        let floor =
            since.max(end.height.back(Hold::max_blocks(self.light.genesis().window_blocks)));
        self.newest(floor..=end.height, |it| is_ended_by(it, end)).await
    }

    /// The last entry among committed `heights` that `is_wanted`. It reads the statement backwards.
    pub async fn newest(
        &self,
        heights: RangeInclusive<Height>,
        is_wanted: impl Fn(&Entry) -> bool,
    ) -> Result<Option<Entry>, Error> {
        let (floor, top) = heights.into_inner();
        let (mut above, mut span, mut most) = (top.next(), FIRST_SPAN, MOST_SPAN);
        while above > floor {
            let from = floor.max(above.back(span));
            match self.last_between(from, above.back(1), &is_wanted).await {
                Ok(None) => (above, span) = (from, most.min(2 * span)),
                // It may lie just above the blocks that are pruned.
                Err(error) if error.is_pruned() && span > 1 => (span, most) = (span / 2, span / 2),
                Err(error) if error.is_pruned() => {
                    return self.entry_at(from, is_wanted).await?.ok_or(error).map(Some);
                }
                found => return found,
            }
        }
        Ok(None)
    }

    async fn last_between(
        &self,
        from: Height,
        to: Height,
        is_wanted: impl Fn(&Entry) -> bool,
    ) -> Result<Option<Entry>, Error> {
        let (mut cursor, mut found) = (self.light.cursor(self.account, from), None);
        while let Some((blocks, next)) = self.page(cursor, to).await? {
            let mut entries = blocks.iter().flat_map(|it| &*it.entries);
            found = entries.rfind(|it| is_wanted(it)).cloned().or(found);
            cursor = next;
        }
        Ok(found)
    }
}
