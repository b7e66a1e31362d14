//! The chain store: a node's committed blocks and snapshots.

mod anchor;
mod bodies;
mod cached;
mod doubted;
mod fence;
mod gap;
mod giving_up;
mod handovers;
mod headers;
mod landing;
mod peer_votes;
mod promises;
mod releases;
mod retention;
mod salvage;
mod scrub;
mod sealed;
mod signatures;
mod synced;
mod uncertified;
mod unsigned;
mod upkeep;
mod witnesses;

use std::io;
use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use keyturn_chain::{
    Body, Certificate, Committee, Contents, Epochs, Era, Genesis, Handover, Header, HeaderRun,
    Height, StoredHeader, TransferId, TrustAnchor,
};
use keyturn_crypto::Hash;
use keyturn_files::AnchorFile;
use keyturn_storage::{
    Append, ChainReader, ChainWriter, Damage, EpochStart, EpochTree, Extent, Gap, GapWriter,
    KeySizes, KeyStore, Missing, ReferenceLog, SnapshotDraft, Stock, WitnessNote, within,
};
use parking_lot::Mutex;
use rangemap::RangeSet;
pub use retention::{Custodian, Retention};
pub use salvage::Salvage;
pub use upkeep::Prunable;

use self::anchor::Anchor;
pub(crate) use self::bodies::Bodies;
use self::fence::Fence;
use self::gap::GapRecord;
use self::handovers::{Handovers, StandIns};
use self::headers::Headers;
use self::promises::Promises;
use self::scrub::Scrub;
use self::sealed::Sealed;
use self::signatures::SignaturePruner;
use self::synced::{SyncMark, Synced};
use self::upkeep::Pruning;
use self::witnesses::WitnessNotes;
use crate::durable::{self, MAX_UNSYNCED_BYTES};
use crate::guides::Guides;
use crate::index::Index;
use crate::key_files::KeyFiles;
use crate::key_needs::KeyNeeds;
use crate::layout::{
    ACCOUNT_KEYS, DOWNLOAD, Folder, INCREMENTS, RECENT_REFERENCES, SNAPSHOTS, SPARE_REFERENCES,
};
use crate::references::{References, TableSizes};
use crate::room::{DiskRoom, RoomWatch};
use crate::snapshots::{Download, Keys, Recent, Snapshots};

/// A handle on a node's stored chain. Clones share it: one writes, and any may read.
#[derive(Debug, Clone)]
pub struct ChainStore(pub(crate) Arc<Parts>);

#[derive(Debug)]
pub(crate) struct Parts {
    epochs: Epochs,
    pub window_blocks: u64,
    /// Where the anchor and evidence of conflicts are.
    home: PathBuf,
    anchor: Anchor,
    data: PathBuf,
    network: Hash,
    fence: Fence,
    mark: SyncMark,
    synced_tip: Mutex<Height>,
    gap: GapRecord,
    handovers: Arc<Handovers>,
    headers: Headers,
    pub bodies: Bodies,
    witnesses: WitnessNotes,
    signatures: SignaturePruner,
    snapshots: Arc<Snapshots>,
    increments: Arc<Snapshots>,
    download: Mutex<Download>,
    key_files: Arc<KeyFiles>,
    keys: Arc<KeyStore>,
    pruning: Mutex<Pruning>,
    promises: Mutex<Promises>,
    scrub: Mutex<Scrub>,
    disk: RoomWatch,
    pub index: Index,
    pub guides: Guides,
    references: Arc<References>,
    _lock: keyturn_files::DirectoryLock,
}

impl ChainStore {
    /// A store that keeps even its anchor in `data`, as one does that no node runs on.
    pub fn open(data: &Path, genesis: &Genesis) -> io::Result<Self> {
        Self::open_in_home(data, data, genesis)
    }

    /// Locks the data directory, which may be empty or missing, and recovers from any crash. What
    /// must outlive that directory is kept in `home`.
    pub fn open_in_home(home: &Path, data: &Path, genesis: &Genesis) -> io::Result<Self> {
        Self::open_with(
            home,
            data,
            genesis,
            |_| Synced::default(),
            &mut |_| Ok(None),
            KeySizes::default(),
        )
    }

