//! The live view of a load run, and the means to end it.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use keyturn_chain::Height;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::pile::Pile;
use super::record::{Resends, Row, Summary, Tally};

/// Shared between a run and whoever watches it. Each run takes a new one.
#[derive(Debug, Clone, Default)]
pub struct Monitor(pub(super) Arc<Shared>);

#[derive(Debug, Default)]
pub(super) struct Shared {
    pub start: OnceLock<Instant>,
    pub stopped: watch::Sender<bool>,
    pub log: Mutex<Log>,
}

#[derive(Debug, Default)]
pub(super) struct Log {
    pub tally: Tally,
    pub rows: Pile<Row>,
    pub resends: Resends,
    pub commits: Vec<(Height, f64)>,
    /// The block of each transfer that several rows send, by original row.
    pub shared: HashMap<u64, Height>,
    /// Why the first bad receipt was bad.
    pub first_bad: Option<String>,
    pub first_refusal: Option<String>,
}

impl Monitor {
    /// When the first row was due, or is. The times of rows and commits count from it.
    pub fn start(&self) -> Option<Instant> {
        self.0.start.get().copied()
    }

    /// The counts so far. The percentiles are not filled in.
    pub fn counts(&self) -> Summary {
        self.0.log.lock().tally.summary.clone()
    }

    /// The newest verified height.
    pub fn height(&self) -> Height {
        self.0.log.lock().commits.last().map_or(Height::GENESIS, |&(height, _)| height)
    }

    /// The waits, in milliseconds, that ended since the last call.
    pub fn take_waits(&self) -> Vec<f64> {
        let recent = std::mem::take(&mut self.0.log.lock().tally.recent);
        recent.into_vec()
    }

    /// Offers no more rows. The run still waits for those that it has sent.
    pub fn stop(&self) {
        self.0.stopped.send_replace(true);
    }

    pub(super) async fn stopped(&self) {
        let mut stopped = self.0.stopped.subscribe();
        stopped.wait_for(|&stopped| stopped).await.expect("this owns the sender");
    }
}

impl Log {
    pub fn note_bad(&mut self, cause: impl ToString) {
        self.tally.summary.bad_receipts += 1;
        self.first_bad.get_or_insert_with(|| cause.to_string());
    }
}
