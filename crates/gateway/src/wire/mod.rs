//! The JSON that callers send and get.

mod answers;
mod request;

pub use answers::*;
pub use request::{MAX_PAYMENT_BYTES, Name, PaymentRequest, Time};
