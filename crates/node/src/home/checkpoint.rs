//! The checkpoint beside a home's genesis. Every node writes the same one: the last block under
//! classical keys alone, which names the first post-quantum committee.

use anyhow::Result;
use keyturn_chain::{Checkpoint, Genesis};
use keyturn_files::CheckpointFile;
use keyturn_storage::{ChainReader, ChainWriter};
use keyturn_store::ChainStore;

use super::{Config, Home};

impl Home {
    pub fn checkpoint_file(&self, genesis: &Genesis) -> CheckpointFile {
        CheckpointFile::beside(&self.genesis_path(), genesis.hash())
    }

    /// The checkpoint in `config`, or else the file's. A node with a post-quantum anchor does not
    /// need the file, so damage to it does not stop that node.
    pub(crate) fn checkpoint(
        &self,
        genesis: &Genesis,
        config: &Config,
        store: &ChainStore,
    ) -> Result<Option<Checkpoint>> {
        let is_anchored = store.anchor()?.is_some_and(|it| it.committee.suite.strength() > 0);
        if config.checkpoint.is_some() || is_anchored {
            return Ok(config.checkpoint);
        }
        Ok(self.checkpoint_file(genesis).read()?.as_ref().map(Checkpoint::of))
    }
}

/// Writes `file` if there is none, and `store` holds the first post-quantum handover.
pub(crate) fn write_checkpoint_if_due(file: &CheckpointFile, store: &ChainStore) -> Result<()> {
    if file.exists() {
        return Ok(());
    }
    let eras = store.eras();
    // The first era follows no handover, or one in a gap that is not checked yet.
    if let Some(first @ 1..) = eras.iter().position(|era| era.suite.strength() > 0)
        && let Some(header) = store.header(eras[first].from_height.back(1))?
    {
        let checkpoint = Checkpoint::of(&header);
        file.write(header)?;
        let file = file.path().display();
        tracing::info!(%checkpoint, %file, "publish this checkpoint beside the genesis file");
    }
    Ok(())
}
