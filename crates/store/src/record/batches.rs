//! The files of a validator's batches.
//!
//! There are [`BATCH_STAYS`] of them, and each open height takes its turn's file from the start. So their
//! room is used again, and a sync has no metadata to write. A write is a frame that lists hashes and
//! lengths, and then those batches, up to a page boundary. They need no checksum, since a reader asks for
//! each by its hash. So nothing that is stale or torn can pass for a batch, and nothing is ever erased.

use std::collections::HashMap;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use fs_err::os::unix::fs::FileExt;
use fs_err::{File, OpenOptions};
use keyturn_chain::Height;
use keyturn_crypto::Hash;
use keyturn_ledger::{Batch, BatchRef};
use keyturn_storage::{BATCH_STAYS, BatchLog, Recovered};

use super::PAGE_BYTES;
use crate::frame::{Head, Preamble};
use crate::{durable, uncached};

/// A shorter write is quicker through the system's cache, where it reaches the disk in one piece.
const MIN_UNCACHED_BYTES: usize = 256 << 10;

type Listing = Vec<(Hash, u32)>;

fn preamble() -> Preamble {
    Preamble::new(*b"bats", Hash::default())
}

fn folder(data: &Path) -> PathBuf {
    data.join("signing.batches")
}

fn paths(data: &Path) -> impl Iterator<Item = PathBuf> {
    (0..BATCH_STAYS).map(|turn| folder(data).join(format!("{turn}.batches")))
}

/// Where a validator writes the batches that its votes may come to rest on.
#[derive(Debug)]
pub struct BatchFiles {
    files: Vec<File>,
    /// The open height of the last write, and where that ended in its file.
    last: Option<(Height, u64)>,
}

impl BatchFiles {
    /// The signing record must hold all that it needs of what the files had.
    pub(super) fn open(data: &Path) -> io::Result<Self> {
        durable::create_dir(&folder(data))?;
        let open = |path| {
            let file = OpenOptions::new().write(true).create(true).truncate(false).open(path)?;
            // Each file's first sync makes this durable with the rest.
            file.write_all_at(&preamble().to_bytes(), 0).map(|()| file)
        };
        let files = paths(data).map(open).collect::<io::Result<Vec<_>>>()?;
        durable::sync_name(files[0].path())?;
        Ok(Self { files, last: None })
    }

    pub(super) fn remove(data: &Path) -> io::Result<()> {
        durable::if_present(fs_err::remove_dir_all(folder(data))).map(drop)
    }

    /// Gives `record` the batches of its blocks. Peers must give any that damage has taken.
    pub(super) fn complete(data: &Path, record: &mut Recovered) -> io::Result<()> {
        let mut files = Vec::new();
        for path in paths(data) {
            if let Some(file) = durable::if_present(File::open(&path))? {
                Preamble::bytes_of(&path).map_or(Ok(true), |it| preamble().starts(&path, &it))?;
                files.push(file);
            }
        }
        let mut places = HashMap::<_, Vec<_>>::new();
        for file in &files {
            let mut start = PAGE_BYTES as u64;
            while let Some((head, listing)) = listing_at(file, start) {
                start += head.frame_bytes();
                for listed @ (_, bytes) in listing {
                    places.entry(listed).or_default().push((file, start));
                    start += u64::from(bytes);
                }
                start = start.next_multiple_of(PAGE_BYTES as u64);
            }
        }
        record.add_batches(|named: &BatchRef| {
            places.get(&(named.hash, named.bytes))?.iter().find_map(|(file, start)| {
                let mut bytes = vec![0; named.bytes as usize];
                file.read_exact_at(&mut bytes, *start).ok()?;
                Batch::decode(bytes.into()).ok().filter(|it| it.hash() == named.hash).map(Arc::new)
            })
        });
        Ok(())
    }
}

fn listing_at(file: &File, start: u64) -> Option<(Head, Listing)> {
    let (framing, mut head) = (preamble().framing(), [0; Head::BYTES]);
    file.read_exact_at(&mut head, start).ok()?;
    let head = framing.head(&head)?;
    // Past the last write lie older batches, whose bytes strangers chose.
    let end = Some(start + head.frame_bytes())
        .filter(|end| file.metadata().is_ok_and(|it| *end <= it.len()))?;
    Some((head, framing.read(file, start..end, head.key).ok()?))
}

impl BatchLog for BatchFiles {
    fn append_and_sync(&mut self, open: Height, batches: &[Arc<Batch>]) -> io::Result<()> {
        let file = &self.files[(open.0 % BATCH_STAYS) as usize];
        let start = self.last.filter(|it| it.0 == open).map_or(PAGE_BYTES as u64, |(_, end)| end);
        let listing: Listing = batches.iter().map(|it| (it.hash(), it.bytes())).collect();
        let mut frame = Vec::new();
        preamble().framing().push(&mut frame, open.0, &listing)?;
        let used = frame.len() + batches.iter().map(|it| it.encoding().len()).sum::<usize>();
        // No two writes share a page, since a power cut may spoil all of one that is being written.
        let bytes = used.next_multiple_of(PAGE_BYTES);
        let parts = batches.iter().map(|it| &it.encoding()[..]);
        let mut parts =
            [&frame[..]].into_iter().chain(parts).chain([&[0; PAGE_BYTES][..bytes - used]]);
        if bytes < MIN_UNCACHED_BYTES {
            file.write_all_at(&Vec::from_iter(parts).concat(), start)?;
            file.sync_data()?;
        } else {
            let mut writer = uncached::Writer::new(file, start, |_| {});
            parts.try_for_each(|part| writer.write_all(part))?;
            writer.finish()?;
        }
        self.last = Some((open, start + bytes as u64));
        Ok(())
    }
}
