use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use borsh::BorshSerialize;
use keyturn_archive::{Archive, Catalog, Lineage, Location};
use keyturn_chain::{Checkpoint, Genesis, Height};
use keyturn_crypto::Hash;
use keyturn_store::Preamble;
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

/// The last block of `epoch` in a made-up history.
pub fn end_of(epoch: u64) -> Checkpoint {
    Checkpoint { height: Height(10 * epoch + 9), hash: Hash::raw(&epoch.to_le_bytes()) }
}

#[derive(Debug)]
struct MadeUp;

impl Lineage for MadeUp {
    fn end_of(&self, epoch: u64) -> io::Result<Checkpoint> {
        Ok(end_of(epoch))
    }
}

pub fn lineage() -> Arc<dyn Lineage> {
    Arc::new(MadeUp)
}

/// The bytes of an object with these frames.
pub fn framed(tag: [u8; 4], frames: impl Iterator<Item = (u64, impl BorshSerialize)>) -> Vec<u8> {
    let preamble = Preamble::new(tag, genesis().hash());
    let mut bytes = preamble.to_bytes();
    frames.for_each(|(key, value)| _ = preamble.framing().push(&mut bytes, key, &value).unwrap());
    bytes
}

pub fn flip(path: &Path, at: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[at] ^= 1;
    fs::write(path, bytes).unwrap();
}

impl Scratch {
    pub fn new() -> Self {
        let dir = tempdir().unwrap();
        let archive = Archive::create(&Location::Directory(dir.path().into()), &genesis()).unwrap();
        // A handle that has yet to look for the old layout.
        Self { archive: Archive::new(archive.bucket().clone(), &genesis()), dir }
    }

    pub fn catalog(&self) -> Catalog {
        Catalog::read(vec![self.archive.clone()], &genesis()).unwrap()
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn write(&self, name: &str, bytes: &[u8]) {
        fs::create_dir_all(self.path(name).parent().unwrap()).unwrap();
        fs::write(self.path(name), bytes).unwrap();
    }

    /// The files of a folder that have this ending, in order.
    pub fn files(&self, folder: &str, ending: &str) -> Vec<PathBuf> {
        let all =
            fs::read_dir(self.path(folder)).into_iter().flatten().map(|it| it.unwrap().path());
        let mut files = Vec::from_iter(all.filter(|it| it.to_str().unwrap().ends_with(ending)));
        files.sort();
        files
    }

    pub fn parts(&self, epoch: u64, ending: &str) -> Vec<PathBuf> {
        self.files(&format!("parts/{:012}-{}", end_of(epoch).height.0, end_of(epoch).hash), ending)
    }
}
