//! `bench long-log`: what a long log of lasting references costs whole nodes that have little memory.
//!
//! Two networks take turns under the same load. One starts with an empty log and keeps its page cache.
//! The other starts with the long log, and its files are kept out of that cache.

mod memory;
mod past;

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::ensure;
use keyturn::commands::{block_on, interruptible};
use keyturn::failure::Result;
use keyturn::load::Load;
use keyturn::localnet::Owned;
use keyturn::output::{Report, progress};
use keyturn::test_accounts::TestAccounts;
use keyturn_chain::{Checkpoint, Height, LogEntry};
use keyturn_client::{Light, Options};
use keyturn_crypto::ProtocolVersion;
use serde::Serialize;

use self::memory::Memory;
use super::capacity::{Cores, Stretch};
use super::migration::disk::require_free;
use super::{background, homes, scratch};
use crate::history::{Continuation, Plan, Shape};
use crate::probe::Started;

const VALIDATORS: usize = 4;
/// It takes none of the load.
const RESTARTED: usize = VALIDATORS - 1;
const WARM_SECONDS: u64 = 3;
/// The log is there once, and each node has an index.
const DISK_BYTES_A_REFERENCE: f64 = 67.0 + 15.0 * VALIDATORS as f64;
/// Empty blocks, so that the chain's window holds none of the generated references.
const QUIET_BLOCKS: u64 = 2000;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The length of the long log
    #[arg(long, value_name = "N", default_value_t = 300_000_000, value_parser = clap::value_parser!(u64).range(1..1 << 39))]
    references: u64,
    /// Payments a second
    #[arg(long, value_name = "R", default_value_t = 3000, value_parser = clap::value_parser!(u32).range(1..=30_000))]
    rate: u32,
    /// The time of each turn before a validator is killed
    #[arg(long, value_name = "S", default_value_t = 80, value_parser = clap::value_parser!(u64).range(1..=3600))]
    seconds: u64,
    /// The turns of each network
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u64).range(1..=100))]
    turns: u64,
    /// The number of funded accounts
    #[arg(long, value_name = "A", default_value_t = 1_000_000, value_parser = clap::value_parser!(u64).range(2..=100_000_000))]
    accounts: u64,
    /// Give each of the four validators so many cores of its own [default: they share all]
    #[arg(long, value_name = "C")]
    cores: Option<NonZeroUsize>,
    /// Write the files under this directory, and remove them afterwards. They take 127 bytes a
    /// reference [default: the system's temporary directory]
    #[arg(long, value_name = "D")]
    dir: Option<PathBuf>,
}

#[derive(Default, Serialize)]
struct Figures {
    empty: Vec<Turn>,
    long: Vec<Turn>,
}

#[derive(Serialize)]
struct Turn {
    p50_ms: Option<f64>,
    p99_ms: Option<f64>,
    worst_10s_p99_ms: Option<f64>,
    /// From the start of the killed validator's process until it votes.
    restart_s: f64,
    #[serde(flatten)]
    memory: Option<Memory>,
}

struct Network {
    nodes: Owned,
    head: Checkpoint,
    references: u64,
}

impl Args {
    pub fn run(self) -> Result<Report> {
        let dir = scratch(self.dir.as_deref())?;
        let needed_gb = self.references as f64 * DISK_BYTES_A_REFERENCE / 1e9;
        require_free(dir.path(), needed_gb, "use --dir, or fewer references")?;
        let empty = self.lay_out(&dir.path().join("empty"), 0)?;
        let long = self.lay_out(&dir.path().join("long"), self.references)?;
        rustix::fs::syncfs(std::fs::File::open(dir.path())?)?;
        let cores = self.cores.map(|each| Cores::deal(VALIDATORS, each.get())).transpose()?;
        cores.iter().try_for_each(Cores::make_way)?;
        let mut figures = Figures::default();
        for seed in (0..self.turns).map(|_| rand::random()) {
            figures.empty.push(self.turn(&empty, cores.as_ref(), seed)?);
            let (turn, memory) =
                memory::bounded(&long.nodes, || self.turn(&long, cores.as_ref(), seed))?;
            figures.long.push(Turn { memory: Some(memory), ..turn });
        }
        super::table(&figures)
    }

