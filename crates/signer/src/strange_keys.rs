//! Which of a signer's keys may have voted elsewhere, so that its guard does not speak for them.

use std::io;
use std::path::Path;

use keyturn_crypto::{Hash, Signer};
use keyturn_files::KeyFile;
use keyturn_store::KnownKeys;

use crate::Guard;

/// Answers from memory, so that a slow disk delays no renewal of the lease.
pub struct StrangeKeys {
    file: KnownKeys,
    /// `None` until the guard's first vote.
    known: Option<Vec<Hash>>,
}

impl StrangeKeys {
    pub fn open(dir: &Path, held: &[KeyFile], has_voted: bool) -> io::Result<Self> {
        let file = KnownKeys::beside(dir);
        // An earlier release kept no list.
        if has_voted && file.read()?.is_none() {
            file.vouch_for(&fingerprints(held))?;
        }
        Ok(Self { known: file.read()?, file })
    }

    pub fn among(&self, held: &[KeyFile]) -> Vec<Hash> {
        fingerprints(held).into_iter().filter(|key| self.includes(key)).collect()
    }

    fn includes(&self, key: &Hash) -> bool {
        self.known.as_ref().is_some_and(|known| !known.contains(key))
    }

    pub fn on_made(&mut self, key: Hash) -> io::Result<()> {
        self.known.iter_mut().for_each(|known| known.push(key));
        self.file.add(key)
    }

    /// `guard` has signed with `keys` at a new height. So the seat is here, and no `held` key is at
    /// work elsewhere.
    pub fn on_vote(
        &mut self,
        keys: &Signer,
        held: &[KeyFile],
        guard: &mut Guard,
    ) -> io::Result<()> {
        if keys.keys().iter().all(|key| self.includes(&key.fingerprint())) {
            guard.on_lacking_vote()?;
        }
        if self.known.is_none() || !self.among(held).is_empty() {
            let held = fingerprints(held);
            if let Err(error) = self.file.vouch_for(&held) {
                tracing::warn!(%error, "cannot note which keys are here");
            }
            self.known.get_or_insert_default().extend(held);
        }
        Ok(())
    }
}

fn fingerprints(keys: &[KeyFile]) -> Vec<Hash> {
    keys.iter().map(|key| key.secret.public().fingerprint()).collect()
}
