//! Bodies, in one file an epoch and in any order.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use keyturn_chain::{Body, Epochs, Height, Witnesses};
use keyturn_crypto::Hash;
use keyturn_storage::{Stock, without};
use parking_lot::{Mutex, RwLock};
use rangemap::RangeSet;

use super::cached::Cached;
use super::doubted::Doubted;
use super::landing::Landing;
use super::unsigned::{TELLING_BYTES, Unsigned};
use crate::file_set::FileSet;
use crate::frame::{Preamble, is_damage};
use crate::frame_file::{FrameFile, Frames, Place};
use crate::layout::{BODIES, Folder};
use crate::small_files::ValueFile;
use crate::staging::Staging;
use crate::{cache, durable};

/// A smaller body takes less to write at its commit than staging it would, and stays in the cache
/// for peers that catch up.
const MIN_STAGED_BYTES: usize = 1 << 20;
/// About what a body holds of a payment beside its signature.
const PAYMENT_BYTES: usize = 150;

#[derive(Debug)]
pub(crate) struct Bodies {
    epochs: Epochs,
    files: FileSet,
    held: RwLock<RangeSet<u64>>,
    /// Bodies that are on disk, though damage has taken their headers.
    orphans: Mutex<RangeSet<u64>>,
    /// What was held at the last sync.
    synced: Mutex<RangeSet<u64>>,
    unsigned: Unsigned,
    whole: Mutex<WholeEpochs>,
    /// The heights that were found damaged. A start reads only those again.
    suspects: Mutex<ValueFile<BTreeSet<u64>>>,
    doubted: Mutex<Doubted>,
    /// Of the bodies that this process has put.
    written_bytes: AtomicU64,
    cached: Mutex<Cached>,
    staging: Mutex<Option<Staging<Body>>>,
    landing: Landing,
}

impl Bodies {
    /// `former_tip` is a height that the headers are known to have reached.
    pub fn open(
        data: &Path,
        network: Hash,
        epochs: Epochs,
        tip: Height,
        former_tip: Height,
    ) -> io::Result<Self> {
        let files = FileSet::open(Folder::new(data, network, BODIES), Frames::Independent)?;
        files.folder.take_back_readable()?;
        let list = data.join("bodies.cache");
        let mut whole = WholeEpochs::open(&list, network)?;
        let (mut held, mut still_whole) = (RangeSet::new(), RangeSet::new());
        let unsigned = Unsigned::open(data, network)?;
        for epoch in files.folder.numbers()? {
            let heights = epochs.first_header(epoch).0..epochs.start(epoch + 1).0;
            if whole.epochs.contains(&epoch)
                && unsigned.answers_for(&files.folder.path(epoch), &list, heights.clone())
            {
                held.insert(heights);
                still_whole.insert(epoch..epoch + 1);
                continue;
            }
            for height in files.or_set_aside(epoch, files.recover(epoch))? {
                let (mut start, place) = ([0; TELLING_BYTES], files.require(epoch, height)?);
                let is_read = place.read_at(&mut start, 0).is_ok();
                unsigned.set(height..height + 1, is_read && Body::is_pruned_encoding(&start));
                held.insert(height..height + 1);
            }
        }
        let suspects = ValueFile::<BTreeSet<u64>>::new(
            data.join("suspects.cache"),
            Preamble::new(*b"susp", network),
        );
        for height in suspects.read().ok().flatten().into_iter().flatten() {
            let read = || files.require(epochs.of(Height(height)), height)?.bytes();
            if held.contains(&height) && read().is_err_and(|error| is_damage(&error)) {
                held.remove(height..height + 1);
            }
        }
        whole.set(still_whole)?;
        // A crash may have kept a body and lost its header.
        held.remove(former_tip.max(tip).next().0..u64::MAX);
        let mut orphans = held.clone();
        orphans.remove(0..tip.next().0);
        held.remove(tip.next().0..u64::MAX);
        let (synced, whole) = (Mutex::new(held.clone()), Mutex::new(whole));
        let (doubted, written_bytes, cached, staging, landing) = Default::default();
        Ok(Self {
            epochs,
            files,
            held: RwLock::new(held),
            orphans: orphans.into(),
            synced,
            unsigned,
            whole,
            suspects: suspects.into(),
            doubted,
            written_bytes,
            cached,
            staging,
            landing,
        })
    }

