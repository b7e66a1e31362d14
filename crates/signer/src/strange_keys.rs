//! Which of a signer's keys may have voted elsewhere, so that its guard does not speak for them.

use std::io;
use std::path::Path;

use keyturn_crypto::Hash;
use keyturn_files::KeyFile;
use keyturn_store::KnownKeys;
use parking_lot::Mutex;

/// Answers from memory, so that a slow disk delays no renewal of the lease.
pub struct StrangeKeys {
    file: KnownKeys,
    known: Mutex<Vec<Hash>>,
}

impl StrangeKeys {
    pub fn open(dir: &Path) -> Self {
        let file = KnownKeys::beside(dir);
        Self { known: file.read().into(), file }
    }

    pub fn among(&self, held: &[KeyFile]) -> Vec<Hash> {
        let (held, known) =
            (held.iter().map(|key| key.secret.public().fingerprint()), self.known.lock());
        held.filter(|key| !known.contains(key)).collect()
    }

    pub fn on_made(&self, key: Hash) -> io::Result<()> {
        self.known.lock().push(key);
        self.file.add(&[key])
    }

    /// The node has found that none of `keys` is at work elsewhere. Its votes share its link, so it
    /// does not wait for the disk. If the write fails, it finds that again after the signer's restart.
    pub fn on_vouched(&self, keys: Vec<Hash>) -> io::Result<()> {
        self.known.lock().extend(&keys);
        let file = self.file.clone();
        let write =
            move || file.add(&keys).map_err(|error| tracing::warn!(%error, "cannot list the keys"));
        std::thread::Builder::new().spawn(write).map(drop)
    }
}
