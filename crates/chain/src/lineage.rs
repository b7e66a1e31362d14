//! What each committee hands on to all later ones, from protocol version 5 on.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{ProtocolVersion, Retired};

use crate::{Height, Rejection};

/// Facts about the whole chain so far. They only grow, so the newest committee tells them all.
///
/// The committee that activates version 5 on a running network has none, which counts as empty.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lineage {
    /// The schemes that are retired for good.
    pub retired: Retired,
    /// The heights at which a proposal has set the time back, with the earliest time that it allowed
    /// there. Each is a committee's first.
    pub time_set_backs: BTreeMap<Height, u64>,
}

impl Lineage {
    /// The rules for the lineage of any committee of `version` that starts at `first_height`.
    pub(crate) fn check(
        &self,
        version: ProtocolVersion,
        first_height: Height,
    ) -> Result<(), Rejection> {
        if !self.retired.iter().all(|&scheme| version.allows(scheme)) {
            return Err(Rejection::Committee("a retired scheme is outside its protocol version"));
        }
        if self.time_set_backs.keys().next_back().is_some_and(|last| *last > first_height) {
            return Err(Rejection::Committee("it sets the time back after its first height"));
        }
        Ok(())
    }

    /// The further rules for one that follows `old`.
    pub(crate) fn check_succeeds(&self, old: &Self, first_height: Height) -> Result<(), Rejection> {
        if !self.retired.is_superset(&old.retired) {
            return Err(Rejection::Handover("it takes back a scheme's retirement"));
        }
        if self.time_set_backs.range(..first_height).ne(&old.time_set_backs) {
            return Err(Rejection::Handover("it alters where the time was set back before"));
        }
        Ok(())
    }
}
