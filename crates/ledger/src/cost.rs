//! What transfers and control messages cost a validator, as time on one ordinary core.
//!
//! These are estimates for pacing and rationing. No verdict on a block rests on them.

use std::time::Duration;

use borsh::BorshSerialize;
use keyturn_chain::control::{Change, Control, Proposal, Request};
use keyturn_chain::{Action, Part, Transfer};
use keyturn_crypto::Signatures;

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
    let by_length = Duration::from_nanos(20 * transfer.signatures.0.len() as u64);
    let signatures = micros(6) + checking(&transfer.signatures, by_length);
    match &transfer.order.action {
        Action::Open { .. } | Action::Claim { .. } => signatures + micros(20),
        Action::Rekey { proof, .. } => signatures + checking(proof, SIGNER_CHECK),
        // Each may have its register hashed again.
        Action::Publish(_) | Action::Amend(_) => signatures + micros(200),
        Action::Dispatch(dispatch) => signatures + dispatch.parts().map(of_part).sum(),
        _ => signatures + micros(transfer.order.member_count() as u64 - 1),
    }
}

/// A member of a dispatch mostly makes or ends a hold, and its ciphertext is hashed three times.
fn of_part(part: &Part) -> Duration {
    micros(4) + Duration::from_nanos(3 * part.ciphertext.as_ref().map_or(0, |it| it.len() as u64))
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
    let of_signer = |signatures| checking(signatures, SIGNER_CHECK);
    let proofs = match &control.request {
        Request::Propose(Proposal { change: Change::Members(members), .. }) => {
            SIGNER_CHECK + members.add.iter().map(|it| checking(&it.proof, LONE_CHECK)).sum()
        }
        Request::Propose(Proposal { change: Change::Keys(new), .. }) => of_signer(&new.proof),
        Request::Register(registration) => of_signer(&registration.proof),
        Request::Ready(readiness) => of_signer(&readiness.proof),
        _ => SIGNER_CHECK,
    };
    of_dropping(control) + of_signer(&control.signatures) + proofs
}

#[inline]
fn checking(signatures: &Signatures, least: Duration) -> Duration {
    signatures.verifying_time().max(least)
}
