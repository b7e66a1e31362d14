//! `keyturn-lab predict`.

use std::time::{Duration, Instant};

use keyturn::failure::Result;
use keyturn::output::Report;
use keyturn_crypto::{ProtocolVersion, Suite};
use keyturn_protocol::Tuning;

use super::{Garbage, Name, Scenario};

#[derive(Debug, clap::Args)]
pub struct Args {
    #[arg(value_enum)]
    scenario: Name,
    #[arg(long, value_name = "N", default_value_t = 150)]
    #[arg(value_parser = clap::value_parser!(u16).range(4..=1024))]
    validators: u16,
    /// For how long to send. Waves, faults and activations scale with it [default: the scenario's]
    #[arg(long, value_name = "S", value_parser = clap::value_parser!(u64).range(1..=3600))]
    seconds: Option<u64>,
    /// Transfers a second [default: the scenario's]
    #[arg(long, value_name = "R", value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    rate: Option<u32>,
    /// The payments that share one signature
    #[arg(long, value_name = "N", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=256))]
    bulk: u16,
    /// What the faulty validator of `spam` sends
    #[arg(long, value_enum, default_value = "forged-transfers")]
    garbage: Garbage,
    /// The protocol version of the genesis [default: the newest]
    #[arg(long, value_name = "V")]
    #[arg(value_parser = clap::value_parser!(u16).range(i64::from(ProtocolVersion::OLDEST_LIVE.0)..=i64::from(ProtocolVersion::newest().0)))]
    protocol_version: Option<u16>,
    /// The validators' first suite [default: the scenario's]
    #[arg(long)]
    suite: Option<Suite>,
    /// The accounts' suite [default: the scenario's]
    #[arg(long, value_name = "SUITE")]
    accounts: Option<Suite>,
    /// The time between blocks
    #[arg(long, value_name = "MS", default_value_t = 500)]
    #[arg(value_parser = clap::value_parser!(u32).range(100..=2000))]
    block_ms: u32,
    /// The rate of every machine's link
    #[arg(long, value_name = "MBIT", default_value_t = 1000)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    mbit_s: u32,
    /// The cores of each validator
    #[arg(long, value_name = "N", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=64))]
    cores: u32,
    /// Let the clients choose near entry nodes
    #[arg(long)]
    near: bool,
    /// The mean time that a host withholds a machine's core, in percent of the time that it is used
    #[arg(long, value_name = "PERCENT", default_value_t = 20)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=400))]
    steal: u64,
    /// The part of the hosts that withhold a core for about as long as it is used
    #[arg(long, value_name = "PERCENT", default_value_t = 0)]
    #[arg(value_parser = clap::value_parser!(u8).range(0..=100))]
    crowded: u8,
    /// Use no relays in a committee that is smaller than this
    #[arg(long, value_name = "N")]
    relays_from: Option<usize>,
    /// The columns of the broadcast [default: as a node chooses]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    columns: Option<u32>,
    /// The batches that a lane sends a block [default: as a node chooses]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=4))]
    ticks: Option<u32>,
    /// What a lane sends itself in a tick before it passes transfers on [default: as a node chooses]
    #[arg(long, value_name = "BYTES")]
    keeps: Option<std::num::NonZeroUsize>,
    /// Switches of the path, as in a node's KEYTURN_TUNING, such as "ticks = 4"
    #[arg(long, value_name = "FIELDS", default_value = "", value_parser = keyturn_node::parse_tuning)]
    tuning: Tuning,
    #[arg(long, value_name = "K", default_value_t = 1)]
    seed: u64,
    /// How many threads simulate each of the four regions. More than one pays only on idle cores
    #[arg(long, value_name = "N", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=64))]
    threads_a_region: u16,
    /// Tell on standard error all that this validator's threads do
    #[arg(long, value_name = "ID")]
    trace: Option<usize>,
    /// Also list every block
    #[arg(long)]
    blocks: bool,
}

impl Args {
    pub fn run(self) -> Result<Report> {
        let length = self.seconds.map(Duration::from_secs);
        let usual = Scenario::new(self.scenario, self.validators.into(), length, self.seed)?;
        let scenario = Scenario {
            rate: self.rate.unwrap_or(usual.rate),
            suite: self.suite.unwrap_or(usual.suite),
            account_suite: self.accounts.unwrap_or(usual.account_suite),
            block_ms: self.block_ms,
            mbit_s: self.mbit_s,
            cores: self.cores,
            has_near_clients: self.near,
            steal_percent: self.steal,
            crowded_percent: self.crowded.into(),
            tuning: Tuning {
                columns: self
                    .relays_from
                    .filter(|least| usual.validators() < *least)
                    .map_or(self.columns.or(self.tuning.columns), |_| Some(1)),
                ticks: self.ticks.or(self.tuning.ticks),
                keeps: self.keeps.map(usize::from).or(self.tuning.keeps),
                ..self.tuning
            },
            traced: self.trace,
            bulk: self.bulk.into(),
            version: self.protocol_version.map_or(usual.version, ProtocolVersion),
            ..usual.spamming(self.garbage)
        };
        let started = Instant::now();
        let mut prediction = scenario.predict(self.threads_a_region.into());
        if !self.blocks {
            prediction.blocks.clear();
        }
        let text = format!("{prediction}It took {:.1} s.", started.elapsed().as_secs_f64());
        Ok(Report::new(&prediction, text))
    }
}
