//! Reads back the headers and handovers that the node holds, and mends the damaged ones.

use std::collections::BTreeMap;
use std::io;

use anyhow::{Context, Result};
use keyturn_archive::{Catalog, is_loss};
use keyturn_chain::{Committee, Genesis, Handover, Header, HeaderRun, Height, Schedule};
use keyturn_storage::{ChainReader, Mending, Proofs};
use keyturn_store::{ChainStore, Salvage};

/// For a read that is made so that the store notices any damage.
pub fn unless_damaged<T>(read: io::Result<T>) -> io::Result<Option<T>> {
    match read {
        // A file of another network or format is not damaged.
        Err(error) if is_loss(&error) && error.kind() != io::ErrorKind::InvalidInput => Ok(None),
        read => read.map(Some),
    }
}

/// Whether the archive has no good copy, as against one that is out of reach for now.
pub fn is_lack(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_none_or(is_loss)
}

/// The node's damaged epochs of which there is no good copy, each with the cause.
pub type Unmended = BTreeMap<u64, anyhow::Error>;

/// The other copies of what damage has taken: the archive's, and those that it only hides on the disk.
pub struct Spares<'a> {
    pub archive: &'a Catalog,
    pub salvage: Salvage,
    /// The committees' numbers in the archive's handovers that were read, by epoch.
    numbers: BTreeMap<u64, u32>,
}

impl<'a> Spares<'a> {
    pub fn new(archive: &'a Catalog, salvage: Salvage) -> Self {
        Self { archive, salvage, numbers: BTreeMap::new() }
    }

    /// Nothing about it is verified. The archive may have several of one number, of which its headers
    /// call for one at most.
    pub fn committee(&mut self, number: u32) -> io::Result<Option<Committee>> {
        let mut unnamed = None;
        for epoch in self.archive.handover_epochs().into_iter().rev() {
            if self.numbers.get(&epoch).is_none_or(|&known| known == number)
                && let Some(Handover { committee, .. }) =
                    unless_damaged(self.archive.handover(epoch))?
                && *self.numbers.entry(epoch).or_insert(committee.number) == number
            {
                match self.archive.named_committee(epoch)? {
                    Some(named) if named == committee.hash() => return Ok(Some(committee)),
                    Some(_) => {}
                    None => unnamed = Some(committee),
                }
            }
        }
        Ok(self.salvage.committee(number)?.or(unnamed))
    }

    /// Puts the handover after the newest of `schedule` together, from a copy of its committee and
    /// one of the epoch before it.
    fn next_handover(&mut self, schedule: &Schedule) -> io::Result<Option<Handover>> {
        let Some(committee) = self.committee(schedule.newest().number + 1)? else {
            return Ok(None);
        };
        let epoch = schedule.epochs().of(committee.first_height.back(1));
        let mut runs = self.salvage.runs(epoch, committee.hash())?;
        runs.extend(unless_damaged(self.archive.run(epoch))?);
        runs.retain(|run| run.next_committee == committee.hash());
        let sealed = |run: HeaderRun| {
            Some((Header::clone(run.verify(schedule).ok()?.last()), run.certificate))
        };
        let found = runs.into_iter().find_map(sealed);
        Ok(found.map(|(header, seal)| Handover { header, seal, committee }))
    }

    /// The node's own copy of `epoch`, if a search finds one that its committee has sealed.
    pub fn hidden_run(&mut self, schedule: &Schedule, epoch: u64) -> Result<Option<HeaderRun>> {
        let next = schedule.committee_at(schedule.epochs().start(epoch + 1)).hash();
        Ok(self.salvage.runs(epoch, next)?.into_iter().find(|run| run.verify(schedule).is_ok()))
    }
}

/// Returns the schedule of the node's own committees. It goes in order, since mending an epoch needs
/// its committee, and mending a handover needs the epoch before it.
pub fn mend_headers(
    spares: &mut Spares<'_>,
    genesis: &Genesis,
    store: &mut ChainStore,
) -> Result<(Schedule, Unmended)> {
    let (mut schedule, tree) = (Schedule::new(genesis)?, store.epoch_tree());
    let mut unmended = Unmended::new();
    for epoch in (tree.first..).take(tree.roots.len()) {
        if unless_damaged(store.header_run(epoch))?.is_none() {
            let mended = mend_epoch(spares, &schedule, store, epoch);
            match mended.with_context(|| format!("cannot mend the node's headers of epoch {epoch}"))
            {
                Err(error) if is_lack(&error) => drop(unmended.insert(epoch, error)),
                mended => mended?,
            }
        }
        let first = store.epochs().start(epoch + 1);
        if store.committee_hash(first) != store.committee_hash(first.back(1)) {
            let number = schedule.newest().number + 1;
            let handover = unless_damaged(store.handover(number))?
                .flatten()
                .map_or_else(|| mend_handover(spares, store, number, first), Ok)
                .with_context(|| format!("cannot mend the node's handover at height {first}"))?;
            schedule.hand_over(&handover)?;
        }
    }
    // These follow headers that the node has lost.
    for number in schedule.newest().number + 1..=store.newest_committee() {
        let later = match unless_damaged(store.handover(number))?.flatten() {
            None => spares.next_handover(&schedule)?,
            own => own,
        };
        let Some(later) = later else { break };
        schedule.hand_over(&later)?;
    }
    Ok((schedule, unmended))
}

fn mend_epoch(
    spares: &mut Spares<'_>,
    schedule: &Schedule,
    store: &mut ChainStore,
    epoch: u64,
) -> Result<()> {
    let next = store.committee_hash(store.epochs().start(epoch + 1));
    for hidden in spares.salvage.runs(epoch, next)? {
        if store.mend_epoch_from(&hidden, schedule)?.is_ok() {
            return Ok(());
        }
    }
    let mended = store.mend_epoch_from(&spares.archive.run(epoch)?, schedule)?;
    mended.context("the archive holds only a part of it, or another history")
}

fn mend_handover(
    spares: &mut Spares<'_>,
    store: &mut ChainStore,
    number: u32,
    first: Height,
) -> Result<Handover> {
    let committee = spares.committee(number)?.context("the archive has no good copy of it")?;
    let mended = store.mend_handover_from(committee, first)?;
    mended
        .context("the archive holds another history")?
        .context("the node lacks the block before it")
}
