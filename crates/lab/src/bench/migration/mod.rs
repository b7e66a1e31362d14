//! The migration run: load through both migrations, while waves of operators restart.

pub mod apart;
mod books;
pub(super) mod clients;
pub(super) mod disk;
pub(super) mod gateways;
mod judge;
mod laggards;
pub(super) mod meter;
mod nodes;
mod operators;
mod plot;
pub(super) mod record;
mod scenario;
mod slow_disk;
pub(super) mod testbed;
pub(crate) mod topology;
pub(super) mod verdict;
mod waves;

use std::path::{Path, PathBuf};
use std::time::Duration;

use keyturn::commands::{block_on, interruptible};
use keyturn::failure::Result;
use keyturn::load::Plan;
use keyturn::localnet::{Builds, Init, Localnet, Owned};
use keyturn::output::{Report, progress};
use keyturn::timeout::{Timeout, seconds};
use keyturn_audit::Depth;
use keyturn_node::home::Retention;
use serde::Serialize;
use tokio::task::spawn_blocking;

use self::clients::{Clients, Traffic};
use self::disk::{DiskNeed, PRUNED_WINDOW_BLOCKS};
use self::gateways::Gateways;
use self::laggards::Laggards;
use self::meter::Usage;
use self::operators::{Intent, MIGRATIONS, Timetable};
use self::record::Record;
use self::scenario::{Harm, Phases, Scenario, THIN_REGION};
use self::testbed::Testbed;
use self::topology::Topology;
use self::verdict::Verdict;
use self::waves::Wave;
use super::regions::{Carried, Links};
use super::{scratch, table};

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
    /// Keep each wave down for this long, and begin none that would not be back in time [default: a
    /// fifteenth of the run]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    down_for: Option<Duration>,
    /// In place of the waves, about 30% of the weight registers its lattice key only after the
    /// hybrid activation
    #[arg(long)]
    laggards: bool,
    /// In place of the waves, this befalls the network for the middle third of the run
    #[arg(long, value_enum, conflicts_with_all = ["laggards", "no_waves"])]
    scenario: Option<Scenario>,
    /// The rate of the line in the scenario thin-line, each way
    #[arg(long, value_name = "M", default_value_t = 30, requires = "scenario")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    line_mbit: u32,
    /// Each wave comes back on this build, and then the newest protocol version activates
    #[arg(long, requires = "keyturn", conflicts_with_all = ["laggards", "no_waves", "scenario"])]
    upgrade: bool,
    /// Activate the newest protocol version near this second [default with --upgrade: two thirds of the run]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    raise_at: Option<Duration>,
    /// The seconds of up to five activations: hybrid, lattice, lattice with SLH-DSA, the retirement
    /// of ML-DSA, and SLH-DSA alone [default: a third and two thirds of the run, or with --scenario
    /// or --upgrade only hybrid, at once]
    #[arg(long, num_args = 1..=MIGRATIONS.len(), value_name = "SECONDS", value_parser = seconds)]
    migrate_at: Option<Vec<Duration>>,
    /// The time between blocks
    #[arg(long, value_name = "MS", default_value_t = 500)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    block_ms: u32,
    /// Save disk: transfers expire within 120 blocks, and all validators but one drop older bodies
    #[arg(long)]
    prune: bool,
    /// Draw the wait over the run into this SVG file
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
    /// Keep the network's files and logs in this directory [default: a temporary one]
    #[arg(long, value_name = "D")]
    dir: Option<PathBuf>,
    /// Close the network. The links cannot be emulated then, since no pass is sent there in the clear
    #[arg(long)]
    closed: bool,
    #[command(flatten)]
    builds: Builds,
    #[command(flatten)]
    traffic: Traffic,
    #[command(flatten)]
    gateways: Gateways,
    /// How deep the audit goes. A build with other state roots than this one passes only `seals`
    #[arg(long, value_name = "DEPTH", default_value_t = Depth::Transfers)]
    audit_depth: Depth,
    /// Where the transfers come from
    #[arg(long, value_enum, default_value_t = Clients::Far, requires = "round_trip_ms")]
    #[arg(conflicts_with_all = ["count", "urls"])]
    clients: Clients,
    #[command(flatten)]
    links: Links,
}

#[derive(Serialize)]
struct Figures {
    seed: u64,
    #[serde(flatten)]
    verdict: Verdict,
    #[serde(flatten)]
    course: Course,
    #[serde(flatten)]
    phases: Option<Phases>,
    relay: Option<Carried>,
}

/// What the validators spent and went through.
#[derive(Serialize)]
struct Course {
    #[serde(flatten)]
    usage: Usage,
    waves: Vec<Wave>,
    laggards: Option<Laggards>,
    #[serde(skip_serializing_if = "Option::is_none")]
    scenario: Option<Harm>,
}

impl Args {
    pub fn run(self) -> Result<Report> {
        let seed = self.seed.unwrap_or_else(rand::random);
        let topology = Topology::draw(self.validators, seed)?;
        let needs_regions = self.scenario.is_some_and(Scenario::needs_regions);
        let links = if needs_regions { self.links.in_regions() } else { self.links };
        let mut testbed = Testbed::set(links, &topology)?.with_builds(&self.builds);
        block_on(interruptible(async {
            let scratch = scratch(None)?;
            let localnet = self.init(scratch.path(), &testbed, &topology)?;
            if let Some(scenario @ Scenario::SlowDisks) = self.scenario {
                testbed.mount_slow_disk(
                    scratch.path(),
                    &localnet,
                    &scenario.victims(&topology, seed),
                )?;
            }
            progress(format_args!("Seed {seed}: starting {} validators", self.validators));
            testbed.start(&localnet, &localnet.all())?;
            localnet.wait_until_voting(&localnet.all()).await?;
            if self.scenario == Some(Scenario::ThinLine) {
                testbed.share_line(THIN_REGION, self.line_mbit)?;
            }
            let (mut record, course) = self.drive(&testbed, &localnet, &topology, seed).await?;
            record.sort_by_due_time();
            let phases = course
                .scenario
                .as_ref()
                .map(|harm| Phases::of(&record.rows, Scenario::span(self.seconds), harm.return_s));

            progress("Auditing from genesis");
            let verdict = self.judge(&localnet, &topology, record, course.waves.clone()).await?;
            let is_ok = verdict.is_ok();
            let figures = Figures { seed, verdict, course, phases, relay: testbed.finish()? };
            Ok(table(&figures)?.ok_if(is_ok))
        }))
    }

