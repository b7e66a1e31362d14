//! An append-only file of frames, which finds its own end after a crash.
//!
//! An append first syncs the file if much is unsynced. So a crash can spoil only a short tail, and
//! opening checks the payloads of that alone. The others are checked when they are read.
//!
//! Damage near the end looks just like a crash. So a tail that holds a whole frame is never dropped
//! without a copy.
//!
//! That tail may also be in memory alone: after a failed sync, Linux keeps the pages and calls them
//! clean. So the first sync of a file writes the tail again.

use std::collections::BTreeMap;
use std::io::{self, Seek, SeekFrom};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use fs_err::os::unix::fs::FileExt;
use fs_err::{File, OpenOptions};

use crate::durable::{self, MAX_UNSYNCED_BYTES};
use crate::frame::{Head, Payload, Preamble, ReadStored, damaged, is_damage};
use crate::staging::Stage;
use crate::{cache, scouts, uncached};

/// Where a frame is. Reading it takes no lock.
#[derive(Debug, Clone)]
pub(crate) struct Place {
    file: Arc<File>,
    start: u64,
    head: Head,
}

impl Place {
    fn payload(&self) -> io::Result<Vec<u8>> {
        let mut payload = vec![0; self.head.len as usize];
        self.read_at(&mut payload, 0).map(|()| payload)
    }

    pub fn bytes(&self) -> io::Result<Vec<u8>> {
        let payload = self.payload()?;
        if self.head.matches(&payload) {
            return Ok(payload);
        }
        Err(damaged(self.file.path(), format!("the frame at byte {} is damaged", self.start)))
    }

    /// Whether the disk itself gives an intact payload, which this does not keep. If it cannot say so,
    /// [`Self::bytes`] tells why.
    pub fn is_intact_on_disk(&self) -> bool {
        let (mut payload, start) = (Payload::default(), self.start + Head::BYTES as u64);
        uncached::read(&self.file, start..self.end(), |some| payload.add(some)).is_some()
            && payload.head(self.head.key).is_ok_and(|head| head.stamp() == self.head.stamp())
    }

    pub fn value<T: BorshDeserialize>(&self) -> io::Result<T> {
        borsh::from_slice(&self.bytes()?).map_err(|error| damaged(self.file.path(), error))
    }

    /// [`Self::value`] of a list of bytes, with no second copy.
    pub fn list(&self) -> io::Result<Vec<u8>> {
        let mut len = [0; size_of::<u32>()];
        let mut list = vec![0; (self.head.len as usize).saturating_sub(len.len())];
        self.read_at(&mut len, 0).and_then(|()| self.read_at(&mut list, len.len() as u64))?;
        let mut payload = Payload::default();
        [&len[..], &list].into_iter().for_each(|bytes| payload.add(bytes));
        let is_whole = u32::from_le_bytes(len) as usize == list.len();
        if is_whole && payload.head(self.head.key)? == self.head { Ok(list) } else { self.value() }
    }

    /// Reads some of the payload, unchecked.
    pub fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_stored(bytes, self.start + Head::BYTES as u64 + offset)
    }

    /// Has the system read this frame in the background.
    pub fn read_ahead(&self) {
        cache::read_ahead(&self.file, self.start..self.end());
    }

    /// Has the system free its copy of the file, up to the end of this frame.
    pub fn evict_up_to_here(&self) {
        cache::evict(&self.file, 0..self.end());
    }

    pub fn stamp(&self) -> (u32, u32) {
        self.head.stamp()
    }

    pub fn payload_bytes(&self) -> u64 {
        self.head.len.into()
    }

    fn end(&self) -> u64 {
        self.start + self.head.frame_bytes()
    }
}

/// What follows the intact frames of a file.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Tail {
    None,
    Torn,
    /// A frame that was [staged](crate::staging), and not kept so far.
    Staged,
}

/// Whether a file's frames are of use after one whose payload is spoilt.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Frames {
    /// Each rests on those before it, so the file ends at the spoilt one.
    Dependent,
    /// The same from this key on. A spoilt frame of a lower key is known to be damaged and not torn,
    /// so it stays in its place until it is read and mended.
    DependentFrom(u64),
    /// Only the spoilt one is missing.
    Independent,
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
    tail: Tail,
    /// The last frames that it was opened with, until the first sync has written them again.
    doubtful: Vec<Place>,
    /// Until the first sync has mended it.
    is_preamble_damaged: bool,
    /// About the length of recent appends, which spares the next from growing its buffer over and over.
    last_bytes: usize,
}

