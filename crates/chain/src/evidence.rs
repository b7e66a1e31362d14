//! Proofs that a block is committed.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::Hash;

use crate::{Certificate, Epochs, Header, Rejection, Schedule, Verified, merkle};

/// A hash path from a block to a later header.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ancestry {
    pub descendant: Header,
    /// The path in the tree of the block's own epoch.
    pub in_epoch: Vec<Hash>,
    /// The path in the tree of epochs. It is empty if both are of one epoch.
    pub across_epochs: Vec<Hash>,
}

impl Ancestry {
    /// Checks that `header` is an ancestor of the descendant.
    pub fn check(&self, epochs: Epochs, header: &Header) -> Result<(), Rejection> {
        let Self { descendant, in_epoch, across_epochs } = self;
        let (leaf, index) = (merkle::leaf(&header.hash()), epochs.offset(header.height));
        let (epoch, later_epoch) = (epochs.of(header.height), epochs.of(descendant.height));
        if epoch == later_epoch && across_epochs.is_empty() {
            let size = epochs.offset(descendant.height);
            return merkle::verify(leaf, index, size, in_epoch, &descendant.earlier_blocks);
        }
        let root = merkle::leaf(&merkle::climb(leaf, index, epochs.0, in_epoch)?);
        merkle::verify(root, epoch, later_epoch, across_epochs, &descendant.earlier_epochs)
    }
}

/// A commit certificate on a block, or on a later block of the same epoch with a path to it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Evidence {
    pub header: Header,
    pub via: Option<Ancestry>,
    pub certificate: Certificate,
}

impl Evidence {
    pub fn verify(&self, schedule: &Schedule) -> Result<Verified<Header>, Rejection> {
        schedule.verify_evidence(&self.header, self.via.as_ref(), &self.certificate)
    }
}

impl Schedule {
    pub(crate) fn verify_evidence(
        &self,
        header: &Header,
        via: Option<&Ancestry>,
        certificate: &Certificate,
    ) -> Result<Verified<Header>, Rejection> {
        let Some(via) = via else { return self.verify_commit(header, certificate) };
        let epochs = self.epochs();
        if epochs.of(via.descendant.height) != epochs.of(header.height) {
            return Err(Rejection::OtherEpoch);
        }
        via.check(epochs, header)?;
        self.verify_commit(&via.descendant, certificate)?;
        self.covered(header.clone())
    }
}
