//! The keys that a wallet has made for a rekey that is still to come.
//!
//! Each backup keeps this note after the rekey. So it also names the keys that the wallet had before,
//! and counts only while the account has those: a rekey never goes back to older keys.

use std::io;
use std::path::{Path, PathBuf};

use anyhow::Context;
use keyturn_client::AccountFile;
use keyturn_crypto::{Hash, Keyring, Keys};

use crate::failure::{BAD_INPUT, Result, WithCode, failure};
use crate::files;
use crate::output::progress;

/// The wallet's file `prepared`.
pub struct Prepared(PathBuf);

impl Prepared {
    pub fn of(wallet: &Path) -> Self {
        Self(wallet.join("prepared"))
    }

    pub fn note(&self, keys: Hash, older: &Keyring) -> Result<()> {
        let older = older.0.iter().map(|key| key.public().fingerprint());
        let lines = Vec::from_iter([keys].into_iter().chain(older).map(|it| format!("{it}\n")));
        files::replace(&self.0, lines.concat().as_bytes())
    }

    /// Refuses a rekey from the `present` keys to others than those that wait. `None` stands for keys
    /// that it would make.
    pub fn require(&self, present: &Keys, keys: Option<Hash>) -> Result<()> {
        let cause = match self.waiting(present)? {
            waiting if waiting == keys => return Ok(()),
            Some(waiting) => format!(
                "the wallet has prepared keys, and its backup may lack any others. Give the \
                 account those with --keys {waiting}"
            ),
            None => "these keys are not waiting for a rekey, so a later one may have replaced them"
                .to_owned(),
        };
        Err(failure("refused", format_args!("{cause}. To make new ones, use --prepare")))
    }

    /// The fingerprint of the keys that it names, whether or not the account has them by now.
    pub fn keys(&self) -> Result<Option<Hash>> {
        Ok(self.read()?.first().copied())
    }

    /// Call this once the account has `keys`.
    pub fn end(&self, keys: Hash) -> Result<()> {
        if self.read()?.first() != Some(&keys) {
            return Ok(());
        }
        std::fs::remove_file(&self.0).with_context(|| format!("cannot remove {}", self.0.display()))
    }

    /// The prepared keys, if they are known to be newer than the `present` ones.
    fn waiting(&self, present: &Keys) -> Result<Option<Hash>> {
        let lines = self.read()?;
        let Some((prepared, older)) = lines.split_first() else { return Ok(None) };
        let is_newer = present.iter().all(|key| older.contains(&key.fingerprint()))
            || AccountFile::read(files::directory_of(&self.0))?.keys.sole() == Some(present);
        Ok(is_newer.then_some(*prepared))
    }

    fn read(&self) -> Result<Vec<Hash>> {
        let text = self.0.exists().then(|| files::read_text(&self.0)).transpose()?;
        let lines: Result<_, _> =
            text.unwrap_or_default().split_whitespace().map(str::parse).collect();
        let damaged = || format!("{} is damaged; make new keys with --prepare", self.0.display());
        lines.ok().with_context(damaged).code(BAD_INPUT)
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
