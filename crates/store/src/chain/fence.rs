//! Keeps older releases out of a data directory that they would harm.
//!
//! A release that cannot read a signing record marks it as lost, and one that cannot find a seal
//! deletes certificates. Neither asks for a directory's version, so each is stopped by something
//! that it reads before it changes anything.

use std::io;
use std::path::{Path, PathBuf};

use keyturn_chain::Committee;
use keyturn_crypto::{Hash, ProtocolVersion};

use super::ChainStore;
use crate::durable;
use crate::frame::Preamble;
use crate::layout::{Folder, SEALED};

/// Release 0.1 stops at any frame of the handovers' file that is no handover, and later ones read
/// only the keys that they expect. Every directory gets an empty frame with this key.
pub(super) const FENCE_KEY: u64 = u64::MAX;

/// Every release opens the sealed file of the highest number at its start. The one of this number
/// is a bare preamble, whose format version is that of the directory. With no such file, that is 1.
pub(super) const FENCE_NUMBER: u64 = 999_999_999_999;

/// The versions of a directory that holds something which release 0.2, 0.4.0 or 0.4.1 does not know.
const AFTER_0_2: u16 = 2;
const AFTER_0_4: u16 = 3;
const AFTER_0_4_1: u16 = 4;
const NEWEST_PROTOCOL_OF_0_2: ProtocolVersion = ProtocolVersion::V3;
const NEWEST_PROTOCOL_OF_0_4: ProtocolVersion = ProtocolVersion::V5;
const NEWEST_PROTOCOL_OF_0_4_1: ProtocolVersion = ProtocolVersion::V6;

#[derive(Debug)]
pub(super) struct Fence {
    path: PathBuf,
    preamble: Preamble,
    /// It was mended to the lowest version, so its opener must raise it for the newest committee.
    pub was_damaged: bool,
}

impl Fence {
    /// Refuses a directory of a later version, and mends a damaged fence.
    pub fn open(data: &Path, network: Hash) -> io::Result<Self> {
        let folder = Folder::new(data, network, SEALED);
        let (path, preamble) = (folder.path(FENCE_NUMBER), folder.preamble);
        let mut fence = Self { path, preamble, was_damaged: false };
        fence.was_damaged = fence.path.exists() && fence.raise(AFTER_0_2)?;
        Ok(fence)
    }

    /// Raises it above the releases that cannot read the blocks and votes of `committee`.
    pub fn raise_for(&self, committee: &Committee) -> io::Result<()> {
        match committee.version {
            version if version > NEWEST_PROTOCOL_OF_0_4_1 => self.raise(AFTER_0_4_1).map(drop),
            version if version > NEWEST_PROTOCOL_OF_0_4 => self.raise(AFTER_0_4).map(drop),
            version if version > NEWEST_PROTOCOL_OF_0_2 => self.raise(AFTER_0_2).map(drop),
            _ => Ok(()),
        }
    }

    /// Returns whether it had to write.
    fn raise(&self, least: u16) -> io::Result<bool> {
        let found = durable::if_present(fs_err::read(&self.path))?.unwrap_or_default();
        let bytes = |version| self.preamble.of_version(version).to_bytes();
        match (AFTER_0_2..=AFTER_0_4_1).find(|&version| found == bytes(version)) {
            Some(version) if version >= least => return Ok(false),
            Some(_) => {}
            None => {
                self.preamble.require_owner(&self.path, &found)?;
                self.preamble.starts(&self.path, &found)?;
            }
        }
        durable::replace(&self.path, &bytes(least)).map(|()| true)
    }
}

impl ChainStore {
    /// Makes release 0.2 refuse this directory for good. Call it before the first write that
    /// release 0.2 would misread. A newer protocol version does so by itself.
    pub fn shut_out_release_0_2(&self) -> io::Result<()> {
        self.0.fence.raise(AFTER_0_2).map(drop)
    }
}
