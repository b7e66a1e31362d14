//! The file `sent/recent`: a proved hash of the account's sent record, and the orders whose receipts
//! the wallet has had since. They count only once they lead to a newer proved hash, so the file may
//! be missing, old or incomplete.

use std::fs::File;
use std::io;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Format, Height, Receipt};
use keyturn_crypto::Hash;
use keyturn_files::files;

use super::{Point, Record, Sent};
use crate::checksummed;

const FILE: &str = "recent";
/// Every payment writes the file anew, so this many orders are due to move into the cache.
const FEW_ORDERS: usize = 1 << 10;
/// If they cannot move, a later run drops the oldest beyond these.
const MAX_ORDERS: usize = 1 << 16;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Recent {
    format: Format,
    pub(super) point: Point,
    /// In order, each with its position in its block.
    orders: Vec<(Sent, u32)>,
}

impl Recent {
    /// A file that cannot be read counts as one from genesis with no orders.
    pub(super) fn read(dir: &Path) -> Self {
        let read = files::read(&dir.join(FILE)).ok().and_then(|bytes| checksummed::decode(&bytes));
        read.unwrap_or_else(Self::empty)
    }

    pub(crate) fn empty() -> Self {
        let point = Point { height: Height::GENESIS, hash: Hash::default() };
        Self { format: Format, point, orders: Vec::new() }
    }

    /// Whether the file in `dir` has a proved hash, and its last order is at `height`.
    pub(super) fn ends_at(dir: &Path, height: Height) -> bool {
        let Self { point, orders, .. } = Self::read(dir);
        let last = orders.last().map(|(sent, _)| sent.record.height);
        point.height > Height::GENESIS && last == Some(height)
    }

    pub(super) fn orders(&self) -> impl Iterator<Item = Sent> + Clone {
        self.orders.iter().map(|(sent, _)| *sent)
    }

    pub(crate) fn push(&mut self, receipt: &Receipt) {
        let (reference, record) = (receipt.transfer.order.reference, Record::of(receipt));
        self.orders.push((Sent { reference, record }, receipt.position));
    }

    /// Itself, with the orders of `other` too.
    pub(super) fn joined(mut self, other: Self) -> Self {
        self.orders.extend(other.orders);
        self.orders.sort_by_key(|(sent, position)| (sent.record.height, *position));
        self.orders.dedup();
        self
    }

    /// Adds its orders to those in `dir`, and says whether they are due to move into the cache.
    pub(super) fn add_to(self, dir: &Path) -> bool {
        let (added, mut is_due) = (self.orders.len(), false);
        let add = |old: Self| {
            let (before, mut all) = (old.orders.len(), old.joined(self));
            is_due = all.orders.len() / FEW_ORDERS > before / FEW_ORDERS;
            all.orders.drain(..all.orders.len().saturating_sub(MAX_ORDERS + added));
            all
        };
        added > 0 && Self::change(dir, add) && is_due
    }

    /// Starts again from the proved `point`, and says whether it could.
    pub(super) fn restart(dir: &Path, point: Point) -> bool {
        Self::change(dir, |mut recent| {
            recent.orders.retain(|(sent, _)| sent.record.height > point.height);
            Self { point, ..recent }
        })
    }

    /// Keeps only the orders, which prove themselves.
    pub(super) fn forget_hash(dir: &Path) {
        if dir.join(FILE).exists() {
            Self::restart(dir, Self::empty().point);
        }
    }

    /// Says whether it could write. Without the file, the next search only asks nodes for more.
    fn change(dir: &Path, change: impl FnOnce(Self) -> Self) -> bool {
        let write = || -> io::Result<()> {
            files::create_directory(dir, 0o700)?;
            // Runs that pay side by side must each leave their orders.
            let lock = File::open(dir)?;
            lock.lock()?;
            files::replace(&dir.join(FILE), &checksummed::encode(&change(Self::read(dir))))
        };
        write().is_ok()
    }
}
