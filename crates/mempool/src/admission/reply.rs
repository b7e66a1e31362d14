//! Results for a request, before they take the form that its client asked for.

use std::sync::Arc;

use keyturn_api::{
    ApiError, Inclusion, JointProgress, JointReceipts, Listing, LogProofs, Progress, Receipts,
};
use keyturn_chain::merkle::Levels;
use keyturn_chain::{Contents, Header, Outcome, Transfer};

use super::Committed;
use crate::queue::size;

/// Results by the indexes of their payments in a request.
#[derive(Debug)]
pub enum Reply {
    Committed(Arc<Prover>, Vec<(u32, Found)>),
    Failed(Vec<(u32, ApiError)>),
    Logged(Box<LogProofs>),
}

/// The transfer of a block that holds a payment's reference.
#[derive(Debug, Clone)]
pub struct Found {
    /// That transfer, unless it is the submitted one. Thousands of payments may name one long transfer.
    pub(super) other: Option<Arc<Transfer>>,
    pub(super) outcome: Outcome,
    pub(super) position: u32,
    /// Whether it is the submitted one, and was committed after this node had verified that.
    pub(super) is_new: bool,
}

impl Found {
    /// Any other result tells of the past, to someone who may have no signature at all.
    pub fn is_earned_by_signature(&self) -> bool {
        self.is_new
    }
}

/// What it takes of a block to prove its transfers.
#[derive(Debug)]
pub struct Prover {
    header: Header,
    contents: Contents,
    levels: Arc<Levels>,
}

impl Prover {
    pub(super) fn of(Committed { header, contents, levels, .. }: &Committed) -> Arc<Self> {
        Arc::new(Self { header: header.clone(), contents: *contents, levels: levels.clone() })
    }
}

impl Reply {
    /// The bytes of the transfers or the account that it quotes. Unlike the rest of a reply, they have no bound in the
    /// length of the request, so a shell makes room for them before it gives the reply a form.
    pub fn quoted_bytes(&self) -> usize {
        match self {
            Self::Committed(_, found) => {
                found.iter().filter_map(|(_, it)| it.other.as_ref()).map(size).sum()
            }
            Self::Logged(proofs) => {
                borsh::object_length(&proofs.sender).unwrap_or_default() * proofs.inclusions.len()
            }
            Self::Failed(_) => 0,
        }
    }

    pub fn with_paths(self) -> Progress {
        match self {
            Self::Logged(proofs) => Progress::Logged(proofs),
            Self::Failed(errors) => Progress::Failed(errors),
            Self::Committed(block, listings) => {
                let with_path = |(index, Found { other, outcome, position, .. })| {
                    let (other, path) =
                        (other.map(Arc::unwrap_or_clone), block.levels.path(position as usize));
                    (index, Inclusion { other, outcome, position, path })
                };
                let inclusions = listings.into_iter().map(with_path).collect();
                let (header, contents) = (block.header.clone(), block.contents);
                Progress::Committed(Box::new(Receipts { header, contents, inclusions }))
            }
        }
    }

    pub fn with_joint_proof(self) -> JointProgress {
        match self {
            Self::Logged(proofs) => JointProgress::Logged(proofs),
            Self::Failed(errors) => JointProgress::Failed(errors),
            Self::Committed(block, listings) => {
                let Prover { header, contents, levels } = &*block;
                let listing = |(index, Found { other, outcome, position, .. })| {
                    let other = other.map(|it| Box::new(Arc::unwrap_or_clone(it)));
                    (index, Listing { other, outcome, position })
                };
                let listings = listings.into_iter().map(listing).collect();
                let receipts = JointReceipts::new(header.clone(), *contents, levels, listings);
                JointProgress::Joint(receipts.into())
            }
        }
    }
}
