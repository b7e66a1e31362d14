//! An index that a process keeps up to date.
//!
//! A dated account's has the references that it has used. The chain forgets each after a window,
//! and would then pay a retry that has another `created` (journal/bugs/dated-retry-paid-twice.md). A
//! lasting account's has all references of its statement.
//!
//! Each process follows the statement for itself, so none waits for another. The directory spares the
//! next one that reading, and keeps what nodes have pruned since.

mod reading;
mod storing;

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Weak};
use std::{fmt, io};

use keyturn_chain::{AccountId, AccountKind, Entry, Height, Reference, Role, encode};
use keyturn_files::FileError;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::heights::Heights;
use super::plain::PlainPayments;
use super::{Bookmark, Fingerprint, Index, LASTING, Stored};
use crate::light::off_thread;
use crate::log::Sender;
use crate::{Light, Result};

/// A client keeps the indexes of about this many accounts open.
const MAX_OPEN: usize = 64;

/// How new an index must be for a search.
#[derive(Clone, Copy)]
pub(crate) enum Currency {
    /// It has every block that was committed before this time.
    At(Instant),
    /// It may miss the last quarter of a window, in which the chain itself refuses a dated reference.
    Recent,
    Through(Height),
}

impl Currency {
    pub fn present() -> Self {
        Self::At(Instant::now())
    }
}

/// Tells whether a dated account has already used a reference with another `created`.
pub struct UsedNames {
    light: Light,
    account: AccountId,
    index: Option<Index>,
    shared: Arc<Shared>,
}

/// What all of a client's calls know of its accounts.
#[derive(Default)]
pub(crate) struct OpenNames(Mutex<HashMap<AccountId, Arc<Shared>>>);

impl fmt::Debug for OpenNames {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("OpenNames").finish_non_exhaustive()
    }
}

impl OpenNames {
    pub(super) fn heights(&self, account: AccountId) -> Option<Arc<Heights>> {
        self.0.lock().get(&account)?.heights.lock().upgrade()
    }
}

struct Shared {
    kind: AccountKind,
    known: Mutex<Known>,
    /// It gets each page that is read for this index.
    plain: Arc<PlainPayments>,
    /// So does this, while the account is followed.
    heights: Mutex<Weak<Heights>>,
    /// Held while the statement is read.
    reading: tokio::sync::Mutex<()>,
    /// Held while the directory is written, which no search waits for. It has the time of the last attempt.
    storing: tokio::sync::Mutex<Option<Instant>>,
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

fn of_name(reference: Reference, created: Option<u64>) -> Fingerprint {
    Fingerprint::of_bytes(&encode(&(reference, created)))
}

/// Release 0.5.0 may share the directory, and relies on these.
fn of_received(reference: Reference) -> Fingerprint {
    Fingerprint::of_bytes(&encode(&(reference, "received")))
}

/// Whether another account has ordered it, and it was not rejected.
fn is_received(entry: &Entry) -> bool {
    !entry.role.is_senders() && !entry.outcome.is_rejected()
}

fn fingerprints(kind: AccountKind, entries: &[Entry]) -> impl Iterator<Item = Fingerprint> {
    let of_entry = move |entry: &Entry| match (kind, entry.role.is_senders()) {
        (AccountKind::Dated, true) => {
            let name = of_name(entry.reference, entry.details.created);
            // The rejection of a payment is final too.
            let is_payment =
                matches!(entry.role, Role::Payer | Role::Reserver | Role::Opener | Role::Canceller);
            let is_taken = is_payment || !entry.outcome.is_rejected();
            [is_taken.then(|| Fingerprint::of(entry.reference)), Some(name)]
        }
        (AccountKind::Lasting, true) => [Some(Fingerprint::of(entry.reference)), None],
        (_, false) => [is_received(entry).then(|| of_received(entry.reference)), None],
    };
    entries.iter().flat_map(of_entry).flatten()
}

impl Light {
    /// The index of the dated `account`, which all clones of this client share.
    pub fn used_names(&self, account: AccountId) -> UsedNames {
        self.open_index(account, AccountKind::Dated)
    }

    pub(crate) fn index_of(&self, sender: &Sender) -> UsedNames {
        self.open_index(sender.id(), sender.account.standing.kind())
    }

    /// Whether this process's index of `account` has seen it receive under any of `references`. It skips blocks
    /// with none of the account's own orders, so "no" proves nothing.
    pub(crate) async fn has_seen_received(
        &self,
        account: AccountId,
        references: &[Reference],
    ) -> bool {
        let Some(index) = self.built_index(account) else { return false };
        let wanted = references.iter().copied().map(of_received).collect();
        index.search_as_it_is(wanted).await.is_some_and(|(_, found)| !found.is_empty())
    }

