//! What a timed run goes through.

use std::ops::Range;
use std::time::Duration;

use keyturn::failure::Result;
use keyturn_crypto::{ProtocolVersion, Suite};
use keyturn_protocol::Tuning;

use super::Garbage;
use crate::bench::migration::topology::Topology;
use crate::sim::Seed;
use crate::sim::rng::SimRng;

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Name {
    /// A hybrid era with no faults
    Calm,
    /// From classical through hybrid to lattice, while waves of operators restart
    Migration,
    /// A hybrid era in which waves of operators restart
    Waves,
    /// 29% of the weight loses power, and stays down
    PowerCut,
    /// Every account has a lattice key
    LatticeAccounts,
    /// 29% of the weight has links of 50 Mbit/s, with 2% loss and 40 ms more delay
    ThinLinks,
    /// 29% of the weight waits 400 ms for each sync of its disk
    SlowDisks,
    /// 29% of the weight gets a quarter of its core
    StarvedCores,
    /// The busiest entry nodes are not heard by their peers, and still reach their clients
    UnheardEntries,
    /// A split leaves no quorum for 40 s
    Halt,
    /// 40,000 transfers a second
    Capacity,
    /// 60,000 transfers a second for 20 s, and then a quarter of that. Senders give up on "busy"
    Overload,
    /// One validator sends the costliest batches, drafts and forwards that its peers take
    Spam,
}

#[derive(Debug, Clone)]
pub struct Scenario {
    pub seed: u64,
    pub topology: Topology,
    /// Each validator's part of the clients' traffic.
    pub entry_weights: Vec<f64>,
    /// Whether clients choose near nodes by themselves, and so ignore those parts.
    pub has_near_clients: bool,
    /// Clients know only this many validators, the first ones, and so turn to no other.
    pub known_to_clients: usize,
    /// For how long clients send. All other times count from when they begin.
    pub length: Duration,
    /// For how long they then wait for their last receipts.
    pub max_drain: Duration,
    pub rate: u32,
    /// When the load falls to a quarter of `rate`, if it does. Senders then also give up on a
    /// transfer that has heard only "busy" for two seconds, as in `bench capacity`.
    pub overload_ends: Option<Duration>,
    /// The payments that share one signature.
    pub bulk: usize,
    pub version: ProtocolVersion,
    pub suite: Suite,
    pub account_suite: Suite,
    /// When each later suite is to activate.
    pub migrations: Vec<(Duration, Suite)>,
    /// For how long each wave of the rolling restart is down, if there is one.
    pub wave_down: Option<Duration>,
    /// Otherwise the first wave stops cleanly.
    pub begins_with_power_cut: bool,
    pub faults: Vec<Fault>,
    pub block_ms: u32,
    pub mbit_s: u32,
    /// Of each validator.
    pub cores: u32,
    /// The time that a host withholds the core, in percent of the time that it is used.
    pub steal_percent: u64,
    /// How many of each hundred hosts withhold about half of the time.
    pub crowded_percent: usize,
    pub tuning: Tuning,
    pub traced: Option<usize>,
}

