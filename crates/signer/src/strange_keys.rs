//! Which of a signer's keys may have voted elsewhere, so that its guard does not speak for them.

use std::io;
use std::path::Path;

use keyturn_crypto::{Hash, PublicKey, Signer};
use keyturn_files::KeyFile;
use keyturn_store::KnownKeys;

use crate::Guard;

/// Answers from memory, so that a slow disk delays no renewal of the lease.
pub struct StrangeKeys {
    file: KnownKeys,
    /// `None` until the guard's first vote under this release.
    known: Option<Vec<Hash>>,
}

impl StrangeKeys {
    pub fn open(dir: &Path) -> io::Result<Self> {
        let file = KnownKeys::beside(dir);
        Ok(Self { known: file.read()?, file })
    }

    pub fn among(&self, held: &[KeyFile]) -> Vec<Hash> {
        let held = held.iter().map(|key| key.secret.public().fingerprint());
        held.filter(|key| self.includes(key)).collect()
    }

    fn includes(&self, key: &Hash) -> bool {
        self.known.as_ref().is_none_or(|known| !known.contains(key))
    }

    pub fn on_made(&mut self, key: Hash) -> io::Result<()> {
        self.known.iter_mut().for_each(|known| known.push(key));
        self.file.add_new(key)
    }

    /// `guard` has signed with `keys` at a new height. Its node may be far behind, so the other `held`
    /// keys count only at its first vote, with which a validator moves in.
    pub fn on_vote(
        &mut self,
        keys: &Signer,
        held: &[KeyFile],
        guard: &mut Guard,
    ) -> io::Result<()> {
        let used = Vec::from_iter(keys.keys().iter().map(PublicKey::fingerprint));
        let mut new = Vec::from_iter(used.iter().copied().filter(|key| self.includes(key)));
        if self.known.is_none() {
            new = self.among(held);
        } else if new == used {
            guard.on_lacking_vote()?;
        }
        if !new.is_empty()
            && let Err(error) = self.file.add(&new)
        {
            tracing::warn!(%error, "cannot note which keys have voted");
        }
        self.known.get_or_insert_default().extend(new);
        Ok(())
    }
}
