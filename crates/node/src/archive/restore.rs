//! Fills a new node's data directory from an archive, with no peer.

use std::io;

use anyhow::{Context, Result, bail, ensure};
use keyturn_archive::{Archive, Kind, Location};
use keyturn_chain::{Genesis, Handover, Header, Height, History, Schedule, decode};
use keyturn_ledger::Restore;
use keyturn_storage::{Append, ChainReader, ChainWriter, EpochStart, Proofs};
use keyturn_store::ChainStore;
use rayon::iter::{IntoParallelIterator, ParallelIterator};
use serde::Serialize;

use super::verified_body;
use crate::Home;

/// The epochs whose headers are fetched and verified at once.
const WINDOW_EPOCHS: u64 = 64;

#[derive(Debug, Clone, Copy, Serialize)]
pub struct Restored {
    /// The last block that the node now has.
    pub height: Height,
    /// The snapshot from which it will start.
    pub snapshot: Height,
    pub bodies_from: Height,
}

/// Takes every header of the archive's ended epochs, its newest snapshot, and the bodies that the
/// node needs beside that. All is verified, as sync does. It resumes if it was stopped.
pub fn restore(home: &Home, location: &Location, progress: &dyn Fn(String)) -> Result<Restored> {
    let (config, genesis, _lock) = (home.config()?, home.genesis()?, home.lock()?);
    let archive = Archive::open(location, &genesis)?;
    ensure!(
        archive.claimed_network()? == Some(genesis.hash()),
        "{location} is no archive of this network"
    );
    let mut store = ChainStore::open_in_home(home.dir(), &home.data_dir(), &genesis)?;
    let (epochs, held) = (genesis.epochs(), store.extent().headers);
    ensure!(
        store.gap().is_none() && (held == Height::GENESIS || epochs.is_last(held)),
        "{} holds a chain already; only a new or wiped node can be restored",
        home.data_dir().display()
    );
    // Its first start would take the bodies of a short chain for a sign that it has kept all.
    home.require_retention(&store, &config)?;
    restore_headers(&archive, &genesis, &mut store, progress)?;
    let height = store.extent().headers;
    ensure!(height > Height::GENESIS, "the archive has no whole epoch");
    if let Some(checkpoint) = config.checkpoint {
        let found = store.header(checkpoint.height)?.map(|header| header.hash());
        ensure!(
            found == Some(checkpoint.hash),
            "the archive's history does not include the checkpoint {checkpoint}; remove {}",
            home.data_dir().display()
        );
    }
    let snapshots = archive.numbers(Kind::Snapshots)?.into_iter().map(Height);
    let Some(snapshot) = snapshots.rev().find(|&it| it <= height) else {
        bail!("the archive has no snapshot, not even the genesis accounts");
    };
    for at in [Height::GENESIS, snapshot] {
        if !store.snapshots().contains(&at) {
            progress(format!("the snapshot at height {at}"));
            let restored = restore_snapshot(&archive, &genesis, &mut store, at);
            restored.with_context(|| format!("cannot take the snapshot at height {at}"))?;
        }
    }
    // Resends are answered from the bodies of the window.
    let first_epoch = epochs.of(snapshot.next().min(height.back(genesis.window_blocks)));
    for epoch in first_epoch..=epochs.of(height) {
        progress(format!("the bodies up to height {} of {height}", epochs.last(epoch)));
        let restored = restore_bodies(&archive, &mut store, epoch);
        restored.with_context(|| format!("cannot take the bodies of epoch {epoch}"))?;
    }
    Ok(Restored { height, snapshot, bodies_from: epochs.first_header(first_epoch) })
}

