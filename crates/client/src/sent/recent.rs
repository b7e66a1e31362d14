//! The file `sent/recent`: a proved hash of the account's sent record, and the orders whose receipts
//! the wallet has had since. They count only once they lead to a newer proved hash, so the file may
//! be missing, old or incomplete.

use std::fs::TryLockError;
use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Entry, Format, Height, Receipt};
use keyturn_files::{DirectoryLock, files};

use super::place::{read_if_present, set_aside};
use super::{ORIGIN, Point, Record, Sent};
use crate::checksummed;

const FILE: &str = "recent";
/// Every payment writes the file anew, so this many orders are due to move into the cache.
const FEW_ORDERS: usize = 1 << 10;
/// If they cannot move, a later run drops the oldest beyond these.
const MAX_ORDERS: usize = 1 << 16;
/// An order that is not written now may be pruned before the next payment looks for it.
const WRITE_TRIES: usize = 3;
/// A process that holds the lock for longer has been paused.
const LOCK_PATIENCE: Duration = Duration::from_secs(3);
const LOCK_PAUSE: Duration = Duration::from_millis(2);

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Recent {
    format: Format,
    pub(super) point: Point,
    /// In order, each with its position in its block.
    orders: Vec<(Sent, u32)>,
}

impl Default for Recent {
    fn default() -> Self {
        Self { format: Format, point: ORIGIN, orders: Vec::new() }
    }
}

impl Recent {
    /// A file that is missing or damaged counts as one from genesis with no orders.
    pub(super) fn read(dir: &Path) -> io::Result<Self> {
        let bytes = read_if_present(&dir.join(FILE))?;
        Ok(bytes.and_then(|bytes| checksummed::decode(&bytes)).unwrap_or_default())
    }

    /// Whether it has a proved hash, and its last order is at `height`.
    pub(super) fn ends_at(&self, height: Height) -> bool {
        let last = self.orders.last().map(|(sent, _)| sent.record.height);
        self.point.height > Height::GENESIS && last == Some(height)
    }

    pub(super) fn orders(&self) -> impl Iterator<Item = Sent> + Clone {
        self.orders.iter().map(|(sent, _)| *sent)
    }

    pub(crate) fn push(&mut self, receipt: &Receipt) {
        let (reference, record) = (receipt.transfer.order.reference, Record::of(receipt));
        self.orders.push((Sent { reference, record }, receipt.position));
    }

    /// Adds those of `entries` that are the account's own orders.
    pub(super) fn extend(&mut self, entries: &[Entry]) {
        self.orders.extend(entries.iter().filter_map(|it| Some((Sent::of(it)?, it.position))));
    }

    /// Itself, with the orders of `other` too.
    pub(super) fn joined(mut self, other: Self) -> Self {
        self.orders.extend(other.orders);
        self.orders.sort_by_key(|(sent, position)| (sent.record.height, *position));
        self.orders.dedup();
        self
    }

    /// Adds its orders to those in `dir`, and says whether they are due to move into the cache.
    pub(super) fn add_to(&self, dir: &Path) -> io::Result<bool> {
        let (added, mut is_due) = (self.orders.len(), false);
        Self::change(dir, |old| {
            let (before, mut all) = (old.orders.len(), old.joined(self.clone()));
            is_due = all.orders.len() / FEW_ORDERS > before / FEW_ORDERS;
            all.orders.drain(..all.orders.len().saturating_sub(MAX_ORDERS + added));
            all
        })?;
        Ok(is_due)
    }

    /// Starts again from the proved `point`, up to which the cache has all orders.
    pub(super) fn restart(dir: &Path, point: Point) -> io::Result<()> {
        Self::change(dir, |mut recent| {
            recent.orders.retain(|(sent, _)| sent.record.height > point.height);
            Self { point, ..recent }
        })
    }

    /// Keeps only the orders, which prove themselves.
    pub(super) fn forget_hash(dir: &Path) -> io::Result<()> {
        if dir.join(FILE).try_exists()? { Self::restart(dir, ORIGIN) } else { Ok(()) }
    }

    fn change(dir: &Path, mut change: impl FnMut(Self) -> Self) -> io::Result<()> {
        let path = dir.join(FILE);
        with_retries(|| {
            files::create_directory(dir, 0o700)?;
            // Runs that pay side by side must each leave their orders.
            let _lock = lock_soon(dir)?;
            let old = read_if_present(&path)?.map(|bytes| checksummed::decode(&bytes));
            if let Some(None) = old {
                set_aside(dir, std::slice::from_ref(&path))?;
            }
            files::replace(&path, &checksummed::encode(&change(old.flatten().unwrap_or_default())))
        })
    }
}

fn lock_soon(dir: &Path) -> io::Result<DirectoryLock> {
    let give_up = Instant::now() + LOCK_PATIENCE;
    loop {
        match DirectoryLock::try_lock(dir) {
            Err(TryLockError::WouldBlock) if Instant::now() < give_up => {
                std::thread::sleep(LOCK_PAUSE);
            }
            locked => return Ok(locked?),
        }
    }
}

pub(super) fn with_retries<T>(mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    (1..WRITE_TRIES).fold(write(), |written, _| written.or_else(|_| write()))
}