    /// Takes what it lacks from each file that was set aside for a failed read, and whose name a new
    /// file has taken since. Peers may have given only some of those bodies, or none of their signatures.
    pub fn take_back(&self, is_own: impl Fn(Height, &Body) -> bool) -> io::Result<()> {
        let folder = &self.files.folder;
        for epoch in folder.damaged_numbers()? {
            let aside = durable::unread_name(&folder.path(epoch));
            let opened = FrameFile::open_with(&aside, folder.preamble, false, Frames::Independent);
            let Ok(file) = opened else { continue };
            for height in self.stock().signed.gaps(&self.heights_of(epoch)).flatten() {
                let body = file.place(height).and_then(|place| place.value().ok());
                if let Some(body) = body.filter(|it| is_own(Height(height), it)) {
                    self.put(Height(height), &body)?;
                }
            }
        }
        Ok(())
    }

    /// Holds again each body that was found damaged and now reads whole, if a try is due at `now`.
    pub fn read_again(
        &self,
        now: Instant,
        is_own: impl Fn(Height, &Body) -> bool,
    ) -> io::Result<()> {
        let due = self.doubted.lock().due(now);
        if due.is_empty() {
            return Ok(());
        }
        for height in without(due, self.held().iter()).into_iter().flatten().map(Height) {
            let read = self.files.require(self.epochs.of(height), height.0);
            if read.and_then(|place| place.value()).is_ok_and(|body| is_own(height, &body)) {
                tracing::info!(%height, "a body that was found damaged reads whole again");
                self.held.write().insert(height.0..height.next().0);
            }
        }
        self.take_back(is_own)?;
        let (held, doubted) = (self.held(), &mut self.doubted.lock().heights);
        *doubted = without(doubted.clone(), held.iter());
        Ok(())
    }

    /// Holds again the orphans whose headers are back.
    pub fn adopt_up_to(&self, tip: Height) {
        let (mut orphans, below) = (self.orphans.lock(), 0..tip.next().0);
        for run in orphans.overlapping(&below) {
            self.held.write().insert(run.start..run.end.min(below.end));
        }
        orphans.remove(below);
    }

    /// The file that the body of `height` belongs in.
    pub fn path(&self, height: Height) -> PathBuf {
        self.files.folder.path(self.epochs.of(height))
    }

    pub fn held(&self) -> RangeSet<u64> {
        self.held.read().clone()
    }

    pub fn stock(&self) -> Stock {
        let bodies = self.held();
        Stock { signed: without(bodies.clone(), self.unsigned.heights().iter()), bodies }
    }

    pub fn highest_run(&self) -> Range<Height> {
        let run = self.held.read().last().cloned().unwrap_or(1..1);
        Height(run.start)..Height(run.end)
    }

    /// The first height from `first` on whose body is not held.
    pub fn end_of_run(&self, first: Height) -> Height {
        self.held.read().get(&first.0).map_or(first, |run| Height(run.end))
    }

    pub fn holds(&self, height: Height) -> bool {
        self.held.read().contains(&height.0)
    }

    /// As [`Self::holds`], once the body is in its file.
    fn can_read(&self, height: Height) -> io::Result<bool> {
        let is_held = self.holds(height);
        if self.landing.is_of(height) {
            self.land()?;
        }
        Ok(is_held)
    }

    pub fn bytes(&self, height: Height) -> io::Result<Option<Vec<u8>>> {
        if !self.can_read(height)? {
            return Ok(None);
        }
        let was_unsigned = self.unsigned.contains(height.0);
        match self.files.require(self.epochs.of(height), height.0).and_then(|place| place.bytes()) {
            Ok(bytes) if Body::is_pruned_encoding(&bytes) && !was_unsigned => {
                self.unsigned.set(height.0..height.next().0, true);
                Ok(Some(bytes))
            }
            // It was pruned meanwhile.
            Err(_) if !self.holds(height) => Ok(None),
            Err(error) if is_damage(&error) => self.forget_damaged(height).and(Err(error)),
            read => read.map(Some),
        }
    }

