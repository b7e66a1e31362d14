//! What a wallet keeps of its account's orders before protocol version 5, in `sent/orders-NETWORK`.
//! The chain forgets their references and nodes may prune them, so this can be the last copy
//! (journal/bugs/wallet-stopped-at-pruned-orders.md).
//!
//! The file `whole` has all orders up to some block. Each other file has later receipts or an
//! unanswered order, and is named for the height from which `whole` makes it needless.

mod keeper;
mod unanswered;

use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;
use std::{fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use keyturn_chain::{AccountId, Format, Height, Order, encode};
use keyturn_crypto::Hash;
use keyturn_files::{DirectoryLock, files};

pub(crate) use self::keeper::Keeper;
pub(super) use self::unanswered::{Unanswered, guess_path};
use super::old_record::{self, read_summed};
use super::{Mark, Sent, Wanted};
use crate::Light;

const WHOLE: &str = "whole";
const RECEIPTS: &str = "receipts";
const UNANSWERED: &str = "unanswered";

/// What one record on the disk says of an account's orders.
#[derive(Default)]
pub(super) struct Kept {
    pub mark: Mark,
    /// All up to the mark. Some may be there twice.
    pub orders: Vec<Sent>,
    /// Some later ones, each with its position in its block.
    pub receipts: Vec<(Sent, u32)>,
    /// Oldest first.
    pub unanswered: Vec<Unanswered>,
}

struct Folder(PathBuf);

impl Folder {
    fn within(top: &Path, network: Hash) -> Self {
        Self(top.join(format!("orders-{network}")))
    }

    /// A file that is damaged counts as missing.
    fn read(&self, account: AccountId) -> io::Result<Kept> {
        // In this order, whatever another process moves into `whole` is in one of the two.
        let (unanswered, receipts) =
            (self.read_all(UNANSWERED)?, self.read_all::<Vec<_>>(RECEIPTS)?);
        let (mark, orders) = self.whole(account)?;
        Ok(Kept { mark, orders, receipts: receipts.concat(), unanswered })
    }

    fn whole(&self, account: AccountId) -> io::Result<(Mark, Vec<Sent>)> {
        let whole = read_summed::<(AccountId, _)>(&self.0.join(WHOLE))?;
        Ok(whole.filter(|it| it.0 == account).map(|it| it.1).unwrap_or_default())
    }

    fn read_all<T: BorshDeserialize>(&self, kind: &str) -> io::Result<Vec<T>> {
        self.list(kind)?.iter().map(|(path, _)| read_summed(path)).flatten_ok().collect()
    }

    /// The files of one `kind` with their heights, oldest first.
    fn list(&self, kind: &str) -> io::Result<Vec<(PathBuf, Height)>> {
        let entries = match fs::read_dir(&self.0) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?,
        };
        let named = |entry: fs::DirEntry| {
            let name = entry.file_name().into_string().ok()?;
            let height = name.strip_suffix(kind)?.strip_suffix('.')?.rsplit_once('-')?.1;
            Some((entry.path(), height.parse().ok()?))
        };
        entries.filter_map_ok(named).process_results(|files| files.sorted().collect())
    }

    fn add(&self, kind: &str, height: Height, value: &impl BorshSerialize) -> io::Result<PathBuf> {
        let nanos = UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos();
        self.write(&format!("{nanos:020}-{:08x}-{height}.{kind}", rand::random::<u32>()), value)
    }

    fn write(&self, name: &str, value: &impl BorshSerialize) -> io::Result<PathBuf> {
        files::create_directory(&self.0, 0o700)?;
        let (path, mut bytes) = (self.0.join(name), encode(&(Format, value)));
        bytes.extend(Hash::raw(&bytes).0);
        files::replace(&path, &bytes).map(|()| path)
    }

    /// Makes `orders` the whole record, unless another process is writing or has got further.
    fn advance(&self, account: AccountId, mark: Mark, orders: &[Sent]) -> io::Result<()> {
        files::create_directory(&self.0, 0o700)?;
        let _lock = match DirectoryLock::try_lock(&self.0) {
            Err(fs::TryLockError::WouldBlock) => return Ok(()),
            lock => lock?,
        };
        if self.whole(account)?.0.height >= mark.height {
            return Ok(());
        }
        self.write(WHOLE, &(account, (mark, orders)))?;
        for (path, height) in [self.list(RECEIPTS)?, self.list(UNANSWERED)?].concat() {
            if height <= mark.height {
                // Its own run may just have removed it.
                let _ = fs::remove_file(path);
            }
        }
        Ok(())
    }
}

