//! Tells whether a node that does not keep up is waiting for its disk, and whether it can write its
//! home.

use std::sync::Arc;
use std::time::{Duration, Instant};

use keyturn_files::CheckpointFile;
use keyturn_store::{ChainStore, DiskProbe};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::View;
use crate::home::CheckpointWriter;

const PAUSE: Duration = Duration::from_millis(500);
/// A block needs three synced writes in turn, so at this pace a node cannot keep up.
const SLOW: Duration = Duration::from_millis(150);
const HUNG: Duration = Duration::from_secs(2);
const CHECK_HOME_EVERY: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum DiskTrouble {
    #[error("slow disk: a small synced write takes {} ms", .0.as_millis())]
    Slow(Duration),
    #[error("slow disk: a write has not returned for {} s", .0.as_secs())]
    Hung(Duration),
}

#[derive(Debug, Clone, Default)]
pub struct DiskWatch(Arc<Mutex<Tests>>);

#[derive(Debug, Default)]
struct Tests {
    running_since: Option<Instant>,
    /// One slow write may only have queued behind a large one, so the quicker of two counts.
    last: [Duration; 2],
}

impl DiskWatch {
    pub fn trouble(&self) -> Option<DiskTrouble> {
        let tests = self.0.lock();
        let waited = tests.running_since.map(|since| since.elapsed()).filter(|it| *it >= HUNG);
        let usual = Some(tests.last[0].min(tests.last[1])).filter(|it| *it >= SLOW);
        waited.map(DiskTrouble::Hung).or(usual.map(DiskTrouble::Slow))
    }

    /// Times a write twice a second while the node lags, for ever. A healthy node is left alone.
    pub fn run(&self, probe: &DiskProbe, view: &watch::Receiver<View>) -> ! {
        loop {
            std::thread::sleep(PAUSE);
            let status = view.borrow().status.clone();
            let started = Instant::now();
            // A slow node catches up now and then, so a test that was slow is followed by another.
            if !status.caught_up
                || status.stalled
                || status.backlogged
                || self.0.lock().last[1] >= SLOW
            {
                self.0.lock().running_since = Some(started);
                // A disk that fails stops the node elsewhere, with the cause.
                let _ = probe.test();
            }
            let mut tests = self.0.lock();
            *tests = Tests { running_since: None, last: [tests.last[1], started.elapsed()] };
        }
    }
}

/// Needs a thread of its own, since a busy disk can hold it up for longer than a signer's lease.
pub fn watch_home(store: &ChainStore, checkpoint: &CheckpointFile) -> ! {
    let (mut writer, mut has_warned) = (CheckpointWriter::default(), false);
    loop {
        std::thread::sleep(CHECK_HOME_EVERY);
        if let Err(error) = writer.write_if_due(checkpoint, store)
            && !std::mem::replace(&mut has_warned, true)
        {
            tracing::warn!(%error, "cannot write the checkpoint; still trying");
        }
        match (store.is_home_unwritable(), store.check_home()) {
            (false, Err(error)) => tracing::warn!(
                %error,
                "until the home can be written, this node reports ready for no change"
            ),
            (true, Ok(())) => tracing::info!("the home can be written again"),
            _ => {}
        }
    }
}
