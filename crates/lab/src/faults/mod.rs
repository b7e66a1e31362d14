//! Fault runs on real processes: load, both migrations and faults together, recorded and checked.

mod check;
mod clients;
mod disks;
mod operators;
pub mod record;
mod recorder;
mod run;
mod storm;
mod summary;
mod wires;

use std::fs::File;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use keyturn::commands::{block_on, interruptible};
use keyturn::failure::Result;
use keyturn::localnet::{Init, Localnet, Owned};
use keyturn::output::{Report, progress};

pub use self::check::check;
use self::record::Record;
use self::run::Run;
use self::summary::Summary;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Each is a process of its own
    #[arg(long, value_name = "N", default_value_t = 7, value_parser = clap::value_parser!(u8).range(4..=16))]
    validators: u8,
    /// The least length. A run also lasts until it has had both migrations and every kind of fault
    #[arg(long, value_name = "S", default_value_t = 60, value_parser = clap::value_parser!(u64).range(1..=600))]
    seconds: u64,
    /// New payments a second
    #[arg(long, value_name = "R", default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..=1000))]
    rate: u32,
    /// Fixes the faults and the payments, but not their timing [default: a random one]
    #[arg(long, value_name = "K")]
    seed: Option<u64>,
    /// Write every request, answer and fault to this file, as JSON lines
    #[arg(long, value_name = "FILE")]
    record: Option<PathBuf>,
    /// Keep the network's files and logs in this directory [default: a temporary one]
    #[arg(long, value_name = "D")]
    dir: Option<PathBuf>,
    /// Validator i listens on P+2i and P+2i+1 [default: free ports]
    #[arg(long, value_name = "P")]
    base_port: Option<u16>,
    /// Run nothing, and check this record again
    #[arg(long, value_name = "FILE", conflicts_with_all = ["validators", "seconds", "rate", "seed", "record", "dir", "base_port"])]
    check: Option<PathBuf>,
}

impl Args {
    pub fn run(self) -> Result<Report> {
        let record = self.check.as_deref().map_or_else(|| self.make_record(), Record::read)?;
        let summary = Summary::new(&record, check(&record)?);
        Ok(Report::new(&summary, &summary).ok_if(summary.ok))
    }

    fn make_record(&self) -> Result<Record> {
        let create = |path: &PathBuf| {
            File::create(path).with_context(|| format!("cannot write {}", path.display()))
        };
        let init = Init {
            validators: Some(self.validators.into()),
            epoch_blocks: Some(10),
            block_ms: Some(200),
            accounts: Some(clients::ACCOUNTS),
            balance: Some(clients::BALANCE),
            base_port: self.base_port,
            ..Init::default()
        };
        let (seed, scratch) = (self.seed.unwrap_or_else(rand::random), tempfile::tempdir()?);
        let localnet = Owned(Localnet::init(self.dir.as_deref().unwrap_or(scratch.path()), &init)?);
        let file = self.record.as_ref().map(create).transpose()?;
        progress(format_args!("Seed {seed}: starting {} validators", self.validators));
        let length = Duration::from_secs(self.seconds);
        let run = Run { localnet: &localnet, seed, length, rate: self.rate };
        let record = block_on(interruptible(run.record()))?;
        file.map(|file| record.write(file)).transpose()?;
        Ok(record)
    }
}
