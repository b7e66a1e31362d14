//! Retiring schemes for good, from protocol version 5 on.

use keyturn_chain::control::{Change, Refusal};
use keyturn_chain::retires_the_last;
use keyturn_crypto::{Retired, Scheme};

use crate::{Governance, require};

impl Governance {
    /// The schemes that are retired after `change`.
    pub(crate) fn retired_after(&self, change: Option<&Change>) -> Retired {
        match change {
            Some(Change::Retire(schemes)) => self.upcoming().retired() | schemes,
            _ => self.upcoming().retired().clone(),
        }
    }

    pub(crate) fn check_retirement(&self, schemes: &Retired) -> Result<(), Refusal> {
        let old = self.upcoming();
        require(schemes.iter().all(|&it| old.version.allows(it)), Refusal::OutsideVersion)?;
        let after = old.retired() | schemes;
        require(after != *old.retired(), Refusal::NoChange)?;
        // A classical network must keep a scheme to migrate to.
        let mut left = Scheme::known().filter(|entry| !after.contains(&entry.scheme));
        let leaves_one = left
            .any(|entry| entry.strength > 0 && entry.can_vote && old.version.allows(entry.scheme));
        let keeps_one = !retires_the_last(old.suite, old.retired(), &after);
        require(leaves_one && keeps_one, Refusal::LastScheme)
    }

    /// Whether retiring `schemes` ends the late-key window: a member that is still late may hold
    /// nothing but keys of theirs.
    pub(crate) fn ends_late_keys(&self, schemes: &Retired) -> bool {
        let old = self.upcoming();
        schemes.difference(old.retired()).any(|&scheme| old.suite.contains(scheme))
    }
}
