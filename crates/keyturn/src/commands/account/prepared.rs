//! The keys that a wallet has made for a rekey that is still to come. Its backup has these, and
//! they have never been replaced, so the rekey takes no others.

use std::io;
use std::path::{Path, PathBuf};

use anyhow::Context;
use keyturn_crypto::Hash;

use crate::failure::{Result, failure};
use crate::files;
use crate::output::progress;

/// The wallet's file with their fingerprint.
pub struct Prepared(PathBuf);

impl Prepared {
    pub fn of(wallet: &Path) -> Self {
        Self(wallet.join("prepared"))
    }

    pub fn note(&self, keys: Hash) -> Result<()> {
        files::replace(&self.0, format!("{keys}\n").as_bytes())
    }

    /// Refuses a rekey to other keys than the prepared ones. `None` stands for keys that it would make.
    pub fn require(&self, keys: Option<Hash>) -> Result<()> {
        let cause = match self.read()? {
            prepared if prepared == keys.map(|keys| keys.to_string()) => return Ok(()),
            Some(prepared) => format!(
                "the wallet has prepared keys, and its backup may lack any others. Give the \
                 account those with --keys {prepared}"
            ),
            None => "these keys are not waiting for a rekey, so a later one may have replaced them"
                .to_owned(),
        };
        Err(failure("refused", format_args!("{cause}. To make new ones, use --prepare")))
    }

    /// Call this once the account has `keys`.
    pub fn end(&self, keys: Hash) -> Result<()> {
        if self.read()? != Some(keys.to_string()) {
            return Ok(());
        }
        std::fs::remove_file(&self.0).with_context(|| format!("cannot remove {}", self.0.display()))
    }

    fn read(&self) -> Result<Option<String>> {
        self.0.exists().then(|| Ok(files::read_text(&self.0)?.trim().to_owned())).transpose()
    }
}

pub fn await_backup(keys: Hash) -> Result<()> {
    progress("Once the wallet is backed up, enter yes to give the account the new keys:");
    let line = io::stdin().lines().next().transpose()?.unwrap_or_default();
    match line.trim().eq_ignore_ascii_case("yes") {
        true => Ok(()),
        false => Err(failure("refused", second_step(keys))),
    }
}

pub fn second_step(keys: Hash) -> String {
    format!(
        "Nothing is sent yet. Once the wallet is backed up, run `keyturn account rekey` on it with \
         --keys {keys}"
    )
}
