//! Finds the rare spellings of `BIC/TXID` under which an earlier release has paid
//! (journal/one-name-for-a-payment.md).
//!
//! A name has about 2,400, and the chain has only their hashes. So this keeps the references of the account's
//! *plain* orders: all that can have been signed before protocol version 7, but for a gateway's marked
//! transactions and their claims. Neither an order's action nor its amount or outcome matters, since a look-up
//! knows none of them.

use std::convert::Infallible;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use hashbrown::HashSet;
use keyturn_chain::{AccountId, Entry, Height, LogProof, Reference};
use keyturn_crypto::{Hash, ProtocolVersion};
use keyturn_names::has_mark;
use parking_lot::RwLock;
use rayon::prelude::*;
use tokio::time::{Instant, sleep};

use super::{
    Bookmark, Currency, Fingerprint, Index, PAUSE_AFTER_FAILURE, PERIOD, Stored, UsedNames,
};
use crate::light::off_thread;
use crate::log::{Awaited, Sender};
use crate::past::run::Run;
use crate::past::{Extent, Wanted};
use crate::record::Sent;
use crate::{Error, Light, ReferenceText, Result, Statement};

/// With no list of plain payments, the spellings of this many names are asked for together.
const NAMES_AT_ONCE: usize = 64;

/// Release 0.5.0 keeps `plain`, whose mark lies beyond orders that it has left out.
const DIRECTORY: &str = "unmarked";

/// The rare spellings that an account may have used.
pub(crate) struct UsedSpellings {
    /// Those of each name.
    pub each: Vec<Vec<Reference>>,
    /// Why some of its orders were not searched, if nodes have pruned them.
    pub gap: Option<Error>,
}

pub(super) struct PlainPayments {
    account: AccountId,
    index: Option<Index>,
    known: RwLock<Known>,
    /// Held while the statement is read, or the directory is read or written.
    turn: tokio::sync::Mutex<()>,
    /// Whether a first reading is under way that no payment waits for.
    is_building: AtomicBool,
}

#[derive(Default)]
struct Known {
    mark: Option<Bookmark>,
    stored: Option<Stored>,
    unstored: Vec<Fingerprint>,
    /// Both of those, from the first search on.
    all: Option<HashSet<Fingerprint>>,
}

/// A second hash would double the cost of a search.
fn of_reference(reference: Reference) -> Fingerprint {
    Fingerprint(*reference.0.first_chunk().expect("a reference has 16 bytes"))
}

impl PlainPayments {
    pub fn open(light: &Light, account: AccountId) -> Self {
        let index = light.index(DIRECTORY, account);
        let stored = index.as_ref().and_then(|it| Stored::open(it).ok());
        let known = Known { mark: stored.as_ref().map(|it| it.mark), stored, ..Known::default() };
        Self { account, index, known: known.into(), turn: ().into(), is_building: false.into() }
    }

    /// Takes a verified page of the statement, unless that leaves a gap.
    pub fn take_in(&self, light: &Light, page: &Statement) {
        let end = light.end_of_orders_before(ProtocolVersion::V7).unwrap_or(Height(u64::MAX));
        let mut known = self.known.write();
        let mark =
            known.mark.unwrap_or(Bookmark { through: Height::GENESIS, hash: Hash::default() });
        let goes_on = page.opening_hash == mark.hash || page.from <= mark.through;
        if !goes_on || mark.through >= end.min(page.through) {
            return;
        }
        let start = light.start_of(ProtocolVersion::V7);
        let short_end = start.map_or(end, |it| it + light.genesis().window_blocks);
        let is_plain = |entry: &&Entry| {
            entry.height <= if entry.transfer.is_long() { end } else { short_end }
                && Sent::of(entry).is_some_and(|it| !it.is_claim(self.account))
                && !has_mark(&entry.details.memo, entry.amount)
        };
        let plain = page.entries.iter().filter(is_plain);
        let new = Vec::from_iter(plain.map(|it| of_reference(it.reference)));
        known.all.iter_mut().for_each(|all| all.extend(&new));
        known.unstored.extend(new);
        known.mark = Some(Bookmark { through: page.through, hash: page.closing_hash });
    }

