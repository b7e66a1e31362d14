//! Which transfers the open height would drop, and why.

use keyturn_chain::{Action, Height, Transfer};
use keyturn_crypto::{Hash, SignatureError, Suite};

use crate::parallel::{self, ITEMS_A_JOB};
use crate::pre_verify::{self, Sender};
use crate::references::Held;
use crate::{Place, State};

/// What the open height would do with a transfer.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Admissibility {
    /// It would get an outcome.
    Fit,
    /// The transfer at this place has used its reference. Nothing else was checked, since a resend
    /// must find its receipt also after it expired or its sender changed keys.
    Repeat(Place),
    Refused(Refusal),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("the transfer is longer than {} bytes", Transfer::MAX_BYTES)]
    TooLarge,
    #[error("the sender has no account")]
    UnknownSender,
    #[error("the transfer expired at height {last_valid}, and the next block is {open}")]
    Expired { last_valid: Height, open: Height },
    #[error("the last valid height is {last_valid}, and may be at most {most}")]
    TooFarAhead { last_valid: Height, most: Height },
    #[error("the transfer is not signed by the sender's keys: {0}")]
    Signature(SignatureError),
}

/// Transfers that wait for their signature checks, which need no state.
#[derive(Debug)]
pub struct Admitting {
    network: Hash,
    senders: Vec<Result<Sender, Admissibility>>,
}

impl Admitting {
    /// One answer for each of `transfers`, which must be those given to [`State::admit_many`].
    pub fn verify<'a>(
        self,
        transfers: impl IntoIterator<Item = &'a Transfer>,
    ) -> Vec<Admissibility> {
        let senders = self.senders.iter().map(|sender| sender.as_ref().ok().cloned());
        let verdicts = pre_verify::verify(&self.network, transfers.into_iter().zip(senders));
        assert_eq!(verdicts.len(), self.senders.len(), "these are the transfers that were given");
        let answer = |(sender, verdict): (Result<_, _>, Option<pre_verify::Verdict>)| {
            let forged = verdict.and_then(|verdict| verdict.signed.err()).map(Refusal::Signature);
            sender.err().or(forged.map(Admissibility::Refused)).unwrap_or(Admissibility::Fit)
        };
        self.senders.into_iter().zip(verdicts).map(answer).collect()
    }
}

impl State {
    pub fn admit(&self, transfer: &Transfer) -> Admissibility {
        self.admit_many([transfer]).verify([transfer])[0]
    }

    /// The quick part of [`Self::admit`], for a caller that holds a lock on the state.
    pub fn admit_many<'a>(&self, transfers: impl IntoIterator<Item = &'a Transfer>) -> Admitting {
        let transfers: Vec<_> = transfers.into_iter().collect();
        Admitting { network: self.network, senders: self.gate(&transfers) }
    }

    /// For each transfer, any reason to drop it but its signatures, or else its sender.
    pub(crate) fn gate(&self, transfers: &[&Transfer]) -> Vec<Result<Sender, Admissibility>> {
        parallel::flat_map(transfers, ITEMS_A_JOB, |some| self.gate_some(some))
    }

    fn gate_some(&self, transfers: &[&Transfer]) -> Vec<Result<Sender, Admissibility>> {
        let senders = self.senders(transfers.iter().copied());
        let held = |(transfer, sender): (&&Transfer, &Option<Sender>)| {
            Some(Held { sender: sender.as_ref()?.number, reference: transfer.order.reference })
        };
        let held: Vec<_> = transfers.iter().zip(&senders).filter_map(held).collect();
        let mut places = self.references.find_each(&held);
        let judge = |(transfer, sender): (&&Transfer, Option<Sender>)| {
            let sender = sender.ok_or(Admissibility::Refused(Refusal::UnknownSender))?;
            let repeat = places.next().flatten().map(Admissibility::Repeat);
            let refusal =
                || self.refusal(transfer, sender.keys.suite()).map(Admissibility::Refused);
            repeat.or_else(refusal).map_or(Ok(sender), Err)
        };
        transfers.iter().zip(senders).map(judge).collect()
    }

    fn refusal(&self, transfer: &Transfer, suite: Suite) -> Option<Refusal> {
        let open = self.height().next();
        let (last_valid, most) = (transfer.order.last_valid, open + self.window_blocks);
        if last_valid < open {
            Some(Refusal::Expired { last_valid, open })
        } else if last_valid > most {
            Some(Refusal::TooFarAhead { last_valid, most })
        } else if is_too_large(transfer) {
            Some(Refusal::TooLarge)
        } else {
            // Only genesis can hold such keys, and only some binaries could check them.
            let is_usable = suite.usable_in(self.committee().version);
            (!is_usable).then_some(Refusal::Signature(SignatureError::NoKeys))
        }
    }
}

fn is_too_large(transfer: &Transfer) -> bool {
    let is_surely_small = matches!(transfer.order.action, Action::Pay { .. })
        && transfer.signatures.0.len() < Transfer::MAX_BYTES / 2;
    !is_surely_small && !borsh::object_length(transfer).is_ok_and(|len| len <= Transfer::MAX_BYTES)
}
