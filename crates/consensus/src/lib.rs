//! All that decides what a validator signs. The protocol is Simplex, one height at a time.
//!
//! The [`Core`] takes an [`Input`] and returns [`Action`]s. It alone holds the [`Signer`], and it
//! knows no clock, peer or batch. Its caller chooses when to give up on a round, which block to
//! propose and whom to ask. No such choice can make it sign against the rules.
//!
//! Read `interface`, `voting` and `own_votes` for the voting rules, and then `recovery` for when a
//! restarted validator may sign. Comments name the rules as `docs/specification.md` does, under
//! "Consensus". `keyturn-lab model` explores this code exhaustively.

mod answer;
mod certificates;
mod interface;
mod machine;
mod own_votes;
mod recovery;
mod seating;
mod signer;
mod vote_set;
mod voting;

pub use answer::{Answer, Inquiry, Report, VerifiedAnswer};
pub use certificates::{Certificates, Certified};
pub use interface::{Action, Guarding, Input, NextSeat, Proposal, Standing, Start, Unused};
pub use machine::Core;
pub use recovery::{PastVotes, SILENT_HEIGHTS};
pub use signer::{Seat, Signer};
pub use vote_set::{Counted, PartlyPrepared, Unrivalled, VoteSet};
