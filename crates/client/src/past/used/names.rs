//! An index that a process keeps up to date.
//!
//! A dated account's has the references that it has paid under. The chain forgets each after a window,
//! and would then pay a retry that has another `created` (journal/bugs/dated-retry-paid-twice.md). A
//! lasting account's has all references of its statement.
//!
//! Each process follows the statement for itself, so none waits for another. The directory spares the
//! next one that reading, and keeps what nodes have pruned since.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use futures_util::future::join_all;
use keyturn_api::CommitQuery;
use keyturn_chain::{AccountId, AccountKind, Entry, Height, Outcome, Reason, Reference, encode};
use keyturn_files::FileError;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::plain::PlainPayments;
use super::{Bookmark, Fingerprint, Index, LASTING, LASTING_OF_0_4, Stored};
use crate::light::off_thread;
use crate::log::Sender;
use crate::{Error, Light, Notice, Result, Statement};

/// New fingerprints wait in memory for this long, or until there are this many.
const STORE_PERIOD: Duration = Duration::from_secs(10);
const MAX_UNSTORED: usize = 1 << 20;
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

/// Tells whether a dated account has already paid under a reference with another `created`.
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

struct Shared {
    kind: AccountKind,
    known: Mutex<Known>,
    /// It gets each page that is read for this index.
    plain: Arc<PlainPayments>,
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

/// A gateway takes the short spelling of a pacs.008 transaction so, and pays under the long one
/// (journal/claims-of-transactions.md).
fn is_claim(Entry { details, outcome, .. }: &Entry) -> bool {
    let is_marked = details.created.is_none() && details.memo.as_bytes().starts_with(b"pacs.008");
    is_marked && *outcome == Outcome::Rejected(Reason::ZeroAmount)
}

fn of_received(reference: Reference) -> Fingerprint {
    Fingerprint::of_bytes(&encode(&(reference, "received")))
}

/// Whether another account has ordered it, and it was not rejected.
pub(crate) fn is_received(entry: &Entry) -> bool {
    !entry.role.is_senders() && !entry.outcome.is_rejected()
}

fn fingerprints(kind: AccountKind, entries: &[Entry]) -> impl Iterator<Item = Fingerprint> {
    let of_entry = move |entry: &Entry| match (kind, entry.role.is_senders()) {
        (AccountKind::Dated, true) => {
            let is_taken = !entry.outcome.is_rejected() || is_claim(entry);
            let taken = is_taken.then(|| Fingerprint::of(entry.reference));
            [taken, Some(of_name(entry.reference, entry.details.created))]
        }
        (AccountKind::Lasting, true) => [Some(Fingerprint::of(entry.reference)), None],
        (_, false) => [is_received(entry).then(|| of_received(entry.reference)), None],
    };
    entries.iter().flat_map(of_entry).flatten()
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
        self.open_index(account, AccountKind::Dated)
    }

    pub(crate) fn index_of(&self, sender: &Sender) -> UsedNames {
        self.open_index(sender.id(), sender.account.standing.kind())
    }

