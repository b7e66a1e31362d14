//! The work that is kept off the commit path: pruning and indexing.
//!
//! A retention only says what is due to go. It goes once it is [released](ChainStore::release), by
//! whoever has just seen it safe elsewhere. A release is of one epoch, is used up with it, and soon ends.

use std::io;
use std::ops::Range;
use std::time::Instant;

use keyturn_chain::Height;
use keyturn_storage::{
    ChainWriter, KeyDisk, Missing, NamedFiles, Proofs, ReferenceLog, Stock, log_size_of, within,
    without,
};
use rangemap::RangeSet;

use super::bodies::only;
use super::releases::Releases;
use super::{ChainStore, Custodian, Parts, Retention};
use crate::durable::MAX_UNSYNCED_BYTES;

/// Epochs whose bodies are to go, and others whose bodies are to lose their signatures.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Prunable {
    pub bodies: RangeSet<u64>,
    pub signatures: RangeSet<u64>,
}

impl Prunable {
    pub fn epochs(&self) -> RangeSet<u64> {
        &self.bodies | &self.signatures
    }
}

#[derive(Debug, Default)]
pub(super) struct Pruning {
    /// The one that was last adopted or applied.
    retention: Option<Retention>,
    /// What is due and has yet to be released.
    waiting: Prunable,
    released: Releases,
    /// How many keepers the operator has named.
    pub keepers: usize,
    /// Whether the operator lets the archive be the only place that the node knows of.
    archive_is_enough: bool,
    /// What a keeper has promised a node that has an archive too.
    promised: Releases,
    /// The epoch below which no keeper needs a certificate from this node.
    pub certified_below: u64,
    /// Peers are asked for these, though the retention does not keep them.
    pub wanted_for_archive: Missing,
}

impl Pruning {
    /// Whose release an epoch waits for.
    fn custodian(&self) -> Option<Custodian> {
        let least = if self.keepers > 0 { Custodian::Peer } else { Custodian::Nobody };
        self.retention.map(|it| it.keeper.max(least))
    }

    /// Whether an epoch takes a keeper's promise first, and then a reading from the archive.
    fn needs_both(&self) -> bool {
        self.custodian() == Some(Custodian::Archive)
            && (self.keepers > 0 || !self.archive_is_enough)
    }
}

impl ChainStore {
    /// What the retention no longer keeps, and waits only to be released.
    pub fn due(&self) -> Prunable {
        let pruning = self.0.pruning.lock();
        let (Prunable { bodies, signatures }, promised) =
            (&pruning.waiting, pruning.promised.all());
        match pruning.needs_both() {
            true => Prunable { bodies: bodies & &promised, signatures: signatures & &promised },
            false => pruning.waiting.clone(),
        }
    }

    /// Says how many keepers the operator has named. It comes before the first [`Self::maintain`].
    pub fn set_keepers(&self, count: usize) {
        let pruning = &mut *self.0.pruning.lock();
        (pruning.keepers, pruning.certified_below) = (count, 0);
    }

    /// Lets a node with no keeper prune what only its archive has.
    pub fn rely_on_archive(&self) {
        self.0.pruning.lock().archive_is_enough = true;
    }

    /// Takes note that enough keepers had `epochs` at `seen_at`.
    pub(super) fn note_kept(&self, epochs: RangeSet<u64>, seen_at: Instant) {
        let custodian = self.0.pruning.lock().custodian();
        match custodian {
            Some(Custodian::Peer) => self.release(&epochs, seen_at),
            _ => self.0.pruning.lock().promised.add(epochs, seen_at),
        }
    }

    /// Has peers asked for what the node's archive lacks.
    pub fn note_wanted_for_archive(&self, wanted: Missing) {
        self.0.pruning.lock().wanted_for_archive = wanted;
    }

    /// Lets the upkeep prune what is [due](Self::due) of `epochs`, which were safe elsewhere at `seen_at`.
    /// What it cannot prune soon after that is due again.
    pub fn release(&self, epochs: &RangeSet<u64>, seen_at: Instant) {
        let Pruning { waiting, released, .. } = &mut *self.0.pruning.lock();
        released.add(&waiting.epochs() & epochs, seen_at);
        for waiting in [&mut waiting.bodies, &mut waiting.signatures] {
            *waiting = without(waiting.clone(), epochs.iter());
        }
    }

