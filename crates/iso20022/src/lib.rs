//! ISO 20022 for a bank's gateway. It does no I/O and reads no clock (journal/iso-20022.md).
//!
//! 1. [`Submission::parse`] reads any message. A pacs.008 is a [`Message`].
//! 2. [`Scheme::plan`] gives each of its transactions an [`Instruction`], which pays or cancels it.
//! 3. The caller sends those, after any [claims](keyturn_names::Claim), and [`Instruction::status`] judges what the chain has proved.
//! 4. [`Message::report`] writes the pacs.002.
//!
//! A transaction for a bank with a message key carries a [`Plaintext`], which that bank checks as a [`Recipient`].
//! It gives an [`Answer`], and may later make a [`Return`]. A recall and its answer are each a [`Telling`].
//!
//! A [`Statement`] writes a camt.053.

mod answer;
mod builder;
mod content;
mod directory;
mod due;
mod elements;
mod enquiry;
mod envelope;
mod instruction;
mod kind;
mod message;
mod money;
mod original;
mod packing;
mod plaintext;
mod plan;
mod received;
mod report;
mod returns;
mod scan;
mod schema;
mod statement;
mod submission;
mod summary;
mod telling;
mod tree;
mod xml;

pub use answer::Answer;
pub use directory::{Directory, Reach};
pub use enquiry::{Asked, Enquiry};
pub use envelope::{MAX_BYTES, MAX_DEPTH};
pub use instruction::{Delivery, Ending, Instruction, Proved};
pub use kind::Kind;
pub use message::Message;
pub use money::Currency;
pub use original::{Ids, Original};
pub use plaintext::{MAX_DOCUMENT_BYTES, Plaintext};
pub use plan::Scheme;
pub use received::{Received, Recipient, Returned};
pub use report::{Fault, HoldEnd, Reported, Status, write_report};
pub use returns::{Attempt, Repayment, Return, secret_changes};
pub use scan::MAX_TRANSACTIONS;
pub use statement::{Page, Statement};
pub use submission::{Other, Submission};
pub use telling::Telling;

/// Why a message cannot be read or written.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Error(String);

pub type Result<T, E = Error> = std::result::Result<T, E>;

impl Error {
    fn new(cause: impl std::fmt::Display) -> Self {
        Self(format!("{:.300}", cause.to_string()))
    }

    /// Says which transaction it is about. `index` counts from 0.
    pub fn in_transaction(self, index: usize) -> Self {
        Self::new(format_args!("transaction {}: {self}", index + 1))
    }
}
