//! Reads back the headers and handovers that the node holds, and mends the damaged ones.

use std::io;

use anyhow::{Context, Result, ensure};
use keyturn_archive::{Archive, is_loss};
use keyturn_chain::{Genesis, Handover, Height, Schedule};
use keyturn_crypto::Hash;
use keyturn_storage::{ChainReader, ChainWriter, Proofs};
use keyturn_store::ChainStore;

/// For a read that is made so that the store notices any damage.
pub fn unless_damaged<T>(read: io::Result<T>) -> io::Result<Option<T>> {
    match read {
        // A file of another network or format is not damaged.
        Err(error) if is_loss(&error) && error.kind() != io::ErrorKind::InvalidInput => Ok(None),
        read => read.map(Some),
    }
}

/// Returns the schedule of the node's own committees. It goes in order, since mending an epoch needs
/// its committee, and mending a handover needs the epoch before it.
pub fn mend_headers(
    archive: &Archive,
    genesis: &Genesis,
    store: &mut ChainStore,
) -> Result<Schedule> {
    let (mut schedule, tree) = (Schedule::new(genesis)?, store.epoch_tree());
    for (epoch, root) in (tree.first..).zip(tree.roots) {
        if unless_damaged(store.header_run(epoch))?.is_none() {
            mend_epoch(archive, &schedule, store, epoch, root)
                .with_context(|| format!("cannot mend the node's headers of epoch {epoch}"))?;
        }
        let first = store.epochs().start(epoch + 1);
        if store.committee_hash(first) != store.committee_hash(first.back(1)) {
            let held = unless_damaged(store.handover(schedule.newest().number + 1))?.flatten();
            let handover = held
                .map_or_else(|| mend_handover(archive, store, first), Ok)
                .with_context(|| format!("cannot mend the node's handover at height {first}"))?;
            schedule.hand_over(&handover)?;
        }
    }
    Ok(schedule)
}

/// The store still has a damaged epoch's root, which fixes every header of it.
fn mend_epoch(
    archive: &Archive,
    schedule: &Schedule,
    store: &mut ChainStore,
    epoch: u64,
    root: Hash,
) -> Result<()> {
    let run = archive.run(epoch)?;
    let is_same = run.verify(schedule)?.end().root() == root;
    ensure!(is_same, "the archive holds only a part of it, or another history");
    Ok(store.mend_epoch(&run, root)?)
}

/// Only the committee is taken from the archive. The header and the seal are stored with their epoch.
fn mend_handover(archive: &Archive, store: &mut ChainStore, first: Height) -> Result<Handover> {
    let committee = archive.handover(store.epochs().of(first))?.committee;
    ensure!(committee.hash() == store.committee_hash(first), "the archive holds another history");
    let own = store.header(first.back(1))?.zip(store.certificate(first.back(1))?);
    let (header, seal) = own.context("the node lacks the block before it")?;
    let handover = Handover { header, seal, committee };
    store.mend_handover(&handover)?;
    Ok(handover)
}
