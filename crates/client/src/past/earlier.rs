//! The directory `earlier`: the orders that an account sent before protocol version 5, which the
//! chain's log lacks. The list is written once, under the hash of the account's frozen record, and
//! never changes. The Python client shares it (journal/paying-without-state.md).

use std::path::{Path, PathBuf};
use std::{fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use keyturn_chain::{Height, Outcome, Reference, TransferId};
use keyturn_crypto::Hash;
use keyturn_files::{FileError, files};

use super::run::{Item, Run, RunName};
use super::{Extent, Record, Sent, Wanted};
use crate::light::off_thread;
use crate::log::Sender;
use crate::{Light, Result};

const DIR: &str = "earlier";

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Listed {
    reference: Reference,
    transfer: TransferId,
    /// A hint, which nothing has proved.
    height: Height,
    /// As in an entry of the log, or 255 if the list's source lacked it.
    outcome: u8,
}

impl Item for Listed {
    const PER_PAGE: usize = 71;

    fn reference(&self) -> Reference {
        self.reference
    }
}

impl Listed {
    fn of(&Sent { reference, record }: &Sent) -> Self {
        let outcome = record.outcome.to_byte();
        Self { reference, transfer: record.id, height: record.height, outcome }
    }

    fn outcome(&self) -> Option<Outcome> {
        Outcome::from_byte(self.outcome).ok()
    }
}

/// All the orders that one frozen record covers.
pub struct EarlierOrders(Run<Listed>);

/// Eight bytes of each reference in a list of [`EarlierOrders`], in order.
#[derive(Debug)]
pub(crate) struct Sieve(Vec<u64>);

impl Sieve {
    fn key(reference: Reference) -> u64 {
        let whole = u128::from_le_bytes(reference.0);
        whole as u64 ^ ((whole >> 64) as u64).rotate_left(32)
    }

    /// If not, the list lacks `reference`.
    pub fn may_have(&self, reference: Reference) -> bool {
        self.0.binary_search(&Self::key(reference)).is_ok()
    }
}

impl EarlierOrders {
    /// The list in `wallet` for the frozen record with this hash.
    pub(crate) fn of_wallet(wallet: &Path, frozen: Hash) -> Result<Option<Self>> {
        let dir = wallet.join(DIR);
        Ok(Self::open(&dir, frozen).map_err(FileError::at(&dir))?)
    }

    fn sieve(&self) -> io::Result<Sieve> {
        let mut keys: Vec<_> =
            self.0.items().map_ok(|it| Sieve::key(it.reference)).try_collect()?;
        keys.sort_unstable();
        Ok(Sieve(keys))
    }

    /// Those of `references` that the account has used.
    pub fn used(&self, references: impl Iterator<Item = Reference>) -> Result<Vec<Reference>> {
        self.references(&Wanted::new(references.map(|reference| (reference, 0))))
    }

    /// Every reference that the account has used.
    pub fn all(&self) -> Result<Vec<Reference>> {
        self.references(&Wanted::ALL)
    }

    fn references(&self, wanted: &Wanted) -> Result<Vec<Reference>> {
        let found = self.find(wanted).map_err(FileError::at(&self.0.path))?;
        Ok(found.iter().map(|listed| listed.reference).collect())
    }

    fn find(&self, wanted: &Wanted) -> io::Result<Vec<Listed>> {
        if wanted.expired_by.is_some() {
            return self
                .0
                .items()
                .filter_ok(|it| wanted.takes(it.reference, it.transfer))
                .collect();
        }
        let mut found = Vec::new();
        self.0.find(&wanted.sorted, &mut found).map(|()| found)
    }

    fn open(dir: &Path, frozen: Hash) -> io::Result<Option<Self>> {
        let entries = match fs::read_dir(dir) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            entries => entries?,
        };
        for entry in entries {
            let file = entry?.file_name().to_string_lossy().into_owned();
            let count = file.strip_prefix(&format!("{frozen}-"));
            if let Some(count) = count.and_then(|it| it.strip_suffix(".run")?.parse().ok()) {
                let (path, name) = place(dir, frozen, count);
                return Run::open(path, name).map(|run| Some(Self(run)));
            }
        }
        Ok(None)
    }

    fn write(dir: &Path, frozen: Hash, mut orders: Vec<Listed>) -> io::Result<()> {
        orders.sort_unstable_by_key(|it| (it.reference, it.transfer));
        orders.dedup_by_key(|it| it.transfer);
        files::create_directory(dir, 0o700)?;
        let (path, name) = place(dir, frozen, orders.len() as u64);
        Run::write(path, name, orders.into_iter().map(Ok)).map(drop)
    }
}

