//! The references that a dated account has paid under. The chain forgets each after a window, and would
//! then pay a retry that has another `created` (journal/bugs/dated-retry-paid-twice.md).
//!
//! Each process follows the statement for itself, so none waits for another. The directory `names`
//! spares the next one that reading, and keeps what nodes have pruned since.

use std::collections::HashSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{AccountId, Entry, Height, Reference, encode};
use keyturn_files::{DirectoryLock, FileError, files};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Bookmark, Fingerprint, Index};
use crate::light::off_thread;
use crate::past::run::Run;
use crate::{Error, Light, Result, Statement};

/// New fingerprints wait in memory for this long, or until there are this many.
const STORE_PERIOD: Duration = Duration::from_secs(10);
const MAX_UNSTORED: usize = 1 << 20;

/// Tells whether a dated account has already paid under a reference with another `created`.
pub struct UsedNames {
    light: Light,
    account: AccountId,
    index: Option<Index>,
    known: Mutex<Known>,
    /// Held while the statement is read. It has the time of the last attempt to store.
    reading: tokio::sync::Mutex<Option<Instant>>,
}

#[derive(Default)]
struct Known {
    stored: Option<Stored>,
    /// Those of the blocks after `stored`, up to `mark`.
    recent: HashSet<Fingerprint>,
    mark: Option<Bookmark>,
    /// A time at which no block was above `mark`.
    current_at: Option<Instant>,
    /// The last height that was skipped because all nodes had pruned it.
    skipped: Option<Height>,
}

#[derive(Clone)]
struct Stored {
    runs: Arc<[Run<Fingerprint>]>,
    mark: Bookmark,
}

impl Stored {
    fn open(index: &Index) -> io::Result<Self> {
        let manifest = index.manifest()?;
        let runs = manifest.runs.into_iter().map(|name| index.run(name));
        Ok(Self { runs: runs.collect::<io::Result<_>>()?, mark: manifest.mark })
    }
}

fn of_name(reference: Reference, created: Option<u64>) -> Fingerprint {
    Fingerprint::of_bytes(&encode(&(reference, created)))
}

fn fingerprints(entries: &[Entry]) -> impl Iterator<Item = Fingerprint> {
    entries.iter().filter(|it| it.role.is_senders()).flat_map(|entry| {
        let taken = (!entry.outcome.is_rejected()).then(|| Fingerprint::of(entry.reference));
        taken.into_iter().chain([of_name(entry.reference, entry.details.created)])
    })
}

/// Whether every node has pruned it. One that is down may still have it.
fn is_gone(error: &Error) -> bool {
    error.is_pruned() && !matches!(error, Error::Mixed { .. })
}

/// The lowest height above `pruned` and up to `last` at which `read` works, with what it gives.
async fn first_kept<T, F: Future<Output = Result<T>>>(
    mut pruned: Height,
    last: Height,
    read: impl Fn(Height) -> F,
) -> Result<Option<(Height, T)>> {
    let (mut kept, mut first) = (last.next(), None);
    while pruned.next() < kept {
        let middle = Height(pruned.0.midpoint(kept.0));
        match read(middle).await {
            Err(error) if is_gone(&error) => pruned = middle,
            found => (kept, first) = (middle, Some((middle, found?))),
        }
    }
    Ok(first)
}

impl UsedNames {
    pub fn open(light: Light, account: AccountId) -> Self {
        let index = light.state_dir("names").map(|dir| Index(dir.join(account.to_string())));
        let stored = index.as_ref().and_then(|it| Stored::open(it).ok());
        let known = Known { mark: stored.as_ref().map(|it| it.mark), stored, ..Known::default() };
        Self { light, account, index, known: Mutex::new(known), reading: None.into() }
    }

    /// Whether it has read the whole statement once.
    pub fn is_built(&self) -> bool {
        self.known.lock().current_at.is_some()
    }

    /// The last height whose orders it has had to leave out since the last call.
    pub fn take_skipped(&self) -> Option<Height> {
        self.known.lock().skipped.take()
    }

    /// Whether an order under `reference` has taken effect, while none with this `created` has an
    /// outcome. It may miss the last quarter of a window, in which the chain itself refuses the reference.
    pub async fn is_taken(&self, reference: Reference, created: Option<u64>) -> Result<bool> {
        let window = u32::try_from(self.light.genesis().window_blocks).unwrap_or(u32::MAX);
        let (asked, slack) = (Instant::now(), self.light.block_time() * (window / 4));
        let is_current = |known: &Known| known.current_at.is_some_and(|at| at + slack >= asked);
        let wanted = [Fingerprint::of(reference), of_name(reference, created)];
        let (recent, stored) = loop {
            if let Some(known) = Some(self.known.lock()).filter(|it| is_current(it)) {
                break (wanted.map(|it| known.recent.contains(&it)), known.stored.clone());
            }
            let mut turn = self.reading.lock().await;
            if !is_current(&self.known.lock()) {
                self.read_on(&mut turn).await?;
            }
        };
        let search = move || {
            let has = |which: usize| {
                let mut runs = stored.iter().flat_map(|it| it.runs.iter());
                runs.try_fold(recent[which], |has, run| {
                    io::Result::Ok(has || wanted[which].is_in(run)?)
                })
            };
            Ok(has(0)? && !has(1)?)
        };
        off_thread(search).await.map_err(|error: io::Error| {
            if error.kind() == io::ErrorKind::InvalidData {
                self.start_anew();
            }
            FileError::at(&self.index.as_ref().expect("it has runs").0)(error).into()
        })
    }

