//! The stored chain, as the executor writes it and everyone else reads it.
//!
//! Only committed blocks are stored. Headers may be far ahead of the bodies and the state, and have
//! at most one [`Gap`]. Bodies may have gaps, since a node that takes a snapshot fetches older ones later.

mod batch_log;
mod epoch_tree;
mod gap;
mod guard;
mod lean;
mod memory;
mod mend;
mod proofs;
mod record;
mod references;
mod stock;

use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, Weak};
use std::time::Duration;

pub use batch_log::{BATCH_SERVES, BATCH_STAYS, BatchLog};
use borsh::{BorshDeserialize, BorshSerialize};
pub use epoch_tree::EpochTree;
pub use gap::{Gap, GapWriter, PastEpochs};
pub use guard::{Denied, Guard};
use keyturn_chain::{
    Body, Certificate, Committee, Contents, Epochs, Era, Handover, Header, HeaderRun, Height,
    StoredHeader, TransferId, TrustAnchor,
};
use keyturn_crypto::Hash;
pub use keyturn_ledger::{
    HeldRuns, KeyDisk, KeySizes, KeyStore, Manifest, NamedFiles, RunDigest, named_files,
};
pub use lean::{WitnessNote, lean_bytes, lean_part, unchecked_lean_body};
pub use memory::{MemoryChain, MemoryKeys, MemoryLog, Pool, Traffic};
pub use mend::{Mended, Mending};
pub use proofs::{KeptBlocks, Missing, Proofs, receipt_at};
use rangemap::RangeSet;
pub use record::{Log, Record, Recovered};
pub use references::{
    Confirmed, LOG_PAGE_ENTRIES, LogSegment, Logged, ReferenceLog, Uses, frontier_by,
};
pub use stock::{Stock, within, without};

pub type Syncer = Box<dyn FnOnce() -> io::Result<()> + Send>;

/// How much of the chain a store holds.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Extent {
    /// The last header's height, or 0. Every header up to it is held, but for a [`Gap`].
    pub headers: Height,
    /// The highest run of bodies with no gap: its first height, and the one after its last. With no
    /// bodies, both are 1.
    pub bodies_from: Height,
    pub bodies_end: Height,
    /// Below this height, only seals are kept. From it on, a block that was synced may still lack
    /// its own certificate.
    pub certificates_from: Height,
}

impl Extent {
    /// The height from which on every body up to `tip` is held. Right after a snapshot at `tip`,
    /// that is none of them, whatever older ones there are.
    pub fn earliest_body(&self, tip: Height) -> Height {
        if self.bodies_end > tip { self.bodies_from } else { tip.next() }
    }
}

/// What an epoch's first header takes from the chain before it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochStart {
    pub parent: Hash,
    pub earlier_epochs: Hash,
}

/// Verified headers of one epoch, of which the first follows the store's last.
#[derive(Debug, Clone, Copy)]
pub struct Append<'a> {
    /// Of the headers' epoch, whether or not they are its first ones.
    pub start: EpochStart,
    /// At least one. The last is `last.stored()`.
    pub headers: &'a [StoredHeader],
    pub last: &'a Header,
    /// The commit certificate of `last`.
    pub certificate: &'a Certificate,
    /// The epoch's root, if `last` ends it. Then `certificate` is the seal.
    pub epoch_root: Option<Hash>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Damage {
    /// The handover to the committee with this number, first height and hash.
    Handover { number: u32, first_height: Height, committee: Hash },
    /// The headers or the seal of an epoch that has ended.
    Epoch(u64),
}

/// Reads the chain, from any thread. `None` means "not held"; damage is an error.
///
/// [`Proofs`] adds all that follows from these methods.
pub trait ChainReader {
    fn epochs(&self) -> Epochs;

    fn extent(&self) -> Extent;

    /// The last header's height at the last sync, which has also made all bodies until then durable.
    fn synced_tip(&self) -> Height;

