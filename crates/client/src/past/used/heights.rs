//! The heights at which an account has received under each reference, and a dated one has ordered under it
//! (journal/silence-is-no-proof.md).
//!
//! It speaks only for its [`Span`], in which it has every such entry. That begins wherever a process first
//! reads the statement, and grows both ways. A search reads the statement itself outside it.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{AccountId, Entry, Height, Reference, Role, encode};
use keyturn_crypto::Hash;
use keyturn_files::{DirectoryLock, files};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::{
    Bookmark, Fingerprint, Index, MAX_UNSTORED, PAUSE_AFTER_FAILURE, PERIOD, Runs, STORE_PERIOD,
};
use crate::light::{Backwards, off_thread};
use crate::log::Sender;
use crate::past::run::{Item, Run};
use crate::{Light, Result, Statement};

const DIRECTORY: &str = "heights";

/// The kinds of entry that the index has.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize)]
pub(crate) enum Side {
    /// A payment to the account, a hold for it, or the end of that.
    Received,
    /// An order of a dated account. The chain's log has those of a lasting one.
    Ordered,
}

impl Side {
    pub fn of(entry: &Entry) -> Option<Self> {
        match entry.role {
            Role::Receiver | Role::Creditor => Some(Self::Received),
            role => role.is_senders().then_some(Self::Ordered),
        }
    }

    fn name(self, reference: Reference) -> Fingerprint {
        Fingerprint::of_bytes(&encode(&(reference, self)))
    }
}

/// The heights from `from` through the mark.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Span {
    pub from: Height,
    pub mark: Bookmark,
}

impl Span {
    /// The one with no heights, just after `mark`. An account with no entry before that has had none.
    fn after(mark: Bookmark) -> Self {
        let is_first = mark.hash == Hash::default();
        Self { from: if is_first { Height::GENESIS } else { mark.through.next() }, mark }
    }

    fn has(self, height: Height) -> bool {
        (self.from..=self.mark.through).contains(&height)
    }

    fn covers(self, other: Self) -> bool {
        self.from <= other.from && other.mark.through <= self.mark.through
    }

    /// `None` if there is a hole between them.
    fn join(self, other: Self) -> Option<Self> {
        let mark = std::cmp::max_by_key(other.mark, self.mark, |it| it.through);
        let meet = self.from.max(other.from) <= self.mark.through.min(other.mark.through).next();
        meet.then_some(Self { from: self.from.min(other.from), mark })
    }
}

/// What the index knows of some references.
pub(crate) struct Hits {
    pub span: Span,
    /// In rising order. No other block of the span has a sought entry.
    pub heights: Vec<Height>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct Located {
    name: Fingerprint,
    height: Height,
    /// Of the counterparty, since many payers may use one reference.
    tag: [u8; 4],
}

impl Item for Located {
    const PER_PAGE: usize = 203;

    fn reference(&self) -> Reference {
        self.name.reference()
    }
}

fn tag(account: AccountId) -> [u8; 4] {
    *account.0.last_chunk().expect("an id is longer")
}

type Stored = Runs<Located, Span>;

pub(super) struct Heights {
    account: AccountId,
    is_dated: bool,
    index: Option<Index>,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    span: Option<Span>,
    /// Whether the mark is proved to be of this chain. A stored one may be of blocks that were given up.
    is_proved: bool,
    stored: Option<Stored>,
    /// All of the span's entries that `stored` lacks.
    recent: BTreeSet<Located>,
}

impl Known {
    fn starting(span: Span) -> Self {
        Self { span: Some(span), is_proved: true, ..Self::default() }
    }
}

impl Heights {
    pub fn open(light: &Light, sender: &Sender) -> Self {
        let (account, proved) = (sender.id(), Bookmark::of(sender));
        let index = light.index(DIRECTORY, account);
        let stored = index.as_ref().and_then(|it| Stored::open(it).ok());
        let mut known =
            Known { span: stored.as_ref().map(|it| it.mark), stored, ..Known::default() };
        let is_proved = |it: Bookmark| it.hash == proved.hash && it.through <= proved.through;
        known.is_proved = known.span.is_some_and(|it| is_proved(it.mark));
        Self { account, is_dated: sender.floor().is_some(), index, known: known.into() }
    }

    fn located(&self, page: &Statement) -> Vec<Located> {
        let locate = |entry: &Entry| {
            let side = Side::of(entry).filter(|it| self.is_dated || *it == Side::Received)?;
            let (name, tag) = (side.name(entry.reference), tag(entry.counterparty));
            Some(Located { name, height: entry.height, tag })
        };
        page.entries.iter().filter_map(locate).collect()
    }

