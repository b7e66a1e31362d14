//! What a claim of granted keys must not set free.

use keyturn_chain::{Account, Amount};

use crate::{Error, Result};

/// A claim ends a lock, which is all that keeps a thief's holds from being accepted. A locked account
/// makes no new ones, so this cannot be outrun. Stopped debits are no remedy, since the owner needs
/// them reinstated.
pub fn require_claimable(Account { standing, .. }: &Account) -> Result<()> {
    let held = standing.held();
    if standing.is_locked() && held > Amount(0) {
        return Err(Error::Refused(format!(
            "the account has {held} in open holds, which could be accepted once the claim ends its lock. \
             Wait until those holds have ended"
        )));
    }
    Ok(())
}
