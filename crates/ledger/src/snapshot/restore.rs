//! Building a state from a snapshot.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use keyturn_chain::merkle::Levels;
use keyturn_chain::{Genesis, Header, LogKey, Row, decode};
use keyturn_crypto::Hash;
use keyturn_governance::{KeyChunk, UsedKeys};

use super::manifest::Point;
use super::{KeySource, ListReader, Manifest, SnapshotError, encode_list};
use crate::accounts::{
    Accounts, GROUP_ACCOUNTS, KeyStore, Pages, Subtree, View, Written, group_roots,
};
use crate::holds::{Holds, Page};
use crate::references::{References, Run};
use crate::{AllocationError, Redo, State, parallel};

/// A load takes so many chunks at a time, or so great a part of all if that is more.
const CHUNKS_A_SLICE: usize = 8;
const MOST_SLICES: usize = 256;

/// A manifest that was checked, and the chunks so far. A bad chunk costs nothing but itself.
#[derive(Debug)]
pub struct Restore {
    genesis: Genesis,
    manifest: Manifest,
    tree: Levels,
    accounts: Vec<(Subtree, Option<Pages>)>,
    references: Vec<(Range<usize>, Option<Vec<Run>>)>,
    keys: Vec<(KeyChunk, Option<UsedKeys>)>,
    holds: Vec<Option<Vec<Arc<Page>>>>,
    registers: Vec<Option<Vec<Row>>>,
    checks_accounts: bool,
    key_store: Option<Arc<KeyStore>>,
    keys_fit_memory: bool,
}

enum Decoded {
    Accounts(Pages),
    References(Vec<Run>),
}

impl Restore {
    /// Starts on the state that the committed `header` names, or with none on that of genesis.
    pub fn new(
        genesis: &Genesis,
        manifest: Manifest,
        header: Option<&Header>,
    ) -> Result<Self, SnapshotError> {
        manifest.check(genesis, header)?;
        let tree = Levels::new(Vec::new());
        let accounts = manifest.account_chunks().map(|chunk| (chunk, None)).collect();
        let references = manifest.run_chunks().into_iter().map(|chunk| (chunk, None)).collect();
        let keys = manifest.key_chunks().into_iter().map(|chunk| (chunk, None)).collect();
        Ok(Self {
            genesis: genesis.clone(),
            holds: vec![None; manifest.point.books.holds.count()],
            registers: vec![None; manifest.register_chunks()],
            manifest,
            tree,
            accounts,
            references,
            keys,
            checks_accounts: true,
            key_store: None,
            keys_fit_memory: true,
        })
    }

    /// Has the state keep its long keys in `store`, whose files its stored parts may name.
    pub fn keeping_keys_in(self, store: Arc<KeyStore>) -> Self {
        let bytes = self.manifest.key_widths.long_key_bytes(self.manifest.accounts);
        Self { keys_fit_memory: store.fits_memory(bytes), key_store: Some(store), ..self }
    }

    /// Leaves the hashing of accounts to the end of [`Self::into_redo`]'s work, so that those which
    /// later bodies change are hashed only once. A wrong chunk then fails there, and is not named.
    /// If the memory has no room for all long keys, none is read until it is used.
    pub fn deferring_checks(self) -> Self {
        Self { checks_accounts: false, ..self }
    }

    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// The chunks that it lacks, in order.
    pub fn missing(&self) -> impl Iterator<Item = u32> {
        let accounts = self.accounts.iter().map(|(_, records)| records.is_none());
        let references = self.references.iter().map(|(_, runs)| runs.is_none());
        let lacks =
            accounts.chain(references).chain(self.keys.iter().map(|(_, keys)| keys.is_none()));
        let lacks = lacks.chain(self.holds.iter().map(Option::is_none));
        let lacks = lacks.chain(self.registers.iter().map(Option::is_none));
        (0..).zip(lacks).filter_map(|(index, is_missing)| is_missing.then_some(index))
    }

    pub fn is_complete(&self) -> bool {
        self.missing().next().is_none()
    }

    /// Checks a chunk and keeps it. One that is already there is ignored.
    pub fn add(&mut self, index: u32, chunk: &[u8]) -> Result<(), SnapshotError> {
        self.add_from(index, chunk, false)
    }

    /// [`Self::add`], for a chunk on this node's own disk.
    pub fn add_stored(&mut self, index: u32, part: &[u8]) -> Result<(), SnapshotError> {
        self.add_from(index, part, true)
    }

