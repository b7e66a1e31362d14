//! The core's side of its guard: what it has had signed, and how it asks for more.

mod own_votes;
mod requests;
mod signer;

pub(crate) use keyturn_verdict::Title;
pub use keyturn_verdict::{
    Allowed, Refusal, SeatIds, Warrant, keeps_from, notice_verdict, verdict,
};

pub(crate) use self::own_votes::OwnVotes;
pub(crate) use self::requests::Signatory;
pub use self::requests::{AnswerRequest, NoticeRequest, VoteRequest};
pub use self::signer::{Seat, Signer};
