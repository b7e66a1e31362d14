//! The references that are held, which make every payment happen at most once.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Height, LogKey, Place};
use keyturn_crypto::{Domain, Hash};

use crate::index::Index;
use crate::parallel;
use crate::sieve::{self, Sieve};

/// The most references in one run, and in one chunk of a snapshot.
pub const MAX_RUN: usize = 32_768;
const RUN: Domain = Domain::new("keyturn/1/run");

/// Stands for the references of consecutive transfers of one block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct RunDigest {
    pub first: Place,
    pub count: u32,
    pub hash: Hash,
}

#[derive(Debug, Clone)]
pub struct Run {
    pub digest: RunDigest,
    pub held: Arc<[LogKey]>,
}

/// Encodes as these very bytes.
struct Raw<'a>(&'a [u8]);

impl BorshSerialize for Raw<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(self.0)
    }
}

impl Run {
    /// The runs that `digests` stand for, if `lists` is the encoding of their references.
    pub fn checked(digests: &[RunDigest], lists: &[u8]) -> Option<Vec<Self>> {
        let mut rest = lists.strip_prefix(&(digests.len() as u32).to_le_bytes())?;
        let run = |&digest: &RunDigest| {
            let bytes = (digest.count as usize).checked_mul(LogKey::BYTES)?;
            rest = rest.strip_prefix(&digest.count.to_le_bytes())?;
            let keys = rest.split_off(..bytes)?;
            (Hash::of(RUN, &(digest.count, Raw(keys))) == digest.hash).then(|| Self {
                digest,
                held: keys.as_chunks().0.iter().map(LogKey::from_bytes).collect(),
            })
        };
        let runs = digests.iter().map(run).collect();
        if rest.is_empty() { runs } else { None }
    }

    pub fn new(first: Place, held: &[LogKey]) -> Self {
        let hash = Hash::of_long(RUN, held);
        Self { digest: RunDigest { first, count: held.len() as u32, hash }, held: held.into() }
    }
}

/// Two points of a hash chain over all runs since genesis. The runs between them are held.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize)]
pub struct Span {
    released: Hash,
    newest: Hash,
}

fn link(before: Hash, run: &RunDigest) -> Hash {
    Hash::of(Domain::new("keyturn/1/run-link"), &(before, run))
}

impl Span {
    pub fn new<'a>(released: Hash, held: impl IntoIterator<Item = &'a RunDigest>) -> Self {
        Self { released, newest: held.into_iter().fold(released, link) }
    }

    pub fn released(&self) -> Hash {
        self.released
    }

    pub fn digest(&self) -> Hash {
        Hash::of(Domain::new("keyturn/1/references"), self)
    }
}

/// What one block does to the references.
#[derive(Debug, Clone)]
pub struct Change {
    released_runs: usize,
    added: Vec<Run>,
    pub span: Span,
}

/// Two sets of references in this process that have the same stamp are the same.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Stamp(u64);

impl Stamp {
    fn new() -> Self {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        Self(NEXT.fetch_add(1, Relaxed))
    }
}

/// The references of a block that has not committed, which are in the index already.
#[derive(Debug, Clone)]
struct Ahead {
    change: Change,
    added: Sieve,
}

/// The index knows a reference by a serial number, which wraps long after it is released. It may also
/// have those of the next block and those that the last one has released, so that changing it need not
/// lie between a certificate and the next height. Only the runs say what is held.
#[derive(Debug, Clone)]
pub struct References {
    /// Oldest first, each with the serial number of its first reference.
    runs: VecDeque<(u32, Run)>,
    next_serial: u32,
    index: Index,
    span: Span,
    stamp: Stamp,
    /// The stamp before the last block, and the references that it has added.
    last_block: Option<(Stamp, Sieve)>,
    ahead: Option<Ahead>,
    /// As `runs` had them. They are still in the index.
    released: Vec<(u32, Run)>,
}

fn serials(first: u32) -> impl Iterator<Item = u32> {
    (0..).map(move |offset| first.wrapping_add(offset))
}

/// Each of `runs` with the serial number of its first reference.
fn numbered(first: u32, runs: Vec<Run>) -> impl Iterator<Item = (u32, Run)> {
    runs.into_iter().scan(first, |next, run| {
        Some((std::mem::replace(next, next.wrapping_add(run.digest.count)), run))
    })
}

