//! A network whose log and state already hold many references.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use keyturn::failure::Result;
use keyturn_chain::merkle::Frontier;
use keyturn_chain::{Genesis, Height, LogEntry, LogKey, Outcome, Reference, TransferId};
use keyturn_storage::ReferenceLog;
use keyturn_store::{References, TableSizes};

/// As at 3,000 payments a second.
pub const BLOCK_ENTRIES: u64 = 1500;
const FILL_STEP: u64 = 100_000;

/// The entry at `index` of a generated log. The accounts take turns.
pub fn entry(index: u64, accounts: u64) -> LogEntry {
    let reference = Reference((!u128::from(index)).to_be_bytes());
    LogEntry {
        key: LogKey { sender: (index % accounts) as u32, reference },
        height: Height(1 + index / BLOCK_ENTRIES),
        position: (index % BLOCK_ENTRIES) as u32,
        transfer: TransferId([1; 32]),
        outcome: Outcome::Settled,
    }
}

/// Writes a log of `size` entries and its index into `data`, as a node would have, and gives its tree.
pub fn fill(data: &Path, genesis: &Genesis, size: u64) -> Result<Frontier> {
    fs_err::create_dir_all(data)?;
    let log = References::open(data, genesis.hash(), TableSizes::default())?;
    let is_whole = AtomicBool::new(false);
    let index = || {
        while !is_whole.load(Ordering::Acquire) {
            if !log.maintain()? {
                std::thread::sleep(Duration::from_millis(10));
            }
        }
        while log.maintain()? {}
        log.sync()
    };
    std::thread::scope(|scope| {
        let indexer = scope.spawn(index);
        let appended = (0..size).step_by(FILL_STEP as usize).try_for_each(|first| {
            let indexes = first..size.min(first + FILL_STEP);
            log.append(first, &Vec::from_iter(indexes.map(|at| entry(at, genesis.accounts.count))))
        });
        is_whole.store(true, Ordering::Release);
        appended.and(indexer.join().expect("indexing does not panic"))
    })?;
    Ok(log.frontier(size)?)
}
