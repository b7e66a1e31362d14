//! The options of commands that pay.

use std::path::Path;

use jiff::ZonedDateTime;
use keyturn_chain::{AccountId, Details, Memo};
use keyturn_payments::csv::Reader;
use keyturn_payments::{Created, Payroll, Purpose};

/// What a single payment says of itself, from protocol version 5.
#[derive(Debug, clap::Args)]
pub struct DetailOptions {
    /// Up to 140 bytes that everyone can read, such as an invoice number. A retry must repeat it
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    #[arg(value_parser = |text: &str| Memo::new(text.as_bytes()))]
    memo: Option<Memo>,
    /// When a dated account's payment was created, such as 2027-01-06T17:00:00Z. A retry must
    /// repeat it, or it is another payment
    #[arg(long, value_name = "TIME")]
    pub created: Option<Created>,
}

impl DetailOptions {
    pub fn details(&self) -> Details {
        Details {
            created: self.created.map(|it| it.0),
            memo: self.memo.clone().unwrap_or_default(),
        }
    }
}

/// Figures from outside the file. Only these show that a file was cut off at the end of a line.
#[derive(Debug, clap::Args)]
pub struct Expected {
    /// Refuse the file unless it has this many payments
    #[arg(long, value_name = "N")]
    expect_rows: Option<usize>,
    /// Refuse the file unless its amounts add up to this
    #[arg(long, value_name = "AMOUNT")]
    expect_total: Option<u128>,
}

impl Expected {
    pub fn figures(&self) -> keyturn_payments::Expected {
        keyturn_payments::Expected { rows: self.expect_rows, total: self.expect_total }
    }
}

/// What the user vouches for in a CSV file of payments.
#[derive(Debug, clap::Args)]
pub struct FileOptions {
    /// Pay each row whatever this column says. Repeat it for several columns
    #[arg(long, value_name = "NAME", requires = "file")]
    ignore_column: Vec<String>,
    /// Pay each row whatever the rows above the header say
    #[arg(long, requires = "file")]
    ignore_titles: bool,
    /// Send the column `memo` with each payment, where everyone can read it
    #[arg(long, requires = "file")]
    public_memos: bool,
    /// Settle all rows together, or none. It takes up to 256 rows
    #[arg(long, requires = "file")]
    atomic: bool,
    /// Pay rows although a run of this file paid their receivers and amounts under other references
    #[arg(long, requires = "file")]
    allow_duplicates: bool,
    #[command(flatten)]
    pub expected: Expected,
}

impl FileOptions {
    pub fn read(&self, sender: AccountId, file: &Path) -> keyturn_payments::Result<Payroll> {
        let (ignored, expected) = (self.ignore_column.clone(), self.expected.figures());
        let (has_public_memos, now) = (self.public_memos, ZonedDateTime::now());
        let ignores_titles = self.ignore_titles;
        let reader = Reader { sender, ignored, ignores_titles, has_public_memos, expected, now };
        let mut payroll = reader.read(file)?;
        if self.atomic {
            payroll.make_atomic()?;
        }
        Ok(payroll)
    }

    pub fn purpose(&self) -> Purpose {
        if self.allow_duplicates { Purpose::Sign } else { Purpose::SignFile }
    }
}
