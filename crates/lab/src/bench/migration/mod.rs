//! The migration run: load through both migrations, while waves of operators restart.

pub mod apart;
mod cast;
mod meter;
mod operators;
mod plot;
mod verdict;
mod waves;

use std::path::PathBuf;
use std::time::Duration;

use keyturn::commands::block_on;
use keyturn::failure::Result;
use keyturn::load::{Load, Outcome, Plan, Progress};
use keyturn::localnet::{Init, Localnet, Owned};
use keyturn::output::{Report, progress};
use serde::Serialize;
use tokio::time::{Instant, sleep};

use self::cast::Cast;
use self::meter::Usage;
use self::operators::Timetable;
use self::verdict::Verdict;
use self::waves::Wave;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Each is a process of its own
    #[arg(long, value_name = "N", default_value_t = 150)]
    validators: usize,
    /// For how long to send. Waves, epochs and activations scale with it
    #[arg(long, value_name = "S", default_value_t = 120, value_parser = clap::value_parser!(u64).range(30..=3600))]
    seconds: u64,
    /// Transfers a second
    #[arg(long, value_name = "R", default_value_t = 3000.0)]
    rate: f64,
    /// Fixes the weights, waves and traffic [default: a random one]
    #[arg(long, value_name = "K")]
    seed: Option<u64>,
    /// The number of funded accounts
    #[arg(long, value_name = "A", default_value_t = 100_000)]
    accounts: u64,
    /// Keep every validator up
    #[arg(long)]
    no_waves: bool,
    /// Draw the wait over the run into this SVG file
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
    /// Keep the network's files and logs in this directory [default: a temporary one]
    #[arg(long, value_name = "D")]
    dir: Option<PathBuf>,
    /// One address a validator, such as those of network namespaces with delay between them
    #[arg(long, value_name = "FILE", requires = "program")]
    hosts: Option<PathBuf>,
    /// Run this in place of the `keyturn` beside this program: another build, or a script that
    /// enters the validator's namespace first
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
}

#[derive(Serialize)]
struct Figures {
    seed: u64,
    #[serde(flatten)]
    verdict: Verdict,
    #[serde(flatten)]
    usage: Usage,
    waves: Vec<Wave>,
}

impl Args {
    pub fn run(self) -> Result<Report> {
        let seed = self.seed.unwrap_or_else(rand::random);
        let (cast, scratch) = (Cast::draw(self.validators, seed)?, tempfile::tempdir()?);
        let weights = scratch.path().join("weights.csv");
        cast.write(&weights)?;
        let init = Init {
            weights: Some(weights),
            epoch_blocks: Some((self.seconds / 15).clamp(10, 40)),
            accounts: Some(self.accounts),
            hosts: self.hosts.clone(),
            ..Init::default()
        };
        let dir = self.dir.clone().unwrap_or_else(|| scratch.path().join("network"));
        let localnet = Localnet::init(&dir, &init)?;
        let binary = self.program.clone().unwrap_or_else(|| localnet.binary.clone());
        let localnet = Owned(localnet.with_binary(binary));
        progress(format_args!("Seed {seed}: starting {} validators", self.validators));
        let (outcome, usage, waves) = block_on(async {
            tokio::select! {
                run = self.drive(&localnet, &cast, seed) => run,
                _ = tokio::signal::ctrl_c() => anyhow::bail!("interrupted"),
            }
        })?;

        progress("Auditing from genesis");
        // A validator that never went down holds every body.
        let witness = cast.0.iter().position(|part| part.wave.is_none()).unwrap_or_default();
        let url = &localnet.network.validators[witness].api;
        let verdict = Verdict::reach(&localnet.genesis()?, url, &outcome.rows, outcome.summary)?;
        if let Some(path) = &self.plot {
            plot::draw(path, &outcome.rows, &verdict.audit.eras, &waves)?;
        }
        let is_ok = verdict.is_ok();
        Ok(report(&Figures { seed, verdict, usage, waves })?.ok_if(is_ok))
    }

    async fn drive(
        &self,
        localnet: &Localnet,
        cast: &Cast,
        seed: u64,
    ) -> Result<(Outcome, Usage, Vec<Wave>)> {
        localnet.up().await?;
        let length = Duration::from_secs(self.seconds);
        let plan = Plan::Rate { rate: self.rate, seconds: length.as_secs_f64(), seed };
        let (load, live) = (Load::new(&localnet.network_file(), plan)?, Progress::default());
        let watched = live.clone();
        let load = tokio::spawn(async move { load.run(&watched).await });
        while live.start().is_none() && !load.is_finished() {
            sleep(Duration::from_millis(10)).await;
        }
        let start = live.start().map_or_else(Instant::now, Instant::from_std);
        let timetable = Timetable::new(localnet, [length / 3, length * 2 / 3]).await?;
        // Stopping and starting processes blocks, so the waves get a task of their own.
        let (own, cast, calm) = (localnet.clone(), cast.clone(), self.no_waves);
        let mut waves = tokio::task::JoinSet::new();
        waves.spawn(async move {
            if calm {
                Ok(Vec::new())
            } else {
                waves::roll(&own, &cast, &timetable, (start, length)).await
            }
        });
        let (apis, patience) = (localnet.network.apis(), length + localnet.timeout);
        let (outcome, usage, waves, ()) = tokio::try_join!(
            async { load.await? },
            async { Ok(meter::measure(&apis, length).await) },
            async { waves.join_next().await.expect("one task was spawned")? },
            async { tokio::time::timeout(patience, timetable.migrate(localnet, &[])).await? },
        )?;
        Ok((outcome, usage, waves))
    }
}

/// These figures are for people who read JSON.
fn report(figures: &impl Serialize) -> Result<Report> {
    Ok(Report::new(figures, serde_json::to_string_pretty(figures)?))
}
