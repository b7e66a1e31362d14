//! Runs in which part of the network limps, goes unheard or is split off for a while.

use std::ops::Range;
use std::time::Duration;

use anyhow::Context;
use keyturn::failure::Result;
use keyturn::load::{Plan, Timed};
use keyturn::localnet::Localnet;
use keyturn::output::progress;
use serde::Serialize;
use tokio::time::{Instant, sleep, sleep_until};

use super::meter::{self, Costs};
use super::testbed::Testbed;
use super::topology::Topology;
use crate::bench::capacity::Stretch;
use crate::bench::regions::Health;

const THIN_LINK: Health =
    Health::Thin { mbit: 50, loss_percent: 2, extra_delay: Duration::from_millis(40) };
/// A starved node runs for the first of these, and then stands for the second.
const STARVED_TURN: (Duration, Duration) = (Duration::from_millis(20), Duration::from_millis(80));
/// The far client is in region 0.
pub const THIN_REGION: usize = 1;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Scenario {
    /// 29% of the weight is on 50 Mbit/s links with 2% loss and 40 ms more delay
    ThinLinks,
    /// Each sync to disk takes 200 ms longer for 29% of the weight
    SlowDisks,
    /// 29% of the weight runs for only 20 ms of every 100
    StarvedCores,
    /// The busiest entry nodes, up to 29% of the weight, reach their clients but not their peers
    Unheard,
    /// The network is split, and neither side has a quorum
    Halt,
    /// A wave is down, and the quorum needs a validator that runs for only 20 ms of every 100
    StarvedVoter,
    /// A wave is down and returns, and the quorum needs a region that shares one thin line
    ThinLine,
}

/// The waits around a fault, by when the transfers were due.
#[derive(Debug, Serialize)]
pub struct Phases {
    fault_s: Range<u64>,
    before: Stretch,
    during: Stretch,
    after: Stretch,
    /// From the end of the fault until a wave that was down voted again.
    #[serde(skip_serializing_if = "Option::is_none")]
    returning: Option<Stretch>,
}

/// What a scenario did to whom.
#[derive(Debug, Serialize)]
pub struct Harm {
    name: Scenario,
    validators: Vec<usize>,
    /// What those spent meanwhile, which shows how hard they were hit.
    costs: Costs,
    /// From their start until the last of a wave that was down voted.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub return_s: Option<f64>,
}

impl Scenario {
    pub fn needs_regions(self) -> bool {
        matches!(self, Self::ThinLinks | Self::Unheard | Self::Halt | Self::ThinLine)
    }

    /// Whom it strikes, in a run whose load has `seed`.
    pub fn victims(self, topology: &Topology, seed: u64) -> Vec<usize> {
        match self {
            Self::ThinLinks | Self::SlowDisks | Self::StarvedCores => topology.wave(0),
            Self::Unheard => topology.up_to_a_wave(Plan::busiest_entries(seed, topology.0.len())),
            Self::Halt => [topology.wave(0), topology.wave(1)].concat(),
            Self::StarvedVoter => topology.fewest_needed_beside(&topology.wave(0)),
            Self::ThinLine => topology.region(THIN_REGION),
        }
    }

    /// Those that are killed for the time of the fault.
    fn absent(self, topology: &Topology) -> Vec<usize> {
        let has_wave = matches!(self, Self::StarvedVoter | Self::ThinLine);
        if has_wave { topology.wave(0) } else { Vec::new() }
    }

    /// The middle third of a run.
    pub fn span(seconds: u64) -> Range<u64> {
        seconds / 3..seconds * 2 / 3
    }

    pub async fn strike(
        self,
        testbed: &Testbed,
        localnet: &Localnet,
        (topology, seed): (&Topology, u64),
        span: Range<Instant>,
    ) -> Result<Harm> {
        let (validators, absent) = (self.victims(topology, seed), self.absent(topology));
        let apis = localnet.overseen_nodes()?;
        let apis: Vec<_> = validators.iter().map(|&index| apis[index].clone()).collect();
        sleep_until(span.start).await;
        progress(format_args!("{self:?} begins for {} validators", validators.len()));
        let fault = async {
            if !absent.is_empty() {
                localnet.kill(&absent)?;
            }
            self.set(testbed, &validators, true)?;
            while matches!(self, Self::StarvedCores | Self::StarvedVoter)
                && Instant::now() < span.end
            {
                localnet.pause(&validators)?;
                sleep(STARVED_TURN.1).await;
                localnet.resume(&validators)?;
                sleep(STARVED_TURN.0).await;
            }
            sleep_until(span.end).await;
            self.set(testbed, &validators, false)
        };
        let (usage, ()) = tokio::try_join!(meter::measure(&apis, span.end - span.start), fault)?;
        progress(format_args!("{self:?} ends"));
        let mut return_s = None;
        if !absent.is_empty() {
            testbed.start(localnet, &absent)?;
            localnet.wait_until_voting(&absent).await?;
            return_s = Some(span.end.elapsed().as_secs_f64());
        }
        Ok(Harm { name: self, validators, costs: usage.overall, return_s })
    }

    fn set(self, testbed: &Testbed, validators: &[usize], is_on: bool) -> Result<()> {
        let health = match self {
            Self::StarvedCores | Self::StarvedVoter | Self::ThinLine => return Ok(()),
            Self::SlowDisks => return testbed.slow_disk().context("no slow disk")?.set_slow(is_on),
            _ if !is_on => Health::Sound,
            Self::ThinLinks => THIN_LINK,
            Self::Unheard => Health::Unheard,
            Self::Halt => Health::SplitOff,
        };
        testbed.set_health(validators, health)
    }
}

impl Phases {
    /// `rows` are in order of due time.
    pub fn of(rows: &[impl Timed], fault_s: Range<u64>, return_s: Option<f64>) -> Self {
        let end =
            rows.last().map_or(0, |row| (row.timing().due_ms / 1e3).ceil() as u64).max(fault_s.end);
        Self {
            before: Stretch::of(rows, 0..fault_s.start),
            during: Stretch::of(rows, fault_s.clone()),
            after: Stretch::of(rows, fault_s.end..end),
            returning: return_s
                .map(|it| Stretch::of(rows, fault_s.end..fault_s.end + it as u64 + 1)),
            fault_s,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_halt_takes_the_quorum_away() {
        for (validators, seed) in [(4, 1), (16, 2), (150, 3), (500, 4)] {
            let topology = Topology::draw(validators, seed).unwrap();
            let share = |scenario: Scenario| topology.share(&scenario.victims(&topology, seed));
            assert!((0.34..0.66).contains(&share(Scenario::Halt)), "{validators}");
            assert!((0.15..=0.30).contains(&share(Scenario::ThinLinks)), "{validators}");
            assert!((0.05..=0.30).contains(&share(Scenario::Unheard)), "{validators}");
        }
    }

    #[test]
    fn beside_a_wave_the_quorum_needs_a_starved_voter_or_the_thin_line() {
        let scenarios = [Scenario::StarvedVoter, Scenario::ThinLine];
        for (validators, scenario) in itertools::iproduct!([4, 7, 8, 16, 150], scenarios) {
            let topology = Topology::draw(validators, 1).unwrap();
            let mut harmed = [scenario.absent(&topology), scenario.victims(&topology, 1)].concat();
            harmed.sort_unstable();
            harmed.dedup();
            assert!(topology.share(&harmed) >= 1.0 / 3.0, "{scenario:?} of {validators}");
        }
    }
}