    /// Where a held body is, for reads of its parts.
    pub fn place(&self, height: Height) -> io::Result<Option<Place>> {
        if !self.can_read(height)? {
            return Ok(None);
        }
        self.files.place(self.epochs.of(height), height.0)
    }

    /// Some of [`Self::bytes`], unchecked.
    pub fn part(&self, height: Height, range: Range<usize>) -> io::Result<Option<Vec<u8>>> {
        if !self.can_read(height)? {
            return Ok(None);
        }
        let read = self.files.require(self.epochs.of(height), height.0).and_then(|place| {
            let end = range.end.min(place.payload_bytes() as usize);
            let mut part = vec![0; end.saturating_sub(range.start)];
            place.read_at(&mut part, range.start as u64).map(|()| Some(part))
        });
        // A whole read tells pruning from damage, and has that mended.
        read.or_else(|error| self.bytes(height)?.map_or(Ok(None), |_| Err(error)))
    }

    /// Finds damage as [`Self::bytes`] does, and gives the body's length, or 0. An epoch's first body is
    /// not read from a file that is only still open.
    pub fn read_back(&self, height: Height) -> io::Result<usize> {
        let epoch = self.epochs.of(height);
        if height == self.epochs.first_header(epoch) {
            self.files.reopen(epoch)?;
        }
        // A large body would take fresh pages of the system's cache, and be copied out of those.
        let place = self.place(height).ok().flatten();
        if let Some(place) = place.filter(|it| it.payload_bytes() >= MIN_STAGED_BYTES as u64) {
            let mut start = [0; TELLING_BYTES];
            let is_as_noted = place.read_at(&mut start, 0).is_ok()
                && Body::is_pruned_encoding(&start) == self.unsigned.contains(height.0);
            if is_as_noted && place.is_intact_on_disk() {
                return Ok(place.payload_bytes() as usize);
            }
            place.evict_up_to_here();
        }
        Ok(self.bytes(height)?.map_or(0, |bytes| bytes.len()))
    }

    /// Stops holding a damaged body, and any others that its file has lost, so that sync fetches
    /// them again.
    fn forget_damaged(&self, height: Height) -> io::Result<()> {
        let (epoch, path) = (self.epochs.of(height), self.path(height));
        tracing::warn!(path = %path.display(), %height, "a body is damaged, so peers are asked");
        crate::frame::count_damage();
        self.note_suspect(height);
        self.files.reopen_if_cut(epoch)?;
        self.files.or_set_aside(epoch, self.files.keys(epoch))?;
        let mut synced = self.synced.lock();
        for other in self.epochs.first_header(epoch).0..=self.epochs.last(epoch).0 {
            // The lock keeps out a body that is added between the look and the removal.
            let mut held = self.held.write();
            let is_landing = self.landing.is_of(Height(other));
            if other == height.0 || (!is_landing && self.files.place(epoch, other)?.is_none()) {
                if held.contains(&other) {
                    self.doubted.lock().add(other);
                }
                held.remove(other..other + 1);
                synced.remove(other..other + 1);
            }
        }
        Ok(())
    }

    fn note_suspect(&self, height: Height) {
        let file = self.suspects.lock();
        let mut heights = file.read().ok().flatten().unwrap_or_default();
        if heights.insert(height.0)
            && let Err(error) = file.write(&heights)
        {
            tracing::warn!(%error, "cannot note a damaged body for the next start");
        }
    }