    /// [`Self::open`], where a few accounts' keys can overflow the memory and a file.
    pub fn open_sized(data: &Path, genesis: &Genesis, sizes: KeySizes) -> io::Result<Self> {
        Self::open_with(data, data, genesis, |_| Synced::default(), &mut |_| Ok(None), sizes)
    }

    /// As [`Self::open_in_home`], for a caller that reads back and mends every sealed epoch and handover
    /// before it uses any. Damage to one that was synced then does not cost those after it.
    /// `stand_ins` gives the committees whose handovers are gone. None of them is written.
    pub fn open_to_mend(
        home: &Path,
        data: &Path,
        genesis: &Genesis,
        stand_ins: StandIns<'_>,
    ) -> io::Result<Self> {
        Self::open_with(home, data, genesis, SyncMark::at_start, stand_ins, KeySizes::default())
    }

    fn open_with(
        home: &Path,
        data: &Path,
        genesis: &Genesis,
        mendable: fn(&SyncMark) -> Synced,
        stand_ins: StandIns<'_>,
        key_sizes: KeySizes,
    ) -> io::Result<Self> {
        let (network, epochs) = (genesis.hash(), genesis.epochs());
        let _lock = durable::lock(data)?;
        let fence = Fence::open(data, network)?;
        let mut mark = SyncMark::open(data, network)?;
        let gap = GapRecord::open(data, network)?;
        let (first_epoch, lowest) = gap.get().map(|gap| (gap.epochs.end, gap.committee)).unzip();
        let (synced, mendable) = (mark.at_start().committee, mendable(&mark));
        let handovers = Arc::new(Handovers::open(
            data,
            genesis,
            lowest,
            synced,
            mendable.committee,
            stand_ins,
        )?);
        let mendable = epochs.of(mendable.headers.next());
        let sealed = Sealed::open(data, network, epochs, first_epoch.unwrap_or(0), mendable)?;
        let headers = Headers::open(data, network, epochs, Arc::clone(&handovers), sealed)?;
        mark.infer_if_absent(&headers, epochs)?;
        fence.raise_for(&genesis.committee())?;
        if fence.was_damaged
            && let Ok(Some(newest)) = handovers.get(handovers.newest())
        {
            fence.raise_for(&newest.committee)?;
        }
        let bodies = Bodies::open(data, network, epochs, headers.tip(), mark.at_start().headers)?;
        let needs = KeyNeeds::open(data, network);
        let key_files = Arc::new(KeyFiles::open(Folder::new(data, network, ACCOUNT_KEYS), needs)?);
        let keys = KeyStore::new(key_files.clone(), key_sizes);
        let snapshots = |kind| {
            let keys = Keys { store: keys.clone(), files: key_files.clone() };
            Snapshots::open(Folder::new(data, network, kind), headers.tip(), Some(keys))
        };
        let recent = [RECENT_REFERENCES, SPARE_REFERENCES].map(|it| Folder::new(data, network, it));
        let recent = Arc::new(Recent::open(recent, genesis.window_blocks));
        let mut store = Self(Arc::new(Parts {
            epochs,
            window_blocks: genesis.window_blocks,
            signatures: SignaturePruner::open(data, network, epochs, &bodies)?,
            bodies,
            witnesses: WitnessNotes::new(data),
            snapshots: snapshots(SNAPSHOTS)?.sharing(recent.clone(), 0).into(),
            increments: snapshots(INCREMENTS)?.sharing(recent, 1).into(),
            download: Download::open(Folder::new(data, network, DOWNLOAD))?.into(),
            key_files,
            keys,
            pruning: Mutex::default(),
            promises: Mutex::default(),
            scrub: Scrub::open(data, network).into(),
            disk: RoomWatch::new(data),
            index: Index::open(data, network)?,
            guides: Guides::open(data, network, epochs)?,
            references: References::open(data, network, TableSizes::default())?.into(),
            home: home.to_owned(),
            anchor: Anchor::new(AnchorFile::new(home, network)),
            data: data.to_owned(),
            network,
            fence,
            mark,
            synced_tip: Mutex::default(),
            gap,
            handovers,
            headers,
            _lock,
        }));
        store.take_snapshots_back()?;
        store.0.bodies.take_back(|height, body| store.is_own(height, body))?;
        store.sync()?;
        Ok(store)
    }

