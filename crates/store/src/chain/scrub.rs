//! Slowly reads back all that a node keeps, so that rot is found while another copy exists. Each read
//! notes any damage itself, and sync then fetches that again.
//!
//! The blocks can take years, so the snapshots and the log of references each have rounds of their own.

use std::path::Path;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Height, LogEntry};
use keyturn_crypto::Hash;
use keyturn_storage::{LogSegment, ReferenceLog};

use super::{ChainStore, Parts};
use crate::cache;
use crate::frame::Preamble;
use crate::small_files::ValueFile;

/// For each round. A terabyte takes about three days.
const BYTES_A_SECOND: u64 = 4 << 20;
/// The round of the blocks also reads this many bytes for each that new bodies add, or it would never
/// reach the newest.
const BYTES_A_NEW_BYTE: u64 = 2;
/// But no more than this, since a full load needs the disk itself.
const MOST_BYTES_A_SECOND: u64 = 64 << 20;
/// What any read counts as, since it costs a seek.
const LEAST_BYTES: u64 = 4 << 10;
/// A node that has just started has better uses for its disk.
const FIRST_PAUSE: Duration = Duration::from_secs(60);
const PAUSE_BETWEEN_ROUNDS: Duration = Duration::from_secs(6 * 3600);
const SAVE_EVERY: Duration = Duration::from_secs(600);

/// The next thing to read.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Position {
    Handover(u32),
    /// Of the first snapshot from this height on.
    SnapshotPart(Height, u32),
    LogSegment(u64),
    Block(Height),
}

#[derive(Debug)]
pub(super) struct Scrub {
    state: Round,
    log: Round,
    blocks: Round,
    /// How many bytes of bodies had been written at the last reading of blocks, and when that was.
    written: (u64, Instant),
}

#[derive(Debug)]
struct Round {
    /// A round can take months, so it goes on after a restart.
    file: ValueFile<Position>,
    start: Position,
    position: Position,
    due_at: Instant,
    saved_at: Instant,
}

impl Scrub {
    pub fn open(data: &Path, network: Hash) -> Self {
        let now = Instant::now();
        let round = |name: &str, start: Position| {
            let file = ValueFile::new(data.join(name), Preamble::new(*b"scrb", network));
            let saved = file.read().ok().flatten().filter(|it: &Position| it.start() == start);
            let position = saved.unwrap_or(start);
            Round { file, start, position, due_at: now + FIRST_PAUSE, saved_at: now }
        };
        Self {
            state: round("scrub-state.cache", Position::Handover(1)),
            log: round("scrub-log.cache", Position::LogSegment(0)),
            blocks: round("scrub.cache", Position::Block(Height::GENESIS)),
            written: (0, now),
        }
    }
}

impl Position {
    /// That of its round.
    fn start(self) -> Self {
        match self {
            Self::Handover(_) | Self::SnapshotPart(..) => Self::Handover(1),
            Self::LogSegment(_) => Self::LogSegment(0),
            Self::Block(_) => Self::Block(Height::GENESIS),
        }
    }
}

impl Round {
    /// Reads a second's worth at `rate`, if that is due at `now`.
    fn advance(
        &mut self,
        now: Instant,
        rate: u64,
        read_at: impl Fn(Position) -> (u64, Option<Position>),
    ) {
        if now < self.due_at {
            return;
        }
        let (mut next, mut bytes) = (Some(self.position), 0);
        while let Some(position) = next.filter(|_| bytes < rate) {
            let read;
            (read, next) = read_at(position);
            bytes += read.max(LEAST_BYTES);
        }
        // Upkeep comes by once a block, and its lateness must not lower the rate.
        let began_at = self.due_at.max(now.checked_sub(Duration::from_secs(1)).unwrap_or(now));
        self.due_at = match next {
            Some(_) => began_at + Duration::from_millis(1000 * bytes / rate),
            None => now + PAUSE_BETWEEN_ROUNDS,
        };
        self.position = next.unwrap_or(self.start);
        if self.due_at >= self.saved_at + SAVE_EVERY {
            self.saved_at = now;
            if let Err(error) = self.file.write(&self.position) {
                tracing::warn!(%error, "cannot note how far the disk has been read back");
            }
        }
    }
}

/// The rate for the blocks, after so many `bytes` of bodies were written in that `time`.
fn rate_beside(bytes: u64, time: Duration) -> u64 {
    let written = (bytes as f64 / time.as_secs_f64().max(f64::MIN_POSITIVE)) as u64;
    MOST_BYTES_A_SECOND.min(BYTES_A_SECOND.saturating_add(written.saturating_mul(BYTES_A_NEW_BYTE)))
}

