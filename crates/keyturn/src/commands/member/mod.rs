//! `keyturn member`: the banks that send each other ISO 20022 messages.

mod import;
mod key;
mod register;

use keyturn_chain::Amendment;

use crate::failure::Result;
use crate::output::Report;

/// What to do with a `member.secret` that has changed.
pub const SPREAD: &str = "Back it up, and copy it to each machine that runs this account's gateway";

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// As an asset's issuer, enter a bank's account in the register under an agent
    Add(register::Add),
    /// As an asset's issuer, take an agent out of the register. It stays there as a former one
    Remove(register::Named),
    /// As an asset's issuer, drop an agent's former entries, so that its resends are no longer recognised
    Forget(register::Named),
    /// As an asset's issuer, enter all agents of a gateway's directory file. It is safe to run again
    Import(import::Args),
    /// As an asset's issuer, switch the register on, for good
    Start(register::Amending),
    /// List the register's agents with their accounts and message keys, proved complete
    List(register::List),
    /// Make a wallet's file of the bank's secret and message keys, which its gateway needs for ISO 20022,
    /// and publish the newest key
    Key(key::Args),
}

impl Command {
    pub fn run(self) -> Result<Report> {
        match self {
            Self::Add(args) => args.run(),
            Self::Remove(args) => args.run(Amendment::Remove),
            Self::Forget(args) => args.run(Amendment::Forget),
            Self::Import(args) => args.run(),
            Self::Start(args) => args.run(|_| Ok(Amendment::Start)),
            Self::List(args) => args.run(),
            Self::Key(args) => args.run(),
        }
    }
}
