//! How many transfers validators carry on cores of their own, and what they do with more.

mod cores;
mod figures;
mod phases;

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use keyturn::commands::{block_on, interruptible};
use keyturn::failure::{Result, USAGE, failure};
use keyturn::localnet::{Builds, Init, Localnet, Owned};
use keyturn::operator::Terms;
use keyturn::output::{Report, progress};
use keyturn_audit::Depth;
use keyturn_crypto::{ProtocolVersion, Suite};
use serde::Serialize;

pub use self::cores::Cores;
pub use self::figures::{Stretch, Stretches};
use self::phases::{Climb, Hold, Overload, Phases, Storm};
use super::migration::clients::Traffic;
use super::migration::disk::DiskNeed;
use super::migration::gateways::Gateways;
use super::migration::record::Record;
use super::migration::testbed::Testbed;
use super::migration::topology::Topology;
use super::migration::verdict::Verdict;
use super::regions::{Carried, Links};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Each is a process of its own, in the hybrid era
    #[arg(long, value_name = "N", default_value_t = 16, value_parser = clap::value_parser!(u16).range(4..=1024))]
    validators: u16,
    /// The cores of each validator. The load takes all that are left
    #[arg(long, value_name = "C", default_value = "1")]
    cores: NonZeroUsize,
    /// Which phases to run
    #[arg(long, value_delimiter = ',', default_value = "hold,climb,overload,storm")]
    phases: Vec<Phase>,
    /// Transfers a second: held, climbed from, returned to after the overload, and resent
    #[arg(long, value_name = "R", default_value = "30000")]
    rate: NonZeroU32,
    /// For how long to hold the rate
    #[arg(long, value_name = "S", default_value_t = 120, value_parser = clap::value_parser!(u64).range(1..=3600))]
    seconds: u64,
    /// The rate that the overload doubles, and with no climb also the peak [default: what the climb finds]
    #[arg(long, value_name = "R")]
    saturation: Option<NonZeroU32>,
    /// How long a sender goes on against "busy". The waits of answered transfers include that time
    #[arg(long, value_name = "MS", default_value_t = 2000, value_parser = clap::value_parser!(u64).range(1..))]
    give_up_ms: u64,
    /// Fixes the traffic [default: a random one]
    #[arg(long, value_name = "K")]
    seed: Option<u64>,
    /// The number of funded accounts
    #[arg(long, value_name = "A", default_value_t = 1_000_000)]
    accounts: u64,
    /// The most bytes of a block [default: that of a test network]
    #[arg(long, value_name = "BYTES")]
    max_block_bytes: Option<u32>,
    /// The network's protocol version [default: that of a test network]
    #[arg(long, value_name = "VERSION", conflicts_with = "keyturn")]
    protocol_version: Option<u16>,
    /// Write the network's files under this directory, and remove them afterwards. Each validator
    /// keeps about 300 bytes a transfer [default: the system's temporary directory]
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
    #[command(flatten)]
    links: Links,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Phase {
    /// One rate for a long time
    Hold,
    /// Higher and higher rates, until the p99 wait reaches 1.5 s
    Climb,
    /// Twice the rate of saturation, and the recovery from it
    Overload,
    /// Every transfer is also resent four times
    Storm,
}

#[derive(Default, Serialize)]
struct Measured {
    hold: Option<Hold>,
    climb: Option<Climb>,
    overload: Option<Overload>,
    storm: Option<Storm>,
}

#[derive(Serialize)]
struct Figures {
    seed: u64,
    #[serde(flatten)]
    measured: Measured,
    /// Of all phases together.
    verdict: Verdict,
    relay: Option<Carried>,
}