    /// [`Self::add_stored`] of the next few chunks. All cores take those of references, and with deferred
    /// checks those of accounts.
    pub fn add_some_stored<E: From<SnapshotError>>(
        &mut self,
        read: impl Fn(u32) -> Result<Vec<u8>, E>,
    ) -> Result<(), E> {
        let (accounts, references) = (self.accounts.len(), self.references.len());
        let slice = self.missing().take(CHUNKS_A_SLICE.max((accounts + references) / MOST_SLICES));
        let shared = if self.checks_accounts { accounts } else { 0 }..accounts + references;
        let (shared, others): (Vec<_>, Vec<_>) =
            slice.partition(|&at| shared.contains(&(at as usize)));
        let mut failure = None;
        let parts = shared.iter().map(|&at| {
            (at, read(at).map_err(|it| _ = failure.get_or_insert(it)).unwrap_or_default())
        });
        let held: usize = self.manifest.runs.iter().map(|run| run.count as usize).sum();
        let items = self.manifest.accounts as usize + held;
        let decoded = parallel::map_as_they_come(items, parts, |(at, part)| self.decode(at, &part));
        failure.map_or(Ok(()), Err)?;
        for (at, decoded) in shared.into_iter().zip(decoded) {
            match decoded? {
                Decoded::Accounts(records) => self.accounts[at as usize].1 = Some(records),
                Decoded::References(runs) => self.references[at as usize - accounts].1 = Some(runs),
            }
        }
        others.into_iter().try_for_each(|at| Ok(self.add_stored(at, &read(at)?)?))
    }

    /// A stored chunk of references, or one of accounts, which it does not hash.
    fn decode(&self, index: u32, part: &[u8]) -> Result<Decoded, SnapshotError> {
        let decoded = if let Some((subtree, _)) = self.accounts.get(index as usize) {
            let source = self.key_source();
            let mut records = Pages::decode(ListReader::new(part, source)?)?;
            records.store_keys(source.map(|(store, _)| store));
            (records.len() as usize == subtree.accounts.len()).then_some(Decoded::Accounts(records))
        } else {
            let (range, _) = &self.references[index as usize - self.accounts.len()];
            let lists: Vec<_> = decode(part)?;
            Run::checked(&self.manifest.runs[range.clone()], &lists).map(Decoded::References)
        };
        decoded.ok_or(SnapshotError::Chunk(index))
    }

    /// What a node stores for the `chunk` that it has just [added](Self::add).
    pub fn to_stored(&self, index: u32, chunk: &[u8]) -> io::Result<Vec<u8>> {
        match self.accounts.get(index as usize) {
            Some((_, Some(records))) => {
                encode_list(records.iter().map(View::to_record), self.key_store.as_deref())
            }
            _ => Ok(chunk.to_vec()),
        }
    }