#[derive(Debug, Clone)]
pub struct Fault {
    pub trouble: Trouble,
    /// In rising order.
    pub validators: Vec<usize>,
    pub span: Range<Duration>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Trouble {
    /// The rate holds each way. The loss and the delay are of what the validator sends.
    ThinLink {
        mbit_s: u32,
        loss_percent: u64,
        delay: Duration,
    },
    /// The rate holds only for what the validator sends.
    ThinUplink {
        mbit_s: u32,
    },
    /// The rate holds for each connection to the validator, and the rest waits at its sender.
    ThinWaysIn {
        kbit_s: u32,
    },
    SlowDisk {
        sync: Duration,
    },
    /// All work takes this many times as long.
    StarvedCore {
        slowdown: u32,
    },
    /// What these validators send to the others is lost.
    Unheard,
    /// Nothing passes between these validators and the others.
    Split,
    /// It has a link of 10 Gbit/s and no limit on its processor time.
    Spam(Garbage),
}

impl Scenario {
    pub fn new(name: Name, validators: usize, length: Option<Duration>, seed: u64) -> Result<Self> {
        let length = length.unwrap_or(Duration::from_secs(match name {
            Name::Calm | Name::PowerCut | Name::LatticeAccounts | Name::Capacity | Name::Spam => 20,
            Name::ThinLinks | Name::SlowDisks | Name::StarvedCores | Name::UnheardEntries => 40,
            Name::Overload => 35,
            Name::Waves | Name::Halt => 80,
            Name::Migration => 600,
        }));
        let topology = Topology::draw(validators, seed)?;
        let (third, mut entry_weights) = (topology.wave(0), entry_weights(validators, seed));
        let fault = |trouble, validators, span| vec![Fault { trouble, validators, span }];
        let limp = |trouble| fault(trouble, third.clone(), length / 8..length);
        let faults = match name {
            Name::ThinLinks => limp(Trouble::ThinLink {
                mbit_s: 50,
                loss_percent: 2,
                delay: Duration::from_millis(40),
            }),
            Name::SlowDisks => limp(Trouble::SlowDisk { sync: Duration::from_millis(400) }),
            Name::StarvedCores => limp(Trouble::StarvedCore { slowdown: 4 }),
            Name::UnheardEntries => {
                let mut busiest: Vec<_> = (0..validators).collect();
                busiest.sort_by(|&a, &b| entry_weights[b].total_cmp(&entry_weights[a]));
                busiest.truncate((validators - 1) / 4);
                busiest.sort_unstable();
                fault(Trouble::Unheard, busiest, length / 8..length)
            }
            Name::Halt => {
                fault(Trouble::Split, (0..validators / 2).collect(), length / 8..length * 5 / 8)
            }
            Name::Spam => {
                // Nothing is promised to its own clients.
                entry_weights[topology.witness()] = 0.0;
                let spam = Trouble::Spam(Garbage::ForgedTransfers);
                fault(spam, vec![topology.witness()], Duration::ZERO..length)
            }
            _ => Vec::new(),
        };
        let migrations = match name {
            Name::Migration => vec![(length / 3, Suite::HYBRID), (length * 2 / 3, Suite::LATTICE)],
            _ => Vec::new(),
        };
        Ok(Self {
            seed,
            topology,
            entry_weights,
            has_near_clients: false,
            known_to_clients: validators,
            length,
            max_drain: Duration::from_secs(30),
            rate: match name {
                Name::Capacity => 40_000,
                Name::Overload => 60_000,
                _ => 3_000,
            },
            overload_ends: (name == Name::Overload).then_some(length * 4 / 7),
            bulk: 1,
            block_ms: 500,
            version: ProtocolVersion::usual(),
            suite: if migrations.is_empty() { Suite::HYBRID } else { Suite::CLASSICAL },
            account_suite: match name {
                Name::LatticeAccounts => Suite::LATTICE,
                _ => Suite::CLASSICAL,
            },
            migrations,
            wave_down: match name {
                Name::Migration => Some(length / 15),
                Name::Waves => Some(length / 8),
                Name::PowerCut => Some(2 * length),
                _ => None,
            },
            begins_with_power_cut: name == Name::PowerCut,
            faults,
            mbit_s: 1000,
            cores: 1,
            steal_percent: 20,
            crowded_percent: 0,
            tuning: Tuning::default(),
            traced: None,
        })
    }

    /// Has the faulty validator, if there is one, send this kind of garbage.
    pub fn spamming(mut self, garbage: Garbage) -> Self {
        let spam = self.faults.iter_mut().filter(|it| matches!(it.trouble, Trouble::Spam(_)));
        spam.for_each(|fault| fault.trouble = Trouble::Spam(garbage));
        self
    }

    /// The time that the validators get to link up and vote before clients send.
    pub fn warm_up(&self) -> Duration {
        Duration::from_secs(8)
            + Duration::from_millis(15) * self.validators().saturating_sub(50) as u32
    }

    /// When the payment of the row `row` is due.
    pub fn due(&self, row: usize) -> Duration {
        let steady = Duration::from_secs(row as u64) / self.rate;
        steady + 3 * self.overload_ends.map_or(Duration::ZERO, |end| steady.saturating_sub(end))
    }

    /// The overload or the fault from which the network must recover before the run ends.
    pub fn ordeal(&self) -> Option<Range<Duration>> {
        let spans = self.faults.iter().map(|fault| fault.span.clone());
        let mut spans = spans.chain(self.overload_ends.map(|end| Duration::ZERO..end));
        spans.find(|span| span.end < self.length)
    }

    /// The crowded hosts are spread evenly over the validators.
    pub fn is_crowded(&self, validator: usize) -> bool {
        validator * self.crowded_percent % 100 < self.crowded_percent
    }

    pub fn validators(&self) -> usize {
        self.topology.0.len()
    }
}

/// As in `keyturn load`: shares fall with the square root of the rank, and the first is a fifth.
fn entry_weights(validators: usize, seed: u64) -> Vec<f64> {
    let mut weights: Vec<_> = (1..=validators).map(|rank| (rank as f64).sqrt().recip()).collect();
    weights[0] = weights[0].max(weights[1..].iter().sum::<f64>() / 4.0);
    SimRng::new(Seed(seed)).shuffled(weights)
}
