//! Increments: what a state has that the last full snapshot, its base, has not.
//!
//! An increment has the state's own manifest, and for each chunk only what changed. Joined with the
//! base's chunks, those give the state's chunks, which are checked as any others are. It logs
//! records and not pages, since writes scatter: a fifth of the accounts lie on nearly every page.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::{io, iter};

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Genesis, Header, Height, Posting, Standing, encode};

use super::freeze::encode_runs;
use super::restore::Decoded;
use super::{
    Frozen, HeldRuns, KeySource, ListReader, Manifest, Restore, SnapshotError, WithKeys,
    encode_list,
};
use crate::accounts::{AccountKeys, KeyStore, Pages, Record, View, Written};
use crate::references::{Run, RunDigest};
use crate::{Redo, parallel};

pub(super) struct Logged {
    number: u32,
    posting: Posting,
    standing: Standing,
    /// `None` if they are the base's.
    keys: Option<AccountKeys>,
}

impl BorshSerialize for Logged {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.number, self.posting).serialize(writer)?;
        self.standing.serialize(writer)?;
        self.keys.serialize(writer)
    }
}

impl BorshDeserialize for Logged {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (number, posting) = BorshDeserialize::deserialize_reader(reader)?;
        let (standing, keys) = Standing::read_before(reader)?;
        Ok(Self { number, posting, standing, keys })
    }
}

impl WithKeys for Logged {
    fn keys(&mut self) -> Option<&mut AccountKeys> {
        self.keys.as_mut()
    }
}

impl Frozen {
    /// The increment over the snapshot of height `base`: the manifest, and a part for each chunk.
    /// The state must have [begun its increment](crate::State::begin_increment) there.
    /// The runs that its store has `held` are left empty.
    pub fn into_increment(
        self,
        base: Height,
        held: HeldRuns,
    ) -> impl Iterator<Item = io::Result<Vec<u8>>> + Send {
        let Self { manifest, records, runs, holds, registers, written, key_store } = self;
        let chunks: Vec<_> = manifest.account_chunks().map(|chunk| chunk.accounts).collect();
        let lengths: Vec<_> = chunks.iter().map(|numbers| numbers.len() as u32).collect();
        let accounts =
            records.split(lengths.into_iter()).zip(chunks).map(move |(records, numbers)| {
                let changed = numbers.clone().filter(|at| written.postings.contains(*at));
                let log = |number| {
                    let View { posting, standing, keys } = records.at(number - numbers.start);
                    let keys = written.keys.contains(number).then(|| keys.to_keys());
                    Logged { number, posting, standing, keys }
                };
                encode_list(changed.map(log), key_store.as_deref())
            });
        let references = manifest.run_chunks().into_iter().map(move |chunk| {
            let old = runs[chunk.clone()].partition_point(|run| run.digest.first.height <= base);
            encode_runs(&runs[chunk][old..], &held)
        });
        let keys = manifest.key_chunks().into_iter().map(|chunk| encode(&chunk.keys()));
        iter::once(Ok(encode(&manifest))).chain(accounts).chain(
            references
                .chain(keys)
                .chain(holds.into_chunks())
                .chain(registers.into_chunks())
                .map(Ok),
        )
    }
}

/// Builds a state from an increment and its base. It reads each once and in order, on all cores.
#[derive(Debug)]
pub struct Rebuild {
    restore: Restore,
    base_height: Height,
    /// The base's chunks that are yet to be read, with how many accounts each has.
    account_chunks: VecDeque<(u32, usize)>,
    /// The same, with the runs of each, and how many of those the state has released.
    run_chunks: VecDeque<(u32, (Vec<RunDigest>, usize))>,
    /// What has been read of the base, and not used yet.
    records: Pages,
    runs: VecDeque<Run>,
    written: Written,
}

/// What the base has of one chunk of the state.
enum Old {
    /// From this number on.
    Accounts(u32, Pages),
    References(Vec<Run>),
    Nothing,
}

