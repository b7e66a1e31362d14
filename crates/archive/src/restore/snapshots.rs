//! Takes a snapshot, and the log of references that it names.

use std::io;

use anyhow::{Context, Result, ensure};
use keyturn_chain::{Genesis, Height, decode};
use keyturn_ledger::{Manifest, Restore};
use keyturn_storage::{ChainReader, ChainWriter, LogSegment};

use super::unless_damaged;
use crate::Catalog;

pub fn forget_damaged_snapshots(store: &mut impl ChainWriter) -> io::Result<()> {
    for height in store.snapshots() {
        if unless_damaged(has_whole_snapshot(store, height))? != Some(true) {
            store.remove_snapshot(height)?;
        }
    }
    Ok(())
}

/// Whether it has as many parts as the first of them says.
fn has_whole_snapshot(store: &impl ChainReader, height: Height) -> io::Result<bool> {
    let mut parts = (0..).map_while(|index| store.snapshot_part(height, index).transpose());
    let manifest = parts.next().transpose()?.and_then(|first| decode::<Manifest>(&first).ok());
    let chunks = parts.try_fold(0, |count, part| part.map(|_| count + 1))?;
    Ok(manifest.is_some_and(|manifest| manifest.chunks() == chunks))
}

pub fn take_snapshot(
    archive: &Catalog,
    genesis: &Genesis,
    store: &mut impl ChainWriter,
    height: Height,
) -> Result<()> {
    if store.snapshots().contains(&height) {
        let manifest = store.snapshot_part(height, 0)?.context("it was just read")?;
        let taken = take_references(archive, store, &decode(&manifest)?);
        return taken.with_context(|| format!("cannot take the references up to block {height}"));
    }
    let header = (height > Height::GENESIS).then(|| store.header(height)).transpose()?.flatten();
    let (mut parts, mut draft) = (archive.snapshot(height)?, store.draft_snapshot(height)?);
    let mut next = || anyhow::Ok(parts.next().context("a part is lacking")??);
    let manifest = next()?;
    let mut state = Restore::new(genesis, decode(&manifest)?, header.as_ref())?
        .keeping_keys_in(store.key_store());
    draft.append(&manifest)?;
    take_references(archive, store, state.manifest())?;
    for index in 0..state.manifest().chunks() {
        let chunk = next()?;
        state.add(index, &chunk)?;
        draft.append(&state.to_stored(index, &chunk)?)?;
    }
    state.finish()?;
    Ok(draft.finish()?)
}

/// Takes what the node lacks of the log that a snapshot names, or cannot read.
fn take_references(archive: &Catalog, store: &impl ChainReader, manifest: &Manifest) -> Result<()> {
    let (Some(wanted), log) = (manifest.log(), store.references()) else { return Ok(()) };
    let (size, held) = (wanted.frontier.size(), log.size());
    let is_intact = |number| log.entries(LogSegment::indexes(number, held)).is_ok();
    let is_held = |number| LogSegment::indexes(number, size).end <= held && is_intact(number);
    if let Some(first) = (0..LogSegment::count(size)).find(|&number| !is_held(number)) {
        for (number, entries) in (first..).zip(archive.log(&wanted.frontier, first)?) {
            let (own, entries) = (LogSegment::indexes(number, held), entries?);
            // The node may hold more of the segment than the snapshot names, or less.
            let replacement = &entries[..own.count().min(entries.len())];
            if !replacement.is_empty() && !is_intact(number) {
                log.mend(number, replacement)?;
            }
            log.append(number * LogSegment::ENTRIES, &entries)?;
        }
    }
    let last = LogSegment::count(size).checked_sub(1);
    let is_whole = last.is_none_or(|number| log.entries(LogSegment::indexes(number, size)).is_ok());
    ensure!(
        is_whole && log.confirm(manifest.height(), &wanted.frontier)?,
        "the node's log stays damaged. Move data/references away, and restore again"
    );
    Ok(log.sync()?)
}
