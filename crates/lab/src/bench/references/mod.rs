//! What the index of lasting references costs, when it is far larger than a node's memory.
//!
//! Its files are dropped from the page cache before each block, so the process's own memory is all
//! that it has.

mod measure;
mod stores;

use std::path::PathBuf;

use keyturn::failure::Result;
use keyturn::output::Report;
use keyturn_store::{KeyTable, References, TableSizes};

use self::measure::{Keys, Plan, run};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Leave out the log, which takes 67 of the 82 bytes of disk for each reference
    #[arg(long)]
    index_only: bool,
    /// The most memory for filters. Less than a node's shows how a longer log behaves
    #[arg(long, value_name = "MIB", default_value_t = (TableSizes::default().filter_bytes >> 20) as u32)]
    filter_mib: u32,
    /// How many are used before the first block
    #[arg(long, value_name = "N", default_value_t = 300_000_000, value_parser = clap::value_parser!(u64).range(1..1 << 39))]
    references: u64,
    /// Payments a second, in two blocks a second. One in a hundred is sent again
    #[arg(long, value_name = "R", default_values_t = [3000, 30_000], value_parser = clap::value_parser!(u64).range(1..=1_000_000))]
    rate: Vec<u64>,
    /// The blocks at each rate
    #[arg(long, value_name = "N", default_value_t = 600, value_parser = clap::value_parser!(u64).range(1..=100_000))]
    blocks: u64,
    /// Decides the references
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// Write the files under this directory, and remove them afterwards [default: the system's
    /// temporary directory]
    #[arg(long, value_name = "D")]
    dir: Option<PathBuf>,
}

impl Args {
    pub fn run(self) -> Result<Report> {
        let scratch = super::scratch(self.dir.as_deref())?;
        let Self { index_only, filter_mib, references, rate: rates, blocks, seed, .. } = self;
        let sizes =
            TableSizes { filter_bytes: u64::from(filter_mib) << 20, ..TableSizes::default() };
        let plan = Plan { keys: Keys { seed }, sizes, references, rates, blocks };
        let run = if index_only { run::<KeyTable> } else { run::<References> };
        super::table(&run(scratch.path(), &plan)?)
    }
}