    fn is_own(&self, height: Height, body: &Body) -> bool {
        self.header(height).ok().flatten().is_some_and(|it| body.contents().check(&it).is_ok())
    }

    /// Only those that a start would load, and the genesis accounts, are worth reading through.
    fn take_snapshots_back(&self) -> io::Result<()> {
        let Parts { snapshots, increments, headers, .. } = &*self.0;
        let newer_than = |newest: Option<Height>| newest.unwrap_or_default().next()..=headers.tip();
        let newer = newer_than(snapshots.heights().pop());
        snapshots.take_back(|height| height == Height::GENESIS || newer.contains(&height))?;
        let newer = newer_than(snapshots.heights().pop().max(increments.heights().pop()));
        increments.take_back(|height| newer.contains(&height))
    }

    /// How many entries of the log of references its index has yet to take.
    pub fn unindexed_references(&self) -> u64 {
        self.0.references.unindexed()
    }

    /// As [`Self::maintain`] last found it.
    pub fn disk_room(&self) -> Option<DiskRoom> {
        self.0.disk.room()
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
        let (bodies, first) = (self.0.bodies.highest_run(), self.0.headers.first());
        Extent {
            headers: self.0.headers.tip(),
            bodies_from: bodies.start.max(first),
            bodies_end: bodies.end.max(first),
            certificates_from: self.0.headers.certificates_from(),
        }
    }

    fn synced_tip(&self) -> Height {
        // A skip is durable by itself.
        self.0.headers.first().back(1).max(*self.0.synced_tip.lock())
    }

    fn gap(&self) -> Option<Gap> {
        self.0.gap.get()
    }

    fn newest_committee(&self) -> u32 {
        self.0.handovers.newest()
    }

    fn eras(&self) -> Vec<Era> {
        self.0.handovers.eras()
    }

    fn handover(&self, number: u32) -> io::Result<Option<Handover>> {
        self.0.handovers.get(number)
    }

    fn committee(&self, number: u32) -> io::Result<Option<Committee>> {
        self.0.handovers.committee(number)
    }

    fn committee_at(&self, height: Height) -> io::Result<Option<Committee>> {
        self.0.handovers.number_at(height).map_or(Ok(None), |number| self.committee(number))
    }

    fn committee_hash(&self, height: Height) -> Hash {
        self.0.handovers.committee_hash(height)
    }

    fn epoch_tree(&self) -> EpochTree {
        let skipped_to = self.gap().and_then(|gap| gap.sealed);
        let (first, roots) = self.0.headers.sealed.roots();
        EpochTree { first, roots, skipped_to }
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

    fn missing_certificates(&self) -> RangeSet<u64> {
        self.0.headers.missing_certificates()
    }

    /// The earliest damage comes first: mending an epoch needs its committee, and mending a handover
    /// needs the epoch before it.
    fn damage(&self) -> Option<Damage> {
        let epoch = self.0.headers.sealed.damaged_epoch();
        let comes_first = |handover: &Damage| match (handover, epoch) {
            (Damage::Handover { first_height, .. }, Some(epoch)) => {
                *first_height <= self.epochs().start(epoch)
            }
            _ => true,
        };
        self.0.handovers.damage().filter(comes_first).or(epoch.map(Damage::Epoch))
    }

    fn stock(&self) -> Stock {
        let (stock, readable) = (self.0.bodies.stock(), self.0.headers.first().0..u64::MAX);
        Stock {
            bodies: within(&stock.bodies, readable.clone()),
            signed: within(&stock.signed, readable),
        }
    }

    fn kept_for_good(&self) -> Stock {
        self.stock_for_good()
    }

    fn wanted_for_archive(&self) -> Missing {
        self.0.pruning.lock().wanted_for_archive.clone()
    }

    fn promise(&self, epochs: Range<u64>) -> Stock {
        self.promise_epochs(epochs)
    }

    fn unneeded_certificates(&self) -> RangeSet<u64> {
        match self.applied_retention() {
            Some(Retention { keep_certificates: true, .. }) => self.0.headers.held_certificates(),
            Some(_) => RangeSet::from_iter(std::iter::once(0..self.0.headers.tip().next().0)),
            None => RangeSet::new(),
        }
    }

    fn body_bytes(&self, height: Height) -> io::Result<Option<Vec<u8>>> {
        if height < self.0.headers.first() { Ok(None) } else { self.0.bodies.bytes(height) }
    }

    fn body_part(&self, height: Height, range: Range<usize>) -> io::Result<Option<Vec<u8>>> {
        if height < self.0.headers.first() { Ok(None) } else { self.0.bodies.part(height, range) }
    }

    fn witness_note(&self, height: Height) -> Option<WitnessNote> {
        self.0.witnesses.get(height)
    }

    fn snapshots(&self) -> Vec<Height> {
        self.0.snapshots.heights()
    }

    fn snapshot_part(&self, height: Height, index: u32) -> io::Result<Option<Vec<u8>>> {
        self.0.snapshots.part(height, index)
    }

    fn references(&self) -> Arc<dyn ReferenceLog> {
        self.0.references.clone()
    }
}

impl ChainWriter for ChainStore {
    fn append_handover(&mut self, handover: &Handover) -> io::Result<()> {
        self.0.fence.raise_for(&handover.committee)?;
        self.0.handovers.append(handover)
    }

