//! Results for a request, before they take the form that its client asked for.

use std::sync::Arc;

use keyturn_api::{ApiError, Inclusion, JointProgress, JointReceipts, Listing, Progress, Receipts};
use keyturn_chain::merkle::Levels;
use keyturn_chain::{Contents, Header};

use crate::task::Committed;

/// Results by the indexes of their payments in a request.
#[derive(Debug)]
pub enum Reply {
    Committed(Arc<Prover>, Vec<(u32, Listing)>),
    Failed(Vec<(u32, ApiError)>),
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
    pub fn with_paths(self) -> Progress {
        match self {
            Self::Failed(errors) => Progress::Failed(errors),
            Self::Committed(block, listings) => {
                let with_path = |(index, Listing { other, outcome, position })| {
                    let (other, path) = (other.map(|it| *it), block.levels.path(position as usize));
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
            Self::Failed(errors) => JointProgress::Failed(errors),
            Self::Committed(block, listings) => {
                let Prover { header, contents, levels } = &*block;
                let receipts = JointReceipts::new(header.clone(), *contents, levels, listings);
                JointProgress::Joint(receipts.into())
            }
        }
    }
}
