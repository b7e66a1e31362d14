//! The checkpoint beside a home's genesis. Every node writes the same one: the last block under
//! classical or retired keys alone, which names the first committee that their forger cannot sign for.

use anyhow::Result;
use keyturn_chain::{Checkpoint, Era, Genesis, TrustAnchor};
use keyturn_crypto::{Hash, Retired};
use keyturn_files::CheckpointFile;
use keyturn_storage::{ChainReader, ChainWriter};
use keyturn_store::ChainStore;

use super::{Config, Home};

impl Home {
    pub fn checkpoint_file(&self, genesis: &Genesis) -> CheckpointFile {
        CheckpointFile::beside(&self.genesis_path(), genesis.hash())
    }

    /// The checkpoint in `config`, or else the file's. A node with a post-quantum anchor takes only a
    /// file that names a later committee, since the anchor's scheme may be retired by now. Damage to
    /// the file does not stop that node.
    pub(crate) fn checkpoint(
        &self,
        genesis: &Genesis,
        config: &Config,
        store: &ChainStore,
    ) -> Result<Option<Checkpoint>> {
        if config.checkpoint.is_some() {
            return Ok(config.checkpoint);
        }
        let read = self.checkpoint_file(genesis).read();
        let header = match store.anchor()?.filter(|anchor| anchor.committee.is_post_quantum()) {
            Some(TrustAnchor { header, .. }) => read.unwrap_or_default().filter(|file| {
                file.height > header.height && file.next_committee != header.next_committee
            }),
            None => read?,
        };
        Ok(header.as_ref().map(Checkpoint::of))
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
    /// Writes `file` if there is none, or a retirement has left it too old.
    pub fn write_if_due(&mut self, file: &CheckpointFile, store: &ChainStore) -> Result<()> {
        let tip = store.extent().headers;
        if store.committee_hash(tip) != self.committee
            && let Some(committee) = store.committee_at(tip)?
        {
            *self = Self { committee: committee.hash(), retired: committee.retired().clone() };
        }
        if file.exists() && self.retired.is_empty() {
            return Ok(());
        }
        let Some(height) = Era::least_checkpoint(&store.eras(), &self.retired) else {
            return Ok(());
        };
        if file.read()?.is_none_or(|present| present.height < height)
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
