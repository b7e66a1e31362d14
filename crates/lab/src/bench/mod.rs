//! Benchmarks.

mod ledger;

use keyturn::failure::Result;
use keyturn::output::Report;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Times each step of the ledger on Zipf traffic, with no network and no disk.
    Ledger(ledger::Args),
}

impl Command {
    pub fn run(self) -> Result<Report> {
        match self {
            Self::Ledger(args) => args.run(),
        }
    }
}
