//! The options of commands that take a list of payments.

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
