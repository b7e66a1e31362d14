//! ISO 20022 for a bank's gateway. It does no I/O and reads no clock (journal/iso-20022.md).
//!
//! 1. [`Message::parse`] reads a pacs.008.
//! 2. [`Scheme::plan`] gives each of its transactions an [`Instruction`], which pays or cancels it.
//! 3. The caller sends those, after any [claims](keyturn_names::Claim), and [`Instruction::status`] judges what the chain has proved.
//! 4. [`Message::report`] writes the pacs.002.
//!
//! A [`Statement`] writes a camt.053.

mod content;
mod directory;
mod due;
mod elements;
mod instruction;
mod message;
mod money;
mod plan;
mod report;
mod scan;
mod statement;
mod summary;
mod xml;

pub use directory::Directory;
pub use instruction::{Ending, Instruction, Proved};
pub use message::Message;
pub use money::Currency;
pub use plan::Scheme;
pub use report::{Fault, Status};
pub use scan::{MAX_BYTES, MAX_DEPTH, MAX_TRANSACTIONS};
pub use statement::{Page, Statement};

/// Why a message cannot be read or written.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Error(String);

pub type Result<T, E = Error> = std::result::Result<T, E>;

impl Error {
    fn new(cause: impl std::fmt::Display) -> Self {
        Self(format!("{:.300}", cause.to_string()))
    }
}
