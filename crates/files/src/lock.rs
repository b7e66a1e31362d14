//! Keeps other processes out of a directory, also from other machines that share it.

use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::Path;

/// A directory's lock, which is held from [`Self::lock`] until it is dropped.
///
/// NFS and FUSE pass only a file's lock on to their server, so this locks a file in the directory. It
/// also locks the directory itself, which is all that release 0.3 does.
#[derive(Debug)]
pub struct DirectoryLock {
    directory: File,
    file: LockFile,
}

#[derive(Debug)]
enum LockFile {
    Writable(File),
    /// NFS gives a reader only a shared lock, which still keeps every writer out.
    ReadOnly(File),
    /// This process cannot write in the directory, and no other has locked it yet.
    Missing,
}

impl DirectoryLock {
    pub const FILE_NAME: &str = ".lock";

    /// Waits for the lock.
    pub fn lock(dir: &Path) -> io::Result<Self> {
        Self::open(dir)?.take(File::lock, File::lock_shared)
    }

    /// Fails with [`TryLockError::WouldBlock`] if another holds the lock.
    pub fn try_lock(dir: &Path) -> Result<Self, TryLockError> {
        Self::open(dir).map_err(TryLockError::Error)?.take(File::try_lock, File::try_lock_shared)
    }

    fn open(dir: &Path) -> io::Result<Self> {
        use ErrorKind::{NotFound, PermissionDenied, ReadOnlyFilesystem};
        let (directory, path) = (File::open(dir)?, dir.join(Self::FILE_NAME));
        let file = match File::options().append(true).create(true).open(&path) {
            Err(error) if matches!(error.kind(), PermissionDenied | ReadOnlyFilesystem) => {
                match File::open(&path) {
                    Err(error) if error.kind() == NotFound => LockFile::Missing,
                    file => LockFile::ReadOnly(file?),
                }
            }
            file => LockFile::Writable(file?),
        };
        Ok(Self { directory, file })
    }

    fn take<E>(
        self,
        exclusive: fn(&File) -> Result<(), E>,
        shared: fn(&File) -> Result<(), E>,
    ) -> Result<Self, E> {
        exclusive(&self.directory)?;
        match &self.file {
            LockFile::Writable(file) => exclusive(file)?,
            LockFile::ReadOnly(file) => shared(file)?,
            LockFile::Missing => {}
        }
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_excludes_a_holder_of_only_the_file_and_one_of_only_the_directory() {
        let dir = tempfile::tempdir().unwrap();
        for path in [dir.path().join(DirectoryLock::FILE_NAME), dir.path().to_owned()] {
            let own = DirectoryLock::lock(dir.path()).unwrap();
            let other = File::open(path).unwrap();
            assert!(matches!(other.try_lock(), Err(TryLockError::WouldBlock)));
            drop(own);
            other.try_lock().unwrap();
            assert!(matches!(DirectoryLock::try_lock(dir.path()), Err(TryLockError::WouldBlock)));
        }
    }
}
