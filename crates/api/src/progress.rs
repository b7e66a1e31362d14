//! The binary answer to a submission.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Contents, Header, Outcome, Receipt, Transfer};
use keyturn_crypto::Hash;

use crate::{ApiError, LogProofs};

/// One frame of the binary answer to a submission.
///
/// The status line comes as soon as the node has taken the request. Frames follow as results come
/// in, until each payment has had exactly one. An index is a payment's place in the request, where
/// each member of a bulk counts.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Progress {
    Committed(Box<Receipts>),
    Failed(Vec<(u32, ApiError)>),
    /// These payments' references were used in blocks that the node lacks. Only from protocol
    /// version 5.
    Logged(Box<LogProofs>) = 3,
}

/// Receipts of one block, less what they share and what the client has already.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipts {
    pub header: Header,
    pub contents: Contents,
    pub inclusions: Vec<(u32, Inclusion)>,
}

/// The place in a block of the transfer that holds a submitted transfer's reference.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Inclusion {
    /// That transfer, unless it is the submitted one, as that block lists it. If the two are not the same
    /// payment, this is a conflict.
    pub other: Option<Transfer>,
    pub outcome: Outcome,
    pub position: u32,
    pub path: Vec<Hash>,
}

impl Inclusion {
    /// The whole receipt, unverified. For a bulk, `submitted` is the member as a bare transfer.
    pub fn receipt(self, submitted: &Transfer, header: &Header, contents: &Contents) -> Receipt {
        let Self { other, outcome, position, path } = self;
        let transfer = other.unwrap_or_else(|| contents.listed(submitted));
        Receipt { transfer, outcome, position, path, contents: *contents, header: header.clone() }
    }
}
