//! A file of items in order of reference. It has pages of one size, so a search bisects it and
//! reads a few.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::marker::PhantomData;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use keyturn_chain::{Reference, encode};
use keyturn_crypto::Hash;
use keyturn_files::files::Replacement;

/// A page is a checksum, and then a list of items that is padded with zeros.
const PAGE_BYTES: usize = 4096;

/// What a kind of run holds.
pub(super) trait Item: BorshSerialize + BorshDeserialize {
    const PER_PAGE: usize;

    fn reference(&self) -> Reference;
}

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct RunName {
    /// Each page's checksum covers it, so no page can stand in for another.
    pub id: u64,
    pub count: u64,
}

impl RunName {
    fn checksum(self, page: u64, content: &[u8]) -> Hash {
        Hash::raw(&encode(&(self, page, content)))
    }
}

pub(super) struct Run<T> {
    pub name: RunName,
    pub path: PathBuf,
    file: File,
    items: PhantomData<T>,
}

impl<T: Item> Run<T> {
    pub fn open(path: PathBuf, name: RunName) -> io::Result<Self> {
        Ok(Self { name, file: File::open(&path)?, path, items: PhantomData })
    }

    pub fn items(&self) -> impl Iterator<Item = io::Result<T>> {
        (0..self.pages()).map(|page| self.page(page)).flatten_ok()
    }

    pub fn pages(&self) -> u64 {
        self.name.count.div_ceil(T::PER_PAGE as u64)
    }

    pub fn write(
        path: PathBuf,
        name: RunName,
        sorted: impl Iterator<Item = io::Result<T>>,
    ) -> io::Result<Self> {
        let mut file = BufWriter::new(Replacement::new(&path)?);
        for (page, items) in (0..).zip(&sorted.chunks(T::PER_PAGE)) {
            let mut content = encode(&items.collect::<io::Result<Vec<T>>>()?);
            assert!(content.len() <= PAGE_BYTES - size_of::<Hash>(), "a page's items fit in it");
            content.resize(PAGE_BYTES - size_of::<Hash>(), 0);
            file.write_all(&name.checksum(page, &content).0)?;
            file.write_all(&content)?;
        }
        file.into_inner()?.publish()?;
        Self::open(path, name)
    }

    /// Adds each item under one of the sorted references to `found`.
    pub fn find(&self, wanted: &[(Reference, u32)], found: &mut Vec<T>) -> io::Result<()> {
        let mut stretches = vec![(0..self.pages(), wanted)];
        while let Some((pages, wanted)) = stretches.pop() {
            if pages.is_empty() || wanted.is_empty() {
                continue;
            }
            let middle = pages.start.midpoint(pages.end);
            let page = self.page(middle)?;
            let (first, last) = (page[0].reference(), page[page.len() - 1].reference());
            let is_wanted =
                |item: &T| wanted.binary_search_by_key(&item.reference(), |it| it.0).is_ok();
            found.extend(page.into_iter().filter(is_wanted));
            // A reference at a page's edge may go on in the next page.
            let before = wanted.partition_point(|&(reference, _)| reference <= first);
            let after = wanted.partition_point(|&(reference, _)| reference < last);
            stretches.push((pages.start..middle, &wanted[..before]));
            stretches.push((middle + 1..pages.end, &wanted[after..]));
        }
        Ok(())
    }

    /// An error of the kind `InvalidData` means damage. Any other may pass.
    pub fn page(&self, page: u64) -> io::Result<Vec<T>> {
        let mut bytes = [0; PAGE_BYTES];
        let is_whole = match self.file.read_exact_at(&mut bytes, page * PAGE_BYTES as u64) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => false,
            read => read.map(|()| true)?,
        };
        let (checksum, mut content) = bytes.split_at(size_of::<Hash>());
        if !is_whole || checksum != self.name.checksum(page, content).0 {
            let cause = format!("{} is damaged", self.path.display());
            return Err(io::Error::new(io::ErrorKind::InvalidData, cause));
        }
        Vec::deserialize(&mut content)
    }
}
