//! The log of lasting references.

use std::fs;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use keyturn_chain::{Height, LogEntry, LogKey, Outcome, Reference, TransferId};
use keyturn_storage::{ChainReader, LogSegment, MemoryChain, ReferenceLog};

use crate::support::{Scratch, genesis};

const FULL: u64 = LogSegment::ENTRIES;

/// Three and a half segments, whose entries from `forked` on are of another sender.
fn log(forked: u64) -> Arc<dyn ReferenceLog> {
    let entry = |index: u64| LogEntry {
        key: LogKey {
            sender: (index >= forked).into(),
            reference: Reference(u128::from(index).to_le_bytes()),
        },
        height: Height(1 + index / 1000),
        position: index as u32 % 1000,
        transfer: TransferId([1; 32]),
        outcome: Outcome::Settled,
    };
    let log = MemoryChain::new(&genesis()).references();
    log.append(0, &Vec::from_iter((0..7 * FULL / 2).map(entry))).unwrap();
    log
}

fn read(scratch: &Scratch, log: &dyn ReferenceLog, size: u64) -> io::Result<Vec<LogEntry>> {
    let catalog = scratch.catalog();
    Ok(catalog.log(&log.frontier(size)?, 0)?.collect::<io::Result<Vec<_>>>()?.concat())
}

#[test]
fn snapshots_and_histories_share_each_full_segment_and_each_gets_its_own_log() {
    let (scratch, logs) = (Scratch::new(), [log(u64::MAX), log(2 * FULL + 5)]);
    let sizes = [0, 7, FULL, 2 * FULL + 1, 3 * FULL + 9];
    for _ in 0..2 {
        for (log, size) in logs.iter().flat_map(|log| sizes.map(|size| (&**log, size))) {
            scratch.archive.put_log(log, size).unwrap();
            assert!(read(&scratch, log, size).unwrap() == log.entries(0..size).unwrap(), "{size}");
        }
    }
    // Two full segments and two ends are common. Each history has one more of either.
    assert_eq!(scratch.files("references", "references").len(), 4 + 2 * 2);
}

#[test]
fn a_segment_of_another_log_is_refused_before_any_entry_is_given() {
    let ([scratch, other], logs) =
        ([(); 2].map(|()| Scratch::new()), [log(u64::MAX), log(FULL + 5)]);
    scratch
        .archive
        .put_log(&*logs[0], 3 * FULL)
        .and(other.archive.put_log(&*logs[1], 3 * FULL))
        .unwrap();
    fs::copy(&other.files("references", "")[1], &scratch.files("references", "")[1]).unwrap();
    let refusal = scratch.catalog().log(&logs[0].frontier(3 * FULL).unwrap(), 0).err().unwrap();
    assert_eq!(refusal.kind(), ErrorKind::InvalidData);
}
