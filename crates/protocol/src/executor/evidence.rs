//! Tells the replica what the stored chain shows of the votes that it may sign.

use keyturn_chain::{Checkpoint, Height, ValidatorId};

use super::chain::Chain;
use crate::Done;

/// The tips of which it has told. Damage is left to those who need the header or the certificate.
#[derive(Debug, Default)]
pub(super) struct Evidence {
    decided_after: Option<Height>,
    /// Or the last block that the replica has committed, and whose votes it has so seen.
    pub certified: Height,
}

impl Evidence {
    /// What is new, now that the replica has been told of `tip`.
    pub fn news(&mut self, chain: &Chain, tip: Height, me: ValidatorId) -> Option<Done> {
        if tip < chain.height() {
            self.decided_after.replace(tip).is_none_or(|told| told != tip).then_some(())?;
            Some(Done::Decided(Checkpoint::of(&chain.header(tip.next()).ok()?)))
        } else {
            (std::mem::replace(&mut self.certified, tip) != tip).then_some(())?;
            chain.storage.certificate(tip).ok()??.vote_of(me).map(Done::CertifiedVote)
        }
    }
}