    fn init(&self, scratch: &Path, testbed: &Testbed, topology: &Topology) -> Result<Owned> {
        let weights = scratch.join("weights.csv");
        topology.write(&weights)?;
        let blocks = self.seconds * 1000 / u64::from(self.block_ms);
        let kept = self.prune.then_some(PRUNED_WINDOW_BLOCKS);
        let init = Init {
            weights: Some(weights),
            epoch_blocks: Some((blocks / 30).clamp(10, 40)),
            block_ms: Some(self.block_ms),
            window_blocks: kept,
            body_blocks: kept,
            accounts: Some(self.accounts),
            hosts: testbed.hosts(scratch)?,
            closed: testbed.may_close(self.closed)?,
            ..Init::default()
        };
        let dir = self.dir.clone().unwrap_or_else(|| scratch.join("network"));
        let localnet = self.builds.init(&dir, &init)?;
        let (validators, accounts, is_pruned) = (self.validators, self.accounts, self.prune);
        let transfers = self.rate * self.seconds as f64;
        let remedy = "use --prune, --dir, or fewer validators, seconds or accounts";
        DiskNeed { validators, accounts, transfers, traffic: self.traffic, is_pruned }
            .require_room(&dir, remedy)?;
        for index in 0..validators {
            Testbed::configure(&localnet.home(index), |config| {
                config.uplink_mbit_s = self.links.uplink_mbit_s();
                if index == topology.witness() {
                    config.retention = Retention::default();
                }
            })?;
        }
        Ok(Owned(localnet))
    }

    async fn drive(
        &self,
        testbed: &Testbed,
        localnet: &Localnet,
        topology: &Topology,
        seed: u64,
    ) -> Result<(Record, Course)> {
        let length = Duration::from_secs(self.seconds);
        let plan = Plan::Rate { rate: self.rate, seconds: length.as_secs_f64(), seed };
        let gateways = self.gateways.start((testbed, 0), localnet, self.traffic)?;
        let traffic = (self.traffic, &gateways.endpoints[..]);
        let sending = self.clients.send(plan, traffic, testbed, localnet, topology).await?;
        let span = (sending.start, length);
        let usual_times = match self.upgrade || self.scenario.is_some() {
            true => vec![Duration::ZERO],
            false => vec![length / 3, length * 2 / 3],
        };
        let intent = Intent {
            times: self.migrate_at.clone().unwrap_or(usual_times),
            raise_at: self.raise_at.or(self.upgrade.then_some(length * 2 / 3)),
            absent: Vec::new(),
            laggards: if self.laggards { topology.laggards() } else { Vec::new() },
        };
        let timetable = Timetable::new(localnet, intent, sending.start).await?;
        timetable.require_within(length)?;
        // The waves block this task while they stop and start processes, so that an interrupt
        // cannot leave one behind. Whatever keeps time has a task of its own.
        let (apis, own, steps) = (localnet.overseen_nodes()?, localnet.clone(), timetable.clone());
        let usage = tokio::spawn(async move { meter::measure(&apis, length).await });
        let migration = tokio::spawn(async move {
            let patience = Timeout { timeout: length + own.timeout };
            patience.wait_for("the migrations", steps.migrate(&own)).await
        });
        let waves = async {
            match self.no_waves || self.laggards || self.scenario.is_some() {
                true => Ok(Vec::new()),
                false => {
                    waves::roll(
                        testbed,
                        localnet,
                        topology,
                        &timetable,
                        (span.0, span.1, self.down_for),
                        self.upgrade,
                    )
                    .await
                }
            }
        };
        let harm = async {
            let Some(scenario) = self.scenario else { return Ok(None) };
            let seconds = Scenario::span(self.seconds);
            let at = |second| span.0 + Duration::from_secs(second);
            scenario
                .strike(testbed, localnet, (topology, seed), at(seconds.start)..at(seconds.end))
                .await
                .map(Some)
        };
        let (usage, migration) = (async { usage.await? }, async { migration.await? });
        let (record, usage, waves, laggards, scenario) =
            tokio::try_join!(sending.record(), usage, waves, migration, harm)?;
        Ok((record, Course { usage, waves, laggards, scenario }))
    }

    async fn judge(
        &self,
        localnet: &Localnet,
        topology: &Topology,
        mut record: Record,
        waves: Vec<Wave>,
    ) -> Result<Verdict> {
        let node = localnet.overseen_nodes()?.swap_remove(topology.witness());
        let (genesis, plot, depth) = (localnet.genesis()?, self.plot.clone(), self.audit_depth);
        let judge = move || {
            let verdict = Verdict::reach(&genesis, node, depth, &mut record)?;
            if let Some(path) = plot {
                plot::draw(&path, &record.rows, &verdict.audit.eras, &waves)?;
            }
            Ok(verdict)
        };
        spawn_blocking(judge).await?
    }
}
