//! The references that a dated account has paid under. The chain forgets each after a window, and would
//! then pay a retry that has another `created` (journal/bugs/dated-retry-paid-twice.md).
//!
//! Each process follows the statement for itself, so none waits for another. The directory `names`
//! spares the next one that reading, and keeps what nodes have pruned since.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use futures_util::future::join_all;
use keyturn_api::CommitQuery;
use keyturn_chain::{AccountId, Entry, Height, Outcome, Reason, Reference, encode};
use keyturn_files::{DirectoryLock, FileError, files};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Bookmark, Fingerprint, Index};
use crate::light::off_thread;
use crate::log::Sender;
use crate::past::run::Run;
use crate::{Error, Light, Notice, Result, Statement};

/// New fingerprints wait in memory for this long, or until there are this many.
const STORE_PERIOD: Duration = Duration::from_secs(10);
const MAX_UNSTORED: usize = 1 << 20;
/// A client keeps the indexes of about this many accounts open.
const MAX_OPEN: usize = 64;

/// Tells whether a dated account has already paid under a reference with another `created`.
pub struct UsedNames {
    light: Light,
    account: AccountId,
    index: Option<Index>,
    shared: Arc<Shared>,
}

/// What all of a client's calls know of its dated accounts.
#[derive(Default)]
pub(crate) struct OpenNames(Mutex<HashMap<AccountId, Arc<Shared>>>);

impl fmt::Debug for OpenNames {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("OpenNames").finish_non_exhaustive()
    }
}

