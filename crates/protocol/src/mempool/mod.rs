//! Lanes: each validator sends its own batch to every peer, and proposals name batches by hash.

pub mod admission;
mod batch_store;
mod carriers;
mod drafts;
mod loans;
mod own_lane;
mod plan;
mod pre_verifying;
mod queue;
mod ration;

use keyturn_chain::control::Control;
use keyturn_chain::{Committee, Transfer};

pub use batch_store::{BatchStore, short};
pub use carriers::{Carriers, Helpers, Role};
pub use drafts::Drafts;
pub use loans::Loans;
pub use own_lane::OwnLane;
pub use plan::{Flush, LEAST_CARRIERS, Load, plan};
pub use pre_verifying::PreVerifying;
pub use ration::ration;

/// The size limits of one height, all derived from genesis and the committee.
#[derive(Debug, Clone, Copy, Default)]
pub struct Limits {
    /// All the batches that one proposal names.
    pub block: usize,
    /// A lane fills a batch with transfers up to this, and apart from them, with control messages.
    pub share: usize,
    /// One transfer.
    pub transfer: usize,
}

impl Limits {
    /// The most batches that one proposal names.
    pub const BATCHES: usize = 4 * Committee::MAX_MEMBERS;

    pub fn new(max_block_bytes: u32, committee: &Committee) -> Self {
        let block = max_block_bytes as usize;
        let share = block / 2 / committee.members.len().max(2);
        Self { block, share, transfer: Transfer::max_bytes(committee.version) }
    }

    /// The largest batch that an honest lane sends: each part may run over by its last item.
    pub fn batch(self) -> usize {
        2 * self.share + self.transfer + Control::MAX_BYTES + 64
    }
}
