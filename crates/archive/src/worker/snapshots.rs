//! The jobs' work on snapshots, and on the log of references that those name.

use std::io;
use std::sync::atomic::Ordering::Relaxed;

use keyturn_chain::{Checkpoint, Height, decode};
use keyturn_ledger::Manifest;
use keyturn_storage::{ChainReader, LogSegment, damaged};

use super::Worker;
use crate::{Archive, Catalog, Kind, Lineage, is_cold};

impl<D: ChainReader + Lineage> Worker<D> {
    /// Each epoch stands for an equal share of the full segments, so a round of the scrub checks all.
    pub(super) fn check_references(&self, archive: &Archive, epoch: u64) -> io::Result<()> {
        let (log, size) = (self.disk.references(), self.memory.references.load(Relaxed));
        let shares = 1 << (self.disk.epochs().of(self.disk.extent().headers).max(2) - 1).ilog2();
        let mut own = (epoch % shares..size / LogSegment::ENTRIES).step_by(shares as usize);
        own.try_for_each(|number| archive.put_segment(&*log, number, size))
    }

    fn block_at(&self, height: Height) -> io::Result<Option<Checkpoint>> {
        match height {
            Height::GENESIS => Ok(Some(self.archive.block_of_state(None))),
            _ => Ok(self.disk.header(height)?.as_ref().map(Checkpoint::of)),
        }
    }

    pub(super) fn upload_snapshot(&self, height: Height) -> io::Result<()> {
        let is_held = || self.disk.snapshots().contains(&height);
        let Some(block) = self.block_at(height)?.filter(|_| is_held()) else { return Ok(()) };
        let Some(manifest) = self.disk.snapshot_part(height, 0)? else { return Ok(()) };
        let manifest = decode::<Manifest>(&manifest).map_err(damaged)?;
        let references = manifest.log().map_or(0, |log| log.frontier.size());
        // A node that has joined by this snapshot is still fetching its log, and uploads a later one.
        if references > self.disk.references().size() {
            return Ok(());
        } else if self.copy_snapshot(&self.archive, block)? {
            self.memory.references.fetch_max(references, Relaxed);
            return Ok(());
        } else if !is_held() {
            return Ok(());
        }
        Err(damaged(format_args!("the snapshot at height {height} cannot be read")))
    }

    /// Says whether the archive then holds it, which it does in cold storage too.
    fn copy_snapshot(&self, archive: &Archive, block: Checkpoint) -> io::Result<bool> {
        let header = (block.height > Height::GENESIS).then(|| self.disk.header(block.height));
        let header = header.transpose()?.flatten();
        let (supply, log) = (self.supply(Kind::Snapshots, block), self.disk.references());
        match archive.copy_snapshot((&self.genesis, header.as_ref()), (supply, Some(&*log))) {
            Err(error) if is_cold(&error) => Ok(true),
            copied => copied,
        }
    }

    /// Checks and mends the archive's snapshots of `epoch`. Returns one that no copy could mend.
    pub(super) fn check_snapshots(
        &self,
        archive: &Archive,
        epoch: u64,
    ) -> io::Result<Option<Height>> {
        let mut heights =
            self.memory.catalog.lock().as_ref().map_or(Vec::new(), Catalog::snapshot_heights);
        heights.retain(|&height| self.disk.epochs().of(height) == epoch);
        let mut unmended = None;
        for height in heights {
            let is_listed =
                |&it: &_| self.memory.catalog.lock().iter().any(|all| all.lists_snapshot(it));
            let Some(block) = self.block_at(height)?.filter(is_listed) else { continue };
            if self.copy_snapshot(archive, block)? {
                continue;
            }
            // The operator gives a snapshot up by deleting its manifest.
            let mut series = archive.series(Kind::Snapshots, height, &[block])?;
            if !matches!(series.get(0, &mut |_, _| Ok(())), Ok(None)) {
                unmended.get_or_insert(height);
            }
        }
        Ok(unmended)
    }
}
