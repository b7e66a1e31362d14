//! A chain store in memory, for tests and the simulator.

mod keys;
mod reader;
mod references;
mod writer;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use keyturn_chain::{
    Body, Certificate, Committee, Epochs, Genesis, Handover, Header, Height, TrustAnchor,
    Witnesses, decode, encode,
};
use keyturn_crypto::Hash;
use parking_lot::{Mutex, MutexGuard};

pub use self::keys::MemoryKeys;
use self::references::Entries;
pub use self::references::MemoryLog;
use crate::{Gap, KeyStore, NamedFiles, Stock, named_files};

/// A handle on one disk: clones share it, and [`Self::backup`] copies it.
#[derive(Debug, Clone)]
pub struct MemoryChain(Arc<Mutex<Disk>>);

#[derive(Debug, Clone)]
struct Disk {
    epochs: Epochs,
    first_committee: Arc<Committee>,
    network: Hash,
    /// By the new committee's first height.
    handovers: BTreeMap<Height, Arc<Handover>>,
    /// Each with its hash.
    headers: BTreeMap<Height, (Header, Hash)>,
    roots: BTreeMap<u64, Hash>,
    gap: Option<Gap>,
    anchor: Option<Arc<TrustAnchor>>,
    evidence: BTreeMap<String, Vec<u8>>,
    peer_votes: Vec<keyturn_chain::Vote>,
    certificates: BTreeMap<Height, Arc<Certificate>>,
    certificates_from: Height,
    bodies: BTreeMap<Height, Arc<[u8]>>,
    stock: Stock,
    witness_notes: BTreeMap<Height, crate::WitnessNote>,
    snapshots: BTreeMap<Height, Arc<Snapshot>>,
    increment: Option<(Height, Arc<Snapshot>)>,
    /// Its parts by index, in the order in which they came.
    download: Option<(Height, Vec<IndexedPart>)>,
    keys: Arc<MemoryKeys>,
    /// That of the running process.
    key_store: Arc<KeyStore>,
    log: Arc<MemoryLog>,
    unsynced: Vec<Write>,
    /// How many more writes succeed, if the disk is about to fail.
    writes_left: Option<usize>,
    traffic: Traffic,
    pool: Option<Pool>,
}

type IndexedPart = (u32, Vec<u8>);

#[derive(Debug)]
struct Snapshot {
    parts: Vec<Vec<u8>>,
    key_files: BTreeSet<u32>,
}

impl Snapshot {
    fn new(parts: Vec<Vec<u8>>) -> Arc<Self> {
        Arc::new(Self { key_files: parts.iter().flat_map(|it| named_files(it)).collect(), parts })
    }
}

/// What a disk has been asked to do, for a simulator that charges time for it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Traffic {
    pub written_bytes: usize,
    pub body_bytes_read: usize,
    pub snapshot_bytes_read: usize,
    pub snapshot_bytes_written: usize,
    pub syncs: u32,
}

/// One copy of each height's body, for many disks that all hold the same chain. Their certificates differ.
#[derive(Debug, Clone, Default)]
pub struct Pool(Arc<Mutex<Pooled>>);

#[derive(Debug, Default)]
struct Pooled {
    log: Arc<Mutex<Entries>>,
    bodies: BTreeMap<Height, Arc<[u8]>>,
}

/// A write that a crash can undo.
#[derive(Debug, Clone, Copy)]
enum Write {
    HeadersAfter(Height),
    Body(Height),
    Certificate(Height),
}

impl MemoryChain {
    /// An empty disk, without even the genesis accounts.
    pub fn new(genesis: &Genesis) -> Self {
        let keys = Arc::<MemoryKeys>::default();
        Self(Arc::new(Mutex::new(Disk {
            epochs: genesis.epochs(),
            first_committee: Arc::new(genesis.committee()),
            network: genesis.hash(),
            handovers: BTreeMap::new(),
            headers: BTreeMap::new(),
            roots: BTreeMap::new(),
            gap: None,
            anchor: None,
            evidence: BTreeMap::new(),
            peer_votes: Vec::new(),
            certificates: BTreeMap::new(),
            certificates_from: Height(1),
            bodies: BTreeMap::new(),
            stock: Stock::default(),
            witness_notes: BTreeMap::new(),
            snapshots: BTreeMap::new(),
            increment: None,
            download: None,
            key_store: KeyStore::new(keys.clone(), keys::SIZES),
            keys,
            log: Arc::default(),
            unsynced: Vec::new(),
            writes_left: None,
            traffic: Traffic::default(),
            pool: None,
        })))
    }

    /// From now on, a body or certificate is stored as the first disk of `pool` stored that height's.
    pub fn join(&self, pool: &Pool) {
        self.0.lock().pool = Some(pool.clone());
        self.share_log(pool);
    }