    /// Starts to write a large body that may soon be [put](Self::put), in place of any earlier one.
    pub fn stage(&self, height: Height, body: Arc<Body>) -> io::Result<()> {
        let mut staging = self.staging.lock();
        let is_small =
            body.transfers.len() * PAYMENT_BYTES + body.signature_bytes() + body.enclosures.bytes()
                < MIN_STAGED_BYTES;
        if is_small
            || self.holds(height)
            || staging.as_ref().is_some_and(|it| is_of(it, height, &body))
        {
            return Ok(());
        }
        self.land()?;
        if let Some(earlier) = staging.take() {
            self.files.end_staging(self.epochs.of(Height(earlier.key)), earlier, false)?;
        }
        *staging = Some(self.files.stage(self.epochs.of(height))?.begin(height.0, body)?);
        Ok(())
    }

    /// Waits until the body that was last put is in its file.
    fn land(&self) -> io::Result<()> {
        self.landing.finish(|staging| {
            let (height, body) = (Height(staging.key), staging.value.clone());
            if !self.files.end_staging(self.epochs.of(height), staging, true)? {
                self.files.append(self.epochs.of(height), height.0, &*body)?;
            }
            self.evict_older(height)
        })
    }

    /// It does not wait for a staged body. Whatever needs that in its file does.
    pub fn put(&self, height: Height, body: &Body) -> io::Result<()> {
        let is_unsigned = matches!(body.witnesses, Witnesses::Pruned(_));
        if !self.holds(height) || (!is_unsigned && self.unsigned.contains(height.0)) {
            if is_unsigned != self.unsigned.contains(height.0) {
                // The upkeep lists the epoch again after the next sync, once it has saved the change.
                self.synced.lock().remove(height.0..height.next().0);
                self.unlist(&only(self.epochs.of(height)))?;
            }
            self.land()?;
            let epoch = self.epochs.of(height);
            let staging = self.staging.lock().take_if(|it| self.epochs.of(Height(it.key)) == epoch);
            match staging {
                Some(staging) if is_of(&staging, height, body) => self.landing.begin(staging),
                other => {
                    other.map(|it| self.files.end_staging(epoch, it, false)).transpose()?;
                    self.files.append(epoch, height.0, body)?;
                    self.evict_older(height)?;
                }
            }
            self.unsigned.set(height.0..height.next().0, is_unsigned);
            self.held.write().insert(height.0..height.next().0);
        }
        Ok(())
    }

    fn evict_older(&self, newest: Height) -> io::Result<()> {
        let place = |height: Height| self.files.place(self.epochs.of(height), height.0);
        let mut cached = self.cached.lock();
        let bytes = place(newest)?.map_or(0, |place| place.payload_bytes());
        self.written_bytes.fetch_add(bytes, Relaxed);
        cached.push(newest, bytes);
        while let Some(height) = cached.pop_excess() {
            place(height)?.inspect(Place::evict_up_to_here);
        }
        Ok(())
    }

    /// Has the system free its copies of the bodies up to `height`. Those of all but the last few
    /// epochs have left its cache long ago.
    pub fn evict_up_to(&self, height: Height) {
        const EARLIER_EPOCHS: u64 = 4;
        let epoch = self.epochs.of(height);
        for earlier in epoch.saturating_sub(EARLIER_EPOCHS)..epoch {
            cache::evict_file(&self.files.folder.path(earlier));
        }
        self.files.place(epoch, height.0).ok().flatten().inspect(Place::evict_up_to_here);
    }

    pub fn written_bytes(&self) -> u64 {
        self.written_bytes.load(Relaxed)
    }

    /// Whether the newest bodies are so large that the node has no time to spare.
    pub fn is_busy(&self) -> bool {
        self.cached.lock().is_busy()
    }

    pub fn sync(&self) -> io::Result<()> {
        self.land()?;
        self.files.sync()?;
        self.unsigned.mark_synced();
        let mut synced = self.synced.lock();
        *synced = self.held();
        Ok(())
    }

    /// The epochs that had every body on disk at the last [`Self::note_whole_epochs`].
    pub fn whole_epochs(&self) -> RangeSet<u64> {
        self.whole.lock().epochs.clone()
    }

    /// Starts a file that is to take the place of a whole epoch's.
    pub fn draft(&self, epoch: u64) -> io::Result<FrameFile> {
        FrameFile::open(&self.draft_path(epoch), self.files.folder.preamble, true)
    }

