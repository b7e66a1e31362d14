//! The columns that a file of payments may have. Any other could say that a row is not to be paid
//! as it stands, so it stops the file (journal/payment-files.md).

use crate::{Error, Result};

pub const REQUIRED: [&str; 3] = ["to", "amount", "reference"];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Column {
    To,
    Amount,
    Reference,
    /// `reference_hex` or `former_hex`, which find the row's earlier payment.
    Hex,
    Memo,
    Created,
    From,
    /// When the row is to be paid.
    Date,
    /// What an earlier run has reported.
    Outcome,
    /// It only describes the row, or the user has said so.
    Text,
    /// It has no name, and must be empty, since that is where the rest of a split cell goes.
    Spare,
}

impl Column {
    /// The meaning of each name in `header`.
    pub fn all_of(header: &[String], ignored: &[String]) -> Result<Vec<Self>> {
        let ignored = Vec::from_iter(ignored.iter().map(|name| plain(name)));
        let is_results = header.iter().any(|name| name == "reference_hex");
        let (mut columns, mut unknown) = (Vec::new(), Vec::new());
        for name in header {
            match (Self::named(name, is_results), ignored.contains(&plain(name))) {
                (Some(Self::To | Self::Amount | Self::Reference | Self::Hex), true) => {
                    return Err(Error::BadInput(format!("the column {name} cannot be ignored")));
                }
                (Some(Self::Spare), _) => columns.push(Self::Spare),
                (_, true) => columns.push(Self::Text),
                (Some(column), false) => columns.push(column),
                (None, false) => unknown.push(name),
            }
        }
        let Some(first) = unknown.first() else { return Ok(columns) };
        let options = Vec::from_iter(unknown.iter().take(50).map(|name| option_to_ignore(name)));
        Err(Error::BadInput(format!(
            "the column \"{first:.80}\" is not known. Every row is paid now, in the network's one \
             unit. If that is right for all rows, give {}",
            options.join(" ")
        )))
    }

    fn named(name: &str, is_results: bool) -> Option<Self> {
        Some(match name {
            "to" => Self::To,
            "amount" => Self::Amount,
            "reference" => Self::Reference,
            "reference_hex" | "former_hex" => Self::Hex,
            "memo" => Self::Memo,
            "created" => Self::Created,
            "from" => Self::From,
            "name" | "note" | "description" => Self::Text,
            "outcome" if is_results => Self::Outcome,
            "line" | "reason" | "height" | "id" | "earlier" | "time" | "unpaid_through"
            | "network"
                if is_results =>
            {
                Self::Text
            }
            "" => Self::Spare,
            _ => match plain(name).as_str() {
                "date" | "due" | "duedate" | "datedue" | "paydate" | "paymentdate"
                | "dateofpayment" | "valuedate" | "executiondate" | "settlementdate"
                | "effectivedate" | "transferdate" | "scheduleddate" => Self::Date,
                _ => return None,
            },
        })
    }
}

/// The option as a shell takes it, whatever the file's author has put in `name`.
pub fn option_to_ignore(name: &str) -> String {
    format!("--ignore-column '{}'", format!("{name:.80}").replace('\'', r"'\''"))
}

fn plain(name: &str) -> String {
    name.to_lowercase().replace(|letter: char| letter.is_whitespace() || "-_".contains(letter), "")
}
