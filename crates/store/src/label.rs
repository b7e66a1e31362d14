//! What a signing record says of itself, in its first page. Releases that wrote none ignore it.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::ValidatorId;
use keyturn_crypto::Hash;

/// Which of its validator's recent votes a signer's guard holds.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Coverage {
    #[default]
    All,
    /// Those since it was made. Its keys may have signed before that.
    SinceMade,
    /// It is a copy of one that had never signed. It may have been moved, or put back.
    UnusedCopy,
    /// It was reset or copied.
    Unknown,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Label {
    /// A node's record uses this only until its first vote, and otherwise its mark of being lost.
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
        let born = file.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let id = Self { inode: file.ino(), born_ns: born.map(|since| since.as_nanos()) };
        Ok(STABLE_FILE_SYSTEMS.contains(&kind).then_some(id))
    }

    /// Whether a file that had this id when it was made is another now. A file system that gives
    /// no id cannot hold a file that was made with one.
    pub fn differs_from(self, now: Option<Self>) -> bool {
        now.is_none_or(|now| {
            self.inode != now.inode || self.born_ns.zip(now.born_ns).is_some_and(|(a, b)| a != b)
        })
    }
}