    fn append_headers(&mut self, append: Append<'_>) -> io::Result<()> {
        self.0.headers.append(append).map(|()| self.0.bodies.adopt_up_to(append.last.height))
    }

    fn put_body(&mut self, height: Height, body: &Body) -> io::Result<()> {
        assert!(height <= self.0.headers.tip(), "a body comes after its header");
        self.0.bodies.put(height, body)
    }

    fn note_witnesses(&mut self, height: Height, note: WitnessNote) {
        if let Err(error) = self.0.witnesses.put(height, note) {
            tracing::debug!(%error, "cannot note where a body's witnesses end");
        }
    }

    fn stage_body(&mut self, height: Height, body: Arc<Body>) -> io::Result<()> {
        self.0.bodies.stage(height, body)
    }

    fn put_certificate(&mut self, certificate: &Certificate) -> io::Result<()> {
        self.0.headers.put_certificate(certificate)
    }

    fn awaits_keeper(&self) -> bool {
        self.needs_keepers_word()
    }

    fn prunable_beside(&self, kept: &Stock) -> RangeSet<u64> {
        self.due_and_kept(kept)
    }

    fn note_promised(&mut self, promised: &Stock, age: Duration) {
        if let Some(asked_at) = Instant::now().checked_sub(age) {
            self.note_kept(self.due_and_kept(promised), asked_at);
        }
    }

    fn keepers(&self) -> usize {
        self.0.pruning.lock().keepers
    }

    fn needs_two_keepers(&self) -> bool {
        self.applied_retention().is_some_and(|it| it.keeper == Custodian::Peer)
    }

    fn first_due_certificate(&self) -> Option<Height> {
        self.certificates_awaiting_keepers().next().map(|epoch| self.0.epochs.first_header(epoch))
    }

    fn release_certificates(&mut self, below_epoch: u64) {
        self.0.pruning.lock().certified_below = below_epoch;
    }

    fn skip(&mut self, gap: Gap) -> io::Result<()> {
        self.0.skip(gap)
    }

    fn gap_writer(&mut self) -> Box<dyn GapWriter> {
        Box::new(self.clone())
    }

    fn mend_epoch(&mut self, run: &HeaderRun, root: Hash) -> io::Result<()> {
        self.0.headers.sealed.mend(run, root)
    }

    fn mend_handover(&mut self, handover: &Handover) -> io::Result<()> {
        self.0.handovers.write(handover)
    }

    fn anchor(&self) -> io::Result<Option<TrustAnchor>> {
        self.0.anchor.file.read().map_err(io::Error::other)
    }

    fn anchor_name(&self) -> String {
        self.0.anchor.file.path().display().to_string()
    }

