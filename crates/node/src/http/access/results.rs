//! What a closed network tells whoever has submitted a transfer.
//!
//! Whoever has a signed order has no right to its sender's past by that. It gets only the receipt of an
//! order that is new.

use std::cell::LazyCell;

use keyturn_api::{ApiError, ErrorCode};
use keyturn_chain::Transfer;
use keyturn_mempool::admission::Reply;

use super::{Caller, Need};

const UNTOLD: &str = "the network is closed, and tells only the sender why it has not taken this \
    transfer now. It may have had its outcome already: send the same bytes with the sender's token";

impl Caller {
    /// Passes on to `reply` the results for `transfers` that the caller may have, and errors for the rest.
    pub(super) fn screening<F: Fn(Reply)>(
        self,
        transfers: &[(u32, Transfer)],
        reply: F,
    ) -> impl Fn(Reply) + use<F> {
        let senders = Vec::from_iter(transfers.iter().map(|(first, it)| (*first, it.order.sender)));
        move |results| {
            if !self.doorkeeper.is_closed() {
                return reply(results);
            }
            // The token may have ended since the request came. A new payment needs none.
            let sight = LazyCell::new(|| self.doorkeeper.sight(self.tokens()));
            let is_own = |index: u32| {
                let (_, sender) = senders[senders.partition_point(|it| it.0 <= index) - 1];
                sight.as_ref().is_ok_and(|(sight, _)| sight.meets(Need::Account(sender)))
            };
            let untold = |index| (index, untold());
            let errors = match results {
                Reply::Committed(block, mut found) => {
                    let hidden = found.extract_if(.., |(index, it)| {
                        !(it.is_earned_by_signature() || is_own(*index))
                    });
                    let errors = Vec::from_iter(hidden.map(|(index, _)| untold(index)));
                    if !found.is_empty() {
                        reply(Reply::Committed(block, found));
                    }
                    errors
                }
                // All are of one sender.
                Reply::Logged(proofs) if proofs.inclusions.iter().all(|it| is_own(it.0)) => {
                    return reply(Reply::Logged(proofs));
                }
                Reply::Logged(proofs) => proofs.inclusions.iter().map(|it| untold(it.0)).collect(),
                Reply::Failed(errors) => {
                    let screen = |(index, error): (u32, ApiError)| match error.code {
                        ErrorCode::Busy => (index, plain(error.code)),
                        _ if is_own(index) => (index, error),
                        ErrorCode::Pruned => untold(index),
                        code if code.is_transient() => (index, plain(code)),
                        _ => untold(index),
                    };
                    errors.into_iter().map(screen).collect()
                }
            };
            if !errors.is_empty() {
                reply(Reply::Failed(errors));
            }
        }
    }
}

pub(super) fn untold() -> ApiError {
    ErrorCode::NotPermitted.because(UNTOLD)
}

/// The node's own trouble, without the words that may say where a reference was used.
pub(super) fn plain(code: ErrorCode) -> ApiError {
    code.because(
        "the node has no outcome for it now: send the same bytes again, or to another node",
    )
}
