//! What this node promises a peer that has no archive, and so lets that peer prune.
//!
//! A disk or an archive can lose data unnoticed. So the node promises an epoch only just after it has
//! read it back, which it does when a peer asks.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use keyturn_chain::Height;
use keyturn_storage::{ChainReader, Stock, within};
use rangemap::RangeSet;

use super::{ChainStore, Retention};

/// How long a request stands. A peer asks again within 20 s.
const REQUEST_LIFETIME: Duration = Duration::from_secs(60);
/// How long a reading counts.
const READING_LIFETIME: Duration = Duration::from_secs(30);
/// One upkeep reads about this much, in at most so many bodies. That is more than a block adds, and
/// bounds the load that peers can put on the disk.
const SLICE_BYTES: usize = 16 << 20;
const SLICE_BODIES: usize = 1024;

#[derive(Debug, Default)]
pub(super) struct Promises {
    /// What the node's archive had when it was last read.
    archived: Stock,
    asked: BTreeMap<u64, Asked>,
    /// The heights that are left of the epoch that is being read from the disk.
    reading: Range<u64>,
}

/// An epoch that a peer would prune.
#[derive(Debug)]
struct Asked {
    first_at: Instant,
    last_at: Instant,
    /// When it was read back from each [`Place`].
    read_at: [Option<Instant>; 2],
}

#[derive(Debug, Clone, Copy)]
enum Place {
    Disk,
    Archive,
}

impl Asked {
    fn was_just_read(&self, place: Place) -> bool {
        self.read_at[place as usize].is_some_and(|at| at.elapsed() < READING_LIFETIME)
    }
}

impl Promises {
    /// The epochs that are yet to be read from `place`, the one that has waited longest first.
    fn unread(&mut self, place: Place) -> Vec<u64> {
        self.asked.retain(|_, asked| asked.last_at.elapsed() < REQUEST_LIFETIME);
        let mut unread = Vec::from_iter(self.asked.iter().filter(|it| !it.1.was_just_read(place)));
        unread.sort_by_key(|(_, asked)| asked.read_at[place as usize].unwrap_or(asked.first_at));
        unread.into_iter().map(|(&epoch, _)| epoch).collect()
    }

    fn note_read(&mut self, epoch: u64, place: Place) {
        if let Some(asked) = self.asked.get_mut(&epoch) {
            asked.read_at[place as usize] = Some(Instant::now());
        }
    }
}

impl ChainStore {
    /// Says what the node's archive has, so that peers with no archive may ask for that.
    pub fn note_archived(&self, archived: Stock) {
        self.0.promises.lock().archived = archived;
    }

    /// The epochs that peers would prune once they are [read back](Self::note_read_from_archive).
    pub fn to_read_from_archive(&self) -> Vec<u64> {
        let (on_disk, promises) = (self.kept_on_disk(), &mut *self.0.promises.lock());
        let mut epochs = promises.unread(Place::Archive);
        epochs.retain(|&epoch| {
            let heights = self.heights_of(epoch);
            promises.archived.bodies.overlaps(&heights)
                && on_disk.signed.gaps(&heights).next().is_some()
        });
        epochs
    }

    /// All that is [noted as archived](Self::note_archived) of `epoch` has just been read there.
    pub fn note_read_from_archive(&self, epoch: u64) {
        self.0.promises.lock().note_read(epoch, Place::Archive);
    }

    pub(super) fn stock_for_good(&self) -> Stock {
        self.kept_on_disk().and(&self.0.promises.lock().archived)
    }

    pub(super) fn promise_epochs(&self, epochs: Range<u64>) -> Stock {
        let ended = self.0.epochs.of(self.0.headers.tip().next());
        let (now, promises) = (Instant::now(), &mut *self.0.promises.lock());
        // After the lock, so that it lacks whatever a reading has found damaged.
        let (on_disk, mut promised) = (self.kept_on_disk(), Stock::default());
        for epoch in epochs.start..epochs.end.min(ended) {
            let new = Asked { first_at: now, last_at: now, read_at: [None; 2] };
            let asked = promises.asked.entry(epoch).or_insert(new);
            asked.last_at = now;
            for (place, kept) in [(Place::Disk, &on_disk), (Place::Archive, &promises.archived)] {
                if asked.was_just_read(place) {
                    promised.bodies.extend(within(&kept.bodies, self.heights_of(epoch)));
                    promised.signed.extend(within(&kept.signed, self.heights_of(epoch)));
                }
            }
        }
        promised
    }

    /// Reads a slice of what peers would prune.
    pub(super) fn read_back_some(&self) {
        let mut left = self.0.promises.lock().reading.clone();
        let mut bytes = 0;
        for _ in 0..SLICE_BODIES {
            if left.is_empty() {
                let (unread, kept) =
                    (self.0.promises.lock().unread(Place::Disk), self.kept_on_disk());
                let mut each = unread.into_iter().map(|epoch| self.heights_of(epoch));
                let Some(next) = each.find(|heights| kept.bodies.overlaps(heights)) else { break };
                left = next;
            }
            let height = Height(left.start);
            left.start += 1;
            let epoch = self.0.epochs.of(height);
            match self.0.bodies.read_back(height) {
                Ok(read) => bytes += read,
                // The store has forgotten a damaged body. After any error, a peer has to ask anew.
                Err(error) => {
                    tracing::warn!(%error, epoch, "cannot read back what a peer would prune");
                    self.0.promises.lock().asked.remove(&epoch);
                    left = 0..0;
                    continue;
                }
            }
            if left.is_empty() {
                self.0.promises.lock().note_read(epoch, Place::Disk);
            }
            if bytes >= SLICE_BYTES {
                break;
            }
        }
        self.0.promises.lock().reading = left;
    }

    /// What the disk holds and the retention never prunes.
    fn kept_on_disk(&self) -> Stock {
        match self.applied_retention() {
            Some(Retention { body_blocks: None, signature_blocks: None, .. }) => self.stock(),
            Some(Retention { body_blocks: None, .. }) => {
                Stock { signed: RangeSet::new(), ..self.stock() }
            }
            _ => Stock::default(),
        }
    }

    fn heights_of(&self, epoch: u64) -> Range<u64> {
        self.0.epochs.first_header(epoch).0..self.0.epochs.start(epoch + 1).0
    }
}
