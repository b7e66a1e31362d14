//! The JSON that callers send and get.

mod answers;
mod messages;
mod request;

pub use answers::*;
pub use messages::{Disclosure, InboxAnswer, InboxMessage};
pub(crate) use request::object;
pub use request::{
    AtomicRequest, Direction, LegRequest, MAX_PAYMENT_BYTES, Name, PaymentRequest, SupplyRequest,
    SuspensionRequest, TermsRequest, Time,
};
