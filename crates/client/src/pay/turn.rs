//! A run reports a payment as its own if the receipt is of an order that it has sent. So runs on one
//! machine sign different orders, and take turns to send the same one
//! (journal/bugs/live-draft-called-void.md).

use std::fs::{self, File, TryLockError};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;

use tokio::time::sleep;

use super::run::slots;
use crate::Light;

const PAUSE: Duration = Duration::from_millis(20);

/// It ends when it is dropped.
pub(super) struct Turn {
    path: PathBuf,
    _lock: File,
}

impl Turn {
    /// `None` if this machine keeps no state.
    pub async fn take(light: &Light, name: String) -> Option<Self> {
        let dir = light.state_dir("submitting")?;
        fs::create_dir_all(&dir).ok()?;
        let path = dir.join(name);
        let lock = loop {
            let lock = File::create(&path).ok()?;
            while let Err(TryLockError::WouldBlock) = lock.try_lock() {
                sleep(PAUSE).await;
            }
            // The run before has removed its file, so a later run would not see this lock.
            if lock.metadata().ok()?.nlink() > 0 {
                break lock;
            }
        };
        light.recall_acknowledged();
        Some(Self { path, _lock: lock })
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
    }
}

/// The remainder that all of one run's last valid heights leave. It is held until it is dropped.
#[derive(Debug)]
pub(super) struct Slot {
    pub number: u64,
    _lock: Option<File>,
}

impl Slot {
    /// One that no other run on this machine holds, or else any.
    pub fn take(light: &Light) -> Self {
        let count = slots(light.genesis().window_blocks);
        let first = rand::random_range(0..count);
        let dir = light.state_dir("slots").filter(|dir| fs::create_dir_all(dir).is_ok());
        let hold = |number: u64| {
            let lock = File::create(dir.as_ref()?.join(number.to_string())).ok()?;
            lock.try_lock().is_ok().then(|| Self { number, _lock: Some(lock) })
        };
        let free = (first..count).chain(0..first).find_map(hold);
        free.unwrap_or(Self { number: first, _lock: None })
    }
}
