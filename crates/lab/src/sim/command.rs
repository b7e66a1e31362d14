//! `keyturn-lab sim`.

use std::ops::Range;

use keyturn::failure::Result;
use keyturn::output::Report;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The seeds to run, as A..B with B excluded.
    #[arg(long, value_parser = parse_seeds)]
    seeds: Range<u64>,
}

fn parse_seeds(text: &str) -> Result<Range<u64>> {
    let wrong = || anyhow::anyhow!("expected two whole numbers A..B, with A below B");
    let (start, end) = text.split_once("..").ok_or_else(wrong)?;
    let seeds = start.parse().map_err(|_| wrong())?..end.parse().map_err(|_| wrong())?;
    if seeds.is_empty() { Err(wrong()) } else { Ok(seeds) }
}

impl Args {
    pub fn run(self) -> Result<Report> {
        anyhow::bail!("seeds {:?} need the protocol, which is not linked yet", self.seeds)
    }
}
