//! Where a node plugs in libraries that are faster and less proven than this crate's own.

use std::sync::OnceLock;

use crate::Hash;
use crate::registry::Claim;

/// A faster library's word on whether all of a batch of Ed25519 signatures are valid, or `None` if
/// it declines the batch. It can only accept one whole: no signature is refused on its word.
pub type BatchCheck = fn(&[Claim<'_>]) -> Option<bool>;

#[derive(Clone, Copy)]
pub struct Accelerator {
    /// Serves [`Checks::accelerated`](crate::Checks::accelerated), and no other checks.
    pub all_valid: BatchCheck,
    /// Likewise. It gives the verdict on one signature of ML-DSA, or declines it.
    pub verify_ml_dsa: fn(Claim<'_>) -> Option<bool>,
    /// Appends the SHA-256 of each message. It serves [`Hash::of_each`] and its like.
    pub hash_each: fn(&[&[u8]], &mut Vec<Hash>),
}

static INSTALLED: OnceLock<Accelerator> = OnceLock::new();

impl Accelerator {
    /// Makes it this process's accelerator. Only the first call counts.
    pub fn install(self) {
        INSTALLED.get_or_init(|| self);
    }

    pub(crate) fn installed() -> Option<&'static Self> {
        INSTALLED.get()
    }
}
