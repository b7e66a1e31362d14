//! Sends a return, a recall or its answer.

use keyturn_chain::{Action, Reference};
use keyturn_client::{Letter, Name, Paid, Payment, Record};
use keyturn_iso20022::{Plaintext, Reach, Recipient, Status};

use super::proved;
use crate::App;
use crate::post::Reader;
use crate::refusal::{Answer, Refusal};

pub(super) fn final_status(record: Record) -> Status {
    Status::of_order(proved(record)).expect("it makes no hold")
}

impl App {
    /// What sends `message`, which is the transaction `at`. It fails unless the other bank can read it.
    pub(super) fn letter(
        &self,
        (at, reference): (usize, Reference),
        message: Action,
        plaintext: &Plaintext,
        Reader { known, currency, .. }: &Reader,
    ) -> Answer<Payment> {
        let Action::Message(order) = &message else { unreachable!("it has a plaintext") };
        let (account, directory) = (order.receiver, &known.roll.directory);
        let Reach::Sealed(key) = directory.reach(&account) else {
            let cause = format!("the account {account} has no usable message key");
            return Err(Refusal::new(400, "no_message_key", cause));
        };
        let recipient = Recipient { account, currency, directory };
        let packed = recipient.pack(plaintext, (self.teller().account(), reference), order);
        let plaintext = packed.map_err(|cause| Refusal::malformed(cause.in_transaction(at)))?;
        let letter = Some(Letter { key, plaintext });
        Ok(Payment { letter, ..Payment::new(Name::lasting(reference), message) })
    }

    /// That of its reference, which may be another order's.
    pub(super) async fn first_outcome(&self, payment: &Payment) -> Answer<Record> {
        match self.pay(payment).await? {
            Paid::Now(first) | Paid::Before(first) | Paid::Conflict(first) => Ok(first),
            Paid::Refused(error) => Err(Refusal::from(error).after_sending()),
        }
    }
}