    /// Has an empty log of references share its entries with those of `pool`, for as long as they agree.
    pub fn share_log(&self, pool: &Pool) {
        self.log().share(&pool.0.lock().log);
    }

    /// Its log of references, to which faults can be done.
    pub fn log(&self) -> Arc<MemoryLog> {
        self.0.lock().log.clone()
    }

    /// Its files of accounts' keys, to which faults can be done.
    pub fn keys(&self) -> Arc<MemoryKeys> {
        self.0.lock().keys.clone()
    }

    /// The traffic since the last call.
    pub fn take_traffic(&self) -> Traffic {
        std::mem::take(&mut self.0.lock().traffic)
    }

    /// Stores a whole snapshot, such as the genesis accounts at height 0.
    pub fn put_snapshot(&self, height: Height, parts: impl IntoIterator<Item = Vec<u8>>) {
        self.0.lock().snapshots.insert(height, Snapshot::new(parts.into_iter().collect()));
    }

    /// Takes the anchor of `other`, as a home does whose data alone is wiped or restored.
    pub fn with_anchor_of(self, other: &Self) -> Self {
        let anchor = other.0.lock().anchor.clone();
        self.0.lock().anchor = anchor;
        self
    }

    /// What [`crate::ChainWriter::keep_evidence`] has kept, by name.
    pub fn kept_evidence(&self) -> BTreeMap<String, Vec<u8>> {
        self.0.lock().evidence.clone()
    }

    /// A copy of all that is synced, on a disk of its own.
    pub fn backup(&self) -> Self {
        let copy = Self(Arc::new(Mutex::new(self.0.lock().clone())));
        copy.0.lock().log = self.log().copy().into();
        copy.crash(0);
        copy
    }

    /// Drops the writes that are not synced, but for the first `survivors`.
    pub fn crash(&self, survivors: usize) {
        let disk = &mut *self.0.lock();
        disk.writes_left = None;
        disk.log.cut(u64::MAX);
        disk.keys = disk.keys.synced().into();
        disk.key_store = KeyStore::new(disk.keys.clone(), keys::SIZES);
        disk.download.iter_mut().for_each(|(_, parts)| drop(parts.pop()));
        for write in std::mem::take(&mut disk.unsynced).into_iter().skip(survivors) {
            match write {
                Write::HeadersAfter(height) => {
                    disk.headers.split_off(&height.next());
                    disk.roots.split_off(&disk.epochs.of(height.next()));
                    disk.certificates.split_off(&height.next());
                }
                Write::Body(height) => disk.remove_bodies(height..height.next()),
                Write::Certificate(height) => drop(disk.certificates.remove(&height)),
            }
        }
    }

    /// Lets this many more writes and syncs succeed, and fails all after them until a crash.
    pub fn fail_after(&self, writes: usize) {
        self.0.lock().writes_left = Some(writes);
    }

    pub fn is_failing(&self) -> bool {
        self.0.lock().writes_left == Some(0)
    }

    /// Whether the header of `height`, and its body if that is held, would outlast a crash.
    pub fn is_synced(&self, height: Height) -> bool {
        let disk = self.0.lock();
        let is_at_risk = |write: &Write| match *write {
            Write::HeadersAfter(last) => last < height,
            Write::Body(of) => of == height,
            Write::Certificate(_) => false,
        };
        height <= disk.tip() && !disk.unsynced.iter().any(is_at_risk)
    }

    fn writable(&self) -> io::Result<MutexGuard<'_, Disk>> {
        let mut disk = self.0.lock();
        if let Some(left) = &mut disk.writes_left {
            *left = left.checked_sub(1).ok_or(io::ErrorKind::StorageFull)?;
        }
        Ok(disk)
    }

    /// Applies a node's default retention: blocks' own certificates for the current and the
    /// previous epoch, and the genesis snapshot with the newest two others.
    pub fn prune(&self) {
        let disk = &mut *self.0.lock();
        if !disk.unsynced.is_empty() {
            return;
        }
        let epochs = disk.epochs;
        let from = epochs.first_header(epochs.of(disk.tip()).saturating_sub(1));
        disk.certificates.retain(|&height, _| height >= from || epochs.is_last(height));
        disk.certificates_from = from;
        let oldest = disk.snapshots.keys().nth_back(1).copied().unwrap_or_default();
        disk.snapshots.retain(|&height, _| height >= oldest || height == Height::GENESIS);
        disk.tidy_keys();
    }

    /// Drops the bodies below `height`, as a node does whose operator opted out of keeping them.
    pub fn prune_bodies(&self, height: Height) {
        self.remove_bodies(Height::GENESIS..height);
    }

    /// Loses the bodies of `heights`.
    pub fn remove_bodies(&self, heights: Range<Height>) {
        self.0.lock().remove_bodies(heights);
    }

    /// Loses the own certificates of `heights`, but for seals.
    pub fn remove_certificates(&self, heights: Range<Height>) {
        let Disk { certificates, epochs, .. } = &mut *self.0.lock();
        certificates.retain(|held, _| !heights.contains(held) || epochs.is_last(*held));
    }

    /// Drops the signatures of the bodies below `height`.
    pub fn prune_signatures(&self, height: Height) {
        let disk = &mut *self.0.lock();
        for (held, bytes) in
            Vec::from_iter(disk.bodies.range(..height).map(|(h, b)| (*h, b.clone())))
        {
            let mut body: Body = decode(&bytes).expect("it was encoded here");
            body.prune_witnesses();
            disk.write_body(held, &body);
        }
    }
}

