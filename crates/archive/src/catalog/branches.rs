//! Two histories in one archive. Validators that have all lost their blocks can certify other ones,
//! and the archive then has the only copy of the first. A reader gets neither until it names a block.

use std::io;

use keyturn_chain::{Checkpoint, HeaderRun, Height};

use super::Catalog;
use crate::errors::damaged;
use crate::names::MANIFESTS;
use crate::{RunId, agree, if_intact};

fn two_histories(epoch: u64, [one, other]: [Checkpoint; 2]) -> io::Error {
    let cause = format_args!(
        "the archive holds two histories of epoch {epoch}, which end with the blocks {one} and \
         {other}. Choose one by a checkpoint from a source that you trust"
    );
    damaged(MANIFESTS, cause)
}

impl Catalog {
    /// Two last blocks of `epoch`, if it has more than one.
    fn rivals(&self, epoch: u64) -> Option<[Checkpoint; 2]> {
        let [one, other] = self.runs.get(&epoch)?.first_chunk()?.map(|id| id.last);
        (one.height == other.height).then_some([one, other])
    }

    /// The first epoch of which it lists two histories.
    pub(crate) fn fork(&self) -> Option<u64> {
        self.runs.keys().copied().find(|&epoch| self.rivals(epoch).is_some())
    }

    pub(super) fn require_one_history(&self, epoch: u64) -> io::Result<()> {
        self.rivals(epoch).map_or(Ok(()), |rivals| Err(two_histories(epoch, rivals)))
    }

    /// Fails if an export that ends within the epoch of `run` is of another history, and no trusted
    /// block has chosen. A listing alone does not show that.
    pub fn require_no_shorter_rival(&self, run: &HeaderRun) -> io::Result<()> {
        let own = RunId::of(self.epochs(), run);
        let listed = self.runs.get(&run.epoch).filter(|_| run.epoch >= self.chosen_below);
        let mut others = Vec::from_iter(listed.into_iter().flatten().filter(|&&id| id != own));
        if !others.is_empty() {
            let blocks = if_intact(self.blocks_of(run))?.unwrap_or_default();
            others.retain(|id| !blocks.contains(&id.last));
        }
        for &id in others {
            if if_intact(self.run_by(id))?.is_some_and(|other| !agree(run, &other)) {
                return Err(two_histories(run.epoch, [own.last, id.last]));
            }
        }
        Ok(())
    }

    /// Leaves out each history that lacks the block `trusted`, if one has it.
    pub fn follow(&mut self, trusted: Checkpoint) -> io::Result<()> {
        let listed = self.runs.clone();
        self.follow_runs(trusted)?;
        for (epoch, ids) in listed {
            let kept = self.runs.get(&epoch).map_or(&[][..], Vec::as_slice);
            // Where both histories have the block before a handover, its reader chooses by that.
            let is_beyond = |id: &&RunId| kept.iter().all(|it| it.last.height < id.last.height);
            for Checkpoint { height, hash } in ids.iter().filter(is_beyond).map(|id| id.last) {
                if self.handovers.get(&height).is_some_and(|hashes| hashes.contains(&hash)) {
                    let mut hashes = self.handovers.remove(&height).expect("it is listed");
                    hashes.retain(|&it| it != hash);
                    self.handovers.extend((!hashes.is_empty()).then_some((height, hashes)));
                }
            }
        }
        Ok(())
    }

