//! The file `sent/recent`: a proved hash of the account's sent record, and the orders whose receipts
//! the wallet has had since. They count only once they lead to a newer proved hash, so the file may
//! be missing, old or incomplete.

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Format, Height, Receipt, SentOrder};
use keyturn_crypto::Hash;
use keyturn_files::files;

use super::{Record, Sent};
use crate::checksummed;

const FILE: &str = "recent";
/// Every payment writes the file anew, so a longer list is left to the statement.
const MAX_ORDERS: usize = 1 << 16;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Recent {
    format: Format,
    /// The sent record had `hash` after the block at `height`.
    pub(super) height: Height,
    pub(super) hash: Hash,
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
        Self { format: Format, height: Height::GENESIS, hash: Hash::default(), orders: Vec::new() }
    }

    pub(crate) fn push(&mut self, receipt: &Receipt) {
        let (reference, record) = (receipt.transfer.order.reference, Record::of(receipt));
        if self.orders.len() <= MAX_ORDERS {
            self.orders.push((Sent { reference, record }, receipt.position));
        }
    }

    /// Adds its orders to those in `dir`.
    pub(crate) fn add_to(self, dir: &Path) {
        let mut all = Self::read(dir);
        if self.orders.is_empty() || all.orders.len() + self.orders.len() > MAX_ORDERS {
            return;
        }
        all.orders.extend(self.orders);
        all.orders.sort_by_key(|(sent, position)| (sent.record.height, *position));
        all.orders.dedup();
        all.write(dir);
    }

    /// Its orders above `height`, if they lead from the hash `before` to `proved`.
    pub(super) fn leading_to(
        &self,
        proved: Hash,
        (height, before): (Height, Hash),
    ) -> Option<Vec<Sent>> {
        let later = self.orders.iter().map(|it| it.0).filter(|sent| sent.record.height > height);
        let link = |hash, Sent { reference, record }: Sent| {
            SentOrder { transfer: record.id, reference, outcome: record.outcome }.hash_after(&hash)
        };
        (later.clone().fold(before, link) == proved).then(|| later.collect())
    }

    /// Starts again from the `hash` that is proved at `height`.
    pub(super) fn restart(dir: &Path, height: Height, hash: Hash) {
        let mut recent = Self { height, hash, ..Self::read(dir) };
        recent.orders.retain(|(sent, _)| sent.record.height > height);
        recent.write(dir);
    }

    /// Keeps only the orders, which prove themselves.
    pub(super) fn forget_hash(dir: &Path) {
        if dir.join(FILE).exists() {
            Self::restart(dir, Height::GENESIS, Hash::default());
        }
    }

    /// Without the file, the next search only reads more of the statement.
    fn write(&self, dir: &Path) {
        let _ = files::create_directory(dir, 0o700)
            .and_then(|()| files::replace(&dir.join(FILE), &checksummed::encode(self)));
    }
}
