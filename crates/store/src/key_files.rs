//! The files of a [`KeyStore`](keyturn_storage::KeyStore): a preamble, and then accounts' keys.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use fs_err::os::unix::fs::FileExt;
use fs_err::{File, OpenOptions};
use keyturn_storage::KeyDisk;
use parking_lot::{Mutex, RwLock};

use crate::durable;
use crate::frame::{Preamble, is_damage};
use crate::key_needs::KeyNeeds;
use crate::layout::Folder;
use crate::rereading::patiently;

const START: u64 = Preamble::BYTES as u64;

#[derive(Debug)]
pub(crate) struct KeyFiles {
    folder: Folder,
    open: RwLock<BTreeMap<u32, Arc<File>>>,
    pub needs: Mutex<KeyNeeds>,
    /// The last one that failed to give a snapshot its keys.
    failed: Mutex<Option<u32>>,
}

impl KeyFiles {
    /// It takes back those that were set aside for a failed read, and that the disk now reads to the end.
    pub fn open(folder: Folder, needs: KeyNeeds) -> io::Result<Self> {
        folder.prepare()?;
        folder.take_back_readable()?;
        Ok(Self { folder, open: RwLock::default(), needs: needs.into(), failed: Mutex::default() })
    }

    pub fn has_all(&self, files: &BTreeSet<u32>) -> bool {
        let lacking = files.iter().find(|&&file| !self.folder.path(file.into()).exists());
        lacking.inspect(|&&file| self.note_failed(file)).is_none()
    }

    /// The file that has cost a snapshot, if one has.
    pub fn failed(&self) -> Option<PathBuf> {
        self.failed.lock().map(|file| self.folder.path(file.into()))
    }

    fn file(&self, number: u32) -> io::Result<Arc<File>> {
        if let Some(file) = self.open.read().get(&number) {
            return Ok(file.clone());
        }
        let path = self.folder.path(number.into());
        // Fingerprints prove the keys, so a damaged preamble costs nothing.
        self.folder.preamble.starts(&path, &Preamble::bytes_of(&path)?)?;
        let file = Arc::new(OpenOptions::new().read(true).write(true).open(path)?);
        Ok(self.open.write().entry(number).or_insert(file).clone())
    }
}

impl KeyDisk for KeyFiles {
    fn files(&self) -> io::Result<BTreeSet<u32>> {
        Ok(self.folder.numbers()?.into_iter().filter_map(|it| it.try_into().ok()).collect())
    }

    /// Numbers are random, since a snapshot may name a file that is lost.
    fn create(&self) -> io::Result<u32> {
        let mut numbers = std::iter::repeat_with(rand::random::<u32>);
        let number =
            numbers.find(|&it| !self.folder.path(it.into()).exists()).expect("one is free");
        let path = self.folder.path(number.into());
        self.needs.lock().note_created(number);
        let file = OpenOptions::new().read(true).write(true).create_new(true).open(&path)?;
        file.write_all_at(&self.folder.preamble.to_bytes(), 0)?;
        self.open.write().insert(number, file.into());
        Ok(number)
    }

    fn length(&self, file: u32) -> io::Result<u64> {
        Ok(self.file(file)?.metadata()?.len().saturating_sub(START))
    }

    fn write_at(&self, file: u32, bytes: &[u8], offset: u32) -> io::Result<()> {
        self.file(file)?.write_all_at(bytes, START + u64::from(offset))
    }

    fn read_at(&self, file: u32, bytes: &mut [u8], offset: u32) -> io::Result<()> {
        let file = self.file(file)?;
        patiently(file.path(), || file.read_exact_at(bytes, START + u64::from(offset)))
    }

    fn sync(&self, file: u32) -> io::Result<()> {
        let file = self.file(file)?;
        file.sync_data().and_then(|()| durable::sync_name(file.path()))
    }

    fn note_failed(&self, file: u32) {
        *self.failed.lock() = Some(file);
    }

    fn set_aside(&self, file: u32, cause: &io::Error) {
        self.note_failed(file);
        tracing::error!(%cause, "setting a file of accounts' keys aside");
        let path = self.folder.path(file.into());
        let name = if is_damage(cause) { durable::damaged_name } else { durable::unread_name };
        if let Err(error) = durable::publish(&path, &name(&path)) {
            tracing::error!(%error, "cannot set a file of accounts' keys aside");
        }
    }

    fn remove(&self, file: u32) -> io::Result<()> {
        let _closed_with_no_lock = self.open.write().remove(&file);
        durable::if_present(fs_err::remove_file(self.folder.path(file.into())))?;
        self.needs.lock().note_removed(file);
        Ok(())
    }

    fn name(&self, file: u32) -> String {
        self.folder.path(file.into()).display().to_string()
    }
}
