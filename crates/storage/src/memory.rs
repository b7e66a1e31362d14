//! A chain store in memory, for tests and the simulator.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use keyturn_chain::{
    Body, Certificate, Committee, EpochCursor, Epochs, Genesis, Handover, Header, Height,
    StoredHeader, encode,
};
use keyturn_crypto::Hash;
use parking_lot::{Mutex, MutexGuard};

use crate::{Append, ChainReader, ChainWriter, EpochStart, Extent, SnapshotDraft};

/// A handle on one disk: clones share it, and [`Self::backup`] copies it.
#[derive(Debug, Clone)]
pub struct MemoryChain(Arc<Mutex<Disk>>);

#[derive(Debug, Clone)]
struct Disk {
    epochs: Epochs,
    first_committee: Arc<Committee>,
    handovers: Vec<Arc<Handover>>,
    /// The header of height `h` is at `h - 1`.
    headers: Vec<Header>,
    /// The hash of height `h` is at `h`.
    hashes: Vec<Hash>,
    roots: Vec<Hash>,
    certificates: BTreeMap<Height, Arc<Certificate>>,
    certificates_from: Height,
    bodies: BTreeMap<Height, Arc<[u8]>>,
    snapshots: BTreeMap<Height, Arc<[Vec<u8>]>>,
    unsynced: Vec<Write>,
    /// How many more writes succeed, if the disk is about to fail.
    writes_left: Option<usize>,
    traffic: Traffic,
    pool: Option<Pool>,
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

/// One copy of each height's body and certificate, for many disks that all hold the same chain.
#[derive(Debug, Clone, Default)]
pub struct Pool(Arc<Mutex<Pooled>>);

#[derive(Debug, Default)]
struct Pooled {
    bodies: BTreeMap<Height, Arc<[u8]>>,
    certificates: BTreeMap<Height, Arc<Certificate>>,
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
        Self(Arc::new(Mutex::new(Disk {
            epochs: genesis.epochs(),
            first_committee: Arc::new(genesis.committee()),
            handovers: Vec::new(),
            headers: Vec::new(),
            hashes: vec![genesis.hash()],
            roots: Vec::new(),
            certificates: BTreeMap::new(),
            certificates_from: Height(1),
            bodies: BTreeMap::new(),
            snapshots: BTreeMap::new(),
            unsynced: Vec::new(),
            writes_left: None,
            traffic: Traffic::default(),
            pool: None,
        })))
    }

    /// From now on, a body or certificate is stored as the first disk of `pool` stored that height's.
    pub fn join(&self, pool: &Pool) {
        self.0.lock().pool = Some(pool.clone());
    }

    /// The traffic since the last call.
    pub fn take_traffic(&self) -> Traffic {
        std::mem::take(&mut self.0.lock().traffic)
    }

    /// Stores a whole snapshot, such as the genesis accounts at height 0.
    pub fn put_snapshot(&self, height: Height, parts: impl IntoIterator<Item = Vec<u8>>) {
        self.0.lock().snapshots.insert(height, parts.into_iter().collect());
    }

    /// A copy of all that is synced, on a disk of its own.
    pub fn backup(&self) -> Self {
        let copy = Self(Arc::new(Mutex::new(self.0.lock().clone())));
        copy.crash(0);
        copy
    }

