//! `keyturn-lab model`: explores every reachable state of a small network of real consensus cores.
//!
//! Three validators run [`keyturn_consensus::Core`]. The adversary is the fourth, the leader of every
//! round, the network and the timers. It takes any step that the [`Scenario`] allows, in any order.
//! Each state is checked for safety, and for a way on once the faults have ended.

mod event;
#[cfg(test)]
mod failing_signer;
mod healing;
mod network;
mod node;
mod projection;
mod scenario;
mod search;
mod statements;
mod world;

use std::fmt::Write;
use std::thread;
use std::time::Instant;

use keyturn::failure::Result;
use keyturn::output::Report;
pub use scenario::{Scenario, Size};
pub use search::Explored;
use serde::Serialize;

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

impl Summary {
    pub fn of(scenarios: Vec<Scenario>, max_states: usize) -> Self {
        let limit = &search::Limit::new(max_states);
        let scenarios: Vec<_> = thread::scope(|scope| {
            let explore = |it: Scenario| {
                let search = if it.only_safety { projection::explore } else { search::explore };
                scope.spawn(move || {
                    let explored = search(it, limit);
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
        let mut scenarios = Scenario::all(self.size);
        scenarios.retain(|scenario| scenario.to_string().contains(&self.only));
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