    fn lay_out(&self, dir: &Path, references: u64) -> Result<Network> {
        progress(format_args!("generating a log of {references} references"));
        let shape = Shape {
            head: Height(self.references / past::BLOCK_ENTRIES + QUIET_BLOCKS),
            validators: VALIDATORS as u32,
            epoch_blocks: 7200,
            committee_changes: 0,
            seed: 0,
        };
        let funded = TestAccounts::generate(self.accounts);
        let continuation = Continuation {
            running: VALIDATORS,
            accounts: homes::allocation(&funded),
            head_time_ms: SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64,
            block_ms: 500,
            version: ProtocolVersion::usual(),
        };
        let mut plan = Plan::new(shape, Some(continuation))?;
        let tree = past::fill(&dir.join(homes::HISTORY), &plan.genesis, references)?;
        let last = plan.states.pop().expect("a continued history has a last state");
        plan.states.push(last.with_log(&plan.genesis, tree));
        let (nodes, head) = homes::continuing(dir, &plan, shape, VALIDATORS, self.cores)?;
        funded.write(dir)?;
        Ok(Network { nodes: Owned(nodes), head, references })
    }

    fn turn(&self, network: &Network, cores: Option<&Cores>, seed: u64) -> Result<Turn> {
        let Network { nodes, head, .. } = network;
        let start = |index| nodes.start(&[index]).map(drop);
        let start_missing = || match cores {
            Some(cores) => cores.start(start),
            None => (0..VALIDATORS).try_for_each(start),
        };
        let restart = async {
            // The waits of the last seconds must end before the kill.
            tokio::time::sleep(Duration::from_secs(self.seconds + 2 * WARM_SECONDS)).await;
            nodes.kill(&[RESTARTED])?;
            let started = Started::by(nodes, RESTARTED, start_missing)?;
            Ok(started.until("voted", |now| now.voting && now.caught_up).await?.0)
        };
        start_missing()?;
        let turn = block_on(interruptible(async {
            nodes.wait_until_voting(&Vec::from_iter(0..VALIDATORS)).await?;
            let load = Load::new(&nodes.network_file(), background::plan(self.rate, seed))?;
            let mut load = Load { checkpoint: Some(*head), ..load };
            load.nodes.truncate(RESTARTED);
            let (restart_s, outcome) = background::beside(load, restart).await?;
            let summary = outcome.summary;
            let is_right = summary.settled == summary.offered && summary.bad_receipts == 0;
            ensure!(is_right, "not every payment settled: {summary:?}");
            self.prove_old_references(network).await?;
            let Stretch { p50_ms, p99_ms, worst_10s_p99_ms, .. } =
                Stretch::of(&outcome.rows, WARM_SECONDS..WARM_SECONDS + self.seconds);
            let restart_s = (restart_s * 100.0).round() / 100.0;
            Ok(Turn { p50_ms, p99_ms, worst_10s_p99_ms, restart_s, memory: None })
        }))?;
        progress(serde_json::to_string(&turn)?);
        nodes.down().map(|_| turn)
    }

    /// Has the restarted validator prove the generated references of one account.
    async fn prove_old_references(&self, network: &Network) -> Result<()> {
        let Network { nodes, head, references } = network;
        let (urls, options) =
            (nodes.network.apis(), Options { anchors: None, ..Options::default() });
        let light =
            Light::with_options(nodes.genesis()?, Some(*head), &urls[RESTARTED..], options)?;
        let sender = TestAccounts::read(keyturn::files::directory_of(&nodes.network_file()))?.id(0);
        let number = nodes.node(RESTARTED)?.account(sender).await?.proof.0.position;
        let indexes = (number.into()..*references).step_by(self.accounts as usize).take(1000);
        let old = Vec::from_iter(indexes.map(|index| past::entry(index, self.accounts)));
        let (asked, mut proved) =
            (Vec::from_iter(old.iter().map(|it| it.key.reference)), Vec::<LogEntry>::new());
        light.log_entries(sender, &asked, |proof| proved.push(proof.entry)).await?;
        ensure!(proved == old, "{} of {} old references were proved", proved.len(), old.len());
        Ok(())
    }
}