impl Args {
    pub fn run(self) -> Result<Report> {
        let first =
            self.phases.iter().find(|phase| matches!(phase, Phase::Climb | Phase::Overload));
        if first == Some(&Phase::Overload) && self.saturation.is_none() {
            return Err(failure(USAGE, "the overload needs --saturation, or a climb before it"));
        }
        if self.traffic.bulk > 1 && self.phases.contains(&Phase::Storm) {
            return Err(failure(USAGE, "a storm has no bulks: give --phases without it"));
        }
        let seed = self.seed.unwrap_or_else(rand::random);
        let cores = Cores::deal(self.validators.into(), self.cores.get())?;
        cores.make_way()?;
        let topology = Topology::draw(self.validators.into(), seed)?;
        let testbed = Testbed::set(self.links, &topology)?.with_builds(&self.builds);
        let scratch = super::scratch(self.dir.as_deref())?;
        let localnet = self.init(scratch.path(), &testbed, &topology)?;
        progress(format_args!("Seed {seed}: starting {} validators", self.validators));
        cores.start(|index| testbed.start(&localnet, &[index]))?;
        testbed.enter_client(topology.0[0].region())?;
        let mut phases =
            Phases::new(&localnet, self.traffic, seed, Duration::from_millis(self.give_up_ms));
        block_on(interruptible(localnet.wait_until_voting(&localnet.all())))?;
        let place = (&testbed, topology.0[0].region());
        let gateways = self.gateways.start(place, &localnet, self.traffic)?;
        phases.gateways.clone_from(&gateways.endpoints);
        let measured = block_on(interruptible(self.drive(&localnet, &mut phases)))?;

        progress("Auditing from genesis");
        let mut record = Record::merge(phases.records);
        let node = localnet.overseen_nodes()?.swap_remove(0);
        let verdict = Verdict::reach(&localnet.genesis()?, node, Depth::Transfers, &mut record)?;
        let is_ok = verdict.is_ok();
        let figures = Figures { seed, measured, verdict, relay: testbed.finish()? };
        Ok(Report::new(&figures, serde_json::to_string_pretty(&figures)?).ok_if(is_ok))
    }

    fn init(&self, scratch: &Path, testbed: &Testbed, topology: &Topology) -> Result<Owned> {
        let seconds = if self.phases.contains(&Phase::Hold) { self.seconds } else { 0 };
        let transfers = f64::from(self.rate.get()) * seconds as f64;
        let (validators, accounts) = (self.validators.into(), self.accounts);
        DiskNeed { validators, accounts, transfers, traffic: self.traffic, is_pruned: false }
            .require_room(scratch, "use --dir, or fewer validators, seconds or accounts")?;
        let weights = scratch.join("weights.csv");
        topology.write(&weights)?;
        let init = Init {
            weights: Some(weights),
            hosts: testbed.hosts(scratch)?,
            closed: testbed.may_close(self.closed)?,
            accounts: Some(self.accounts),
            workers: Some(self.cores),
            epoch_blocks: Some(10),
            max_block_bytes: self.max_block_bytes,
            protocol_version: self.protocol_version.map(ProtocolVersion),
            ..Init::default()
        };
        let localnet = self.builds.init(scratch, &init)?;
        for home in localnet.all().into_iter().map(|index| localnet.home(index)) {
            Testbed::configure(&home, |config| config.uplink_mbit_s = self.links.uplink_mbit_s())?;
        }
        // The audit reads every block from this node, which takes minutes at the usual rate. An earlier
        // build may not know the setting.
        if self.builds.other(0).is_none() && self.links.uplink_mbit_s().is_none() {
            let unlimited = NonZeroU32::new(100_000);
            Testbed::configure(&localnet.home(0), |config| config.api_mbit_s = unlimited)?;
        }
        Ok(Owned(localnet))
    }

    async fn drive(&self, localnet: &Localnet, phases: &mut Phases<'_>) -> Result<Measured> {
        localnet.migrate(Suite::HYBRID, Terms::default()).await?;
        let (mut measured, rate) = (Measured::default(), f64::from(self.rate.get()));
        for phase in &self.phases {
            match phase {
                Phase::Hold => measured.hold = Some(phases.hold(rate, self.seconds).await?),
                Phase::Climb => measured.climb = Some(phases.climb(rate).await?),
                Phase::Overload => {
                    let saturation = self
                        .saturation
                        .map(|given| given.get().into())
                        .or_else(|| measured.climb.as_ref()?.saturation);
                    let saturation =
                        saturation.context("the climb found no rate that holds: lower --rate")?;
                    let peak = measured.climb.as_ref().map_or(saturation, |climb| climb.peak);
                    measured.overload = Some(phases.overload(saturation, peak, rate).await?);
                }
                Phase::Storm => measured.storm = Some(phases.storm(rate).await?),
            }
        }
        Ok(measured)
    }
}
