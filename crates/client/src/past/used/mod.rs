//! An account's index: fingerprints of the references in its verified statement, up to some block. So
//! "unpaid" needs only the statement after that. It is a cache: without it, nodes are asked
//! (journal/proving-unpaid.md).

mod heights;
mod names;
mod plain;

use std::collections::HashSet;
use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use keyturn_chain::{AccountId, Height, Reference, encode};
use keyturn_crypto::Hash;
use keyturn_files::{DirectoryLock, files};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

pub(crate) use self::heights::{Hits, Side};
pub use self::names::UsedNames;
pub(crate) use self::names::{Currency, OpenNames};
pub(crate) use self::plain::UsedSpellings;
use super::run::{Item, Run, RunName};
use crate::light::off_thread;
use crate::log::Sender;
use crate::{Light, Result};

/// The directories of a lasting account's index, and of release 0.4.1's, which lacks what it has received.
const LASTING: &str = "seen";
const LASTING_OF_0_4: &str = "used";
const MANIFEST: &str = "manifest";
/// A look-up reads the entries of about this much time.
const PERIOD: Duration = Duration::from_secs(2);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(20);
/// New fingerprints wait in memory for this long, or until there are this many.
const STORE_PERIOD: Duration = Duration::from_secs(10);
const MAX_UNSTORED: usize = 1 << 20;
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

impl Bookmark {
    fn of(sender: &Sender) -> Self {
        Self { through: sender.height, hash: sender.account.posting.entries_hash }
    }
}

/// The mark says which part of the statement the runs are of.
#[derive(BorshSerialize, BorshDeserialize)]
struct Manifest<M> {
    mark: M,
    runs: Vec<RunName>,
}

#[derive(Clone)]
struct Index(PathBuf);

#[derive(Clone)]
struct Runs<T, M> {
    runs: Arc<[Run<T>]>,
    mark: M,
}

type Stored = Runs<Fingerprint, Bookmark>;

impl<T: Item, M: BorshDeserialize> Runs<T, M> {
    fn open(index: &Index) -> io::Result<Self> {
        let manifest = index.manifest()?;
        let runs = manifest.runs.into_iter().map(|name| index.run(name));
        Ok(Self { runs: runs.collect::<io::Result<_>>()?, mark: manifest.mark })
    }
}

impl Index {
    fn manifest<M: BorshDeserialize>(&self) -> io::Result<Manifest<M>> {
        let bytes = fs::read(self.0.join(MANIFEST))?;
        let parts = bytes.split_first_chunk().filter(|(sum, rest)| **sum == Hash::raw(rest).0);
        borsh::from_slice(parts.ok_or(io::ErrorKind::InvalidData)?.1)
    }

    fn path(&self, name: RunName) -> PathBuf {
        self.0.join(format!("{:016x}.run", name.id))
    }

    fn run<T: Item>(&self, name: RunName) -> io::Result<Run<T>> {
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
    fn extend<T: Item + Ord>(
        &self,
        mut runs: Vec<RunName>,
        mut new: Vec<T>,
        mark: impl BorshSerialize,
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
            merged.push(self.run::<T>(name)?);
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

    /// Brings it up to `mark`, given all that is `new` since `base`.
    fn store(
        &self,
        base: Option<Stored>,
        mut new: Vec<Fingerprint>,
        mark: Bookmark,
    ) -> io::Result<Stored> {
        files::create_directory(&self.0, 0o700)?;
        let _lock = DirectoryLock::try_lock(&self.0)?;
        let start = base.as_ref().map(|it| it.mark.through);
        let runs = match Stored::open(self) {
            Ok(ahead) if ahead.mark.through >= mark.through => return Ok(ahead),
            Ok(found) if Some(found.mark.through) >= start => {
                found.runs.iter().map(|it| it.name).collect()
            }
            // The directory was deleted or put back, and this process still has the files open.
            _ => {
                for item in base.iter().flat_map(|it| it.runs.iter()).flat_map(Run::items) {
                    new.push(item?);
                }
                Vec::new()
            }
        };
        self.extend(runs, new, mark)?;
        Stored::open(self)
    }

    /// Sets its mark back to `to` and keeps all that it has, unless another process has moved it `from` there.
    fn rewind(&self, from: Bookmark, to: Bookmark) -> io::Result<Stored> {
        let _lock = DirectoryLock::try_lock(&self.0)?;
        let Manifest::<Bookmark> { mark, runs } = self.manifest()?;
        if mark == from {
            self.extend::<Fingerprint>(runs, Vec::new(), to)?;
        }
        Stored::open(self)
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
    fn index(&self, directory: &str, account: AccountId) -> Option<Index> {
        Some(Index(self.state_dir(directory)?.join(account.to_string())))
    }

    /// A mark up to which the lasting `account` has used none of `references` under protocol version 5,
    /// if this machine has one. The caller must see that the statement goes on from there.
    pub(crate) async fn unused_up_to(
        &self,
        account: AccountId,
        references: &[Reference],
    ) -> Option<Bookmark> {
        let wanted = Vec::from_iter(references.iter().map(|&it| Fingerprint::of(it)));
        if let Some((mark, found)) = self.search_open_index(account, wanted).await {
            return found.is_empty().then_some(mark);
        }
        let both = [LASTING, LASTING_OF_0_4].map(|directory| self.index(directory, account));
        let kept =
            Vec::from_iter(both.into_iter().flatten().filter(|it| it.0.join(MANIFEST).exists()));
        if kept.is_empty() {
            return None;
        }
        let references = references.to_vec();
        let lacks = move |index: &Index| {
            index.lacks(&references).inspect_err(|it| index.discard_after(it)).ok()?
        };
        off_thread(move || kept.iter().filter_map(lacks).max_by_key(|it| it.through)).await
    }

    /// Follows an account's statement for ever, and keeps a few bytes of each of its entries on this machine.
    /// [`Self::lookup_as`] and [`Self::received_from`] then prove "unpaid" without the older entries, and a
    /// [`Teller`](crate::Teller) asks no node for a name's other spellings.
    pub async fn index_references(
        &self,
        account: AccountId,
        on_step: impl Fn(Result<Height>),
    ) -> Infallible {
        let (sender, read_at) = loop {
            match (Instant::now(), self.sender(account).await) {
                (asked, Ok(Some(sender))) => break (sender, asked),
                _ => sleep(PERIOD).await,
            }
        };
        let (index, is_dated) = (self.index_of(&sender), sender.floor().is_some());
        let (heights, (step, followed)) = (index.start_heights(&sender), watch::channel(None));
        let follow = async {
            loop {
                let reached = match is_dated {
                    true => index.catch_up().await,
                    false => index.follow(&sender, read_at).await,
                };
                let pause = if reached.is_ok() || is_dated { PERIOD } else { PAUSE_AFTER_FAILURE };
                step.send_replace(index.mark().filter(|_| reached.is_ok()));
                on_step(reached);
                sleep(pause).await;
            }
        };
        tokio::select! {
            never = follow => never,
            never = heights.follow(self, followed) => never,
            never = index.plain().follow(self, &index) => never,
        }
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
            let runs = index.manifest::<Bookmark>().map(|it| it.runs).unwrap_or_default();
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
