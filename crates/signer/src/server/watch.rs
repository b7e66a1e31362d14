//! The threads that notice what the signer's next start would lack.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::{Result, ensure};
use keyturn_crypto::{Hash, SecretKey};
use keyturn_files::{KeyFile, KeyFiles, passphrase_from_environment};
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
            let mut lost = self.keys.read().clone();
            let (_, errors) = files.scan(Instant::now());
            let lasting = Vec::from_iter(files.lasting().0.iter().map(fingerprint));
            if lasting.iter().any(|key| lost.iter().all(|it| fingerprint(&it.secret) != *key)) {
                match store.list_readable() {
                    Ok(stored) => self.sign_with(&stored),
                    Err(error) => tracing::warn!("{error:#}"),
                }
            }
            drop(store);
            lost.retain(|key| !lasting.contains(&fingerprint(&key.secret)));
            let unknown = files.unreadable().filter(|path| lost.iter().all(|it| it.path != *path));
            if self.note_lost(&lost, unknown.count()) {
                tracing::warn!(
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
            if self.note_lost(&keys, 0) {
                tracing::warn!(keys = keys.len(), "the token has lost keys");
            }
        }
    }

    /// `unknown` counts the further files that it has never read. Says whether there is a loss to warn of.
    fn note_lost(&self, lost: &[KeyFile], unknown: usize) -> bool {
        let count = (lost.len() + unknown) as u64;
        *self.lost.write() = lost.iter().map(|it| fingerprint(&it.secret)).collect();
        self.metrics.lost_keys.swap(count, Relaxed) < count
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
