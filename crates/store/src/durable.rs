//! File operations that survive a power cut.

use std::fs::TryLockError;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use fs_err::File;
use keyturn_files::{DirectoryLock, files};

/// Writers sync after about this much, so that a vote's sync never waits behind more.
pub(crate) const MAX_UNSYNCED_BYTES: u64 = 2 << 20;

/// The extension of a file that is not finished.
pub(crate) const DRAFT: &str = "draft";

/// The last extension of a file that holds what damage has made unusable. None is ever deleted.
pub(crate) const DAMAGED: &str = "damaged";

/// A free name beside `path` for what is set aside from it.
pub(crate) fn damaged_name(path: &Path) -> PathBuf {
    let numbered = (2..).map(|number| path.with_added_extension(format!("{number}.{DAMAGED}")));
    let mut names = std::iter::once(path.with_added_extension(DAMAGED)).chain(numbered);
    names.find(|name| !name.exists()).expect("there is no end of names")
}

/// The name of a file that was set aside for a failed read, which may have been a passing fault.
pub(crate) fn unread_name(path: &Path) -> PathBuf {
    path.with_added_extension("unread").with_added_extension(DAMAGED)
}

/// Turns "no such file" into `None`.
pub(crate) fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Makes the name `path` durable.
pub(crate) fn sync_name(path: &Path) -> io::Result<()> {
    File::open(files::directory_of(path))?.sync_all()
}

pub(crate) fn create_dir(path: &Path) -> io::Result<()> {
    files::create_directory(path, 0o777).map_err(|error| {
        io::Error::new(error.kind(), format!("cannot create {}: {error}", path.display()))
    })
}

/// Gives a synced file its lasting name.
pub(crate) fn publish(draft: &Path, path: &Path) -> io::Result<()> {
    fs_err::rename(draft, path)?;
    sync_name(path)
}

/// Writes a whole file, so that a crash leaves the old one or the new one.
pub(crate) fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let draft = path.with_extension(DRAFT);
    write_in_steps(&File::create(&draft)?, bytes)?;
    publish(&draft, path)
}

/// Writes and syncs `bytes`, a little at a time.
pub(crate) fn write_in_steps(mut file: &File, bytes: &[u8]) -> io::Result<()> {
    for step in bytes.chunks(MAX_UNSYNCED_BYTES as usize) {
        file.write_all(step)?;
        file.sync_data()?;
    }
    Ok(())
}

/// Removes a draft. It is gone if it was finished, and the next start clears what is left.
pub(crate) fn discard(draft: &Path) {
    fs_err::remove_file(draft).ok();
}

/// Keeps other processes out of `dir` for as long as the result is open.
pub(crate) fn lock(dir: &Path) -> io::Result<DirectoryLock> {
    create_dir(dir)?;
    // Whoever made it, or a folder in it, may not have synced the name.
    sync_name(dir).and_then(|()| File::open(dir)?.sync_all())?;
    match DirectoryLock::try_lock(dir) {
        Ok(lock) => Ok(lock),
        Err(TryLockError::Error(error)) => Err(error),
        Err(TryLockError::WouldBlock) => {
            let cause = format!("{} is in use by another process", dir.display());
            Err(io::Error::new(io::ErrorKind::ResourceBusy, cause))
        }
    }
}
