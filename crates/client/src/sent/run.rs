//! A file of transfers in order of reference. It has pages of one size, so a search bisects it and
//! reads a few.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use keyturn_chain::{Reference, encode};
use keyturn_crypto::Hash;
use keyturn_files::files::Replacement;

use super::Sent;

/// A page is a checksum, and then a list of transfers that is padded with zeros.
const PAGE_BYTES: usize = 4096;
const PAGE_TRANSFERS: usize = 69;
const EXTENSION: &str = "run";

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct RunName {
    /// Random. Each page's checksum covers it, so no page can stand in for another.
    id: u64,
    pub count: u64,
}

impl RunName {
    pub fn path(self, dir: &Path) -> PathBuf {
        dir.join(format!("{:016x}.{EXTENSION}", self.id))
    }

    /// Whether `path` is a run's, or that of a file which was never finished.
    pub fn is_left_over(path: &Path) -> bool {
        let is_unfinished =
            path.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(b".tmp"));
        is_unfinished || path.extension().is_some_and(|extension| extension == EXTENSION)
    }

    fn checksum(self, page: u64, content: &[u8]) -> Hash {
        Hash::raw(&encode(&(self, page, content)))
    }

    fn pages(self) -> u64 {
        self.count.div_ceil(PAGE_TRANSFERS as u64)
    }
}

pub(super) struct Run {
    pub name: RunName,
    file: File,
}

impl Run {
    pub fn open(dir: &Path, name: RunName) -> io::Result<Self> {
        Ok(Self { name, file: File::open(name.path(dir))? })
    }

    /// Writes the sorted transfers `new`, and all those of `old`, as one run.
    pub fn write(dir: &Path, new: Vec<Sent>, old: &[Self]) -> io::Result<Self> {
        let count = old.iter().map(|run| run.name.count).sum::<u64>() + new.len() as u64;
        let name = RunName { id: rand::random(), count };
        let mut sources: Vec<Box<dyn Iterator<Item = io::Result<Sent>>>> =
            vec![Box::new(new.into_iter().map(Ok))];
        for run in old {
            sources.push(Box::new((0..run.name.pages()).map(|page| run.page(page)).flatten_ok()));
        }
        let key = |sent: &io::Result<Sent>| sent.as_ref().ok().map(|sent| sent.reference);
        let merged = sources.into_iter().kmerge_by(|one, other| key(one) < key(other));
        let mut file = BufWriter::new(Replacement::new(&name.path(dir))?);
        for (page, transfers) in (0..).zip(&merged.chunks(PAGE_TRANSFERS)) {
            let mut content = encode(&transfers.collect::<io::Result<Vec<_>>>()?);
            assert!(
                content.len() <= PAGE_BYTES - size_of::<Hash>(),
                "a page's transfers fit in it"
            );
            content.resize(PAGE_BYTES - size_of::<Hash>(), 0);
            file.write_all(&name.checksum(page, &content).0)?;
            file.write_all(&content)?;
        }
        file.into_inner()?.publish()?;
        Self::open(dir, name)
    }

    /// Adds each transfer under one of the sorted references to `found`.
    pub fn find(&self, wanted: &[(Reference, u32)], found: &mut Vec<Sent>) -> io::Result<()> {
        let mut stretches = vec![(0..self.name.pages(), wanted)];
        while let Some((pages, wanted)) = stretches.pop() {
            if pages.is_empty() || wanted.is_empty() {
                continue;
            }
            let middle = pages.start.midpoint(pages.end);
            let page = self.page(middle)?;
            let (first, last) = (page[0].reference, page[page.len() - 1].reference);
            let is_wanted =
                |sent: &Sent| wanted.binary_search_by_key(&sent.reference, |it| it.0).is_ok();
            found.extend(page.into_iter().filter(is_wanted));
            // A reference at a page's edge may go on in the next page.
            let before = wanted.partition_point(|&(reference, _)| reference <= first);
            let after = wanted.partition_point(|&(reference, _)| reference < last);
            stretches.push((pages.start..middle, &wanted[..before]));
            stretches.push((middle + 1..pages.end, &wanted[after..]));
        }
        Ok(())
    }

    fn page(&self, page: u64) -> io::Result<Vec<Sent>> {
        let mut bytes = [0; PAGE_BYTES];
        let is_read = self.file.read_exact_at(&mut bytes, page * PAGE_BYTES as u64).is_ok();
        let (checksum, mut content) = bytes.split_at(size_of::<Hash>());
        if !is_read || checksum != self.name.checksum(page, content).0 {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a page is damaged"));
        }
        Vec::deserialize(&mut content)
    }
}
