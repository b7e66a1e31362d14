//! The threads that notice what the signer's next start would lack.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::{Result, ensure};
use keyturn_crypto::{Hash, SecretKey};
use keyturn_files::{KeyFiles, passphrase_from_environment};
use keyturn_store::SigningRecord;

use super::Server;
use crate::TokenSettings;
use crate::fingerprints::Fingerprints;
use crate::token::is_known_to_open;

const SCAN_EVERY: Duration = Duration::from_millis(200);
/// A vote may have to wait for one of the token's searches.
const ASK_TOKEN_EVERY: Duration = Duration::from_secs(3);

impl Server {
    pub(super) fn start_watching(self: &Arc<Self>) -> io::Result<()> {
        let (server, key_dir) = (self.clone(), self.store.lock().key_dir());
        let has_token = key_dir.is_none();
        thread::Builder::new().spawn(move || match key_dir {
            Some(dir) => server.watch_key_files(KeyFiles::new(dir)),
            None => server.watch_token(),
        })?;
        let server = self.clone();
        thread::Builder::new().spawn(move || server.watch_other_files(has_token)).map(drop)
    }

    /// The fingerprints of the keys that would not sign after a restart.
    pub(super) fn lost_keys(&self) -> Vec<Hash> {
        match self.metrics.cannot_restart.load(Relaxed) {
            true => self.keys.read().iter().map(|it| fingerprint(&it.secret)).collect(),
            false => self.lost.read().clone(),
        }
    }

    /// Keeps `keys` and `lost` current. A slow file delays no vote, since none waits for the store.
    fn watch_key_files(&self, mut files: KeyFiles) {
        loop {
            // So that a key which is being made or erased does not look lost.
            let store = self.store.lock();
            let mut lost =
                Vec::from_iter(self.keys.read().iter().map(|it| fingerprint(&it.secret)));
            let (_, errors) = files.scan(Instant::now());
            let lasting = Vec::from_iter(files.lasting().0.iter().map(fingerprint));
            if files.are_sound()
                && lasting.iter().any(|key| !lost.contains(key))
                && let Err(error) = self.take_in(store.as_ref())
            {
                tracing::warn!("{error:#}");
            }
            drop(store);
            // One bad file keeps a signer from starting, with any of its keys.
            if files.are_sound() {
                lost.retain(|key| !lasting.contains(key));
            }
            if self.note_lost(&lost) {
                tracing::warn!(
                    keys = lost.len(),
                    error = errors.first().map(ToString::to_string),
                    "a restart would lose keys, since a key file is gone or cannot be read"
                );
            }
            thread::sleep(SCAN_EVERY);
        }
    }

    /// Keeps `lost` current. It asks for one key at a time, since votes would wait for a whole listing.
    fn watch_token(&self) {
        loop {
            thread::sleep(ASK_TOKEN_EVERY);
            let store = self.store.lock();
            let (mut keys, before) = (self.keys.read().clone(), self.lost.read().clone());
            keys.retain(|key| match store.holds(key) {
                Ok(is_held) => !is_held,
                Err(_) => before.contains(&fingerprint(&key.secret)),
            });
            drop(store);
            if self.note_lost(&Vec::from_iter(keys.iter().map(|it| fingerprint(&it.secret)))) {
                tracing::warn!(keys = keys.len(), "the token has lost keys");
            }
        }
    }

    /// Says whether there is a loss to warn of.
    fn note_lost(&self, lost: &[Hash]) -> bool {
        self.metrics.lost_keys.store(lost.len() as u64, Relaxed);
        std::mem::replace(&mut *self.lost.write(), lost.to_vec()) != lost && !lost.is_empty()
    }

    fn watch_other_files(&self, has_token: bool) {
        loop {
            let error = check_other_files(&self.dir, has_token).err().map(|it| format!("{it:#}"));
            if !self.metrics.cannot_restart.swap(error.is_some(), Relaxed) && error.is_some() {
                tracing::warn!(error, "this signer could not start again");
            }
            thread::sleep(SCAN_EVERY);
        }
    }
}

fn check_other_files(dir: &Path, has_token: bool) -> Result<()> {
    let guard = SigningRecord::path(dir);
    ensure!(SigningRecord::has_preamble(dir)?, "the guard {} is damaged", guard.display());
    if has_token {
        let settings = TokenSettings::path(dir);
        ensure!(settings.exists(), "{} is gone", settings.display());
        ensure!(
            is_known_to_open(passphrase_from_environment(&settings)?.as_ref()),
            "the PIN's file has changed since the login; if it is right, restart the signer"
        );
    }
    Fingerprints::of(dir, &[])?.check(dir)
}

fn fingerprint(key: &SecretKey) -> Hash {
    key.public().fingerprint()
}
