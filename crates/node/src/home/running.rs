//! How a home's running node is found and spoken to.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use keyturn_chain::Checkpoint;
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::io::{Errno, FdFlags, fcntl_setfd};
use rustix::process::{Flock, FlockType, Pid, fcntl_getlk};

use super::{Home, HomeError};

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
        let unnamed =
            || HomeError::at(&self.lock_path())("the node runs in another container or machine");
        self.held_lock()?.map(|lock| lock.pid.ok_or_else(unnamed)).transpose()
    }

    /// As [`Self::running_node`], but the node may also run in another container or machine.
    pub fn is_running(&self) -> Result<bool, HomeError> {
        Ok(self.held_lock()?.is_some())
    }

    fn held_lock(&self) -> Result<Option<Flock>, HomeError> {
        let path = self.lock_path();
        let file = match File::open(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            file => file.map_err(HomeError::at(&path))?,
        };
        fcntl_getlk(&file, &Flock::from(FlockType::WriteLock)).map_err(HomeError::at(&path))
    }

    /// Asks the running node to resume, if it is held back and `at` is its last block. Only who may
    /// write the home can ask. The request lapses when the file is closed, so it never outlives the
    /// process that made it.
    pub fn request_resume(&self, at: Checkpoint) -> Result<File, HomeError> {
        let path = self.resume_path();
        let opened = File::options().read(true).write(true).create(true).truncate(true).open(&path);
        let mut file = opened.map_err(HomeError::at(&path))?;
        // The node must open it to see the lock, and may be another user. So may the file's owner.
        let _ = file.set_permissions(fs::Permissions::from_mode(0o644));
        file.write_all(at.to_string().as_bytes()).map_err(HomeError::at(&path))?;
        fcntl_lock(&file, FlockOperation::NonBlockingLockShared).map_err(HomeError::at(&path))?;
        Ok(file)
    }

    /// Says whether the request was still there. Only one of its maker and the node can remove it.
    pub fn remove_resume_request(&self) -> bool {
        fs::remove_file(self.resume_path()).is_ok()
    }

    pub(crate) fn has_resume_request(&self) -> bool {
        let holder = |file| fcntl_getlk(&file, &Flock::from(FlockType::WriteLock));
        matches!(File::open(self.resume_path()).map(holder), Ok(Ok(Some(_))))
    }

    pub(crate) fn take_resume_request(&self, last_block: Checkpoint) -> bool {
        let is_for_it = |at: String| at == last_block.to_string();
        self.has_resume_request()
            && fs::read_to_string(self.resume_path()).is_ok_and(is_for_it)
            && self.remove_resume_request()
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
        let at = Checkpoint { height: Default::default(), hash: Default::default() };
        let mode = home.request_resume(at).unwrap().metadata().unwrap().permissions().mode();
        assert_eq!(mode & 0o777, 0o644);
    }
}
