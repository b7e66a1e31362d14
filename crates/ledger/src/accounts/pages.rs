//! The dense array of accounts.

use std::sync::Arc;

use hashbrown::HashMap;
use keyturn_chain::AccountId;

use super::page::{Entry, PAGE_ACCOUNTS, Page};
use super::{AccountKeys, KeyStore, KeysView, Record, View};
use crate::snapshot::{ListReader, SnapshotError, WithKeys};

/// At most one record in this many is set aside. Beyond that, shared pages are copied.
const ACCOUNTS_AN_ASIDE: usize = 8;

/// Records in pages that clones share.
///
/// Writes scatter, so copying each shared page that is written would copy nearly all of them while
/// a snapshot is taken. New records are set aside instead, until the clones are gone.
#[derive(Debug, Clone, Default)]
pub struct Pages {
    pages: Vec<Page>,
    len: u32,
    aside: HashMap<u32, Record>,
    /// Counts the clones.
    clones: Arc<()>,
}

fn place(number: u32) -> (usize, usize) {
    (number as usize / PAGE_ACCOUNTS, number as usize % PAGE_ACCOUNTS)
}

impl Pages {
    /// Decodes each record straight into its page. [`Self::store_keys`] is left to the caller, who
    /// may first hash them.
    pub fn decode(mut list: ListReader<'_>) -> Result<Self, SnapshotError> {
        let (len, mut pages) = (list.len, Vec::new());
        for first in (0..len as usize).step_by(PAGE_ACCOUNTS) {
            pages.push(Page::decode(PAGE_ACCOUNTS.min(len as usize - first), &mut list)?);
        }
        list.finish().map(|()| Self { pages, len, ..Self::default() })
    }

    pub fn len(&self) -> u32 {
        self.len
    }

    #[inline(always)]
    pub fn get(&self, number: u32) -> Option<View<'_>> {
        (number < self.len).then(|| self.at(number))
    }

    /// [`Self::get`] of an account which exists.
    #[inline(always)]
    pub fn at(&self, number: u32) -> View<'_> {
        self.entry(number).view()
    }

    #[inline(always)]
    pub fn entry(&self, number: u32) -> Entry<'_> {
        let (page, slot) = place(number);
        let aside = if self.aside.is_empty() { None } else { self.find_aside(number) };
        match aside {
            Some(record) => Entry::Whole(record),
            None => self.pages[page].entry(slot),
        }
    }

    /// That of an account which exists.
    #[inline(always)]
    pub fn id(&self, number: u32) -> &AccountId {
        let (page, slot) = place(number);
        let aside = if self.aside.is_empty() { None } else { self.find_aside(number) };
        aside.map_or_else(|| self.pages[page].id(slot), |record| &record.posting.account)
    }

    /// The numbers of the accounts that have long keys, with those. It passes over whole pages.
    pub fn long_keys(&self) -> impl Iterator<Item = (u32, KeysView<'_>)> {
        let pages = (0..self.len).step_by(PAGE_ACCOUNTS).zip(&self.pages);
        let pages = pages.filter(|(_, page)| !self.aside.is_empty() || page.has_long_keys());
        let numbers = pages.flat_map(|(first, _)| (first..self.len).take(PAGE_ACCOUNTS));
        numbers.map(|at| (at, self.at(at).keys)).filter(|(_, keys)| keys.long().is_some())
    }

    #[inline(never)]
    fn find_aside(&self, number: u32) -> Option<&Record> {
        self.aside.get(&number)
    }

    /// As [`Page::warm`], if there is such an account.
    #[inline]
    pub fn warm(&self, number: u32) {
        let (page, slot) = place(number);
        self.pages.get(page).inspect(|page| page.warm(slot));
    }

    /// Brings only its id into the cache.
    #[inline]
    pub fn warm_id(&self, number: u32) {
        let (page, slot) = place(number);
        let id = self.pages.get(page).map(|page| &page.id(slot).0);
        std::hint::black_box(id.map(|id| id[0] ^ id[31]));
    }

    /// Brings into the cache all that replacing a record touches.
    #[inline]
    pub fn warm_for_writing(&self, number: u32) {
        self.warm(number);
        std::hint::black_box(self.pages.get(place(number).0).map(Page::is_shared));
    }

    pub fn entries(&self) -> impl Iterator<Item = Entry<'_>> {
        (0..self.len).map(|number| self.entry(number))
    }

    pub fn iter(&self) -> impl Iterator<Item = View<'_>> {
        (0..self.len).map(|number| self.at(number))
    }

    /// Replaces a record, or adds one at the end.
    #[inline]
    pub fn set(&mut self, number: u32, record: Record) {
        assert!(number <= self.len, "accounts are opened in order");
        let (page, slot) = place(number);
        if page == self.pages.len() {
            self.pages.push(Page::vacant());
        }
        self.len += u32::from(number == self.len);
        if !self.aside.is_empty() && Arc::strong_count(&self.clones) == 1 {
            self.put_back();
        }
        let has_room = self.aside.len() < self.len as usize / ACCOUNTS_AN_ASIDE;
        if let Some(aside) = self.aside.get_mut(&number) {
            *aside = record;
        } else if has_room && self.pages[page].is_shared() {
            self.aside.insert(number, record);
        } else {
            self.pages[page].set(slot, record);
        }
    }

    fn put_back(&mut self) {
        for (number, record) in std::mem::take(&mut self.aside) {
            let (page, slot) = place(number);
            self.pages[page].set(slot, record);
        }
    }

    pub fn is_whole_pages(&self) -> bool {
        (self.len as usize).is_multiple_of(PAGE_ACCOUNTS)
    }

    pub fn append(&mut self, mut other: Self) {
        other.put_back();
        assert!(self.is_whole_pages(), "only whole pages come first");
        self.pages.extend(other.pages);
        self.len += other.len;
    }

    /// Takes away the first `len` records, which are whole pages, or all if there are no more.
    pub fn take_front(&mut self, len: u32) -> Self {
        if len >= self.len {
            return std::mem::take(self);
        }
        self.put_back();
        let pages = self.pages.drain(..(len as usize).div_ceil(PAGE_ACCOUNTS)).collect();
        self.len = self.len.saturating_sub(len.next_multiple_of(PAGE_ACCOUNTS as u32));
        Self { pages, len, ..Self::default() }
    }

    /// Gives the long keys of decoded records their lasting place.
    pub fn store_keys(&mut self, store: Option<&KeyStore>) {
        let filed = self.long_keys().filter_map(|(at, keys)| Some((at, keys.filed_in(store)?)));
        for (number, keys) in Vec::from_iter(filed) {
            let View { posting, standing, .. } = self.at(number);
            self.set(number, Record { posting, standing, keys });
        }
    }

    /// Cuts the array into parts of these lengths, all but the last of them whole pages. Each part
    /// that is dropped stops sharing its pages.
    pub fn split(mut self, lengths: impl Iterator<Item = u32>) -> impl Iterator<Item = Self> {
        self.put_back();
        let (mut pages, clones) = (self.pages.into_iter(), self.clones);
        lengths.map(move |len| {
            let pages = pages.by_ref().take((len as usize).div_ceil(PAGE_ACCOUNTS)).collect();
            Self { pages, len, aside: HashMap::new(), clones: clones.clone() }
        })
    }
}