impl FrameFile {
    /// Opens a file, or with `create` makes it. It changes nothing in one that exists.
    pub fn open(path: &Path, preamble: Preamble, create: bool) -> io::Result<Self> {
        Self::open_with(path, preamble, create, Frames::Dependent)
    }

    pub fn open_with(
        path: &Path,
        preamble: Preamble,
        create: bool,
        frames: Frames,
    ) -> io::Result<Self> {
        let file = OpenOptions::new().read(true).write(true).create(create).open(path)?;
        let (len, file) = (file.metadata()?.len(), Arc::new(file));
        let mut first = vec![0; len.min(Preamble::BYTES as u64) as usize];
        file.read_stored(&mut first, 0)?;
        let has_preamble = preamble.starts(path, &first)?;
        // Each head's checksum covers the preamble, so an intact one proves what that was.
        let places = Self::intact_frames(&file, preamble, len, frames)?;
        let empty_end = if has_preamble { Preamble::BYTES as u64 } else { 0 };
        let end = places.last().map_or(empty_end, Place::end);
        let is_preamble_damaged = !has_preamble && end > 0;
        let tail = Self::tail(&file, preamble, end..len)?;
        if tail == Tail::Torn {
            tracing::warn!(path = %path.display(), bytes = len - end, "ignoring a torn or damaged tail");
        }
        let doubtful = places[first_doubtful(&places)..].to_vec();
        let places = places.into_iter().map(|place| (place.head.key, place)).collect();
        Ok(Self {
            file,
            preamble,
            places,
            end,
            unsynced: None,
            tail,
            doubtful,
            is_preamble_damaged,
            last_bytes: 0,
        })
    }

    fn tail(file: &File, preamble: Preamble, bytes: Range<u64>) -> io::Result<Tail> {
        let mut head = vec![0; (bytes.end - bytes.start).min(Head::BYTES as u64) as usize];
        file.read_stored(&mut head, bytes.start)?;
        Ok(match preamble.framing().provisional().head(&head) {
            Some(_) => Tail::Staged,
            None if bytes.is_empty() => Tail::None,
            None => Tail::Torn,
        })
    }

    fn intact_frames(
        file: &Arc<File>,
        preamble: Preamble,
        len: u64,
        frames: Frames,
    ) -> io::Result<Vec<Place>> {
        let (mut places, mut start) = (Vec::new(), Preamble::BYTES as u64);
        let (framing, mut bytes) = (preamble.framing(), [0; Head::BYTES]);
        while start + Head::BYTES as u64 <= len {
            file.read_stored(&mut bytes, start)?;
            let whole = framing.head(&bytes).filter(|head| start + head.frame_bytes() <= len);
            let Some(head) = whole else { break };
            places.push(Place { file: Arc::clone(file), start, head });
            start += head.frame_bytes();
            if places.len() == scouts::SAMPLE_FRAMES {
                scouts::send(file, framing, start..len, start / places.len() as u64);
            }
        }
        let mut spoilt = Vec::new();
        for index in first_doubtful(&places)..places.len() {
            // One that a later frame of its key has replaced was damaged, and not torn.
            let key = places[index].head.key;
            if places[index + 1..].iter().any(|later| later.head.key == key) {
                continue;
            }
            // No crash explains a failed read. Such a frame stays, and its reader has it mended.
            if places[index].payload().is_ok_and(|payload| !places[index].head.matches(&payload)) {
                spoilt.push(index);
            }
        }
        match frames {
            Frames::Dependent => places.truncate(spoilt.first().copied().unwrap_or(usize::MAX)),
            Frames::DependentFrom(key) => {
                let torn = spoilt.into_iter().find(|&index| places[index].head.key >= key);
                places.truncate(torn.unwrap_or(usize::MAX));
            }
            Frames::Independent => {
                for index in spoilt.into_iter().rev() {
                    let (path, byte) = (file.path().display(), places.remove(index).start);
                    tracing::warn!(%path, byte, "ignoring a torn or damaged frame");
                }
            }
        }
        Ok(places)
    }

    pub fn place(&self, key: u64) -> Option<Place> {
        self.places.get(&key).cloned()
    }

