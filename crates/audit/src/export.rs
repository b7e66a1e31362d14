//! Copies a node's history into an archive. It verifies no signature: an audit of the archive does.

use std::io;
use std::iter::Sum;
use std::ops::RangeInclusive;

use borsh::BorshSerialize;
use keyturn_archive::{Archive, Kind, Series};
use keyturn_chain::{Body, Handover, Height, Witnesses};
use rayon::iter::{IntoParallelIterator, ParallelIterator};
use serde::Serialize;

use crate::{BlockTally, Fault, Meter, NodeSource, Source, Stream};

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
    pub bodies: u64,
}

impl Sum for Exported {
    fn sum<I: Iterator<Item = Self>>(each: I) -> Self {
        each.fold(Self::default(), |sum, next| Self {
            headers: sum.headers + next.headers,
            certificates: sum.certificates + next.certificates,
            bodies: sum.bodies + next.bodies,
        })
    }
}

/// Adds what the node holds of the selection, and the archive lacks. It can be stopped at any time
/// and run again.
pub fn export(
    node: &NodeSource,
    archive: &Archive,
    selection: &Selection,
    progress: &(dyn Fn(BlockTally) + Sync),
) -> io::Result<Exported> {
    let (epochs, end) = (archive.epochs(), node.head().min(*selection.heights.end()));
    let (first, last) = (epochs.of(*selection.heights.start()), epochs.of(end));
    if selection.bodies && first == 0 && archive.numbers(Kind::Snapshots)?.first() != Some(&0) {
        let parts = node.snapshot(Height::GENESIS).map(|part| part.map_err(io::Error::other));
        archive.put_snapshot(Height::GENESIS, parts)?;
    }
    if end == Height::GENESIS {
        return Ok(Exported::default());
    }
    export_handovers(node, archive, first..=last)?;
    let meter = Meter::new(end.since(epochs.start(first)), progress);
    let export_window = |start: u64| {
        let window = start..(start + WINDOW_EPOCHS).min(last + 1);
        let each =
            window.into_par_iter().map(|epoch| export_epoch(node, archive, selection, epoch));
        let exported = each.sum::<io::Result<Exported>>()?;
        meter.count(exported.headers);
        Ok(exported)
    };
    (first..=last).step_by(WINDOW_EPOCHS as usize).map(export_window).sum()
}

/// Copies the handovers to the committees that start in the epochs `wanted`. Five years of them take
/// gigabytes, so it fetches none that is before those epochs or that the archive has.
fn export_handovers(
    node: &NodeSource,
    archive: &Archive,
    wanted: RangeInclusive<u64>,
) -> io::Result<()> {
    let epochs = archive.epochs();
    let before = node.committee_number_at(epochs.start(*wanted.start()).back(1)).unwrap_or(0);
    for handover in node.handovers_after(committee_reached(archive, before, *wanted.start())?) {
        let handover = handover.map_err(io::Error::other)?;
        let epoch = epochs.of(handover.committee.first_height);
        if epoch > *wanted.end() {
            break;
        } else if wanted.contains(&epoch) {
            archive.put_handover(&handover, |_| Ok(()))?;
        }
    }
    Ok(())
}

/// The last committee to which the archive's handovers lead with no gap, from the committee numbered
/// `before` that ends before `epoch` or runs into it. If there is a gap, that is `before`.
fn committee_reached(archive: &Archive, before: u32, epoch: u64) -> io::Result<u32> {
    let mut held = archive.numbers(Kind::Handovers)?;
    held.retain(|&start| start >= epoch);
    let last = held.last().and_then(|&start| archive.handover(start).ok());
    let reached = last.map(|Handover { committee, .. }| committee.number);
    Ok(reached.filter(|&number| number == before + held.len() as u32).unwrap_or(before))
}

fn export_epoch(
    node: &NodeSource,
    archive: &Archive,
    selection: &Selection,
    epoch: u64,
) -> io::Result<Exported> {
    let epochs = archive.epochs();
    let mut end = archive.next_header(epoch)?;
    if end <= epochs.last(epoch) {
        let of_epoch = |fault: Fault| io::Error::other(fault.of(format_args!("epoch {epoch}")));
        archive.put_run(&node.run(epoch).map_err(of_epoch)?)?;
        end = archive.next_header(epoch)?;
    }
    let (first, last, has_ended) = (epochs.first_header(epoch), end.back(1), epochs.is_start(end));
    // The last block's certificate is with the headers.
    let series = archive.series(Kind::Certificates, epoch);
    let certificates = copy(&series, first..=last.back(1), has_ended, |heights| {
        selection.certificates.then(|| node.certificates(heights))
    })?;
    let bodies = copy(&archive.series(Kind::Bodies, epoch), first..=last, has_ended, |heights| {
        selection.bodies.then(|| with_signatures(node.bodies(heights)))
    })?;
    Ok(Exported { headers: end.since(first), certificates: certificates + 1, bodies })
}

/// Ends before a body whose signatures the node has dropped, since that copy would keep out the
/// whole one of another node.
fn with_signatures(bodies: Stream<'_, Body>) -> Stream<'_, Body> {
    let is_stripped = |body: &Body| matches!(body.witnesses, Witnesses::Pruned(_));
    Box::new(bodies.take_while(move |body| !body.as_ref().is_ok_and(is_stripped)))
}

/// Adds what a series lacks of `heights` until the node lacks one too, and counts what it then has.
fn copy<'a, T: BorshSerialize>(
    series: &Series,
    heights: RangeInclusive<Height>,
    has_ended: bool,
    fetch: impl Fn(RangeInclusive<Height>) -> Option<Stream<'a, T>>,
) -> io::Result<u64> {
    let (first, last) = heights.into_inner();
    if has_ended && series.looks_whole()? {
        return Ok(last.next().since(first));
    }
    let (mut stream, mut next, mut has_failed) = (None, None, false);
    let supply = |height: u64| {
        if next.replace(height + 1) != Some(height) && !has_failed {
            stream = fetch(Height(height)..=last);
        }
        let value = stream.as_mut().filter(|_| !has_failed).and_then(Iterator::next);
        has_failed = value.is_none();
        value.transpose().map_err(io::Error::other)
    };
    let places = series.fill(first.0..last.next().0, supply, |_, _| Ok(()))?.places;
    let held = Vec::from_iter(places.iter().flatten().copied());
    if has_ended && held.len() == places.len() {
        series.put_table(&held)?;
    }
    Ok(held.len() as u64)
}
