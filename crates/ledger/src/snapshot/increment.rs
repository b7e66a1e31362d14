//! Increments: what a state has that the last full snapshot, its base, has not.
//!
//! An increment has the state's own manifest, and for each chunk only what changed. Joined with the
//! base's chunks, those give the state's chunks, which are checked as any others are. It logs
//! records and not pages, since writes scatter: a fifth of the accounts lie on nearly every page.

use std::collections::VecDeque;
use std::sync::Arc;
use std::{io, iter};

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Genesis, Header, Height, LogKey, Posting, Standing, decode, encode};

use super::{
    Frozen, KeySource, ListReader, Manifest, Restore, SnapshotError, WithKeys, encode_list,
    encode_sized,
};
use crate::Redo;
use crate::accounts::{AccountKeys, KeyStore, Pages, Record, View, Written};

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
    pub fn into_increment(self, base: Height) -> impl Iterator<Item = io::Result<Vec<u8>>> + Send {
        let Self { manifest, records, runs, holds, registers, written, key_store } = self;
        let chunks: Vec<_> = manifest.account_chunks().map(|chunk| chunk.accounts).collect();
        let lengths: Vec<_> = chunks.iter().map(|numbers| numbers.len() as u32).collect();
        let accounts =
            records.split(lengths.into_iter()).zip(chunks).map(move |(records, numbers)| {
                let changed =
                    numbers.zip(records.iter()).filter(|(at, _)| written.postings.contains(*at));
                let log = |(number, View { posting, standing, keys }): (u32, View<'_>)| {
                    let keys = written.keys.contains(number).then(|| keys.clone());
                    Logged { number, posting: *posting, standing, keys }
                };
                encode_list(changed.map(log), key_store.as_deref())
            });
        let references = manifest.run_chunks().into_iter().map(move |chunk| {
            let newer = runs[chunk].iter().filter(|run| run.digest.first.height > base);
            encode_sized(&newer.map(|run| &*run.held).collect::<Vec<_>>())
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

/// Builds a state from an increment and its base. It reads each once and in order.
#[derive(Debug)]
pub struct Rebuild {
    restore: Restore,
    base: Manifest,
    /// The base's chunks of accounts and of references that are yet to be read.
    account_chunks: VecDeque<u32>,
    run_chunks: VecDeque<(u32, usize)>,
    /// What has been read of the base, and not used yet.
    records: Pages,
    runs: VecDeque<Vec<LogKey>>,
    written: Written,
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
        let first = base.subtrees.len() as u32;
        let run_chunks = (first..).zip(base.run_chunks()).filter(|(_, runs)| runs.end > released);
        Ok(Self {
            restore: Restore::new(genesis, own, Some(header))?,
            account_chunks: (0..first).collect(),
            run_chunks: run_chunks
                .map(|(at, runs)| (at, released.saturating_sub(runs.start)))
                .collect(),
            records: Pages::default(),
            runs: VecDeque::new(),
            written: Written::default(),
            base,
        })
    }

    /// As [`Restore::keeping_keys_in`].
    pub fn keeping_keys_in(self, store: Arc<KeyStore>) -> Self {
        Self { restore: self.restore.keeping_keys_in(store), ..self }
    }

    /// As [`Restore::deferring_checks`].
    pub fn deferring_checks(self) -> Self {
        Self { restore: self.restore.deferring_checks(), ..self }
    }

    pub fn manifest(&self) -> &Manifest {
        self.restore.manifest()
    }

    /// The chunk that [`Self::add`] takes next, unless it is complete.
    pub fn next_chunk(&self) -> Option<u32> {
        self.restore.missing().next()
    }

    /// Takes the increment's part for the next chunk. `read_base` gives a chunk of the base.
    pub fn add<E: From<SnapshotError>>(
        &mut self,
        part: &[u8],
        read_base: impl Fn(u32) -> Result<Vec<u8>, E>,
    ) -> Result<(), E> {
        let index = self.next_chunk().ok_or(SnapshotError::Manifest)?;
        let (manifest, at) = (self.restore.manifest(), index as usize);
        let accounts = manifest.account_chunks().nth(at).map(|chunk| chunk.accounts);
        let run_chunk = at.saturating_sub(manifest.subtrees.len());
        let is_right = if let Some(numbers) = accounts {
            let count = numbers.len() as u32;
            while self.records.len() < count
                && let Some(chunk) = self.account_chunks.pop_front()
            {
                if !self.records.is_whole_pages() {
                    return Err(SnapshotError::Chunk(index).into());
                }
                self.records.append(records_in(&read_base(chunk)?, self.restore.key_source())?);
            }
            let old = self.records.take_front(count);
            let records = overlay(
                old,
                numbers.start,
                log_in(part, self.restore.key_source())?,
                &mut self.written,
            );
            records.is_some_and(|records| self.restore.add_accounts(at, records))
        } else if let Some(runs) = manifest.run_chunks().get(run_chunk) {
            let digests = manifest.runs[runs.clone()].iter();
            let old = digests.filter(|run| run.first.height <= self.base.height()).count();
            while self.runs.len() < old
                && let Some((chunk, released)) = self.run_chunks.pop_front()
            {
                self.runs.extend(decoded::<Vec<_>>(&read_base(chunk)?)?.into_iter().skip(released));
            }
            let old = self.runs.drain(..old.min(self.runs.len()));
            let lists = old.chain(decoded::<Vec<_>>(part)?).collect();
            self.restore.add_references(run_chunk, lists)
        } else {
            return Ok(self.restore.add_stored(index, part)?);
        };
        if is_right { Ok(()) } else { Err(SnapshotError::Chunk(index).into()) }
    }

    /// The state, whose next increment has the same base.
    pub fn into_redo(self) -> Result<Redo, SnapshotError> {
        self.restore.into_redo_after(self.written)
    }
}

fn decoded<T: BorshDeserialize>(part: &[u8]) -> Result<T, SnapshotError> {
    Ok(decode(part)?)
}

fn records_in(part: &[u8], source: KeySource<'_>) -> Result<Pages, SnapshotError> {
    Pages::decode(ListReader::new(part, source)?)
}

fn log_in(part: &[u8], source: KeySource<'_>) -> Result<Vec<Logged>, SnapshotError> {
    let mut list = ListReader::new(part, source)?;
    let log = (0..list.len).map(|_| list.next()).collect::<Result<_, _>>()?;
    list.finish()?;
    Ok(log)
}

/// The base's `records` from the number `first` on, with the logged ones in their places.
fn overlay(
    mut records: Pages,
    first: u32,
    log: Vec<Logged>,
    written: &mut Written,
) -> Option<Pages> {
    for Logged { number, posting, standing, keys } in log {
        let at = number.checked_sub(first).filter(|at| *at <= records.len())?;
        written.note(number, keys.is_some());
        let keys = keys.or_else(|| Some(records.get(at)?.keys.clone()))?;
        records.set(at, Record { posting, standing, keys });
    }
    Some(records)
}
