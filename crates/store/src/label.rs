//! What a signing record says of itself, in its first page. Releases that wrote none ignore it.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::ValidatorId;
use keyturn_crypto::Hash;
use keyturn_files::files;

/// Which of its validator's recent votes a signer's guard holds.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Coverage {
    #[default]
    All,
    /// Those since it was made. Its keys may have signed before that.
    SinceMade,
    /// The same as `Unknown`. Releases up to 0.4.0 wrote it for a copy of one that had never signed.
    UnusedCopy,
    /// It was reset or copied.
    Unknown,
}

impl Coverage {
    pub fn is_unknown(self) -> bool {
        matches!(self, Self::UnusedCopy | Self::Unknown)
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Label {
    /// A node's record has its mark of being lost in place of this.
    pub coverage: Coverage,
    /// The signer that last served the node, and so may have served others. A guard names its own.
    pub signer: Option<Hash>,
    /// While it holds no vote: the keys that were made with it. It says nothing of older ones.
    pub fresh_keys: Vec<Hash>,
    /// The network whose node last opened the record. A guard names none.
    pub network: Option<Hash>,
    /// Whose votes a guard holds, once a node that names its validator has asked for one.
    pub validator: Option<ValidatorId>,
}

/// Tells a file from its copies. A rename, a reboot and a change of owner or mode all keep it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct FileId {
    inode: u64,
    born_ns: Option<u128>,
}

/// The magic numbers of ext4, XFS, Btrfs, F2FS, ZFS, tmpfs and overlayfs. Others, such as those of
/// the network and FUSE, may number their files anew at each mount.
const STABLE_FILE_SYSTEMS: [u32; 7] =
    [0xef53, 0x5846_5342, 0x9123_683e, 0xf2f5_2010, 0x2fc1_2fc1, 0x0102_1994, 0x794c_7630];

impl FileId {
    /// `None` where a reboot could pass for a copy.
    pub fn of(path: &Path) -> io::Result<Option<Self>> {
        let (kind, file) = (rustix::fs::statfs(path)?.f_type as u32, fs_err::metadata(path)?);
        let id = Self { inode: file.ino(), born_ns: files::birth_ns(&file) };
        Ok(STABLE_FILE_SYSTEMS.contains(&kind).then_some(id))
    }

    /// An inode alone is given out again, as to a backup that takes a deleted file's place.
    pub fn is_unique(self) -> bool {
        self.born_ns.is_some()
    }

    /// Whether `path` is another file than the one that it was `made_as`. One that was made with no
    /// id, and has one now, has come from another file system.
    pub fn is_another(made_as: Option<Self>, path: &Path) -> io::Result<bool> {
        let now = Self::of(path)?;
        Ok(made_as.map_or(now.is_some(), |id| id.differs_from(now)))
    }

    /// Whether a file that had this id when it was made is another now. A file system that gives
    /// no id cannot hold a file that was made with one.
    fn differs_from(self, now: Option<Self>) -> bool {
        // Release 0.3 stored a zero as it was given.
        let born = |id: Self| id.born_ns.filter(|ns| *ns != 0);
        now.is_none_or(|now| {
            self.inode != now.inode || born(self).zip(born(now)).is_some_and(|(a, b)| a != b)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_birth_time_of_zero_tells_nothing_and_the_inode_still_does() {
        let id = |inode, born_ns| FileId { inode, born_ns: Some(born_ns) };
        assert!(!id(1, 5).differs_from(Some(id(1, 0))) && !id(1, 0).differs_from(Some(id(1, 5))));
        assert!(id(1, 5).differs_from(Some(id(2, 0))) && id(1, 5).differs_from(Some(id(1, 6))));
    }
}
