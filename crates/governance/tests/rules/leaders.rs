//! The leader rotation and the bench.

use std::collections::BTreeSet;

use keyturn_chain::{Round, ValidatorId};
use keyturn_governance::{Governance, Leaders};

use crate::chain::Chain;

const FAST: u32 = Leaders::FAST_ROUNDS.0;
const OPERATORS: u32 = 40;

/// 150 validators of 40 operators, with unequal weights.
fn large() -> Governance {
    let validator = |id: usize| (id % OPERATORS as usize, 1 + id as u64 % 7);
    Chain::of(&(0..150).map(validator).collect::<Vec<_>>()).governance
}

fn leaders(governance: &Governance, rounds: std::ops::Range<u32>) -> Vec<u32> {
    let leaders = governance.leaders();
    rounds.map(|round| leaders.of(Round(round)).0).collect()
}

/// Commits a block in the first round whose leader is up, and returns that round.
fn commit(governance: &mut Governance, is_down: impl Fn(u32) -> bool) -> usize {
    let round = leaders(governance, 0..200).into_iter().position(|id| !is_down(id)).unwrap();
    governance.run(Round(round as u32), []);
    round
}

fn benched_weight(governance: &Governance) -> u64 {
    let validators = governance.view().validators;
    validators.iter().filter(|each| each.benched).map(|each| each.weight.0).sum()
}

#[test]
fn validators_lead_in_step_with_their_weight() {
    let mut governance = large();
    let committee = governance.committee().clone();
    let mut led = [0; 150];
    for _ in 0..5 * committee.total_weight().0 {
        led[leaders(&governance, 0..1)[0] as usize] += 1;
        governance.run(Round(0), []);
    }
    for (member, led) in committee.members.iter().zip(led) {
        assert!((5 * member.weight.0).abs_diff(led) <= 3, "{member:?} led {led} times");
    }
}

#[test]
fn no_operator_leads_two_fast_rounds_and_later_rounds_reach_everyone_even_the_benched() {
    let mut governance = large();
    for _ in 0..50 {
        let fast = leaders(&governance, 0..FAST).into_iter().map(|id| id % OPERATORS);
        assert_eq!(fast.collect::<BTreeSet<_>>().len(), FAST as usize);
        let turns = leaders(&governance, FAST..FAST + 150);
        assert_eq!(turns.iter().collect::<BTreeSet<_>>().len(), 150);
        assert!(turns.windows(2).all(|pair| pair[0] % OPERATORS != pair[1] % OPERATORS));
        governance.run(Round(2), []);
    }
}

#[test]
fn small_committees_and_single_operators_still_rotate() {
    for size in 1..8 {
        let mut governance = Chain::of(&vec![(0, 1); size]).governance;
        governance.run(Round(u32::MAX), []);
        let first: BTreeSet<_> =
            leaders(&governance, 0..FAST.min(size as u32)).into_iter().collect();
        assert_eq!(first.len(), size.min(FAST as usize));
        assert!(governance.leaders().of(Round(u32::MAX)) < ValidatorId(size as u32));
        assert_eq!(benched_weight(&governance), 0);
    }
}

#[test]
fn validators_without_keys_never_lead() {
    let mut governance = Chain::hybrid(7).governance;
    for _ in 0..20 {
        assert!(leaders(&governance, 0..30).iter().all(|&id| id < 7));
        governance.run(Round(1), []);
    }
}

#[test]
fn one_failure_benches_the_whole_operator_for_a_hundred_blocks() {
    let mut governance = large();
    let failed = leaders(&governance, 0..1)[0] % OPERATORS;
    governance.run(Round(1), []);
    for _ in 0..100 {
        assert!(leaders(&governance, 0..FAST).iter().all(|id| id % OPERATORS != failed));
        governance.run(Round(0), []);
    }
    assert_eq!(benched_weight(&governance), 0);
}

#[test]
fn in_waves_of_thirty_percent_each_dead_operator_costs_one_round() {
    let mut governance = large();
    for wave in 0..10 {
        let is_down = |id: u32| (id + 12 * wave) % OPERATORS < 12;
        let failed: usize = (0..80).map(|_| commit(&mut governance, is_down)).sum();
        assert!((1..=12).contains(&failed), "{failed} rounds failed in wave {wave}");
    }
}

#[test]
fn the_bench_never_holds_more_than_half_of_the_weight() {
    let mut governance = large();
    let total = governance.committee().total_weight().0;
    for _ in 0..30 {
        governance.run(Round(FAST), []);
        assert!(2 * benched_weight(&governance) <= total);
    }
    assert!(5 * benched_weight(&governance) > 2 * total);
}
