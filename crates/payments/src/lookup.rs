//! What became of one payment, for someone who knows only its name.

use keyturn_chain::{AccountId, Action, Details, Height, Receipt, Subject};
use keyturn_client::{
    Error, Light, Lookup, Paid, Payment, Payments, Record, ReferenceText, Result, Search,
};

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
    if created.is_some() {
        let details = Details { created, ..Details::NONE };
        let probe = Payment { details, ..Payment::new(text.reference(), Action::Cancel) };
        return find_dated(light, sender, probe).await;
    }
    Ok(match light.lookup_as(sender, text, search).await? {
        Lookup::Found(it) if it.transfer.order.details.created.is_some() => Found::Dated(it),
        Lookup::Found(it) => Found::Outcome(Record::of(&it), Some(Subject::Transfer(it))),
        Lookup::Logged(it) => {
            Found::Outcome(Record::logged(&it.proof.entry), Some(Subject::Logged(it)))
        }
        Lookup::Absent { through } => Found::Unpaid { through },
    })
}

/// Whatever has the name of `probe` is an attempt at it or its rival. Nothing is sent.
async fn find_dated(light: &Light, sender: AccountId, probe: Payment) -> Result<Found> {
    let probes = Payments { list: &[probe], former: &[], search: None };
    light.account(sender).await?;
    let (mut paid, through) = light.earlier_attempts(sender, probes).await?;
    match paid.remove(0) {
        None | Some(Paid::Refused(Error::TooOld)) => Ok(Found::Unpaid { through }),
        Some(Paid::Refused(error)) => Err(error),
        Some(Paid::Now(record) | Paid::Before(record) | Paid::Conflict(record)) => {
            match light.receipt_of(&record).await {
                Err(error) if error.is_pruned() => Ok(Found::Outcome(record, None)),
                receipt => Ok(Found::Outcome(record, Some(Subject::Transfer(receipt?.into())))),
            }
        }
    }
}