    /// The first height that it has yet to read, to have all plain payments up to `to`.
    fn next_to_read(&self, light: &Light, to: Option<Bookmark>) -> Option<Height> {
        let ends = [light.end_of_orders_before(ProtocolVersion::V7), to.map(|it| it.through)];
        let Some(mark) = self.known.read().mark else {
            let is_empty = to.is_some_and(|it| it.hash == Hash::default());
            return (!is_empty && !ends.contains(&Some(Height::GENESIS)))
                .then_some(Height::GENESIS);
        };
        let has_all = to.is_some_and(|it| it.hash == mark.hash)
            || ends.into_iter().flatten().any(|it| it <= mark.through);
        (!has_all).then(|| mark.through.next())
    }

    async fn read_to(&self, light: &Light, to: Bookmark) -> Result<()> {
        while self.next_to_read(light, Some(to)).is_some() {
            let _turn = self.turn.lock().await;
            let Some(from) = self.next_to_read(light, Some(to)) else { break };
            let hash =
                self.known.read().mark.filter(|it| it.through.next() == from).map(|it| it.hash);
            let page = light.statement_page_after(hash, self.account, from, to.through).await?;
            match hash.is_some_and(|it| it != page.opening_hash) {
                true => self.start_anew(),
                false => self.take_in(light, &page),
            }
        }
        Ok(())
    }

    fn start_anew(&self) {
        self.index.iter().for_each(Index::discard);
        *self.known.write() = Known::default();
    }

    /// What cannot be stored stays in memory.
    async fn store(&self) {
        let _turn = self.turn.lock().await;
        let (index, base, new, mark) = {
            let known = self.known.read();
            let (Some(index), Some(mark)) = (self.index.clone(), known.mark) else { return };
            if known.stored.as_ref().is_some_and(|it| it.mark.hash == mark.hash) {
                return;
            }
            (index, known.stored.clone(), known.unstored.clone(), mark)
        };
        let count = new.len();
        if let Ok(stored) = off_thread(move || index.store(base, new, mark)).await {
            let mut known = self.known.write();
            known.unstored.drain(..count);
            known.stored = Some(stored);
        }
    }

    /// Brings all that it has into memory. Files that cannot be read are made anew.
    async fn load(&self) {
        if self.known.read().all.is_some() {
            return;
        }
        let _turn = self.turn.lock().await;
        let stored = match &*self.known.read() {
            Known { all: None, stored, .. } => stored.clone(),
            _ => return,
        };
        let read = move || {
            let runs = stored.iter().flat_map(|it| it.runs.iter());
            runs.flat_map(Run::items).collect::<io::Result<HashSet<_>>>()
        };
        let mut all = off_thread(read).await.inspect_err(|_| self.start_anew()).unwrap_or_default();
        let mut known = self.known.write();
        all.extend(&known.unstored);
        known.all = Some(all);
    }

    /// `None` if it has been started anew since it was loaded.
    fn spellings_of(&self, text: &ReferenceText) -> Option<Vec<Reference>> {
        let known = self.known.read();
        let all = known.all.as_ref()?;
        let spellings = (!all.is_empty()).then(|| text.rare_spellings()).into_iter().flatten();
        Some(spellings.filter(|&it| all.contains(&of_reference(it))).collect())
    }

    /// Builds and stores it for ever. It reads only what the account's `index` has not brought it.
    pub async fn follow(&self, light: &Light, index: &UsedNames) -> Infallible {
        self.is_building.store(true, Ordering::Relaxed);
        loop {
            let read = match index.mark() {
                Some(mark) => Some(self.read_to(light, mark).await),
                None => None,
            };
            self.is_building.fetch_and(read.is_none(), Ordering::Relaxed);
            self.store().await;
            sleep(if matches!(read, Some(Err(_))) { PAUSE_AFTER_FAILURE } else { PERIOD }).await;
        }
    }
}