struct Shared {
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
    /// Whether it has ever reached the newest block. Nobody has accepted a hole that comes later.
    was_built: bool,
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

/// A gateway takes the short spelling of a pacs.008 transaction so, and pays under the long one
/// (journal/claims-of-transactions.md).
fn is_claim(Entry { details, outcome, .. }: &Entry) -> bool {
    let is_marked = details.created.is_none() && details.memo.as_bytes().starts_with(b"pacs.008");
    is_marked && *outcome == Outcome::Rejected(Reason::ZeroAmount)
}

fn fingerprints(entries: &[Entry]) -> impl Iterator<Item = Fingerprint> {
    entries.iter().filter(|it| it.role.is_senders()).flat_map(|entry| {
        let is_taken = !entry.outcome.is_rejected() || is_claim(entry);
        let taken = is_taken.then(|| Fingerprint::of(entry.reference));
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

impl Light {
    /// The index of the dated `account`, which all clones of this client share.
    pub fn used_names(&self, account: AccountId) -> UsedNames {
        let index = self.state_dir("names").map(|dir| Index(dir.join(account.to_string())));
        let mut open = self.open_names().0.lock();
        if open.len() >= MAX_OPEN && !open.contains_key(&account) {
            // Only stored runs hold files open.
            open.retain(|_, it| Arc::strong_count(it) > 1 || it.known.lock().stored.is_none());
        }
        let shared = open.entry(account).or_insert_with(|| {
            let stored = index.as_ref().and_then(|it| Stored::open(it).ok());
            let mark = stored.as_ref().map(|it| it.mark);
            let known = Mutex::new(Known { mark, stored, ..Known::default() });
            Arc::new(Shared { known, reading: None.into() })
        });
        UsedNames { light: self.clone(), account, index, shared: shared.clone() }
    }
}

impl UsedNames {
    /// Whether it has read the whole statement, and has found no hole since.
    pub fn is_built(&self) -> bool {
        self.shared.known.lock().current_at.is_some()
    }

    /// For each reference and `created`: whether an order under that reference has taken effect, and
    /// whether the one with that `created` has an outcome. It may miss the last quarter of a window, in
    /// which the chain itself refuses the reference.
    pub(crate) async fn uses(&self, names: &[(Reference, Option<u64>)]) -> Result<Vec<[bool; 2]>> {
        let window = u32::try_from(self.light.genesis().window_blocks).unwrap_or(u32::MAX);
        let (asked, slack) = (Instant::now(), self.light.block_time() * (window / 4));
        let oldest = self.light.height().back((window / 4).into());
        let is_current = |known: &Known| {
            known.current_at.is_some_and(|at| at + slack >= asked)
                && known.mark.is_some_and(|it| it.through >= oldest)
        };
        let prints =
            |&(reference, created)| [Fingerprint::of(reference), of_name(reference, created)];
        let wanted = Vec::from_iter(names.iter().map(prints));
        let (mut found, stored) = loop {
            if let Some(known) = Some(self.shared.known.lock()).filter(|it| is_current(it)) {
                let recent = wanted.as_flattened().iter().filter(|it| known.recent.contains(it));
                break (recent.copied().collect::<HashSet<_>>(), known.stored.clone());
            }
            let mut turn = self.shared.reading.lock().await;
            if !is_current(&self.shared.known.lock()) {
                Box::pin(self.read_on(&mut turn)).await?;
            }
        };
        let search = move || {
            for run in stored.iter().flat_map(|it| it.runs.iter()) {
                found.extend(Fingerprint::among(wanted.as_flattened(), run)?);
            }
            Ok(wanted.iter().map(|both| both.map(|it| found.contains(&it))).collect())
        };
        off_thread(search).await.map_err(|error: io::Error| {
            if error.kind() == io::ErrorKind::InvalidData {
                self.start_anew();
            }
            FileError::at(&self.index.as_ref().expect("it has runs").0)(error).into()
        })
    }

    /// Whether an order under `reference` has taken effect, while none with this `created` has an outcome.
    pub async fn is_taken(&self, reference: Reference, created: Option<u64>) -> Result<bool> {
        Ok(self.uses(&[(reference, created)]).await? == [[true, false]])
    }

    /// Reads the statement up to the newest block, and gives that height.
    pub async fn catch_up(&self) -> Result<Height> {
        let read = self.read_on(&mut *self.shared.reading.lock().await).await;
        if read.is_err() {
            self.store_if_due(&mut None).await;
        }
        read
    }

    /// Stores a run's own payments, which nodes may have pruned before the next run reads them.
    pub async fn keep(&self) -> Result<()> {
        if self.shared.known.lock().mark.is_some() {
            // In an outage, a reading may not end before the process does.
            self.store_if_due(&mut None).await;
            let mut stored_at = self.shared.reading.lock().await;
            self.read_on(&mut stored_at).await?;
            self.store_if_due(&mut None).await;
        }
        Ok(())
    }

    async fn read_on(&self, stored_at: &mut Option<Instant>) -> Result<Height> {
        let began = Instant::now();
        let (proof, header) = self.light.account_proof(self.account).await?;
        let (tip, log_since) = (header.height, proof.state.log.map(|it| it.since));
        let end = Bookmark { through: tip, hash: proof.account.posting.entries_hash };
        let log_since = log_since.unwrap_or_default();
        let sender = Sender { account: proof.account, height: tip, log_since };
        loop {
            let mark = {
                let mut known = self.shared.known.lock();
                let is_done = match known.mark {
                    Some(mark) => mark.through >= tip || mark.hash == end.hash,
                    None => !sender.may_have_ordered(self.light.genesis(), Height::GENESIS, tip),
                };
                if is_done {
                    known.mark = known.mark.filter(|it| it.through >= tip).or(Some(end));
                    (known.current_at, known.was_built) = (Some(began), true);
                    break;
                }
                known.mark
            };
            let from = mark.map_or(Height::GENESIS, |it| it.through.next());
            let hash = mark.map(|it| it.hash);
            if mark.is_none() && self.jump_to_first_order(&sender, mark).await? {
                continue;
            }
            let page = self.light.statement_page_after(hash, self.account, from, tip).await;
            let is_pruned = mark.is_some() && page.as_ref().is_err_and(Error::is_pruned);
            if is_pruned && self.jump_to_first_order(&sender, mark).await? {
                continue;
            }
            match page {
                Ok(page) if hash.is_some_and(|it| it != page.opening_hash) => self.start_anew(),
                Err(error) if is_gone(&error) => {
                    let read = |from| self.light.statement_page(self.account, from, tip);
                    let page = first_kept(from, tip, read).await?.map(|(_, page)| page);
                    let last = page.as_ref().map_or(tip, |it| it.from.back(1));
                    self.read_blocks(&sender, from, last).await?;
                    self.take_in(mark, page, end);
                }
                page => self.take_in(mark, Some(page?), end),
            }
            self.store_if_due(stored_at).await;
        }
        self.store_if_due(stored_at).await;
        Ok(tip)
    }

    /// Goes on from the block of the first order after `mark`, if the floor shows which that is and a node
    /// has it. The entries before it then do not matter, whoever has pruned them.
    async fn jump_to_first_order(&self, sender: &Sender, mark: Option<Bookmark>) -> Result<bool> {
        let from = mark.map_or(Height::GENESIS, |it| it.through.next());
        let Some(through) = sender.first_order(self.light.genesis(), from) else {
            return Ok(false);
        };
        let body = match self.light.commits(through, true).next().await {
            Err(error) if error.is_pruned() => return Ok(false),
            block => block?.1.expect("it was asked for"),
        };
        let Some((_, posting)) = body.posting(&self.account) else { return Ok(false) };
        let entries = Entry::of_account(&self.account, through, &body);
        self.shared.known.lock().recent.extend(fingerprints(&entries));
        self.take_in(mark, None, Bookmark { through, hash: posting.entries_hash });
        Ok(true)
    }

    /// Takes in the orders of these blocks. A page of the statement needs the account's entries before
    /// it, so none shows the first ones after a pruned entry.
    async fn read_blocks(&self, sender: &Sender, from: Height, last: Height) -> Result<()> {
        let may_have_ordered = |from, to| sender.may_have_ordered(self.light.genesis(), from, to);
        if !may_have_ordered(from, last) {
            return Ok(());
        }
        let read = |height| async move { self.light.commits(height, true).next().await.map(drop) };
        let mut next = first_kept(from.back(1), last, read).await?.map_or(last.next(), |it| it.0);
        if next > from.max(Height(1)) && may_have_ordered(from, next.back(1)) {
            self.skip_through(next.back(1)).await?;
        }
        let mut blocks = self.light.commits(next, true);
        while next <= last && may_have_ordered(next, last) {
            let body = blocks.next().await?.1.expect("it was asked for");
            let entries = Entry::of_account(&self.account, next, &body);
            self.shared.known.lock().recent.extend(fingerprints(&entries));
            self.light.notify(Notice::Statement { through: next, to: sender.height });
            next = next.next();
        }
        Ok(())
    }

    /// Fails unless the user does without the blocks up to `through`, and each node says that it has
    /// pruned them. The hole would outlast whatever keeps a node from answering now.
    async fn skip_through(&self, through: Height) -> Result<()> {
        let query =
            CommitQuery { from: Some(through), certificates: Some(false), transfers: Some(true) };
        for answer in join_all(self.light.pool().nodes.iter().map(|it| it.commits(&query))).await {
            match answer {
                Err(error) if error.is_pruned() => {}
                Err(error) => return Err(error),
                Ok(_) => return Err(Error::NoStatement),
            }
        }
        let mut known = self.shared.known.lock();
        if known.was_built || !self.light.options().allow_pruned_references {
            known.current_at = None;
            return Err(Error::Unindexed { through });
        }
        drop(known);
        let lack =
            format!("the index lacks the references up to height {through}, which are pruned");
        self.light.notify(Notice::Warning(lack));
        Ok(())
    }

    /// Moves on from the mark `before`, to the end of `page` or else to `end`.
    fn take_in(&self, before: Option<Bookmark>, page: Option<Statement>, end: Bookmark) {
        let new = Vec::from_iter(page.iter().flat_map(|it| fingerprints(&it.entries)));
        let reached =
            page.map_or(end, |it| Bookmark { through: it.through, hash: it.closing_hash });
        let mut known = self.shared.known.lock();
        // A search may have found damage meanwhile, and have had it start anew.
        if known.mark == before {
            known.recent.extend(new);
            known.mark = Some(reached);
        }
    }

    /// What cannot be stored now stays in memory.
    async fn store_if_due(&self, stored_at: &mut Option<Instant>) {
        let (index, base, new, mark) = {
            let known = self.shared.known.lock();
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
        let count = new.len();
        let stored = off_thread(move || store(&index, base, new, mark)).await;
        *stored_at = Some(Instant::now());
        let mut known = self.shared.known.lock();
        if let (Ok(stored), true) =
            (stored, known.mark == Some(mark) && known.recent.len() == count)
        {
            (known.mark, known.stored, known.recent) =
                (Some(stored.mark), Some(stored), HashSet::new());
        }
    }

    fn start_anew(&self) {
        self.index.iter().for_each(Index::discard);
        let mut known = self.shared.known.lock();
        *known = Known { was_built: known.was_built, ..Known::default() };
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