impl References {
    /// Holds `runs`, which come after those whose chain ends in `released`.
    pub fn new(released: Hash, runs: Vec<Run>) -> Self {
        // Near the wrap, so that every test crosses it.
        const FIRST_SERIAL: u32 = u32::MAX - 8;
        let span = Span::new(released, runs.iter().map(|run| &run.digest));
        let mut count = 0;
        let held = Vec::from_iter(runs.iter().map(|run| {
            let first = FIRST_SERIAL.wrapping_add(count);
            count += run.digest.count;
            run.held.iter().zip(serials(first))
        }));
        let index = Index::new(held, count, |_, _| false).expect("no two are taken for the same");
        let mut references = Self {
            runs: VecDeque::new(),
            next_serial: FIRST_SERIAL,
            index,
            span,
            stamp: Stamp::new(),
            last_block: None,
            ahead: None,
            released: Vec::new(),
        };
        runs.into_iter().for_each(|run| references.push(run));
        references
    }

    /// As [`Self::new`]. If most of `runs` are its own, it indexes only the others.
    pub fn moved_on(mut self, released: Hash, mut runs: Vec<Run>) -> Self {
        let first =
            self.runs().position(|own| runs.first().is_some_and(|it| it.digest == own.digest));
        let released_runs = first.unwrap_or(self.runs.len());
        let kept = self.runs.len() - released_runs;
        let digest = |run: &Run| run.digest;
        let goes_on =
            self.runs().skip(released_runs).map(digest).eq(runs.iter().take(kept).map(digest));
        if !goes_on || 2 * kept < runs.len().max(self.runs.len()) {
            drop(self);
            return Self::new(released, runs);
        }
        let span = Span::new(released, runs.iter().map(|run| &run.digest));
        self.apply(Change { released_runs, added: runs.split_off(kept), span });
        self
    }

    pub fn span(&self) -> Span {
        self.span
    }

    pub fn stamp(&self) -> Stamp {
        self.stamp
    }

    pub fn count(&self) -> u32 {
        self.runs.front().map_or(0, |(first, _)| self.next_serial.wrapping_sub(*first))
    }

    pub fn runs(&self) -> impl Iterator<Item = &Run> {
        self.runs.iter().map(|(_, run)| run)
    }

    /// The transfer that used `held`.
    #[inline]
    pub fn find(&self, held: &LogKey) -> Option<Place> {
        let holds_it =
            |serial| self.locate(serial).is_some_and(|(run, at)| run.held[at as usize] == *held);
        let (run, offset) = self.locate(self.index.find(held, holds_it)?)?;
        Some(Place { position: run.digest.first.position + offset, ..run.digest.first })
    }

    /// Whether it may hold a reference that was free at the stamp `free_at`. Most batches wait for one
    /// block, and this spares them a second look into the index.
    #[inline]
    pub fn may_hold(&self, held: &LogKey, free_at: Option<Stamp>) -> bool {
        match &self.last_block {
            Some((before, added)) if free_at == Some(*before) => added.may_hold(sieve::mark(held)),
            _ => free_at != Some(self.stamp),
        }
    }

    /// What [`Self::find`] finds of `all`, each with its tag, in loops so short that their cache misses overlap.
    pub fn find_each<T: Copy>(&self, all: &[(T, LogKey)]) -> Vec<(T, Place)> {
        let guesses = self.index.guesses(all.iter().map(|(_, held)| held));
        let likely = all.iter().zip(guesses).filter(|(_, guess)| guess.is_some());
        likely.filter_map(|((tag, held), _)| Some((*tag, self.find(held)?))).collect()
    }

    /// The change by a block at `height` whose transfers use `used`, in order.
    pub fn change(&self, height: Height, window_blocks: u64, used: &[LogKey]) -> Change {
        let digests = self.runs().map(|run| &run.digest);
        let released = digests.take_while(|run| run.first.height + window_blocks <= height);
        let run = |(position, held)| Run::new(Place { height, position }, held);
        let added: Vec<_> = (0..).step_by(MAX_RUN).zip(used.chunks(MAX_RUN)).map(run).collect();
        let released: Vec<_> = released.collect();
        let span = Span {
            released: released.iter().copied().fold(self.span.released, link),
            newest: added.iter().map(|run| &run.digest).fold(self.span.newest, link),
        };
        Change { released_runs: released.len(), added, span }
    }

    /// Does most of the work of [`Self::apply`], and changes nothing that it holds.
    pub fn index_ahead(&mut self, change: &Change) {
        if self.ahead.as_ref().is_some_and(|ahead| ahead.change.span == change.span) {
            return;
        }
        let wrong = self.ahead.take().map(|ahead| ahead.change.added).unwrap_or_default();
        for (first, run) in self.released.drain(..).chain(numbered(self.next_serial, wrong)) {
            self.index.remove_all(run.held.iter().zip(serials(first)));
        }
        let count = change.added.iter().map(|run| run.held.len()).sum();
        let insert = || {
            for (first, run) in numbered(self.next_serial, change.added.clone()) {
                self.index.insert_all(run.held.iter().zip(serials(first)));
            }
        };
        let sift = || {
            let mut added = Sieve::with_capacity(count);
            let each = change.added.iter().flat_map(|run| run.held.iter());
            each.for_each(|held| _ = added.insert(sieve::mark(held)));
            added
        };
        let ((), added) = parallel::join(count, insert, sift);
        self.ahead = Some(Ahead { change: change.clone(), added });
    }

