//! The words for what became of a payment.

use keyturn_chain::{Outcome, Reason};
use keyturn_client::{Paid, Record};

/// A row's outcome in a word, and its reason unless it is settled.
pub fn judge(paid: &Paid) -> (&'static str, Option<String>) {
    match paid {
        Paid::Now(record) | Paid::Before(record) => match record.outcome {
            Outcome::Settled => ("settled", None),
            Outcome::Held => ("held", None),
            Outcome::Declined => ("declined", None),
            Outcome::Expired => ("expired", None),
            Outcome::Delivered => ("delivered", None),
            Outcome::Rejected(reason) => ("rejected", Some(reason.to_string())),
        },
        Paid::Conflict(Record { id, outcome: Outcome::Rejected(Reason::Cancelled), .. }) => {
            ("conflict", Some(format!("the order {id} has cancelled this reference")))
        }
        Paid::Conflict(Record { id, outcome: Outcome::Settled, .. }) => {
            let doubt = "It has settled, and may be this row with another memo or amount";
            ("conflict", Some(format!("the payment {id} has this reference. {doubt}")))
        }
        Paid::Conflict(other) => {
            ("conflict", Some(format!("the payment {} has this reference", other.id)))
        }
        Paid::Refused(error) if error.is_proved_end() => ("refused", Some(error.to_string())),
        Paid::Refused(error) if error.api_code().is_none() => ("unknown", Some(error.to_string())),
        Paid::Refused(error) => {
            ("unknown", Some(format!("{error}. That proves nothing; run the same command again")))
        }
    }
}
