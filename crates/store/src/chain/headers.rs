//! Headers and certificates.
//!
//! The open epoch's headers are kept beside their certificates, in the epoch's certificate file.
//! When the epoch ends they move to [`Sealed`], and that file may be pruned.
//!
//! A crash or damage may take a seal and leave the files of later epochs. Those stay, since they may
//! be the only copies of their certificates, and are used again when the chain gets back to them.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::BorshDeserialize;
use keyturn_chain::{Ballot, Certificate, EpochCursor, Epochs, Header, Height, StoredHeader};
use keyturn_crypto::Hash;
use keyturn_storage::{Append, EpochStart, damaged, within, without};
use parking_lot::{Mutex, RwLock};
use rangemap::RangeSet;

use super::handovers::Handovers;
use super::sealed::Sealed;
use super::uncertified::Uncertified;
use crate::file_set::FileSet;
use crate::frame::{self, is_damage};
use crate::frame_file::Frames;
use crate::layout::{CERTIFICATES, Folder};

/// In a certificate file, a height is the key of its certificate, and with this bit the key of the
/// headers that were appended up to it.
pub(super) const HEADERS_BIT: u64 = 1 << 63;

/// This many sealed epochs are kept with their headers hashed.
const MAX_EXPANDED_EPOCHS: usize = 4;

/// An epoch's whole headers so far.
#[derive(Debug, Default)]
struct Expanded {
    epoch: u64,
    headers: Vec<Header>,
    /// The position after the last header, if there is one.
    cursor: Option<EpochCursor>,
}

impl Expanded {
    fn new(epoch: u64) -> Self {
        Self { epoch, ..Self::default() }
    }

    fn header(&self, height: Height) -> Option<Header> {
        let index = height.0.checked_sub(self.headers.first()?.height.0)?;
        self.headers.get(usize::try_from(index).ok()?).cloned()
    }

    fn hashes(&self, network: Hash) -> Vec<Hash> {
        let genesis = (self.epoch == 0).then_some(network);
        let all_but_last = self.headers.iter().skip(1).map(|header| header.parent);
        let last = self.cursor.as_ref().map(EpochCursor::parent);
        genesis.into_iter().chain(all_but_last).chain(last).collect()
    }

    fn stored(&self) -> Vec<StoredHeader> {
        self.headers.iter().map(Header::stored).collect()
    }
}

#[derive(Debug)]
pub(super) struct Headers {
    network: Hash,
    epochs: Epochs,
    handovers: Arc<Handovers>,
    pub sealed: Sealed,
    certificates: FileSet,
    /// Heights whose own certificates were found damaged, and so count as missing.
    damaged_certificates: Mutex<BTreeSet<Height>>,
    /// Those that were put for earlier headers since the last sync.
    unsynced_certificates: Mutex<RangeSet<u64>>,
    /// The oldest epoch that may have a certificate file.
    oldest_certified: AtomicU64,
    uncertified: Mutex<Uncertified>,
    /// The tip at the last sync.
    synced: AtomicU64,
    open: RwLock<Expanded>,
    /// The most recently used is last.
    expanded: Mutex<VecDeque<Arc<Expanded>>>,
}

impl Headers {
    pub fn open(
        data: &Path,
        network: Hash,
        epochs: Epochs,
        handovers: Arc<Handovers>,
        sealed: Sealed,
    ) -> io::Result<Self> {
        let certificates =
            FileSet::open(Folder::new(data, network, CERTIFICATES), Frames::Independent)?;
        certificates.folder.take_back_readable()?;
        let (epoch, files) = (sealed.end(), certificates.folder.numbers()?);
        let headers = Self {
            network,
            epochs,
            handovers,
            sealed,
            certificates,
            damaged_certificates: Mutex::default(),
            unsynced_certificates: Mutex::default(),
            oldest_certified: files.first().map_or(epoch, |&first| first.min(epoch)).into(),
            uncertified: Mutex::new(Uncertified::new(epochs)),
            synced: 0.into(),
            open: RwLock::new(Expanded::new(epoch)),
            expanded: Mutex::default(),
        };
        headers.recover_open_epoch(epoch)?;
        headers.uncertified.lock().doubt(1..headers.tip().0);
        Ok(headers)
    }

