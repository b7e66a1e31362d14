//! Copies a node's history into an archive. It verifies no signature: an audit of the archive does.

use std::io;
use std::iter::Sum;
use std::ops::RangeInclusive;

use keyturn_archive::{Archive, Catalog, Kind, RunId, agree, any_of, if_intact, is_cold};
use keyturn_chain::{Checkpoint, Committee, Genesis, HeaderRun, Height};
use rangemap::RangeSet;
use rayon::iter::{IntoParallelIterator, ParallelIterator};
use serde::Serialize;

use crate::{BlockTally, Meter, NodeSource, Source};

/// Epochs are written this many at a time, so that a stopped export leaves few gaps.
const WINDOW_EPOCHS: u64 = 4;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Selection {
    /// Widened to whole epochs, since one seal covers an epoch.
    pub heights: RangeInclusive<Height>,
    pub certificates: bool,
    pub bodies: bool,
}

/// What an archive holds of the selected epochs after an export, whether or not that wrote it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct Exported {
    pub headers: u64,
    /// Blocks that have their own certificate. A seal is its block's own.
    pub certificates: u64,
    /// With their signatures.
    pub bodies: u64,
    /// Bodies that it has only without their signatures.
    #[serde(skip_serializing_if = "is_zero")]
    pub unsigned_bodies: u64,
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

impl Sum for Exported {
    fn sum<I: Iterator<Item = Self>>(each: I) -> Self {
        each.fold(Self::default(), |sum, next| Self {
            headers: sum.headers + next.headers,
            certificates: sum.certificates + next.certificates,
            bodies: sum.bodies + next.bodies,
            unsigned_bodies: sum.unsigned_bodies + next.unsigned_bodies,
        })
    }
}

/// Adds what the node holds of the selection, and the archive lacks. It can be stopped at any time
/// and run again.
pub fn export(
    node: &NodeSource,
    (archive, genesis): (&Archive, &Genesis),
    selection: &Selection,
    progress: &(dyn Fn(BlockTally) + Sync),
) -> io::Result<Exported> {
    let (epochs, end) = (archive.epochs(), node.head().min(*selection.heights.end()));
    let (first, last) = (epochs.of(*selection.heights.start()), epochs.of(end));
    let mut catalog = Catalog::read(vec![archive.clone()], genesis)?;
    if end > Height::GENESIS {
        require_same_history(node, &mut catalog, last)?;
    }
    if selection.bodies && first == 0 {
        let block = Checkpoint { height: Height::GENESIS, hash: archive.network() };
        let accounts = node.supply(Kind::Snapshots, block);
        match archive.copy_snapshot(block, (accounts, None), &mut |_, _| Ok(())) {
            Ok(false) => return Err(io::Error::other("the node lacks the genesis accounts")),
            Err(error) if !is_cold(&error) => return Err(error),
            _ => {}
        }
    }
    if end == Height::GENESIS {
        return Ok(Exported::default());
    }
    // An epoch's last block may call for a committee, without which no node can take that epoch.
    let reached = epochs.of(epochs.last(last).min(node.head()).next());
    export_handovers(node, &catalog, first..=reached)?;
    let meter = Meter::new(end.since(epochs.start(first)), progress);
    let export_window = |start: u64| {
        let window = start..(start + WINDOW_EPOCHS).min(last + 1);
        let each =
            window.into_par_iter().map(|epoch| export_epoch(node, &catalog, selection, epoch));
        let exported = each.sum::<io::Result<Exported>>()?;
        meter.count(exported.headers);
        Ok(exported)
    };
    (first..=last).step_by(WINDOW_EPOCHS as usize).map(export_window).sum()
}

fn run_of(node: &NodeSource, epoch: u64) -> io::Result<HeaderRun> {
    node.run(epoch).map_err(|fault| io::Error::other(fault.of(format_args!("epoch {epoch}"))))
}

/// Nothing has verified what the node says, so an export adds no second history to an archive.
fn require_same_history(node: &NodeSource, catalog: &mut Catalog, last: u64) -> io::Result<()> {
    let epochs = catalog.epochs();
    catalog.follow_own(|epoch| Some(RunId::of(epochs, &node.run(epoch.min(last)).ok()?).last))?;
    for epoch in catalog.listed_epochs().into_iter().rev().filter(|&epoch| epoch <= last) {
        let Some(held) = if_intact(catalog.intact_run(epoch))? else { continue };
        if agree(&held, &run_of(node, epoch)?) {
            break;
        }
        let cause = format!("the archive holds another history of epoch {epoch}");
        return Err(io::Error::new(io::ErrorKind::InvalidInput, cause));
    }
    Ok(())
}

