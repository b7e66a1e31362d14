//! A folder of frame files, with one writer and many readers.

use std::collections::VecDeque;
use std::io;
use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;

use crate::durable;
use crate::frame::damaged;
use crate::frame_file::{FrameFile, Frames, Place};
use crate::layout::Folder;
use crate::staging::{Stage, Staging};

/// Idle files beyond this many are closed, and this many unsynced ones cause a sync.
const MAX_OPEN_FILES: usize = 8;

/// A file that is opened on first use. Each has its own lock, so that a reader who opens an old
/// file never holds up the writer.
#[derive(Debug)]
struct Slot {
    number: u64,
    file: Mutex<Option<FrameFile>>,
}

impl Slot {
    fn sync(&self) -> io::Result<()> {
        let sync = self.file.lock().as_mut().map(FrameFile::start_sync);
        sync.map_or(Ok(()), |sync| sync())
    }
}

/// One file of a [`FileSet`], for [`FileSet::write_apart`].
#[derive(Clone, Copy)]
pub(crate) struct Appender<'a> {
    files: &'a FileSet,
    slot: &'a Slot,
}

impl Appender<'_> {
    pub fn append(self, key: u64, value: &(impl BorshSerialize + ?Sized)) -> io::Result<()> {
        self.files.append_to(self.slot, key, value)
    }
}

#[derive(Debug)]
pub(crate) struct FileSet {
    pub folder: Folder,
    frames: Frames,
    /// The most recently used is last.
    slots: Mutex<VecDeque<Arc<Slot>>>,
    unsynced: Mutex<Vec<Arc<Slot>>>,
}

impl FileSet {
    pub fn open(folder: Folder, frames: Frames) -> io::Result<Self> {
        folder.prepare().map(|()| Self::unprepared(folder, frames))
    }

    /// For a folder that is [prepared](Folder::prepare) only before its first write.
    pub fn unprepared(folder: Folder, frames: Frames) -> Self {
        Self { folder, frames, slots: Mutex::default(), unsynced: Mutex::default() }
    }

    fn slot(&self, number: u64) -> Arc<Slot> {
        let mut slots = self.slots.lock();
        let found = slots.iter().position(|slot| slot.number == number);
        let slot = found.and_then(|index| slots.remove(index));
        let slot = slot.unwrap_or_else(|| Arc::new(Slot { number, file: Mutex::default() }));
        // A slot that is in use stays, or its file could be opened twice with two different ends.
        while slots.len() >= MAX_OPEN_FILES
            && let Some(idle) = slots.iter().position(|slot| Arc::strong_count(slot) == 1)
        {
            slots.remove(idle);
        }
        slots.push_back(Arc::clone(&slot));
        slot
    }

    fn open_file(&self, number: u64, create: bool) -> io::Result<FrameFile> {
        FrameFile::open_with(&self.folder.path(number), self.folder.preamble, create, self.frames)
    }

    fn look<T>(&self, number: u64, look: impl FnOnce(&FrameFile) -> T) -> io::Result<Option<T>> {
        let slot = self.slot(number);
        let mut file = slot.file.lock();
        if file.is_none() {
            *file = durable::if_present(self.open_file(number, false))?;
        }
        Ok(file.as_ref().map(look))
    }

    pub fn place(&self, number: u64, key: u64) -> io::Result<Option<Place>> {
        Ok(self.look(number, |file| file.place(key))?.flatten())
    }

    /// As [`FrameFile::mend_heads`], for each file that is open.
    pub fn mend_heads(&self) {
        let slots = self.slots.lock().clone();
        for slot in slots {
            if let Some(Err(error)) = slot.file.lock().as_ref().map(FrameFile::mend_heads) {
                tracing::warn!(%error, "cannot read a file's heads back");
            }
        }
    }

    /// As [`FrameFile::is_torn`].
    pub fn is_torn(&self, number: u64) -> io::Result<bool> {
        Ok(self.look(number, FrameFile::is_torn)? == Some(true))
    }

    pub fn get<T: BorshDeserialize>(&self, number: u64, key: u64) -> io::Result<Option<T>> {
        self.place(number, key)?.map(|place| place.value()).transpose()
    }

    /// The place of a frame that is known to have been written.
    pub fn require(&self, number: u64, key: u64) -> io::Result<Place> {
        let missing = || damaged(&self.folder.path(number), "a frame is missing or damaged");
        self.place(number, key)?.ok_or_else(missing)
    }

    /// The keys of a file, rising. The next sync covers it, since a killed process may not have.
    pub fn recover(&self, number: u64) -> io::Result<Vec<u64>> {
        self.mark_unsynced(&self.slot(number))?;
        self.keys(number)
    }

    pub fn set_tail_aside(&self, number: u64) -> io::Result<()> {
        self.change(&self.slot(number), FrameFile::set_tail_aside)
    }

    pub fn keys(&self, number: u64) -> io::Result<Vec<u64>> {
        Ok(self.look(number, FrameFile::keys)?.unwrap_or_default())
    }

