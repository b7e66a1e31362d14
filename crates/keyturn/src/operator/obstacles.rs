//! Why a proposal will not activate.

use keyturn_chain::control::view::ProposalView;

/// What becomes of an open proposal when the pending one, to do `pending`, activates.
pub fn doom(pending: &str) -> String {
    format!(
        "the pending proposal to {pending} voids it when it activates; propose it again then. If \
         that one lapses or is cancelled, this one can still activate"
    )
}

/// Why `live` will not activate as things stand, whoever approves it.
pub fn obstacle(live: &ProposalView) -> Option<String> {
    live.voided_by.as_deref().map(doom).or_else(|| live.obstacle.clone())
}