    fn gap(&self) -> Option<Gap>;

    /// The number of the newest committee that is held.
    fn newest_committee(&self) -> u32;

    /// The eras of the committees that are held.
    fn eras(&self) -> Vec<Era>;

    /// The handover to the committee with this number, from 1.
    fn handover(&self, number: u32) -> io::Result<Option<Handover>>;

    /// The committee with this number. Genesis's is 0.
    fn committee(&self, number: u32) -> io::Result<Option<Committee>>;

    /// The committee of `height`, by genesis and the handovers that are held.
    fn committee_at(&self, height: Height) -> io::Result<Option<Committee>>;

    /// The hash of the committee of `height`, which is not in or below a gap.
    fn committee_hash(&self, height: Height) -> Hash;

    fn epoch_tree(&self) -> EpochTree;

    /// For an epoch of which at least one header is held.
    fn epoch_start(&self, epoch: u64) -> io::Result<Option<EpochStart>>;

    /// The headers of `heights`, which are held and of one epoch. This hashes nothing.
    fn stored_headers(&self, heights: RangeInclusive<Height>) -> io::Result<Vec<StoredHeader>>;

    /// A whole header. Outside recent epochs, it may cost hashing the epoch.
    fn header(&self, height: Height) -> io::Result<Option<Header>>;

    /// The hashes of the epoch's blocks so far. In epoch 0, the first is the genesis hash.
    fn block_hashes(&self, epoch: u64) -> io::Result<Vec<Hash>>;

    /// The block's own commit certificate. Seals and the last header's are always held.
    fn certificate(&self, height: Height) -> io::Result<Option<Certificate>>;

    /// The blocks whose own certificates were missing when the store last looked. A run of them may
    /// pass over seals.
    fn missing_certificates(&self) -> RangeSet<u64>;

    /// Something that a read found damaged, and that is always kept. Peers can supply it.
    fn damage(&self) -> Option<Damage>;

    /// The canonical encoding of the block's body. One that is damaged is an error once, and is
    /// then no longer held.
    fn body_bytes(&self, height: Height) -> io::Result<Option<Vec<u8>>>;

    /// As much of `range` as lies within [`Self::body_bytes`]. Damage in it may go unnoticed.
    fn body_part(&self, height: Height, range: Range<usize>) -> io::Result<Option<Vec<u8>>>;

    /// What [`ChainWriter::note_witnesses`] was told, unless that is forgotten. It may be damaged.
    fn witness_note(&self, _height: Height) -> Option<WitnessNote> {
        None
    }

    /// All the bodies that are held.
    fn stock(&self) -> Stock;

    /// The bodies that the node never prunes, or has in its archive, unless they were lost unnoticed.
    fn kept_for_good(&self) -> Stock {
        Stock::default()
    }

    /// What the node's archive lacks, and the node fetches only to put it there.
    fn wanted_for_archive(&self) -> Missing {
        Missing::default()
    }

    /// What it keeps for good of `epochs`, and has just read back. It reads the rest for a later call.
    fn promise(&self, _epochs: Range<u64>) -> Stock {
        Stock::default()
    }

    /// The heights whose own certificates it will not ask of any peer: it has them, or keeps none.
    fn unneeded_certificates(&self) -> RangeSet<u64> {
        RangeSet::new()
    }

    /// The heights of the finished snapshots, rising. Genesis accounts are the one at height 0.
    fn snapshots(&self) -> Vec<Height>;

    /// A part as peers and archives get it, with all of its keys.
    fn snapshot_part(&self, height: Height, index: u32) -> io::Result<Option<Vec<u8>>>;

    /// The log of lasting references, which snapshots name and do not hold.
    fn references(&self) -> Arc<dyn ReferenceLog>;
}