impl Rebuild {
    /// Starts on the state that the committed `header` names, whose manifest is `own`.
    pub fn new(
        genesis: &Genesis,
        base: Manifest,
        own: Manifest,
        header: &Header,
    ) -> Result<Self, SnapshotError> {
        let still_held = base.runs.iter().position(|run| Some(run) == own.runs.first());
        let released = still_held.unwrap_or(base.runs.len());
        let runs = (base.subtrees.len() as u32..).zip(base.run_chunks());
        let runs = runs.filter(|(_, runs)| runs.end > released);
        let held = |runs: Range<usize>| {
            (base.runs[runs.clone()].to_vec(), released.saturating_sub(runs.start))
        };
        Ok(Self {
            restore: Restore::new(genesis, own, Some(header))?,
            base_height: base.height(),
            account_chunks: (0..).zip(base.account_chunks().map(|it| it.accounts.len())).collect(),
            run_chunks: runs.map(|(at, it)| (at, held(it))).collect(),
            records: Pages::default(),
            runs: VecDeque::new(),
            written: Written::default(),
        })
    }

    /// As [`Restore::keeping_keys_in`].
    pub fn keeping_keys_in(self, store: Arc<KeyStore>) -> Self {
        Self { restore: self.restore.keeping_keys_in(store), ..self }
    }

    /// As [`Restore::deferring_checks`].
    pub fn deferring_checks(self, redone: u64) -> Self {
        Self { restore: self.restore.deferring_checks(redone), ..self }
    }

    pub fn is_complete(&self) -> bool {
        self.restore.is_complete()
    }

    /// Takes the next few chunks. `read` gives the increment's part for one, and `read_base` a chunk
    /// of the base.
    pub fn add_some<E: From<SnapshotError> + Send>(
        &mut self,
        read: impl Fn(u32) -> Result<Vec<u8>, E> + Sync,
        read_base: impl Fn(u32) -> Result<Vec<u8>, E> + Sync,
    ) -> Result<(), E> {
        let slice = self.restore.next_slice();
        self.read_base_for(&slice, read_base)?;
        let jobs = Vec::from_iter(slice.into_iter().map(|index| (index, self.take_old(index))));
        let join = |(index, old)| Ok::<_, E>((index, self.join(index, old, read(index)?)?));
        for joined in parallel::map_as_they_come(self.restore.items(), jobs.into_iter(), join) {
            let (index, (decoded, written)) = joined?;
            written.into_iter().for_each(|(number, keys)| self.written.note(number, keys));
            self.restore.keep(index, decoded)?;
        }
        Ok(())
    }

    /// How many of a chunk's runs are the base's.
    fn old_runs(&self, index: u32) -> Option<usize> {
        let runs = self.restore.runs_of(index)?.iter();
        Some(runs.filter(|run| run.first.height <= self.base_height).count())
    }

    /// Reads as far into the base as the chunks of `slice` reach.
    fn read_base_for<E: From<SnapshotError> + Send>(
        &mut self,
        slice: &[u32],
        read: impl Fn(u32) -> Result<Vec<u8>, E> + Sync,
    ) -> Result<(), E> {
        let accounts = slice.iter().filter_map(|&at| self.restore.accounts_of(at));
        let lacking = accounts.map(|it| it.len()).sum::<usize>();
        let lacking = lacking.saturating_sub(self.records.len() as usize);
        let chunks = take_enough(&mut self.account_chunks, lacking, |count| *count);
        let (items, source) = (self.restore.items(), self.restore.key_source());
        let decode_accounts = |(at, count): (u32, usize)| {
            let records = Pages::decode(ListReader::new(&read(at)?, source)?)?;
            let is_whole = records.len() as usize == count;
            is_whole.then_some(records).ok_or(E::from(SnapshotError::Chunk(at)))
        };
        for records in parallel::map_as_they_come(items, chunks.into_iter(), decode_accounts) {
            if !self.records.is_whole_pages() {
                return Err(SnapshotError::Manifest.into());
            }
            self.records.append(records?);
        }
        let runs = slice.iter().filter_map(|&at| self.old_runs(at)).sum::<usize>();
        let lacking = runs.saturating_sub(self.runs.len());
        let chunks = take_enough(&mut self.run_chunks, lacking, |(all, gone)| all.len() - gone);
        let decode_runs = |(at, (digests, released)): (u32, (Vec<RunDigest>, usize))| {
            let runs = Run::checked(&digests, &read(at)?).ok_or(SnapshotError::Chunk(at))?;
            Ok::<_, E>(runs.into_iter().skip(released))
        };
        for runs in parallel::map_as_they_come(items, chunks.into_iter(), decode_runs) {
            self.runs.extend(runs?);
        }
        Ok(())
    }

