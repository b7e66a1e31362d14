//! The steps of a migration run on separate machines, which something else starts and stops.

use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use keyturn::commands::block_on;
use keyturn::failure::{BAD_INPUT, Result, USAGE, failure};
use keyturn::files;
use keyturn::load::Plan;
use keyturn::localnet::Localnet;
use keyturn::operator::OperatorClient;
use keyturn::output::Report;
use keyturn::timeout::{Timeout, seconds};
use keyturn_audit::Depth;
use keyturn_crypto::Scheme;
use serde::Serialize;
use tokio::time::Instant;

use super::clients::{Record, Traffic};
use super::laggards::Laggards;
use super::meter::Usage;
use super::operators::{Intent, MIGRATIONS, Timetable};
use super::scenario::{Phases, Scenario};
use super::topology::Topology;
use super::verdict::Verdict;
use super::waves::Wave;
use super::{meter, plot};
use crate::bench::capacity::Stretch;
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
        /// Activate protocol version 3 about this many seconds from now, or once all are ready
        #[arg(long, value_name = "SECONDS", value_parser = seconds)]
        version_3_at: Option<Duration>,
        /// Validators that take no step
        #[arg(long, value_name = "INDEX", value_delimiter = ',')]
        absent: Vec<usize>,
        /// Validators that register their lattice keys only after the hybrid activation
        #[arg(long, value_name = "INDEX", value_delimiter = ',', requires = "migrate_at")]
        laggards: Vec<usize>,
    },
    /// Merges the records of several `load` runs, holds them against the chain, and audits it.
    Judge {
        #[arg(long, value_name = "FILE")]
        genesis: PathBuf,
        #[arg(long, value_name = "URL")]
        node: String,
        /// What one `load --json` printed, and its `--history`
        #[arg(long, num_args = 2, value_names = ["SUMMARY", "HISTORY"], required = true)]
        load: Vec<PathBuf>,
        /// Draw the wait over the run into this SVG file
        #[arg(long, value_name = "FILE")]
        plot: Option<PathBuf>,
        /// A JSON list of the waves to mark on it, as `bench migration` prints them
        #[arg(long, value_name = "FILE", requires = "plot")]
        waves: Option<PathBuf>,
        /// Also give the figures of each stretch between these seconds of the run
        #[arg(long, value_name = "S", value_delimiter = ',')]
        stretches: Vec<u64>,
        /// Also give the figures before, during and after a fault between these seconds
        #[arg(long, num_args = 2, value_names = ["FROM", "UNTIL"])]
        fault: Vec<u64>,
    },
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
            Self::Operate { dir, seconds, migrate_at, version_3_at, absent, laggards } => {
                let intent = Intent {
                    times: migrate_at.unwrap_or_default(),
                    version_3: version_3_at,
                    absent,
                    laggards,
                };
                table(&block_on(operate(&Localnet::open(&dir)?, intent, seconds))?)
            }
            Self::Judge { genesis, node, load, plot, waves, stretches, fault } => {
                if ![&stretches, &fault].iter().all(|list| list.is_sorted_by(|a, b| a < b)) {
                    return Err(failure(USAGE, "the seconds of --stretches and --fault must rise"));
                }
                let records = load.chunks(2).map(|pair| read_record(&pair[0], &pair[1]));
                let Record { mut rows, summary } = Record::merge(records.collect::<Result<_>>()?);
                let verdict = Verdict::reach(
                    &files::read_genesis(&genesis)?,
                    &node,
                    Depth::Transfers,
                    &rows,
                    summary,
                )?;
                if let Some(path) = plot {
                    let waves = waves.map(|file| files::read_json::<Vec<Wave>>(&file, "waves"));
                    plot::draw(
                        &path,
                        &rows,
                        &verdict.audit.eras,
                        &waves.transpose()?.unwrap_or_default(),
                    )?;
                }
                rows.sort_by(|a, b| a.due_ms.total_cmp(&b.due_ms));
                let spans = stretches.windows(2).map(|pair| pair[0]..pair[1]);
                let stretches = spans.map(|seconds| Stretch::of(&rows, seconds)).collect();
                let phases =
                    fault.first_chunk().map(|&[from, until]| Phases::of(&rows, from..until));
                let is_ok = verdict.is_ok();
                Ok(table(&Judged { verdict, stretches, phases })?.ok_if(is_ok))
            }
        }
    }
}

#[derive(Serialize)]
struct Judged {
    #[serde(flatten)]
    verdict: Verdict,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    stretches: Vec<Stretch>,
    #[serde(flatten)]
    phases: Option<Phases>,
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
        if intent.times.is_empty() && intent.version_3.is_none() {
            return Ok(None);
        }
        let timetable = Timetable::new(localnet, intent, Instant::now()).await?;
        timetable.require_within(length)?;
        Timeout { timeout: length }.wait_for("the migrations", timetable.migrate(localnet)).await
    };
    let apis = localnet.network.apis();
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

fn read_record(summary: &Path, history: &Path) -> Result<Record> {
    let summary = files::read_json(summary, "a load's summary")?;
    let context = || format!("cannot read {}", history.display());
    let file = BufReader::new(File::open(history).with_context(context)?);
    let rows = serde_json::Deserializer::from_reader(file).into_iter();
    Ok(Record { rows: rows.collect::<serde_json::Result<_>>().with_context(context)?, summary })
}