/// Copies the handovers to the committees that start in the epochs `wanted`. Five years of them take
/// gigabytes, so it fetches none that is before those epochs or that the archive has.
fn export_handovers(
    node: &NodeSource,
    catalog: &Catalog,
    wanted: RangeInclusive<u64>,
) -> io::Result<()> {
    let epochs = catalog.epochs();
    let before = node.committee_at(epochs.start(*wanted.start()).back(1)).map_or(0, |it| it.number);
    let reached = committee_reached(node, catalog, before, *wanted.start())?;
    for handover in node.handovers_after(reached) {
        let handover = handover.map_err(io::Error::other)?;
        let epoch = epochs.of(handover.committee.first_height);
        if epoch > *wanted.end() {
            break;
        } else if handover.committee.hash() != handover.header.next_committee {
            let height = handover.header.height;
            let cause = format!("the node gives another committee than block {height} names");
            return Err(io::Error::other(cause));
        } else if wanted.contains(&epoch) {
            catalog.archive().add_handover(&handover)?;
        }
    }
    Ok(())
}

/// The last committee to which the archive's handovers lead with no gap, from the committee numbered
/// `before` that ends before `epoch` or runs into it. If there is a gap, that is `before`.
fn committee_reached(
    node: &NodeSource,
    catalog: &Catalog,
    before: u32,
    epoch: u64,
) -> io::Result<u32> {
    let mut held = catalog.handover_epochs();
    held.retain(|&start| start >= epoch);
    let last = held.last().and_then(|&start| catalog.handover(start).ok());
    // It may be left of blocks that all nodes then lost.
    let is_true = |it: &Committee| node.committee_at(it.first_height).is_none_or(|own| own == *it);
    let reached = last.map(|it| it.committee).filter(is_true).map(|it| it.number);
    Ok(reached.filter(|&number| number == before + held.len() as u32).unwrap_or(before))
}

fn export_epoch(
    node: &NodeSource,
    catalog: &Catalog,
    selection: &Selection,
    epoch: u64,
) -> io::Result<Exported> {
    let (archive, epochs) = (catalog.archive(), catalog.epochs());
    let end_of = |run: &HeaderRun| RunId::of(epochs, run).last;
    // The archive's headers may go beyond the node's last block.
    let (run, node_end) = match if_intact(catalog.run(epoch))? {
        Some(held) if end_of(&held).height >= epochs.last(epoch).min(node.head()) => {
            (held, node.head())
        }
        _ => (run_of(node, epoch)?, epochs.last(epoch)),
    };
    let (first, last) = (epochs.first_header(epoch).0, end_of(&run));
    // While an epoch is open, each export adds only its new blocks. Once it has ended, all of it goes
    // under its last block, where nodes look for it.
    let has_ended = epochs.is_last(last.height);
    let earlier = if_intact(catalog.blocks(epoch))?.into_iter().flatten().filter(|&it| it != last);
    let blocks = Vec::from_iter([last].into_iter().chain(earlier.filter(|_| !has_ended)));
    let reach = Checkpoint { height: last.height.min(node_end), ..last };
    let supply = |kind, is_selected: bool| {
        any_of(
            [catalog.supply(kind, last)]
                .into_iter()
                .chain(is_selected.then(|| node.supply(kind, reach))),
        )
    };
    let is_whole = |kind, keys| io::Result::Ok(has_ended && catalog.looks_whole(kind, last, keys)?);
    let count = |heights: &RangeSet<u64>| heights.iter().map(|it| it.end - it.start).sum::<u64>();
    let headers = run.headers.len() as u64;
    let mut held = Exported { headers, certificates: headers, bodies: headers, unsigned_bodies: 0 };
    // The last block's certificate is with the headers.
    let (kind, keys) = (Kind::Certificates, first..last.height.0);
    if !is_whole(kind, keys.clone())? {
        let supply = supply(kind, selection.certificates);
        held.certificates -=
            count(&archive.fill((kind, &blocks), keys, supply, &mut |_, _| Ok(()))?.lacking);
    }
    if !is_whole(Kind::Bodies, first..first + headers)? {
        let supply = |kind| supply(kind, selection.bodies);
        let missing = archive.copy_bodies((&run, &blocks), supply, |_, _| Ok(()))?.missing;
        held.unsigned_bodies = count(&missing.signatures);
        held.bodies -= count(&missing.bodies) + held.unsigned_bodies;
    }
    archive.add_run(&run).map(|()| held)
}
