//! Copies a node's history into an archive. It verifies all that it writes against the genesis, since
//! nothing in an archive is ever replaced, and a false object would hide the true one.

use std::io;
use std::iter::Sum;
use std::ops::RangeInclusive;

use keyturn_archive::{
    Archive, Catalog, Certifier, Kind, RunId, agree, any_of, if_intact, is_cold,
};
use keyturn_chain::{Checkpoint, Genesis, HeaderRun, Height, Schedule};
use keyturn_crypto::Hash;
use rangemap::RangeSet;
use rayon::iter::{IntoParallelIterator, ParallelIterator};
use serde::Serialize;

use crate::{BlockTally, Fault, Meter, NodeSource, Source};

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

/// Adds what the node holds of the selection, and the archive lacks or has lost. So it reads all of the
/// selection back. It can be stopped at any time and run again.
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
        export_genesis_accounts(node, archive, genesis)?;
    }
    if end == Height::GENESIS {
        return Ok(Exported::default());
    }
    // The node's newest epoch grows meanwhile, and its last block may call for a committee, without which
    // no node can take that epoch. So its headers are read before the handovers.
    let newest = run_of(node, last)?;
    let reached = epochs.of(RunId::of(epochs, &newest).last.height.next());
    let schedule =
        export_handovers(node, (&catalog, genesis), first..=reached, newest.next_committee)?;
    let run_of = |epoch| if epoch == last { Ok(newest.clone()) } else { run_of(node, epoch) };
    let meter = Meter::new(end.since(epochs.start(first)), progress);
    let export_window = |start: u64| {
        let window = start..(start + WINDOW_EPOCHS).min(last + 1);
        let each = window
            .into_par_iter()
            .map(|epoch| export_epoch((node, &run_of), (&catalog, &schedule), selection, epoch));
        let exported = each.sum::<io::Result<Exported>>()?;
        meter.count(exported.headers);
        Ok(exported)
    };
    (first..=last).step_by(WINDOW_EPOCHS as usize).map(export_window).sum()
}

fn run_of(node: &NodeSource, epoch: u64) -> io::Result<HeaderRun> {
    node.run(epoch).map_err(|fault| io::Error::other(fault.of(format_args!("epoch {epoch}"))))
}

/// Whoever has a past quorum's keys can sign another history, so an export adds no second one.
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

fn export_genesis_accounts(
    node: &NodeSource,
    archive: &Archive,
    genesis: &Genesis,
) -> io::Result<()> {
    let supply = node.supply(Kind::Snapshots, archive.block_of_state(None));
    match archive.copy_snapshot((genesis, None), (supply, None)) {
        Ok(false) => {
            Err(io::Error::other("the node lacks the genesis accounts, or gives false ones"))
        }
        Err(error) if !is_cold(&error) => Err(error),
        _ => Ok(()),
    }
}

/// Verifies the committees up to the epochs `wanted`, and copies the handovers to those that start in
/// them. Five years of handovers take gigabytes, so it asks the node only for those past the archive's.
/// It fails unless it gets to the committee `last`.
fn export_handovers(
    node: &NodeSource,
    (catalog, genesis): (&Catalog, &Genesis),
    wanted: RangeInclusive<u64>,
    last: Hash,
) -> io::Result<Schedule> {
    let mut schedule = Schedule::new(genesis).map_err(io::Error::other)?;
    for epoch in catalog.handover_epochs().into_iter().filter(|epoch| epoch <= wanted.end()) {
        // One that no header names may be left of blocks that all nodes then lost.
        let Ok(Some(named)) = catalog.named_committee(epoch) else { break };
        let held = catalog.handover(epoch).ok().filter(|it| it.committee.hash() == named);
        if named != schedule.newest().hash()
            && held.is_none_or(|it| schedule.hand_over(&it).is_err())
        {
            break;
        }
    }
    let lacking = || io::Error::other("the node does not give the committee that its headers name");
    let mut handovers = node.handovers_after(schedule.newest().number);
    while schedule.newest().hash() != last {
        let handover = handovers.next().ok_or_else(lacking)?.map_err(io::Error::other)?;
        let epoch = catalog.epochs().of(handover.committee.first_height);
        if epoch > *wanted.end() {
            return Err(lacking());
        }
        let what = format_args!("the node's handover to epoch {epoch}");
        schedule.hand_over(&handover).map_err(|it| io::Error::other(Fault::from(it).of(what)))?;
        if wanted.contains(&epoch) {
            catalog.archive().add_handover(&handover)?;
        }
    }
    Ok(schedule)
}

fn export_epoch(
    (node, run_of): (&NodeSource, &impl Fn(u64) -> io::Result<HeaderRun>),
    (catalog, schedule): (&Catalog, &Schedule),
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
        _ => {
            let (run, what) = (run_of(epoch)?, format_args!("the node's epoch {epoch}"));
            run.verify(schedule).map_err(|it| io::Error::other(Fault::from(it).of(what)))?;
            (run, epochs.last(epoch))
        }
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
    let count = |heights: &RangeSet<u64>| heights.iter().map(|it| it.end - it.start).sum::<u64>();
    let (headers, certifier) = (run.headers.len() as u64, Certifier::new(&run, schedule));
    // The last block's certificate is with the headers.
    let lacking_certificates = {
        let supply = certifier.verified(supply(Kind::Certificates, selection.certificates));
        let check = &mut |key, bytes: &[u8]| certifier.of_block(Height(key), bytes).map(drop);
        archive.fill((Kind::Certificates, &blocks), first..last.height.0, supply, check)?.lacking
    };
    let supply = |kind| supply(kind, selection.bodies);
    let missing = archive.copy_bodies((&run, &blocks), supply, |_, _| Ok(()))?.missing;
    archive.add_run(&run)?;
    Ok(Exported {
        headers,
        certificates: headers - count(&lacking_certificates),
        bodies: headers - count(&missing.bodies) - count(&missing.signatures),
        unsigned_bodies: count(&missing.signatures),
    })
}
