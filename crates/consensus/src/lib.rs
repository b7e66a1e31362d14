//! All that decides what a validator signs. The protocol is Simplex, one height at a time.
//!
//! The [`Core`] takes an [`Input`] and returns [`Action`]s. It alone asks for votes to be signed, and it
//! knows no clock, peer or batch. Its caller chooses when to give up on a round, which block to
//! propose and whom to ask. No such choice can make it sign against the rules.
//!
//! Read `interface` and `voting` for the voting rules, `guard` for what a validator remembers, and
//! then `restart` for when a process may sign. Comments name the rules as the specification does.
//! `keyturn-lab model` explores this code exhaustively.

mod guard;
mod interface;
mod machine;
mod restart;
mod voting;

pub use guard::{
    Allowed, AnswerRequest, NoticeRequest, Refusal, Seat, SeatIds, Signer, VoteRequest, Warrant,
    keeps_from, notice_verdict, verdict,
};
pub use interface::{Action, Guarding, Input, NextSeat, Proposal, Standing, Start};
pub use machine::Core;
pub use restart::{
    Answer, CLAIM_PATIENCE, Inquiry, PastVotes, Report, SILENT_HEIGHTS, SeatClaim, VerifiedAnswer,
};
pub use voting::{Certificates, Certified, Counted, PartlyPrepared, Unrivalled, VoteSet};