    /// Drops each of `references` that this process's index of `account` shows to have had no lasting order
    /// up to its height. It asks no node, so it also works in a halt.
    pub async fn drop_unlogged(
        &self,
        account: AccountId,
        references: &mut Vec<(Reference, Height)>,
    ) {
        let Some(index) = self.built_index(account) else { return };
        let wanted = references.iter().map(|it| index.of_lasting(it.0)).collect();
        if let Some((mark, found)) = index.search_as_it_is(wanted).await {
            references.retain(|it| mark.through < it.1 || found.contains(&index.of_lasting(it.0)));
        }
    }

    fn built_index(&self, account: AccountId) -> Option<UsedNames> {
        let kind = self.open_names().0.lock().get(&account)?.kind;
        Some(self.open_index(account, kind)).filter(UsedNames::is_built)
    }

    /// `None` unless this process has built an index of the lasting `account`. It reads no block.
    pub(super) async fn search_open_index(
        &self,
        account: AccountId,
        wanted: Vec<Fingerprint>,
    ) -> Option<(Bookmark, HashSet<Fingerprint>)> {
        let index =
            self.built_index(account).filter(|it| it.shared.kind == AccountKind::Lasting)?;
        index.search_as_it_is(wanted).await
    }

    fn open_index(&self, account: AccountId, kind: AccountKind) -> UsedNames {
        let index = self.index(if kind == AccountKind::Dated { "names" } else { LASTING }, account);
        let mut open = self.open_names().0.lock();
        if open.len() >= MAX_OPEN && !open.contains_key(&account) {
            // Only stored runs hold files open.
            open.retain(|_, it| Arc::strong_count(it) > 1 || it.known.lock().stored.is_none());
        }
        let shared = open.entry(account).or_insert_with(|| {
            let stored = index.as_ref().and_then(|it| Stored::open(it).ok());
            let mark = stored.as_ref().map(|it| it.mark);
            let known = Mutex::new(Known { mark, stored, ..Known::default() });
            let plain = PlainPayments::open(self, account).into();
            let (heights, reading, storing) = Default::default();
            Arc::new(Shared { kind, known, plain, heights, reading, storing })
        });
        UsedNames { light: self.clone(), account, index, shared: shared.clone() }
    }
}

impl UsedNames {
    /// Whether it has read the whole statement, and has found no hole since.
    pub fn is_built(&self) -> bool {
        self.shared.known.lock().current_at.is_some()
    }

    pub(super) fn plain(&self) -> &Arc<PlainPayments> {
        &self.shared.plain
    }

    /// It serves searches for as long as the caller holds it.
    pub(super) fn start_heights(&self, sender: &Sender) -> Arc<Heights> {
        let heights = Arc::new(Heights::open(&self.light, sender));
        *self.shared.heights.lock() = Arc::downgrade(&heights);
        heights
    }

    /// `None` unless it is built.
    pub(super) fn mark(&self) -> Option<Bookmark> {
        let known = self.shared.known.lock();
        known.current_at.and(known.mark)
    }

    /// A place in the statement that is as new as `currency`. It builds no index.
    pub(super) async fn mark_at(&self, currency: Currency) -> Result<Bookmark> {
        if self.is_built()
            && let Ok((mark, _)) = self.search(Vec::new(), currency).await
        {
            return Ok(mark);
        }
        let (proof, header) = self.light.quick_account(self.account).await?;
        Ok(Bookmark { through: header.height, hash: proof.account.posting.entries_hash })
    }

    /// For each reference and `created`: whether an order under that reference has had an outcome, and
    /// whether the one with that `created` has an outcome.
    pub(crate) async fn uses(
        &self,
        names: &[(Reference, Option<u64>)],
        currency: Currency,
    ) -> Result<Vec<[bool; 2]>> {
        let prints =
            |&(reference, created)| [Fingerprint::of(reference), of_name(reference, created)];
        let wanted = Vec::from_iter(names.iter().map(prints));
        let (_, found) = self.search(wanted.as_flattened().to_vec(), currency).await?;
        Ok(wanted.iter().map(|both| both.map(|it| found.contains(&it))).collect())
    }

