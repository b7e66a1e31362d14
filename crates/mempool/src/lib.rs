//! Carries transfers from a client to a block, with no I/O, clock or threads.
//!
//! [`admission`] keeps a transfer until it has an outcome. Each validator broadcasts its own
//! batches in its *lane*, and proposals name batches by hash.

pub mod admission;
mod ahead;
mod batch_store;
mod carriers;
mod controls;
pub mod credit;
mod drafts;
mod fair;
mod intake;
mod offer_name;
mod peer;
mod pending;
mod pre_verifying;
mod queue;
mod ration;
mod tempo;

use keyturn_chain::control::Control;
use keyturn_chain::{Committee, Transfer};

pub use ahead::{AHEAD_BLOCKS, Ahead};
pub use batch_store::{BATCH_LIFE, BatchStore, MAX_WAITING, short};
pub use carriers::{Carrier, Carriers, Prospect};
pub use controls::Controls;
pub use drafts::{Draft, Drafts};
pub use fair::FairQueue;
pub use intake::Intake;
pub use offer_name::OfferName;
pub use peer::Peer;
pub use pending::{Arrival, Passing, Pending, Tally};
pub use pre_verifying::PreVerifying;
pub use queue::size;
pub use ration::{GUEST_BYTES_A_SECOND, LEAST_RATION, MESSAGE_COST_BYTES, Ration};
pub use tempo::Tempo;

/// The number of commits after which an offer with no outcome is made again.
pub const REOFFER_BLOCKS: u64 = 3;

/// The size limits of one height, all derived from genesis and the committee.
#[derive(Debug, Clone, Copy, Default)]
pub struct Limits {
    /// All the batches that one proposal names.
    pub block: usize,
    /// A lane's part of half a block. A node passes one peer no more than this at one height.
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

    /// A lane fills a batch with transfers up to this.
    pub fn transfers(self) -> usize {
        2 * self.share
    }

    /// The largest batch that an honest lane sends: it may run over by its last item.
    pub fn batch(self) -> usize {
        self.transfers() + self.transfer + Control::MAX_BYTES + 64
    }

    /// A lane sends no further batch while more than this of its bytes wait for a block.
    pub fn lane(self) -> usize {
        2 * self.batch()
    }
}