/// The hashes that a long order with `last_valid` may have followed. Its id shows which it was.
pub(crate) fn afters(top: &Path, last_valid: Height) -> impl Iterator<Item = Hash> + use<> {
    let entries = fs::read_dir(afters_dir(top, last_valid));
    entries.into_iter().flatten().flatten().filter_map(|it| it.file_name().to_str()?.parse().ok())
}

/// Once its receipt is pruned, only its `after` shows which payment a long order was.
fn keep_after(top: &Path, order: &Order) -> io::Result<()> {
    let Some(after) = order.after() else { return Ok(()) };
    let dir = afters_dir(top, order.last_valid);
    files::create_directory(&dir, 0o700)?;
    files::replace(&dir.join(after.to_string()), &[])
}

fn afters_dir(top: &Path, last_valid: Height) -> PathBuf {
    top.join("afters").join(last_valid.to_string())
}

impl Light {
    /// Where the orders of `sender` are kept: in its `wallet`, and on this machine.
    pub(crate) fn record_dirs(&self, sender: AccountId, wallet: Option<&Path>) -> Vec<PathBuf> {
        let on_machine = self.state_dir("sent").map(|dir| dir.join(sender.to_string()));
        wallet.map(|wallet| wallet.join("sent")).into_iter().chain(on_machine).collect()
    }

    /// Those records that can be read, of this release and of earlier ones.
    pub(super) fn records(&self, sender: AccountId, wallet: Option<&Path>) -> Vec<Kept> {
        let (network, mut records) = (self.network(), Vec::new());
        for top in self.record_dirs(sender, wallet).iter().filter(|top| top.exists()) {
            let both =
                [Folder::within(top, network).read(sender), old_record::read(top, network, sender)];
            for record in both {
                records.extend(record.inspect_err(|error| self.warn_of_record(top, error)));
            }
        }
        records
    }

    /// The wanted orders of `sender` that this machine has verified before. There may be others.
    pub(crate) fn recorded_orders(&self, sender: AccountId, wanted: &Wanted) -> Vec<Sent> {
        let all = |it: Kept| it.receipts.into_iter().map(|(sent, _)| sent).chain(it.orders);
        let orders = self.records(sender, None).into_iter().flat_map(all);
        orders.filter(|sent| wanted.has(sent)).unique_by(|sent| sent.record.id).collect()
    }

    /// Keeps `orders`, which are all that `sender` has sent up to `mark`.
    pub(super) fn keep_whole(
        &self,
        sender: AccountId,
        wallet: Option<&Path>,
        mark: Mark,
        orders: &[Sent],
    ) {
        let advance =
            |top: &Path| Folder::within(top, self.network()).advance(sender, mark, orders);
        self.write_record(&self.record_dirs(sender, wallet), advance);
    }

    /// Writes to the first of `tops` that allows it. No payment's safety rests on that.
    fn write_record<T>(
        &self,
        tops: &[PathBuf],
        write: impl Fn(&Path) -> io::Result<T>,
    ) -> Option<T> {
        let mut failure = None;
        for top in tops {
            match write(top) {
                Ok(written) => return Some(written),
                Err(error) => _ = failure.get_or_insert((top, error)),
            }
        }
        failure.inspect(|(top, error)| self.warn_of_record(top, error));
        None
    }
}