    pub(super) fn key_source(&self) -> KeySource<'_> {
        Some((self.key_store.as_deref()?, self.checks_accounts || self.keys_fit_memory))
    }

    fn add_from(&mut self, index: u32, chunk: &[u8], is_own: bool) -> Result<(), SnapshotError> {
        let first_references = self.accounts.len();
        let first_keys = first_references + self.references.len();
        let first_holds = first_keys + self.keys.len();
        let first_registers = first_holds + self.holds.len();
        let is_right = match index as usize {
            at if at < first_references => self.add_accounts(
                at,
                Pages::decode(ListReader::new(chunk, self.key_source().filter(|_| is_own))?)?,
            ),
            at if at < first_keys => self.add_references(at - first_references, decode(chunk)?),
            at if at < first_holds => self.add_keys(at - first_keys, chunk)?,
            at if at < first_registers => self.add_holds(at - first_holds, chunk),
            at if at < first_registers + self.registers.len() => {
                self.add_rows(at - first_registers, chunk)
            }
            _ => return Err(SnapshotError::NoSuchChunk(index)),
        };
        if is_right { Ok(()) } else { Err(SnapshotError::Chunk(index)) }
    }

    /// # Panics
    /// If checks were [deferred](Self::deferring_checks).
    pub fn finish(self) -> Result<State, SnapshotError> {
        assert!(self.checks_accounts, "only a redo can prove this state");
        self.assemble(Written::default())
    }

    pub fn into_redo(self) -> Result<Redo, SnapshotError> {
        self.into_redo_after(Written::default())
    }

    /// `written` is what has changed since the last full snapshot.
    pub(super) fn into_redo_after(self, written: Written) -> Result<Redo, SnapshotError> {
        if self.checks_accounts {
            return self.assemble(written).map(Redo::new);
        }
        let summary = self.manifest.summary().ok_or(SnapshotError::Manifest)?;
        Ok(Redo::unhashed(State { summary, ..self.assemble(written)? }))
    }

    fn assemble(self, written: Written) -> Result<State, SnapshotError> {
        if let Some(index) = self.missing().next() {
            return Err(SnapshotError::Missing(index));
        }
        let Self {
            genesis,
            manifest,
            mut tree,
            accounts,
            references,
            keys,
            holds,
            registers: rows,
            key_store,
            ..
        } = self;
        let Manifest {
            point: Point { log, books, registers, height },
            key_widths,
            released,
            clock,
            mut governance,
            ..
        } = manifest;
        let mut keys = keys.into_iter().filter_map(|(_, part)| part);
        governance.used_keys = governance.used_keys.filled(&mut keys);
        let lowest = accounts.iter().map(|(chunk, _)| chunk.level()).min().unwrap_or(0);
        tree.rehash(0..tree.size() as usize, lowest..usize::MAX);
        let mut records = Pages::default();
        accounts.into_iter().filter_map(|(_, part)| part).for_each(|part| records.append(part));
        let mut accounts = Accounts::new(records, tree, key_widths)?;
        (accounts.written, accounts.key_store) = (written, key_store);
        let supplies = if log.is_some() { books.supplies } else { vec![genesis.accounts.supply] };
        if accounts.holdings.supplies() != supplies {
            return Err(AllocationError::NotOfGenesis.into());
        }
        let runs = references.into_iter().filter_map(|(_, runs)| runs).flatten().collect();
        let references = References::new(released, runs);
        let holds = Holds::new(holds.into_iter().flatten().flatten().collect());
        let registers = registers.map(|it| it.assemble(rows.into_iter().flatten().flatten()));
        Ok(State::assemble(
            &genesis,
            height,
            (accounts, holds, registers.unwrap_or_default()),
            (references, log),
            governance,
            clock,
        ))
    }

    /// Keeps a chunk of accounts if it is right, and says whether it is. `at` counts only such chunks.
    pub(super) fn add_accounts(&mut self, at: usize, mut records: Pages) -> bool {
        let (subtree, kept @ None) = &mut self.accounts[at] else { return true };
        if records.len() as usize != subtree.accounts.len() {
            return false;
        }
        let is_right = !self.checks_accounts || {
            self.tree.resize(self.manifest.accounts.div_ceil(GROUP_ACCOUNTS) as usize);
            // A bad chunk leaves wrong nodes only where the right one will write.
            let leaves = self.manifest.key_widths.leaves(subtree.accounts.start, records.iter());
            self.tree.level_mut(0)[subtree.groups()].copy_from_slice(&group_roots(leaves));
            self.tree.rehash(subtree.groups(), 0..subtree.level());
            subtree.root_in(&self.tree) == self.manifest.subtrees[at]
        };
        if is_right {
            records.store_keys(self.key_store.as_deref());
            *kept = Some(records);
        }
        is_right
    }

    pub(super) fn add_references(&mut self, at: usize, lists: Vec<Vec<LogKey>>) -> bool {
        let (range, kept @ None) = &mut self.references[at] else { return true };
        *kept = Run::checked(&self.manifest.runs[range.clone()], &lists);
        kept.is_some()
    }

    fn add_holds(&mut self, at: usize, chunk: &[u8]) -> bool {
        let kept @ None = &mut self.holds[at] else { return true };
        *kept = self.manifest.point.books.holds.check(at, chunk);
        kept.is_some()
    }

    fn add_rows(&mut self, at: usize, chunk: &[u8]) -> bool {
        let kept @ None = &mut self.registers[at] else { return true };
        *kept = self.manifest.point.registers.as_ref().and_then(|it| it.check(at, chunk));
        kept.is_some()
    }

    fn add_keys(&mut self, at: usize, chunk: &[u8]) -> Result<bool, SnapshotError> {
        let (expected, kept @ None) = &mut self.keys[at] else { return Ok(true) };
        *kept = expected.check(&decode::<Vec<Hash>>(chunk)?);
        Ok(kept.is_some())
    }
}