    /// Takes a verified page if it goes on from the mark, and says whether the mark is at its end by then.
    pub fn take_in(&self, page: &Statement) -> bool {
        let (new, mut known) = (self.located(page), self.known.lock());
        if known.span.is_none() {
            let before = Bookmark { through: page.from.back(1), hash: page.opening_hash };
            *known = Known::starting(Span::after(before));
        }
        let Known { span: Some(span), is_proved, recent, .. } = &mut *known else { return false };
        let mark = span.mark;
        if page.through <= mark.through {
            return true;
        }
        let known_entries = page.entries.iter().take_while(|it| it.height <= mark.through);
        if known_entries.fold(page.opening_hash, |hash, it| it.hash_after(&hash)) != mark.hash {
            return false;
        }
        recent.extend(new.into_iter().filter(|it| it.height > mark.through));
        (span.mark, *is_proved) =
            (Bookmark { through: page.through, hash: page.closing_hash }, true);
        true
    }

    /// Keeps it up to date for ever. `followed` has the mark of the account's other index after each of its
    /// steps, unless that has failed. Its pages come here too, so this seldom reads one.
    pub async fn follow(
        &self,
        light: &Light,
        mut followed: watch::Receiver<Option<Bookmark>>,
    ) -> Infallible {
        let forwards = async {
            loop {
                followed.changed().await.expect("the other index is followed as long");
                let goal = *followed.borrow_and_update();
                if self.read_on(light, goal).await.is_err() {
                    sleep(PAUSE_AFTER_FAILURE).await;
                }
            }
        };
        let backwards = async {
            loop {
                let read = self.read_back(light).await;
                sleep(if read.is_ok() { PERIOD / 8 } else { PAUSE_AFTER_FAILURE }).await;
            }
        };
        let storing = async {
            let mut stored_at = None::<Instant>;
            loop {
                let is_full = self.known.lock().recent.len() >= MAX_UNSTORED;
                if (is_full || stored_at.is_none_or(|it| it.elapsed() >= STORE_PERIOD))
                    && self.store().await
                {
                    stored_at = Some(Instant::now());
                }
                sleep(PERIOD / 2).await;
            }
        };
        tokio::select! {
            never = forwards => never,
            never = backwards => never,
            never = storing => never,
        }
    }

    async fn read_on(&self, light: &Light, goal: Option<Bookmark>) -> Result<()> {
        let goal = goal.filter(|it| it.through <= light.height());
        let to = goal.map_or(light.height(), |it| it.through);
        loop {
            let mark = match &mut *self.known.lock() {
                Known { span: Some(span), .. } if span.mark.through >= to => return Ok(()),
                Known { span: Some(span), is_proved: true, .. }
                    if goal.is_some_and(|it| it.hash == span.mark.hash) =>
                {
                    span.mark.through = to;
                    return Ok(());
                }
                known => known.span.map(|it| it.mark),
            };
            if let Some(Bookmark { through, hash }) = mark {
                match light.statement_page_after(Some(hash), self.account, through.next(), to).await
                {
                    Ok(page) if self.take_in(&page) => continue,
                    Err(error) if !error.is_gone() => return Err(error),
                    _ => {}
                }
            }
            // Nothing leads on from the mark, so a new span begins.
            let (account, through) = light.account(self.account).await?;
            let mut known = self.known.lock();
            if known.span.map(|it| it.mark) == mark {
                let hash = account.posting.entries_hash;
                *known = Known::starting(Span::after(Bookmark { through, hash }));
                self.index.iter().for_each(Index::discard);
            }
        }
    }

    /// Lowers the start of the span as far as nodes have the statement.
    async fn read_back(&self, light: &Light) -> Result<()> {
        let start = |known: &Known| known.span.filter(|_| known.is_proved).map(|it| it.from);
        let Some(mut from) = start(&self.known.lock()).filter(|it| *it > Height::GENESIS) else {
            return Ok(());
        };
        let mut pages = Backwards::new(light, self.account, Height::GENESIS..from);
        loop {
            let began = Instant::now();
            let Some(page) = pages.next().await? else { return Ok(()) };
            let new = self.located(&page);
            match &mut *self.known.lock() {
                Known { span: Some(span), recent, .. } if span.from == from => {
                    recent.extend(new);
                    from = pages.reached();
                    span.from = from;
                }
                _ => return Ok(()),
            }
            // No payment waits for this, so those come first, here and at the node.
            sleep(began.elapsed() / 2).await;
        }
    }

    /// Says whether there was anything to store. What cannot be stored stays in memory.
    async fn store(&self) -> bool {
        let (index, base, new, span) = {
            let known = self.known.lock();
            let (Some(index), Some(span), true) = (self.index.clone(), known.span, known.is_proved)
            else {
                return false;
            };
            let is_same = |it: Span| it.from <= span.from && it.mark.hash == span.mark.hash;
            if known.stored.as_ref().is_some_and(|it| is_same(it.mark)) {
                return false;
            }
            (index, known.stored.clone(), known.recent.clone(), span)
        };
        let Ok(stored) = off_thread(move || store(&index, base, new, span)).await else {
            return true;
        };
        let mut known = self.known.lock();
        // A new span may have begun meanwhile.
        if let Some(own) = known.span.as_mut().filter(|it| it.covers(span)) {
            own.from = own.from.min(stored.mark.from);
            known.recent.retain(|it| !span.has(it.height));
            known.stored = Some(stored);
        }
        true
    }