    /// The draft must be synced, and have every body of its epoch without its signatures.
    /// `take_release` has the last word, and this says what it was.
    pub fn publish_draft(
        &self,
        epoch: u64,
        take_release: impl Fn(u64) -> bool,
    ) -> io::Result<bool> {
        self.unlist(&only(epoch))?;
        let is_released = take_release(epoch);
        if is_released {
            self.unsigned.set(self.heights_of(epoch), true);
            let (draft, path) = (self.draft_path(epoch), self.files.folder.path(epoch));
            self.files.replace(epoch, || durable::publish(&draft, &path))?;
        }
        self.note_whole_epochs().map(|()| is_released)
    }

    pub fn discard_draft(&self, epoch: u64) {
        durable::discard(&self.draft_path(epoch));
    }

    fn draft_path(&self, epoch: u64) -> PathBuf {
        self.files.folder.path(epoch).with_extension(durable::DRAFT)
    }

    fn heights_of(&self, epoch: u64) -> Range<u64> {
        self.epochs.first_header(epoch).0..self.epochs.start(epoch + 1).0
    }

    /// A deletion may be slow, so `take_release` is asked just before each.
    pub fn remove(
        &self,
        epochs: &RangeSet<u64>,
        take_release: impl Fn(u64) -> bool,
    ) -> io::Result<()> {
        if epochs.is_empty() {
            return Ok(());
        }
        self.unlist(epochs)?;
        for epoch in epochs.iter().cloned().flatten().filter(|&epoch| take_release(epoch)) {
            let mut synced = self.synced.lock();
            self.held.write().remove(self.heights_of(epoch));
            synced.remove(self.heights_of(epoch));
            drop(synced);
            self.doubted.lock().heights.remove(self.heights_of(epoch));
            self.files.remove(epoch)?;
            self.unsigned.set(self.heights_of(epoch), false);
        }
        self.note_whole_epochs()
    }

    /// Has a start look into the files of `epochs`, since what the caches say of them is about to change.
    fn unlist(&self, epochs: &RangeSet<u64>) -> io::Result<()> {
        let mut whole = self.whole.lock();
        let others = without(whole.epochs.clone(), epochs.iter());
        whole.set(others)
    }

    pub fn note_whole_epochs(&self) -> io::Result<()> {
        let mut whole = self.whole.lock();
        let synced = self.synced.lock().clone();
        // Epoch 0 is whole without a body for genesis.
        let first = |height: u64| if height == 1 { 0 } else { height.div_ceil(self.epochs.0) };
        let ranges = synced.iter().map(|run| first(run.start)..run.end / self.epochs.0);
        self.unsigned.save()?;
        whole.set(ranges.filter(|epochs| !epochs.is_empty()).collect())
    }
}

pub(super) fn only(epoch: u64) -> RangeSet<u64> {
    RangeSet::from_iter(std::iter::once(epoch..epoch + 1))
}

/// The staging shares its body, so a body at the same address has the same content.
fn is_of(staging: &Staging<Body>, height: Height, body: &Body) -> bool {
    staging.key == height.0 && std::ptr::eq(&*staging.value, body)
}

/// The epochs whose files durably hold every body, so that a start need not look into them.
#[derive(Debug)]
struct WholeEpochs {
    file: ValueFile<Vec<Range<u64>>>,
    epochs: RangeSet<u64>,
}

impl WholeEpochs {
    fn open(path: &Path, network: Hash) -> io::Result<Self> {
        let file = ValueFile::new(path.to_owned(), Preamble::new(*b"whol", network));
        let ranges: Vec<_> = file.read_or_default()?;
        Ok(Self { file, epochs: ranges.into_iter().collect() })
    }

    fn set(&mut self, epochs: RangeSet<u64>) -> io::Result<()> {
        if epochs != self.epochs {
            self.file.write(&epochs.iter().cloned().collect())?;
            self.epochs = epochs;
        }
        Ok(())
    }
}