    fn follow_runs(&mut self, trusted: Checkpoint) -> io::Result<()> {
        let (epochs, epoch) = (self.epochs(), self.epochs().of(trusted.height));
        self.chosen_below = self.chosen_below.max(epoch);
        // Names alone do not show whether a shorter run is of another history than a longer one.
        let has_several = self.runs.get(&epoch).is_some_and(|ids| ids.len() > 1);
        let Some(fork) = self.fork().or(has_several.then_some(epoch)) else { return Ok(()) };
        // The old layout's names do not say what follows what.
        for later in Vec::from_iter(self.runs.range(fork..).map(|(&later, _)| later)) {
            if self.runs[&later].is_empty() {
                let id = if_intact(self.intact_run(later))?.map(|run| RunId::of(epochs, &run));
                self.runs.insert(later, Vec::from_iter(id));
            }
        }
        let mut chosen = Vec::new();
        for &id in self.runs.get(&epoch).into_iter().flatten() {
            let block =
                if_intact(self.run_by(id).and_then(|it| self.block_in(&it, trusted.height)));
            chosen.extend((id.last == trusted || block?.flatten() == Some(trusted)).then_some(id));
        }
        if chosen.is_empty() {
            return Ok(());
        }
        // Earlier exports of the same history have the epoch's first bodies.
        let own = if_intact(self.run_by(chosen[0]))?;
        for &id in self.runs[&epoch].iter().filter(|id| id.last.height < trusted.height) {
            let pair = own.as_ref().zip(if_intact(self.run_by(id))?);
            chosen.extend(pair.is_some_and(|(own, shorter)| agree(own, &shorter)).then_some(id));
        }
        let is_forked = self.fork().is_some() || chosen[0] != self.runs[&epoch][0];
        self.runs.insert(epoch, chosen);
        // Whatever does not follow on is then behind a hole, which a reader must get to see.
        if !is_forked {
            return Ok(());
        }
        for earlier in (fork..epoch).rev() {
            self.keep_linked(earlier, earlier + 1, |id, later| id.last.hash == later.parent);
        }
        for later in Vec::from_iter(self.runs.range(epoch + 1..).map(|(&later, _)| later)) {
            if !self.keep_linked(later, later - 1, |id, earlier| id.parent == earlier.last.hash) {
                // Only the other history goes on.
                self.runs.split_off(&later);
                break;
            }
        }
        Ok(())
    }

    /// Chooses at each fork by the reader's own last block of that epoch, if it has one.
    pub fn follow_own(&mut self, end_of: impl Fn(u64) -> Option<Checkpoint>) -> io::Result<()> {
        for epoch in self.listed_epochs() {
            if let Some(own) = self.rivals(epoch).and_then(|_| end_of(epoch)) {
                self.follow(own)?;
            }
        }
        Ok(())
    }

    /// Keeps those runs of `epoch` that are linked to one of its `neighbour`, if that has any. Says
    /// whether it has left one.
    fn keep_linked(
        &mut self,
        epoch: u64,
        neighbour: u64,
        is_linked: fn(&RunId, &RunId) -> bool,
    ) -> bool {
        let others = self.runs.get(&neighbour).cloned().unwrap_or_default();
        let ids = self.runs.get_mut(&epoch).filter(|ids| !ids.is_empty() && !others.is_empty());
        let Some(ids) = ids else { return true };
        ids.retain(|id| others.iter().any(|other| is_linked(id, other)));
        !ids.is_empty() || self.runs.remove(&epoch).is_none()
    }

    /// The block at `height` of `run`, if that has one, and the archive names its committee.
    pub(super) fn block_in(
        &self,
        run: &HeaderRun,
        height: Height,
    ) -> io::Result<Option<Checkpoint>> {
        Ok(self.blocks_of(run)?.into_iter().find(|block| block.height == height))
    }

    /// It gives none unless the archive names their committee.
    fn blocks_of(&self, run: &HeaderRun) -> io::Result<Vec<Checkpoint>> {
        let committee = match run.epoch.checked_sub(1) {
            None => Some(self.first_committee),
            Some(before) => {
                let mut ids = self.runs.get(&before).into_iter().flatten();
                match ids.find(|id| id.last.hash == run.parent) {
                    Some(&id) => Some(self.run_by(id)?.next_committee),
                    None => self.named_committee(run.epoch)?,
                }
            }
        };
        let (Some(committee), mut found) = (committee, Vec::new()) else { return Ok(Vec::new()) };
        if self.epochs().of(RunId::of(self.epochs(), run).last.height) == run.epoch {
            run.expand(self.epochs(), committee, |header, hash| {
                found.push(Checkpoint { height: header.height, hash });
            });
        }
        Ok(found)
    }
}
