//! Where an audit gets its data. It trusts none of it.

use std::ops::RangeInclusive;
use std::{io, iter};

use borsh::BorshDeserialize;
use keyturn_archive::{Archive, Catalog, Inventory, Kind, Location, Series};
use keyturn_chain::merkle::Frontier;
use keyturn_chain::{
    Body, Certificate, Checkpoint, Genesis, Handover, HeaderRun, Height, LogEntry, decode,
};
use keyturn_crypto::Hash;
use keyturn_ledger::Manifest;
use keyturn_storage::LogSegment;

use crate::{Depth, Fault};

/// Values in order. It may end early, and nothing after an error counts.
pub type Stream<'a, T> = Box<dyn Iterator<Item = Result<T, Fault>> + Send + 'a>;

pub trait Source: Sync {
    /// The genesis hash that it claims.
    fn network(&self) -> Result<Hash, Fault>;

    /// A height in the last epoch that it claims, or 0 if it claims no block.
    fn head(&self) -> Height;

    /// Waits for a later head, and says whether there may be one. A source that is followed so
    /// keeps its head at the end of an epoch, until the last time.
    fn await_more(&self) -> bool {
        false
    }

    /// Whether it is a node that cannot tell if the chain has later blocks.
    fn may_be_behind(&self) -> bool {
        false
    }

    /// The last block whose body or signatures it is still fetching, if it is a node that says so.
    fn last_awaited(&self) -> Option<Height> {
        None
    }

    /// Whether it claims any of the data that only `depth` reads.
    fn has_data_for(&self, depth: Depth) -> bool;

    /// The changes of committee. A fault comes with the first height that it touches, if known.
    fn handovers(&self)
    -> Box<dyn Iterator<Item = (Option<Height>, Result<Handover, Fault>)> + '_>;

    /// Those after the committee `number`.
    fn handovers_after(
        &self,
        number: u32,
    ) -> Box<dyn Iterator<Item = (Option<Height>, Result<Handover, Fault>)> + '_> {
        Box::new(self.handovers().skip(number as usize))
    }

    /// The committee that its headers name for the epoch that starts at this height. Only a source
    /// that may hold handovers of lost blocks need tell.
    fn named_committee(&self, _first_height: Height) -> Result<Option<Hash>, Fault> {
        Ok(None)
    }

    fn run(&self, epoch: u64) -> Result<HeaderRun, Fault>;

    /// Each block's own certificate. `heights` are of one epoch.
    fn certificates(&self, heights: RangeInclusive<Height>) -> Stream<'_, Certificate>;

    /// `heights` are of one epoch.
    fn bodies(&self, heights: RangeInclusive<Height>) -> Stream<'_, Body>;

    /// The same, where bodies without their signatures will do.
    fn unsigned_bodies(&self, heights: RangeInclusive<Height>) -> Stream<'_, Body> {
        self.bodies(heights)
    }

    /// The heights of the snapshots from which an execution can start, rising.
    fn snapshots(&self) -> Result<Vec<Height>, Fault> {
        Ok(vec![Height::GENESIS])
    }

    /// The parts of one of those.
    fn snapshot(&self, height: Height) -> Stream<'_, Vec<u8>>;

    /// The lasting references that one of those names, in pieces.
    fn references(&self, _log: &Frontier) -> Stream<'_, Vec<LogEntry>> {
        Box::new(iter::empty())
    }
}

#[derive(Debug)]
pub struct ArchiveSource {
    catalog: Catalog,
    inventory: Inventory,
}

impl ArchiveSource {
    pub fn open(location: &Location, genesis: &Genesis) -> io::Result<Self> {
        Self::through(location, genesis, None)
    }

    /// Of an archive that holds several histories, it gives the one that has `checkpoint`.
    pub fn through(
        location: &Location,
        genesis: &Genesis,
        checkpoint: Option<Checkpoint>,
    ) -> io::Result<Self> {
        let mut catalog = Catalog::read(vec![Archive::open(location, genesis)?], genesis)?;
        checkpoint.map_or(Ok(()), |block| catalog.follow(block))?;
        Ok(Self { inventory: catalog.inventory()?, catalog })
    }

