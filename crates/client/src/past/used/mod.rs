//! The directory `used`: a fingerprint of each reference in a lasting account's verified statement, up
//! to some block. So "unpaid" needs only the statement after that. It is a cache: without
//! it, nodes are asked (journal/proving-unpaid.md).

mod names;

use std::collections::HashSet;
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use keyturn_chain::{AccountId, Height, Reference, encode};
use keyturn_crypto::Hash;
use keyturn_files::{DirectoryLock, FileError, files};
use tokio::time::{Instant, sleep};

pub(crate) use self::names::OpenNames;
pub use self::names::UsedNames;
use super::Sent;
use super::run::{Item, Run, RunName};
use crate::light::off_thread;
use crate::log::Sender;
use crate::{Error, Light, Result};

const MANIFEST: &str = "manifest";
/// A look-up reads the entries of about this much time.
const PERIOD: Duration = Duration::from_secs(2);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(20);
/// The most fingerprints that wait in memory.
const MAX_UNWRITTEN: usize = 1 << 20;
/// A merge holds up the index, so no run grows past this many.
const MAX_MERGED: u64 = 1 << 26;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
struct Fingerprint([u8; 8]);

impl Fingerprint {
    fn of(reference: Reference) -> Self {
        Self::of_bytes(&reference.0)
    }

    fn of_bytes(bytes: &[u8]) -> Self {
        Self(*Hash::raw(bytes).0.first_chunk().expect("a hash has 32 bytes"))
    }

    /// Those of `wanted` that `run` has.
    fn among(wanted: &[Self], run: &Run<Self>) -> io::Result<Vec<Self>> {
        if wanted.len() as u64 > 4 * run.pages() {
            let wanted: HashSet<_> = wanted.iter().collect();
            return run.items().filter_ok(|it| wanted.contains(it)).collect();
        }
        wanted
            .iter()
            .filter_map(|&it| it.is_in(run).map(|is_in| is_in.then_some(it)).transpose())
            .collect()
    }

    /// Fingerprints are spread evenly, so the distance between two says how many pages lie between them.
    fn is_in(self, run: &Run<Self>) -> io::Result<bool> {
        let pages_from = |other: Self| {
            let distance = u64::from_be_bytes(self.0).abs_diff(u64::from_be_bytes(other.0));
            ((u128::from(distance) * u128::from(run.pages())) >> u64::BITS) as u64
        };
        let (mut left, mut guess) = (0..run.pages(), pages_from(Self([0; 8])));
        while !left.is_empty() {
            let at = guess.clamp(left.start, left.end - 1);
            let page = run.page(at)?;
            match page.binary_search(&self) {
                Err(0) => (left.end, guess) = (at, at.saturating_sub(1 + pages_from(page[0]))),
                Err(end) if end == page.len() => {
                    (left.start, guess) = (at + 1, at + 1 + pages_from(page[end - 1]));
                }
                found => return Ok(found.is_ok()),
            }
        }
        Ok(false)
    }
}

impl Item for Fingerprint {
    const PER_PAGE: usize = 507;

    fn reference(&self) -> Reference {
        Reference(u128::from(u64::from_be_bytes(self.0)).to_be_bytes())
    }
}

/// A place in a statement: after a block, with the account's running hash there.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Bookmark {
    pub through: Height,
    pub hash: Hash,
}

/// The runs have every reference that the account has used under protocol version 5, up to the mark.
#[derive(BorshSerialize, BorshDeserialize)]
struct Manifest {
    mark: Bookmark,
    runs: Vec<RunName>,
}

#[derive(Clone)]
struct Index(PathBuf);

impl Index {
    fn manifest(&self) -> io::Result<Manifest> {
        let bytes = fs::read(self.0.join(MANIFEST))?;
        let parts = bytes.split_first_chunk().filter(|(sum, rest)| **sum == Hash::raw(rest).0);
        borsh::from_slice(parts.ok_or(io::ErrorKind::InvalidData)?.1)
    }

    fn path(&self, name: RunName) -> PathBuf {
        self.0.join(format!("{:016x}.run", name.id))
    }

