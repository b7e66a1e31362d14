//! What a node trusts beside genesis: its operator's checkpoint, and the anchor that it remembers.

use std::sync::Arc;

use keyturn_chain::{Checkpoint, Height, TrustAnchor};

use super::Stop;

#[derive(Debug, Clone)]
pub(crate) struct Trusted {
    pub checkpoint: Option<Checkpoint>,
    pub anchor: Option<Arc<TrustAnchor>>,
    /// The blocks of both, which every history that the node takes must include.
    pub blocks: Vec<RequiredBlock>,
}

#[derive(Debug, Clone)]
pub(crate) struct RequiredBlock {
    pub block: Checkpoint,
    /// Where it is from, for the operator.
    pub source: String,
}

impl RequiredBlock {
    /// Stops the node if its verified history has another block there.
    pub fn check(&self, found: Checkpoint) -> Result<(), Stop> {
        if found.height != self.block.height || found == self.block {
            return Ok(());
        }
        Err(Stop::OtherHistory { found, required: self.block, named_by: self.source.clone() })
    }
}

impl Trusted {
    pub fn new(checkpoint: Option<Checkpoint>, anchor: Option<TrustAnchor>, file: &str) -> Self {
        let given = checkpoint.map(|block| (block, "the checkpoint in config.toml".to_owned()));
        let remembered = anchor.as_ref().map(|it| (it.block(), format!("the anchor {file}")));
        let blocks = given.into_iter().chain(remembered);
        let blocks = blocks.map(|(block, source)| RequiredBlock { block, source }).collect();
        Self { checkpoint, anchor: anchor.map(Arc::new), blocks }
    }

    /// The highest of its blocks, if that is above `tip`. Until the chain gets there, the keys of
    /// its newest committee may be in a forger's hands.
    pub fn ahead_of(&self, tip: Height) -> Option<&RequiredBlock> {
        let highest = self.blocks.iter().max_by_key(|required| required.block.height);
        highest.filter(|required| required.block.height > tip)
    }

    /// The anchor, unless there is a checkpoint from which it is not known to descend.
    pub fn tied_anchor(&self) -> Option<&TrustAnchor> {
        let is_tied = |anchor: &&TrustAnchor| {
            self.checkpoint.is_none() || anchor.checkpoint == self.checkpoint
        };
        self.anchor.as_deref().filter(is_tied)
    }
}
