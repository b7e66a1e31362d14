//! The dense array of accounts.

use std::sync::Arc;

use super::Record;

/// Small, since the first write to a page that a snapshot still shares copies all of it.
pub const PAGE_ACCOUNTS: usize = 32;

type Page = [Record; PAGE_ACCOUNTS];

/// Records in pages that clones share until one of them writes.
#[derive(Debug, Clone, Default)]
pub struct Pages {
    pages: Vec<Arc<Page>>,
    len: u32,
}

impl Pages {
    pub fn len(&self) -> u32 {
        self.len
    }

    #[inline]
    pub fn get(&self, number: u32) -> Option<&Record> {
        let at = number as usize;
        (number < self.len).then(|| &self.pages[at / PAGE_ACCOUNTS][at % PAGE_ACCOUNTS])
    }

    pub fn iter(&self) -> impl Iterator<Item = &Record> {
        self.pages.iter().flat_map(|page| page.iter()).take(self.len as usize)
    }

    /// Replaces a record, or adds one at the end.
    #[inline]
    pub fn set(&mut self, number: u32, record: Record) {
        assert!(number <= self.len, "accounts are opened in order");
        let at = number as usize;
        if at == self.pages.len() * PAGE_ACCOUNTS {
            self.pages.push(Arc::new(std::array::from_fn(|_| Record::vacant())));
        }
        self.len += u32::from(number == self.len);
        Arc::make_mut(&mut self.pages[at / PAGE_ACCOUNTS])[at % PAGE_ACCOUNTS] = record;
    }

    pub fn append(&mut self, other: Self) {
        assert!((self.len as usize).is_multiple_of(PAGE_ACCOUNTS), "only whole pages come first");
        self.pages.extend(other.pages);
        self.len += other.len;
    }

    /// Cuts the array into parts of these lengths, all but the last of them whole pages. Each part
    /// that is dropped stops sharing its pages.
    pub fn split(self, lengths: impl Iterator<Item = u32>) -> impl Iterator<Item = Self> {
        let mut pages = self.pages.into_iter();
        lengths.map(move |len| {
            let pages = pages.by_ref().take((len as usize).div_ceil(PAGE_ACCOUNTS)).collect();
            Self { pages, len }
        })
    }
}

impl FromIterator<Record> for Pages {
    fn from_iter<I: IntoIterator<Item = Record>>(records: I) -> Self {
        let mut pages = Self::default();
        for record in records {
            pages.set(pages.len, record);
        }
        pages
    }
}
