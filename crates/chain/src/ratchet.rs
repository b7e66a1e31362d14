//! The rules by which a network's suite and its retired schemes change.

use keyturn_crypto::{Retired, Suite};

use crate::Rejection;

/// The ratchet: a step adds one scheme or drops one, post-quantum strength never falls, and no
/// `retired` scheme returns.
pub fn check_ratchet(from: Suite, to: Suite, retired: &Retired) -> Result<(), Rejection> {
    let outside = |a: Suite, b: Suite| a.schemes().iter().filter(|&&s| !b.contains(s)).count();
    if to.strength_without(retired) < from.strength_without(retired) {
        return Err(Rejection::RatchetStrength(from, to));
    }
    if outside(from, to) + outside(to, from) != 1 {
        return Err(Rejection::RatchetStep(from, to));
    }
    let returning = retired.iter().find(|&&scheme| to.contains(scheme) && !from.contains(scheme));
    returning.map_or(Ok(()), |&scheme| Err(Rejection::RetiredScheme(scheme)))
}

/// Whether `suite` has a post-quantum scheme while `before` are retired, and none once `after` are.
pub fn retires_the_last(suite: Suite, before: &Retired, after: &Retired) -> bool {
    suite.strength_without(before) > 0 && suite.strength_without(after) == 0
}