fn length(value: Option<impl BorshSerialize>) -> u64 {
    value.and_then(|it| borsh::object_length(&it).ok()).unwrap_or(0) as u64
}

impl ChainStore {
    /// Reads back about a second's worth, if that is due at `now`. [`Self::maintain`] calls it.
    pub fn scrub(&self, now: Instant) {
        let Scrub { state, log, blocks, written } = &mut *self.0.scrub.lock();
        let read_at = |position| self.0.read_at(position);
        state.advance(now, BYTES_A_SECOND, read_at);
        log.advance(now, BYTES_A_SECOND, read_at);
        if now >= blocks.due_at {
            let (before, since) = std::mem::replace(written, (self.0.bodies.written_bytes(), now));
            blocks.advance(now, rate_beside(written.0 - before, now - since), read_at);
        }
    }
}

impl Parts {
    /// Returns how many bytes it has read, and what comes next in this round.
    fn read_at(&self, position: Position) -> (u64, Option<Position>) {
        let (bytes, next) = match position {
            Position::Handover(number) if number <= self.handovers.newest() => {
                (length(self.handovers.get(number).ok()), Position::Handover(number + 1))
            }
            Position::Handover(_) => {
                let Self { handovers, headers, snapshots, .. } = self;
                for files in [&handovers.files, &headers.sealed.files, &snapshots.files] {
                    files.mend_heads();
                }
                (0, Position::SnapshotPart(Height::GENESIS, 0))
            }
            Position::SnapshotPart(from, index) => return self.read_snapshot_part(from, index),
            Position::LogSegment(number) if number < LogSegment::count(self.references.size()) => {
                self.references.read_back(number);
                (LogSegment::ENTRIES * LogEntry::BYTES as u64, Position::LogSegment(number + 1))
            }
            Position::Block(height) if height < self.headers.first() => {
                (0, Position::Block(self.headers.first()))
            }
            Position::Block(height) if self.epochs.of(height) < self.headers.sealed.end() => {
                (self.read_block(height), Position::Block(height.next()))
            }
            Position::LogSegment(_) | Position::Block(_) => return (0, None),
        };
        (bytes, Some(next))
    }

    fn read_snapshot_part(&self, from: Height, index: u32) -> (u64, Option<Position>) {
        let (bytes, next) = match self.snapshots.heights().into_iter().find(|&it| it >= from) {
            None => return (0, None),
            Some(height) if height > from => (0, Position::SnapshotPart(height, 0)),
            Some(height) => match self.snapshots.stored_part(height, index) {
                Ok(Some(part)) => (part.len() as u64, Position::SnapshotPart(height, index + 1)),
                _ => (0, Position::SnapshotPart(height.next(), 0)),
            },
        };
        (bytes, Some(next))
    }

    fn read_block(&self, height: Height) -> u64 {
        let (epoch, sealed) = (self.epochs.of(height), &self.headers.sealed);
        let (is_first, mut bytes) = (height == self.epochs.first_header(epoch), 0);
        if is_first {
            bytes += length(sealed.headers(epoch).ok()) + length(sealed.start_and_root(epoch).ok());
        }
        // The disk is to answer and not the system's cache, which is not to fill with old bodies either.
        if is_first || self.epochs.is_last(height) {
            cache::evict_file(&self.bodies.path(height));
        }
        if self.epochs.is_last(height) || height >= self.headers.certificates_from() {
            bytes += length(self.headers.certificate(height).ok());
        }
        bytes + self.bodies.read_back(height).unwrap_or(0) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds that a round takes through `old` bodies, while each block of 0.4 s adds another.
    fn round_beside(old: u64, body_bytes: u64) -> Option<u64> {
        let data = tempfile::tempdir().unwrap();
        let Scrub { mut blocks, .. } = Scrub::open(data.path(), Hash::default());
        let (start, block_time) = (blocks.due_at, Duration::from_millis(400));
        (0..100_000).find_map(|new: u32| {
            let read_at = |position| match position {
                Position::Block(it) if it.0 < old + u64::from(new) => {
                    (body_bytes, Some(Position::Block(it.next())))
                }
                _ => (0, None),
            };
            blocks.advance(start + new * block_time, rate_beside(body_bytes, block_time), read_at);
            (blocks.position == blocks.start).then(|| (new * block_time).as_secs())
        })
    }

    #[test]
    fn the_blocks_are_read_faster_than_lattice_payments_write_them() {
        // Of 3,000 and of 7,000 payments a second, which took 400 s to fill the old bodies.
        for body_bytes in [4_260_000, 9_940_000] {
            assert!(round_beside(1000, body_bytes).is_some_and(|seconds| seconds < 400));
        }
    }
}
