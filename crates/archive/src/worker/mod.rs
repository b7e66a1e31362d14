//! Carries out the reconciler's jobs on a node's archive. Several may run at once.

mod snapshots;

use std::io;
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;

use keyturn_chain::{Checkpoint, Genesis, HeaderRun, Height, Schedule};
use keyturn_history::{Assignment, Checked, Job, Lack, Outcome, Survey, Witnesses};
use keyturn_storage::{ChainReader, Proofs, damaged};
use parking_lot::Mutex;

use crate::checks::Certifier;
use crate::index::EpochKeys;
use crate::supply::from_disk;
use crate::{
    Archive, Bucket, Catalog, CopiedBodies, Kind, Lineage, Mark, RunId, Supplier, Supply, any_of,
    is_cold,
};

pub struct Worker<D> {
    pub archive: Archive,
    pub disk: D,
    pub genesis: Genesis,
    /// That of genesis.
    pub schedule: Schedule,
    /// Other copies, which supply what both the archive and the disk lack.
    pub mirrors: Vec<Box<dyn Supplier>>,
    pub keeps_certificates: bool,
    /// A directory in which an index can be sorted.
    pub scratch: PathBuf,
    pub mark: Mutex<Mark>,
    pub memory: Memory,
}

/// What one job leaves for later ones.
#[derive(Default)]
pub struct Memory {
    /// As the last survey read it.
    catalog: Mutex<Option<Catalog>>,
    /// How many entries of the log of references a job has seen to.
    references: AtomicU64,
}

/// Turns the error for a cold object into `None`, and takes note of it.
fn unless_cold<T>(result: io::Result<T>, checked: &mut Checked) -> io::Result<Option<T>> {
    let is_cold = result.as_ref().is_err_and(is_cold);
    checked.is_cold |= is_cold;
    (!is_cold).then_some(result).transpose()
}

impl<D: ChainReader + Lineage> Worker<D> {
    /// It makes sure that the place is the node's archive before the job, and again before it
    /// believes what the job has found.
    pub fn perform(
        &self,
        Assignment { job, witnesses, has_root, children }: &Assignment,
    ) -> Outcome {
        let require_own = || self.archive.require_own(self.mark(), (&self.disk, witnesses));
        let work = || match *job {
            Job::Survey => unreachable!("it has checks of its own"),
            Job::Snapshot(height) => self.upload_snapshot(height).map(|()| Outcome::Stored),
            Job::Release(epoch) => {
                self.read_back(epoch, !has_root, require_own).map(|it| Outcome::Checked(it.into()))
            }
            Job::Upload(epoch) | Job::Learn(epoch) | Job::Mend(epoch) => {
                self.check_epoch(*job, epoch, true).map(|it| Outcome::Checked(it.into()))
            }
            Job::Merge(span) => {
                let (archive, mut checked) = (self.counted(), Box::<Checked>::default());
                let root = archive.put_tier(span, &self.disk, children);
                checked.root = unless_cold(root, &mut checked)?;
                checked.has_written = archive.bucket().has_written();
                Ok(Outcome::Checked(checked))
            }
        };
        let outcome = match job {
            Job::Survey => self.survey(witnesses).map(Outcome::Surveyed),
            _ => {
                require_own().map(|()| work().unwrap_or_else(|it| Outcome::Failed(it.to_string())))
            }
        };
        let believed = outcome.and_then(|outcome| require_own().map(|()| outcome));
        believed.unwrap_or_else(|error| Outcome::Away(error.to_string()))
    }

    pub fn mark(&self) -> Mark {
        *self.mark.lock()
    }

    fn counted(&self) -> Archive {
        self.archive.through(Bucket::counted_apart)
    }

    fn survey(&self, witnesses: &Witnesses) -> io::Result<Survey> {
        let (archive, mark) = (self.archive.through(Bucket::unpaced), self.mark());
        archive.recognize(&self.genesis, mark, (&self.disk, witnesses))?;
        *self.mark.lock() = Mark::Left(mark.id());
        let catalog = Catalog::read(vec![archive], &self.genesis)?;
        let survey = catalog.survey()?;
        *self.memory.catalog.lock() = Some(catalog);
        Ok(survey)
    }

