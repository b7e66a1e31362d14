//! `bench serving`: what one of four validators does for its clients, beside other traffic.

mod followers;
mod payers;
mod readers;

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use keyturn::commands::{block_on, interruptible};
use keyturn::failure::Result;
use keyturn::load::{Load, nearest_rank};
use keyturn::localnet::{Builds, Init, Localnet, Owned};
use keyturn::output::{Report, progress};
use keyturn::test_accounts::TestAccounts;
use keyturn_client::{Light, Node, Options};
use serde::Serialize;
use serde_json::{Map, Value, json};

use super::capacity::Cores;
use super::{background, scratch, table};
use crate::probe::Reading;

const VALIDATORS: usize = 4;
/// The payments a second whose waits are measured beside readers and followers.
const PROBES: u64 = 50;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Which phases to run, in order
    #[arg(long, value_delimiter = ',', default_value = "quiet,calm,statements,accounts,followers")]
    phases: Vec<Phase>,
    /// Give each validator so many cores of its own [default: they share all]
    #[arg(long, value_name = "C")]
    cores: Option<NonZeroUsize>,
    /// The other traffic, in payments a second, which enters at the other three validators
    #[arg(long, value_name = "R", default_value_t = 3000, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    rate: u32,
    /// The time that each phase measures
    #[arg(long, value_name = "S", default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..=200))]
    seconds: u64,
    /// The number of accounts that the other traffic uses
    #[arg(long, value_name = "A", default_value_t = 1_000_000, value_parser = clap::value_parser!(u64).range(100..=100_000_000))]
    accounts: u64,
    /// The connections that read without pause
    #[arg(long, value_name = "N", default_value_t = 1000, value_parser = clap::value_parser!(u64).range(1..=60_000))]
    readers: u64,
    /// How many of the busiest accounts are followed, each on a connection of its own
    #[arg(long, value_name = "N", default_value_t = 10_000, value_parser = clap::value_parser!(u64).range(1..=60_000))]
    followers: u64,
    /// How many accounts pay, each on a connection of its own
    #[arg(long, value_name = "N", default_value_t = 20_000, value_parser = clap::value_parser!(u64).range(1..=60_000))]
    payers: u64,
    /// Their payments a second, together [default: one each]
    #[arg(long, value_name = "R", value_parser = clap::value_parser!(u64).range(1..=100_000))]
    payers_rate: Option<u64>,
    /// Write the files under this directory, and remove them afterwards [default: the system's
    /// temporary directory]
    #[arg(long, value_name = "D")]
    dir: Option<PathBuf>,
    #[command(flatten)]
    builds: Builds,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Phase {
    /// A few payers, and then their statements, with almost no other traffic
    Quiet,
    /// The same beside the other traffic
    Calm,
    /// Those payers beside readers of the busiest accounts' statements
    Statements,
    /// Those payers beside readers of balances
    Accounts,
    /// Those payers beside followers of accounts
    Followers,
    /// Many payers
    Payers,
}

/// What all clients of a run share.
struct Served {
    url: String,
    /// It checks each certificate once for all of them.
    light: Light,
    accounts: TestAccounts,
    /// The other traffic uses none from this one on.
    first_payer: u64,
    time: Duration,
}

#[derive(Serialize)]
struct Waits {
    count: usize,
    failed: usize,
    /// A failure counts as an endless wait, which is `None`.
    p50_ms: Option<f64>,
    p99_ms: Option<f64>,
    max_ms: Option<f64>,
}

impl Waits {
    fn of(each: impl IntoIterator<Item = Option<Duration>>) -> Self {
        let ms = |wait: Option<Duration>| wait.map_or(f64::INFINITY, |it| it.as_millis() as f64);
        let mut all = Vec::from_iter(each.into_iter().map(ms));
        let [p50_ms, p99_ms, max_ms] = [50, 99, 100].map(|rank| nearest_rank(&mut all, rank));
        let failed = all.iter().filter(|wait| wait.is_infinite()).count();
        Self { count: all.len(), failed, p50_ms, p99_ms, max_ms }
    }
}

