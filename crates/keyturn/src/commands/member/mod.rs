//! `keyturn member`: the banks that send each other ISO 20022 messages.

mod key;

use crate::failure::Result;
use crate::output::Report;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Make a wallet's file of the bank's secret and message keys, which its gateway needs for ISO 20022
    Key(key::Args),
}

impl Command {
    pub fn run(self) -> Result<Report> {
        match self {
            Self::Key(args) => args.run(),
        }
    }
}