    fn supply(&self, kind: Kind, block: Checkpoint) -> Supply<'_> {
        any_of([from_disk(&self.disk, kind, block), self.mirrored(kind, block)])
    }

    fn mirrored(&self, kind: Kind, block: Checkpoint) -> Supply<'_> {
        any_of(self.mirrors.iter().map(|mirror| mirror.supply(kind, block)))
    }

    /// Ends with a pass that wrote nothing. One that wrote proves too little: a directory that is
    /// unmounted and mounted again meanwhile gives back what went into its mount point. So does
    /// one that got a body only at the second try, which another place may have answered.
    ///
    /// Peers may bring what the epoch lacks between two passes. So a pass that writes again blames the
    /// store only if it leaves no less lacking.
    fn read_back(
        &self,
        epoch: u64,
        indexes: bool,
        require_own: impl Fn() -> io::Result<()>,
    ) -> io::Result<Checked> {
        let pass = || self.check_epoch(Job::Release(epoch), epoch, indexes);
        let mut last = pass()?;
        let (has_written, mut has_met_damage) = (last.has_written, last.has_met_damage);
        let proves_little = |pass: &Checked| pass.has_written || pass.has_added;
        while proves_little(&last) {
            // That other place may still be there, and would answer the next pass too.
            require_own()?;
            let earlier = std::mem::replace(&mut last, pass()?);
            if proves_little(&last) && last.lack.pieces() >= earlier.lack.pieces() {
                let cause = format!("epoch {epoch} does not stay as it was written");
                return Err(io::Error::other(cause));
            }
            has_met_damage |= last.has_met_damage;
        }
        Ok(Checked { has_written, has_met_damage, ..last })
    }

    /// Reads all of an epoch that has ended, checks it against the node's headers, and adds what
    /// the archive lacks.
    fn check_epoch(&self, job: Job, epoch: u64, indexes: bool) -> io::Result<Checked> {
        let run = self.disk.header_run(epoch)?.ok_or_else(|| damaged("an epoch is missing"))?;
        let (archive, block) = (self.counted(), RunId::of(self.disk.epochs(), &run).last);
        let mut keys = indexes.then(|| EpochKeys::new(&archive, block, &self.scratch));
        let CopiedBodies { missing, body_bytes, is_cold, has_added, damage } = archive
            .copy_bodies(
                (&run, &[block]),
                |kind| self.supply(kind, block),
                |height, body| keys.as_mut().map_or(Ok(()), |keys| keys.add(height, body)),
            )?;
        let lacks = |what, height| format!("no copy has the {what} of block {height}");
        let bodies = missing.bodies.first().map(|first| match &damage {
            Some(error) => error.to_string(),
            None => lacks("body", first.start),
        });
        let signatures = missing.signatures.first().map(|first| lacks("signatures", first.start));
        if let Some(error) = &damage {
            let is_mended = bodies.is_none() && signatures.is_none();
            tracing::warn!(%error, is_mended, "the archive was damaged");
        }
        let keys = keys.filter(|_| bodies.is_none() && !is_cold);
        let lack = Lack { bodies, signatures, heights: missing, ..Lack::default() };
        let mut checked = Checked {
            lack,
            body_bytes,
            is_cold,
            has_added,
            has_met_damage: damage.is_some(),
            ..Checked::default()
        };
        checked.root =
            unless_cold(keys.map(EpochKeys::put_index).transpose(), &mut checked)?.flatten();
        let schedule = self.schedule_of(epoch)?;
        if self.keeps_certificates {
            self.copy_certificates((&run, block), &schedule, &mut checked)?;
        }
        unless_cold(self.put_manifest(&archive, &run, &schedule), &mut checked)?;
        if matches!(job, Job::Mend(_)) {
            self.check_references(&archive, epoch)?;
            checked.lack.snapshot = self.check_snapshots(&archive, epoch)?.map(|height| {
                format!("the snapshot at height {height} is damaged, and no copy has it")
            });
        }
        checked.has_written |= archive.bucket().has_written();
        Ok(checked)
    }

    /// One that has only the committee of `epoch`.
    fn schedule_of(&self, epoch: u64) -> io::Result<Schedule> {
        let committee = self.disk.committee_at(self.disk.epochs().first_header(epoch))?;
        let committee = committee.ok_or_else(|| damaged("a committee is missing"))?;
        self.schedule.starting_with(&committee).map_err(damaged)
    }

    /// The node never prunes these, so it checks only that the archive's are of its blocks. It
    /// verifies the signatures of those that a mirror gives.
    fn copy_certificates(
        &self,
        (run, block): (&HeaderRun, Checkpoint),
        schedule: &Schedule,
        checked: &mut Checked,
    ) -> io::Result<()> {
        let (kind, certifier) = (Kind::Certificates, &Certifier::new(run, schedule));
        let verified = certifier.verified(self.mirrored(kind, block));
        let (archive, supply) =
            (self.counted(), any_of([from_disk(&self.disk, kind, block), verified]));
        let check = &mut |key, bytes: &[u8]| certifier.of_block(Height(key), bytes).map(drop);
        let filled = archive.fill((kind, &[block]), certifier.heights(), supply, check)?;
        checked.lack.certificates = !filled.lacking.is_empty();
        checked.has_met_damage |= filled.damage.is_some();
        // An epoch that had none has lost nothing if the node has only now begun to keep them.
        checked.has_written |= filled.was_begun && archive.bucket().has_written();
        Ok(())
    }

    fn put_manifest(
        &self,
        archive: &Archive,
        run: &HeaderRun,
        schedule: &Schedule,
    ) -> io::Result<()> {
        let committee = schedule.newest();
        if run.next_committee != committee.hash() {
            let handover = self.disk.handover(committee.number + 1)?;
            let handover = handover.ok_or_else(|| damaged("a handover is missing"))?;
            archive.put_handover(&handover, |it| {
                schedule.verify_commit(&it.header, &it.seal).is_ok()
            })?;
        }
        archive.put_run(run, |found| found.verify(schedule).is_ok())
    }
}