impl Served {
    /// So many clients, each with a connection of its own.
    fn clients(&self, count: u64) -> Result<Vec<Node>> {
        (0..count).map(|_| Ok(Node::new(&self.url)?)).collect()
    }
}

impl Args {
    pub fn run(self) -> Result<Report> {
        keyturn_serve::process::raise_open_files();
        let dir = scratch(self.dir.as_deref())?;
        let init = Init {
            validators: Some(VALIDATORS),
            accounts: Some(self.accounts + self.payers.max(PROBES)),
            workers: self.cores,
            epoch_blocks: Some(7200),
            ..Init::default()
        };
        let nodes = Owned(self.builds.init(dir.path(), &init)?);
        let start = |index| match self.builds.other(index) {
            Some(program) => nodes.0.clone().with_binary(program).start(&[index]).map(drop),
            None => nodes.start(&[index]).map(drop),
        };
        match self.cores {
            Some(each) => Cores::deal(VALIDATORS, each.get())?.start(start)?,
            None => (0..VALIDATORS).try_for_each(start)?,
        }
        let (url, options) =
            (nodes.network.apis().remove(0), Options { anchors: None, ..Options::default() });
        table(&block_on(interruptible(async {
            let served = Arc::new(Served {
                light: Light::with_options(
                    nodes.genesis()?,
                    None,
                    std::slice::from_ref(&url),
                    options,
                )?,
                url,
                accounts: TestAccounts::read(dir.path())?,
                first_payer: self.accounts,
                time: Duration::from_secs(self.seconds),
            });
            let mut figures = Map::new();
            for (number, &phase) in (1..).zip(&self.phases) {
                nodes.wait_until_voting(&nodes.all()).await?;
                let name = format!("{number}_{phase:?}").to_lowercase();
                progress(&name);
                figures.insert(name, self.phase(&nodes, &served, phase).await?);
            }
            Ok(figures)
        }))?)
    }

    async fn phase(&self, nodes: &Localnet, served: &Arc<Served>, phase: Phase) -> Result<Value> {
        let rate = if phase == Phase::Quiet { 2 } else { self.rate };
        let mut load = Load::new(&nodes.network_file(), background::plan(rate, rand::random()))?;
        load.accounts.count = self.accounts;
        load.nodes.remove(0);
        let (http, started) = (Reading::client()?, Instant::now());
        let before = Reading::take(&http, &served.url).await?;
        let (mut figures, others) =
            background::beside(load, self.measure(nodes, served, phase)).await?;
        let after = Reading::take(&Reading::client()?, &served.url).await?;
        let growth = |name| after.get(name) - before.get(name);
        let cores = growth("cpu_seconds_total") / started.elapsed().as_secs_f64();
        figures["node"] = json!({
            "cores": (cores * 100.0).round() / 100.0,
            "peak_mb": (after.get("peak_resident_bytes") / 1e6) as u64,
            "evicted": growth("http_evictions_total") as u64,
        });
        figures["others_p99_ms"] = json!(others.summary.p99_ms.map(f64::round));
        Ok(figures)
    }

    async fn measure(&self, nodes: &Localnet, served: &Arc<Served>, phase: Phase) -> Result<Value> {
        let probes = payers::run(served, PROBES, PROBES, payers::Steps::ReadAndPay);
        Ok(match phase {
            Phase::Quiet | Phase::Calm => {
                let from = served.light.tip().await?.height;
                let waits = probes.await?;
                json!({"payments": waits, "entry_us": readers::entry_us(served, from, PROBES).await?})
            }
            Phase::Statements | Phase::Accounts => {
                let readers = readers::start(served, self.readers, phase == Phase::Statements)?;
                json!({"payments": probes.await?, "reads_per_s": readers.finish()})
            }
            Phase::Followers => {
                let count = self.followers.min(self.accounts);
                let followers = followers::start(served, nodes.node(1)?, count).await?;
                json!({"payments": probes.await?, "told": followers.finish().await?})
            }
            Phase::Payers => {
                let rate = self.payers_rate.unwrap_or(self.payers);
                json!({"payments": payers::run(served, self.payers, rate, payers::Steps::Pay).await?})
            }
        })
    }
}