    /// Takes the longest run of headers from the epoch's start whose last has its certificate.
    fn recover_open_epoch(&self, epoch: u64) -> io::Result<()> {
        let first = self.epochs.first_header(epoch);
        let (mut stored, mut ends) = (Vec::new(), Vec::new());
        for key in self.certificates.recover(epoch)?.into_iter().filter(|&key| key > HEADERS_BIT) {
            let frame = self.intact::<(EpochStart, Vec<StoredHeader>)>(epoch, key)?;
            let Some((start, headers)) = frame else { continue };
            // Headers that were fetched a second time may overlap those of the first.
            let last = Height(key - HEADERS_BIT);
            let lacking = last.next().since(first + stored.len() as u64) as usize;
            if let Some(known) = headers.len().checked_sub(lacking) {
                stored.extend_from_slice(&headers[known..]);
                ends.push((start, last));
            }
        }
        for (start, last) in ends.into_iter().rev() {
            let Some(own) = self.intact::<Certificate>(epoch, last.0)? else { continue };
            let mut open = self.open.write();
            self.extend(&mut open, start, &stored[..last.next().since(first) as usize]);
            // Headers take their committees from the handovers, and come out wrong without one.
            if open.headers.last().map(|it| Ballot::Commit(it.hash())) != Some(own.statement.ballot)
            {
                let cause = format!("a handover that header {last} rests on is damaged or gone");
                return Err(frame::damaged(&self.handovers.path(), cause));
            }
            break;
        }
        Ok(())
    }

    fn intact<T: BorshDeserialize>(&self, epoch: u64, key: u64) -> io::Result<Option<T>> {
        match self.certificates.get(epoch, key) {
            Err(error) if is_damage(&error) => Ok(None),
            read => read,
        }
    }

    /// The epochs that have a certificate file, rising.
    pub fn certified_epochs(&self) -> io::Result<Vec<u64>> {
        self.certificates.folder.numbers()
    }

    /// The file that lacks the next header, if the chain once reached `height`.
    pub fn file_that_lacks(&self, height: Height) -> PathBuf {
        let epoch = self.sealed.end();
        if height >= self.epochs.last(epoch) {
            self.sealed.path(epoch)
        } else {
            self.certificates.folder.path(epoch)
        }
    }

    fn extend(&self, expanded: &mut Expanded, start: EpochStart, stored: &[StoredHeader]) {
        let Expanded { epoch, headers, cursor } = expanded;
        let begin = || EpochCursor::new(self.epochs, *epoch, start.parent, start.earlier_epochs);
        let cursor = cursor.get_or_insert_with(begin);
        let committee = self.handovers.committee_hash(cursor.next_height());
        for stored in stored {
            let height = cursor.next_height();
            let header =
                cursor.expand(stored, committee, self.handovers.committee_hash(height + 1));
            cursor.push(header.hash());
            headers.push(header);
        }
    }

    pub fn tip(&self) -> Height {
        let open = self.open.read();
        self.epochs.first_header(open.epoch).back(1) + open.headers.len() as u64
    }

    pub fn certificates_from(&self) -> Height {
        self.epochs.first_header(self.oldest_certified.load(Ordering::Relaxed))
    }

    pub fn earliest_certificate(&self) -> Height {
        self.certificates_from().max(self.uncertified.lock().gapless_from())
    }

    /// Looks into the file of one epoch, the newest first, and says whether there was any to look
    /// into. One that cannot be read counts as empty.
    pub fn survey_certificates(&self) -> bool {
        let lowest = self.first().max(self.certificates_from());
        let next = self.uncertified.lock().next_to_survey(lowest);
        next.map(|heights| self.survey(heights)).is_some()
    }

    /// The `heights` are of one epoch.
    fn survey(&self, heights: Range<u64>) {
        let held = || self.certificates.keys(self.epochs.of(Height(heights.start)));
        // This opens the file, which is slow. The lock then keeps out a certificate that is just put.
        drop(held());
        let mut uncertified = self.uncertified.lock();
        uncertified.note_survey(heights.clone(), &held().unwrap_or_default());
    }

    pub fn missing_certificates(&self) -> RangeSet<u64> {
        let (first, oldest, tip) = (self.first(), self.certificates_from(), self.tip());
        let mut missing = self.uncertified.lock().missing(first, oldest);
        missing.extend(self.damaged_certificates.lock().iter().map(|at| at.0..at.next().0));
        within(&missing, first.0..tip.next().0)
    }

    /// The heights whose own certificates are known to be durable.
    pub fn held_certificates(&self) -> RangeSet<u64> {
        let first = self.first().max(self.certificates_from());
        let held = self.uncertified.lock().held(first.0..self.synced.load(Ordering::Relaxed) + 1);
        let unsynced = self.unsynced_certificates.lock().clone();
        without(held, self.missing_certificates().iter().chain(unsynced.iter()))
    }

