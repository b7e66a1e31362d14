//! The anchor: what a verifier remembers, so that it never goes back to trusting older keys.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{Domain, Hash};

use crate::{Checkpoint, Committee, Era, Format, Header, Rejection, decode, encode};

const MAGIC: [u8; 8] = *b"KTANCHOR";

/// The newest committee that a verifier has verified, and a header that names it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TrustAnchor {
    /// The genesis hash.
    pub network: Hash,
    /// That of the committee's handover, or a checkpoint's. Its `next_committee` is the committee.
    pub header: Header,
    pub committee: Committee,
    /// As [`Schedule::eras`](crate::Schedule::eras) gave them, up to the committee's own.
    pub eras: Vec<Era>,
    /// The checkpoint from whose committee this one was seen to descend, if any. A hash path could
    /// not show that later: a forged header may commit to true ancestors.
    pub checkpoint: Option<Checkpoint>,
}

impl TrustAnchor {
    /// The block at and below which only hash paths prove anything.
    pub fn block(&self) -> Checkpoint {
        Checkpoint::of(&self.header)
    }

    /// Whether it is further along the chain than `old`, or as far and tied to another checkpoint.
    pub fn advances(&self, old: &Self) -> bool {
        let place = |anchor: &Self| (anchor.committee.number, anchor.header.height);
        let is_newly_tied = self.checkpoint.is_some() && self.checkpoint != old.checkpoint;
        place(self) > place(old) || (place(self) == place(old) && is_newly_tied)
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        encode(&(MAGIC, Format, self, self.checksum()))
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Rejection> {
        let malformed = |cause: &str| Rejection::Malformed(cause.to_owned());
        let bytes = bytes.strip_prefix(&MAGIC).ok_or_else(|| malformed("it is not an anchor"))?;
        let (Format, anchor, checksum): (_, Self, Hash) = decode(bytes)?;
        if anchor.checksum() == checksum { Ok(anchor) } else { Err(malformed("it is damaged")) }
    }

    fn checksum(&self) -> Hash {
        Hash::of(Domain::new("keyturn/1/anchor"), self)
    }
}