    /// Writes each head again that no longer reads as it did. Only the next start would read it, and
    /// would then lose all later frames.
    pub fn mend_heads(&self) -> io::Result<()> {
        let mut found = [0; Head::BYTES];
        for Place { file, start, head } in self.places.values() {
            let bytes = self.preamble.framing().head_bytes(*head);
            if file.read_stored(&mut found, *start).map(|()| found != *bytes)? {
                tracing::warn!(path = %file.path().display(), start, "mending a damaged head");
                crate::frame::count_damage();
                file.write_all_at(&bytes, *start).and_then(|()| file.sync_data())?;
            }
        }
        Ok(())
    }

    /// Whether the file has lost bytes since it was opened.
    pub fn is_cut_short(&self) -> io::Result<bool> {
        Ok(self.file.metadata()?.len() < self.end)
    }

    /// Whether something other than a staged frame follows the intact ones.
    pub fn is_torn(&self) -> bool {
        self.tail == Tail::Torn
    }

    /// In rising order.
    pub fn keys(&self) -> Vec<u64> {
        self.places.keys().copied().collect()
    }

    pub fn drop_torn_tail(&mut self) -> io::Result<()> {
        self.drop_tail(Self::tail_has_whole_frame)
    }

    /// The same, but it also keeps a copy of a last frame whose head is damaged.
    pub fn set_tail_aside(&mut self) -> io::Result<()> {
        self.drop_tail(|_, bytes| Ok(bytes > Head::BYTES as u64))
    }

    fn drop_tail(&mut self, is_of_use: fn(&Self, u64) -> io::Result<bool>) -> io::Result<()> {
        match std::mem::replace(&mut self.tail, Tail::None) {
            Tail::None => return Ok(()),
            Tail::Torn => self.keep_tail(is_of_use)?,
            Tail::Staged => {}
        }
        self.file.set_len(self.end)?;
        self.sync()
    }

    /// Copies a tail that may be the only place where some frame is.
    fn keep_tail(&self, is_of_use: fn(&Self, u64) -> io::Result<bool>) -> io::Result<()> {
        let (path, tail_bytes) = (self.file.path(), self.file.metadata()?.len() - self.end);
        if self.tail_is_one_cut_frame(tail_bytes)? {
            return Ok(());
        }
        // A crash tears little else, so a long tail is damage. Only then is the whole file worth its room.
        let from = if tail_bytes > 2 * MAX_UNSYNCED_BYTES {
            0
        } else if is_of_use(self, tail_bytes)? {
            self.end
        } else {
            return Ok(());
        };
        let name = durable::damaged_name(path);
        tracing::warn!(copy = %name.display(), from, "keeping a copy of a torn or damaged tail");
        let (mut source, mut copy) = (File::open(path)?, File::create(&name)?);
        source.seek(SeekFrom::Start(from))?;
        let copied = io::copy(&mut source, &mut copy).and_then(|_| copy.sync_data());
        // The tail is still in its place, and a part of a copy would only fill the disk.
        copied.inspect_err(|_| drop(fs_err::remove_file(&name)))?;
        durable::sync_name(&name)
    }

    /// Whether the file ends inside the frame whose intact head begins the tail.
    fn tail_is_one_cut_frame(&self, tail_bytes: u64) -> io::Result<bool> {
        let mut head = vec![0; tail_bytes.min(Head::BYTES as u64) as usize];
        self.file.read_stored(&mut head, self.end)?;
        Ok(self.preamble.framing().head(&head).is_some_and(|head| head.frame_bytes() > tail_bytes))
    }

    /// Such a frame is only kept, and never used: its bytes could be a stranger's, in a payload.
    fn tail_has_whole_frame(&self, tail_bytes: u64) -> io::Result<bool> {
        let mut tail = vec![0; tail_bytes as usize];
        self.file.read_stored(&mut tail, self.end)?;
        Ok((0..tail.len()).any(|start| self.preamble.framing().starts_whole_frame(&tail[start..])))
    }

    /// Adds a frame, unless the file has just that one, intact.
    pub fn append(&mut self, key: u64, value: &(impl BorshSerialize + ?Sized)) -> io::Result<()> {
        self.append_by(key, value, File::write_all_at)
    }

    /// [`Self::append`], for a large frame that is to stay [out of the cache](uncached::write).
    pub fn append_uncached(&mut self, key: u64, value: &[u8]) -> io::Result<()> {
        self.append_by(key, value, uncached::write)
    }

