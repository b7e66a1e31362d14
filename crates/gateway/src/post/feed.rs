//! The account's newest blocks, from one stream that all waiting requests share.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{AccountId, Annex, Entry, Height, Outcome, Pledge, ReasonCode, Role};
use keyturn_client::{Cursor, Incoming, Light, Result};
use keyturn_iso20022::HoldEnd;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep};

use super::{Block, KEPT_ENTRIES, ROLES, pledge};

/// It stops once nobody has waited for this long, since an account may also have many plain payments.
const IDLE: Duration = Duration::from_secs(60);
/// A stream that lacks a known block for this long, or for a block time, is raced by a read.
const LEAST_LAG: Duration = Duration::from_millis(300);
/// A quiet bank has no receipts that would show its stream to be stuck, so it asks a node this often.
const QUIET_PERIOD: Duration = Duration::from_secs(1);
const AFTER_FAILURE: Duration = Duration::from_millis(250);

pub struct Feed {
    account: AccountId,
    /// `None` while it does not run.
    window: watch::Sender<Option<Window>>,
    wanted: Notify,
    /// A block that is known to have an entry of the account.
    expected: watch::Sender<Height>,
}

/// All blocks with entries, from the height `from` up to the cursor `end`.
pub struct Window {
    from: Height,
    end: Cursor,
    blocks: VecDeque<Arc<Block>>,
    entries: usize,
    ends: HashMap<Name, HoldEnd>,
}

/// All of a lasting pledge with no memo.
type Name = (AccountId, keyturn_chain::Reference, AccountId, keyturn_chain::Amount);

fn name(pledge: &Pledge) -> Option<Name> {
    let Pledge { sender, reference, receiver, amount, ref details } = *pledge;
    details.is_none().then_some((sender, reference, receiver, amount))
}

/// How the hold has ended that `entry` is of.
pub(super) fn end_in(entry: &Entry) -> HoldEnd {
    let code = match entry.annex.as_deref() {
        Some(Annex::Declined(code)) => *code,
        _ => ReasonCode::NONE,
    };
    HoldEnd { outcome: entry.outcome, code }
}

impl Window {
    pub fn reaches_back_to(&self, height: Height) -> bool {
        self.from <= height
    }

    pub fn end_of(&self, pledge: &Pledge) -> Option<HoldEnd> {
        self.ends.get(&name(pledge)?).copied()
    }

    /// The blocks after `cursor`, and the cursor after those. `None` if it may lack some.
    pub fn after(&self, cursor: Cursor) -> Option<(Vec<Arc<Block>>, Cursor)> {
        let first = self.blocks.partition_point(|it| it.before.next < cursor.next);
        let end = if self.end.next >= cursor.next { self.end } else { cursor };
        self.reaches_back_to(cursor.next)
            .then(|| (self.blocks.range(first..).cloned().collect(), end))
    }

    /// Those of its blocks that lie above `height`.
    pub fn above(&self, height: Height) -> impl Iterator<Item = &Arc<Block>> {
        self.blocks.range(self.blocks.partition_point(|it| it.before.next <= height)..)
    }

    pub fn at(&self, height: Height) -> Option<&Block> {
        Some(&self.blocks[self.blocks.binary_search_by_key(&height, |it| it.before.next).ok()?])
    }

    /// A lasting reference has one order, so a payment that is no end meets no hold here.
    fn ends_in(account: AccountId, block: &Block) -> impl Iterator<Item = (Name, HoldEnd)> {
        block.entries.iter().filter_map(move |entry| {
            let pledge = match (entry.role, entry.outcome) {
                (Role::Told, _) | (_, Outcome::Held) => return None,
                (Role::Debtor, _) => {
                    Pledge { sender: account, ..pledge(entry.counterparty, entry) }
                }
                _ => pledge(account, entry),
            };
            Some((name(&pledge)?, end_in(entry)))
        })
    }

    fn extend(&mut self, blocks: Vec<Arc<Block>>, end: Cursor) {
        while self.entries > KEPT_ENTRIES
            && let Some(oldest) = self.blocks.pop_front()
        {
            Self::ends_in(end.account, &oldest).for_each(|(name, _)| _ = self.ends.remove(&name));
            self.from = oldest.before.next.next();
            self.entries -= oldest.entries.len();
        }
        for block in blocks {
            self.ends.extend(Self::ends_in(end.account, &block));
            self.entries += block.entries.len();
            self.blocks.push_back(block);
        }
        self.end = end;
    }
}

impl Feed {
    pub(super) fn new(account: AccountId) -> Self {
        let (window, wanted, expected) = Default::default();
        Self { account, window, wanted, expected }
    }

    /// It runs for as long as anyone holds the result.
    pub fn watch(&self) -> watch::Receiver<Option<Window>> {
        let watcher = self.window.subscribe();
        if watcher.borrow().is_none() {
            self.wanted.notify_one();
        }
        watcher
    }

    /// What it has now, if it runs.
    pub fn peek<T>(&self, look: impl FnOnce(&Window) -> Option<T>) -> Option<T> {
        self.window.borrow().as_ref().and_then(look)
    }

    /// The block at `height` has given the account an entry, so its page is due.
    pub fn expect(&self, height: Height) {
        self.expected
            .send_if_modified(|known| std::mem::replace(known, height.max(*known)) < height);
    }

    pub(super) async fn run(self: Arc<Self>, light: Light, on_block: impl Fn(&[Entry])) {
        loop {
            if self.window.is_closed() {
                self.wanted.notified().await;
            }
            if let Err(error) = self.follow(&light, &on_block).await {
                tracing::debug!(%error, "cannot follow the statement");
                sleep(AFTER_FAILURE).await;
            }
            self.window.send_replace(None);
        }
    }

    /// Returns once it is idle, or has to start anew.
    async fn follow(&self, light: &Light, on_block: &impl Fn(&[Entry])) -> Result<()> {
        let mut end = light.cursor_now(self.account).await?;
        let (blocks, ends) = Default::default();
        self.window.send_replace(Some(Window { from: end.next, end, blocks, entries: 0, ends }));
        let follow = |cursor| light.follow_entries(cursor, ROLES).caught_up();
        let (mut stream, mut used) = (follow(end), Instant::now());
        while used.elapsed() < IDLE {
            let page = tokio::select! {
                page = stream.next() => page,
                page = self.overdue(light, end) => {
                    stream = follow(page.cursor);
                    Ok(page)
                }
            };
            if !self.window.is_closed() {
                used = Instant::now();
            }
            match page {
                Err(error) if error.is_pruned() => return Err(error),
                Err(_) => sleep(AFTER_FAILURE).await,
                Ok(page) => {
                    end = page.cursor;
                    let blocks = Block::all_of(page);
                    blocks.iter().for_each(|it| on_block(&it.entries));
                    self.window.send_modify(|it| it.as_mut().expect("it runs").extend(blocks, end));
                }
            }
        }
        Ok(())
    }

    /// The page after `cursor`, from any node, once the stream's node should have sent it.
    async fn overdue(&self, light: &Light, cursor: Cursor) -> Incoming {
        let mut expected = self.expected.subscribe();
        loop {
            let is_hearsay = tokio::select! {
                _ = expected.wait_for(|it| *it >= cursor.next) => false,
                () = light.await_word_of_entries(cursor, QUIET_PERIOD) => true,
            };
            sleep(light.block_time().max(LEAST_LAG)).await;
            if is_hearsay {
                drop(light.tip().await);
            }
            if let Ok(Some(page)) = light.entries_after(cursor, light.height(), ROLES).await {
                return page;
            }
        }
    }
}
