//! Which of the bodies on the disk lack their signatures.

use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use keyturn_chain::Body;
use keyturn_crypto::Hash;
use parking_lot::{Mutex, RwLock};
use rangemap::RangeSet;

use crate::frame::{Head, Preamble, is_damage};
use crate::small_files::ValueFile;

/// Enough of a body's encoding to tell whether it has its signatures.
pub(super) const TELLING_BYTES: usize = 45;

/// The file answers for whole epochs, which a start does not look into. A read that finds a
/// body unsigned corrects it, in case an operator has put back such a copy of an epoch.
#[derive(Debug)]
pub(super) struct Unsigned {
    heights: RwLock<RangeSet<u64>>,
    /// As of the last sync, since a crash may take signatures that have come since.
    synced: Mutex<RangeSet<u64>>,
    file: ValueFile<Vec<Range<u64>>>,
    /// What the file holds, if it is intact.
    noted: Mutex<Option<RangeSet<u64>>>,
}

impl Unsigned {
    pub fn open(data: &Path, network: Hash) -> io::Result<Self> {
        let file = ValueFile::new(data.join("unsigned.cache"), Preamble::new(*b"unsi", network));
        let noted: Option<Vec<Range<u64>>> = match file.read() {
            Err(error) if is_damage(&error) => None,
            read => read?,
        };
        let noted = noted.map(RangeSet::from_iter);
        let heights = RwLock::new(noted.clone().unwrap_or_default());
        Ok(Self { heights, synced: Mutex::default(), file, noted: Mutex::new(noted) })
    }

    /// Whether it knows which bodies of a whole epoch are unsigned. It does not if it names some and
    /// the first is signed, or the file has changed since the `list` of whole epochs, because an operator
    /// may have put back a signed copy.
    ///
    /// With no file to say so, a signed first body stands for all. An unsigned one does not, since
    /// signatures that have come back lie after it.
    pub fn answers_for(&self, epoch_file: &Path, list: &Path, heights: Range<u64>) -> bool {
        let starts_unsigned = || {
            let (mut bytes, at) = ([0; TELLING_BYTES], (Preamble::BYTES + Head::BYTES) as u64);
            let read =
                std::fs::File::open(epoch_file).and_then(|it| it.read_exact_at(&mut bytes, at));
            read.is_ok() && Body::is_pruned_encoding(&bytes)
        };
        if self.noted.lock().is_none() {
            return !starts_unsigned();
        }
        let changed_at = |path: &Path| path.metadata().ok().map(|it| (it.ctime(), it.ctime_nsec()));
        !self.heights.read().overlaps(&heights)
            || (starts_unsigned() && changed_at(epoch_file) < changed_at(list))
    }

    pub fn heights(&self) -> RangeSet<u64> {
        self.heights.read().clone()
    }

    pub fn contains(&self, height: u64) -> bool {
        self.heights.read().contains(&height)
    }

    pub fn set(&self, heights: Range<u64>, is_unsigned: bool) {
        match is_unsigned {
            _ if heights.is_empty() => {}
            true => self.heights.write().insert(heights),
            false => self.heights.write().remove(heights),
        }
    }

    pub fn mark_synced(&self) {
        *self.synced.lock() = self.heights();
    }

    pub fn save(&self) -> io::Result<()> {
        let mut noted = self.noted.lock();
        let heights = &self.heights() | &*self.synced.lock();
        if noted.as_ref() != Some(&heights) {
            self.file.write(&heights.iter().cloned().collect())?;
            *noted = Some(heights);
        }
        Ok(())
    }
}