    /// The mark of `account`'s index, and whether it has received under `reference` by then. A dated account's
    /// index lacks what release 0.4.1 has read for it, so that serves only if its caller `is_dated`.
    pub(crate) async fn received_up_to(
        &self,
        account: AccountId,
        reference: Reference,
        is_dated: bool,
    ) -> Option<(Bookmark, bool)> {
        let index = self.built_index(account)?;
        let index = (is_dated || index.shared.kind == AccountKind::Lasting).then_some(index)?;
        let (mark, found) = index.search_as_it_is(vec![of_received(reference)]).await?;
        Some((mark, !found.is_empty()))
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
            Arc::new(Shared { kind, known, plain, reading: ().into(), storing: None.into() })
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

    /// For each reference and `created`: whether an order under that reference has taken effect, and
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

    /// One of `references` under which only orders with a `created` have had outcomes, of which one took
    /// effect.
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

    async fn read_on(&self, currency: Currency) -> Result<Height> {
        let began = Instant::now();
        let (proof, header) = match currency {
            Currency::Recent => self.light.account_proof(self.account).await?,
            _ => self.light.quick_account(self.account).await?,
        };
        let log_since = proof.state.log.map(|it| it.since).unwrap_or_default();
        let sender = Sender { account: proof.account, height: header.height, log_since };
        self.read_to(&sender, sender.height, began).await
    }

    /// Reads through the verified height `tip`, which was not below the newest block at `current_at`.
    async fn read_to(&self, sender: &Sender, tip: Height, current_at: Instant) -> Result<Height> {
        let is_dated = self.shared.kind == AccountKind::Dated;
        let proved = Bookmark::of(sender);
        loop {
            let (mark, was_built) = {
                let mut known = self.shared.known.lock();
                let is_unchanged = match known.mark {
                    Some(mark) => mark.through < proved.through && mark.hash == proved.hash,
                    None if is_dated => {
                        !sender.may_have_ordered(self.light.genesis(), Height::GENESIS, tip)
                    }
                    None => sender.account.posting.entries == 0,
                };
                if is_unchanged {
                    known.mark = Some(proved);
                }
                if known.mark.is_some_and(|it| it.through >= tip) {
                    known.current_at = known.current_at.max(Some(current_at));
                    known.was_built = true;
                    return Ok(tip);
                }
                (known.mark, known.was_built)
            };
            let start = Instant::now();
            match is_dated {
                true => self.read_dated_page(sender, mark, proved).await?,
                false => self.read_lasting_page(sender, mark, proved, tip).await?,
            }
            if !was_built || self.shared.known.lock().recent.len() >= MAX_UNSTORED {
                self.store_if_due().await;
            }
            if !was_built && !is_dated {
                // No payment waits for this, so those come first, here and at the node.
                sleep(start.elapsed() / 2).await;
            }
        }
    }

    /// It has no holes, since only its silence proves that a reference is unused.
    async fn read_lasting_page(
        &self,
        sender: &Sender,
        mark: Option<Bookmark>,
        proved: Bookmark,
        tip: Height,
    ) -> Result<()> {
        let from = mark.map_or(sender.log_since, |it| it.through.next());
        let hash = mark.map(|it| it.hash);
        match self.light.statement_page_after(hash, self.account, from, tip).await {
            Ok(page) if hash.is_some_and(|it| it != page.opening_hash) => self.start_anew(),
            // Only what it has received is lost.
            Err(error)
                if error.is_pruned() && from <= proved.through && sender.has_been_silent() =>
            {
                self.take_in(mark, None, proved)
            }
            Err(error) if error.is_pruned() => {
                let old = self.light.index(LASTING_OF_0_4, self.account);
                let old =
                    old.and_then(|it| Stored::open(&it).ok()).filter(|it| it.mark.through >= from);
                let mut known = self.shared.known.lock();
                let Some(old) = old else {
                    known.current_at = None;
                    return Err(error);
                };
                *known = Known { mark: Some(old.mark), stored: Some(old), ..Known::default() };
            }
            page => self.take_in(mark, Some(page?), proved),
        }
        Ok(())
    }

    async fn read_dated_page(
        &self,
        sender: &Sender,
        mark: Option<Bookmark>,
        end: Bookmark,
    ) -> Result<()> {
        let (from, tip) = (mark.map_or(Height::GENESIS, |it| it.through.next()), end.through);
        let hash = mark.map(|it| it.hash);
        if mark.is_none() && self.jump_to_first_order(sender, mark).await? {
            return Ok(());
        }
        let page = self.light.statement_page_after(hash, self.account, from, tip).await;
        let is_pruned = mark.is_some() && page.as_ref().is_err_and(Error::is_pruned);
        if is_pruned && self.jump_to_first_order(sender, mark).await? {
            return Ok(());
        }
        match page {
            Ok(page) if hash.is_some_and(|it| it != page.opening_hash) => self.start_anew(),
            Err(error) if is_gone(&error) => {
                let read = |from| self.light.statement_page(self.account, from, tip);
                let page = first_kept(from, tip, read).await?.map(|(_, page)| page);
                let last = page.as_ref().map_or(tip, |it| it.from.back(1));
                self.read_blocks(sender, from, last).await?;
                self.take_in(mark, page, end);
            }
            page => self.take_in(mark, Some(page?), end),
        }
        Ok(())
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
        self.shared.known.lock().recent.extend(fingerprints(self.shared.kind, &entries));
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
            self.shared.known.lock().recent.extend(fingerprints(self.shared.kind, &entries));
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
        page.iter().for_each(|it| self.shared.plain.take_in(&self.light, it));
        let new =
            Vec::from_iter(page.iter().flat_map(|it| fingerprints(self.shared.kind, &it.entries)));
        let reached =
            page.map_or(end, |it| Bookmark { through: it.through, hash: it.closing_hash });
        let mut known = self.shared.known.lock();
        // A search may have found damage meanwhile, and have had it start anew.
        if known.mark == before {
            known.recent.extend(new);
            known.mark = Some(reached);
        }
    }

    async fn store_if_due(&self) {
        if let Ok(mut stored_at) = self.shared.storing.try_lock() {
            let is_full = self.shared.known.lock().recent.len() >= MAX_UNSTORED;
            let pause = STORE_PERIOD / if is_full { 10 } else { 1 };
            if stored_at.is_none_or(|at| at.elapsed() >= pause) {
                self.store(&mut stored_at).await;
            }
        }
    }

    async fn store_now(&self) {
        self.store(&mut *self.shared.storing.lock().await).await;
    }

    /// What cannot be stored now stays in memory. The statement may be read on meanwhile.
    async fn store(&self, stored_at: &mut Option<Instant>) {
        let (index, base, new, mark) = {
            let known = self.shared.known.lock();
            let (Some(index), Some(mark)) = (self.index.clone(), known.mark) else { return };
            if known.stored.as_ref().is_some_and(|it| it.mark.hash == mark.hash) {
                return;
            }
            (index, known.stored.clone(), Vec::from_iter(known.recent.iter().copied()), mark)
        };
        let (before, written) = (base.as_ref().map(|it| it.mark), new.clone());
        let stored = off_thread(move || index.store(base, new, mark)).await;
        *stored_at = Some(Instant::now());
        let mut known = self.shared.known.lock();
        // It may have started anew meanwhile.
        let goes_on = known.stored.as_ref().map(|it| it.mark) == before
            && known.mark.is_some_and(|it| it.through >= mark.through);
        if let (Ok(stored), true) = (stored, goes_on) {
            written.iter().for_each(|it| _ = known.recent.remove(it));
            known.mark =
                known.mark.filter(|it| it.through > stored.mark.through).or(Some(stored.mark));
            known.stored = Some(stored);
        }
    }

    fn start_anew(&self) {
        self.index.iter().for_each(Index::discard);
        let mut known = self.shared.known.lock();
        *known = Known { was_built: known.was_built, ..Known::default() };
    }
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