    pub fn append(
        &self,
        number: u64,
        key: u64,
        value: &(impl BorshSerialize + ?Sized),
    ) -> io::Result<()> {
        let slot = self.slot(number);
        self.mark_unsynced(&slot)?;
        self.append_to(&slot, key, value)
    }

    /// Runs `write` on one file, and syncs that file alone. This is for a second writer, whose
    /// bytes a commit's sync should not have to wait for.
    pub fn write_apart(
        &self,
        number: u64,
        write: impl FnOnce(Appender<'_>) -> io::Result<()>,
    ) -> io::Result<()> {
        let slot = self.slot(number);
        write(Appender { files: self, slot: &slot })?;
        slot.sync()
    }

    fn append_to(
        &self,
        slot: &Slot,
        key: u64,
        value: &(impl BorshSerialize + ?Sized),
    ) -> io::Result<()> {
        self.change(slot, |file| file.append(key, value))
    }

    /// As [`FrameFile::stage`].
    pub fn stage(&self, number: u64) -> io::Result<Stage> {
        self.change(&self.slot(number), FrameFile::stage)
    }

    /// Waits for a staged frame, and adds it if it `is_wanted` and still can be. Says whether it did.
    pub fn end_staging<T>(
        &self,
        number: u64,
        staging: Staging<T>,
        is_wanted: bool,
    ) -> io::Result<bool> {
        let ((stage, head), slot) = (staging.finish()?, self.slot(number));
        self.mark_unsynced(&slot)?;
        match &mut *slot.file.lock() {
            Some(open) if open.owns(&stage) && is_wanted => open.keep(stage, head).map(|()| true),
            Some(open) if open.owns(&stage) => Ok(false),
            // One that was opened in the middle of the write does not know the file's tail.
            other => other.take().map_or(Ok(()), |mut open| open.sync()).map(|()| false),
        }
    }

    fn change<T>(
        &self,
        slot: &Slot,
        change: impl FnOnce(&mut FrameFile) -> io::Result<T>,
    ) -> io::Result<T> {
        match &mut *slot.file.lock() {
            Some(file) => change(file),
            closed => change(closed.insert(self.open_file(slot.number, true)?)),
        }
    }

    fn mark_unsynced(&self, slot: &Arc<Slot>) -> io::Result<()> {
        if self.unsynced.lock().iter().any(|marked| Arc::ptr_eq(marked, slot)) {
            return Ok(());
        }
        if self.unsynced.lock().len() >= MAX_OPEN_FILES {
            self.sync()?;
        }
        self.unsynced.lock().push(Arc::clone(slot));
        Ok(())
    }

    pub fn sync(&self) -> io::Result<()> {
        let unsynced = std::mem::take(&mut *self.unsynced.lock());
        unsynced.iter().try_for_each(|slot| slot.sync())
    }

    /// Runs `change` on the file's name, and lets later reads open it afresh. Reads that have
    /// begun still finish.
    pub fn replace(&self, number: u64, change: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let slot = self.slot(number);
        let mut file = slot.file.lock();
        *file = None;
        change()
    }

    /// Lets the next use find the file's end afresh, if damage has cut it short.
    pub fn reopen_if_cut(&self, number: u64) -> io::Result<()> {
        let slot = self.slot(number);
        let mut file = slot.file.lock();
        match file.as_mut() {
            Some(open) if open.is_cut_short()? => open.sync().map(|()| *file = None),
            _ => Ok(()),
        }
    }

    /// Lets the next use open the file by its name, which may be gone or another file's by now.
    pub fn reopen(&self, number: u64) -> io::Result<()> {
        let slot = self.slot(number);
        let mut file = slot.file.lock();
        file.as_mut().map_or(Ok(()), FrameFile::sync).map(|()| *file = None)
    }

    /// The `keys` of a file. One whose heads cannot be read can take no mended frame, and is set aside.
    pub fn or_set_aside(&self, number: u64, keys: io::Result<Vec<u64>>) -> io::Result<Vec<u64>> {
        let aside = durable::unread_name(&self.folder.path(number));
        match keys {
            Err(error) if crate::frame::is_damage(&error) && !aside.exists() => {
                tracing::warn!(%error, "setting an unreadable file aside");
                crate::frame::count_damage();
                self.set_aside(number, &aside).map(|()| Vec::new())
            }
            keys => keys,
        }
    }

    /// Gives a damaged file the `name`, under which it is neither used nor deleted.
    pub fn set_aside(&self, number: u64, name: &Path) -> io::Result<()> {
        let rename = || durable::publish(&self.folder.path(number), name);
        self.replace(number, || durable::if_present(rename()).map(drop))
    }

    pub fn remove(&self, number: u64) -> io::Result<()> {
        let path = self.folder.path(number);
        self.replace(number, || durable::if_present(fs_err::remove_file(path)).map(drop))
    }
}
