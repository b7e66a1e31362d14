//! Fills a node's data directory from an archive, with no peer.

mod headers;
mod mending;

use std::io;

use anyhow::{Context, Result, anyhow, bail, ensure};
use keyturn_archive::{Archive, Catalog, Kind, Lineage, Location, is_cold, is_loss, verified_body};
use keyturn_chain::{Certificate, Checkpoint, Genesis, Height, Schedule, decode};
use keyturn_ledger::{Manifest, Restore};
use keyturn_storage::{ChainReader, ChainWriter, LogSegment, Proofs};
use keyturn_store::{ChainStore, Salvage};
use rayon::iter::{IntoParallelIterator, ParallelIterator};
use serde::Serialize;

use self::headers::{Taken, Trusted, restore_headers};
use self::mending::{Spares, is_lack, unless_damaged};
use crate::Home;

#[derive(Debug, Clone, Copy, Serialize)]
pub struct Restored {
    /// The last block that the node now has.
    pub height: Height,
    /// The snapshot from which it will start.
    pub snapshot: Height,
    /// It has every body from this one on.
    pub bodies_from: Height,
    /// The archive's blocks above `height`. It lacks the handover that ends their epoch.
    pub left_out: u64,
}

/// Takes every header of the archive, its newest snapshot, and the bodies and
/// certificates that the node's retention keeps. All is verified, as sync does. What the node
/// already holds is read back, and taken again if it is damaged. The `copies` are read as one archive.
pub fn restore(home: &Home, copies: &[Location], progress: &dyn Fn(String)) -> Result<Restored> {
    let (config, genesis, _lock) = (home.config()?, home.genesis()?, home.lock()?);
    let open = |location| {
        let copy = Archive::open(location, &genesis)?;
        let is_own = copy.claimed_network()? == Some(genesis.hash());
        ensure!(is_own, "{location} is no archive of this network");
        Ok(copy)
    };
    let mut archive = Catalog::read(copies.iter().map(open).collect::<Result<_>>()?, &genesis)?;
    config.checkpoint.map_or(Ok(()), |block| archive.follow(block))?;
    let data = home.data_dir();
    let mut spares = Spares::new(&archive, Salvage::new(&data, &genesis));
    let mut store =
        ChainStore::open_to_mend(home.dir(), &data, &genesis, &mut |it| spares.committee(it))?;
    let salvage = spares.salvage;
    let checkpoint = home.checkpoint(&genesis, &config, &store)?;
    checkpoint.map_or(Ok(()), |block| archive.follow(block))?;
    store.anchor()?.map_or(Ok(()), |anchor| archive.follow(anchor.block()))?;
    archive.follow_own(|epoch| store.end_of(epoch).ok())?;
    let mut spares = Spares::new(&archive, salvage);
    let epochs = genesis.epochs();
    ensure!(
        store.gap().is_none(),
        "{} holds a chain whose past is not checked yet; restore once the node has done that",
        data.display()
    );
    // Its first start would take the bodies of a short chain for a sign that it has kept all.
    home.require_retention(&store, &config)?;
    let trusted = Trusted { checkpoint, anchor: store.anchor()? };
    let Taken { schedule, last, loss, unmended } =
        restore_headers(&mut spares, &genesis, &trusted, &mut store, progress)?;
    // The rest goes by what a start will find, which includes the open epoch above a mended seal.
    drop(store);
    let mut store = match unmended.is_empty() {
        true => ChainStore::open_in_home(home.dir(), &data, &genesis)?,
        false => ChainStore::open_to_mend(home.dir(), &data, &genesis, &mut |_| Ok(None))?,
    };
    let height = store.extent().headers;
    if height == Height::GENESIS {
        let cause = loss.map_or(String::new(), |loss| format!(": {loss:#}"));
        bail!("the archive has no block that can be taken{cause}");
    }
    let (snapshot, no_accounts) = restore_state(&archive, &genesis, &mut store, progress)?;

    let first_kept = store.first_kept(config.retention.body_blocks, genesis.window_blocks, height);
    let first_wanted = epochs.of(first_kept.min(snapshot.next()));
    let (held, mut lack) = (store.epochs_of(&store.stock().bodies), None);
    let with_headers = || (0..=epochs.of(height)).rev().filter(|it| !unmended.contains_key(it));
    // Those that a start executes come first and in order, so a stop leaves no hole that looks like damage.
    let (executed, older): (Vec<_>, Vec<_>) =
        with_headers().partition(|it| *it >= epochs.of(snapshot.next()));
    let in_order = executed.into_iter().rev().chain(older);
    for epoch in in_order.filter(|it| *it >= first_wanted || held.contains(it)) {
        progress(format!("the bodies from height {}", epochs.first_header(epoch)));
        // An earlier epoch that is still held waits for a keeper, so it may be the last copy.
        let restored = read_back_bodies(&store, epoch).and_then(|is_whole| {
            match is_whole && epoch < first_wanted {
                true => Ok(None),
                false => restore_bodies(&archive, &mut store, epoch, snapshot),
            }
        });
        let context = || format!("cannot take the bodies of epoch {epoch}");
        lack = lack.or(restored.with_context(context)?.map(|it| it.context(context())));
    }
    for epoch in with_headers().filter(|_| config.retention.keep_certificates) {
        progress(format!("the certificates from height {}", epochs.first_header(epoch)));
        let restored = restore_certificates(&archive, &schedule, &mut store, epoch);
        restored.with_context(|| format!("cannot take the certificates of epoch {epoch}"))?;
    }
    if let Some(lack) = unmended.into_values().next().or(no_accounts) {
        return Err(
            lack.context("all else is restored, but the node needs a peer or another archive")
        );
    }
    if let Some(lack) = lack {
        return Err(
            lack.context("all else is restored, but the node needs a peer to get its state")
        );
    }
    if let Some(loss) = loss {
        return Err(loss.context(format!(
            "all up to block {height} is restored, but the archive lacks the headers after it"
        )));
    }
    if let Some(file) = store.file_that_lost_headers() {
        bail!(
            "all up to block {height} is restored, but {} has lost later headers that the archive \
             lacks too, so the node needs a peer or a good copy of that file",
            file.display()
        );
    }
    let bodies_from = store.extent().earliest_body(height);
    Ok(Restored { height, snapshot, bodies_from, left_out: last.since(height) })
}

