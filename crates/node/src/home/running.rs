//! How a home's running node is found and spoken to.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;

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
    pub fn request_resume(&self) -> Result<(), HomeError> {
        let path = self.resume_path();
        fs::write(&path, "").map_err(HomeError::at(&path))
    }

    pub(crate) fn take_resume_request(&self) -> bool {
        fs::remove_file(self.resume_path()).is_ok()
    }
}
