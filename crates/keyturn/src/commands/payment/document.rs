//! The file that travels to an offline signer and back. Its orders are built from its readable
//! fields each time, so what a person checks is what is signed.

use std::collections::HashSet;
use std::path::Path;

use keyturn_api::Encoded;
use keyturn_chain::{AccountId, Amount, Format, Height, Order};
use keyturn_client::Payment;
use keyturn_crypto::{Hash, Keys, Signatures};
use serde::{Deserialize, Serialize};

use crate::commands::pay::file::{Payroll, Row};
use crate::failure::{BAD_INPUT, Result, failure};
use crate::files;

#[derive(Serialize, Deserialize)]
#[serde(tag = "kind", rename = "keyturn-payments")]
pub struct Document {
    pub format: Format,
    /// The genesis hash.
    pub network: Hash,
    pub sender: AccountId,
    /// None of the payments had an outcome from `since` up to `unpaid_through`.
    #[serde(default, skip_serializing_if = "is_genesis")]
    pub since: Height,
    pub unpaid_through: Height,
    pub last_valid: Height,
    /// The most payments under one signature.
    pub bulk_size: usize,
    pub payments: Vec<Line>,
    /// The sender's keys when this was drafted.
    pub keys: Keys,
    /// One for each order, once it is signed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub signatures: Vec<Encoded<Signatures>>,
}

#[derive(Serialize, Deserialize)]
pub struct Line {
    /// Its line in the file of payments.
    pub line: u64,
    pub to: AccountId,
    pub amount: Amount,
    pub reference: String,
}

fn is_genesis(height: &Height) -> bool {
    *height == Height::GENESIS
}

impl Line {
    pub fn of(Row { line, reference, to, amount }: &Row) -> Self {
        Self { line: *line, to: *to, amount: *amount, reference: reference.as_str().to_owned() }
    }
}

impl Document {
    /// The document, and its payments.
    pub fn read(path: &Path) -> Result<(Self, Payroll)> {
        let document: Self = files::read_json(path, "a file from `payment draft`")?;
        let bad = |cause: &str| failure(BAD_INPUT, format_args!("{}: {cause}", path.display()));
        if !(1..=Order::MAX_MEMBERS).contains(&document.bulk_size) {
            return Err(bad("bulk_size must be from 1 to 256"));
        }
        let (mut payroll, mut seen) = (Payroll::default(), HashSet::new());
        for &Line { line, to, amount, ref reference } in &document.payments {
            let row = Row { line, reference: reference.parse().map_err(bad)?, to, amount };
            if !seen.insert(row.reference.reference()) {
                return Err(bad(&format!("two payments have the reference {reference:?}")));
            }
            payroll.push(row);
        }
        Ok((document, payroll))
    }

    pub fn orders(&self, payroll: &Payroll) -> Vec<Order> {
        Payment::orders(&payroll.payments, self.sender, self.last_valid, self.bulk_size)
    }

    pub fn require_network(&self, network: Hash) -> Result<()> {
        let other = format!("the payments are for another network, {}", self.network);
        if self.network == network { Ok(()) } else { Err(failure(BAD_INPUT, other)) }
    }
}
