//! Taking a snapshot.

use std::collections::HashSet;
use std::io;
use std::sync::Arc;

use keyturn_chain::{Format, Hold, LogKey, encode};
use keyturn_crypto::Hash;

use super::manifest::Point;
use super::{Manifest, encode_list, encode_sized};
use crate::State;
use crate::accounts::{KeyStore, Pages, View, Written};
use crate::holds::Slots;
use crate::references::{Run, RunDigest};
use crate::registers::Registers;

/// A state as it was at one height. It shares its memory with the live state, which copies each page
/// that it changes meanwhile, so turn it into chunks soon.
#[derive(Debug)]
pub struct Frozen {
    pub(super) manifest: Manifest,
    pub(super) records: Pages,
    pub(super) runs: Vec<Run>,
    pub(super) holds: Slots,
    pub(super) registers: Registers,
    pub(super) written: Written,
    pub(super) key_store: Option<Arc<KeyStore>>,
}

/// The runs of recent references that a store has, apart from any snapshot.
pub type HeldRuns = HashSet<RunDigest>;

/// About how long a state's full snapshot is.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct StateSize {
    pub bytes: u64,
    /// The part of that which is long keys. A node's own snapshots only name them.
    pub long_key_bytes: u64,
    /// The part that is recent references.
    pub reference_bytes: u64,
}

impl State {
    pub fn size(&self) -> StateSize {
        /// The length of an account that has an Ed25519 key.
        const ACCOUNT_BYTES: u64 = 121;
        let references = u64::from(self.references.count()) * size_of::<LogKey>() as u64;
        let keys = u64::from(self.governance.used_keys.count()) * size_of::<Hash>() as u64;
        let holds = u64::from(self.holds.open()) * size_of::<Hold>() as u64;
        let accounts = u64::from(self.accounts.records.len()) * ACCOUNT_BYTES;
        let long_key_bytes = self.accounts.holdings.long_key_bytes;
        StateSize {
            bytes: accounts + long_key_bytes + references + keys + holds + self.registers.bytes(),
            long_key_bytes,
            reference_bytes: references,
        }
    }

    /// Takes note that a full snapshot of it is written, from which later increments start.
    pub fn begin_increment(&mut self) {
        self.accounts.written = Written::default();
    }

    /// The work of reading the keys that a start has left on the disk, if it may have left any. That finds
    /// damage early, and fills the system's cache.
    pub fn key_check(&self) -> Option<impl FnOnce() + Send + use<>> {
        let bytes = self.accounts.widths.long_key_bytes(self.accounts.records.len());
        self.accounts.key_store.as_ref().filter(|store| !store.fits_memory(bytes))?;
        let records = self.accounts.records.clone();
        Some(move || {
            let all = Vec::from_iter(records.long_keys().filter_map(|it| it.1.long().cloned()));
            drop(records);
            all.into_iter().for_each(|keys| keys.check());
        })
    }

    /// Copies no account and no reference.
    pub fn freeze(&self) -> Frozen {
        let (accounts, count) = (&self.accounts, self.accounts.records.len());
        let chunks = accounts.widths.chunks(count);
        let manifest = Manifest {
            format: Format,
            point: Point::of(self),
            accounts: count,
            key_widths: accounts.widths.clone(),
            subtrees: chunks.map(|chunk| accounts.tree.root_of(&chunk)).collect(),
            released: self.references.span().released(),
            runs: self.references.runs().map(|run| run.digest).collect(),
            clock: self.clock.clone(),
            governance: self.governance.clone(),
        };
        let runs = self.references.runs().cloned().collect();
        Frozen {
            manifest,
            records: accounts.records.clone(),
            runs,
            holds: self.holds.slots.clone(),
            registers: self.registers.clone(),
            written: accounts.written.clone(),
            key_store: accounts.key_store.clone(),
        }
    }
}

impl Frozen {
    pub fn manifest(&self) -> Manifest {
        self.manifest.clone()
    }

    /// The snapshot as it is sent: the manifest, and then the chunks.
    pub fn into_parts(self) -> impl Iterator<Item = Vec<u8>> + Send {
        std::iter::once(encode(&self.manifest)).chain(self.into_chunks())
    }

    /// The chunks in order, each of about 1 MiB at most. Each is encoded when it is asked for.
    pub fn into_chunks(self) -> impl Iterator<Item = Vec<u8>> + Send {
        let chunks = Self { key_store: None, ..self }.into_stored_chunks(HeldRuns::new());
        chunks.map(|chunk| chunk.expect("nothing is written"))
    }

    /// [`Self::into_parts`], as a node stores them. The runs that its store has `held` are left empty.
    pub fn into_stored_parts(
        self,
        held: HeldRuns,
    ) -> impl Iterator<Item = io::Result<Vec<u8>>> + Send {
        std::iter::once(Ok(encode(&self.manifest))).chain(self.into_stored_chunks(held))
    }

    fn into_stored_chunks(
        self,
        held: HeldRuns,
    ) -> impl Iterator<Item = io::Result<Vec<u8>>> + Send {
        let Self { manifest, records, runs, holds, registers, key_store, .. } = self;
        let lengths = manifest.account_chunks().map(|chunk| chunk.accounts.len() as u32);
        let accounts = records.split(lengths.collect::<Vec<_>>().into_iter());
        let references = manifest.run_chunks().into_iter();
        let references = references.map(move |chunk| encode_runs(&runs[chunk], &held));
        let keys = manifest.key_chunks().into_iter().map(|chunk| encode(&chunk.keys()));
        let accounts = accounts
            .map(move |it| encode_list(it.iter().map(View::to_record), key_store.as_deref()));
        accounts.chain(
            references
                .chain(keys)
                .chain(holds.into_chunks())
                .chain(registers.into_chunks())
                .map(Ok),
        )
    }
}

/// A chunk of references, in which those that a store has `held` are left empty.
pub(super) fn encode_runs(runs: &[Run], held: &HeldRuns) -> Vec<u8> {
    let lists = runs.iter().map(|run| if held.contains(&run.digest) { &[][..] } else { &run.held });
    encode_sized(&Vec::from_iter(lists))
}
