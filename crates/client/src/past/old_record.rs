//! Reads what releases 0.2 and 0.3 kept of an account's orders. Nothing writes these files any more,
//! but once nodes have pruned those orders, they are the only copy (journal/paying-without-state.md).

use std::path::Path;
use std::{fs, io};

use borsh::BorshDeserialize;
use keyturn_chain::{AccountId, Format, Height, Reference};
use keyturn_crypto::Hash;

use super::kept::Kept;
use super::run::{Item, Run, RunName};
use super::{Mark, Point, Sent};

#[derive(BorshDeserialize)]
struct Manifest {
    network: Hash,
    account: AccountId,
    from: Height,
    through: Height,
    entries_hash: Hash,
    runs: Vec<RunName>,
}

#[derive(Default, BorshDeserialize)]
struct Recent {
    point: Point,
    receipts: Vec<(Sent, u32)>,
}

impl Item for Sent {
    const PER_PAGE: usize = 69;

    fn reference(&self) -> Reference {
        self.reference
    }
}

/// A record that is missing, of another account, or was begun above genesis has no orders.
pub(super) fn read(top: &Path, network: Hash, account: AccountId) -> io::Result<Kept> {
    // The first network that a wallet paid on has `top` itself.
    let own = top.join(network.to_string());
    let dir = if own.exists() { &own } else { top };
    let Recent { point, receipts } = read_summed(&dir.join("recent"))?.unwrap_or_default();
    let is_whole = |it: &Manifest| {
        (it.network, it.account) == (network, account) && it.from <= Height::GENESIS.next()
    };
    let Some(manifest) = read_summed(&dir.join("manifest"))?.filter(is_whole) else {
        return Ok(Kept { receipts, ..Kept::default() });
    };
    let (Manifest { through: height, entries_hash, runs, .. }, mut orders) = (manifest, Vec::new());
    for name in runs {
        let run = Run::open(dir.join(format!("{:016x}.run", name.id)), name)?;
        run.items().try_for_each(|sent| sent.map(|sent| orders.push(sent)))?;
    }
    let sent_hash = (Height::GENESIS < point.height && point.height <= height).then(|| {
        let between = receipts.iter().map(|it| it.0).filter(|it| it.record.height <= height);
        point.hash_after(between)
    });
    Ok(Kept {
        mark: Mark { height, entries_hash, sent_hash },
        orders,
        receipts,
        unanswered: Vec::new(),
    })
}

/// `None` if the file is missing or damaged.
pub(super) fn read_summed<T: BorshDeserialize>(path: &Path) -> io::Result<Option<T>> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        read => read?,
    };
    let whole = bytes.split_last_chunk().filter(|(content, sum)| Hash::raw(content).0 == **sum);
    Ok(whole.and_then(|it| keyturn_chain::decode(it.0).ok()).map(|(Format, value)| value))
}

#[cfg(test)]
mod tests {
    use std::path::PathBuf;

    use keyturn_files::files;

    use super::*;
    use crate::{ReferenceText, Wallet};

    fn golden(folder: &str) -> (PathBuf, Hash, AccountId) {
        let golden = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../golden").join(folder);
        let network = files::read_genesis(&golden.join("genesis.json")).unwrap().hash();
        (golden.join("bank/sent"), network, Wallet::open(&golden.join("bank")).unwrap().id)
    }

    #[test]
    fn the_record_that_release_0_2_wrote_is_read_whole() {
        let (dir, network, account) = golden("release-0.2");
        let record = super::read(&dir, network, account).unwrap();
        let heights = ["BULK-1", "BULK-5", "short", "python", "never sent"].map(|name| {
            let reference = name.parse::<ReferenceText>().unwrap().reference();
            let uses = record.orders.iter().filter(|it| it.reference == reference);
            Vec::from_iter(uses.map(|it| it.record.height.0))
        });
        assert_eq!(heights, [&[21][..], &[21], &[81], &[82], &[]]);
        assert_eq!(record.mark.height, Height(82));
        assert!(super::read(&dir, network, AccountId([1; 32])).unwrap().orders.is_empty());
    }

    #[test]
    fn damage_never_hides_an_order() {
        let ((golden, network, account), dir) = (golden("version-4"), tempfile::tempdir().unwrap());
        let copy = |entry: io::Result<fs::DirEntry>| {
            let (entry, dir) = (entry.unwrap(), dir.path());
            let (path, bytes) = (dir.join(entry.file_name()), fs::read(entry.path()).unwrap());
            fs::write(&path, &bytes).map(|()| (path, bytes)).unwrap()
        };
        let files = Vec::from_iter(fs::read_dir(golden).unwrap().map(copy));
        let read = || super::read(dir.path(), network, account);
        let whole = read().unwrap();
        assert!(!whole.orders.is_empty() && !whole.receipts.is_empty());
        for (path, bytes) in files {
            for place in (0..bytes.len()).step_by(13) {
                let mut flipped = bytes.clone();
                flipped[place] ^= 1;
                for damaged in [&flipped, &bytes[..place]] {
                    fs::write(&path, damaged).unwrap();
                    let Kept { mark, orders, .. } = read().unwrap_or_default();
                    assert!(mark == Mark::default() || orders == whole.orders, "{path:?} {place}");
                }
            }
            fs::write(&path, bytes).unwrap();
        }
    }
}
