//! The clients of a migration run, and their records as one.

use std::thread;
use std::time::Duration;

use futures_util::future::try_join_all;
use keyturn::failure::Result;
use keyturn::load::{Endpoint, Load, Monitor, Outcome, Plan};
use keyturn::localnet::Localnet;
use keyturn_chain::{AccountKind, Order};
use keyturn_crypto::Suite;
use tokio::runtime::Runtime;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use super::record::Record;
use super::testbed::Testbed;
use super::topology::{REGIONS, Topology};

/// The same seed sends the same payments to the same entry nodes from either.
#[derive(Debug, Clone, Copy, clap::ValueEnum)]
pub enum Clients {
    /// One client, in the first region
    Far,
    /// A client in each region, for the transfers that enter there
    Near,
}

/// What kind of transfers the clients send.
#[derive(Debug, Clone, Copy, clap::Args)]
pub struct Traffic {
    /// The accounts' suite. Accounts of any but the classical one are opened first
    #[arg(long, default_value = "classical")]
    pub suite: Suite,
    /// Each signature covers this many payments. Rates and waits are still of payments
    #[arg(long, value_name = "N", default_value = "1")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=Order::MAX_MEMBERS as i64))]
    pub bulk: u16,
    /// Pay between dated accounts, which are opened first. It needs protocol version 5
    #[arg(long)]
    pub dated: bool,
}

impl Traffic {
    /// With `gateways`, only their own accounts are of this kind.
    pub fn load(self, localnet: &Localnet, plan: Plan, gateways: &[Endpoint]) -> Result<Load> {
        let load = Load { bulk: self.bulk.into(), ..Load::new(&localnet.network_file(), plan)? };
        if !gateways.is_empty() {
            return Ok(Load { gateways: gateways.into(), ..load });
        }
        Ok(Load {
            suite: self.suite,
            kind: if self.dated { AccountKind::Dated } else { AccountKind::Lasting },
            ..load
        })
    }
}

/// Loads under way.
pub struct Sending {
    /// When the first transfer was due.
    pub start: Instant,
    outcomes: Vec<oneshot::Receiver<Result<Outcome>>>,
}

impl Clients {
    pub async fn send(
        self,
        plan: Plan,
        (traffic, gateways): (Traffic, &[Endpoint]),
        testbed: &Testbed,
        localnet: &Localnet,
        topology: &Topology,
    ) -> Result<Sending> {
        let entries = match self {
            Self::Far => vec![None],
            Self::Near => (0..REGIONS).map(|region| Some(topology.region(region))).collect(),
        };
        let (mut outcomes, mut watched) = (Vec::new(), Vec::new());
        for (region, entries) in entries.into_iter().enumerate() {
            let load = Load { entries, ..traffic.load(localnet, plan.clone(), gateways)? };
            let ((sender, outcome), progress) = (oneshot::channel(), Monitor::default());
            watched.push(progress.clone());
            outcomes.push(outcome);
            // A thread inherits its machine, so the load's own are started from one that is there.
            let launch = || {
                testbed.enter_client(region)?;
                let runtime = Runtime::new()?;
                thread::spawn(move || sender.send(runtime.block_on(load.run(&progress))).is_ok());
                anyhow::Ok(())
            };
            thread::scope(|scope| scope.spawn(launch).join()).expect("a launch does not panic")?;
        }
        let start = loop {
            match watched.iter().filter_map(Monitor::start).min() {
                Some(start) => break start.into(),
                None if outcomes.iter().any(|outcome| !outcome.is_empty()) => break Instant::now(),
                None => sleep(Duration::from_millis(10)).await,
            }
        };
        Ok(Sending { start, outcomes })
    }
}

impl Sending {
    pub async fn record(self) -> Result<Record> {
        let record = async |outcome: oneshot::Receiver<Result<Outcome>>| {
            let Outcome { rows, summary, .. } = outcome.await??;
            anyhow::Ok(Record::of(&rows, summary))
        };
        Ok(Record::merge(try_join_all(self.outcomes.into_iter().map(record)).await?))
    }
}
