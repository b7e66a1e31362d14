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

/// The version of a directory that holds something which release 0.2 does not know.
const DIRECTORY_VERSION: u16 = 2;
const NEWEST_PROTOCOL_OF_0_2: ProtocolVersion = ProtocolVersion(3);

#[derive(Debug)]
pub(super) struct Fence {
    path: PathBuf,
    preamble: Preamble,
    bytes: Vec<u8>,
}

impl Fence {
    /// Refuses a directory of a later version, and mends a damaged fence.
    pub fn open(data: &Path, network: Hash) -> io::Result<Self> {
        let folder = Folder::new(data, network, SEALED);
        let bytes = folder.preamble.of_version(DIRECTORY_VERSION).to_bytes();
        let fence = Self { path: folder.path(FENCE_NUMBER), preamble: folder.preamble, bytes };
        if fence.path.exists() {
            fence.raise()?;
        }
        Ok(fence)
    }

    /// Raises it if release 0.2 cannot read the blocks and votes of `committee`.
    pub fn raise_for(&self, committee: &Committee) -> io::Result<()> {
        if committee.version > NEWEST_PROTOCOL_OF_0_2 { self.raise() } else { Ok(()) }
    }

    fn raise(&self) -> io::Result<()> {
        let found = durable::if_present(fs_err::read(&self.path))?.unwrap_or_default();
        if found == self.bytes {
            return Ok(());
        }
        self.preamble.require_owner(&self.path, &found)?;
        self.preamble.starts(&self.path, &found)?;
        durable::replace(&self.path, &self.bytes)
    }
}

impl ChainStore {
    /// Makes release 0.2 refuse this directory for good. Call it before the first write that
    /// release 0.2 would misread. A newer protocol version does so by itself.
    pub fn shut_out_release_0_2(&self) -> io::Result<()> {
        self.0.fence.raise()
    }
}
