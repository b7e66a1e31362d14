//! Whether a process holds the keys that the committee has for its validator.

use keyturn_chain::{Committee, Member};
use keyturn_crypto::MissingKey;

use crate::{Signer, Standing};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Seating {
    /// It holds a whole suite of them.
    Seated,
    /// It lacks them, and another process may be signing with them.
    Keyless,
    /// No process can sign with the keys that it holds: they wait for a later committee.
    Unseated,
}

/// The seating of `member` under `signer`, and what keeps it from signing, if anything.
pub fn seating_of(
    member: &Member,
    committee: &Committee,
    signer: &dyn Signer,
) -> (Seating, Result<(), Standing>) {
    let mut schemes = committee.suite.schemes().iter();
    if let Some(&scheme) = schemes.find(|&&scheme| member.keys.get(scheme).is_none()) {
        return (Seating::Unseated, Err(Standing::Unregistered(scheme)));
    }
    match signer.holds(&member.keys).map_err(standing_without) {
        Ok(()) => (Seating::Seated, Ok(())),
        missing if signer.holds_only_others(&member.keys) => (Seating::Unseated, missing),
        missing => (Seating::Keyless, missing),
    }
}

fn standing_without(missing: MissingKey) -> Standing {
    match missing {
        MissingKey::Private(key) => Standing::MissingKey(key.scheme),
        MissingKey::NoneRegistered => unreachable!("a whole suite has a key"),
    }
}
