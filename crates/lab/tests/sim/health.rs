//! Committees that are large enough to pool their lanes, with members that limp, die or drop loans.

use std::collections::BTreeSet;
use std::time::Duration;

use keyturn_chain::{Round, ValidatorId};
use keyturn_lab::sim::{Effect, Group, Kind, Rule, Setup, Simulation};
use keyturn_protocol::{Consensus, Message};

use crate::{ALL, running_with, tap};

const VALIDATORS: usize = 33;

fn pooling(seed: u64) -> Simulation {
    let latency = Duration::from_millis(2);
    let mut network =
        running_with(seed, Setup { latency, outliers: false, ..Setup::new(VALIDATORS) });
    network.run_until(network.height() + 3);
    network
}

/// Pays at each of `entries`. Returns the lanes that sent a batch for the next block, and how many
/// payments that block lacks.
fn pay_at_each(
    network: &mut Simulation,
    entries: impl Iterator<Item = usize>,
) -> (BTreeSet<usize>, usize) {
    let (sent, open) = (tap(network), network.height().next());
    let payments: Vec<_> = entries.map(|entry| network.pay_at(entry)).collect();
    network.run_until(open);
    let lane = |message: &Message| match message {
        Message::Consensus(Consensus::Batch(batch)) => Some(batch.lane()),
        _ => None,
    };
    let lanes = sent.take().iter().filter_map(lane).map(|ValidatorId(id)| id as usize).collect();
    (lanes, payments.iter().filter(|&&payment| network.outcome_of(payment).is_none()).count())
}

#[test]
fn neighbours_pool_their_transfers_and_the_leader_carries_none() {
    let mut network = pooling(1);
    let leader = network.leader(Round(0));
    let (lanes, late) = pay_at_each(&mut network, 0..VALIDATORS);
    assert_eq!(late, 0);
    assert!(lanes.len() <= VALIDATORS / 2 + 1 && !lanes.contains(&leader), "{lanes:?}");
}

#[test]
fn validators_whose_votes_come_late_neither_lead_nor_carry_until_they_are_well() {
    let mut network = pooling(2);
    let slow = 0..10;
    let delay =
        network.impose(Rule::new(slow.clone(), ALL, Effect::Delay(Duration::from_millis(250))));
    network.run_until(network.height() + 7);

    for _ in 0..20 {
        let (leader, timeouts) = (network.leader(Round(0)), network.counts().timeouts);
        let (lanes, late) = pay_at_each(&mut network, 0..VALIDATORS);
        assert_eq!((late, network.counts().timeouts), (0, timeouts));
        assert!(lanes.iter().all(|lane| !slow.contains(lane)), "{lanes:?}");
        assert_eq!(network.header_at(network.height()).round > Round(0), slow.contains(&leader));
    }

    network.lift(delay);
    network.run_until(network.height() + 40);
    let (lanes, _) = pay_at_each(&mut network, 0..VALIDATORS);
    assert!(lanes.iter().any(|lane| slow.contains(lane)), "{lanes:?}");
}

#[test]
fn complaints_of_under_a_third_cost_a_validator_no_turn() {
    let mut network = pooling(3);
    let late = Effect::Delay(Duration::from_millis(250));
    network.impose(Rule::new(0, 1..11, late).of_kinds([Kind::Prepare, Kind::Commit]));
    let sent = tap(&mut network);
    network.run_until(network.height() + 12);
    let count = |is: fn(&Consensus) -> bool| {
        sent.borrow().iter().filter(|it| matches!(it, Message::Consensus(it) if is(it))).count()
    };
    assert!(count(|it| matches!(it, Consensus::Complaint)) >= 10);
    assert_eq!(count(|it| matches!(it, Consensus::Limping { .. })), 0);
}

#[test]
fn a_carrier_that_drops_its_loans_gets_no_more() {
    let mut network = pooling(4);
    let (carriers, _) = pay_at_each(&mut network, 0..VALIDATORS);
    let censors: Group = carriers.iter().copied().take(4).collect();
    let is_loan = |it: &Message| matches!(it, Message::Consensus(Consensus::Forward(_)));
    network.impose(Rule::lose(ALL, censors).only(is_loan));

    let late: Vec<_> = (0..30).map(|_| pay_at_each(&mut network, 0..VALIDATORS).1).collect();
    let (first, last) = (late[..3].iter().sum::<usize>(), late[20..].iter().sum::<usize>());
    assert!(first >= 9 && last < first, "{late:?}");
}
