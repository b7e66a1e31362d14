//! What a node trusts beside genesis: its operator's checkpoints, and the anchor that it remembers.

use std::sync::Arc;

use keyturn_chain::{Checkpoint, Checkpoints, Height, TrustAnchor};

use super::{Settings, Stop};

#[derive(Debug, Clone)]
pub(crate) struct Trusted {
    /// The one from which the node starts.
    pub checkpoint: Option<Checkpoint>,
    pub anchor: Option<Arc<TrustAnchor>>,
    /// The blocks of all, which every history that the node takes must include.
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
    pub fn new(settings: &Settings, anchor: Option<TrustAnchor>, file: &str) -> Self {
        let (named, published) = (settings.checkpoint, settings.published_checkpoint);
        // A node writes that file itself, and so need not go back to it from a post-quantum anchor.
        let is_passed = |block: &Checkpoint| {
            let mut sound = anchor.iter().filter(|it| it.committee.is_post_quantum());
            named.is_none() && sound.any(|it| it.header.height >= block.height)
        };
        let checkpoint = Checkpoints::of(named, published.filter(|it| !is_passed(it))).latest;
        // That file has no checksum, so a flipped bit makes it name another block.
        let beside = "genesis.checkpoint (if that file is damaged, put back a good copy)";
        let given = [(named, "config.toml"), (published, beside)].into_iter();
        let given =
            given.filter_map(|(block, file)| Some((block?, format!("the checkpoint in {file}"))));
        let remembered = anchor.as_ref().map(|it| (it.block(), format!("the anchor {file}")));
        let blocks = given.chain(remembered);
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