impl Disk {
    fn tidy_keys(&mut self) {
        let all = self.snapshots.values().chain(self.increment.iter().map(|(_, it)| it));
        let files = all.flat_map(|it| it.key_files.iter().copied()).collect();
        let named = NamedFiles { files, may_be_more: self.download.is_some() };
        let lost = self.key_store.tidy(|| Ok(named)).expect("memory does not fail");
        self.snapshots.retain(|_, it| it.key_files.is_disjoint(&lost));
        self.increment.take_if(|(_, it)| !it.key_files.is_disjoint(&lost));
    }

    fn read_part(&mut self, of: Option<Arc<Snapshot>>, index: u32) -> Option<Vec<u8>> {
        let part = of?.parts.get(index as usize)?.clone();
        self.traffic.snapshot_bytes_read += part.len();
        Some(part)
    }

    /// Returns whether the height had none.
    fn write_body(&mut self, height: Height, body: &Body) -> bool {
        let copy = || encode(body).into();
        let (heights, is_signed) =
            (height.0..height.next().0, !matches!(body.witnesses, Witnesses::Pruned(_)));
        self.stock.bodies.insert(heights.clone());
        match is_signed {
            true => self.stock.signed.insert(heights),
            false => self.stock.signed.remove(heights),
        }
        let bytes = match self.pool.as_ref().filter(|_| is_signed) {
            Some(pool) => pool.0.lock().bodies.entry(height).or_insert_with(copy).clone(),
            None => copy(),
        };
        self.traffic.written_bytes += bytes.len();
        self.bodies.insert(height, bytes).is_none()
    }

    fn remove_bodies(&mut self, heights: Range<Height>) {
        if !heights.is_empty() {
            self.bodies.retain(|held, _| !heights.contains(held));
            self.stock.bodies.remove(heights.start.0..heights.end.0);
            self.stock.signed.remove(heights.start.0..heights.end.0);
        }
    }

    /// Returns whether its height had none.
    fn write_certificate(&mut self, certificate: &Certificate) -> bool {
        self.traffic.written_bytes += borsh::object_length(certificate).unwrap_or_default();
        self.certificates
            .insert(certificate.statement.height, Arc::new(certificate.clone()))
            .is_none()
    }

    fn tip(&self) -> Height {
        let last = self.headers.keys().next_back().copied().unwrap_or_default();
        last.max(self.headers_from().back(1))
    }

    fn first_epoch(&self) -> u64 {
        self.gap.as_ref().map_or(0, |gap| gap.epochs.end)
    }

    fn headers_from(&self) -> Height {
        self.epochs.first_header(self.first_epoch())
    }

    fn header(&self, height: Height) -> Option<&Header> {
        Some(&self.headers.get(&height).filter(|_| height >= self.headers_from())?.0)
    }

    /// The committee after the gap, or genesis's.
    fn lowest_committee(&self) -> &Committee {
        self.gap.as_ref().map_or(&self.first_committee, |gap| &gap.committee)
    }

    fn held_handovers(&self) -> impl DoubleEndedIterator<Item = &Handover> {
        let after = self.lowest_committee().first_height.next();
        self.handovers.range(after..).map(|(_, handover)| &**handover)
    }

    fn committees(&self) -> impl DoubleEndedIterator<Item = &Committee> {
        let later = self.held_handovers().map(|handover| &handover.committee);
        [self.lowest_committee()].into_iter().chain(later)
    }

    fn insert_handover(&mut self, handover: &Handover) {
        self.handovers.insert(handover.committee.first_height, Arc::new(handover.clone()));
    }

    fn committee_hash(&self, height: Height) -> Hash {
        self.committee_at(height).expect("the height is above the gap").hash()
    }

    fn committee_at(&self, height: Height) -> Option<&Committee> {
        self.committees().rfind(|committee| committee.first_height <= height)
    }

    fn block_hashes(&self, epoch: u64) -> impl Iterator<Item = Hash> {
        let headers = self.headers.range(self.epochs.start(epoch)..=self.epochs.last(epoch));
        let genesis = (epoch == 0).then_some(self.network);
        let is_held = epoch >= self.first_epoch();
        genesis.into_iter().chain(headers.map(|(_, (_, hash))| *hash)).filter(move |_| is_held)
    }
}
