//! Copies a node's history into an archive. It verifies nothing: an audit of the archive does.

use std::io;
use std::iter::Sum;
use std::ops::RangeInclusive;

use borsh::BorshSerialize;
use keyturn_chain::{Body, Height, Witnesses};
use keyturn_store::{ArchiveWriter, EpochWriter};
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
    archive: &ArchiveWriter,
    selection: &Selection,
    progress: &(dyn Fn(BlockTally) + Sync),
) -> io::Result<Exported> {
    let (epochs, end) = (archive.epochs(), node.head().min(*selection.heights.end()));
    let (first, last) = (epochs.of(*selection.heights.start()), epochs.of(end));
    if selection.bodies
        && first == 0
        && let Some(mut draft) = archive.draft_genesis_accounts()?
    {
        node.genesis_accounts()
            .try_for_each(|part| draft.append(&part.map_err(io::Error::other)?))?;
        draft.finish()?;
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
    archive: &ArchiveWriter,
    wanted: RangeInclusive<u64>,
) -> io::Result<()> {
    let epochs = archive.epochs();
    let before = node.committee_number_at(epochs.start(*wanted.start()).back(1)).unwrap_or(0);
    for handover in node.handovers_after(archive.committee_reached(before, *wanted.start())?) {
        let handover = handover.map_err(io::Error::other)?;
        let epoch = epochs.of(handover.committee.first_height);
        if epoch > *wanted.end() {
            break;
        } else if wanted.contains(&epoch) {
            archive.put_handover(&handover)?;
        }
    }
    Ok(())
}

fn export_epoch(
    node: &NodeSource,
    archive: &ArchiveWriter,
    selection: &Selection,
    epoch: u64,
) -> io::Result<Exported> {
    let epochs = archive.epochs();
    if archive.next_header(epoch)? <= epochs.last(epoch) {
        let of_epoch = |fault: Fault| io::Error::other(fault.of(format_args!("epoch {epoch}")));
        archive.put_run(node.run(epoch).map_err(of_epoch)?)?;
    }
    let (first, last) = (epochs.first_header(epoch), archive.next_header(epoch)?.back(1));
    // The last block's certificate is with the headers.
    let certificates = copy(archive.certificates(epoch)?, last.back(1), |heights| {
        selection.certificates.then(|| node.certificates(heights))
    })?;
    let bodies = copy(archive.bodies(epoch)?, last, |heights| {
        selection.bodies.then(|| with_signatures(node.bodies(heights)))
    })?;
    Ok(Exported {
        headers: last.next().since(first),
        certificates: certificates.since(first) + 1,
        bodies: bodies.since(first),
    })
}

/// Ends before a body whose signatures the node has dropped. An archive is only appended to, so
/// that copy would keep out the whole one of another node.
fn with_signatures(bodies: Stream<'_, Body>) -> Stream<'_, Body> {
    let is_stripped = |body: &Body| matches!(body.witnesses, Witnesses::Pruned(_));
    Box::new(bodies.take_while(move |body| !body.as_ref().is_ok_and(is_stripped)))
}

/// Extends a file toward `last`, and returns the first height that it still lacks.
fn copy<'a, T: BorshSerialize>(
    mut writer: EpochWriter<T>,
    last: Height,
    fetch: impl FnOnce(RangeInclusive<Height>) -> Option<Stream<'a, T>>,
) -> io::Result<Height> {
    for value in fetch(writer.next_height()..=last).into_iter().flatten() {
        writer.append(&value.map_err(io::Error::other)?)?;
    }
    let next = writer.next_height();
    writer.finish().map(|()| next)
}