    pub fn apply(&mut self, change: Change) {
        self.index_ahead(&change);
        let Ahead { added, .. } = self.ahead.take().expect("it has just been indexed");
        self.last_block = Some((std::mem::replace(&mut self.stamp, Stamp::new()), added));
        self.released.extend(self.runs.drain(..change.released_runs));
        change.added.into_iter().for_each(|run| self.push(run));
        self.span = change.span;
    }

    fn push(&mut self, run: Run) {
        let first = self.next_serial;
        self.next_serial = first.wrapping_add(run.digest.count);
        self.runs.push_back((first, run));
    }

    /// The run of a reference and its offset there, if it is held.
    fn locate(&self, serial: u32) -> Option<(&Run, u32)> {
        let age = |serial: u32| self.next_serial.wrapping_sub(serial);
        let after = self.runs.partition_point(|(first, _)| age(*first) >= age(serial));
        let (first, run) = &self.runs[after.checked_sub(1).filter(|_| age(serial) > 0)?];
        Some((run, serial.wrapping_sub(*first)))
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use keyturn_chain::Reference;
    use rand::prelude::*;

    use super::*;

    fn run(height: u64, sender: u32) -> Run {
        let key = |at: u64| LogKey {
            sender,
            reference: Reference(u128::from(9 * height + at).to_le_bytes()),
        };
        Run::new(Place { height: Height(height), position: 0 }, &Vec::from_iter((0..9).map(key)))
    }

    #[test]
    fn indexing_ahead_changes_nothing_that_is_held_whichever_block_then_commits() {
        const WINDOW: u64 = 3;
        let mut rng = StdRng::seed_from_u64(1);
        let all = Vec::from_iter((0..12).flat_map(|height| run(height, 0).held.to_vec()));
        let (mut references, mut model) = (References::new(Hash::default(), vec![]), Vec::new());
        for height in (1..200).map(Height) {
            let free = all.iter().filter(|key| model.iter().all(|(held, _)| held != *key));
            let free = Vec::from_iter(free.copied());
            let blocks: [Vec<_>; 3] = [0, 5, 9].map(|most| {
                let count = rng.random_range(0..=most);
                free.sample(&mut rng, count).copied().collect()
            });
            let changes = blocks.each_ref().map(|used| references.change(height, WINDOW, used));
            for _ in 0..rng.random_range(0..4) {
                references.index_ahead(changes.choose(&mut rng).unwrap());
                let place = |key| model.iter().find(|(held, _)| held == key).map(|it| it.1);
                assert!(all.iter().all(|key| references.find(key) == place(key)));
            }
            let chosen = rng.random_range(0..3);
            references.apply(changes[chosen].clone());
            model.retain(|(_, place): &(_, Place)| place.height + WINDOW > height);
            let places = (0..).map(|position| Place { height, position });
            model.extend(blocks[chosen].iter().copied().zip(places));
            assert_eq!(all.iter().filter_map(|key| references.find(key)).count(), model.len());
        }
        // Nothing stays behind in the index.
        (200..205).for_each(|at| references.apply(references.change(Height(at), WINDOW, &[])));
        assert!(references.index.guesses(all.iter()).iter().all(Option::is_none));
    }

    #[test]
    fn references_that_have_moved_on_are_those_of_the_later_state_whatever_the_earlier_had() {
        let ranges = || (0..7).flat_map(|start| (start..7).map(move |end| start..end));
        let runs = |heights: Range<u64>, wrong| {
            Vec::from_iter(heights.map(|height| run(height, (Some(height) == wrong).into())))
        };
        let all = [0, 1].map(|sender| (0..7).map(move |height| run(height, sender)));
        let all = Vec::from_iter(all.into_iter().flatten().flat_map(|run| run.held.to_vec()));
        for (earlier, later) in ranges().flat_map(|one| ranges().map(move |it| (one.clone(), it))) {
            for wrong in [None, Some(3)] {
                let earlier = References::new(Hash([1; 32]), runs(earlier.clone(), wrong));
                let moved = earlier.moved_on(Hash([2; 32]), runs(later.clone(), None));
                let new = References::new(Hash([2; 32]), runs(later.clone(), None));
                assert_eq!((moved.span(), moved.count()), (new.span(), new.count()));
                assert!(all.iter().all(|key| moved.find(key) == new.find(key)));
            }
        }
    }
}
