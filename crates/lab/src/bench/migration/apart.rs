//! The steps of a migration run on separate machines, which something else starts and stops.

use std::path::PathBuf;
use std::time::Duration;

use keyturn::commands::block_on;
use keyturn::failure::{BAD_INPUT, Result, failure};
use keyturn::load::Plan;
use keyturn::localnet::Localnet;
use keyturn::operator::OperatorClient;
use keyturn::output::Report;
use keyturn::timeout::{Timeout, seconds};
use keyturn_crypto::Scheme;
use serde::Serialize;
use tokio::time::Instant;

use super::clients::Traffic;
use super::laggards::Laggards;
use super::meter::Usage;
use super::operators::{Intent, MIGRATIONS, Timetable};
use super::record::Record;
use super::scenario::Scenario;
use super::topology::Topology;
use super::{judge, meter};
use crate::bench::table;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Writes operators, weights, regions and waves, for `localnet init --weights`, and names whom
    /// each scenario strikes under a load with the same seed.
    #[command(name = "cast")]
    Topology {
        #[arg(long, value_name = "N", default_value_t = 150)]
        validators: usize,
        #[arg(long, value_name = "K")]
        seed: u64,
        #[arg(long, value_name = "FILE")]
        weights: PathBuf,
    },
    /// Makes each validator's post-quantum keys. Run it before the homes are copied to their machines.
    Keys {
        /// The network's directory
        #[arg(long, value_name = "D")]
        dir: PathBuf,
    },
    /// Opens the test accounts, for several runs of `load --opened`.
    Open {
        /// A copy of the network's directory
        #[arg(long, value_name = "D")]
        dir: PathBuf,
        #[command(flatten)]
        traffic: Traffic,
    },
    /// Measures what a running network's validators spend, and takes the operators' steps.
    Operate {
        /// A copy of the network's directory
        #[arg(long, value_name = "D")]
        dir: PathBuf,
        /// For how long to measure
        #[arg(long, value_parser = seconds)]
        seconds: Duration,
        /// The seconds from now of up to five activations, as for `bench migration`
        #[arg(long, num_args = 1..=MIGRATIONS.len(), value_name = "SECONDS", value_parser = seconds)]
        migrate_at: Option<Vec<Duration>>,
        /// Activate the newest protocol version about this many seconds from now, or once all are ready
        #[arg(long, value_name = "SECONDS", value_parser = seconds)]
        raise_at: Option<Duration>,
        /// Validators that take no step
        #[arg(long, value_name = "INDEX", value_delimiter = ',')]
        absent: Vec<usize>,
        /// Validators that register their lattice keys only after the hybrid activation
        #[arg(long, value_name = "INDEX", value_delimiter = ',', requires = "migrate_at")]
        laggards: Vec<usize>,
    },
    /// Packs the record of one `load` into a tenth of its bytes, for the judge.
    Pack {
        /// What `load --json` printed
        summary: PathBuf,
        /// Its `--history`
        history: PathBuf,
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Merges the records of several `load` runs, holds them against the chain, and audits it.
    Judge(judge::Args),
}

impl Command {
    pub fn run(self) -> Result<Report> {
        match self {
            Self::Topology { validators, seed, weights } => {
                let topology = Topology::draw(validators, seed)?;
                topology.write(&weights)?;
                let victims = |scenario: Scenario| scenario.victims(&topology, seed);
                table(&serde_json::json!({
                    "wave_shares": topology.shares(),
                    "laggards": topology.laggards(),
                    "limping": victims(Scenario::ThinLinks),
                    "unheard": victims(Scenario::Unheard),
                    "split_off": victims(Scenario::Halt),
                }))
            }
            Self::Keys { dir } => {
                let validators = Localnet::open(&dir)?.network.validators;
                for each in &validators {
                    let operator = OperatorClient::open(&each.home, None)?;
                    operator.prepare_key(Scheme::ML_DSA_65)?;
                    operator.prepare_key(Scheme::SLH_DSA_128F)?;
                }
                table(&serde_json::json!({"keys": validators.len()}))
            }
            Self::Open { dir, traffic } => {
                let nothing = Plan::Steps { steps: Vec::new(), seed: 0 };
                let load = traffic.load(&Localnet::open(&dir)?, nothing, &[])?;
                let start = Instant::now();
                block_on(load.prepare())?;
                let (accounts, seconds) = (load.accounts.count, start.elapsed().as_secs_f64());
                table(&serde_json::json!({"accounts": accounts, "seconds": seconds}))
            }
            Self::Operate { dir, seconds, migrate_at, raise_at, absent, laggards } => {
                let intent =
                    Intent { times: migrate_at.unwrap_or_default(), raise_at, absent, laggards };
                table(&block_on(operate(&Localnet::open(&dir)?, intent, seconds))?)
            }
            Self::Pack { summary, history, out } => {
                let record = Record::of_load(&summary, &history)?;
                record.write(&out)?;
                table(&serde_json::json!({"rows": record.rows.len()}))
            }
            Self::Judge(args) => args.run(),
        }
    }
}

#[derive(Serialize)]
struct Operated {
    #[serde(flatten)]
    usage: Usage,
    laggards: Option<Laggards>,
}

async fn operate(localnet: &Localnet, intent: Intent, length: Duration) -> Result<Operated> {
    if !intent.times.is_empty() {
        require_lattice_keys(localnet, &intent.absent)?;
    }
    let migrate = async {
        if intent.times.is_empty() && intent.raise_at.is_none() {
            return Ok(None);
        }
        let timetable = Timetable::new(localnet, intent, Instant::now()).await?;
        timetable.require_within(length)?;
        Timeout { timeout: length }.wait_for("the migrations", timetable.migrate(localnet)).await
    };
    let apis = localnet.overseen_nodes()?;
    let (usage, laggards) = tokio::try_join!(meter::measure(&apis, length), migrate)?;
    Ok(Operated { usage, laggards })
}

/// A key that `operate` made would be only in its own copy of a home, and no node could report it ready.
fn require_lattice_keys(localnet: &Localnet, absent: &[usize]) -> Result<()> {
    for each in localnet.network.validators.iter().filter(|each| !absent.contains(&each.index)) {
        if !OperatorClient::open(&each.home, None)?.has_key_of(Scheme::ML_DSA_65)? {
            let cause = format!(
                "{} has no lattice key: run `bench apart keys`, and copy the keys to the machines",
                each.home.display()
            );
            return Err(failure(BAD_INPUT, cause));
        }
    }
    Ok(())
}
