//! A breadth-first search, so that a violation comes with a shortest way to it.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use hashbrown::HashSet;
use serde::Serialize;

use super::event::Event;
use super::healing::Healing;
use super::network::{Network, State, canonical};
use super::node::Verdict;
use super::scenario::Scenario;

#[derive(Debug, Serialize)]
pub struct Explored {
    pub scenario: String,
    pub states: usize,
    /// How many states of one validator were met, in healing too.
    pub local_states: usize,
    pub complete: bool,
    pub violation: Option<String>,
    /// The way to the violation.
    pub steps: Vec<String>,
}

/// How many states each search may find. A violation in one ends all the others.
pub struct Limit(AtomicUsize);

impl Limit {
    pub fn new(max_states: usize) -> Self {
        Self(max_states.into())
    }

    pub fn allows(&self, states: usize) -> bool {
        states <= self.0.load(Relaxed)
    }

    pub fn end_all(&self) {
        self.0.store(0, Relaxed);
    }
}

struct Search {
    network: Network,
    healing: Healing,
    seen: HashSet<State>,
    /// Every state in the order found, with the index of the one that led to it.
    found: Vec<(State, u32)>,
}

pub fn explore(scenario: Scenario, limit: &Limit) -> Explored {
    let (healing, seen, found) = Default::default();
    let mut search = Search { network: Network::new(scenario), healing, seen, found };
    let mut verdict = search.network.first_state().map(|first| search.add(first, 0));
    let mut next = 0;
    while verdict.is_ok() && next < search.found.len() && limit.allows(search.found.len()) {
        verdict = search.expand(next);
        next += 1;
    }
    let has_lapsed = |(state, _): &(State, u32)| {
        search.network.locals(*state).iter().any(|it| it.node.has_lapsed)
    };
    if verdict.is_ok()
        && let Some(first) = search.found.iter().position(has_lapsed)
    {
        (verdict, next) =
            (Err("a node signs by itself where it has forgotten votes".into()), first + 1);
    }
    Explored {
        scenario: scenario.to_string(),
        states: search.found.len(),
        local_states: search.network.local_states(),
        complete: verdict.is_ok() && next == search.found.len(),
        steps: if verdict.is_err() && next > 0 { search.way_to(next - 1) } else { Vec::new() },
        violation: verdict.err(),
    }
}

impl Search {
    fn add(&mut self, state: State, parent: usize) {
        if self.seen.insert(canonical(state)) {
            self.found.push((state, parent as u32));
        }
    }

    fn expand(&mut self, index: usize) -> Verdict {
        let (state, _) = self.found[index];
        self.network.check_agreement(state)?;
        self.each_step(state, |search, _, _, next| search.add(next, index))?;
        self.healing.check(&mut self.network, state)
    }

    fn each_step(
        &mut self,
        state: State,
        mut visit: impl FnMut(&mut Self, (usize, Event), bool, State),
    ) -> Verdict {
        let mut events = Vec::new();
        for place in 0..state.len() {
            self.network.events(state, place, &mut events);
            for event in events.drain(..) {
                let outcomes = self.network.outcomes(state[place], event);
                let outcomes =
                    outcomes.map_err(|what| format!("on {event:?} at node {place}, {what}"))?;
                for (index, &local) in
                    outcomes.iter().enumerate().filter(|(_, it)| **it != state[place])
                {
                    let next = self.network.with(state, place, local);
                    visit(self, (place, event), index > 0, next);
                }
            }
        }
        Ok(())
    }

    fn way_to(&mut self, mut index: usize) -> Vec<String> {
        let mut steps = Vec::new();
        while index > 0 {
            let (state, parent) = self.found[index];
            let mut step = None;
            let searched = self.each_step(
                self.found[parent as usize].0,
                |_, (place, event), is_torn, next| {
                    let torn = if is_torn { ", and it crashes while it writes" } else { "" };
                    if next == state {
                        step.get_or_insert(format!("node {place}: {event:?}{torn}"));
                    }
                },
            );
            searched.expect("these steps were taken before");
            steps.extend(step);
            index = parent as usize;
        }
        steps.reverse();
        steps
    }
}