    fn advance_anchor(&mut self, anchor: &TrustAnchor) -> io::Result<()> {
        self.0.anchor.advance(anchor).map_err(io::Error::other)
    }

    fn keep_peer_votes(&mut self, votes: Vec<keyturn_chain::Vote>) -> io::Result<()> {
        peer_votes::file(&self.0.data, self.0.network).write(&votes)
    }

    fn peer_votes(&self) -> Vec<keyturn_chain::Vote> {
        peer_votes::read(&self.0.data, self.0.network)
    }

    fn keep_evidence(&mut self, name: &str, bytes: &[u8]) -> io::Result<String> {
        let path = self.0.home.join(name);
        durable::replace(&path, bytes).map(|()| path.display().to_string())
    }

    /// Certificates and bodies are pruned apart, so a commit syncs two files.
    fn sync(&mut self) -> io::Result<()> {
        let tip = self.0.headers.tip();
        self.0.headers.sync()?;
        self.0.bodies.sync()?;
        *self.0.synced_tip.lock() = tip;
        self.0.mark_synced()
    }

    fn syncer(&self) -> keyturn_storage::Syncer {
        let mut chain = self.clone();
        Box::new(move || chain.sync())
    }

    fn draft_snapshot(&mut self, height: Height) -> io::Result<Box<dyn SnapshotDraft>> {
        if self.download().is_some_and(|it| it <= height) {
            self.0.download.lock().discard()?;
        }
        Ok(self
            .0
            .references
            .synced_before(self.0.snapshots.draft(height, self.0.bodies.is_busy())?))
    }

    fn load_snapshot_part(&self, height: Height, index: u32) -> io::Result<Option<Vec<u8>>> {
        self.0.snapshots.load_part(height, index)
    }

    fn key_store(&self) -> Arc<KeyStore> {
        self.0.keys.clone()
    }

    fn download(&self) -> Option<Height> {
        self.0.download.lock().height()
    }

    fn downloaded_part(&self, index: u32) -> io::Result<Option<Vec<u8>>> {
        self.0.download.lock().part(index, &self.0.snapshots)
    }

    fn held_runs(&self) -> keyturn_storage::HeldRuns {
        self.0.snapshots.held_runs()
    }

    fn put_downloaded_part(&mut self, height: Height, index: u32, part: &[u8]) -> io::Result<()> {
        if self.download().is_some_and(|other| other != height) {
            self.0.download.lock().discard()?;
            // Or joins that never end would fill the disk with their keys.
            self.tidy_keys()?;
        }
        self.0.keys.sync_beyond(MAX_UNSYNCED_BYTES)?;
        self.0.download.lock().put((height, index), part, &self.0.snapshots)
    }

    fn finish_download(&mut self, height: Height, parts: u32) -> io::Result<()> {
        self.0.references.sync()?;
        self.0.download.lock().finish((height, parts), &self.0.snapshots)
    }

    fn release_bodies(&self, height: Height) {
        self.0.bodies.evict_up_to(height);
    }

    fn remove_snapshot(&mut self, height: Height) -> io::Result<()> {
        self.0.snapshots.set_aside(height)
    }

    fn increment(&self) -> Option<Height> {
        self.0.increments.heights().pop()
    }

    fn draft_increment(&mut self, height: Height) -> io::Result<Box<dyn SnapshotDraft>> {
        Ok(self
            .0
            .references
            .synced_before(self.0.increments.draft(height, self.0.bodies.is_busy())?))
    }

    fn load_increment_part(&self, height: Height, index: u32) -> io::Result<Option<Vec<u8>>> {
        self.0.increments.load_part(height, index)
    }

    fn remove_increment(&mut self, height: Height) -> io::Result<()> {
        self.0.increments.set_aside(height)
    }

    fn note_body_in_memory(
        &mut self,
        height: Height,
        body: Weak<Body>,
        ids: Arc<Vec<TransferId>>,
        contents: Contents,
    ) {
        self.0.guides.note_body_in_memory(height, body.clone(), contents);
        self.0.index.note_body_in_memory(height, body, ids);
    }
}
