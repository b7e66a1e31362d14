//! Copies a node's history into an archive. It verifies no signature: an audit of the archive does.

use std::cell::Cell;
use std::io;
use std::iter::Sum;
use std::ops::RangeInclusive;

use borsh::BorshSerialize;
use keyturn_archive::{Archive, Kind, Place, Series, is_loss};
use keyturn_chain::{Body, Committee, Height, Witnesses, decode};
use keyturn_ledger::Manifest;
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
    archive: &Archive,
    selection: &Selection,
    progress: &(dyn Fn(BlockTally) + Sync),
) -> io::Result<Exported> {
    let (epochs, end) = (archive.epochs(), node.head().min(*selection.heights.end()));
    let (first, last) = (epochs.of(*selection.heights.start()), epochs.of(end));
    if selection.bodies && first == 0 && !has_snapshot(archive, Height::GENESIS)? {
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

/// Whether the archive has each part of the snapshot at `height`, under true checksums.
fn has_snapshot(archive: &Archive, height: Height) -> io::Result<bool> {
    match read_snapshot(archive, height) {
        Err(error) if is_loss(&error) => Ok(false),
        is_whole => is_whole,
    }
}

/// Reads the archive's snapshot at `height`, and says whether it is whole.
pub fn read_snapshot(archive: &Archive, height: Height) -> io::Result<bool> {
    archive.series(Kind::Snapshots, height.0).items().and_then(is_whole_snapshot)
}

/// Whether there are as many `parts` as the first of them says.
pub fn is_whole_snapshot<E>(
    mut parts: impl Iterator<Item = Result<Vec<u8>, E>>,
) -> Result<bool, E> {
    let manifest = parts.next().transpose()?.and_then(|first| decode::<Manifest>(&first).ok());
    let chunks = parts.try_fold(0, |count, part| part.map(|_| count + 1))?;
    Ok(manifest.is_some_and(|manifest| manifest.chunks() == chunks))
}

/// Copies the handovers to the committees that start in the epochs `wanted`. Five years of them take
/// gigabytes, so it fetches none that is before those epochs or that the archive has.
fn export_handovers(
    node: &NodeSource,
    archive: &Archive,
    wanted: RangeInclusive<u64>,
) -> io::Result<()> {
    let epochs = archive.epochs();
    let before = node.committee_at(epochs.start(*wanted.start()).back(1)).map_or(0, |it| it.number);
    let reached = committee_reached(node, archive, before, *wanted.start())?;
    for handover in node.handovers_after(reached) {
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
fn committee_reached(
    node: &NodeSource,
    archive: &Archive,
    before: u32,
    epoch: u64,
) -> io::Result<u32> {
    let mut held = archive.numbers(Kind::Handovers)?;
    held.retain(|&start| start >= epoch);
    let last = held.last().and_then(|&start| archive.handover(start).ok());
    // It may be left of blocks that all nodes then lost.
    let is_true = |it: &Committee| node.committee_at(it.first_height).is_none_or(|own| own == *it);
    let reached = last.map(|it| it.committee).filter(is_true).map(|it| it.number);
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
    let certificates = if has_ended && series.looks_whole()? {
        last.since(first)
    } else {
        let fetch = |heights| selection.certificates.then(|| node.certificates(heights));
        let places = copy(&series, first..=last.back(1), |_| true, fetch, |_| true)?;
        has_ended.then(|| series.note_places(&places)).transpose()?;
        places.iter().flatten().count() as u64
    };
    let (headers, series) = (end.since(first), archive.series(Kind::Bodies, epoch));
    let (bodies, unsigned_bodies) = if has_ended && series.looks_whole()? {
        (headers, 0)
    } else {
        let places = copy_bodies(selection.bodies.then_some(node), archive, first..=last)?;
        has_ended.then(|| series.note_places(&places)).transpose()?;
        let count = |kind| places.iter().flatten().filter(|it| it.kind == kind).count() as u64;
        (count(Kind::Bodies), count(Kind::Unsigned))
    };
    Ok(Exported { headers, certificates: certificates + 1, bodies, unsigned_bodies })
}

/// Bodies whose signatures the node has dropped go apart, where they keep out no whole copy.
fn copy_bodies(
    node: Option<&NodeSource>,
    archive: &Archive,
    heights: RangeInclusive<Height>,
) -> io::Result<Vec<Option<Place>>> {
    let (first, is_signed) =
        (*heights.start(), |body: &Body| !matches!(body.witnesses, Witnesses::Pruned(_)));
    let series = |kind| archive.series(kind, archive.epochs().of(first));
    // Most epochs are of one kind throughout, so this does not fetch on past an unsigned body.
    let while_signed = |heights| -> Option<Stream<'_, Body>> {
        Some(Box::new(
            node?.bodies(heights).take_while(move |it| it.as_ref().map_or(true, is_signed)),
        ))
    };
    let mut places =
        copy(&series(Kind::Bodies), heights.clone(), |_| true, while_signed, |_| true)?;
    let has_more_signed = Cell::new(false);
    for kind in [Kind::Unsigned, Kind::Bodies] {
        if places.contains(&None) && (kind == Kind::Unsigned || has_more_signed.get()) {
            let is_wanted = |height: Height| places[height.since(first) as usize].is_none();
            let fits = |body: &Body| {
                has_more_signed.set(has_more_signed.get() || is_signed(body));
                is_signed(body) == (kind == Kind::Bodies)
            };
            let fetch = |heights| Some(node?.bodies(heights));
            let found = copy(&series(kind), heights.clone(), is_wanted, fetch, fits)?;
            places.iter_mut().zip(found).for_each(|(old, new)| *old = old.or(new));
        }
    }
    Ok(places)
}

/// Adds each value of `heights` that a series lacks, if it is wanted and `fits`. It passes over those
/// that the node lacks too, unless that seems to have pruned them all. Returns the places of all that the series then has.
fn copy<'a, T: BorshSerialize>(
    series: &Series,
    heights: RangeInclusive<Height>,
    is_wanted: impl Fn(Height) -> bool,
    fetch: impl Fn(RangeInclusive<Height>) -> Option<Stream<'a, T>>,
    fits: impl Fn(&T) -> bool,
) -> io::Result<Vec<Option<Place>>> {
    let (first, last) = heights.into_inner();
    let (mut stream, mut next, mut holds_any) = (None, 0, None);
    let holds = |at: Height| fetch(at..=at).is_some_and(|mut it| it.next().is_some());
    let supply = |height: u64| {
        // A part that has just ended at a height asks for it once more.
        if holds_any == Some(false) || height + 1 == next || !is_wanted(Height(height)) {
            return Ok(None);
        }
        if std::mem::replace(&mut next, height + 1) != height || stream.is_none() {
            stream = fetch(Height(height)..=last);
        }
        let value = stream.as_mut().and_then(Iterator::next);
        holds_any.get_or_insert_with(|| {
            value.is_some() || holds(last) || holds(Height(height + 1).min(last))
        });
        stream.take_if(|_| value.is_none());
        Ok(value.transpose().map_err(io::Error::other)?.filter(&fits))
    };
    Ok(series.fill(first.0..last.next().0, supply, |_, _| Ok(()))?.places)
}