/// Writes the chain. Only the executor does, and any error stops the node.
///
/// Readers may see a write at once. After a crash, all that was synced is there, and of the rest:
/// some first [`Append`]s, each whole, and any bodies and certificates of those headers.
pub trait ChainWriter: ChainReader + Sync {
    /// Adds the next handover, and syncs it. It comes before its header is appended.
    fn append_handover(&mut self, handover: &Handover) -> io::Result<()>;

    fn append_headers(&mut self, append: Append<'_>) -> io::Result<()>;

    /// Adds the body of a held header, in any order of heights. A repeat is harmless, and one with
    /// its signatures takes the place of one without.
    fn put_body(&mut self, height: Height, body: &Body) -> io::Result<()>;

    /// A hint about a body that was just put.
    fn note_witnesses(&mut self, _height: Height, _note: WitnessNote) {}

    /// Tells of a body that is being voted on. The store may write it meanwhile, so that little is
    /// left if [`Self::put_body`] then gets that very one. Until then it is not held, also after a crash.
    fn stage_body(&mut self, _height: Height, _body: Arc<Body>) -> io::Result<()> {
        Ok(())
    }

    /// Adds the own certificate of a held header, in any order of heights. A repeat is harmless.
    fn put_certificate(&mut self, certificate: &Certificate) -> io::Result<()>;

    /// Whether anything is due to be pruned on a keeper's word.
    fn awaits_keeper(&self) -> bool {
        false
    }

    /// The epochs that could be pruned if a peer promised what it [keeps](ChainReader::kept_for_good).
    fn prunable_beside(&self, _kept: &Stock) -> RangeSet<u64> {
        RangeSet::new()
    }

    /// Tells what enough keepers have [promised](ChainReader::promise), in answer to requests of this age.
    fn note_promised(&mut self, _promised: &Stock, _age: Duration) {}

    /// How many keepers the operator has named.
    fn keepers(&self) -> usize {
        0
    }

    /// Whether bodies go only once two keepers have promised them.
    fn needs_two_keepers(&self) -> bool {
        false
    }

    /// The first height whose certificate is due to be pruned once no keeper needs it.
    fn first_due_certificate(&self) -> Option<Height> {
        None
    }

    /// Tells that no keeper [needs](ChainReader::unneeded_certificates) those of the epochs below one.
    fn release_certificates(&mut self, _below_epoch: u64) {}

    /// Moves the tip to the end of `gap`, durably. All writes so far are synced.
    fn skip(&mut self, gap: Gap) -> io::Result<()>;

    fn gap_writer(&mut self) -> Box<dyn GapWriter>;

    /// Replaces a [damaged](ChainReader::damage) epoch with a verified copy, whose root is `root`.
    fn mend_epoch(&mut self, run: &HeaderRun, root: Hash) -> io::Result<()>;

    /// Replaces a [damaged](ChainReader::damage) handover with a verified copy.
    fn mend_handover(&mut self, handover: &Handover) -> io::Result<()>;

    /// The node's anchor, which outlives the chain if that is wiped.
    fn anchor(&self) -> io::Result<Option<TrustAnchor>>;

    /// Where the anchor is, for messages to the operator.
    fn anchor_name(&self) -> String;

    /// Durably moves the anchor to a later one of the same history.
    fn advance_anchor(&mut self, anchor: &TrustAnchor) -> io::Result<()>;

    /// Durably keeps evidence under `name`, where a wipe does not reach, and says where that is.
    fn keep_evidence(&mut self, name: &str, bytes: &[u8]) -> io::Result<String>;

    /// Durably replaces the [`Self::peer_votes`].
    fn keep_peer_votes(&mut self, votes: Vec<keyturn_chain::Vote>) -> io::Result<()>;

    /// The votes that the node keeps to show to their signers. None if they cannot be read.
    fn peer_votes(&self) -> Vec<keyturn_chain::Vote>;

    /// Makes all writes so far durable.
    fn sync(&mut self) -> io::Result<()>;

    /// [`Self::sync`], for another thread. No header, body or certificate may be added until it has ended.
    fn syncer(&self) -> Syncer;

    /// Starts a snapshot, which replaces any other of its height once it is finished. Its header
    /// is durable by now. A download that it has overtaken is dropped.
    fn draft_snapshot(&mut self, height: Height) -> io::Result<Box<dyn SnapshotDraft>>;

    /// The files of accounts' long keys, which the parts of its snapshots and increments may name.
    fn key_store(&self) -> Arc<KeyStore>;

    /// A part as it was stored, for a load that reads each part once and in order.
    fn load_snapshot_part(&self, height: Height, index: u32) -> io::Result<Option<Vec<u8>>>;

    /// The height of the download: a snapshot of which it has some parts from peers.
    fn download(&self) -> Option<Height>;

    /// A crash may have taken any part, or the keys that it names.
    fn downloaded_part(&self, index: u32) -> io::Result<Option<Vec<u8>>>;

    /// The runs of recent references that a downloaded part may leave empty.
    fn held_runs(&self) -> HeldRuns {
        HeldRuns::new()
    }

    /// Adds a verified part: the first, and then the others in any order. It drops the download of any
    /// other height.
    fn put_downloaded_part(&mut self, height: Height, index: u32, part: &[u8]) -> io::Result<()>;

    /// Ends the download. If it is of `height` and has so many `parts`, it becomes a snapshot as a
    /// [draft](SnapshotDraft::finish) does. Each part was put or read since the start.
    fn finish_download(&mut self, height: Height, parts: u32) -> io::Result<()>;

    /// A hint that a load has no more use for the bodies up to `height`, so that their copies in
    /// memory can make room for the state.
    fn release_bodies(&self, _height: Height) {}

    /// Forgets a snapshot that proved unusable, so that it is served no more. A disk keeps its file.
    fn remove_snapshot(&mut self, height: Height) -> io::Result<()>;

    /// The height of the newest increment. Increments are for this node's own starts, and only the
    /// newest is kept.
    fn increment(&self) -> Option<Height>;

    /// As [`Self::draft_snapshot`].
    fn draft_increment(&mut self, height: Height) -> io::Result<Box<dyn SnapshotDraft>>;

    /// As [`Self::load_snapshot_part`].
    fn load_increment_part(&self, height: Height, index: u32) -> io::Result<Option<Vec<u8>>>;

    fn remove_increment(&mut self, height: Height) -> io::Result<()>;

    /// Tells where a body that was just put is in memory, with its transfers' ids and its contents. That spares reading
    /// it back and hashing those again.
    fn note_body_in_memory(
        &mut self,
        _height: Height,
        _body: Weak<Body>,
        _ids: Arc<Vec<TransferId>>,
        _contents: Contents,
    ) {
    }
}

/// A snapshot that is being written, on any thread. Dropped unfinished, it leaves nothing.
pub trait SnapshotDraft: Send {
    /// The runs of recent references that its parts may leave empty.
    fn held_runs(&self) -> HeldRuns {
        HeldRuns::new()
    }

    /// Adds the next part, from index 0.
    fn append(&mut self, part: &[u8]) -> io::Result<()>;

    /// Makes the log of references, the keys that it names, and then the snapshot durable, and then makes that visible.
    fn finish(self: Box<Self>) -> io::Result<()>;
}

/// How many parts a full snapshot has, by the first of them.
pub fn snapshot_parts(first: &[u8]) -> Option<u32> {
    keyturn_chain::decode(first).ok().map(|it: Manifest| it.chunks() + 1)
}

/// How many entries of the log of references a snapshot names, by its `first` part.
pub fn log_size_of(first: &[u8]) -> Option<u64> {
    Some(keyturn_chain::decode::<Manifest>(first).ok()?.log()?.frontier.size())
}

/// The error for stored data that contradicts itself.
pub fn damaged(what: impl std::fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("the stored chain is damaged: {what}"))
}
