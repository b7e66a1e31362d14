//! Where an audit gets its data. It trusts none of it.

use std::ops::RangeInclusive;
use std::{io, iter};

use keyturn_archive::{Archive, Inventory, Kind, Location};
use keyturn_chain::{Body, Certificate, Genesis, Handover, HeaderRun, Height};
use keyturn_crypto::Hash;

use crate::{Depth, Fault};

/// Values in order. It may end early, and nothing after an error counts.
pub type Stream<'a, T> = Box<dyn Iterator<Item = Result<T, Fault>> + Send + 'a>;

pub trait Source: Sync {
    /// The genesis hash that it claims.
    fn network(&self) -> Result<Hash, Fault>;

    /// A height in the last epoch that it claims, or 0 if it claims no block.
    fn head(&self) -> Height;

    /// Whether it is a node that cannot tell if the chain has later blocks.
    fn may_be_behind(&self) -> bool {
        false
    }

    /// Whether it claims any of the data that only `depth` reads.
    fn has_data_for(&self, depth: Depth) -> bool;

    /// The changes of committee. A fault comes with the first height that it touches, if known.
    fn handovers(&self)
    -> Box<dyn Iterator<Item = (Option<Height>, Result<Handover, Fault>)> + '_>;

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
}

#[derive(Debug)]
pub struct ArchiveSource {
    archive: Archive,
    inventory: Inventory,
}

impl ArchiveSource {
    pub fn open(location: &Location, genesis: &Genesis) -> io::Result<Self> {
        let archive = Archive::open(location, genesis)?;
        Ok(Self { inventory: archive.inventory()?, archive })
    }

    fn fault(&self, error: io::Error) -> Fault {
        let (location, fault) = (self.archive.bucket().location().to_string(), Fault::from(error));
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
        let claimed = self.archive.claimed_network().map_err(|error| self.fault(error))?;
        Ok(claimed.unwrap_or(self.archive.network()))
    }

    /// An empty archive claims epoch 0, so that it is reported as missing and does not pass.
    fn head(&self) -> Height {
        self.archive.epochs().last(self.inventory.last_epoch.unwrap_or(0))
    }

    fn has_data_for(&self, depth: Depth) -> bool {
        (depth.includes(Depth::Certificates) && self.inventory.has_certificates)
            || (depth.includes(Depth::Transfers) && self.inventory.has_bodies)
    }

    fn handovers(
        &self,
    ) -> Box<dyn Iterator<Item = (Option<Height>, Result<Handover, Fault>)> + '_> {
        Box::new(self.inventory.handover_epochs.iter().map(|&epoch| {
            let first_height = self.archive.epochs().first_header(epoch);
            (Some(first_height), self.archive.handover(epoch).map_err(|error| self.fault(error)))
        }))
    }

    fn named_committee(&self, first_height: Height) -> Result<Option<Hash>, Fault> {
        let named = self.archive.named_committee(self.archive.epochs().of(first_height));
        named.map_err(|error| self.fault(error))
    }

    /// In a directory, damage to any file of the epoch is a fault, whether or not this depth reads
    /// that file. A bucket charges for each byte, and its nodes scrub it.
    fn run(&self, epoch: u64) -> Result<HeaderRun, Fault> {
        let run = self.archive.run(epoch).map_err(|error| self.fault(error))?;
        if let Location::Directory(_) = self.archive.bucket().location() {
            let check =
                |kind| self.archive.series(kind, epoch).check().map_err(|it| self.fault(it));
            check(Kind::Certificates)?;
            if !check(Kind::Bodies)? {
                check(Kind::Unsigned)?;
            }
            if epoch == 0 {
                check(Kind::Snapshots)?;
            }
        }
        Ok(run)
    }

    fn certificates(&self, heights: RangeInclusive<Height>) -> Stream<'_, Certificate> {
        let epoch = self.archive.epochs().of(*heights.start());
        self.stream(self.archive.series(Kind::Certificates, epoch).items_from(heights.start().0))
    }

    fn bodies(&self, heights: RangeInclusive<Height>) -> Stream<'_, Body> {
        let epoch = self.archive.epochs().of(*heights.start());
        self.stream(self.archive.series(Kind::Bodies, epoch).items_from(heights.start().0))
    }

    fn unsigned_bodies(&self, heights: RangeInclusive<Height>) -> Stream<'_, Body> {
        let epoch = self.archive.epochs().of(*heights.start());
        self.stream(self.archive.series(Kind::Unsigned, epoch).items_from(heights.start().0))
    }

    fn snapshots(&self) -> Result<Vec<Height>, Fault> {
        Ok(self.archive.numbers(Kind::Snapshots)?.into_iter().map(Height).collect())
    }

    fn snapshot(&self, height: Height) -> Stream<'_, Vec<u8>> {
        self.stream(self.archive.series(Kind::Snapshots, height.0).items())
    }
}