    /// The height from which on every header is held.
    pub fn first(&self) -> Height {
        self.epochs.first_header(self.sealed.first())
    }

    /// Holds no header, and takes the first of `epoch` for the next.
    pub fn skip_to(&self, epoch: u64) {
        let mut open = self.open.write();
        *open = Expanded::new(epoch);
        self.sealed.skip_to(epoch);
        self.uncertified.lock().doubt(1..self.epochs.start(epoch).0);
    }

    /// Looks at the open epoch, unless `epoch` is sealed. One that is not held is seen as empty.
    fn unless_sealed<T>(&self, epoch: u64, look: impl FnOnce(&Expanded) -> T) -> Option<T> {
        let open = self.open.read();
        let (empty, is_sealed) =
            (Expanded::new(epoch), (self.sealed.first()..open.epoch).contains(&epoch));
        (!is_sealed).then(|| look(if epoch == open.epoch { &open } else { &empty }))
    }

    fn with_expanded<T>(&self, epoch: u64, look: impl Fn(&Expanded) -> T) -> io::Result<T> {
        if let Some(seen) = self.unless_sealed(epoch, &look) {
            return Ok(seen);
        }
        let cached = self.expanded.lock().iter().find(|cached| cached.epoch == epoch).cloned();
        let expanded = cached.map_or_else(|| self.expand_sealed(epoch), Ok)?;
        self.remember(Arc::clone(&expanded));
        Ok(look(&expanded))
    }

    fn expand_sealed(&self, epoch: u64) -> io::Result<Arc<Expanded>> {
        let (start, root) = self.sealed.start_and_root(epoch)?;
        let mut expanded = Expanded::new(epoch);
        self.extend(&mut expanded, start, &self.sealed.headers(epoch)?);
        if expanded.cursor.as_ref().map(EpochCursor::root) != Some(root) {
            return Err(damaged(format!("the headers of epoch {epoch} do not give its root")));
        }
        Ok(Arc::new(expanded))
    }

    fn remember(&self, expanded: Arc<Expanded>) {
        let mut cache = self.expanded.lock();
        cache.retain(|cached| cached.epoch != expanded.epoch);
        if cache.len() == MAX_EXPANDED_EPOCHS {
            cache.pop_front();
        }
        cache.push_back(expanded);
    }

    pub fn header(&self, height: Height) -> io::Result<Option<Header>> {
        self.with_expanded(self.epochs.of(height), |expanded| expanded.header(height))
    }

    pub fn hashes(&self, epoch: u64) -> io::Result<Vec<Hash>> {
        self.with_expanded(epoch, |expanded| expanded.hashes(self.network))
    }

    pub fn start(&self, epoch: u64) -> io::Result<Option<EpochStart>> {
        let start = |first: &Header| EpochStart {
            parent: first.parent,
            earlier_epochs: first.earlier_epochs,
        };
        match self.unless_sealed(epoch, |open| open.headers.first().map(start)) {
            Some(start) => Ok(start),
            None => Ok(Some(self.sealed.start_and_root(epoch)?.0)),
        }
    }

    pub fn stored(&self, heights: RangeInclusive<Height>) -> io::Result<Vec<StoredHeader>> {
        let epoch = self.epochs.of(*heights.start());
        let open = self.unless_sealed(epoch, Expanded::stored);
        let mut stored = open.map_or_else(|| self.sealed.headers(epoch), Ok)?;
        let first = self.epochs.first_header(epoch);
        let (skip, end) = (heights.start().since(first), heights.end().next().since(first));
        if skip > end || end > stored.len() as u64 {
            return Err(damaged("headers are missing"));
        }
        stored.truncate(end as usize);
        stored.drain(..skip as usize);
        Ok(stored)
    }

