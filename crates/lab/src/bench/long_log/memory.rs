//! Bounds the page cache of running nodes, with no privilege, and measures all their memory.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use keyturn::failure::Result;
use keyturn::localnet::Localnet;
use serde::Serialize;

use crate::bench::page_cache::{evict, process_figure};

const SWEEP_EVERY: Duration = Duration::from_millis(500);

/// The highest figures of any node.
#[derive(Debug, Default, Serialize)]
pub struct Memory {
    peak_resident_mb: u64,
    /// The most that it moved from or to the disk in the time of two sweeps, which bounds its cache.
    /// A sweep only starts to write a changed page, and the next one drops it.
    most_cached_mb: u64,
}

pub fn sweep(nodes: &Localnet) -> Result<()> {
    nodes.all().into_iter().try_for_each(|index| evict(&nodes.home(index).data_dir()).map(drop))
}

/// Does `work` while the nodes' files are dropped from the page cache twice a second.
pub fn bounded<T>(nodes: &Localnet, work: impl FnOnce() -> Result<T>) -> Result<(T, Memory)> {
    sweep(nodes)?;
    let (going_on, ended) = mpsc::channel::<()>();
    std::thread::scope(|scope| {
        let sweeper = scope.spawn(move || {
            let (mut memory, mut moved) = (Memory::default(), vec![[0; 2]; nodes.all().len()]);
            while ended.recv_timeout(SWEEP_EVERY) == Err(RecvTimeoutError::Timeout) {
                for (index, earlier) in moved.iter_mut().enumerate() {
                    let (resident, total) = usage(nodes, index).unwrap_or_default();
                    // A restarted node counts from zero again.
                    let since = if total < earlier[1] { [0; 2] } else { *earlier };
                    memory.peak_resident_mb = memory.peak_resident_mb.max(resident / 1_000_000);
                    memory.most_cached_mb =
                        memory.most_cached_mb.max((total - since[0]) / 1_000_000);
                    *earlier = [since[1], total];
                }
                sweep(nodes)?;
            }
            anyhow::Ok(memory)
        });
        let result = work();
        drop(going_on);
        Ok((result?, sweeper.join().expect("the sweeper does not panic")?))
    })
}

/// A running node's peak of resident bytes, and all that it has moved from or to the disk.
fn usage(nodes: &Localnet, index: usize) -> Option<(u64, u64)> {
    let process = nodes.home(index).running_node().ok()??;
    let figure = |file, name| process_figure(process, file, name).ok();
    let moved = figure("io", "read_bytes")? + figure("io", "write_bytes")?;
    Some((figure("status", "VmHWM")? * 1024, moved))
}
