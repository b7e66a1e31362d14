use std::path::PathBuf;

use keyturn_archive::{Archive, Location};
use keyturn_chain::Genesis;
use tempfile::{TempDir, tempdir};

pub struct Scratch {
    pub dir: TempDir,
    pub archive: Archive,
}

/// The golden files rest on this genesis.
pub fn genesis() -> Genesis {
    let text = include_str!("../../../../golden/release-0.2/genesis.json");
    Genesis { epoch_blocks: 10, ..serde_json::from_str(text).unwrap() }
}

impl Scratch {
    pub fn new() -> Self {
        let dir = tempdir().unwrap();
        let archive = Archive::create(&Location::Directory(dir.path().into()), &genesis()).unwrap();
        Self { dir, archive }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn flip(&self, name: &str, at: usize) {
        let mut bytes = std::fs::read(self.path(name)).unwrap();
        bytes[at] ^= 1;
        std::fs::write(self.path(name), bytes).unwrap();
    }
}