impl WithKeys for Record {
    #[inline]
    fn keys(&mut self) -> Option<&mut AccountKeys> {
        Some(&mut self.keys)
    }
}

impl FromIterator<Record> for Pages {
    fn from_iter<I: IntoIterator<Item = Record>>(records: I) -> Self {
        let mut all = Self::default();
        records.into_iter().for_each(|record| all.set(all.len, record));
        all
    }
}

#[cfg(test)]
mod tests {
    use keyturn_chain::Amount;

    use super::*;

    fn worth(balance: u32) -> Record {
        Record::new(AccountId::default(), AccountKeys::Ed25519([0; 32]), Amount(balance.into()))
    }

    #[test]
    fn writes_beside_a_clone_copy_no_page_until_they_are_many_and_the_clone_sees_none() {
        let mut model: Vec<_> = (0..1000).map(worth).collect();
        let mut live: Pages = model.iter().cloned().collect();
        let (frozen, was) = (live.clone(), model.clone());
        let is_shared = |live: &Pages| live.pages.iter().all(Page::is_shared);
        for step in 0..1500 {
            let number = step * 37 % 1000;
            live.set(number, worth(5000 + step));
            model[number as usize] = worth(5000 + step);
            assert_eq!(is_shared(&live), step < 125);
        }
        let parts: Vec<_> = live.clone().split([64, 936].into_iter()).collect();
        assert!(parts.iter().flat_map(Pages::iter).eq(model.iter().map(Record::view)));
        assert!(
            live.iter().eq(model.iter().map(Record::view))
                && frozen.iter().eq(was.iter().map(Record::view))
        );

        drop((frozen, parts));
        live.set(1000, worth(1));
        model.push(worth(1));
        assert!(live.aside.is_empty() && live.iter().eq(model.iter().map(Record::view)));
    }
}
