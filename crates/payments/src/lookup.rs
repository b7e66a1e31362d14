//! What became of one payment, for someone who knows only its name.

use keyturn_chain::{AccountId, Height, Receipt, Subject};
use keyturn_client::{Dating, Error, Light, Lookup, Record, ReferenceText, Result, Search};

#[derive(Debug, Clone)]
pub enum Found {
    /// With what a receipt file would prove, unless nodes have pruned that.
    Outcome(Record, Option<Subject>),
    /// No `created` was given, and a payment with one has the reference. It may not be the one meant.
    Dated(Box<Receipt>),
    /// The statement proves that it has had no outcome up to this height.
    Unpaid { through: Height },
}

/// Looks up `sender`'s payment with the reference `text`. A dated account can use a reference again, so
/// only an order with the same `created`, or the same lack of one, is that payment.
pub async fn find(
    light: &Light,
    sender: AccountId,
    (text, created): (&ReferenceText, Option<u64>),
    search: &Search,
) -> Result<Found> {
    let look_up = |dating| light.look_up_as(sender, text, dating, search);
    let found = look_up(Dating::of(created)).await;
    if let Err(Error::NoReceipt(record)) = found {
        return Ok(Found::Outcome(record, None));
    }
    let is_missing =
        found.as_ref().map_or_else(Error::is_pruned, |it| matches!(it, Lookup::Absent { .. }));
    // The caller may have left the time out by mistake.
    if is_missing && created.is_none() && light.is_dated(sender).await? {
        return Ok(match look_up(Dating::Any).await? {
            Lookup::Found(it) if it.transfer.order.details.created.is_some() => Found::Dated(it),
            other => other.into(),
        });
    }
    found.map(Found::from)
}

impl From<Lookup> for Found {
    fn from(lookup: Lookup) -> Self {
        match lookup {
            Lookup::Found(it) => Self::Outcome(Record::of(&it), Some(Subject::Transfer(it))),
            Lookup::Logged(it) => {
                Self::Outcome(Record::logged(&it.proof.entry), Some(Subject::Logged(it)))
            }
            Lookup::Absent { through } => Self::Unpaid { through },
        }
    }
}
