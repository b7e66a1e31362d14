//! The checkpoint beside a home's genesis. Every node writes the same one: the last block under
//! classical or retired keys alone, which names the first committee that their forger cannot sign for.

use anyhow::Result;
use keyturn_chain::{Checkpoint, Era, Genesis};
use keyturn_crypto::{Hash, Retired};
use keyturn_files::CheckpointFile;
use keyturn_storage::{ChainReader, ChainWriter};
use keyturn_store::ChainStore;

use super::Home;

impl Home {
    pub fn checkpoint_file(&self, genesis: &Genesis) -> CheckpointFile {
        CheckpointFile::beside(&self.genesis_path(), genesis.hash())
    }

    /// The checkpoint in that file. It counts beside any in `config.toml`.
    pub fn published_checkpoint(&self, genesis: &Genesis) -> Result<Option<Checkpoint>> {
        Ok(self.checkpoint_file(genesis).read()?.as_ref().map(Checkpoint::of))
    }
}

/// Keeps a home's checkpoint file up to date.
#[derive(Default)]
pub(crate) struct CheckpointWriter {
    /// The newest committee that it has read, and the schemes which that has retired.
    committee: Hash,
    retired: Retired,
}

impl CheckpointWriter {
    /// Writes `file` if there is none, or it is too old.
    pub fn write_if_due(&mut self, file: &CheckpointFile, store: &ChainStore) -> Result<()> {
        let tip = store.extent().headers;
        if store.committee_hash(tip) != self.committee
            && let Some(committee) = store.committee_at(tip)?
        {
            *self = Self { committee: committee.hash(), retired: committee.retired().clone() };
        }
        let Some(height) = Era::least_checkpoint(&store.eras(), &self.retired) else {
            return Ok(());
        };
        // Until the anchor is there, a power cut can take the block from every node, and all would wait for it.
        if file.read()?.is_none_or(|present| present.height < height)
            && store.anchor()?.is_some_and(|anchor| anchor.header.height >= height)
            && let Some(header) = store.header(height)?
        {
            let checkpoint = Checkpoint::of(&header);
            file.write(header)?;
            let file = file.path().display();
            tracing::info!(%checkpoint, %file, "publish this checkpoint beside the genesis file");
        }
        Ok(())
    }
}
