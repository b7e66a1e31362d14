//! Holds `config.toml` to the retention that the home has had, so that no slip deletes history.

use std::io;
use std::path::PathBuf;

use keyturn_files::files;
use keyturn_store::{ChainStore, Custodian};

use super::{Config, Home, Retention};
use crate::archive;

impl Config {
    /// An address that is named twice counts once.
    pub(crate) fn keeper_count(&self) -> usize {
        self.keepers.iter().enumerate().filter(|(at, it)| !self.keepers[..*at].contains(it)).count()
    }

    /// What the store is to keep.
    pub(crate) fn store_retention(&self) -> keyturn_store::Retention {
        let Retention {
            keep_certificates, body_blocks, signature_blocks, discard_last_copy, ..
        } = self.retention;
        let keeper = match self.archive {
            Some(_) => Custodian::Archive,
            None if discard_last_copy => Custodian::Nobody,
            None => Custodian::Peer,
        };
        keyturn_store::Retention { keep_certificates, body_blocks, signature_blocks, keeper }
    }
}

impl Home {
    /// Lets the node's next start delete what `config.toml` no longer keeps. Returns those settings.
    pub fn accept_retention(&self) -> anyhow::Result<Retention> {
        let config = self.config()?;
        config.store_retention().record(&self.data_dir(), self.genesis()?.hash())?;
        if config.keepers.is_empty() && self.keepers_note().try_exists()? {
            std::fs::remove_file(self.keepers_note())?;
        }
        Ok(config.retention)
    }

    /// It exists once the node has named keepers, and until the operator accepts that it names none.
    fn keepers_note(&self) -> PathBuf {
        self.data_dir().join("keepers.named")
    }

    /// A failure stops nothing, since a full disk is when an operator names keepers.
    pub(crate) fn note_keepers(&self, config: &Config) {
        if !config.keepers.is_empty()
            && !self.keepers_note().exists()
            && let Err(error) = files::write_json(&self.keepers_note(), &true)
        {
            tracing::warn!(%error, "cannot note that the node has keepers");
        }
    }

    pub(crate) fn require_retention(&self, store: &ChainStore, new: &Config) -> anyhow::Result<()> {
        // With no archive, earlier releases asked nobody.
        let had_archive = self.data_dir().join(archive::ROOTS_FILE).exists();
        let likely_keeper = if had_archive { Custodian::Archive } else { Custodian::Nobody };
        let command =
            format!("run `keyturn node --accept-retention --home {}`", self.dir().display());
        self.note_keepers(new);
        let adopted = match new.keepers.is_empty() && self.keepers_note().exists() {
            true => Ok(Err("keepers")),
            false => store.adopt_retention(new.store_retention(), likely_keeper),
        };
        match adopted {
            Ok(Ok(())) => Ok(()),
            Ok(Err(setting)) => anyhow::bail!(
                "by `{setting}` in {}, this node would delete history that it has kept so \
                 far. Put the setting back. Or, to delete that history, {command}",
                self.config_path().display()
            ),
            Err(error) if error.kind() == io::ErrorKind::InvalidData => anyhow::bail!(
                "{error}. Check [retention] in config.toml, and {command} to record it again"
            ),
            Err(error) => Err(error.into()),
        }
    }
}
