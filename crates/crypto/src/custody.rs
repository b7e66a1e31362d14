//! Keys whose private halves are outside this process, so that signing with them can fail.

use std::cell::RefCell;

use crate::PublicKey;

/// A token or another process that keeps private keys.
pub trait Custodian: Send + Sync {
    /// One signature on `message` by each of `keys`, end to end.
    fn sign(&self, keys: &[&PublicKey], message: &[u8]) -> Result<Vec<u8>, Unsigned>;

    /// The same, for one that signs only some statements. It can look at `_grounds`: the fields behind
    /// a digest, or a vote's warrant.
    fn sign_shown(
        &self,
        keys: &[&PublicKey],
        message: &[u8],
        _grounds: &[u8],
    ) -> Result<Vec<u8>, Unsigned> {
        self.sign(keys, message)
    }
}

/// Why a custodian did not sign.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Unsigned(pub String);

thread_local! {
    /// During [`try_signing`], how it has gone so far.
    static ATTEMPT: RefCell<Option<Result<(), Unsigned>>> = const { RefCell::new(None) };
}

/// Runs `work`, which signs, and discards its result if a [`Custodian`] failed.
///
/// Keys in memory always sign, so the functions that build signed values return no errors. Code
/// that may be given a custodian's keys calls them through this.
pub fn try_signing<T>(work: impl FnOnce() -> T) -> Result<T, Unsigned> {
    let outer = ATTEMPT.replace(Some(Ok(())));
    let value = work();
    ATTEMPT.replace(outer).expect("it was set above").map(|()| value)
}

/// # Panics
/// Outside [`try_signing`], where the value with no signature would be taken for a signed one.
pub(crate) fn fail_attempt(cause: Unsigned) {
    ATTEMPT.with_borrow_mut(|attempt| match attempt {
        Some(so_far @ Ok(())) => *so_far = Err(cause),
        Some(Err(_)) => {}
        None => panic!("a custodian's key failed outside try_signing: {cause}"),
    });
}