    /// One of `references` under which only orders with a `created` have had outcomes.
    pub async fn taken_among(&self, references: &[Reference]) -> Result<Option<Reference>> {
        let names = Vec::from_iter(references.iter().map(|&it| (it, None)));
        let uses = self.uses(&names, Currency::Recent).await?;
        Ok(references.iter().zip(uses).find(|it| it.1 == [true, false]).map(|it| *it.0))
    }

    /// Those of `references` that the log has. `None` unless it [is built](Self::is_built).
    pub(crate) async fn lasting_among(
        &self,
        references: &[Reference],
        currency: Currency,
    ) -> Result<Option<HashSet<Reference>>> {
        if !self.is_built() {
            return Ok(None);
        }
        let print = |&reference: &Reference| self.of_lasting(reference);
        let (_, found) = self.search(references.iter().map(print).collect(), currency).await?;
        let is_found = |it: &&Reference| !found.is_empty() && found.contains(&print(it));
        Ok(Some(references.iter().filter(is_found).copied().collect()))
    }

    fn of_lasting(&self, reference: Reference) -> Fingerprint {
        match self.shared.kind {
            AccountKind::Dated => of_name(reference, None),
            AccountKind::Lasting => Fingerprint::of(reference),
        }
    }

    /// It reads no block.
    async fn search_as_it_is(
        &self,
        wanted: Vec<Fingerprint>,
    ) -> Option<(Bookmark, HashSet<Fingerprint>)> {
        self.search(wanted, Currency::Through(Height::GENESIS)).await.ok()
    }

    /// Its mark, and those of `wanted` that it has. Searches that wait together share one reading.
    async fn search(
        &self,
        wanted: Vec<Fingerprint>,
        currency: Currency,
    ) -> Result<(Bookmark, HashSet<Fingerprint>)> {
        let window = u32::try_from(self.light.genesis().window_blocks).unwrap_or(u32::MAX);
        let (now, height) = (Instant::now(), self.light.height());
        let (since, oldest) = match currency {
            Currency::At(time) => (Some(time), Height::GENESIS),
            Currency::Recent => {
                let slack = self.light.block_time() * (window / 4);
                (now.checked_sub(slack), height.back((window / 4).into()))
            }
            // A committee is known one block before it starts.
            Currency::Through(end) => (None, end.min(height)),
        };
        let current_mark = |known: &Known| {
            let is_new = |at: Instant| Some(at) >= since;
            known.mark.filter(|it| it.through >= oldest && known.current_at.is_some_and(is_new))
        };
        let (mark, mut found, stored) = loop {
            if let known = self.shared.known.lock()
                && let Some(mark) = current_mark(&known)
            {
                let recent = wanted.iter().filter(|it| known.recent.contains(it));
                break (mark, recent.copied().collect::<HashSet<_>>(), known.stored.clone());
            }
            let turn = self.shared.reading.lock().await;
            if current_mark(&self.shared.known.lock()).is_none() {
                Box::pin(self.read_on(currency)).await?;
                drop(turn);
                if matches!(currency, Currency::Recent) {
                    self.store_if_due().await;
                }
            }
        };
        let search = move || {
            for run in stored.iter().flat_map(|it| it.runs.iter()) {
                found.extend(Fingerprint::among(&wanted, run)?);
            }
            Ok((mark, found))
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
        // Payments may wait behind this reading, once it is built.
        let currency = if self.is_built() { Currency::present() } else { Currency::Recent };
        let turn = self.shared.reading.lock().await;
        let read = self.read_on(currency).await;
        drop(turn);
        if read.is_err() {
            self.store_now().await
        } else {
            self.store_if_due().await
        }
        read
    }

    /// Brings a lasting account's index up to the newest verified block, and stores it. Unlike
    /// [`Self::catch_up`] it asks for no newer one. `sender` was the account's state at `read_at`.
    pub(super) async fn follow(&self, sender: &Sender, read_at: Instant) -> Result<Height> {
        let turn = self.shared.reading.lock().await;
        let read = self.read_to(sender, self.light.height(), read_at).await;
        drop(turn);
        self.store_now().await;
        read
    }

    /// Stores a run's own payments, which nodes may have pruned before the next run reads them.
    pub async fn keep(&self) -> Result<()> {
        if self.shared.known.lock().mark.is_some() {
            // In an outage, a reading may not end before the process does.
            self.store_now().await;
            let _turn = self.shared.reading.lock().await;
            self.read_on(Currency::Recent).await?;
            self.store_now().await;
        }
        Ok(())
    }

    fn start_anew(&self) {
        self.index.iter().for_each(Index::discard);
        let mut known = self.shared.known.lock();
        *known = Known { was_built: known.was_built, ..Known::default() };
    }
}