    fn run(&self, name: RunName) -> io::Result<Run<Fingerprint>> {
        Run::open(self.path(name), name)
    }

    /// Its mark, if it has none of `references`.
    fn lacks(&self, references: &[Reference]) -> io::Result<Option<Bookmark>> {
        let wanted = Vec::from_iter(references.iter().map(|&it| Fingerprint::of(it)));
        let Manifest { mark, runs } = self.manifest()?;
        for name in runs {
            if !Fingerprint::among(&wanted, &self.run(name)?)?.is_empty() {
                return Ok(None);
            }
        }
        Ok(Some(mark))
    }

    /// Replaces the index by `runs` and `new`, which reach `mark`. The caller holds the lock.
    fn extend(
        &self,
        mut runs: Vec<RunName>,
        mut new: Vec<Fingerprint>,
        mark: Bookmark,
    ) -> io::Result<()> {
        // Readers of the manifest that is replaced may still open its runs.
        let mut kept = Vec::from_iter(runs.iter().map(|&name| self.path(name)));
        kept.extend([MANIFEST, DirectoryLock::FILE_NAME].map(|name| self.0.join(name)));
        let mut all =
            fs::read_dir(&self.0)?.map_ok(|entry| entry.path()).filter_ok(|it| !kept.contains(it));
        all.try_for_each(|path| fs::remove_file(path?))?;
        new.sort_unstable();
        let (mut count, mut merged) = (new.len() as u64, Vec::new());
        while let Some(name) =
            runs.pop_if(|it| it.count <= 2 * count && it.count + count <= MAX_MERGED)
        {
            count += name.count;
            merged.push(self.run(name)?);
        }
        if count > 0 {
            let is_first = |one: &io::Result<_>, other: &io::Result<_>| {
                one.as_ref().ok() <= other.as_ref().ok()
            };
            let old = merged.iter().map(Run::items).kmerge_by(is_first);
            let name = RunName { id: rand::random(), count };
            Run::write(self.path(name), name, old.merge_by(new.into_iter().map(Ok), is_first))?;
            runs.push(name);
        }
        let manifest = encode(&Manifest { mark, runs });
        files::replace(&self.0.join(MANIFEST), &[&Hash::raw(&manifest).0, &manifest[..]].concat())
    }

    /// Has it built anew if `error` means damage.
    fn discard_after(&self, error: &io::Error) {
        if matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::NotFound) {
            self.discard();
        }
    }

    fn discard(&self) {
        drop(fs::remove_file(self.0.join(MANIFEST)));
    }
}

impl Light {
    fn index(&self, account: AccountId) -> Option<Index> {
        Some(Index(self.state_dir("used")?.join(account.to_string())))
    }

    /// A mark up to which `account` has used none of `references` under protocol version 5, if this
    /// machine has one. The caller must see that the statement goes on from there.
    pub(crate) async fn unused_up_to(
        &self,
        account: AccountId,
        references: &[Reference],
    ) -> Option<Bookmark> {
        let index = self.index(account).filter(|it| it.0.join(MANIFEST).exists())?;
        let references = references.to_vec();
        off_thread(move || {
            index.lacks(&references).inspect_err(|it| index.discard_after(it)).ok()?
        })
        .await
    }

    /// Follows a lasting account's statement for ever, and keeps eight bytes of each of its orders on
    /// this machine. [`Self::lookup_as`] then proves "unpaid" without the older entries.
    pub async fn index_references(
        &self,
        account: AccountId,
        on_step: impl Fn(Result<Height>),
    ) -> Infallible {
        let (sender, index) = loop {
            match (self.sender(account).await, self.index(account)) {
                (Ok(Some(sender)), Some(index)) if sender.floor().is_none() => {
                    break (sender, index);
                }
                (Ok(Some(_)), _) => std::future::pending().await,
                _ => sleep(PAUSE_AFTER_FAILURE).await,
            }
        };
        loop {
            let reached = self.extend_index(&sender, &index).await;
            let pause = if reached.is_ok() { PERIOD } else { PAUSE_AFTER_FAILURE };
            on_step(reached);
            sleep(pause).await;
        }
    }

