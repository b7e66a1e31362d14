//! Keyturn's simulator, fault runs, history generator and benchmarks.

pub mod sim;

use clap::Parser;
use keyturn::failure::Result;
use keyturn::output::Report;

/// Tools that test and measure Keyturn.
#[derive(Debug, Parser)]
#[command(name = "keyturn-lab", version)]
pub enum Command {
    /// Runs whole networks under faults in simulated time, and checks every promise.
    Sim(sim::Args),
}

impl Command {
    pub fn run(self) -> Result<Report> {
        match self {
            Self::Sim(args) => args.run(),
        }
    }
}
