//! Where the witnesses of recent bodies end, so that a body can be read without them.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use borsh::BorshDeserialize;
use keyturn_chain::{Height, encode};
use keyturn_storage::WitnessNote;

/// A node that is further behind than this takes a snapshot.
const SLOTS: u64 = 1 << 14;
const SLOT_BYTES: usize = 64;

/// A ring with one slot a height. It is never synced and has no checksums, since whoever uses a note
/// holds the result against a header.
#[derive(Debug)]
pub(super) struct WitnessNotes(PathBuf);

impl WitnessNotes {
    pub fn new(data: &Path) -> Self {
        Self(data.join("witnesses.cache"))
    }

    pub fn get(&self, height: Height) -> Option<WitnessNote> {
        let mut slot = [0; SLOT_BYTES];
        File::open(&self.0).ok()?.read_exact_at(&mut slot, offset_of(height)).ok()?;
        let (noted, note) = <(Height, WitnessNote)>::deserialize(&mut &slot[..]).ok()?;
        (noted == height).then_some(note)
    }

    pub fn put(&self, height: Height, note: WitnessNote) -> io::Result<()> {
        let mut slot = encode(&(height, note));
        slot.resize(SLOT_BYTES, 0);
        let file = File::options().write(true).create(true).truncate(false).open(&self.0)?;
        file.write_all_at(&slot, offset_of(height))
    }
}

fn offset_of(height: Height) -> u64 {
    height.0 % SLOTS * SLOT_BYTES as u64
}
