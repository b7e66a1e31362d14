//! Runs on one machine that send the same signed bytes take turns, so that only the first reports the
//! payments as its own (journal/bug-live-draft-called-void.md).

use std::fs::{self, File, TryLockError};
use std::path::PathBuf;
use std::time::Duration;

use keyturn_chain::TransferId;
use tokio::time::sleep;

use crate::Light;

const PAUSE: Duration = Duration::from_millis(20);

/// It ends when it is dropped.
pub(super) struct Turn {
    path: PathBuf,
    _lock: File,
}

impl Turn {
    /// `None` if this machine keeps no state.
    pub async fn take(light: &Light, first: TransferId) -> Option<Self> {
        let dir = light.state_dir("submitting")?;
        fs::create_dir_all(&dir).ok()?;
        let path = dir.join(first.to_string());
        let lock = File::create(&path).ok()?;
        while let Err(TryLockError::WouldBlock) = lock.try_lock() {
            sleep(PAUSE).await;
        }
        light.recall_acknowledged();
        Some(Self { path, _lock: lock })
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
    }
}
