//! What releases 0.4.0 and 0.4.1 kept of its account's orders before protocol version 5, in `sent/orders-NETWORK`.
//! The chain forgets their references and nodes may prune them, so this can be the last copy
//! (journal/bugs/wallet-stopped-at-pruned-orders.md).
//!
//! The file `whole` has all orders up to some block. Each other file has later receipts or an
//! unanswered order, and is named for the height from which `whole` makes it needless.

mod unanswered;

use std::path::{Path, PathBuf};
use std::{fs, io};

use borsh::BorshDeserialize;
use itertools::Itertools;
use keyturn_chain::{AccountId, Height};
use keyturn_crypto::Hash;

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
}

/// The hashes that a long order with `last_valid` may have followed. Its id shows which it was.
pub(crate) fn afters(top: &Path, last_valid: Height) -> impl Iterator<Item = Hash> + use<> {
    let entries = fs::read_dir(afters_dir(top, last_valid));
    entries.into_iter().flatten().flatten().filter_map(|it| it.file_name().to_str()?.parse().ok())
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
}