    fn take_old(&mut self, index: u32) -> Old {
        if let Some(numbers) = self.restore.accounts_of(index) {
            Old::Accounts(numbers.start, self.records.take_front(numbers.len() as u32))
        } else if let Some(count) = self.old_runs(index) {
            Old::References(self.runs.drain(..count.min(self.runs.len())).collect())
        } else {
            Old::Nothing
        }
    }

    /// A chunk of the state. With it come the accounts that `part` has, and whether it has their keys.
    fn join(
        &self,
        index: u32,
        old: Old,
        part: Vec<u8>,
    ) -> Result<(Decoded, Vec<(u32, bool)>), SnapshotError> {
        let mut written = Vec::new();
        let decoded = match old {
            Old::Accounts(first, records) => {
                let log = log_in(&part, self.restore.key_source())?;
                written.extend(log.iter().map(|it| (it.number, it.keys.is_some())));
                let records = overlay(records, first, log);
                records.map(|it| self.restore.checked(index, it)).transpose()?
            }
            Old::References(old) => {
                let digests = self.restore.runs_of(index).unwrap_or_default();
                let (before, after) = digests.split_at(old.len());
                let fits = old.iter().map(|run| &run.digest).eq(before);
                let new = Run::checked(after, &part).filter(|_| fits);
                new.map(|new| Decoded::References([old, new].concat()))
            }
            Old::Nothing => Some(Decoded::Other(part)),
        };
        Ok((decoded.ok_or(SnapshotError::Chunk(index))?, written))
    }

    /// The state, whose next increment has the same base.
    pub fn into_redo(self) -> Result<Redo, SnapshotError> {
        self.restore.into_redo_after(self.written)
    }
}

/// The first of `chunks`, until they have so many items.
fn take_enough<T>(
    chunks: &mut VecDeque<(u32, T)>,
    mut lacking: usize,
    count: impl Fn(&T) -> usize,
) -> Vec<(u32, T)> {
    let next = || {
        let chunk = chunks.pop_front_if(|_| lacking > 0)?;
        lacking = lacking.saturating_sub(count(&chunk.1));
        Some(chunk)
    };
    iter::from_fn(next).collect()
}

fn log_in(part: &[u8], source: KeySource<'_>) -> Result<Vec<Logged>, SnapshotError> {
    let mut list = ListReader::new(part, source)?;
    let log = (0..list.len).map(|_| list.next()).collect::<Result<_, _>>()?;
    list.finish()?;
    Ok(log)
}

/// The base's `records` from the number `first` on, with the logged ones in their places.
fn overlay(mut records: Pages, first: u32, log: Vec<Logged>) -> Option<Pages> {
    for Logged { number, posting, standing, keys } in log {
        let at = number.checked_sub(first).filter(|at| *at <= records.len())?;
        let keys = keys.or_else(|| Some(records.get(at)?.keys.to_keys()))?;
        records.set(at, Record { posting, standing, keys });
    }
    Some(records)
}