impl Light {
    /// The [rare](crate::Names::rare) spellings of `names` that `sender` may have used. It covers the blocks up to that
    /// state, or all that had been committed when the payments were `asked` for.
    pub(crate) async fn used_spellings(
        &self,
        sender: &Sender,
        names: Vec<ReferenceText>,
        asked: Option<Instant>,
        wallet: Option<&Path>,
    ) -> Result<UsedSpellings> {
        let (index, end) = (self.index_of(sender), self.end_of_orders_before(ProtocolVersion::V7));
        let currency = match asked {
            Some(asked) => end.map_or(Currency::At(asked), Currency::Through),
            None => Currency::Through(sender.height),
        };
        let (plain, names) = (index.plain(), Arc::<[ReferenceText]>::from(names));
        while !plain.is_building.load(Ordering::Relaxed)
            || plain.next_to_read(self, index.mark()).is_none()
        {
            plain.load().await;
            if plain.next_to_read(self, None).is_some() {
                let to = match asked {
                    Some(_) => index.mark_at(currency).await?,
                    None => Bookmark::of(sender),
                };
                match plain.read_to(self, to).await {
                    Err(error) if error.is_pruned() => break,
                    read => read?,
                }
            }
            let (searched, names) = (plain.clone(), names.clone());
            let search = move || {
                let names = names.par_iter().with_min_len(NAMES_AT_ONCE);
                names.map(|it| searched.spellings_of(it)).collect()
            };
            if let Some(each) = off_thread(search).await {
                if asked.is_none() {
                    plain.store().await;
                }
                return Ok(UsedSpellings { each, gap: None });
            }
        }
        let (mut each, mut gap) = (Vec::new(), None);
        for some in names.chunks(NAMES_AT_ONCE) {
            let all = Vec::from_iter(some.iter().flat_map(ReferenceText::rare_spellings));
            let mut used = HashSet::new();
            let later = self.add_used_since_log(sender, &all, currency, &mut used).await;
            let earlier = self.add_used_before_log(sender, &all, wallet, &mut used).await;
            for error in [later, earlier].into_iter().filter_map(Result::err) {
                gap = Some(if error.is_pruned() { error } else { return Err(error) });
            }
            let is_used = |it: &Reference| used.contains(it);
            each.extend(some.iter().map(|it| it.rare_spellings().filter(is_used).collect()));
        }
        Ok(UsedSpellings { each, gap })
    }

    /// Adds those of `references` that `sender` has used, as far as that shows without its statement.
    async fn add_used_since_log(
        &self,
        sender: &Sender,
        references: &[Reference],
        currency: Currency,
        used: &mut HashSet<Reference>,
    ) -> Result<()> {
        let (index, mut dated) = (self.index_of(sender), Ok(()));
        if sender.floor().is_some() {
            let names = Vec::from_iter(references.iter().map(|&it| (it, None)));
            dated = index.uses(&names, currency).await.map(|uses| {
                let uses = references.iter().zip(uses);
                used.extend(uses.filter(|it| it.1.contains(&true)).map(|it| *it.0));
            });
            if !dated.as_ref().is_err_and(Error::is_pruned) {
                return dated;
            }
        } else if let Ok(Some(indexed)) = index.lasting_among(references, currency).await {
            used.extend(indexed);
            return Ok(());
        }
        let keep = |it: LogProof| _ = used.insert(it.entry.key.reference);
        self.log_entries_from(Awaited::Half, sender.id(), references, keep).await?;
        dated
    }

    async fn add_used_before_log(
        &self,
        sender: &Sender,
        references: &[Reference],
        wallet: Option<&Path>,
        used: &mut HashSet<Reference>,
    ) -> Result<()> {
        if sender.account.sent().count > 0 {
            let wanted = Wanted::new(references.iter().map(|&it| (it, 0)));
            let (id, whole) = (sender.id(), Extent::Whole(wallet));
            let earlier = self.search(id, Some(sender), &wanted, whole, sender.height).await?;
            used.extend(earlier.iter().map(|it| it.reference));
        }
        Ok(())
    }
}