/// Takes the genesis accounts and the newest snapshot that is intact. Returns the height of that,
/// and why the genesis accounts are lacking if they are.
fn restore_state(
    archive: &Catalog,
    genesis: &Genesis,
    store: &mut ChainStore,
    progress: &dyn Fn(String),
) -> Result<(Height, Option<anyhow::Error>)> {
    let mut heights = archive.snapshot_heights();
    heights.retain(|&it| it <= store.extent().headers);
    for at in store.snapshots() {
        if unless_damaged(has_whole_snapshot(store, at))? != Some(true) {
            store.remove_snapshot(at)?;
        }
    }
    heights.extend(store.snapshots());
    heights.sort();
    let mut take = |at: Height| {
        if store.snapshots().contains(&at) {
            let manifest = store.snapshot_part(at, 0)?.context("it was just read")?;
            let restored = restore_references(archive, store, &decode(&manifest)?).map(|()| at);
            return restored
                .with_context(|| format!("cannot take the references up to block {at}"));
        }
        progress(format!("the snapshot at height {at}"));
        let restored = restore_snapshot(archive, genesis, store, at).map(|()| at);
        restored.with_context(|| format!("cannot take the snapshot at height {at}"))
    };
    let no_accounts = match take(Height::GENESIS) {
        Err(error) if is_lack(&error) => Some(error),
        taken => taken.map(|_| None)?,
    };
    for at in heights.into_iter().rev() {
        match take(at) {
            Err(error) if is_lack(&error) => {
                progress(format!("an earlier snapshot: {error:#}"));
            }
            taken => return Ok((taken?, no_accounts)),
        }
    }
    Ok((Height::GENESIS, no_accounts))
}

/// Whether it has as many parts as the first of them says.
fn has_whole_snapshot(store: &ChainStore, height: Height) -> io::Result<bool> {
    let mut parts = (0..).map_while(|index| store.snapshot_part(height, index).transpose());
    let manifest = parts.next().transpose()?.and_then(|first| decode::<Manifest>(&first).ok());
    let chunks = parts.try_fold(0, |count, part| part.map(|_| count + 1))?;
    Ok(manifest.is_some_and(|manifest| manifest.chunks() == chunks))
}

fn restore_snapshot(
    archive: &Catalog,
    genesis: &Genesis,
    store: &mut ChainStore,
    height: Height,
) -> Result<()> {
    let header = (height > Height::GENESIS).then(|| store.header(height)).transpose()?.flatten();
    let (mut parts, mut draft) = (archive.snapshot(height)?, store.draft_snapshot(height)?);
    let mut next = || anyhow::Ok(parts.next().context("a part is lacking")??);
    let manifest = next()?;
    let mut state = Restore::new(genesis, decode(&manifest)?, header.as_ref())?
        .keeping_keys_in(store.key_store());
    draft.append(&manifest)?;
    restore_references(archive, store, state.manifest())?;
    for index in 0..state.manifest().chunks() {
        let chunk = next()?;
        state.add(index, &chunk)?;
        draft.append(&state.to_stored(index, &chunk)?)?;
    }
    state.finish()?;
    Ok(draft.finish()?)
}