    /// `None` unless it can speak for any span.
    pub async fn search(
        &self,
        side: Side,
        references: impl Iterator<Item = Reference>,
        counterparty: Option<AccountId>,
    ) -> Option<Hits> {
        if side == Side::Ordered && !self.is_dated {
            return None;
        }
        let names = BTreeSet::from_iter(references.map(|it| side.name(it)));
        let (span, mut found, stored) = {
            let known = self.known.lock();
            let named = |&name| {
                let first = Located { name, height: Height::GENESIS, tag: [0; 4] };
                known.recent.range(first..).take_while(move |it| it.name == name)
            };
            let recent = Vec::from_iter(names.iter().flat_map(named).copied());
            (known.span.filter(|_| known.is_proved)?, recent, known.stored.clone())
        };
        let search = move || {
            let wanted = Vec::from_iter(names.iter().map(|it| (it.reference(), 0)));
            let mut runs = stored.iter().flat_map(|it| it.runs.iter());
            runs.try_for_each(|run| run.find(&wanted, &mut found)).map(|()| found)
        };
        let found = off_thread(search).await.inspect_err(|error| {
            if error.kind() == io::ErrorKind::InvalidData {
                self.index.iter().for_each(Index::discard);
                *self.known.lock() = Known::starting(Span::after(span.mark));
            }
        });
        let is_sought =
            |it: &Located| span.has(it.height) && counterparty.is_none_or(|id| tag(id) == it.tag);
        let heights =
            BTreeSet::from_iter(found.ok()?.into_iter().filter(is_sought).map(|it| it.height));
        Some(Hits { span, heights: heights.into_iter().collect() })
    }
}

/// Has the directory cover `span`, of which `new` has all that `base` lacks. Other processes write there too.
fn store(
    index: &Index,
    base: Option<Stored>,
    mut new: BTreeSet<Located>,
    mut span: Span,
) -> io::Result<Stored> {
    files::create_directory(&index.0, 0o700)?;
    let _lock = DirectoryLock::try_lock(&index.0)?;
    let has_base = |it: &Stored| base.as_ref().is_none_or(|base| it.mark.covers(base.mark));
    let found = Stored::open(index).ok().filter(has_base);
    let mut runs = Vec::new();
    if let Some((joined, found)) = found.and_then(|it| Some((span.join(it.mark)?, it))) {
        new.retain(|it| !found.mark.has(it.height));
        (span, runs) = (joined, found.runs.iter().map(|it| it.name).collect());
    } else {
        for item in base.iter().flat_map(|it| it.runs.iter()).flat_map(Run::items) {
            new.insert(item?);
        }
    }
    index.extend(runs, Vec::from_iter(new), span)?;
    Stored::open(index)
}

impl Light {
    /// The heights at which `account` has an entry of `side` under one of `references`, with this
    /// `counterparty` if one is given. `None` unless this process [follows](Self::index_references) it.
    pub(crate) async fn heights_of(
        &self,
        account: AccountId,
        side: Side,
        references: impl Iterator<Item = Reference>,
        counterparty: Option<AccountId>,
    ) -> Option<Hits> {
        let heights: Arc<Heights> = self.open_names().heights(account)?;
        heights.search(side, references, counterparty).await
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn at(height: u64) -> Located {
        let name = Side::Received.name(Reference([height as u8 % 7; 16]));
        Located { name, height: Height(height), tag: [0; 4] }
    }

    #[test]
    fn a_directory_has_every_entry_of_its_span_however_its_writers_interleave() {
        let (dir, mut rng) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
        let index = Index(dir.path().to_owned());
        let mut writers: [Option<Stored>; 3] = Default::default();
        for _ in 0..300 {
            if rng.random_ratio(1, 20) {
                index.discard();
            }
            let writer = &mut writers[rng.random_range(0..3)];
            let base = writer.take().filter(|_| rng.random_ratio(3, 4));
            let start = rng.random_range(500..900);
            let old = base.as_ref().map(|it| it.mark);
            let (low, high) = old.map_or((start, start), |it| (it.from.0, it.mark.through.0));
            let from = Height(low).back(rng.random_range(0..20));
            let through = Height(high + rng.random_range(0..20));
            let span = Span { from, mark: Bookmark { through, hash: Hash([1; 32]) } };
            let new = (from.0..=through.0).map(at);
            let new = new.filter(|it| old.is_none_or(|old| !old.has(it.height))).collect();
            let stored = store(&index, base, new, span).unwrap();
            assert!(stored.mark.covers(span));
            let all = stored.runs.iter().flat_map(Run::items).map(Result::unwrap);
            let whole = (stored.mark.from.0..=stored.mark.mark.through.0).map(at);
            assert!(BTreeSet::from_iter(all) == BTreeSet::from_iter(whole));
            *writer = Some(stored);
        }
    }
}
