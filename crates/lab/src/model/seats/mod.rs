//! The model check of the seat rule: one validator's real cores on two machines, and a chain that the
//! adversary runs.
//!
//! The other scenarios show that the chain is safe while no honest validator contradicts itself. These
//! show that none does, whatever becomes of its machines. The adversary commits blocks at will, chooses
//! the claims in them, answers for every peer, and proposes a second block wherever the validator has
//! prepared one. Beside one liar, two such prepare votes would be a fork.

mod chain;
mod machine;
mod progress;
mod scenario;
mod search;
mod system;

pub use scenario::SeatScenario;
pub use search::explore;
