//! The dense array of accounts.

use std::sync::Arc;

use hashbrown::HashMap;

use super::{AccountKeys, KeyStore, Record};
use crate::snapshot::{ListReader, SnapshotError, WithKeys};

pub const PAGE_ACCOUNTS: usize = 32;
/// At most one record in this many is set aside. Beyond that, shared pages are copied.
const ACCOUNTS_AN_ASIDE: usize = 8;

type Page = [Record; PAGE_ACCOUNTS];

// With its reference counts a page must fit 7 KiB, or the allocator rounds it up by a seventh.
const _: () = assert!(size_of::<Page>() + 2 * size_of::<usize>() <= 7168);

/// Records in pages that clones share.
///
/// Writes scatter, so copying each shared page that is written would copy nearly all of them while
/// a snapshot is taken. New records are set aside instead, until the clones are gone.
#[derive(Debug, Clone, Default)]
pub struct Pages {
    pages: Vec<Arc<Page>>,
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
        let mut all = Self { len: list.len, ..Self::default() };
        for first in (0..all.len as usize).step_by(PAGE_ACCOUNTS) {
            let mut page = Arc::new(std::array::from_fn(|_| Record::vacant()));
            for record in Arc::make_mut(&mut page).iter_mut().take(all.len as usize - first) {
                *record = list.next()?;
            }
            all.pages.push(page);
        }
        list.finish().map(|()| all)
    }

    pub fn len(&self) -> u32 {
        self.len
    }

    #[inline]
    pub fn get(&self, number: u32) -> Option<&Record> {
        (number < self.len).then(|| self.at(number))
    }

    #[inline(always)]
    fn at(&self, number: u32) -> &Record {
        let (page, slot) = place(number);
        let aside = if self.aside.is_empty() { None } else { self.find_aside(number) };
        aside.unwrap_or_else(|| &self.pages[page][slot])
    }

    #[inline(never)]
    fn find_aside(&self, number: u32) -> Option<&Record> {
        self.aside.get(&number)
    }

    /// Brings into the cache all that replacing a record touches.
    #[inline]
    pub fn warm_for_writing(&self, number: u32) {
        let (page, slot) = place(number);
        if let Some(page) = self.pages.get(page) {
            page[slot].warm();
            std::hint::black_box(Arc::strong_count(page));
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Record> {
        (0..self.len).map(|number| self.at(number))
    }

    /// Replaces a record, or adds one at the end.
    #[inline]
    pub fn set(&mut self, number: u32, record: Record) {
        assert!(number <= self.len, "accounts are opened in order");
        let (page, slot) = place(number);
        if page == self.pages.len() {
            self.pages.push(Arc::new(std::array::from_fn(|_| Record::vacant())));
        }
        self.len += u32::from(number == self.len);
        if !self.aside.is_empty() && Arc::strong_count(&self.clones) == 1 {
            self.put_back();
        }
        let has_room = self.aside.len() < self.len as usize / ACCOUNTS_AN_ASIDE;
        if let Some(aside) = self.aside.get_mut(&number) {
            *aside = record;
        } else if has_room && Arc::strong_count(&self.pages[page]) > 1 {
            self.aside.insert(number, record);
        } else {
            Arc::make_mut(&mut self.pages[page])[slot] = record;
        }
    }

    fn put_back(&mut self) {
        for (number, record) in std::mem::take(&mut self.aside) {
            let (page, slot) = place(number);
            Arc::make_mut(&mut self.pages[page])[slot] = record;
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
        let records = self.pages.iter_mut().flat_map(Arc::make_mut);
        records.for_each(|record| record.keys.store(store));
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
        let (mut records, mut all) = (records.into_iter().fuse().peekable(), Self::default());
        while records.peek().is_some() {
            let next = |_| records.next().inspect(|_| all.len += 1).unwrap_or_else(Record::vacant);
            let page = Arc::new(std::array::from_fn(next));
            all.pages.push(page);
        }
        all
    }
}

#[cfg(test)]
mod tests {
    use keyturn_chain::Amount;

    use super::*;

    fn worth(balance: u32) -> Record {
        let mut record = Record::vacant();
        record.posting.balance = Amount(balance.into());
        record
    }

    #[test]
    fn writes_beside_a_clone_copy_no_page_until_they_are_many_and_the_clone_sees_none() {
        let mut model: Vec<_> = (0..1000).map(worth).collect();
        let mut live: Pages = model.iter().cloned().collect();
        let (frozen, was) = (live.clone(), model.clone());
        let is_shared = |live: &Pages| live.pages.iter().all(|page| Arc::strong_count(page) > 1);
        for step in 0..1500 {
            let number = step * 37 % 1000;
            live.set(number, worth(5000 + step));
            model[number as usize] = worth(5000 + step);
            assert_eq!(is_shared(&live), step < 125);
        }
        let parts: Vec<_> = live.clone().split([64, 936].into_iter()).collect();
        assert!(parts.iter().flat_map(Pages::iter).eq(&model));
        assert!(live.iter().eq(&model) && frozen.iter().eq(&was));

        drop((frozen, parts));
        live.set(1000, worth(1));
        model.push(worth(1));
        assert!(live.aside.is_empty() && live.iter().eq(&model));
    }
}
