//! `bench rejoin`: how soon a killed validator votes again, under load, with its disk or without.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use futures_util::future::try_join_all;
use keyturn::commands::block_on;
use keyturn::failure::Result;
use keyturn::load::{Load, Summary};
use keyturn::localnet::{Init, Localnet, Owned};
use keyturn::operator::Terms;
use keyturn::output::{Report, progress};
use keyturn_chain::Height;
use keyturn_crypto::Suite;
use serde::Serialize;
use tokio::time::sleep;

use super::migration::clients::Traffic;
use super::migration::testbed::Testbed;
use super::migration::topology::Topology;
use super::regions::Links;
use super::{background, scratch, table};
use crate::probe::{Reading, Started, peak_rss_mb};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Remove the validator's data directory while it is down
    #[arg(long)]
    wipe: bool,
    /// Stay in the hybrid era
    #[arg(long)]
    hybrid: bool,
    /// Start the validator again with this program, such as another build or a script that pins it
    /// to a core [default: the one that it ran before]
    #[arg(long, value_name = "FILE")]
    keyturn: Option<PathBuf>,
    /// The program of every validator until then, such as an earlier release
    #[arg(long, value_name = "FILE")]
    first_keyturn: Option<PathBuf>,
    /// The load before the kill
    #[arg(long, value_name = "S", default_value_t = 10)]
    warm_seconds: u64,
    #[arg(long, value_name = "S", default_value_t = 40)]
    down_seconds: u64,
    /// Also wait until it holds every old body again
    #[arg(long)]
    backfill: bool,
    /// Transfers a second
    #[arg(long, value_name = "R", default_value_t = 3000)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    rate: u32,
    /// Only so many of the accounts pay and are paid [default: all]
    #[arg(long, value_name = "A", value_parser = clap::value_parser!(u64).range(2..))]
    payers: Option<u64>,
    #[arg(long, value_name = "K", default_value_t = 0)]
    seed: u64,
    /// Where to make the temporary directory [default: the system's]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    #[command(flatten)]
    traffic: Traffic,
    #[command(flatten)]
    network: Init,
    #[command(flatten)]
    links: Links,
}

/// Seconds count from the start of the validator's new process.
#[derive(Debug, Serialize)]
struct Rejoining {
    killed_at_height: Height,
    votes_at_height: Height,
    /// Until it has a state past genesis.
    state_seconds: f64,
    voting_seconds: f64,
    /// The processor time of all its threads until it votes.
    cpu_seconds: f64,
    /// What its peers have sent it until then.
    received_mb: u64,
    backfill_seconds: Option<f64>,
    peak_rss_mb: u64,
    /// The most of any validator that stayed up.
    others_peak_rss_mb: Option<u64>,
}

#[derive(Debug, Serialize)]
struct Figures {
    #[serde(flatten)]
    rejoining: Rejoining,
    #[serde(flatten)]
    load: Summary,
}

impl Args {
    pub fn run(self) -> Result<Report> {
        let dir = scratch(self.dir.as_deref())?;
        progress("making the network");
        let testbed =
            Testbed::set(self.links, &Topology::draw(self.network.validators.unwrap_or(4), 0)?)?;
        let hosts = testbed.hosts(dir.path())?.or_else(|| self.network.hosts.clone());
        let localnet = Localnet::init(dir.path(), &Init { hosts, ..self.network.clone() })?;
        let binary = self.first_keyturn.clone().unwrap_or_else(|| localnet.binary.clone());
        let localnet = Owned(Localnet { timeout: Duration::from_secs(600), binary, ..localnet });
        block_on(async {
            testbed.start(&localnet, &localnet.all())?;
            localnet.wait_until_voting(&localnet.all()).await?;
            for suite in [Suite::HYBRID].into_iter().chain((!self.hybrid).then_some(Suite::LATTICE))
            {
                let height = localnet.migrate(suite, Terms::default()).await?;
                progress(format_args!("{suite} from height {height}"));
            }
            let plan = background::plan(self.rate, self.seed);
            let mut load = Load { keep_rows: false, ..self.traffic.load(&localnet, plan, &[])? };
            load.accounts.count = load.accounts.count.min(self.payers.unwrap_or(u64::MAX));
            let (rejoining, outcome) =
                background::beside(load, self.rejoin(&testbed, &localnet)).await?;
            table(&Figures { rejoining, load: outcome.summary })
        })
    }

    async fn rejoin(&self, testbed: &Testbed, localnet: &Localnet) -> Result<Rejoining> {
        sleep(Duration::from_secs(self.warm_seconds)).await;
        let mut others = localnet.all();
        let index = others.pop().expect("a network has validators");
        let (node, home) = (localnet.node(index)?, localnet.home(index));
        let killed_at_height = node.status().await?.height;
        localnet.kill(&[index])?;
        if self.wipe {
            fs::remove_dir_all(home.data_dir())?;
        }
        progress(format_args!("validator {index} is down, at height {killed_at_height}"));
        sleep(Duration::from_secs(self.down_seconds)).await;

        let binary = self.keyturn.as_ref().unwrap_or(&localnet.binary);
        let start = || testbed.start(&localnet.clone().with_binary(binary), &[index]);
        let started = Started::by(localnet, index, start)?;
        let (state_seconds, _) =
            started.until("got a state", |now| now.height > Height::GENESIS).await?;
        let (voting_seconds, voting) = started.until("voted", |now| now.voting).await?;
        let reading = Reading::of(&localnet.overseen_nodes()?[index]).await?;
        let backfill_seconds = match self.backfill {
            true => {
                Some(started.until("filled in", |now| now.earliest.bodies <= Height(1)).await?.0)
            }
            false => None,
        };
        let peaks = try_join_all(others.iter().map(|&other| peak_rss_mb(localnet, other))).await?;
        Ok(Rejoining {
            killed_at_height,
            votes_at_height: voting.height,
            state_seconds,
            voting_seconds,
            cpu_seconds: reading.get("cpu_seconds_total"),
            received_mb: (reading.get("p2p_received_bytes_total") / 1e6) as u64,
            backfill_seconds,
            peak_rss_mb: peak_rss_mb(localnet, index).await?,
            others_peak_rss_mb: peaks.into_iter().max(),
        })
    }
}
