//! A coarser search that reaches more rounds, and checks only safety.
//!
//! Validators affect each other only through what they sign. So it first explores one validator,
//! which may be given any evidence, and notes how its set of votes can grow and on which
//! evidence. It then combines three such sets. That allows every run of the real network, and
//! more, so it cannot miss a fork.

use hashbrown::{HashMap, HashSet};
use keyturn_chain::Height;

use super::event::Event;
use super::network::{Evidence, Network, check_agreement};
use super::node::{Node, Verdict};
use super::scenario::Scenario;
use super::search::{Explored, Limit};
use super::statements::Statements;

/// Each set of votes of one validator, with the sets that it can grow to and what that takes.
#[derive(Default)]
struct Growth {
    numbers: HashMap<Statements, u16>,
    votes: Vec<Statements>,
    steps: Vec<Vec<(Evidence, u16)>>,
}

impl Growth {
    fn number(&mut self, votes: Statements) -> u16 {
        *self.numbers.entry(votes).or_insert_with(|| {
            self.votes.push(votes);
            self.steps.push(Vec::new());
            (self.votes.len() - 1).try_into().expect("a few rounds have few sets of votes")
        })
    }

    fn add(&mut self, from: Statements, needs: Evidence, to: Statements) {
        let (from, to) = (self.number(from), self.number(to));
        let steps = &mut self.steps[usize::from(from)];
        if from != to && !steps.iter().any(|(less, next)| *next == to && less.is_within(needs)) {
            steps.retain(|(more, next)| *next != to || !needs.is_within(*more));
            steps.push((needs, to));
        }
    }

    /// Returns nothing if it did not get to the end.
    fn of(network: &mut Network, limit: &Limit) -> Verdict<Option<Self>> {
        let (mut growth, mut events) = (Self::default(), Vec::new());
        let [first, ..] = network.first_state()?;
        growth.number(Statements::default());
        let (mut seen, mut waiting) = (HashSet::<u32>::from_iter([first]), vec![first]);
        let any = Statements::of_rounds(Height(1), network.scenario.rounds);
        let any = Evidence { certificates: any, vouched: any, unrivalled: any.without_rivals() };
        while let Some(from) = waiting.pop() {
            if !limit.allows(seen.len()) {
                return Ok(None);
            }
            let Node { sent, held, unrivalled, .. } = network.local(from).node;
            network.voting_events(from, any, &mut events);
            for event in events.drain(..) {
                let mut needs = Evidence { certificates: held, unrivalled, ..Evidence::default() };
                match event {
                    Event::Certificate(id) => needs.certificates.insert(id),
                    Event::Echo(id) => needs.vouched.insert(id),
                    Event::Unrivalled(id) => needs.unrivalled.insert(id),
                    _ => {}
                }
                let outcomes = network.outcomes(from, event);
                for &to in &*outcomes.map_err(|what| format!("on {event:?}, {what}"))? {
                    growth.add(sent, needs, network.local(to).node.sent);
                    waiting.extend(seen.insert(to).then_some(to));
                }
            }
        }
        Ok(Some(growth))
    }

    /// Returns whether it got to the end.
    fn combine(&self, seen: &mut HashSet<[u16; 3]>, limit: &Limit) -> Verdict<bool> {
        let mut waiting = vec![[0; 3]];
        while let Some(state) = waiting.pop() {
            let votes = state.map(|number| self.votes[usize::from(number)]);
            let evidence = Evidence::of(votes, true);
            check_agreement(evidence.certificates, Height(1))
                .map_err(|what| format!("{what}, from the votes {votes:?}"))?;
            for (place, number) in state.into_iter().enumerate() {
                let steps = self.steps[usize::from(number)].iter();
                for (_, to) in steps.filter(|(needs, _)| needs.is_within(evidence)) {
                    let mut next = state;
                    next[place] = *to;
                    next.sort_unstable();
                    waiting.extend(seen.insert(next).then_some(next));
                }
            }
            if !limit.allows(seen.len()) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

pub fn explore(scenario: Scenario, limit: &Limit) -> Explored {
    let (mut network, mut seen) = (Network::new(scenario), HashSet::new());
    let verdict = Growth::of(&mut network, limit)
        .and_then(|growth| growth.map_or(Ok(false), |it| it.combine(&mut seen, limit)));
    Explored {
        scenario: scenario.to_string(),
        states: seen.len(),
        local_states: network.local_states(),
        complete: verdict == Ok(true),
        violation: verdict.err(),
        steps: Vec::new(),
    }
}
