//! Building a state from a snapshot.

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use keyturn_chain::merkle::Levels;
use keyturn_chain::{Genesis, Header, Row, decode};
use keyturn_crypto::Hash;
use keyturn_governance::{KeyChunk, UsedKeys};

use super::freeze::encode_runs;
use super::manifest::Point;
use super::{HeldRuns, KeySource, ListReader, Manifest, SnapshotError, encode_list};
use crate::accounts::{AccountTree, Accounts, KeyStore, Pages, Subtree, View, Written};
use crate::holds::{Holds, Page};
use crate::references::{References, Run, RunDigest};
use crate::{AllocationError, Redo, State, parallel};

/// A load takes so many chunks for each core at a time, or so great a part of all if that is more.
const CHUNKS_A_CORE: usize = 8;
const MOST_SLICES: usize = 256;

/// A manifest that was checked, and the chunks so far. A bad chunk costs nothing but itself.
#[derive(Debug)]
pub struct Restore {
    genesis: Genesis,
    manifest: Manifest,
    tree: AccountTree,
    accounts: Vec<(Subtree, Option<Pages>)>,
    references: Vec<(Range<usize>, Option<Vec<Run>>)>,
    keys: Vec<(KeyChunk, Option<UsedKeys>)>,
    holds: Vec<Option<Vec<Arc<Page>>>>,
    registers: Vec<Option<Vec<Row>>>,
    hashing: Hashing,
    key_store: Option<Arc<KeyStore>>,
    keys_fit_memory: bool,
    earlier: Option<Remains>,
}

/// When the accounts are hashed.
#[derive(Debug)]
enum Hashing {
    /// Each chunk is checked as it comes, and goes into the tree.
    Checking,
    /// While the disk reads the next chunks, which come in order. With the roots of the groups so far.
    Ahead(Vec<Hash>),
    /// After a redo.
    Last,
}

/// What a later state of the chain can use of one that is given up: its recent references.
#[derive(Debug)]
pub struct Remains(References);

impl From<State> for Remains {
    fn from(state: State) -> Self {
        Self(state.references)
    }
}

/// A chunk that any core has read and checked.
pub(super) enum Decoded {
    Accounts(Pages),
    /// With the roots of its groups.
    HashedAccounts(Pages, Vec<Hash>),
    /// With the tree over those.
    CheckedAccounts(Pages, Levels),
    References(Vec<Run>),
    Other(Vec<u8>),
}

