//! How a home's running node is found and spoken to.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::io::{Errno, FdFlags, fcntl_setfd};
use rustix::process::{Flock, FlockType, Pid, fcntl_getlk};

use super::{Home, HomeError};

/// An earlier release's `resume` leaves an empty file, and does not lock it.
const UNLOCKED_REQUEST_LIFE: Duration = Duration::from_secs(10);

impl Home {
    fn lock_path(&self) -> PathBuf {
        self.data_dir().join("node.lock")
    }

    fn resume_path(&self) -> PathBuf {
        self.data_dir().join("resume")
    }

    /// Makes this process the home's node until the file is closed.
    pub fn lock(&self) -> Result<File, HomeError> {
        let path = self.lock_path();
        let created = fs::create_dir_all(self.data_dir()).and_then(|()| File::create(&path));
        let file = created.map_err(HomeError::at(&path))?;
        match fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive) {
            Ok(()) => Ok(file),
            Err(Errno::AGAIN | Errno::ACCESS) => {
                Err(HomeError::at(self.dir())("another node is running in this home"))
            }
            Err(error) => Err(HomeError::at(&path)(error)),
        }
    }

    /// [`Self::lock`], until the process ends. The lock outlasts an `exec`, so a node that restarts
    /// itself never seems to have exited, and no other can take its home meanwhile.
    pub(crate) fn lock_until_exit(&self) -> Result<(), HomeError> {
        let file = self.lock()?;
        fcntl_setfd(&file, FdFlags::empty()).map_err(HomeError::at(&self.lock_path()))?;
        std::mem::forget(file);
        Ok(())
    }

    /// The process that is this home's node now. The kernel names the lock's holder, so unlike a
    /// pid file the answer is never stale. The node itself must not ask: that would drop its lock.
    pub fn running_node(&self) -> Result<Option<Pid>, HomeError> {
        let path = self.lock_path();
        let file = match File::open(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            file => file.map_err(HomeError::at(&path))?,
        };
        let lock = fcntl_getlk(&file, &Flock::from(FlockType::WriteLock));
        let unnamed = || HomeError::at(&path)("the node runs in another container or machine");
        lock.map_err(HomeError::at(&path))?.map(|lock| lock.pid.ok_or_else(unnamed)).transpose()
    }

    /// Asks the running node to resume if it is held back. Only who may write the home can ask.
    /// The request lapses when the file is closed, so it never outlives the process that made it.
    pub fn request_resume(&self) -> Result<File, HomeError> {
        let path = self.resume_path();
        let opened = File::options().read(true).append(true).create(true).open(&path);
        let file = opened.map_err(HomeError::at(&path))?;
        // The node must open it to see the lock, and may be another user. So may the file's owner.
        let _ = file.set_permissions(fs::Permissions::from_mode(0o644));
        fcntl_lock(&file, FlockOperation::NonBlockingLockShared).map_err(HomeError::at(&path))?;
        file.set_len(1).map_err(HomeError::at(&path))?;
        Ok(file)
    }

    /// Says whether the request was still there. Only one of its maker and the node can remove it.
    pub fn remove_resume_request(&self) -> bool {
        fs::remove_file(self.resume_path()).is_ok()
    }

    pub(crate) fn has_resume_request(&self) -> bool {
        let holder = |file| fcntl_getlk(&file, &Flock::from(FlockType::WriteLock));
        let is_fresh = |it: SystemTime| it.elapsed().is_ok_and(|age| age < UNLOCKED_REQUEST_LIFE);
        matches!(File::open(self.resume_path()).map(holder), Ok(Ok(Some(_))))
            || fs::metadata(self.resume_path())
                .is_ok_and(|it| it.len() == 0 && it.modified().is_ok_and(is_fresh))
    }

    pub(crate) fn take_resume_request(&self) -> bool {
        self.has_resume_request() && self.remove_resume_request()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_to_resume_can_be_read_by_a_node_of_another_user() {
        let dir = tempfile::tempdir().unwrap();
        let home = Home::new(dir.path());
        fs::create_dir(home.data_dir()).unwrap();
        // As a strict umask makes it.
        let private = fs::Permissions::from_mode(0o600);
        File::create(home.resume_path()).unwrap().set_permissions(private).unwrap();
        let mode = home.request_resume().unwrap().metadata().unwrap().permissions().mode();
        assert_eq!(mode & 0o777, 0o644);
    }
}
