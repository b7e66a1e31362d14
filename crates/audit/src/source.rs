//! Where an audit gets its data. It trusts none of it.

use std::ops::RangeInclusive;
use std::path::Path;
use std::{fs, io, iter};

use keyturn_chain::{Body, Certificate, Epochs, Format, Genesis, Handover, HeaderRun, Height};
use keyturn_crypto::Hash;
use keyturn_store::Archive;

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

    fn run(&self, epoch: u64) -> Result<HeaderRun, Fault>;

    /// Each block's own certificate. `heights` are of one epoch, and start with its first header.
    fn certificates(&self, heights: RangeInclusive<Height>) -> Stream<'_, Certificate>;

    /// `heights` are of one epoch, and start with its first header.
    fn bodies(&self, heights: RangeInclusive<Height>) -> Stream<'_, Body>;

    /// The parts of the snapshot of height 0.
    fn genesis_accounts(&self) -> Stream<'_, Vec<u8>>;
}

#[derive(Debug)]
pub struct ArchiveSource {
    archive: Archive,
    network: Result<Hash, Fault>,
    epochs: Epochs,
    last_epoch: u64,
    handover_epochs: Vec<u64>,
    has_certificates: bool,
    has_bodies: bool,
}

impl ArchiveSource {
    pub fn open(dir: &Path, genesis: &Genesis) -> io::Result<Self> {
        if !dir.is_dir() {
            let cause = format!("{} is not a directory", dir.display());
            return Err(io::Error::new(io::ErrorKind::NotFound, cause));
        }
        let (archive, epochs) = (Archive::new(dir, genesis.hash()), genesis.epochs());
        let path = Archive::genesis_path(dir);
        let network = if path.exists() { network_of(&path) } else { Ok(genesis.hash()) };
        let network = network.map_err(|fault| fault.of(path.display()));
        // An empty archive claims epoch 0, so that it is reported as missing and does not pass.
        let last_epoch = archive.last_epoch()?.unwrap_or(0);
        Ok(Self {
            handover_epochs: archive.handover_epochs()?,
            has_certificates: archive.has_certificates()?,
            has_bodies: archive.has_bodies()?,
            archive,
            network,
            epochs,
            last_epoch,
        })
    }
}

fn network_of(genesis: &Path) -> Result<Hash, Fault> {
    /// Read apart, since another version is not bad data.
    #[derive(serde::Deserialize)]
    struct Version {
        format: u16,
    }
    let bytes = fs::read(genesis)?;
    Format::try_from(serde_json::from_slice::<Version>(&bytes).map_err(Fault::bad)?.format)?;
    Ok(serde_json::from_slice::<Genesis>(&bytes).map_err(Fault::bad)?.hash())
}

fn stream<'a, T: Send + 'a>(
    items: io::Result<impl Iterator<Item = io::Result<T>> + Send + 'a>,
) -> Stream<'a, T> {
    match items {
        Ok(items) => Box::new(items.map(|item| Ok(item?))),
        Err(error) => Box::new(iter::once(Err(error.into()))),
    }
}

impl Source for ArchiveSource {
    fn network(&self) -> Result<Hash, Fault> {
        self.network.clone()
    }

    fn head(&self) -> Height {
        self.epochs.last(self.last_epoch)
    }

    fn has_data_for(&self, depth: Depth) -> bool {
        (depth.includes(Depth::Certificates) && self.has_certificates)
            || (depth.includes(Depth::Transfers) && self.has_bodies)
    }

    fn handovers(
        &self,
    ) -> Box<dyn Iterator<Item = (Option<Height>, Result<Handover, Fault>)> + '_> {
        Box::new(self.handover_epochs.iter().map(|&epoch| {
            (
                Some(self.epochs.first_header(epoch)),
                self.archive.handover(epoch).map_err(Fault::from),
            )
        }))
    }

    /// Damage to any file of the epoch is a fault, whether or not this depth reads that file.
    fn run(&self, epoch: u64) -> Result<HeaderRun, Fault> {
        let run = self.archive.run(epoch)?;
        self.archive.check_optional_files(epoch)?;
        Ok(run)
    }

    fn certificates(&self, heights: RangeInclusive<Height>) -> Stream<'_, Certificate> {
        stream(self.archive.certificates(self.epochs.of(*heights.start())))
    }

    fn bodies(&self, heights: RangeInclusive<Height>) -> Stream<'_, Body> {
        stream(self.archive.bodies(self.epochs.of(*heights.start())))
    }

    fn genesis_accounts(&self) -> Stream<'_, Vec<u8>> {
        stream(self.archive.genesis_accounts())
    }
}
