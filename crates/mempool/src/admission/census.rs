//! What admission needs to know of the ledger.

use std::time::Duration;

use keyturn_chain::Height;
use keyturn_crypto::Hash;
use keyturn_ledger::{Capacity, State};

#[derive(Debug, Clone, Copy)]
pub struct Census {
    pub height: Height,
    /// Changes whenever a scheme's accounts are closed, frozen or opened.
    pub statuses: Option<Hash>,
    /// The members of the open height's committee.
    pub lanes: usize,
    pub block_time: Duration,
    pub capacity: Capacity,
    /// The first height that the log of references covers.
    pub logs_since: Option<Height>,
}

impl Census {
    pub fn of(state: &State) -> Self {
        Self {
            height: state.height(),
            statuses: state.governance().statuses().fingerprint(),
            lanes: state.committee().members.len(),
            block_time: state.governance().block_settings().block_time(),
            capacity: state.capacity(),
            logs_since: state.log().map(|log| log.since),
        }
    }
}
