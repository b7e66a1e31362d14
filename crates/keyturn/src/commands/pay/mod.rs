//! `keyturn pay`: a CSV file of payments. The chain says what was paid, so it is safe to run again.

mod dry_run;
pub mod file;
pub mod results;

use std::path::PathBuf;

use keyturn_chain::Height;
use keyturn_client::Client;

use self::file::{Expected, Payroll};
use self::results::Results;
use super::interruptible;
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
    /// Look for earlier attempts from this height on. It must not be after the first attempt
    #[arg(long, value_name = "HEIGHT", default_value = "0")]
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
        let payroll = Payroll::read(&self.file)?;
        self.expected.check(&payroll)?;
        if self.dry_run {
            return dry_run::run(payroll, &self.from, self.since, &self.source);
        }
        file::require_other(&self.file, "--results", self.results.as_deref())?;
        let mut results = Results::new(&payroll, self.results.clone())?;
        let awaited = "the receipts; run the same command again to finish";
        let ended = self.source.run(awaited, async |light| {
            interruptible(async {
                let payer = self.from.payer(&self.source.roots, &light).await?;
                let (client, search) =
                    (Client::start_briefly(light), self.from.search(self.since)?);
                let note = results.recorder(&self.source);
                let paid = client.pay_all(&payer, payroll.payments(&search), note).await;
                Ok((paid.map_err(explain_pruned)?, client.light().checkpoint()))
            })
            .await
        });
        results.report(payroll, ended)
    }
}