fn restore_headers(
    archive: &Archive,
    genesis: &Genesis,
    store: &mut ChainStore,
    progress: &dyn Fn(String),
) -> Result<()> {
    let (epochs, mut schedule) = (genesis.epochs(), Schedule::new(genesis)?);
    let end = archive.numbers(Kind::Headers)?.last().map_or(0, |last| last + 1);
    for epoch in archive.numbers(Kind::Handovers)? {
        let handed_over = archive
            .handover(epoch)
            .and_then(|it| schedule.hand_over(&it).map_err(io::Error::other));
        handed_over.with_context(|| format!("cannot take the handover to epoch {epoch}"))?;
    }
    let mut history: History = store.history(genesis.hash())?.expect("it has no gap");
    for first in (history.sealed().size()..end).step_by(WINDOW_EPOCHS as usize) {
        let verify = |epoch| {
            let run = archive.run(epoch)?;
            anyhow::Ok((run.verify(&schedule)?, run))
        };
        let window = (first..end.min(first + WINDOW_EPOCHS)).into_par_iter();
        let verify = |epoch| verify(epoch).with_context(|| format!("cannot take epoch {epoch}"));
        for verified in window.map(verify).collect::<Vec<_>>() {
            let (checked, run) = verified?;
            let last: &Header = checked.last();
            let Some(root) = history.extend(&checked)? else {
                // An export may end with a part of an epoch.
                ensure!(run.epoch + 1 == end, "the archive has only a part of epoch {}", run.epoch);
                break;
            };
            let next = schedule.committee_at(last.height.next());
            ensure!(
                next.hash() == last.next_committee,
                "the archive lacks the handover to epoch {}",
                run.epoch + 1
            );
            if next.number > store.newest_committee() {
                let (header, seal, committee) =
                    (last.clone(), run.certificate.clone(), (**next).clone());
                store.append_handover(&Handover { header, seal, committee })?;
            }
            store.append_headers(Append {
                start: EpochStart { parent: run.parent, earlier_epochs: run.earlier_epochs },
                headers: &run.headers,
                last,
                certificate: &run.certificate,
                epoch_root: Some(root),
            })?;
        }
        store.sync()?;
        progress(format!(
            "the headers up to height {} of {}",
            history.height(),
            epochs.last(end - 1)
        ));
    }
    Ok(())
}

fn restore_snapshot(
    archive: &Archive,
    genesis: &Genesis,
    store: &mut ChainStore,
    height: Height,
) -> Result<()> {
    let header = (height > Height::GENESIS).then(|| store.header(height)).transpose()?.flatten();
    let (mut parts, mut draft) = (
        archive.series(Kind::Snapshots, height.0).items::<Vec<u8>>()?,
        store.draft_snapshot(height)?,
    );
    let mut next = || {
        let part = parts.next().context("a part is lacking")??;
        draft.append(&part).map(|()| part).map_err(anyhow::Error::from)
    };
    let mut state = Restore::new(genesis, decode(&next()?)?, header.as_ref())?;
    for index in 0..state.manifest().chunks() {
        state.add(index, &next()?)?;
    }
    state.finish()?;
    Ok(draft.finish()?)
}

fn restore_bodies(archive: &Archive, store: &mut ChainStore, epoch: u64) -> Result<()> {
    let (first, last) = (store.epochs().first_header(epoch), store.epochs().last(epoch));
    if store.held_bodies(first).is_some_and(|held| held.start == first && held.end > last) {
        return Ok(());
    }
    let headers = store.stored_headers(first..=last)?;
    let check = |height: u64, bytes: &[u8]| {
        let body =
            verified_body(Height(height), &headers[(height - first.0) as usize].contents, bytes)?;
        store.put_body(Height(height), &body).map_err(io::Error::other)
    };
    let filled = archive.series(Kind::Bodies, epoch).fill(
        first.0..last.next().0,
        |_| Ok(None::<()>),
        check,
    )?;
    if filled.places.contains(&None) {
        return Err(filled
            .damage
            .unwrap_or_else(|| io::Error::other("the archive lacks some"))
            .into());
    }
    Ok(store.sync()?)
}