    /// Takes back each release of `epochs` that is not used up, since their other copy is in doubt.
    pub fn withdraw_releases(&self, epochs: Range<u64>) {
        self.0.pruning.lock().released.take(&RangeSet::from_iter([epochs]));
    }

    /// Uses up the release of `epoch`, and says whether it may be pruned at this moment.
    fn take_release(&self, epoch: u64) -> bool {
        let pruning = &mut *self.0.pruning.lock();
        let [is_released, is_promised] = [&mut pruning.released, &mut pruning.promised]
            .map(|releases| !releases.take(&only(epoch)).is_empty());
        pruning.custodian() == Some(Custodian::Nobody)
            || (is_released && (is_promised || !pruning.needs_both()))
    }

    /// The epochs whose bodies or signatures go only on a keeper's word.
    fn bodies_awaiting_keepers(&self) -> RangeSet<u64> {
        let pruning = self.0.pruning.lock();
        let asks = pruning.custodian() == Some(Custodian::Peer) || pruning.needs_both();
        if asks { pruning.waiting.epochs() } else { RangeSet::new() }
    }

    /// The first epoch whose certificates a keeper may still need, if the node waits for any.
    fn certificates_needed_from(&self) -> Option<u64> {
        let pruning = self.0.pruning.lock();
        (pruning.keepers > 0).then_some(pruning.certified_below)
    }

    /// The epochs whose certificates go once the keepers need them no more.
    pub(super) fn certificates_awaiting_keepers(&self) -> Range<u64> {
        let prunes = self.applied_retention().is_some_and(|it| !it.keep_certificates);
        let Some(from) = self.certificates_needed_from().filter(|_| prunes) else { return 0..0 };
        let old = self.0.headers.old_certified_epochs();
        old.start.max(from)..old.end
    }

    pub(super) fn needs_keepers_word(&self) -> bool {
        !self.bodies_awaiting_keepers().is_empty()
            || !self.certificates_awaiting_keepers().is_empty()
    }

    /// How many epochs wait for a peer that keeps them for good.
    pub fn epochs_without_keeper(&self) -> u64 {
        let promised = self.0.pruning.lock().promised.all();
        let mut epochs = without(self.bodies_awaiting_keepers(), promised.iter());
        epochs.extend(Some(self.certificates_awaiting_keepers()).filter(|it| !it.is_empty()));
        epochs.iter().map(|it| it.end - it.start).sum()
    }

    pub(super) fn applied_retention(&self) -> Option<Retention> {
        self.0.pruning.lock().retention
    }

    /// The epochs that wait for a keeper, and of which `kept` has all that this store holds.
    pub(super) fn due_and_kept(&self, kept: &Stock) -> RangeSet<u64> {
        let awaiting = self.bodies_awaiting_keepers();
        if awaiting.is_empty() {
            return awaiting;
        }
        let Stock { bodies, signed } = self.0.bodies.stock();
        let only_here = &without(bodies, kept.bodies.iter()) | &without(signed, kept.signed.iter());
        without(awaiting, self.epochs_of(&only_here).iter())
    }

    /// The epochs that have any of `heights`.
    pub fn epochs_of(&self, heights: &RangeSet<u64>) -> RangeSet<u64> {
        let of = |height| self.0.epochs.of(Height(height));
        heights.iter().map(|run| of(run.start)..of(run.end - 1) + 1).collect()
    }

    /// The first epoch that a retention of so many `blocks` keeps.
    pub(super) fn first_kept_epoch(&self, blocks: Option<u64>) -> u64 {
        let last = self.0.bodies.highest_run().end.back(1);
        self.0.epochs.of(self.first_kept(blocks, self.0.window_blocks, last))
    }

    /// All that the store holds and `retention` does not keep.
    pub(super) fn unkept(&self, retention: Retention) -> Prunable {
        let held = self.epochs_of(&self.0.bodies.held());
        let bodies = within(&held, 0..self.first_kept_epoch(retention.body_blocks));
        let signed = self.0.signatures.prunable(self);
        let signed = within(&signed, 0..self.first_kept_epoch(retention.signature_blocks));
        Prunable { signatures: without(signed, bodies.iter()), bodies }
    }

