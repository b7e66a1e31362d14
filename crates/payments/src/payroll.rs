//! A list of payments from one account.

use std::collections::HashSet;
use std::str::FromStr;
use std::sync::OnceLock;

use jiff::Timestamp;
use keyturn_chain::{AccountId, Action, Amount, Details, Height, Order, Reference};
use keyturn_client::{Payment, Payments, ReferenceText, Search};
use parking_lot::Mutex;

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
    pub former: Vec<(Reference, u32)>,
    /// As [`Payments::texts`].
    texts: Vec<(ReferenceText, u32)>,
    /// Takes the place of `former` if a search has found more spellings.
    pub(crate) former_with_columns: OnceLock<Vec<(Reference, u32)>>,
    /// The account's references that the rows' columns have been compared with.
    pub(crate) compared: Mutex<HashSet<Reference>>,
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
    pub fn payments<'a>(&'a self, search: &'a Search) -> Payments<'a> {
        let (list, former) = (&self.payments, self.all_former());
        Payments { list, former, texts: &self.texts, search: Some(search) }
    }

    /// Its former references, with those that a search has found.
    pub(crate) fn all_former(&self) -> &[(Reference, u32)] {
        self.former_with_columns.get().unwrap_or(&self.former)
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
        let (mut former, place) = (row.reference.former(), self.rows.len() as u32);
        for &padded in &row.padded {
            if !former.contains(&padded) && padded != row.reference.reference() {
                former.push(padded);
            }
        }
        self.former.extend(former.into_iter().map(|former| (former, place)));
        self.texts.extend(row.reference.is_special().then(|| (row.reference.clone(), place)));
        self.push_order(row, action, details);
    }

    /// Adds the order that withdraws the payment `row`. It has no former spellings, since cancelling
    /// one of those leaves the payment live.
    pub(crate) fn push_cancel(&mut self, row: Row, created: Option<u64>) {
        self.push_order(row, Action::Cancel, Details { created, ..Details::NONE });
    }

    fn push_order(&mut self, row: Row, action: Action, details: Details) {
        self.payments.push(Payment { reference: row.reference.reference(), action, details });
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
