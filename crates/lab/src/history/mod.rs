//! `keyturn-lab history`: a long history with real signatures on every seal.
//!
//! Its blocks have arbitrary roots in place of bodies, so it passes only depth `seals`.

mod chain;
mod signers;
mod sink;

use std::path::PathBuf;
use std::sync::mpsc;
use std::thread;
use std::time::Instant;

use keyturn::failure::{BAD_INPUT, Result, USAGE, failure};
use keyturn::files;
use keyturn::output::{Report, progress};
use keyturn_audit::Meter;
use keyturn_chain::Height;
use keyturn_store::Archive;
use rayon::iter::{IntoParallelIterator, ParallelIterator};
use serde_json::json;

use self::chain::{Chain, Plan, Unsealed};
use self::signers::Corruption;
use self::sink::Sink;

/// The epochs that are sealed and written together, while the next ones are hashed.
const GROUP_EPOCHS: usize = 64;

#[derive(Debug, Clone, clap::Args)]
#[command(group = clap::ArgGroup::new("output").required(true))]
pub struct Args {
    /// Write an archive here, with its genesis.json
    #[arg(long, value_name = "DIR", group = "output")]
    archive: Option<PathBuf>,
    /// Write a node's data directory here instead, with genesis.json in it
    #[arg(long, value_name = "DIR", group = "output")]
    data: Option<PathBuf>,
    /// The height of the last block: at least two epochs, so that a third era starts
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..1 << 40))]
    blocks: u64,
    #[arg(long, value_name = "N", default_value_t = 150)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=1024))]
    validators: u32,
    #[arg(long, value_name = "E", default_value_t = 7200)]
    #[arg(value_parser = clap::value_parser!(u64).range(10..=100_000))]
    epoch_blocks: u64,
    /// Spoil the seal of that height's epoch: wrong-scheme, stripped-half or short-quorum
    #[arg(long, value_name = "KIND@HEIGHT")]
    corrupt: Option<Corruption>,
    /// Gives the keys and the roots. Anyone can work out the keys from it
    #[arg(long, value_name = "K", default_value_t = 0)]
    seed: u64,
}

impl Args {
    pub fn run(self) -> Result<Report> {
        let (start, head) = (Instant::now(), Height(self.blocks));
        if self.blocks < 2 * self.epoch_blocks {
            let least = 2 * self.epoch_blocks;
            let cause =
                format_args!("three eras take at least {least} blocks; lower --epoch-blocks");
            return Err(failure(USAGE, cause));
        }
        if self.corrupt.is_some_and(|corrupt| corrupt.height > head) {
            return Err(failure(USAGE, "the height of --corrupt is above --blocks"));
        }
        let (plan, accounts) = Plan::new(self.validators, self.epoch_blocks, head, self.seed)?;
        let dir = self.archive.as_ref().or(self.data.as_ref()).expect("the command line names one");
        if Archive::genesis_path(dir).exists() {
            let cause = format_args!("{} holds a history already", dir.display());
            return Err(failure(BAD_INPUT, cause));
        }
        let mut sink = match self.archive {
            Some(_) => Sink::archive(dir, &plan.genesis)?,
            None => Sink::store(dir, &plan.genesis, accounts)?,
        };
        files::write_json(&Archive::genesis_path(dir), &plan.genesis)?;

        let (meter, mut head_hash) = (Meter::new(self.blocks, &progress), plan.genesis.hash());
        thread::scope(|scope| {
            let (sender, groups) = mpsc::sync_channel::<Vec<_>>(1);
            let mut chain = Chain::new(&plan, self.seed);
            scope.spawn(move || {
                let mut group = || chain.by_ref().take(GROUP_EPOCHS).collect::<Vec<_>>();
                let mut groups =
                    std::iter::from_fn(|| Some(group()).filter(|next| !next.is_empty()));
                groups.try_for_each(|group| sender.send(group))
            });
            groups.into_iter().try_for_each(|group: Vec<Unsealed>| {
                meter.count(group.iter().map(|epoch| epoch.headers.len() as u64).sum());
                head_hash = group.last().map_or(head_hash, |epoch| epoch.last.hash());
                sink.write(group.into_par_iter().map(|epoch| plan.seal(epoch, self.corrupt)))
            })
        })?;

        let (seconds, eras) = (start.elapsed().as_secs_f64(), plan.eras());
        let fields =
            json!({"blocks": head, "head_hash": head_hash, "eras": eras, "seconds": seconds});
        let text = format!("Wrote {head} blocks to {} in {seconds:.1} s.", dir.display());
        Ok(Report::new(&fields, text))
    }
}