    /// If no peer has what the log of references lacks, only old bodies can give it.
    fn has_whole_log(&self) -> bool {
        let Parts { snapshots, references, .. } = &*self.0;
        let manifest =
            snapshots.heights().pop().and_then(|it| snapshots.stored_part(it, 0).ok()?);
        references.damaged_segment().is_none()
            && manifest.and_then(|it| log_size_of(&it)) <= Some(references.size())
    }

    /// Works out what is due. Returns that, and what of it has been released, however long ago.
    pub(super) fn plan_pruning(&self, retention: Retention) -> (Prunable, RangeSet<u64>) {
        // With no snapshot, a start needs every body.
        let has_snapshot = self.0.snapshots.oldest_kept() > Height::GENESIS;
        let due = has_snapshot.then(|| self.unkept(retention));
        let due = due.filter(|it| it.bodies.is_empty() || self.has_whole_log());
        let due = due.unwrap_or_default();
        let pruning = &mut *self.0.pruning.lock();
        pruning.released.take(&without(pruning.released.all(), due.epochs().iter()));
        pruning.retention = Some(retention);
        let released = match pruning.custodian() {
            Some(Custodian::Nobody) => due.epochs(),
            _ => pruning.released.all(),
        };
        pruning.waiting = Prunable {
            bodies: without(due.bodies.clone(), released.iter()),
            signatures: without(due.signatures.clone(), released.iter()),
        };
        (due, released)
    }

    /// Removes the files of keys that nothing needs. A snapshot whose keys are lost is set aside, so that
    /// no body is pruned on its word.
    pub(super) fn tidy_keys(&self) -> io::Result<()> {
        let Parts { headers, mark, snapshots, increments, keys, key_files, .. } = &*self.0;
        let lost = keys.tidy(|| {
            let (present, tip) = (key_files.files()?, headers.tip().max(mark.at_start().headers));
            key_files.needs.lock().note_present(present, tip);
            let mut named =
                NamedFiles { may_be_more: self.download().is_some(), ..Default::default() };
            snapshots.add_key_files(&mut named)?;
            increments.add_key_files(&mut named)?;
            let (from, mut needs) = (snapshots.superseded_below(), key_files.needs.lock());
            named.files.extend(needs.needed_from(from));
            needs.save().map(|()| named)
        });
        // Listing takes a file descriptor, and a shortage of those must not stop the node.
        let lost = lost.inspect_err(|error| tracing::warn!(%error, "cannot tidy accounts' keys"));
        for file in lost.unwrap_or_default() {
            snapshots.set_aside_naming(file)?;
            increments.set_aside_naming(file)?;
        }
        Ok(())
    }

    /// Prunes, and indexes, surveys and reads back a bounded amount. Returns whether more of that waits.
    ///
    /// One background thread calls it after each commit. It does little when there is little to do.
    pub fn maintain(&self, retention: Retention) -> io::Result<bool> {
        let Parts { epochs, headers, bodies, snapshots, index, .. } = &*self.0;
        if !retention.keep_certificates {
            headers.prune_certificates(self.certificates_needed_from().unwrap_or(u64::MAX))?;
        }
        snapshots.prune()?;
        self.0.increments.keep_newest_above(snapshots.heights().pop().unwrap_or_default())?;
        self.0.keys.sync_beyond(MAX_UNSYNCED_BYTES)?;
        self.tidy_keys()?;
        self.0.disk.look();
        bodies.note_whole_epochs()?;
        let (due, released) = self.plan_pruning(retention);
        let take_release = |epoch| self.take_release(epoch);
        bodies.remove(&(&due.bodies & &released), take_release)?;
        index.prune(epochs.start(self.first_kept_epoch(retention.body_blocks)), &bodies.held())?;
        self.read_back_some();
        bodies.read_again(Instant::now(), |height, body| self.is_own(height, body))?;
        self.scrub(Instant::now());
        let is_pruning =
            self.0.signatures.advance(bodies, &due.signatures, &released, take_release)?;
        let is_indexing = self.0.references.maintain()? | index.advance(bodies)?;
        self.0.guides.prune(&self.epochs_of(&bodies.held()))?;
        // A guide only saves time, so it waits for all else.
        if !is_indexing {
            self.0.guides.advance(bodies)?;
        }
        Ok(is_pruning | headers.survey_certificates() | is_indexing)
    }
}
