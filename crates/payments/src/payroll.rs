//! A list of payments from one account.

use std::iter::repeat;
use std::str::FromStr;

use jiff::Timestamp;
use keyturn_chain::{AccountId, Action, Amount, Details, Height, Order, Reference};
use keyturn_client::{Name, Payment, ReferenceText};

use crate::{Error, Result};

/// Figures from outside the file. Only these show that a file was cut off at the end of a line.
#[derive(Debug, Default, Clone, Copy)]
pub struct Expected {
    /// How many payments it has.
    pub rows: Option<usize>,
    /// What its amounts add up to.
    pub total: Option<u128>,
}

/// A whole file. Its rows and its payments are in the same order.
#[derive(Default)]
pub struct Payroll {
    pub rows: Vec<Row>,
    pub payments: Vec<Payment>,
    /// The first height in the results of an earlier run of it, whose row it may have lost since.
    pub(crate) begun: Option<Height>,
    pub total: u128,
    is_atomic: bool,
}

/// A payment, as the user wrote it.
pub struct Row {
    pub line: u64,
    pub reference: ReferenceText,
    pub to: AccountId,
    pub amount: Amount,
    /// Its former references that hashed white space which the text may since have lost.
    pub padded: Vec<Reference>,
}

/// When a dated account's payment was created, in milliseconds since 1970.
#[derive(Debug, Clone, Copy)]
pub struct Created(pub u64);

impl FromStr for Created {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let time =
            text.parse::<Timestamp>().ok().and_then(|it| it.as_millisecond().try_into().ok());
        time.map(Self)
            .ok_or("it must be a time since 1970 with its zone, such as 2027-01-06T17:00:00Z")
    }
}

/// Stands between the references in a cell of `former_hex`.
pub(crate) const FORMER_SEPARATOR: &str = "_";

impl Row {
    pub fn former_hex(&self) -> Option<String> {
        let each = Vec::from_iter(self.padded.iter().map(Reference::to_string));
        (!each.is_empty()).then(|| each.join(FORMER_SEPARATOR))
    }
}

impl Payroll {
    /// The rows' references and their former ones, each with its place.
    pub(crate) fn references(&self) -> impl Iterator<Item = (Reference, usize)> {
        let each = self.payments.iter().zip(0..);
        let former = each.clone().flat_map(|(it, at)| it.name.former().into_iter().zip(repeat(at)));
        former.chain(each.map(|(it, at)| (it.reference(), at)))
    }

    /// Has all its rows settle together, or none.
    pub fn make_atomic(&mut self) -> Result<()> {
        let is_leg = |it: &Payment| matches!(it.action, Action::Pay { .. } | Action::Accept(_));
        if self.rows.len() > Order::MAX_MEMBERS || !self.payments.iter().all(is_leg) {
            return Err(Error::bad_input("only up to 256 payments can settle as one"));
        }
        self.is_atomic = true;
        Ok(())
    }

    pub fn is_atomic(&self) -> bool {
        self.is_atomic
    }

    /// The one order of an atomic list. `None` if it has no rows.
    pub(crate) fn atomic_order(&self, sender: AccountId, last_valid: Height) -> Option<Order> {
        Payment::atomic_order(&self.payments, sender, last_valid)
    }

    pub fn push(&mut self, row: Row, details: Details) {
        let action = Action::Pay { receiver: row.to, amount: row.amount };
        self.push_action(row, action, details);
    }

    /// Adds an order of any kind, whose account and amount are those of `row`.
    pub fn push_action(&mut self, row: Row, action: Action, details: Details) {
        self.total += u128::from(row.amount.0);
        let mut name = Name::from(row.reference.clone());
        name.add_spellings(row.padded.iter().copied());
        self.payments.push(Payment { details, ..Payment::new(name, action) });
        self.rows.push(row);
    }

    /// Adds the order that withdraws the payment `row`. It has no former spellings, since cancelling
    /// one of those leaves the payment live.
    pub(crate) fn push_cancel(&mut self, row: Row, created: Option<u64>) {
        let details = Details { created, ..Details::NONE };
        self.payments
            .push(Payment { details, ..Payment::new(row.reference.reference(), Action::Cancel) });
        self.rows.push(row);
    }
}

impl Expected {
    pub fn is_given(&self) -> bool {
        self.rows.is_some() || self.total.is_some()
    }

    pub fn check(&self, payroll: &Payroll) -> Result<()> {
        let (rows, total) = (payroll.rows.len(), payroll.total);
        if self.rows.is_some_and(|it| it != rows) || self.total.is_some_and(|it| it != total) {
            let found = format!("{rows} payments, {total} in all");
            return Err(Error::bad_input(format!(
                "the file has {found}, which is not as expected"
            )));
        }
        Ok(())
    }
}