fn place(dir: &Path, frozen: Hash, count: u64) -> (PathBuf, RunName) {
    let id = u64::from_le_bytes(*frozen.0.first_chunk().expect("a hash has 32 bytes"));
    (dir.join(format!("{frozen}-{count}.run")), RunName { id, count })
}

impl Light {
    fn list_dir(&self, wallet: Option<&Path>) -> Option<PathBuf> {
        wallet.map(Path::to_owned).or_else(|| self.state_dir("sent")).map(|home| home.join(DIR))
    }

    /// Reads the whole list of `sender`, if an intact one is there.
    pub(crate) async fn sieve(&self, sender: &Sender, wallet: Option<&Path>) -> Option<Sieve> {
        let (dir, frozen) = (self.list_dir(wallet)?, sender.account.sent().hash);
        off_thread(move || EarlierOrders::open(&dir, frozen).ok()??.sieve().ok()).await
    }

    /// Makes the list of `sender`, unless its `wallet` or this machine has it.
    pub(crate) async fn list_earlier_orders(
        &self,
        sender: &Sender,
        wallet: Option<&Path>,
    ) -> Result<()> {
        self.earlier_orders(sender, &Wanted::new([].into_iter()), wallet).await.map(drop)
    }

    /// The wanted orders of `sender` from before protocol version 5. If its `wallet`, or else this
    /// machine, has no intact list, it makes one.
    pub(super) async fn earlier_orders(
        &self,
        sender: &Sender,
        wanted: &Wanted,
        wallet: Option<&Path>,
    ) -> Result<Vec<Sent>> {
        let (frozen, dir) = (sender.account.sent(), self.list_dir(wallet));
        if frozen.count == 0 {
            return Ok(Vec::new());
        }
        if let Some(dir) = &dir {
            let list = EarlierOrders::open(dir, frozen.hash);
            match list.and_then(|list| list.map(|it| it.find(wanted)).transpose()) {
                Ok(Some(found)) => return self.with_outcomes(found).await,
                Ok(None) => {}
                Err(error) => self.warn_of_record(dir, &error),
            }
        }
        let mut orders = self.scan_before_log(sender, &Wanted::ALL, Extent::Whole(wallet)).await?;
        if let Some(dir) = dir {
            let (to, listed) = (dir.clone(), orders.iter().map(Listed::of).collect());
            if let Err(error) =
                off_thread(move || EarlierOrders::write(&to, frozen.hash, listed)).await
            {
                self.warn_of_record(&dir, &error);
            }
        }
        orders.retain(|sent| wanted.has(sent));
        Ok(orders)
    }

    /// The orders come with no height.
    async fn with_outcomes(&self, listed: Vec<Listed>) -> Result<Vec<Sent>> {
        let mut orders = Vec::new();
        for listed @ Listed { reference, transfer: id, .. } in listed {
            let outcome = match listed.outcome() {
                Some(outcome) => outcome,
                None => self.receipt(id).await?.outcome,
            };
            orders
                .push(Sent { reference, record: Record { id, height: Height::GENESIS, outcome } });
        }
        Ok(orders)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damage_never_makes_a_reference_look_unused() {
        let (dir, frozen) = (tempfile::tempdir().unwrap(), Hash::raw(b"frozen"));
        let references = || (0..150).map(|number| Reference([number; 16]));
        let listed = |reference: Reference| {
            let transfer = TransferId(Hash::raw(&reference.0).0);
            Listed { reference, transfer, height: Height(1), outcome: 0 }
        };
        EarlierOrders::write(dir.path(), frozen, references().rev().map(listed).collect()).unwrap();
        let used = || EarlierOrders::open(dir.path(), frozen).unwrap().unwrap().used(references());
        assert_eq!(used().unwrap().len(), 150);
        let sieve = || EarlierOrders::open(dir.path(), frozen).unwrap().unwrap().sieve();
        let whole = sieve().unwrap();
        assert!(references().all(|it| whole.may_have(it)));
        assert!(!whole.may_have(Reference(7u128.to_be_bytes())));
        assert!(EarlierOrders::open(dir.path(), Hash::raw(b"other")).unwrap().is_none());

        let path = place(dir.path(), frozen, 150).0;
        let bytes = fs::read(&path).unwrap();
        for at in (0..bytes.len()).step_by(97) {
            let mut flipped = bytes.clone();
            flipped[at] ^= 1;
            for damaged in [&flipped, &bytes[..at]] {
                fs::write(&path, damaged).unwrap();
                assert!(used().is_err() && sieve().is_err(), "byte {at}");
            }
        }
    }
}