impl Restore {
    /// Starts on the state that the committed `header` names, or with none on that of genesis.
    pub fn new(
        genesis: &Genesis,
        manifest: Manifest,
        header: Option<&Header>,
    ) -> Result<Self, SnapshotError> {
        manifest.check(genesis, header)?;
        let tree = AccountTree::awaiting(manifest.accounts);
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
            hashing: Hashing::Checking,
            key_store: None,
            keys_fit_memory: true,
            earlier: None,
        })
    }

    /// Has the state keep its long keys in `store`, whose files its stored parts may name.
    pub fn keeping_keys_in(self, store: Arc<KeyStore>) -> Self {
        let bytes = self.manifest.key_widths.long_key_bytes(self.manifest.accounts);
        Self { keys_fit_memory: store.fits_memory(bytes), key_store: Some(store), ..self }
    }

    /// Leaves the check of the accounts to the end of [`Self::into_redo`]'s work. A wrong chunk then fails
    /// there, and is not named. If the memory has no room for all long keys, none is read until it is used.
    ///
    /// Later bodies may change about `redone` accounts. If the state has no more, it is hashed only then,
    /// and so once.
    pub fn deferring_checks(self, redone: u64) -> Self {
        let count = self.manifest.accounts;
        let ahead = || Hashing::Ahead(self.tree.grouping.room(count));
        Self { hashing: if u64::from(count) > redone { ahead() } else { Hashing::Last }, ..self }
    }

    fn checks_accounts(&self) -> bool {
        matches!(self.hashing, Hashing::Checking)
    }

    /// Fills each chunk whose references an `earlier` state has, and says which. That state need not be
    /// right, since the manifest has the hash of each run.
    pub fn reuse(&mut self, earlier: Remains) -> Vec<u32> {
        let held = HashMap::<_, _>::from_iter(earlier.0.runs().map(|run| (run.digest, run)));
        let chunks = (self.accounts.len() as u32..).zip(&mut self.references);
        let fill = |(index, (runs, kept)): (u32, &mut (Range<usize>, Option<Vec<Run>>))| {
            let own = |digest| held.get(digest).map(|&run| run.clone());
            *kept = self.manifest.runs[runs.clone()].iter().map(own).collect();
            kept.is_some().then_some(index)
        };
        let filled = chunks.filter(|(_, (_, kept))| kept.is_none()).filter_map(fill).collect();
        self.earlier = Some(earlier);
        filled
    }

    /// What a node stores for a chunk that it has [reused](Self::reuse). The runs that its store has
    /// `held` are left empty.
    pub fn reused_part(&self, index: u32, held: &HeldRuns) -> Vec<u8> {
        let (_, runs) = &self.references[index as usize - self.accounts.len()];
        encode_runs(runs.as_deref().expect("the chunk was filled"), held)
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

    /// [`Self::add_stored`] of the next few chunks, which all cores read and decode.
    pub fn add_some_stored<E: From<SnapshotError> + Send>(
        &mut self,
        read: impl Fn(u32) -> Result<Vec<u8>, E> + Sync,
    ) -> Result<(), E> {
        let decode =
            |index| Ok::<_, E>((index, self.decode(index, &read(index)?, self.key_source())?));
        for decoded in
            parallel::map_as_they_come(self.items(), self.next_slice().into_iter(), decode)
        {
            let (index, decoded) = decoded?;
            self.keep(index, decoded)?;
        }
        Ok(())
    }

    /// How many accounts and references the state has.
    pub(super) fn items(&self) -> usize {
        let references: usize = self.manifest.runs.iter().map(|run| run.count as usize).sum();
        self.manifest.accounts as usize + references
    }

    /// The chunks that a load takes next.
    pub(super) fn next_slice(&self) -> Vec<u32> {
        let share = (self.accounts.len() + self.references.len()) / MOST_SLICES;
        self.missing().take(share.max(CHUNKS_A_CORE * parallel::cores_for(self.items()))).collect()
    }

    /// The numbers of the accounts in a chunk, if it is one of accounts.
    pub(super) fn accounts_of(&self, index: u32) -> Option<Range<u32>> {
        self.accounts.get(index as usize).map(|(subtree, _)| subtree.accounts.clone())
    }

    /// The same for runs of references.
    pub(super) fn runs_of(&self, index: u32) -> Option<&[RunDigest]> {
        let (runs, _) = self.references.get((index as usize).checked_sub(self.accounts.len())?)?;
        Some(&self.manifest.runs[runs.clone()])
    }

    fn decode(
        &self,
        index: u32,
        part: &[u8],
        keys: KeySource<'_>,
    ) -> Result<Decoded, SnapshotError> {
        if self.accounts_of(index).is_some() {
            self.checked(index, Pages::decode(ListReader::new(part, keys)?)?)
        } else if let Some(digests) = self.runs_of(index) {
            let runs = Run::checked(digests, part);
            runs.map(Decoded::References).ok_or(SnapshotError::Chunk(index))
        } else {
            Ok(Decoded::Other(part.to_vec()))
        }
    }

    pub(super) fn keep(&mut self, index: u32, decoded: Decoded) -> Result<(), SnapshotError> {
        match decoded {
            Decoded::Accounts(records) => self.accounts[index as usize].1 = Some(records),
            Decoded::HashedAccounts(records, roots) => {
                self.accounts[index as usize].1 = Some(records);
                if let Hashing::Ahead(all) = &mut self.hashing {
                    all.extend(roots);
                }
            }
            Decoded::CheckedAccounts(records, levels) => {
                let (subtree, kept) = &mut self.accounts[index as usize];
                *kept = Some(records);
                self.tree.take(subtree, &levels, self.manifest.accounts);
            }
            Decoded::References(runs) => {
                self.references[index as usize - self.accounts.len()].1 = Some(runs);
            }
            Decoded::Other(part) => self.add_other(index, &part)?,
        }
        Ok(())
    }

    /// `records` as the chunk of accounts with this index, with their long keys in their lasting place.
    pub(super) fn checked(&self, index: u32, mut records: Pages) -> Result<Decoded, SnapshotError> {
        let (Subtree { accounts, .. }, _) = &self.accounts[index as usize];
        if records.len() as usize != accounts.len() {
            return Err(SnapshotError::Chunk(index));
        }
        let leaves = self.manifest.key_widths.leaves(accounts.start, records.entries());
        let roots =
            (!matches!(self.hashing, Hashing::Last)).then(|| self.tree.grouping.roots(leaves));
        let levels = roots.clone().filter(|_| self.checks_accounts()).map(Levels::new);
        if levels.as_ref().is_some_and(|it| it.root() != self.manifest.subtrees[index as usize]) {
            return Err(SnapshotError::Chunk(index));
        }
        records.store_keys(self.key_store.as_deref());
        Ok(match (levels, roots) {
            (Some(levels), _) => Decoded::CheckedAccounts(records, levels),
            (None, Some(roots)) => Decoded::HashedAccounts(records, roots),
            (None, None) => Decoded::Accounts(records),
        })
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
        Some((self.key_store.as_deref()?, self.checks_accounts() || self.keys_fit_memory))
    }

    fn add_from(&mut self, index: u32, chunk: &[u8], is_own: bool) -> Result<(), SnapshotError> {
        let is_shared = (index as usize) < self.accounts.len() + self.references.len();
        if is_shared && !self.missing().any(|missing| missing == index) {
            return Ok(());
        }
        let decoded = self.decode(index, chunk, self.key_source().filter(|_| is_own))?;
        self.keep(index, decoded)
    }

    /// Takes a chunk of used keys, of holds or of registers.
    fn add_other(&mut self, index: u32, chunk: &[u8]) -> Result<(), SnapshotError> {
        let first_keys = self.accounts.len() + self.references.len();
        let first_holds = first_keys + self.keys.len();
        let first_registers = first_holds + self.holds.len();
        let is_right = match index as usize {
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
        assert!(self.checks_accounts(), "only a redo can prove this state");
        self.assemble(Written::default())
    }

    pub fn into_redo(self) -> Result<Redo, SnapshotError> {
        self.into_redo_after(Written::default())
    }

    /// `written` is what has changed since the last full snapshot.
    pub(super) fn into_redo_after(self, written: Written) -> Result<Redo, SnapshotError> {
        if self.checks_accounts() {
            return self.assemble(written).map(Redo::new);
        }
        let summary = self.manifest.summary().ok_or(SnapshotError::Manifest)?;
        let redo = if matches!(self.hashing, Hashing::Last) { Redo::unhashed } else { Redo::new };
        Ok(redo(State { summary, ..self.assemble(written)? }))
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
            earlier,
            hashing,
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
        match hashing {
            Hashing::Checking => tree.join(accounts.iter().map(|(chunk, _)| chunk)),
            Hashing::Ahead(roots) => tree = AccountTree::above(tree.grouping, roots),
            Hashing::Last => {}
        }
        let mut records = Pages::default();
        accounts.into_iter().filter_map(|(_, part)| part).for_each(|part| records.append(part));
        let mut accounts = Accounts::new(records, tree, key_widths)?;
        (accounts.written, accounts.key_store) = (written, key_store);
        let supplies = if log.is_some() { books.supplies } else { vec![genesis.accounts.supply] };
        if accounts.holdings.supplies() != supplies {
            return Err(AllocationError::NotOfGenesis.into());
        }
        let runs = references.into_iter().filter_map(|(_, runs)| runs).flatten().collect();
        let references = match earlier {
            Some(Remains(earlier)) => earlier.moved_on(released, runs),
            None => References::new(released, runs),
        };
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
