//! Benchmarks.

mod aged;
mod archive;
mod background;
mod capacity;
mod gateway;
mod homes;
mod inflate;
mod ledger;
mod long_log;
pub(crate) mod migration;
mod page_cache;
mod references;
mod regions;
mod rejoin;
mod serving;
mod signer;
mod spam;
mod sync;

use std::path::Path;

use keyturn::failure::Result;
use keyturn::output::Report;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Runs load through both migrations on this machine, while waves of operators restart.
    Migration(migration::Args),
    /// The steps of the same run on separate machines.
    #[command(subcommand)]
    Apart(migration::apart::Command),
    /// Finds the rate that validators with cores of their own carry, and overloads them.
    Capacity(capacity::Args),
    /// Times payers, statements and followers of accounts at one validator, beside other traffic.
    Serving(serving::Args),
    /// Compares the waits of one gateway's callers with those of clients that sign for themselves.
    Gateway(gateway::Args),
    /// Times each step of the ledger on Zipf traffic, with no network and no disk.
    Ledger(ledger::Args),
    /// Gives a new test network millions of generated accounts, for scripts/bench-state.py.
    Inflate(inflate::Args),
    /// Times look-ups, inserts and a restart of the index of references, with no page cache.
    References(references::Args),
    /// Compares the waits and restarts of nodes with an empty log of references and a long one.
    LongLog(long_log::Args),
    /// Times a killed or wiped validator from its start to its first vote, under load.
    Rejoin(rejoin::Args),
    /// Has real nodes continue an old chain under load, and times restarts and joins on it.
    Aged(aged::Args),
    /// Times old look-ups from an S3 server on this machine, and the waits while nodes upload to it.
    Archive(archive::Args),
    /// Times a fresh node that checks a long history's headers, which it fetches over sockets.
    Sync(sync::Args),
    /// Compares the waits in the calm with those while one validator sends garbage.
    Spam(spam::Args),
    /// Compares the waits of validators with key files and with remote signers.
    Signer(signer::Args),
    /// Runs a program among emulated machines that it controls, as the fault check does.
    Machines(regions::hosting::Args),
}

impl Command {
    pub fn run(self) -> Result<Report> {
        match self {
            Self::Migration(args) => args.run(),
            Self::Apart(command) => command.run(),
            Self::Capacity(args) => args.run(),
            Self::Gateway(args) => args.run(),
            Self::Inflate(args) => args.run(),
            Self::Ledger(args) => args.run(),
            Self::References(args) => args.run(),
            Self::LongLog(args) => args.run(),
            Self::Serving(args) => args.run(),
            Self::Rejoin(args) => args.run(),
            Self::Aged(args) => args.run(),
            Self::Archive(args) => args.run(),
            Self::Sync(args) => args.run(),
            Self::Spam(args) => args.run(),
            Self::Signer(args) => args.run(),
            Self::Machines(args) => args.run(),
        }
    }
}

/// A report with one line a figure.
fn table(figures: &impl serde::Serialize) -> Result<Report> {
    let fields = serde_json::to_value(figures)?;
    let fields = fields.as_object().into_iter().flatten();
    let width = fields.clone().map(|(name, _)| name.len() + 2).max().unwrap_or_default();
    let text: Vec<_> = fields.map(|(name, value)| format!("{name:<width$}{value}")).collect();
    Ok(Report::new(figures, text.join("\n")))
}

/// A directory that is removed when it is dropped.
fn scratch(parent: Option<&Path>) -> Result<tempfile::TempDir> {
    let parent = parent.map_or_else(std::env::temp_dir, Path::to_owned);
    Ok(tempfile::TempDir::with_prefix_in("keyturn-bench-", parent)?)
}
