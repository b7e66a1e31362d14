//! Carries prepare and commit votes in fewer messages, in a large committee (journal/relay.md).
//!
//! A message costs more than the vote in it. So validators fall into *columns* by their ids, and the
//! members of a column send their votes to each other. For each other column, a node asks one member
//! that is near it to pass the whole column's votes on, many to a message, and asks the rest for none.
//!
//! Each node chooses its own [`Sources`], so nobody has to agree on a layout, and a peer that has asked
//! for nothing gets every vote directly. Votes stay signed, so a relay can cost only time.

mod sources;
mod subscribers;

use keyturn_chain::{Ballot, Committee, Statement, ValidatorId};
pub use sources::Sources;
pub use subscribers::Subscribers;

use super::tuning::column_count;

/// How a committee is split.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Columns {
    count: u32,
    members: usize,
}

impl Default for Columns {
    fn default() -> Self {
        Self { count: 1, members: 0 }
    }
}

impl Columns {
    pub fn of(committee: &Committee) -> Self {
        let members = committee.members.len();
        Self { count: column_count(members), members }
    }

    pub fn column(self, id: ValidatorId) -> u32 {
        id.0 % self.count
    }

    pub fn is_shared(self, a: ValidatorId, b: ValidatorId) -> bool {
        self.column(a) == self.column(b)
    }
}

/// Proposals and skips go to everyone directly. They are rare, and skips come when relays may be dead.
pub fn is_relayed(statement: &Statement) -> bool {
    matches!(statement.ballot, Ballot::Prepare(_) | Ballot::Commit(_))
}