    /// Gives the height that the index reaches.
    async fn extend_index(&self, sender: &Sender, index: &Index) -> Result<Height> {
        let dir: &Path = &index.0;
        files::create_directory(dir, 0o700).map_err(FileError::at(dir))?;
        let lock = DirectoryLock::try_lock(dir);
        let (stored, runs) = index.manifest().ok().map(|it| (it.mark, it.runs)).unzip();
        // Another copy of the gateway is at it.
        let Ok(lock) = lock else { return Ok(stored.map(|it| it.through).unwrap_or_default()) };
        let at_start =
            Bookmark { through: sender.height, hash: sender.account.posting.entries_hash };
        let mut mark = stored.or(sender.has_been_silent().then_some(at_start));
        let (mut new, tip) = (Vec::new(), self.height());
        while mark.is_none_or(|it| it.through < tip) && new.len() < MAX_UNWRITTEN {
            let from = mark.map_or(sender.log_since, |it| it.through.next());
            let (known, start) = (mark.map(|it| it.hash), Instant::now());
            let page = self.statement_page_after(known, sender.id(), from, tip).await?;
            if known.is_some_and(|hash| hash != page.opening_hash) {
                index.discard();
                return Err(Error::OtherCursor);
            }
            new.extend(
                page.entries.iter().filter_map(Sent::of).map(|it| Fingerprint::of(it.reference)),
            );
            mark = Some(Bookmark { through: page.through, hash: page.closing_hash });
            // Payments come first, here and at the node.
            sleep(start.elapsed() / 2).await;
        }
        let (mark, own) = (mark.expect("a page was read"), index.clone());
        if stored.is_none_or(|it| it.hash != mark.hash) {
            let write = move || {
                let _lock = lock;
                own.extend(runs.unwrap_or_default(), new, mark)
                    .inspect_err(|it| own.discard_after(it))
            };
            off_thread(write).await.map_err(FileError::at(dir))?;
        }
        Ok(mark.through)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn a_run_has_exactly_its_fingerprints_however_they_are_spread() {
        let (dir, mut rng) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
        let print = |number: u64| Fingerprint(number.to_be_bytes());
        for most_shift in [1, 64] {
            let even =
                (0..3000).map(|_| (rng.random::<u64>() >> rng.random_range(0..most_shift)) & !1);
            let (even, name) = (Vec::from_iter(even.sorted()), RunName { id: 1, count: 3000 });
            let run =
                Run::write(dir.path().join("run"), name, even.iter().map(|&it| Ok(print(it))))
                    .unwrap();
            for number in even {
                assert_eq!(
                    [number, number + 1].map(|it| print(it).is_in(&run).unwrap()),
                    [true, false]
                );
            }
        }
    }

    #[test]
    fn no_merge_or_damage_makes_a_used_reference_look_unused() {
        let (dir, mut rng) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
        let (index, mut used) = (Index(dir.path().to_owned()), Vec::new());
        for height in 1..=24 {
            let new = Vec::from_iter((0..height % 4 * 50).map(|_| Reference(rng.random())));
            let mark = Bookmark { through: Height(height), hash: Hash(rng.random()) };
            let runs = index.manifest().map(|it| it.runs).unwrap_or_default();
            index.extend(runs, new.iter().map(|&it| Fingerprint::of(it)).collect(), mark).unwrap();
            used.extend(new);
            assert_eq!(index.lacks(&[Reference(rng.random())]).unwrap(), Some(mark));
        }
        assert!(used.iter().all(|&it| index.lacks(&[it]).unwrap().is_none()));
        let paths = Vec::from_iter(fs::read_dir(&dir).unwrap().map(|it| it.unwrap().path()));
        assert!(paths.len() <= 8, "{paths:?}");
        for path in paths {
            let bytes = fs::read(&path).unwrap();
            let (mut flipped, at) = (bytes.clone(), rng.random_range(0..bytes.len()));
            flipped[at] ^= 1;
            for damaged in [&flipped, &bytes[..at], &bytes] {
                fs::write(&path, damaged).unwrap();
                assert!(used.iter().all(|&it| !matches!(index.lacks(&[it]), Ok(Some(_)))));
            }
        }
    }
}
