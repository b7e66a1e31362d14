//! The file that takes the accounts' long keys for which the memory has no room.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use keyturn_ledger::Scratch;

/// The keys of about 130,000 lattice accounts. A smaller network never writes to the file, so its
/// starts stay quick.
const KEYS_IN_MEMORY_BYTES: u64 = 256_000_000;

struct KeyScratch(File);

/// Bounds the memory that accounts' keys take in this process, with a file in `directory`. The file
/// has no name, so it goes away however the process ends.
pub fn spill_keys_into(directory: &Path) -> io::Result<()> {
    let file = tempfile::tempfile_in(directory)?;
    keyturn_ledger::spill_keys_to(KeyScratch(file), KEYS_IN_MEMORY_BYTES);
    Ok(())
}

impl Scratch for KeyScratch {
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_exact_at(bytes, offset)
    }
}