    /// Drops the writes that are not synced, but for the first `survivors`.
    pub fn crash(&self, survivors: usize) {
        let disk = &mut *self.0.lock();
        disk.writes_left = None;
        for write in std::mem::take(&mut disk.unsynced).into_iter().skip(survivors) {
            match write {
                Write::HeadersAfter(height) => {
                    disk.headers.truncate(height.0 as usize);
                    disk.hashes.truncate(height.0 as usize + 1);
                    disk.roots.truncate(disk.epochs.of(height.next()) as usize);
                    disk.certificates.split_off(&height.next());
                }
                Write::Body(height) => drop(disk.bodies.remove(&height)),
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
    }

    /// Drops the bodies below `height`, as a node does whose operator opted out of keeping them.
    pub fn prune_bodies(&self, height: Height) {
        self.0.lock().bodies.retain(|&held, _| held >= height);
    }
}

impl Disk {
    /// Returns whether the height had none.
    fn write_body(&mut self, height: Height, body: &Body) -> bool {
        let copy = || encode(body).into();
        let bytes = match &self.pool {
            Some(pool) => pool.0.lock().bodies.entry(height).or_insert_with(copy).clone(),
            None => copy(),
        };
        self.traffic.written_bytes += bytes.len();
        self.bodies.insert(height, bytes).is_none()
    }

    /// Returns whether its height had none.
    fn write_certificate(&mut self, certificate: &Certificate) -> bool {
        let (height, copy) = (certificate.statement.height, || Arc::new(certificate.clone()));
        let held = match &self.pool {
            Some(pool) => pool.0.lock().certificates.entry(height).or_insert_with(copy).clone(),
            None => copy(),
        };
        self.traffic.written_bytes += borsh::object_length(certificate).unwrap_or_default();
        self.certificates.insert(height, held).is_none()
    }

    fn tip(&self) -> Height {
        Height(self.headers.len() as u64)
    }

    fn header(&self, height: Height) -> Option<&Header> {
        self.headers.get(usize::try_from(height.0).ok()?.checked_sub(1)?)
    }

    fn committee_hash(&self, height: Height) -> Hash {
        self.committee_at(height).hash()
    }

    fn committee_at(&self, height: Height) -> &Committee {
        let begun = self.handovers.iter().rfind(|next| next.committee.first_height <= height);
        begun.map_or(&self.first_committee, |handover| &handover.committee)
    }

    fn block_hashes(&self, epoch: u64) -> impl Iterator<Item = Hash> {
        let first = self.epochs.start(epoch).0 as usize;
        self.hashes.iter().skip(first).take(self.epochs.0 as usize).copied()
    }
}

impl ChainReader for MemoryChain {
    fn epochs(&self) -> Epochs {
        self.0.lock().epochs
    }

    fn extent(&self) -> Extent {
        let disk = self.0.lock();
        let bodies_end = disk.bodies.keys().next_back().copied().unwrap_or_default().next();
        let run = disk.bodies.keys().rev().zip(1..);
        let held = run.take_while(|&(&height, back)| height == bodies_end.back(back)).count();
        Extent {
            headers: disk.tip(),
            bodies_from: bodies_end.back(held as u64),
            bodies_end,
            certificates_from: disk.certificates_from,
        }
    }

    fn handover(&self, number: u32) -> io::Result<Option<Handover>> {
        let disk = self.0.lock();
        let held = disk.handovers.iter().find(|handover| handover.committee.number == number);
        Ok(held.map(|handover| Handover::clone(handover)))
    }

    fn committee(&self, number: u32) -> io::Result<Option<Committee>> {
        if number == 0 {
            return Ok(Some(Committee::clone(&self.0.lock().first_committee)));
        }
        Ok(self.handover(number)?.map(|handover| handover.committee))
    }

    fn committee_at(&self, height: Height) -> io::Result<Option<Committee>> {
        Ok(Some(self.0.lock().committee_at(height).clone()))
    }

    fn committee_hash(&self, height: Height) -> Hash {
        self.0.lock().committee_hash(height)
    }

    fn epoch_roots(&self) -> io::Result<Vec<Hash>> {
        Ok(self.0.lock().roots.clone())
    }

    fn epoch_start(&self, epoch: u64) -> io::Result<Option<EpochStart>> {
        let disk = self.0.lock();
        let first = disk.header(disk.epochs.first_header(epoch));
        Ok(first
            .map(|first| EpochStart { parent: first.parent, earlier_epochs: first.earlier_epochs }))
    }

    fn stored_headers(&self, heights: RangeInclusive<Height>) -> io::Result<Vec<StoredHeader>> {
        let disk = self.0.lock();
        let held = &disk.headers[heights.start().0 as usize - 1..heights.end().0 as usize];
        Ok(held.iter().map(Header::stored).collect())
    }

    fn header(&self, height: Height) -> io::Result<Option<Header>> {
        Ok(self.0.lock().header(height).cloned())
    }

    fn block_hashes(&self, epoch: u64) -> io::Result<Vec<Hash>> {
        Ok(self.0.lock().block_hashes(epoch).collect())
    }

    fn certificate(&self, height: Height) -> io::Result<Option<Certificate>> {
        Ok(self.0.lock().certificates.get(&height).map(|held| Certificate::clone(held)))
    }

    fn certificate_gap(&self) -> Option<Height> {
        let disk = self.0.lock();
        (1..=disk.tip().0).rev().map(Height).find(|height| !disk.certificates.contains_key(height))
    }

    fn body_bytes(&self, height: Height) -> io::Result<Option<Vec<u8>>> {
        let mut disk = self.0.lock();
        let bytes = disk.bodies.get(&height).map(|bytes| bytes.to_vec());
        disk.traffic.body_bytes_read += bytes.as_ref().map_or(0, Vec::len);
        Ok(bytes)
    }

    fn snapshots(&self) -> Vec<Height> {
        self.0.lock().snapshots.keys().copied().collect()
    }

    fn snapshot_part(&self, height: Height, index: u32) -> io::Result<Option<Vec<u8>>> {
        let mut disk = self.0.lock();
        let part = disk.snapshots.get(&height).and_then(|parts| parts.get(index as usize)).cloned();
        disk.traffic.snapshot_bytes_read += part.as_ref().map_or(0, Vec::len);
        Ok(part)
    }
}

impl ChainWriter for MemoryChain {
    fn append_handover(&mut self, handover: &Handover) -> io::Result<()> {
        let mut disk = self.writable()?;
        assert_eq!(handover.committee.number as usize, disk.handovers.len() + 1);
        disk.handovers.push(Arc::new(handover.clone()));
        Ok(())
    }

    fn append_headers(&mut self, append: Append<'_>) -> io::Result<()> {
        let disk = &mut *self.writable()?;
        let (epoch, start) = (disk.epochs.of(append.last.height), append.start);
        disk.unsynced.push(Write::HeadersAfter(disk.tip()));
        let mut cursor = EpochCursor::new(disk.epochs, epoch, start.parent, start.earlier_epochs);
        disk.block_hashes(epoch).skip(usize::from(epoch == 0)).for_each(|hash| cursor.push(hash));
        for stored in append.headers {
            let height = cursor.next_height();
            let committees = [height, height.next()].map(|height| disk.committee_hash(height));
            let header = cursor.expand(stored, committees[0], committees[1]);
            cursor.push(header.hash());
            disk.hashes.push(cursor.parent());
            disk.headers.push(header);
        }
        assert_eq!(disk.headers.last(), Some(append.last), "headers continue the stored ones");
        disk.roots.extend(append.epoch_root);
        disk.write_certificate(append.certificate);
        Ok(())
    }

    fn put_body(&mut self, height: Height, body: &Body) -> io::Result<()> {
        let mut disk = self.writable()?;
        assert!(height <= disk.tip(), "a body comes after its header");
        if disk.write_body(height, body) {
            disk.unsynced.push(Write::Body(height));
        }
        Ok(())
    }

    fn put_certificate(&mut self, certificate: &Certificate) -> io::Result<()> {
        let (mut disk, height) = (self.writable()?, certificate.statement.height);
        assert!(height <= disk.tip(), "a certificate comes after its header");
        if disk.write_certificate(certificate) {
            disk.unsynced.push(Write::Certificate(height));
        }
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        let mut disk = self.writable()?;
        disk.unsynced.clear();
        disk.traffic.syncs += 1;
        Ok(())
    }

    fn draft_snapshot(&mut self, height: Height) -> io::Result<Box<dyn SnapshotDraft>> {
        Ok(Box::new(MemorySnapshot { chain: self.clone(), height, parts: Vec::new() }))
    }

    fn remove_snapshot(&mut self, height: Height) -> io::Result<()> {
        self.0.lock().snapshots.remove(&height);
        Ok(())
    }
}

struct MemorySnapshot {
    chain: MemoryChain,
    height: Height,
    parts: Vec<Vec<u8>>,
}

impl SnapshotDraft for MemorySnapshot {
    fn append(&mut self, part: &[u8]) -> io::Result<()> {
        self.chain.0.lock().traffic.snapshot_bytes_written += part.len();
        self.parts.push(part.to_vec());
        Ok(())
    }

    fn finish(self: Box<Self>) -> io::Result<()> {
        self.chain.put_snapshot(self.height, self.parts);
        Ok(())
    }
}