    pub fn certificate(&self, height: Height) -> io::Result<Option<Certificate>> {
        let epoch = self.epochs.of(height);
        if !(self.first()..=self.tip()).contains(&height) {
            return Ok(None);
        }
        if self.epochs.is_last(height) {
            return self.sealed.seal(epoch).map(Some);
        }
        match self.certificates.get(epoch, height.0) {
            // The epoch's seal still proves the block, and an archive fetches another copy.
            Err(error) if is_damage(&error) => {
                if self.damaged_certificates.lock().insert(height) {
                    tracing::warn!(%error, "a block's own certificate is damaged");
                    crate::frame::count_damage();
                }
                Ok(None)
            }
            // When a file is opened anew, a damaged head hides the later frames too. So all of its epoch is
            // surveyed, and at once, since an audit that is refused looks for the gap in the status.
            Ok(None)
                if height >= self.certificates_from()
                    && !self.uncertified.lock().is_missing(height) =>
            {
                if self.uncertified.lock().counts_as_held(height) {
                    let path = self.certificates.folder.path(epoch);
                    tracing::warn!(path = %path.display(), %height, "a certificate is damaged or gone");
                }
                let heights =
                    self.epochs.first_header(epoch).0..self.epochs.last(epoch).min(self.tip()).0;
                if !heights.is_empty() {
                    self.survey(heights);
                }
                Ok(None)
            }
            read => read,
        }
    }

    pub fn put_certificate(&self, certificate: &Certificate) -> io::Result<()> {
        let height = certificate.statement.height;
        assert!(height <= self.tip(), "a certificate comes after its header");
        let epoch = self.epochs.of(height);
        self.unsynced_certificates.lock().insert(height.0..height.next().0);
        // The file of the open epoch has the only copy of its headers.
        if epoch < self.sealed.end()
            && let Err(error) = self.certificates.place(epoch, height.0)
        {
            self.certificates.or_set_aside(epoch, Err(error))?;
            self.uncertified
                .lock()
                .doubt(self.epochs.first_header(epoch).0..self.epochs.last(epoch).0);
        }
        if self.damaged_certificates.lock().remove(&height) {
            self.certificates.reopen_if_cut(epoch)?;
        } else if self.epochs.is_last(height) || self.certificates.place(epoch, height.0)?.is_some()
        {
            return Ok(());
        }
        self.certificates.append(epoch, height.0, certificate)?;
        self.oldest_certified.fetch_min(epoch, Ordering::Relaxed);
        self.uncertified.lock().note_held(height);
        Ok(())
    }

    pub fn append(&self, append: Append<'_>) -> io::Result<()> {
        let Append { start, headers, last, certificate, epoch_root } = append;
        assert_eq!(self.tip() + headers.len() as u64, last.height, "headers have no gap");
        assert_eq!(epoch_root.is_some(), self.epochs.is_last(last.height));
        if headers.len() > 1 {
            self.uncertified.lock().doubt(self.tip().next().0..last.height.0);
        }
        let epoch = self.epochs.of(last.height);
        let Some(root) = epoch_root else {
            // In this order, headers never survive a crash without their certificate.
            self.certificates.append(epoch, last.height.0, certificate)?;
            self.certificates.append(epoch, HEADERS_BIT | last.height.0, &(start, headers))?;
            let mut open = self.open.write();
            self.extend(&mut open, start, headers);
            assert_eq!(open.headers.last(), Some(last), "headers continue the stored ones");
            return Ok(());
        };
        let mut all = self.open.read().stored();
        all.extend(headers);
        self.sealed.append(start, &all, certificate, root)?;
        let mut ended = std::mem::replace(&mut *self.open.write(), Expanded::new(epoch + 1));
        // An epoch that came whole, by sync, is hashed only if someone asks for it.
        if !ended.headers.is_empty() {
            self.extend(&mut ended, start, headers);
            self.remember(Arc::new(ended));
        }
        Ok(())
    }

    pub fn sync(&self) -> io::Result<()> {
        self.sealed.sync()?;
        self.certificates.sync()?;
        self.unsynced_certificates.lock().clear();
        self.synced.store(self.tip().0, Ordering::Relaxed);
        Ok(())
    }

    /// The epochs before the previous one that may have certificate files.
    pub fn old_certified_epochs(&self) -> Range<u64> {
        // Until its seal is durable, an epoch's file holds the only copy of its headers.
        let tip = Height(self.synced.load(Ordering::Relaxed));
        self.oldest_certified.load(Ordering::Relaxed)..self.epochs.of(tip).saturating_sub(1)
    }

    /// Removes the files of those that are `below` an epoch.
    pub fn prune_certificates(&self, below: u64) -> io::Result<()> {
        let keep_from = self.old_certified_epochs().end.min(below);
        if self.oldest_certified.fetch_max(keep_from, Ordering::Relaxed) < keep_from {
            self.uncertified.lock().doubt(1..self.epochs.start(keep_from).0);
            let files = self.certificates.folder.numbers()?;
            for epoch in files.into_iter().take_while(|&epoch| epoch < keep_from) {
                self.certificates.remove(epoch)?;
            }
        }
        Ok(())
    }
}
