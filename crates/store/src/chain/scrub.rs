//! Slowly reads back all that a node keeps, so that rot is found while another copy exists. Each read
//! notes any damage itself, and sync then fetches that again.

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

/// A terabyte takes about three days.
const BYTES_A_SECOND: u64 = 4 << 20;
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

const START: Position = Position::Handover(1);

#[derive(Debug)]
pub(super) struct Scrub {
    /// A round can take months, so it goes on after a restart.
    file: ValueFile<Position>,
    position: Position,
    due_at: Instant,
    saved_at: Instant,
}

impl Scrub {
    pub fn open(data: &Path, network: Hash) -> Self {
        let file = ValueFile::new(data.join("scrub.cache"), Preamble::new(*b"scrb", network));
        let (position, now) = (file.read().ok().flatten().unwrap_or(START), Instant::now());
        Self { file, position, due_at: now + FIRST_PAUSE, saved_at: now }
    }
}

fn length(value: Option<impl BorshSerialize>) -> u64 {
    value.and_then(|it| borsh::object_length(&it).ok()).unwrap_or(0) as u64
}

impl ChainStore {
    /// Reads back about a second's worth, if that is due at `now`. [`Self::maintain`] calls it.
    pub fn scrub(&self, now: Instant) {
        let scrub = &mut *self.0.scrub.lock();
        if now < scrub.due_at {
            return;
        }
        let (mut next, mut bytes) = (Some(scrub.position), 0);
        while let Some(position) = next.filter(|_| bytes < BYTES_A_SECOND) {
            let read;
            (read, next) = self.0.read_at(position);
            bytes += read.max(LEAST_BYTES);
        }
        let pause = Duration::from_millis(1000 * bytes / BYTES_A_SECOND);
        scrub.due_at = now + next.map_or(PAUSE_BETWEEN_ROUNDS, |_| pause);
        scrub.position = next.unwrap_or(START);
        if scrub.due_at >= scrub.saved_at + SAVE_EVERY {
            scrub.saved_at = now;
            if let Err(error) = scrub.file.write(&scrub.position) {
                tracing::warn!(%error, "cannot note how far the disk has been read back");
            }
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
            Position::SnapshotPart(from, index) => self.read_snapshot_part(from, index),
            Position::LogSegment(number) if number < LogSegment::count(self.references.size()) => {
                self.references.read_back(number);
                (LogSegment::ENTRIES * LogEntry::BYTES as u64, Position::LogSegment(number + 1))
            }
            Position::LogSegment(_) => (0, Position::Block(Height::GENESIS)),
            Position::Block(height) if height < self.headers.first() => {
                (0, Position::Block(self.headers.first()))
            }
            Position::Block(height) if self.epochs.of(height) < self.headers.sealed.end() => {
                (self.read_block(height), Position::Block(height.next()))
            }
            Position::Block(_) => return (0, None),
        };
        (bytes, Some(next))
    }

    fn read_snapshot_part(&self, from: Height, index: u32) -> (u64, Position) {
        match self.snapshots.heights().into_iter().find(|&height| height >= from) {
            None => (0, Position::LogSegment(0)),
            Some(height) if height > from => (0, Position::SnapshotPart(height, 0)),
            Some(height) => match self.snapshots.stored_part(height, index) {
                Ok(Some(part)) => (part.len() as u64, Position::SnapshotPart(height, index + 1)),
                _ => (0, Position::SnapshotPart(height.next(), 0)),
            },
        }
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
        bytes + self.bodies.read_back(height).ok().flatten().map_or(0, |it| it.len() as u64)
    }
}
