//! An append-only file of frames, which finds its own end after a crash.
//!
//! An append first syncs the file if much is unsynced. So a crash can spoil only a short tail, and
//! opening checks the payloads of that alone. The others are checked when they are read.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use fs_err::os::unix::fs::FileExt;
use fs_err::{File, OpenOptions};

use crate::cache;
use crate::durable::{self, MAX_UNSYNCED_BYTES};
use crate::frame::{Head, Preamble, damaged};

/// Where a frame is. Reading it takes no lock.
#[derive(Debug, Clone)]
pub(crate) struct Place {
    file: Arc<File>,
    start: u64,
    head: Head,
}

impl Place {
    pub fn bytes(&self) -> io::Result<Vec<u8>> {
        let mut payload = vec![0; self.head.len as usize];
        self.file.read_exact_at(&mut payload, self.start + Head::BYTES as u64)?;
        if self.head.matches(&payload) {
            return Ok(payload);
        }
        Err(damaged(self.file.path(), format!("the frame at byte {} is damaged", self.start)))
    }

    pub fn value<T: BorshDeserialize>(&self) -> io::Result<T> {
        borsh::from_slice(&self.bytes()?).map_err(|error| damaged(self.file.path(), error))
    }

    /// Has the system read this frame in the background.
    pub fn read_ahead(&self) {
        cache::read_ahead(&self.file, self.start..self.end());
    }

    /// Has the system free its copy of the file, up to the end of this frame.
    pub fn evict_up_to_here(&self) {
        cache::evict(&self.file, 0..self.end());
    }

    pub fn payload_bytes(&self) -> u64 {
        self.head.len.into()
    }

    fn end(&self) -> u64 {
        self.start + self.head.frame_bytes()
    }
}

#[derive(Debug)]
pub(crate) struct FrameFile {
    file: Arc<File>,
    preamble: Preamble,
    /// Of two frames with one key, the later.
    places: BTreeMap<u64, Place>,
    /// The end of the intact frames, or 0 without a preamble.
    end: u64,
    /// `None` until the file is first synced: what it held when it was opened may be unsynced.
    unsynced: Option<u64>,
    has_torn_tail: bool,
}

impl FrameFile {
    /// Opens a file, or with `create` makes it. It changes nothing in one that exists.
    pub fn open(path: &Path, preamble: Preamble, create: bool) -> io::Result<Self> {
        let file = OpenOptions::new().read(true).write(true).create(create).open(path)?;
        let (len, file) = (file.metadata()?.len(), Arc::new(file));
        let mut first = vec![0; len.min(Preamble::BYTES as u64) as usize];
        file.read_exact_at(&mut first, 0)?;
        let (mut places, mut end) = (Vec::new(), 0);
        if preamble.starts(path, &first)? {
            places = Self::intact_frames(&file, preamble, len)?;
            end = places.last().map_or(Preamble::BYTES as u64, Place::end);
        }
        if end < len {
            tracing::warn!(path = %path.display(), bytes = len - end, "ignoring a torn tail");
        }
        let places = places.into_iter().map(|place| (place.head.key, place)).collect();
        Ok(Self { file, preamble, places, end, unsynced: None, has_torn_tail: end < len })
    }

    fn intact_frames(file: &Arc<File>, preamble: Preamble, len: u64) -> io::Result<Vec<Place>> {
        let (mut places, mut start) = (Vec::new(), Preamble::BYTES as u64);
        let (framing, mut bytes) = (preamble.framing(), [0; Head::BYTES]);
        while start + Head::BYTES as u64 <= len {
            file.read_exact_at(&mut bytes, start)?;
            let whole = framing.head(&bytes).filter(|head| start + head.frame_bytes() <= len);
            let Some(head) = whole else { break };
            places.push(Place { file: Arc::clone(file), start, head });
            start += head.frame_bytes();
        }
        let doubtful =
            places.last().map_or(0, |last| last.start.saturating_sub(MAX_UNSYNCED_BYTES));
        for index in places.partition_point(|place| place.start < doubtful)..places.len() {
            match places[index].bytes() {
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    places.truncate(index);
                    break;
                }
                result => drop(result?),
            }
        }
        Ok(places)
    }

    pub fn place(&self, key: u64) -> Option<Place> {
        self.places.get(&key).cloned()
    }

    /// In rising order.
    pub fn keys(&self) -> Vec<u64> {
        self.places.keys().copied().collect()
    }

    /// Has the system free its copy of all that is synced.
    pub fn evict_synced(&self) {
        cache::evict(&self.file, 0..self.end - self.unsynced.unwrap_or(self.end));
    }

    pub fn drop_torn_tail(&mut self) -> io::Result<()> {
        if std::mem::take(&mut self.has_torn_tail) {
            self.file.set_len(self.end)?;
            self.sync()?;
        }
        Ok(())
    }

    pub fn append(&mut self, key: u64, value: &(impl BorshSerialize + ?Sized)) -> io::Result<()> {
        self.drop_torn_tail()?;
        if self.unsynced.unwrap_or(self.end) >= MAX_UNSYNCED_BYTES {
            self.sync()?;
        }
        let mut bytes = if self.end == 0 { self.preamble.to_bytes() } else { Vec::new() };
        let start = self.end + bytes.len() as u64;
        let head = self.preamble.framing().push(&mut bytes, key, value)?;
        self.file.write_all_at(&bytes, self.end)?;
        self.end += bytes.len() as u64;
        self.unsynced = self.unsynced.map(|unsynced| unsynced + bytes.len() as u64);
        self.places.insert(key, Place { file: Arc::clone(&self.file), start, head });
        Ok(())
    }

    pub fn sync(&mut self) -> io::Result<()> {
        self.start_sync()()
    }

    /// Gives the slow part of a sync, to run with no lock held and before the next append.
    pub fn start_sync(&mut self) -> impl FnOnce() -> io::Result<()> + use<> {
        let (file, is_first) = (Arc::clone(&self.file), self.unsynced.replace(0).is_none());
        move || {
            file.sync_data()?;
            if is_first { durable::sync_name(file.path()) } else { Ok(()) }
        }
    }
}
