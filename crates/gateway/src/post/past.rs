//! Finds what an id names, and the message whose hold an entry ends.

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

pub(super) fn note_holds(holds: &Mutex<Recent<(AccountId, Reference), Entry>>, entries: &[Entry]) {
    let mut holds = holds.lock();
    for entry in entries.iter().filter(|it| is_lasting_hold(it)) {
        holds.insert((entry.counterparty, entry.reference), entry.clone());
    }
}

fn is_lasting_hold(entry: &Entry) -> bool {
    (entry.role, entry.outcome) == (Role::Creditor, Outcome::Held) && entry.details.is_none()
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
        if blocks.get_or_default(block.before.next).set(block.entries.clone()).is_ok() {
            blocks.weigh(block.entries.len());
        }
    }

    /// The account's entries of the committed block at `height`.
    pub async fn entries_at(&self, height: Height) -> Result<Arc<[Entry]>, Error> {
        if let Some(entries) = self.feed.peek(|it| Some(it.at(height)?.entries.clone())) {
            return Ok(entries);
        }
        let read = async || {
            let page = self.page(self.light.cursor(self.account, height), height).await?;
            let block = page.and_then(|(mut blocks, _)| blocks.pop());
            let entries = block.map_or_else(Arc::default, |it| it.entries.clone());
            self.blocks.lock().weigh(entries.len());
            Ok(entries)
        };
        let cell = self.blocks.lock().get_or_default(height);
        cell.get_or_try_init(read).await.cloned()
    }

    /// The entry that the inbox lists as `id`. `None` if the statement proves that there is none.
    pub async fn find(&self, id: MessageId) -> Result<Option<Entry>, Error> {
        let entries = self.entries_at(id.height()).await?;
        let from = entries.partition_point(|it| it.position < id.position());
        let mut here = entries[from..].iter().take_while(|it| it.position == id.position());
        Ok(here.find(|it| it.role != Role::Debtor).cloned())
    }

    /// The entry of the credit transfer that `entry` ends, if it ends one. None is below the height `since`.
    pub async fn transfer_ended_by(
        &self,
        entry: &Entry,
        since: Height,
    ) -> Result<Option<Entry>, Error> {
        let may_be_end = matches!(entry.role, Role::Receiver | Role::Creditor)
            && entry.outcome != Outcome::Held
            && entry.details.is_none()
            && commitment(entry).is_none();
        if !may_be_end || entry.height < since {
            return Ok(None);
        }
        let known = self.holds.lock().get(&(entry.counterparty, entry.reference));
        let hold = match (known, entry.outcome) {
            (Some(hold), _) => Some(hold),
            (None, Outcome::Expired) => self.expired_hold(entry, since).await?,
            (None, Outcome::Settled) if !self.is_own_acceptance(entry).await? => None,
            (None, _) => self.hold_before(entry, since).await?,
        };
        Ok(hold.filter(|it| commitment(it).is_some()))
    }

    fn hold_among(entries: &[Entry], end: &Entry) -> Option<Entry> {
        let is_ended =
            |it: &&Entry| (it.counterparty, it.reference) == (end.counterparty, end.reference);
        entries.iter().filter(is_ended).find(|it| is_lasting_hold(it)).cloned()
    }

    /// An expiry's id tells when a credit transfer began. So no sender can cause a long search.
    async fn expired_hold(&self, end: &Entry, since: Height) -> Result<Option<Entry>, Error> {
        let life = Hold::max_blocks(self.light.genesis().window_blocks);
        let heights = [life, 2 * life].map(|it| end.transfer.last_valid().back(it));
        for height in heights.into_iter().filter(|it| (since..=end.height).contains(it)) {
            if let Some(hold) = Self::hold_among(&self.entries_at(height).await?, end) {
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

    /// Reads the statement backwards.
    async fn hold_before(&self, end: &Entry, since: Height) -> Result<Option<Entry>, Error> {
        let floor =
            since.max(end.height.back(Hold::max_blocks(self.light.genesis().window_blocks)));
        let (mut above, mut span, mut most) = (end.height.next(), FIRST_SPAN, MOST_SPAN);
        while above > floor {
            let from = floor.max(above.back(span));
            match self.hold_between(end, from, above.back(1)).await {
                Ok(None) => (above, span) = (from, most.min(2 * span)),
                // The hold may lie just above the blocks that are pruned.
                Err(error) if error.is_pruned() && span > 1 => (span, most) = (span / 2, span / 2),
                found => return found,
            }
        }
        Ok(None)
    }

    async fn hold_between(
        &self,
        end: &Entry,
        from: Height,
        to: Height,
    ) -> Result<Option<Entry>, Error> {
        let (mut cursor, mut found) = (self.light.cursor(self.account, from), None);
        while let Some((blocks, next)) = self.page(cursor, to).await? {
            found =
                found.or_else(|| blocks.iter().find_map(|it| Self::hold_among(&it.entries, end)));
            cursor = next;
        }
        Ok(found)
    }
}
