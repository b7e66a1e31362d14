//! Archives: history as append-only files, one for each epoch and kind of data.
//!
//! Reading is strict, and every byte is under a checksum. A file that is absent gives
//! [`io::ErrorKind::NotFound`], one that ends inside a frame [`io::ErrorKind::UnexpectedEof`], and
//! any changed byte [`io::ErrorKind::InvalidData`].

mod items;
mod writer;

use std::io;
use std::path::{Path, PathBuf};

use keyturn_chain::{Body, Certificate, Handover, HeaderRun};
use keyturn_crypto::Hash;

pub use self::items::Items;
pub use self::writer::{ArchiveWriter, EpochWriter};
use crate::durable;
use crate::frame::damaged;
use crate::layout::{BODIES, CERTIFICATES, Folder, HANDOVERS, HEADERS, SNAPSHOTS};

/// Reads an archive. It verifies no hash and no signature.
#[derive(Debug, Clone)]
pub struct Archive {
    headers: Folder,
    handovers: Folder,
    certificates: Folder,
    bodies: Folder,
    snapshots: Folder,
}

impl Archive {
    /// The archive in `dir`, of the network whose genesis hash is `network`.
    pub fn new(dir: &Path, network: Hash) -> Self {
        let [headers, handovers, certificates, bodies, snapshots] =
            [HEADERS, HANDOVERS, CERTIFICATES, BODIES, SNAPSHOTS]
                .map(|kind| Folder::new(dir, network, kind));
        Self { headers, handovers, certificates, bodies, snapshots }
    }

    /// A copy of the genesis file, for convenience. An auditor brings its own.
    pub fn genesis_path(dir: &Path) -> PathBuf {
        dir.join("genesis.json")
    }

    /// The highest epoch that any file shows to have blocks.
    pub fn last_epoch(&self) -> io::Result<Option<u64>> {
        let mut last = self.handovers.numbers()?.pop().map(|epoch| epoch.saturating_sub(1));
        for folder in [&self.headers, &self.certificates, &self.bodies] {
            last = last.max(folder.numbers()?.pop());
        }
        Ok(last)
    }

    pub fn has_certificates(&self) -> io::Result<bool> {
        Ok(!self.certificates.numbers()?.is_empty())
    }

    pub fn has_bodies(&self) -> io::Result<bool> {
        Ok(!self.bodies.numbers()?.is_empty())
    }

    /// The epochs that start a committee, rising.
    pub fn handover_epochs(&self) -> io::Result<Vec<u64>> {
        self.handovers.numbers()
    }

    /// The handover to the committee that starts with `epoch`.
    pub fn handover(&self, epoch: u64) -> io::Result<Handover> {
        Items::open(&self.handovers, epoch)?.merge(|_, later| later)
    }

    /// The epoch's headers under the last certificate. A file has a frame for each time that the
    /// epoch was exported and had grown.
    pub fn run(&self, epoch: u64) -> io::Result<HeaderRun> {
        let run = Items::open(&self.headers, epoch)?.merge(|mut run: HeaderRun, later| {
            run.headers.extend(later.headers);
            HeaderRun { headers: run.headers, ..later }
        })?;
        if run.epoch == epoch {
            return Ok(run);
        }
        Err(damaged(&self.headers.path(epoch), format!("it holds epoch {}", run.epoch)))
    }

    /// Each block's own certificate from the epoch's first on, but for the seal.
    pub fn certificates(&self, epoch: u64) -> io::Result<Items<Certificate>> {
        Items::open(&self.certificates, epoch)
    }

    /// The bodies from the epoch's first on.
    pub fn bodies(&self, epoch: u64) -> io::Result<Items<Body>> {
        Items::open(&self.bodies, epoch)
    }

    /// The parts of the snapshot of height 0.
    pub fn genesis_accounts(&self) -> io::Result<Items<Vec<u8>>> {
        Items::open(&self.snapshots, 0)
    }

    /// Checks the checksums of the epoch's files that an archive may lack, if it has them. The
    /// genesis accounts count as epoch 0.
    pub fn check_optional_files(&self, epoch: u64) -> io::Result<()> {
        let accounts = (epoch == 0).then_some(&self.snapshots);
        for folder in [&self.certificates, &self.bodies].into_iter().chain(accounts) {
            if let Some(items) = durable::if_present(Items::<()>::open(folder, epoch))? {
                items.check()?;
            }
        }
        Ok(())
    }
}
