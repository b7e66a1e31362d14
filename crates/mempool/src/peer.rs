//! Whom a node hears from.

use keyturn_chain::ValidatorId;

/// The other end of a link. Safety never rests on it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Peer {
    /// It proved all the keys that the committee holds for it, even if those are not a whole suite.
    Validator(ValidatorId),
    /// Anyone else with the right genesis. The number names the link.
    Guest(u64),
}