/// Takes what the node lacks of the log that a snapshot names, or cannot read.
fn restore_references(archive: &Catalog, store: &ChainStore, manifest: &Manifest) -> Result<()> {
    let (Some(wanted), log) = (manifest.log(), store.references()) else { return Ok(()) };
    let (size, held) = (wanted.frontier.size(), log.size());
    let is_intact = |number| log.entries(LogSegment::indexes(number, held)).is_ok();
    let is_held = |number| LogSegment::indexes(number, size).end <= held && is_intact(number);
    if let Some(first) = (0..LogSegment::count(size)).find(|&number| !is_held(number)) {
        for (number, entries) in (first..).zip(archive.log(&wanted.frontier, first)?) {
            let (own, entries) = (LogSegment::indexes(number, held), entries?);
            let replacement = entries.get(..own.count()).filter(|it| !it.is_empty());
            if let Some(replacement) = replacement.filter(|_| !is_intact(number)) {
                log.mend(number, replacement)?;
            }
            log.append(number * LogSegment::ENTRIES, &entries)?;
        }
    }
    ensure!(log.confirm(manifest.height(), &wanted.frontier)?, "the node's log stays damaged");
    Ok(log.sync()?)
}

/// Has the store forget the damaged bodies of `epoch`. Says whether it still has them all.
fn read_back_bodies(store: &ChainStore, epoch: u64) -> Result<bool> {
    let mut is_whole = true;
    for height in store.epochs().first_header(epoch).0
        ..=store.epochs().last(epoch).min(store.extent().headers).0
    {
        is_whole &= unless_damaged(store.body_bytes(Height(height)))?.flatten().is_some();
    }
    Ok(is_whole)
}

/// The node's last block of `epoch`.
fn last_block(store: &ChainStore, epoch: u64) -> Result<Checkpoint> {
    let last = store.header(store.epochs().last(epoch).min(store.extent().headers))?;
    Ok(Checkpoint::of(&last.context("the node lacks its last header")?))
}

/// Turns the error for a frame that no copy can give as it is into `None`, and keeps the first.
fn unless_lacking<T>(
    read: io::Result<Option<T>>,
    cause: &mut Option<io::Error>,
) -> Result<Option<T>> {
    match read {
        Err(error) if is_loss(&error) || is_cold(&error) => {
            cause.get_or_insert(error);
            Ok(None)
        }
        read => Ok(read?),
    }
}

/// Returns what is lacking of the bodies after `snapshot`, which the node needs with their
/// signatures. It shows any other that the archive lacks as a gap.
fn restore_bodies(
    archive: &Catalog,
    store: &mut ChainStore,
    epoch: u64,
    snapshot: Height,
) -> Result<Option<anyhow::Error>> {
    let first = store.epochs().first_header(epoch);
    let last = store.epochs().last(epoch).min(store.extent().headers);
    let (heights, headers) = (first.0..last.next().0, store.stored_headers(first..=last)?);
    let mut damage = None;
    for kind in [Kind::Bodies, Kind::Unsigned] {
        let lacking = Vec::from_iter(store.stock().signed.gaps(&heights).flatten());
        if lacking.is_empty() {
            break;
        }
        let mut series = archive.series_for(kind, last_block(store, epoch)?)?;
        for height in lacking.into_iter().map(Height) {
            let (contents, mut body) = (&headers[height.since(first) as usize].contents, None);
            let read = series.get(height.0, &mut |_, bytes| {
                verified_body(height, contents, bytes).map(|verified| body = Some(verified))
            });
            if let Some(body) = unless_lacking(read, &mut damage)?.and(body) {
                store.put_body(height, &body)?;
            }
        }
    }
    store.sync()?;
    let needed = first.max(snapshot.next()).0..last.next().0;
    let lacking = (!needed.is_empty()).then(|| store.stock().signed.gaps(&needed).next());
    Ok(lacking.flatten().map(|gap| match damage {
        Some(damage) => damage.into(),
        None => anyhow!("the archive lacks block {} or its signatures", gap.start),
    }))
}

/// Takes those that the archive has, and that verify.
fn restore_certificates(
    archive: &Catalog,
    schedule: &Schedule,
    store: &mut ChainStore,
    epoch: u64,
) -> Result<()> {
    let (last, mut found) = (last_block(store, epoch)?, Vec::new());
    let mut series = archive.series_for(Kind::Certificates, last)?;
    for height in (store.epochs().first_header(epoch).0..last.height.0).map(Height) {
        if unless_damaged(store.certificate(height))?.flatten().is_none()
            && let Some(bytes) =
                unless_lacking(series.get(height.0, &mut |_, _| Ok(())), &mut None)?
        {
            found.extend(store.header(height)?.zip(decode::<Certificate>(&bytes).ok()));
        }
    }
    let valid =
        found.into_par_iter().filter(|(header, own)| schedule.verify_commit(header, own).is_ok());
    valid.collect::<Vec<_>>().iter().try_for_each(|(_, own)| store.put_certificate(own))?;
    Ok(store.sync()?)
}
