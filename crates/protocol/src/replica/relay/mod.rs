//! Carries votes, drafts and proposals in fewer messages, in a large committee (journal/relay.md).
//!
//! A message costs more than the vote in it. So validators fall into *columns* by their ids, and the
//! members of a column send their votes to each other. For each other column, a node asks one member
//! that is near it to pass the whole column's votes on, many to a message, and asks the rest for none.
//! A leader's draft and proposal take the same way, so that it need not write to every peer in turn.
//!
//! Each node chooses its own [`Sources`], so nobody has to agree on a layout, and a peer that has asked
//! for nothing gets every vote directly. Votes stay signed, so a relay can cost only time.

mod receive;
mod sources;
mod subscribers;

use keyturn_chain::{Committee, Round, ValidatorId};
use keyturn_ledger::Leaders;
pub use sources::Sources;
pub use subscribers::Subscribers;

use super::tuning::column_count;

/// How a committee is split.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Columns {
    count: u32,
    members: usize,
    are_in_use: bool,
}

impl Default for Columns {
    fn default() -> Self {
        Self { count: 1, members: 0, are_in_use: false }
    }
}

impl Columns {
    /// They are in use if the committee has at least `least_members`.
    pub fn of(committee: &Committee, least_members: usize) -> Self {
        let members = committee.members.len();
        // The simulator's seeds relay in committees that would have one column.
        let count = column_count(members).max(3);
        Self { count, members, are_in_use: members >= least_members }
    }

    pub fn column(self, id: ValidatorId) -> u32 {
        id.0 % self.count
    }

    pub fn is_shared(self, a: ValidatorId, b: ValidatorId) -> bool {
        self.column(a) == self.column(b)
    }

    /// About how many members a column has.
    fn length(self) -> usize {
        self.members / self.count as usize
    }
}

/// In the later rounds of a height all goes directly, so that progress rests on no relay.
pub fn is_relayed(round: Round) -> bool {
    round < Leaders::FAST_ROUNDS
}
