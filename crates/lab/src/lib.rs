//! Keyturn's simulator, history generator and benchmarks.

pub mod bench;
pub mod history;
pub mod model;
mod probe;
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
    /// Predicts waits, CPU and traffic, on simulated machines with one core, a link and a disk.
    Predict(sim::timed::Args),
    /// Explores every state of the consensus core in a small network, for forks and dead ends.
    Model(model::Args),
    /// Measures the product on this machine.
    #[command(subcommand)]
    Bench(Box<bench::Command>),
    /// Writes a long history in three eras, with real signatures on every seal.
    History(history::Args),
}

impl Command {
    pub fn run(self) -> Result<Report> {
        match self {
            Self::History(args) => args.run(),
            Self::Sim(args) => args.run(),
            Self::Predict(args) => args.run(),
            Self::Model(args) => args.run(),
            Self::Bench(command) => command.run(),
        }
    }
}
