//! The orders of an asset's issuer.

use keyturn_chain::{Action, Amount, Suspension};

use crate::commands::payment::Acting;
use crate::failure::Result;
use crate::output::Report;
use crate::party::Party;
use crate::source::Source;

#[derive(Debug, clap::Args)]
pub struct Supplying {
    /// The issuer: a wallet, or test:N
    #[arg(long, value_name = "WALLET")]
    from: Party,
    /// A whole number of the smallest unit. It needs a --reference, so that no retry counts twice
    #[arg(long, requires = "reference")]
    amount: Amount,
    #[command(flatten)]
    acting: Acting,
    #[command(flatten)]
    source: Source,
}

#[derive(Debug, clap::Args)]
pub struct Suspending {
    /// An account id, a wallet, an account file, or test:N
    account: Party,
    /// The issuer of that account's asset: a wallet, or test:N
    #[arg(long, value_name = "WALLET")]
    from: Party,
    #[command(flatten)]
    acting: Acting,
    #[command(flatten)]
    source: Source,
}

#[derive(Debug, Clone, Copy, clap::ValueEnum)]
pub enum Direction {
    Debits,
    Credits,
}

impl From<Direction> for Suspension {
    fn from(only: Direction) -> Self {
        match only {
            Direction::Debits => Self::Debits,
            Direction::Credits => Self::Credits,
        }
    }
}

impl Supplying {
    pub fn run(self, action: fn(Amount) -> Action) -> Result<Report> {
        self.acting.run(&self.source, &self.from, action(self.amount))
    }
}

impl Suspending {
    pub fn run(self, suspension: Suspension) -> Result<Report> {
        let account = self.account.id_alone(&self.source.roots)?;
        self.acting.run(&self.source, &self.from, Action::Suspend { account, suspension })
    }

    pub fn lock(self, is_locked: bool) -> Result<Report> {
        let account = self.account.id_alone(&self.source.roots)?;
        self.acting.run(&self.source, &self.from, Action::Lock { account, is_locked })
    }
}
