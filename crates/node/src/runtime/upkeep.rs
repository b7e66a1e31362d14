//! The thread that writes snapshots, indexes and prunes.

use std::sync::mpsc::Receiver;
use std::time::Duration;

use anyhow::{Context, Result};
use keyturn_protocol::wiring::Chore;
use keyturn_store::{ChainStore, DiskProbe, Retention};

use super::workers::take_all;

/// The longest that upkeep stands back for a node that is starting.
const MAX_HEAD_START: Duration = Duration::from_secs(5);

/// With no commits a node may have nothing to write, and so would not notice that its disk has
/// failed. It then tests the disk this often.
const PROBE_PAUSE: Duration = Duration::from_secs(2);

/// Begins once the sender of `head_start` is dropped.
pub fn run(
    store: &ChainStore,
    retention: Retention,
    probe: &DiskProbe,
    head_start: &Receiver<()>,
    chores: &Receiver<Chore>,
) -> Result<()> {
    let _ = head_start.recv_timeout(MAX_HEAD_START);
    let mut patience = Duration::ZERO;
    while let Some(chores) = take_all(chores, patience) {
        if chores.is_empty() && patience == PROBE_PAUSE {
            probe.test().context("cannot write to the disk")?;
        }
        for job in chores.into_iter().filter_map(Chore::into_job) {
            job.run().context("cannot write a snapshot")?;
        }
        let has_more = store.maintain(retention).context("cannot index or prune the chain")?;
        patience = if has_more { Duration::ZERO } else { PROBE_PAUSE };
    }
    Ok(())
}
