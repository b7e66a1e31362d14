//! `fingerprints.json`, by which a signer's start notices damage to its small files.
//!
//! Those files have no checksum, and with a flipped bit most still parse: as another secret, key,
//! owner or network. A fingerprint covers what a file means, so a new passphrase does not change it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use borsh::BorshSerialize;
use keyturn_chain::Format;
use keyturn_crypto::{Domain, Hash};
use keyturn_files::{KeyFile, files};
use serde::{Deserialize, Serialize};

use crate::{Credential, Role, Served, TokenSettings};

const FORMAT: u32 = 1;

pub const RESTORE: &str = "restore the file from a backup of the signer's directory";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fingerprints {
    format: u32,
    /// By path within the signer's directory.
    files: BTreeMap<PathBuf, Hash>,
}

impl Fingerprints {
    /// Those of the files in `dir` as they are now, and of `keys` that are files there.
    pub fn of(dir: &Path, keys: &[KeyFile]) -> Result<Self> {
        let mut files = Vec::new();
        for path in [Role::Node, Role::Operator].map(|role| role.file_in(dir)) {
            let Credential { address, role, secret } = Credential::read(&path).context(RESTORE)?;
            files.push((path, fingerprint(&(address, role, secret))));
        }
        let token = TokenSettings::read(dir).context(RESTORE)?;
        if let Some(keys) = token.and_then(|settings| settings.keys) {
            files.push((TokenSettings::path(dir), fingerprint(&keys.owner)));
        }
        files.extend(last_served(dir)?.map(|served| (served_path(dir), served.network)));
        files.extend(keys.iter().map(|key| (key.path.clone(), key.secret.public().fingerprint())));
        let within = |(path, hash): (PathBuf, _)| Some((path.strip_prefix(dir).ok()?.into(), hash));
        Ok(Self { format: FORMAT, files: files.into_iter().filter_map(within).collect() })
    }

    /// Fails if a file has changed since the last [`Self::write`]. Files may have come and gone.
    pub fn check(&self, dir: &Path) -> Result<()> {
        let path = Self::path(dir);
        if !path.exists() {
            return Ok(());
        }
        let remedy = || format!("delete {}, which the next start writes again", path.display());
        let stored: Self =
            files::read_json(&path, "a signer's fingerprints").with_context(remedy)?;
        ensure!(stored.format == FORMAT, "its format {} is unknown: {}", stored.format, remedy());
        for (file, now) in &self.files {
            ensure!(
                stored.files.get(file).is_none_or(|then| then == now),
                "{} has changed since the signer last ran: {RESTORE}, or, if it is right, {}",
                dir.join(file).display(),
                remedy()
            );
        }
        Ok(())
    }

    /// A key file that cannot be read keeps its fingerprint, by which its repair is checked.
    pub fn write(mut self, dir: &Path) -> Result<()> {
        let path = Self::path(dir);
        let stored = files::read_json::<Self>(&path, "a signer's fingerprints");
        for (file, then) in stored.into_iter().flat_map(|stored| stored.files) {
            if dir.join(&file).exists() {
                self.files.entry(file).or_insert(then);
            }
        }
        files::write_json(&path, &self).with_context(|| path.display().to_string())
    }

    fn path(dir: &Path) -> PathBuf {
        dir.join("fingerprints.json")
    }
}

fn fingerprint(value: &impl BorshSerialize) -> Hash {
    Hash::of(Domain::new("keyturn/1/signer-file"), value)
}

#[derive(Serialize, Deserialize)]
struct ServedFile {
    /// Release 0.2 wrote none.
    format: Option<Format>,
    #[serde(flatten)]
    served: Served,
}

/// Like the guard it is written in place, so that a full disk stops no takeover. Only the process
/// changes, within the first sector, and a mix of two names neither.
pub fn note_served(dir: &Path, served: Served) -> std::io::Result<()> {
    files::overwrite_json(&served_path(dir), &ServedFile { format: Some(Format), served })
}

pub fn served_path(dir: &Path) -> PathBuf {
    dir.join("served.json")
}

pub fn last_served(dir: &Path) -> Result<Option<Served>> {
    let path = served_path(dir);
    let read = || files::read_json(&path, "a signer's note").map(|file: ServedFile| file.served);
    let served = path.exists().then(read).transpose();
    served.context("delete the file, and the signer serves the first node that asks")
}
