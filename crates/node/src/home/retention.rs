//! Holds `config.toml` to the retention that the home has had, so that no slip deletes history.

use keyturn_store::ChainStore;

use super::{Home, Retention};

impl From<Retention> for keyturn_store::Retention {
    fn from(Retention { keep_certificates, body_blocks, signature_blocks }: Retention) -> Self {
        Self { keep_certificates, body_blocks, signature_blocks }
    }
}

impl Home {
    /// Lets the node's next start delete what `config.toml` no longer keeps. Returns those settings.
    pub fn accept_retention(&self) -> anyhow::Result<Retention> {
        let (retention, network) = (self.config()?.retention, self.genesis()?.hash());
        keyturn_store::Retention::from(retention).record(&self.data_dir(), network)?;
        Ok(retention)
    }

    pub(crate) fn require_retention(
        &self,
        store: &ChainStore,
        new: Retention,
    ) -> anyhow::Result<()> {
        let command =
            format!("run `keyturn node --accept-retention --home {}`", self.dir().display());
        match store.adopt_retention(new.into()) {
            Ok(Ok(())) => Ok(()),
            Ok(Err(setting)) => anyhow::bail!(
                "by retention.{setting} in {}, this node would delete history that it has kept so \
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
