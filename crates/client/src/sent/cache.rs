//! A directory with all that one account sent in a range of heights: sorted runs that never change,
//! and a manifest that names them and is replaced at once. Every byte is under a checksum. The runs
//! also keep what was read for earlier ranges, so a transfer may be in them twice.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{AccountId, Format, Height, Reference};
use keyturn_crypto::Hash;
use keyturn_files::{DirectoryLock, files};

use super::place::{read_if_present, set_aside};
use super::run::{Growing, Item, Run, RunName};
use super::{Point, Recent, Sent};
use crate::checksummed;

const MANIFEST: &str = "manifest";
const LOCK: &str = "lock";

/// The heights that are covered, and the account's running hash after the last of them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Range {
    pub from: Height,
    pub through: Height,
    pub entries_hash: Hash,
}

impl Range {
    /// Earlier releases began some records above genesis. Those cannot show that a reference is unused.
    pub fn is_from_genesis(&self) -> bool {
        self.from <= Height::GENESIS.next()
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Manifest {
    format: Format,
    network: Hash,
    account: AccountId,
    range: Range,
    runs: Vec<RunName>,
}

impl Item for Sent {
    const PER_PAGE: usize = 69;

    fn reference(&self) -> Reference {
        self.reference
    }
}

impl Growing for Sent {
    fn file_name(name: RunName) -> String {
        format!("{:016x}.run", name.id)
    }
}

pub(super) struct Cache {
    dir: PathBuf,
    network: Hash,
    account: AccountId,
    /// The manifest's bytes as this process last saw them, usable or not.
    seen: Option<Vec<u8>>,
    range: Option<Range>,
    /// From large to small. They stay readable if another process removes their files.
    runs: Vec<Run<Sent>>,
}

/// The network of the manifest in `dir`, if an intact one is there.
pub(super) fn network_in(dir: &Path) -> io::Result<Option<Hash>> {
    let bytes = read_if_present(&dir.join(MANIFEST))?;
    Ok(bytes.and_then(|bytes| checksummed::decode(&bytes)).map(|it: Manifest| it.network))
}

impl Cache {
    /// One that is damaged, or of another account, counts as empty. One that cannot be read does not.
    pub fn open(dir: &Path, network: Hash, account: AccountId) -> io::Result<Self> {
        let read = || read_if_present(&dir.join(MANIFEST));
        loop {
            let (seen, runs) = (read()?, Vec::new());
            let is_own = |it: &Manifest| (it.network, it.account) == (network, account);
            let manifest = seen.as_deref().and_then(checksummed::decode).filter(is_own);
            let empty = Self { dir: dir.to_owned(), network, account, seen, range: None, runs };
            let Some(Manifest { range, runs, .. }) = manifest else { return Ok(empty) };
            match runs.into_iter().map(|name| Run::open(dir, name)).collect() {
                Ok(runs) => return Ok(Self { range: Some(range), runs, ..empty }),
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
                Err(_) if read()? == empty.seen => return Ok(empty),
                // Another process has just merged that run.
                Err(_) => {}
            }
        }
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn range(&self) -> Option<Range> {
        self.range
    }

    /// Starts anew. The files stay until it is next extended, and are then set aside.
    pub fn clear(&mut self) {
        (self.range, self.runs) = (None, Vec::new());
    }

    /// Every transfer under one of the sorted references.
    pub fn find(&self, wanted: &[(Reference, u32)]) -> io::Result<Vec<Sent>> {
        let mut found = Vec::new();
        self.runs.iter().try_for_each(|run| run.find(wanted, &mut found))?;
        Ok(found)
    }

    pub fn orders(&self) -> impl Iterator<Item = io::Result<Sent>> {
        self.runs.iter().flat_map(Run::items)
    }

    /// Adds the transfers by which `range` goes beyond its own. `sent_hash` is the account's at the
    /// end of `range`, if that is proved. Returns `None`, and writes nothing, if another process is
    /// writing or has written.
    pub fn extend(
        mut self,
        range: Range,
        sent: Vec<Sent>,
        sent_hash: Option<Hash>,
    ) -> io::Result<Option<Self>> {
        files::create_directory(&self.dir, 0o700)?;
        let lock = File::options().append(true).create(true).open(self.dir.join(LOCK))?;
        let path = self.dir.join(MANIFEST);
        if lock.try_lock().is_err() || read_if_present(&path)? != self.seen {
            return Ok(None);
        }
        if self.range.is_none() {
            self.set_aside()?;
        }
        if !sent.is_empty()
            && let Err(error) = Run::add(&self.dir, &mut self.runs, sent)
        {
            if error.kind() == ErrorKind::InvalidData {
                // A damaged run would fail every later merge too.
                self.set_aside()?;
            }
            return Err(error);
        }
        let (network, account) = (self.network, self.account);
        let runs: Vec<_> = self.runs.iter().map(|run| run.name).collect();
        let manifest = Manifest { format: Format, network, account, range, runs };
        let bytes = checksummed::encode(&manifest);
        files::replace(&path, &bytes)?;
        (self.seen, self.range) = (Some(bytes), Some(range));
        if let Some(hash) = sent_hash {
            Recent::restart(&self.dir, Point { height: range.through, hash })?;
        }
        self.remove_left_overs()?;
        Ok(Some(self))
    }

    fn set_aside(&self) -> io::Result<()> {
        let mut paths = Vec::from_iter(self.seen.as_ref().map(|_| self.dir.join(MANIFEST)));
        paths.extend(self.files()?.into_iter().filter(|path| RunName::is_run(path)));
        set_aside(&self.dir, &paths)?;
        // Its hash may be of another history than the runs that start now.
        Recent::forget_hash(&self.dir)
    }

    /// Removes the runs that were merged into others, and files that were never finished.
    fn remove_left_overs(&self) -> io::Result<()> {
        // Whoever writes `recent` has an unfinished file too, and holds this lock.
        let lock = DirectoryLock::try_lock(&self.dir);
        let is_alone = lock.is_ok();
        let is_left_over = |path: &PathBuf| match path.file_name() {
            Some(name) if name.as_encoded_bytes().starts_with(b".tmp") => is_alone,
            _ => RunName::is_run(path) && self.runs.iter().all(|run| run.path != *path),
        };
        self.files()?.into_iter().filter(is_left_over).try_for_each(fs::remove_file)
    }

    fn files(&self) -> io::Result<Vec<PathBuf>> {
        fs::read_dir(&self.dir)?.map(|entry| Ok(entry?.path())).collect()
    }
}

#[cfg(test)]
mod tests {
    use keyturn_chain::{Outcome, Reason, TransferId};

    use super::*;
    use crate::Record;

    fn reference(number: u64) -> Reference {
        Reference(*Hash::raw(&number.to_le_bytes()).0.first_chunk().unwrap())
    }

    /// Sends the references `numbers` at `height`.
    fn extend(cache: Cache, height: u64, numbers: impl Iterator<Item = u64>) -> bool {
        let outcome = Outcome::Rejected(Reason::ZeroAmount);
        let record = Record { id: TransferId::default(), height: Height(height), outcome };
        let sent = numbers.map(|number| Sent { reference: reference(number), record }).collect();
        let range =
            Range { from: Height(0), through: Height(height), entries_hash: Hash::default() };
        cache.extend(range, sent, None).unwrap().is_some()
    }

    fn open(dir: &Path) -> Cache {
        Cache::open(dir, Hash::default(), AccountId::default()).unwrap()
    }

    /// How many transfers had the references `numbers`, if the cache can say.
    fn count(dir: &Path, numbers: impl Iterator<Item = u64>) -> Option<usize> {
        let mut wanted: Vec<_> = numbers.map(|number| (reference(number), 0)).collect();
        wanted.sort();
        let cache = open(dir);
        cache.range().and(cache.find(&wanted).ok()).map(|found| found.len())
    }

    #[test]
    fn every_transfer_is_found_through_merges_and_few_files_remain() {
        let dir = tempfile::tempdir().unwrap();
        for height in 0..40 {
            // Reference 0 is used in every block, and so comes to fill more than a page.
            let numbers = (1..=50).map(|number| height * 50 + number).chain([0; 5]);
            assert!(extend(open(dir.path()), height, numbers));
        }
        assert_eq!(count(dir.path(), 0..1), Some(200));
        assert_eq!(count(dir.path(), 1..5000), Some(2000));
        assert!((1..=2000).step_by(7).all(|n| count(dir.path(), n..=n) == Some(1)));
        assert!(fs::read_dir(dir.path()).unwrap().count() <= 8);
    }

    #[test]
    fn the_cache_that_release_0_2_wrote_is_read_whole() {
        let golden = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../golden/release-0.2");
        let network = files::read_genesis(&golden.join("genesis.json")).unwrap().hash();
        let account = crate::Wallet::open(&golden.join("bank")).unwrap().id;
        let cache = Cache::open(&golden.join("bank/sent"), network, account).unwrap();
        let names = ["BULK-1", "BULK-5", "short", "python", "never sent"];
        let heights = names.map(|name| {
            let reference = name.parse::<crate::ReferenceText>().unwrap().reference();
            Vec::from_iter(
                cache.find(&[(reference, 0)]).unwrap().iter().map(|it| it.record.height.0),
            )
        });
        assert_eq!(heights, [&[21][..], &[21], &[81], &[82], &[]]);
        assert_eq!(cache.range().map(|range| range.through), Some(Height(82)));
    }

    #[test]
    fn damage_never_hides_a_transfer() {
        let dir = tempfile::tempdir().unwrap();
        extend(open(dir.path()), 1, 0..150);
        for entry in fs::read_dir(dir.path()).unwrap() {
            let path = entry.unwrap().path();
            let bytes = fs::read(&path).unwrap();
            for place in (0..bytes.len()).step_by(13) {
                let mut flipped = bytes.clone();
                flipped[place] ^= 1;
                for damaged in [&flipped, &bytes[..place]] {
                    fs::write(&path, damaged).unwrap();
                    assert_eq!(count(dir.path(), 0..150), None, "byte {place} of {path:?}");
                }
            }
            fs::write(&path, bytes).unwrap();
        }
        assert_eq!(count(dir.path(), 0..150), Some(150));
        assert!(
            Cache::open(dir.path(), Hash::default(), AccountId([1; 32])).unwrap().range().is_none()
        );
    }

    #[test]
    fn of_two_processes_the_second_to_write_gives_way() {
        let dir = tempfile::tempdir().unwrap();
        extend(open(dir.path()), 1, 0..10);
        let (first, second) = (open(dir.path()), open(dir.path()));
        assert!(extend(first, 2, 10..20) && !extend(second, 2, 10..20));
        assert_eq!(count(dir.path(), 0..20), Some(20));
    }
}