    fn append_by(
        &mut self,
        key: u64,
        value: &(impl BorshSerialize + ?Sized),
        write: impl FnOnce(&File, &[u8], u64) -> io::Result<()>,
    ) -> io::Result<()> {
        self.prepare_end()?;
        let mut bytes = Vec::with_capacity(self.likely_bytes());
        if self.end == 0 {
            bytes.extend(self.preamble.to_bytes());
        }
        let start = self.end + bytes.len() as u64;
        let head = self.preamble.framing().push(&mut bytes, key, value)?;
        let same = self.places.get(&key).filter(|held| held.head == head);
        if same.is_some_and(|held| held.bytes().is_ok_and(|held| held == bytes[Head::BYTES..])) {
            return Ok(());
        }
        let len = bytes.len() as u64;
        write(&self.file, &bytes, self.end)?;
        self.add(Place { file: Arc::clone(&self.file), start, head }, len);
        Ok(())
    }

    /// Reserves the file's end for a frame that [`Self::keep`] may add. Its writer must have finished
    /// before any other change to the file.
    pub fn stage(&mut self) -> io::Result<Stage> {
        self.prepare_end()?;
        if self.end == 0 {
            self.file.write_all_at(&self.preamble.to_bytes(), 0)?;
            self.end = Preamble::BYTES as u64;
        }
        self.tail = Tail::Staged;
        let (file, framing) = (Arc::clone(&self.file), self.preamble.framing());
        Ok(Stage { file, start: self.end, framing })
    }

    /// Whether `stage` is its own, and not from before the file was opened afresh.
    pub fn owns(&self, stage: &Stage) -> bool {
        Arc::ptr_eq(&stage.file, &self.file)
    }

    /// Adds the frame that was last staged.
    pub fn keep(&mut self, Stage { file, start, framing }: Stage, head: Head) -> io::Result<()> {
        assert_eq!((self.tail, self.end), (Tail::Staged, start), "nothing came between");
        file.write_all_at(&framing.head_bytes(head), start)?;
        self.tail = Tail::None;
        self.add(Place { file, start, head }, head.frame_bytes());
        Ok(())
    }

    fn prepare_end(&mut self) -> io::Result<()> {
        self.drop_torn_tail()?;
        if self.unsynced.unwrap_or(self.end) >= MAX_UNSYNCED_BYTES { self.sync() } else { Ok(()) }
    }

    fn likely_bytes(&self) -> usize {
        self.last_bytes + self.last_bytes / 4
    }

    /// Takes note of a frame for which the file has grown by `bytes`.
    fn add(&mut self, place: Place, bytes: u64) {
        (self.end, self.last_bytes) = (place.end(), (bytes as usize).max(self.last_bytes / 2));
        self.unsynced = self.unsynced.map(|unsynced| unsynced + bytes);
        self.places.insert(place.head.key, place);
    }

    pub fn sync(&mut self) -> io::Result<()> {
        self.start_sync()()
    }

    /// Gives the slow part of a sync, to run with no lock held and before the next append.
    pub fn start_sync(&mut self) -> impl FnOnce() -> io::Result<()> + use<> {
        let (file, is_first) = (Arc::clone(&self.file), self.unsynced.replace(0).is_none());
        let (doubtful, preamble) = (std::mem::take(&mut self.doubtful), self.preamble);
        let mends_preamble = std::mem::take(&mut self.is_preamble_damaged);
        move || {
            if mends_preamble {
                file.write_all_at(&preamble.to_bytes(), 0)?;
            }
            doubtful.iter().try_for_each(|place| write_again(place, preamble))?;
            file.sync_data()?;
            if is_first { durable::sync_name(file.path()) } else { Ok(()) }
        }
    }
}

/// The index of the first frame that an earlier process may have left unsynced.
fn first_doubtful(places: &[Place]) -> usize {
    let start = places.last().map_or(0, |last| last.start.saturating_sub(MAX_UNSYNCED_BYTES));
    places.partition_point(|place| place.start < start)
}

fn write_again(place: &Place, preamble: Preamble) -> io::Result<()> {
    let payload = match place.bytes() {
        Ok(payload) => payload,
        // It lies before a torn tail and was synced long ago. Whoever reads it finds the damage.
        Err(error) if is_damage(&error) => return Ok(()),
        Err(error) => return Err(error),
    };
    let is_first = place.start == Preamble::BYTES as u64;
    let mut bytes = if is_first { preamble.to_bytes() } else { Vec::new() };
    let start = place.start - bytes.len() as u64;
    bytes.extend(preamble.framing().head_bytes(place.head));
    bytes.extend(payload);
    place.file.write_all_at(&bytes, start)
}
