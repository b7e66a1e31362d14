//! `keyturn-lab model`: explores every reachable state of a small network of real consensus cores.
//!
//! Three validators run [`keyturn_consensus::Core`]. The adversary is the fourth, the leader of every
//! round, the network and the timers. It takes any step that the [`Scenario`] allows, in any order.
//! Each state is checked for safety, and for a way on once the faults have ended.
//!
//! The module `seats` checks the seat rule in the same way, for one validator on two machines. The module
//! `syncs` runs whole nodes, and tries every order of their disks' writes.

mod event;
#[cfg(test)]
mod failing_signer;
mod healing;
mod network;
mod node;
mod projection;
mod scenario;
mod search;
mod seats;
mod statements;
mod syncs;
mod world;

use std::fmt::Write;
use std::thread;
use std::time::Instant;

use keyturn::failure::Result;
use keyturn::output::Report;
pub use scenario::{Scenario, Size};
pub use search::Explored;
pub use seats::SeatScenario;
use serde::Serialize;

use crate::sim::SyncScenario;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// How far to go
    #[arg(long, value_enum, default_value = "full")]
    size: Size,
    /// Gives up on a scenario after this many states. Each takes about 100 bytes
    #[arg(long, default_value_t = 50_000_000)]
    max_states: usize,
    /// Explores only the scenarios whose description holds this text, such as "standby"
    #[arg(long, default_value = "", hide_default_value = true)]
    only: String,
}

#[derive(Debug, Serialize)]
pub struct Summary {
    pub states: usize,
    /// Whether every reachable state of every scenario was checked.
    pub complete: bool,
    /// The first violation ends the search.
    pub violations: usize,
    pub scenarios: Vec<Explored>,
}

/// A scenario of any kind.
#[derive(Debug, Clone, Copy)]
pub enum Case {
    Voting(Scenario),
    Seats(SeatScenario),
    Syncs(SyncScenario),
}

impl Case {
    pub fn voting(size: Size) -> Vec<Self> {
        Scenario::all(size).into_iter().map(Self::Voting).collect()
    }

    pub fn seats(size: Size) -> Vec<Self> {
        SeatScenario::all(size).into_iter().map(Self::Seats).collect()
    }

    pub fn syncs(size: Size) -> Vec<Self> {
        syncs::all(size).into_iter().map(Self::Syncs).collect()
    }

    fn description(&self) -> String {
        match self {
            Self::Voting(scenario) => scenario.to_string(),
            Self::Seats(scenario) => scenario.to_string(),
            Self::Syncs(scenario) => scenario.to_string(),
        }
    }

    fn explore(self, limit: &search::Limit) -> Explored {
        match self {
            Self::Voting(scenario) if scenario.only_safety => projection::explore(scenario, limit),
            Self::Voting(scenario) => search::explore(scenario, limit),
            Self::Seats(scenario) => seats::explore(scenario, limit),
            Self::Syncs(scenario) => syncs::explore(scenario, limit),
        }
    }
}

impl Summary {
    pub fn of(scenarios: Vec<Case>, max_states: usize) -> Self {
        let limit = &search::Limit::new(max_states);
        let scenarios: Vec<_> = thread::scope(|scope| {
            let explore = |it: Case| {
                scope.spawn(move || {
                    let explored = it.explore(limit);
                    explored.violation.iter().for_each(|_| limit.end_all());
                    explored
                })
            };
            let running: Vec<_> = scenarios.into_iter().map(explore).collect();
            running.into_iter().map(|it| it.join().expect("the checker does not panic")).collect()
        });
        Self {
            states: scenarios.iter().map(|it| it.states).sum(),
            complete: scenarios.iter().all(|it| it.complete),
            violations: scenarios.iter().filter(|it| it.violation.is_some()).count(),
            scenarios,
        }
    }
}

impl Args {
    pub fn run(self) -> Result<Report> {
        let started = Instant::now();
        let mut scenarios =
            [Case::voting, Case::seats, Case::syncs].map(|of| of(self.size)).concat();
        scenarios.retain(|scenario| scenario.description().contains(&self.only));
        anyhow::ensure!(!scenarios.is_empty(), "no scenario of this size has {:?}", self.only);
        let summary = Summary::of(scenarios, self.max_states);
        let mut text = String::new();
        for Explored { scenario, states, complete, violation, steps, .. } in &summary.scenarios {
            match violation {
                Some(what) => writeln!(text, "Violation with {scenario}: {what}")?,
                None if *complete => writeln!(text, "With {scenario}: all {states} states hold.")?,
                None => writeln!(text, "With {scenario}: stopped after {states} states.")?,
            }
            steps.iter().try_for_each(|step| writeln!(text, "  {step}"))?;
        }
        write!(text, "It took {:.1} s.", started.elapsed().as_secs_f64())?;
        Ok(Report::new(&summary, text).ok_if(summary.complete && summary.violations == 0))
    }
}
