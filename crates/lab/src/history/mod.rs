//! `keyturn-lab history`: a long history with real signatures on every seal.
//!
//! Its blocks have arbitrary roots in place of bodies, so it passes only depth `seals`.

mod chain;
mod plan;
mod signers;
mod sink;

use std::path::PathBuf;
use std::sync::mpsc;
use std::thread;
use std::time::Instant;

use keyturn::failure::{BAD_INPUT, Result, USAGE, failure};
use keyturn::files;
use keyturn::network::GENESIS_FILE;
use keyturn::output::{Report, progress};
use keyturn_audit::Meter;
use keyturn_chain::Height;
use keyturn_crypto::Hash;
use rayon::iter::{IntoParallelIterator, ParallelIterator};
use serde_json::json;

use self::chain::{Chain, Unsealed};
pub(crate) use self::plan::{Continuation, Plan, Shape};
use self::signers::Corruption;
pub(crate) use self::sink::Sink;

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
    #[command(flatten)]
    size: Size,
    /// Spoil the seal of that height's epoch: wrong-scheme, stripped-half or short-quorum
    #[arg(long, value_name = "KIND@HEIGHT")]
    corrupt: Option<Corruption>,
}

#[derive(Debug, Clone, Copy, clap::Args)]
pub(crate) struct Size {
    /// The height of the last block: at least an epoch for each change of committee
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..1 << 40))]
    blocks: u64,
    /// Two change the suite, and each other rotates one validator's keys
    #[arg(long, value_name = "K", default_value_t = 2)]
    #[arg(value_parser = clap::value_parser!(u32).range(2..=100_000))]
    committee_changes: u32,
    #[arg(long, value_name = "N", default_value_t = 150)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=1024))]
    validators: u32,
    #[arg(long, value_name = "E", default_value_t = 7200)]
    #[arg(value_parser = clap::value_parser!(u64).range(10..=100_000))]
    epoch_blocks: u64,
    /// Gives the keys and the roots. Anyone can work out the keys from it
    #[arg(long, value_name = "K", default_value_t = 0)]
    seed: u64,
}

impl Size {
    pub fn shape(self) -> Result<Shape> {
        let Self { blocks, committee_changes, validators, epoch_blocks, seed } = self;
        let least = u64::from(committee_changes) * epoch_blocks;
        if blocks < least {
            let cause = format_args!(
                "{committee_changes} changes of committee take at least {least} blocks; lower --epoch-blocks"
            );
            return Err(failure(USAGE, cause));
        }
        Ok(Shape { head: Height(blocks), validators, epoch_blocks, committee_changes, seed })
    }
}

impl Args {
    pub fn run(self) -> Result<Report> {
        let (start, shape) = (Instant::now(), self.size.shape()?);
        if self.corrupt.is_some_and(|corrupt| corrupt.height > shape.head) {
            return Err(failure(USAGE, "the height of --corrupt is above --blocks"));
        }
        let plan = Plan::new(shape, None)?;
        let dir = self.archive.as_ref().or(self.data.as_ref()).expect("the command line names one");
        if dir.join(GENESIS_FILE).exists() {
            let cause = format_args!("{} holds a history already", dir.display());
            return Err(failure(BAD_INPUT, cause));
        }
        let sink = match self.archive {
            Some(_) => Sink::archive(dir, &plan.genesis)?,
            None => Sink::store(dir, &plan.genesis)?,
        };
        files::write_json(&dir.join(GENESIS_FILE), &plan.genesis)?;
        let head_hash = generate(&plan, sink, shape.seed, self.corrupt)?;

        let (head, seconds, eras) = (shape.head, start.elapsed().as_secs_f64(), plan.eras());
        let fields =
            json!({"blocks": head, "head_hash": head_hash, "eras": eras, "seconds": seconds});
        let text = format!("Wrote {head} blocks to {} in {seconds:.1} s.", dir.display());
        Ok(Report::new(&fields, text))
    }
}

/// Writes all of `plan`, and returns the hash of its last block.
pub(crate) fn generate(
    plan: &Plan,
    mut sink: Sink,
    seed: u64,
    corrupt: Option<Corruption>,
) -> Result<Hash> {
    let (meter, mut head_hash) = (Meter::new(plan.head().0, &progress), plan.genesis.hash());
    thread::scope(|scope| {
        let (sender, groups) = mpsc::sync_channel::<Vec<_>>(1);
        let mut chain = Chain::new(plan, seed);
        scope.spawn(move || {
            let mut group = || chain.by_ref().take(GROUP_EPOCHS).collect::<Vec<_>>();
            let mut groups = std::iter::from_fn(|| Some(group()).filter(|next| !next.is_empty()));
            groups.try_for_each(|group| sender.send(group))
        });
        groups.into_iter().try_for_each(|group: Vec<Unsealed>| {
            meter.count(group.iter().map(|epoch| epoch.headers.len() as u64).sum());
            head_hash = group.last().map_or(head_hash, |epoch| epoch.last.hash());
            sink.write(group.into_par_iter().map(|epoch| plan.seal(epoch, corrupt)))
        })
    })?;
    plan.states.iter().try_for_each(|state| sink.write_state(state))?;
    Ok(head_hash)
}
