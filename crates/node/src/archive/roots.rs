//! `archive.roots`: the roots of the indexes that this node has worked out. It grows by 73 bytes an
//! epoch. A root that it loses costs no history, and is worked out again from the archive.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use keyturn_archive::index::{Root, Span};
use keyturn_crypto::Hash;
use keyturn_store::{Head, Preamble};

pub const FILE: &str = "archive.roots";
/// All frames have one size, so damage to one hides no other.
const FRAME_BYTES: usize = Head::BYTES + 9 + 44;

pub struct RootFile {
    file: File,
    preamble: Preamble,
    frames: usize,
}

impl RootFile {
    pub fn open(data: &Path, network: Hash) -> io::Result<(Self, BTreeMap<Span, Root>)> {
        let (path, preamble) = (data.join(FILE), Preamble::new(*b"aroo", network));
        let mut options = File::options();
        let mut file = options.read(true).write(true).create(true).truncate(false).open(&path)?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        if !preamble.starts(&path, &bytes)? {
            file.write_all_at(&preamble.to_bytes(), 0)?;
        }
        let frames = bytes.get(Preamble::BYTES..).unwrap_or_default().as_chunks::<FRAME_BYTES>().0;
        let intact = frames.iter().filter_map(|frame| preamble.framing().split(frame));
        let roots = intact.filter_map(|(_, payload)| borsh::from_slice(payload).ok()).collect();
        Ok((Self { file, preamble, frames: frames.len() }, roots))
    }

    pub fn add(&mut self, span: Span, root: Root) -> io::Result<()> {
        let mut frame = Vec::new();
        self.preamble.framing().push(&mut frame, self.frames as u64, &(span, root))?;
        assert_eq!(frame.len(), FRAME_BYTES);
        self.file.write_all_at(&frame, (Preamble::BYTES + self.frames * FRAME_BYTES) as u64)?;
        self.frames += 1;
        self.file.sync_data()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GOLDEN: &str =
        concat!(env!("CARGO_MANIFEST_DIR"), "/../../golden/archive-0.3/archive.roots");
    const NETWORK: Hash = Hash([7; 32]);

    fn root(epoch: u64) -> (Span, Root) {
        (Span::epoch(epoch), borsh::from_slice(&[epoch as u8; 44]).unwrap())
    }

    #[test]
    fn the_file_keeps_its_bytes_and_damage_to_any_of_them_costs_at_most_one_root() {
        let data = tempfile::tempdir().unwrap();
        let (open, path) =
            (|| RootFile::open(data.path(), NETWORK).unwrap(), data.path().join(FILE));
        let all = BTreeMap::from([1, 2, 3].map(root));
        all.iter().for_each(|(&span, &root)| open().0.add(span, root).unwrap());
        let golden = std::fs::read(GOLDEN).unwrap();
        assert_eq!(std::fs::read(&path).unwrap(), golden);
        for at in 0..golden.len() {
            let mut damaged = golden.clone();
            damaged[at] ^= 1;
            std::fs::write(&path, damaged).unwrap();
            let found = open().1;
            assert_eq!(found.len(), if at < Preamble::BYTES { 3 } else { 2 });
            assert!(found.iter().all(|(span, root)| all[span] == *root));
        }
    }
}
