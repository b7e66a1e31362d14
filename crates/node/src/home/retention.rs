//! Holds `config.toml` to the retention that the home has had, so that no slip deletes history.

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
        let Retention { keep_certificates, body_blocks, signature_blocks, discard_last_copy } =
            self.retention;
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
        Ok(config.retention)
    }

    pub(crate) fn require_retention(&self, store: &ChainStore, new: &Config) -> anyhow::Result<()> {
        // With no archive, earlier releases asked nobody.
        let had_archive = self.data_dir().join(archive::ROOTS_FILE).exists();
        let likely_keeper = if had_archive { Custodian::Archive } else { Custodian::Nobody };
        let command =
            format!("run `keyturn node --accept-retention --home {}`", self.dir().display());
        match store.adopt_retention(new.store_retention(), likely_keeper) {
            Ok(Ok(())) => Ok(()),
            Ok(Err(setting)) => anyhow::bail!(
                "by `{setting}` in {}, this node would delete history that it has kept so \
                 far. Put the setting back. Or, to delete that history, {command}",
                self.config_path().display()
            ),
            Err(error) if error.kind() == std::io::ErrorKind::InvalidData => anyhow::bail!(
                "{error}. Check [retention] in config.toml, and {command} to record it again"
            ),
            Err(error) => Err(error.into()),
        }
    }
}
