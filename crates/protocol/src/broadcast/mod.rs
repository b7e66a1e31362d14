//! Carries every validator's items to all the others in few messages (journal/broadcast.md).
//!
//! Validators fall into *columns* by their ids, and an origin writes to its own column. A node takes
//! each other column from one member of it that is near, its *relay*, many items to a message. So most
//! bytes stay within a region, and the count of messages does not follow the load. A small committee
//! is one column.
//!
//! Each node chooses its own [`Sources`], so nobody has to agree on a layout, and a peer that has asked
//! for nothing gets everything directly. Votes are signed and blocks name batches by hash, so a relay
//! can cost only time.

mod item;
mod sources;
mod subscribers;

pub use item::{Item, Phase, Step};
use keyturn_chain::{Round, ValidatorId};
use keyturn_governance::Leaders;
pub use sources::{Neighbour, Sources, Standpoint};
pub use subscribers::{Haste, Subscribers, send_bundled};

/// How a committee is split.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Columns {
    count: u32,
    members: usize,
}

impl Default for Columns {
    fn default() -> Self {
        Self::new(1, 1)
    }
}

impl Columns {
    pub fn new(count: u32, members: usize) -> Self {
        Self { count, members }
    }

    pub fn has_relays(self) -> bool {
        self.count > 1
    }

    pub fn column(self, id: ValidatorId) -> u32 {
        id.0 % self.count
    }

    pub fn is_shared(self, a: ValidatorId, b: ValidatorId) -> bool {
        self.column(a) == self.column(b)
    }

    pub fn members(self) -> usize {
        self.members
    }

    /// About how many members a column has.
    pub fn length(self) -> usize {
        self.members.div_ceil(self.count as usize)
    }

    /// How many neighbours take one relay. Any others take its column directly, and the relay keeps its
    /// further places for when it stands in. While blocks are `heavy`, twice the mean would fill its link.
    pub fn places_of_a_relay(self, heavy: bool) -> usize {
        self.count as usize * if heavy { 1 } else { 2 }
    }

    /// A relay has as many subscribers as there are columns on average. Many more would make it late.
    fn max_subscribers(self) -> usize {
        2 * self.count as usize + 2
    }
}

/// In the later rounds of a height all goes directly, so that progress rests on no relay.
pub fn is_relayed(round: Round) -> bool {
    round < Leaders::FAST_ROUNDS
}
