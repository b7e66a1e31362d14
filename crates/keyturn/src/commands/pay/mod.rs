//! `keyturn pay`: a CSV file of payments. The chain says what was paid, so it is safe to run again.

mod dry_run;

use std::path::PathBuf;

use keyturn_chain::Height;
use keyturn_payments::{Forecast, Run, Sending};

use self::dry_run::dry_run;
use crate::failure::Result;
use crate::output::Report;
use crate::party::Party;
use crate::paying::{FileOptions, Results, notices};
use crate::source::Source;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// CSV with the columns to,amount,reference. Each reference names one payment for good
    file: PathBuf,
    /// The sender: a wallet, or test:N
    #[arg(long, value_name = "WALLET")]
    from: Party,
    /// Write each row's outcome to this CSV file
    #[arg(long, value_name = "FILE")]
    results: Option<PathBuf>,
    /// Total the file and say which rows would not be paid, and pay nothing
    #[arg(long, conflicts_with = "results")]
    dry_run: bool,
    #[command(flatten)]
    options: FileOptions,
    #[command(flatten)]
    source: Source,
}

impl Args {
    pub fn run(self) -> Result<Report> {
        let (source, sender) = (&self.source, self.from.id(&self.source.roots)?);
        let (payroll, search) =
            (self.options.read(sender, &self.file)?, self.from.search(Height::GENESIS)?);
        let purpose = self.options.purpose();
        if self.dry_run {
            let ask = async |light| {
                let forecast =
                    Forecast::ask(&light, &payroll, sender, &search, purpose, &notices(source))
                        .await?;
                // An id or an account file asks only about the file.
                if forecast.has_open() && self.from.is_wallet() {
                    self.from.payer(&source.roots, &light).await?;
                }
                Ok(forecast)
            };
            let forecast = source.has_nodes().then(|| source.run("the nodes", ask)).transpose()?;
            return Ok(dry_run(payroll, forecast));
        }
        let run = Run::new(payroll, sender, search).with_purpose(purpose);
        Results::new(run, &self.file, self.results.as_deref())?.run(source, async |light| {
            Ok(Sending::Sign(self.from.payer(&source.roots, light).await?.into()))
        })
    }
}