    fn items<T: BorshDeserialize + Send + 'static>(
        &self,
        kinds: &[Kind],
        from: Height,
    ) -> Stream<'_, T> {
        let each =
            kinds.iter().map(|&kind| self.catalog.series(kind, self.catalog.epochs().of(from)));
        let series: io::Result<Series> = each.collect();
        self.stream(series.map(|series| series.items(from.0)))
    }

    /// In a directory, damage to any file of the epoch is a fault, whether or not this depth reads
    /// that file. A bucket charges for each byte, and its nodes scrub it.
    fn checked_run(&self, epoch: u64) -> io::Result<HeaderRun> {
        let (run, epochs) = (self.catalog.run(epoch)?, self.catalog.epochs());
        self.catalog.require_no_shorter_rival(&run)?;
        let first = epochs.first_header(epoch).0;
        let end = first + run.headers.len() as u64;
        if let Some(height) = self.inventory.unfinished.filter(|&it| epochs.of(it) == epoch) {
            let cause = format!("manifests/ lacks the headers up to block {height}: export again");
            return Err(io::Error::new(io::ErrorKind::NotFound, cause));
        }
        if let Location::Directory(_) = self.catalog.archive().bucket().location() {
            let check = |kind, keys| self.catalog.series(kind, epoch)?.check(keys);
            check(Kind::Certificates, first..end - 1)?;
            if !check(Kind::Bodies, first..end)? {
                check(Kind::Unsigned, first..end)?;
            }
            let snapshots = self.catalog.snapshot_heights();
            for &height in snapshots.iter().filter(|&&it| epochs.of(it) == epoch) {
                self.check_snapshot(height, snapshots.iter().copied().rfind(|&it| it < height))?;
            }
        }
        Ok(run)
    }

    /// Reads a snapshot, and the segments of its log that the one `before` it does not have whole.
    fn check_snapshot(&self, height: Height, before: Option<Height>) -> io::Result<()> {
        self.catalog
            .snapshot_series(height)?
            .items::<Vec<u8>>(0)
            .try_for_each(|it| it.map(drop))?;
        let log_of = |height| {
            let manifest: Manifest =
                decode(&self.catalog.snapshot(height).ok()?.next()?.ok()?).ok()?;
            Some(manifest.log()?.frontier.clone())
        };
        let from = before.and_then(log_of).map_or(0, |log| log.size() / LogSegment::ENTRIES);
        match log_of(height).map(|log| self.catalog.log(&log, from).map(drop)) {
            // As with any absent object, only a depth that needs it fails.
            Some(Err(error)) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Ok(()),
        }
    }

    fn fault(&self, error: io::Error) -> Fault {
        let (location, fault) =
            (self.catalog.archive().bucket().location().to_string(), Fault::from(error));
        Fault { cause: format!("{}/{}", location.trim_end_matches('/'), fault.cause), ..fault }
    }

    fn stream<'a, T: Send + 'a>(
        &'a self,
        items: io::Result<impl Iterator<Item = io::Result<T>> + Send + 'a>,
    ) -> Stream<'a, T> {
        match items {
            Ok(items) => Box::new(items.map(|item| item.map_err(|error| self.fault(error)))),
            Err(error) => Box::new(iter::once(Err(self.fault(error)))),
        }
    }
}

impl Source for ArchiveSource {
    fn network(&self) -> Result<Hash, Fault> {
        let archive = self.catalog.archive();
        let claimed = archive.claimed_network().map_err(|error| self.fault(error))?;
        if claimed.is_some_and(|it| it != archive.network()) && archive.require_network().is_ok() {
            return Err(Fault::bad(
                "the archive's genesis.json is damaged, and its other objects are of this network. \
                 It is only a copy, so delete it or let a node mend it",
            ));
        }
        Ok(claimed.unwrap_or(archive.network()))
    }

    /// An empty archive claims epoch 0, so that it is reported as missing and does not pass.
    fn head(&self) -> Height {
        self.catalog.epochs().last(self.inventory.last_epoch.unwrap_or(0))
    }

    fn has_data_for(&self, depth: Depth) -> bool {
        (depth.includes(Depth::Certificates) && self.inventory.has_certificates)
            || (depth.includes(Depth::Transfers) && self.inventory.has_bodies)
    }

    fn handovers(
        &self,
    ) -> Box<dyn Iterator<Item = (Option<Height>, Result<Handover, Fault>)> + '_> {
        Box::new(self.inventory.handover_epochs.iter().map(|&epoch| {
            let first_height = self.catalog.epochs().first_header(epoch);
            (Some(first_height), self.catalog.handover(epoch).map_err(|error| self.fault(error)))
        }))
    }

    fn named_committee(&self, first_height: Height) -> Result<Option<Hash>, Fault> {
        let named = self.catalog.named_committee(self.catalog.epochs().of(first_height));
        named.map_err(|error| self.fault(error))
    }

    fn run(&self, epoch: u64) -> Result<HeaderRun, Fault> {
        self.checked_run(epoch).map_err(|error| self.fault(error))
    }

    fn certificates(&self, heights: RangeInclusive<Height>) -> Stream<'_, Certificate> {
        self.items(&[Kind::Certificates], *heights.start())
    }

    fn bodies(&self, heights: RangeInclusive<Height>) -> Stream<'_, Body> {
        self.items(&[Kind::Bodies], *heights.start())
    }

    fn unsigned_bodies(&self, heights: RangeInclusive<Height>) -> Stream<'_, Body> {
        self.items(&[Kind::Bodies, Kind::Unsigned], *heights.start())
    }

    fn snapshots(&self) -> Result<Vec<Height>, Fault> {
        Ok(self.catalog.snapshot_heights())
    }

    fn snapshot(&self, height: Height) -> Stream<'_, Vec<u8>> {
        self.stream(self.catalog.snapshot(height))
    }

    fn references(&self, log: &Frontier) -> Stream<'_, Vec<LogEntry>> {
        self.stream(self.catalog.log(log, 0))
    }
}
