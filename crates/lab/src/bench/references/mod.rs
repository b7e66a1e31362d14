//! What the index of lasting references costs, when it is far larger than a node's memory.
//!
//! Its files are dropped from the page cache before each block, so the process's own memory is all
//! that it has. The log is left out: it costs one more read for each repeat.

mod measure;
mod own;

use std::path::PathBuf;

use keyturn::failure::Result;
use keyturn::output::Report;
use keyturn_store::KeyTable;

use self::measure::{Keys, run};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// How many the index holds before the first block. Each takes 15 bytes of disk, and twice that in a merge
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
        let keys = Keys { held: self.references, seed: self.seed };
        super::table(&run::<KeyTable>(scratch.path(), keys, &self.rate, self.blocks)?)
    }
}
