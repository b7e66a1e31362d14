//! What transfers and control messages cost a validator, as time on one ordinary core.
//!
//! These are estimates for pacing and rationing. No verdict on a block rests on them.

use std::time::Duration;

use borsh::BorshSerialize;
use keyturn_chain::control::{Change, Control, Proposal, Request};
use keyturn_chain::{Action, Transfer};

const fn micros(count: u64) -> Duration {
    Duration::from_micros(count)
}

/// A bad Ed25519 signature spoils the batched check of its neighbours, and each is then checked alone.
const LONE_CHECK: Duration = micros(45);
/// One check of a signer of the hybrid suite, outside any batch.
const SIGNER_CHECK: Duration = micros(100);

/// To receive, hash and verify it: 7 µs with an Ed25519 signature, and 72 with one of ML-DSA-65.
/// Each further member of a bulk adds 1.
pub fn of_transfer(transfer: &Transfer) -> Duration {
    let signatures = micros(6) + Duration::from_nanos(20 * transfer.signatures.0.len() as u64);
    match transfer.order.action {
        Action::Open { .. } | Action::Claim { .. } => signatures + micros(20),
        Action::Rekey { .. } => signatures + SIGNER_CHECK,
        _ => signatures + micros(transfer.order.member_count() as u64 - 1),
    }
}

/// To find that its signatures are not its sender's.
pub fn of_forgery(transfer: &Transfer) -> Duration {
    of_transfer(transfer) + LONE_CHECK
}

/// To store an item and drop it unverified.
pub(crate) fn of_dropping(item: &impl BorshSerialize) -> Duration {
    let bytes = borsh::object_length(item).expect("measuring writes nothing");
    Duration::from_nanos(300 + bytes as u64)
}

/// The most that judging it can take: its own signatures, a proof, and each applicant's.
pub fn of_control(control: &Control) -> Duration {
    let applicants = match &control.request {
        Request::Propose(Proposal { change: Change::Members(members), .. }) => members.add.len(),
        _ => 0,
    };
    of_dropping(control) + 2 * SIGNER_CHECK + LONE_CHECK * applicants as u32
}
