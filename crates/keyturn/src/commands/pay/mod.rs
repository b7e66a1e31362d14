//! `keyturn pay`: a CSV file of payments. The chain says what was paid, so it is safe to run again.

pub mod columns;
pub mod file;
pub mod forecast;
mod kept;
pub mod results;

use std::path::PathBuf;

use keyturn_chain::Height;

use self::file::{Expected, Payroll};
use self::forecast::{Forecast, Purpose, dry_run};
use self::results::Results;
use super::transfer::explain_pruned;
use crate::failure::Result;
use crate::output::Report;
use crate::party::Party;
use crate::source::Source;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// CSV with the columns to,amount,reference. Each reference names one payment for good
    file: PathBuf,
    /// The sender: a wallet, or test:N
    #[arg(long, value_name = "WALLET")]
    from: Party,
    /// Has no effect: all the account's orders are searched
    #[arg(long, value_name = "HEIGHT", default_value = "0", hide = true)]
    since: Height,
    /// Write each row's outcome to this CSV file
    #[arg(long, value_name = "FILE")]
    results: Option<PathBuf>,
    /// Total the file and say which rows would not be paid, and pay nothing
    #[arg(long, conflicts_with = "results")]
    dry_run: bool,
    #[command(flatten)]
    expected: Expected,
    #[command(flatten)]
    source: Source,
}

impl Args {
    pub fn run(self) -> Result<Report> {
        let (source, sender) = (&self.source, self.from.id(&self.source.roots)?);
        let (payroll, search) = (Payroll::read(&self.file, sender)?, self.from.search(self.since)?);
        self.expected.check(&payroll)?;
        if self.dry_run {
            let ask = async |light| {
                let forecast =
                    Forecast::ask(&light, &payroll, sender, &search, Purpose::Sign, source).await?;
                // An id or an account file asks only about the file.
                if forecast.earlier.contains(&None) && self.from.is_wallet() {
                    self.from.payer(&source.roots, &light).await?;
                }
                Ok(forecast)
            };
            let forecast = source.has_nodes().then(|| source.run("the nodes", ask)).transpose()?;
            return Ok(dry_run(payroll, forecast));
        }
        let results = Results::new(sender, &self.file, self.results.as_deref())?;
        results.run(
            payroll,
            &search,
            Some(&self.from),
            source,
            async |client, payer, payroll, note| {
                let payer = payer.expect("a sender was given");
                let columns = |used| payroll.new_columns(used);
                client
                    .pay_all_with_columns(&payer, payroll.payments(&search), columns, note)
                    .await
                    .map_err(explain_pruned)
            },
        )
    }
}
