//! `addresses.json`: what the last node has left for the next, kept across the signer's restart.

use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use keyturn_chain::Format;
use keyturn_files::files;
use serde::{Deserialize, Serialize};

use super::Server;
use crate::link::Addresses;

const LOOK_EVERY: Duration = Duration::from_millis(200);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
struct AddressFile {
    format: Format,
    addresses: Addresses,
}

fn path(dir: &Path) -> PathBuf {
    dir.join("addresses.json")
}

/// They only say where to dial, so no start fails for them.
pub fn stored(dir: &Path) -> Addresses {
    let file = files::read_json(&path(dir), "a list of addresses");
    file.map(|file: AddressFile| file.addresses).unwrap_or_default()
}

impl Server {
    /// It has a thread of its own, since votes share their link with the request that brings them.
    pub(super) fn keep_addresses(&self) {
        let (path, mut stored) = (path(&self.dir), stored(&self.dir));
        loop {
            thread::sleep(LOOK_EVERY);
            let file = AddressFile { format: Format, addresses: self.addresses.lock().clone() };
            if file.addresses == stored {
                continue;
            }
            match files::write_json(&path, &file) {
                Ok(()) => stored = file.addresses,
                Err(error) => {
                    tracing::warn!(%error, "cannot write {}", path.display());
                    thread::sleep(PAUSE_AFTER_FAILURE);
                }
            }
        }
    }
}