    /// Reads the statement up to the newest block, and gives that height.
    pub async fn catch_up(&self) -> Result<Height> {
        self.read_on(&mut *self.reading.lock().await).await
    }

    async fn read_on(&self, stored_at: &mut Option<Instant>) -> Result<Height> {
        let began = Instant::now();
        let (state, tip) = self.light.account(self.account).await?;
        let end = Bookmark { through: tip, hash: state.posting.entries_hash };
        loop {
            let mark = {
                let mut known = self.known.lock();
                if known.mark.is_some_and(|it| it.through >= tip || it.hash == end.hash) {
                    known.mark = known.mark.filter(|it| it.through >= tip).or(Some(end));
                    known.current_at = Some(began);
                    break;
                }
                known.mark
            };
            let from = mark.map_or(Height::GENESIS, |it| it.through.next());
            let hash = mark.map(|it| it.hash);
            match self.light.statement_page_after(hash, self.account, from, tip).await {
                Ok(page) if hash.is_some_and(|it| it != page.opening_hash) => {
                    self.start_anew();
                    return Err(Error::OtherCursor);
                }
                Err(error) if is_gone(&error) => {
                    let read = |from| self.light.statement_page(self.account, from, tip);
                    let page = first_kept(from, tip, read).await?.map(|(_, page)| page);
                    let last = page.as_ref().map_or(tip, |it| it.from.back(1));
                    self.read_blocks(from, last).await?;
                    self.take_in(mark, page, end);
                }
                page => self.take_in(mark, Some(page?), end),
            }
            self.store_if_due(stored_at).await;
        }
        self.store_if_due(stored_at).await;
        Ok(tip)
    }

    /// Takes in those of these blocks that nodes still have. A page of the statement needs the
    /// account's entries before it, so none shows the first ones after a pruned entry.
    async fn read_blocks(&self, from: Height, last: Height) -> Result<()> {
        let read = |height| async move { self.light.commits(height, true).next().await.map(drop) };
        let first = first_kept(from.back(1), last, read).await?.map_or(last.next(), |it| it.0);
        if first > from.max(Height(1)) {
            self.known.lock().skipped = Some(first.back(1));
        }
        let mut blocks = self.light.commits(first, true);
        for _ in first.0..=last.0 {
            let (header, body) = blocks.next().await?;
            let entries =
                Entry::of_account(&self.account, header.height, &body.expect("it was asked for"));
            self.known.lock().recent.extend(fingerprints(&entries));
        }
        Ok(())
    }

    /// Moves on from the mark `before`, to the end of `page` or else to `end`.
    fn take_in(&self, before: Option<Bookmark>, page: Option<Statement>, end: Bookmark) {
        let new = Vec::from_iter(page.iter().flat_map(|it| fingerprints(&it.entries)));
        let reached =
            page.map_or(end, |it| Bookmark { through: it.through, hash: it.closing_hash });
        let mut known = self.known.lock();
        // A search may have found damage meanwhile, and have had it start anew.
        if known.mark == before {
            known.recent.extend(new);
            known.mark = Some(reached);
        }
    }

    /// What cannot be stored now stays in memory.
    async fn store_if_due(&self, stored_at: &mut Option<Instant>) {
        let (index, base, new, mark) = {
            let known = self.known.lock();
            let (Some(index), Some(mark)) = (self.index.clone(), known.mark) else { return };
            let base = known.stored.as_ref().map(|it| it.mark);
            let pause = STORE_PERIOD / if known.recent.len() < MAX_UNSTORED { 1 } else { 10 };
            if base.is_some_and(|it| it.hash == mark.hash)
                || stored_at.is_some_and(|at| at.elapsed() < pause)
            {
                return;
            }
            (index, known.stored.clone(), Vec::from_iter(known.recent.iter().copied()), mark)
        };
        let stored = off_thread(move || store(&index, base, new, mark)).await;
        *stored_at = Some(Instant::now());
        let mut known = self.known.lock();
        if let (Ok(stored), true) = (stored, known.mark == Some(mark)) {
            (known.mark, known.stored, known.recent) =
                (Some(stored.mark), Some(stored), HashSet::new());
        }
    }

    fn start_anew(&self) {
        self.index.iter().for_each(Index::discard);
        *self.known.lock() = Known::default();
    }
}

/// Brings `index` up to `mark`, given all that is `new` since `base`.
fn store(
    index: &Index,
    base: Option<Stored>,
    mut new: Vec<Fingerprint>,
    mark: Bookmark,
) -> io::Result<Stored> {
    files::create_directory(&index.0, 0o700)?;
    let _lock = DirectoryLock::try_lock(&index.0)?;
    let start = base.as_ref().map(|it| it.mark.through);
    let runs = match Stored::open(index) {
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
    index.extend(runs, new, mark)?;
    Stored::open(index)
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use keyturn_api::ErrorCode::Pruned;

    use super::*;

    #[tokio::test]
    async fn no_block_is_skipped_while_a_node_that_may_have_it_is_away() {
        let pruned = Error::Api { node: "one".to_owned(), error: Pruned.because("gone") };
        let below_7 = |error: Error| {
            move |height| ready(if height < Height(7) { Err(error.clone()) } else { Ok(()) })
        };
        let first = first_kept(Height(0), Height(20), below_7(pruned.clone())).await;
        assert_eq!(first, Ok(Some((Height(7), ()))));
        let mixed =
            Error::Mixed { wrong: pruned.into(), transient: Error::Busy.into(), is_lone: false };
        assert!(first_kept(Height(0), Height(20), below_7(mixed)).await.is_err());
    }
}
