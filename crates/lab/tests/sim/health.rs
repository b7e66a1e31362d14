//! Large committees with members that are slow, or that drop what they are passed.

use std::time::Duration;

use keyturn_chain::{Height, Round};
use keyturn_lab::sim::{Effect, Group, Kind, Rule, Setup, Simulation};
use keyturn_protocol::{Consensus, Message, Tuning};

use crate::{ALL, running_with};

const VALIDATORS: usize = 33;

fn in_one_room(seed: u64, tuning: Tuning) -> Simulation {
    let latency = Duration::from_millis(2);
    let mut network =
        running_with(seed, Setup { latency, tuning, outliers: false, ..Setup::new(VALIDATORS) });
    network.run_until(network.height() + 3);
    network
}

/// Pays at each of `entries`. Returns how many payments the next block lacks.
fn pay_at_each(network: &mut Simulation, entries: impl Iterator<Item = usize>) -> usize {
    let open = network.height().next();
    let payments: Vec<_> = entries.map(|entry| network.pay_at(entry)).collect();
    network.run_until(open);
    payments.iter().filter(|&&payment| network.outcome_of(payment).is_none()).count()
}

#[test]
fn validators_whose_messages_come_late_cost_no_timeout_and_delay_only_their_own_payments() {
    let mut network = in_one_room(2, Tuning::default());
    network.impose(Rule::new(0..10, ALL, Effect::Delay(Duration::from_millis(250))));
    network.run_until(network.height() + 7);

    let (timeouts, mut of_the_late) = (network.counts().timeouts, Vec::new());
    for _ in 0..20 {
        let open = network.height().next();
        of_the_late.extend((0..10).map(|at| (open, network.pay_once_at(at))));
        assert_eq!(pay_at_each(&mut network, 10..VALIDATORS), 0);
    }
    network.run_until(network.height() + 1);
    assert_eq!(network.counts().timeouts, timeouts);
    let is_slow = |(open, payment): &(Height, _)| {
        network.outcome_of(*payment).is_none_or(|(height, _)| height > open.next())
    };
    let slow = of_the_late.iter().filter(|it| is_slow(it)).count();
    assert!(slow <= 2, "{slow} of 200 lost more than one block");
}

#[test]
fn a_validator_that_seems_slow_to_under_a_third_loses_no_turn() {
    let mut network = in_one_room(3, Tuning::default());
    let late = Effect::Delay(Duration::from_millis(250));
    network.impose(Rule::new(0, 1..11, late).of_kinds([Kind::Prepare, Kind::Commit]));
    network.run_until(network.height() + 12);
    while network.leader(Round(0)) != 0 {
        network.run_until(network.height().next());
    }
    network.run_until(network.height().next());
    assert_eq!(network.header_at(network.height()).round, Round(0));
}

#[test]
fn peers_that_drop_what_they_are_passed_get_no_more() {
    let mut network = in_one_room(4, Tuning { keeps: Some(400), ..Tuning::default() });
    let is_pass = |it: &Message| matches!(it, Message::Consensus(Consensus::Forward(_)));
    network.impose(Rule::lose(ALL, Group::from(1..5)).only(is_pass));

    let late: Vec<_> = (0..30).map(|_| pay_at_each(&mut network, [0; 60].into_iter())).collect();
    let (first, last) = (late[..3].iter().sum::<usize>(), late[20..].iter().sum::<usize>());
    assert!(first >= 9 && last == 0, "{late:?}");
}
