//! Searches the orders of a node's syncs breadth first. The simulator runs them, and judges each.

use std::collections::VecDeque;

use super::search::Limit;
use super::{Explored, Size};
use crate::sim::SyncScenario;

pub fn all(size: Size) -> Vec<SyncScenario> {
    let of = |validators, writes_ahead, has_odd_machine, steps| SyncScenario {
        validators,
        writes_ahead,
        has_odd_machine,
        steps,
    };
    match size {
        Size::Small => vec![of(1, false, false, 9), of(4, false, false, 7), of(4, true, false, 7)],
        Size::Full => vec![
            of(1, false, false, 14),
            of(1, true, false, 14),
            of(4, false, false, 12),
            of(4, true, false, 12),
            of(4, false, true, 9),
        ],
    }
}

pub fn explore(scenario: SyncScenario, limit: &Limit) -> Explored {
    let (mut open, mut states, mut failure) = (VecDeque::from([Vec::new()]), 0, None);
    while let Some(steps) = open.pop_front_if(|_| failure.is_none() && limit.allows(states)) {
        states += 1;
        match scenario.check(&steps) {
            Ok(next) => open.extend(next.into_iter().map(|it| [&steps[..], &[it]].concat())),
            Err(finding) => failure = Some((finding.to_string(), steps)),
        }
    }
    let (violation, steps) = failure.unzip();
    Explored {
        scenario: scenario.to_string(),
        states,
        local_states: states,
        complete: violation.is_none() && open.is_empty(),
        steps: steps.iter().flatten().map(|step| format!("{step:?}")).collect(),
        violation,
    }
}
