//! A breadth-first search, so that a violation comes with a shortest way to it.

use hashbrown::HashSet;

use super::progress::Progress;
use super::scenario::SeatScenario;
use super::system::{State, Step, System};
use crate::model::Explored;
use crate::model::search::Limit;

pub fn explore(scenario: SeatScenario, limit: &Limit) -> Explored {
    let (mut system, mut progress) = (System::new(scenario), Progress::default());
    // Each state has the index of the one that led to it, and that step.
    let mut found: Vec<(State, Option<(usize, Step)>)> = Vec::new();
    let mut seen = HashSet::new();
    let mut verdict = system.first_state().map(|first| found.push((first, None)));
    let (mut next, mut last) = (0, None);
    while verdict.is_ok() && next < found.len() && limit.allows(found.len()) {
        let state;
        (state, last) = found[next];
        verdict = progress.check(&mut system, &state).and_then(|()| {
            system.steps(&state).into_iter().try_for_each(|step| {
                let mut after = state;
                last = Some((next, step));
                system.take(&mut after, step)?;
                found.extend(seen.insert(after).then_some((after, last)));
                Ok(())
            })
        });
        next += 1;
    }
    let way_back =
        std::iter::successors(last.filter(|_| verdict.is_err()), |(from, _)| found[*from].1);
    let mut steps = Vec::from_iter(way_back.map(|(_, step)| format!("{step:?}")));
    steps.reverse();
    Explored {
        scenario: scenario.to_string(),
        states: found.len(),
        local_states: system.local_states(),
        complete: verdict.is_ok() && next == found.len(),
        violation: verdict.err(),
        steps,
    }
}
