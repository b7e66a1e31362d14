//! The chain store: a node's committed blocks and snapshots.

mod bodies;
mod cached;
mod handovers;
mod headers;
mod sealed;
mod upkeep;

use std::io;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

use keyturn_chain::{
    Body, Certificate, Committee, Epochs, Genesis, Handover, Header, Height, StoredHeader,
};
use keyturn_crypto::Hash;
use keyturn_storage::{Append, ChainReader, ChainWriter, EpochStart, Extent, SnapshotDraft};
pub use upkeep::Retention;

pub(crate) use self::bodies::Bodies;
use self::handovers::Handovers;
use self::headers::Headers;
use crate::durable;
use crate::index::Index;
use crate::snapshots::Snapshots;

/// A handle on a node's stored chain. Clones share it: one writes, and any may read.
#[derive(Debug, Clone)]
pub struct ChainStore(pub(crate) Arc<Parts>);

#[derive(Debug)]
pub(crate) struct Parts {
    epochs: Epochs,
    pub window_blocks: u64,
    handovers: Arc<Handovers>,
    headers: Headers,
    pub bodies: Bodies,
    snapshots: Arc<Snapshots>,
    pub index: Index,
    _lock: std::fs::File,
}

impl ChainStore {
    /// Locks the data directory, which may be empty or missing, and recovers from any crash.
    pub fn open(data: &Path, genesis: &Genesis) -> io::Result<Self> {
        let (network, epochs) = (genesis.hash(), genesis.epochs());
        let _lock = durable::lock(data)?;
        let handovers = Arc::new(Handovers::open(data, genesis)?);
        let headers = Headers::open(data, network, epochs, Arc::clone(&handovers))?;
        let mut store = Self(Arc::new(Parts {
            epochs,
            window_blocks: genesis.window_blocks,
            bodies: Bodies::open(data, network, epochs, headers.tip())?,
            snapshots: Arc::new(Snapshots::open(data, network, headers.tip())?),
            index: Index::open(data, network)?,
            handovers,
            headers,
            _lock,
        }));
        store.sync()?;
        Ok(store)
    }

    /// The number of the newest committee whose handover is held.
    pub fn newest_committee(&self) -> u32 {
        self.0.handovers.newest()
    }

    /// A height from which on every block's own certificate is held. After a start, or when a gap
    /// has been filled, [`Self::maintain`] finds the lowest.
    pub fn earliest_certificate(&self) -> Height {
        self.0.headers.earliest_certificate()
    }
}

impl ChainReader for ChainStore {
    fn epochs(&self) -> Epochs {
        self.0.epochs
    }

    fn extent(&self) -> Extent {
        // Bodies first: the writer adds a header before its body.
        let bodies = self.0.bodies.highest_run();
        Extent {
            headers: self.0.headers.tip(),
            bodies_from: bodies.start,
            bodies_end: bodies.end,
            certificates_from: self.0.headers.certificates_from(),
        }
    }

    fn handover(&self, number: u32) -> io::Result<Option<Handover>> {
        self.0.handovers.get(number)
    }

    fn committee(&self, number: u32) -> io::Result<Option<Committee>> {
        self.0.handovers.committee(number)
    }

    fn committee_at(&self, height: Height) -> io::Result<Option<Committee>> {
        self.committee(self.0.handovers.number_at(height))
    }

    fn committee_hash(&self, height: Height) -> Hash {
        self.0.handovers.committee_hash(height)
    }

    fn epoch_roots(&self) -> io::Result<Vec<Hash>> {
        Ok(self.0.headers.roots())
    }

    fn epoch_start(&self, epoch: u64) -> io::Result<Option<EpochStart>> {
        self.0.headers.start(epoch)
    }

    fn stored_headers(&self, heights: RangeInclusive<Height>) -> io::Result<Vec<StoredHeader>> {
        self.0.headers.stored(heights)
    }

    fn header(&self, height: Height) -> io::Result<Option<Header>> {
        self.0.headers.header(height)
    }

    fn block_hashes(&self, epoch: u64) -> io::Result<Vec<Hash>> {
        self.0.headers.hashes(epoch)
    }

    fn certificate(&self, height: Height) -> io::Result<Option<Certificate>> {
        self.0.headers.certificate(height)
    }

    fn certificate_gap(&self) -> Option<Height> {
        self.0.headers.certificate_gap()
    }

    fn body_bytes(&self, height: Height) -> io::Result<Option<Vec<u8>>> {
        self.0.bodies.bytes(height)
    }

    fn snapshots(&self) -> Vec<Height> {
        self.0.snapshots.heights()
    }

    fn snapshot_part(&self, height: Height, index: u32) -> io::Result<Option<Vec<u8>>> {
        self.0.snapshots.part(height, index)
    }
}

impl ChainWriter for ChainStore {
    fn append_handover(&mut self, handover: &Handover) -> io::Result<()> {
        self.0.handovers.append(handover)
    }

    fn append_headers(&mut self, append: Append<'_>) -> io::Result<()> {
        self.0.headers.append(append)
    }

    fn put_body(&mut self, height: Height, body: &Body) -> io::Result<()> {
        assert!(height <= self.0.headers.tip(), "a body comes after its header");
        self.0.bodies.put(height, body)
    }

    fn put_certificate(&mut self, certificate: &Certificate) -> io::Result<()> {
        self.0.headers.put_certificate(certificate)
    }

    /// Certificates and bodies are pruned apart, so a commit syncs two files.
    fn sync(&mut self) -> io::Result<()> {
        self.0.headers.sync()?;
        self.0.bodies.sync()
    }

    fn draft_snapshot(&mut self, height: Height) -> io::Result<Box<dyn SnapshotDraft>> {
        Ok(Box::new(self.0.snapshots.draft(height, self.0.bodies.is_busy())?))
    }

    fn load_snapshot_part(&self, height: Height, index: u32) -> io::Result<Option<Vec<u8>>> {
        self.0.snapshots.load_part(height, index)
    }

    fn remove_snapshot(&mut self, height: Height) -> io::Result<()> {
        self.0.snapshots.remove(height)
    }
}
