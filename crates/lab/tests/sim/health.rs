//! Large committees with members that are slow, or that drop what they are passed.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use keyturn_chain::{Height, Round};
use keyturn_lab::sim::{Effect, Group, Kind, Rule, Setup, Simulation};
use keyturn_protocol::{Consensus, Feed, Message, Tuning};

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

fn with_ten_late_validators(seed: u64) -> Simulation {
    let mut network = in_one_room(seed, Tuning::default());
    network.impose(Rule::new(0..10, ALL, Effect::Delay(Duration::from_millis(250))));
    network.run_until(network.height() + 7);
    network
}

#[test]
fn validators_whose_messages_come_late_time_no_round_out_and_delay_only_their_own_payments() {
    for seed in 1..=6 {
        // A late leader's proposal can reach a few nodes after their timeouts. It takes a third to end a round.
        let timeouts = timeouts_beside_late_validators(seed);
        assert!(3 * timeouts < VALIDATORS, "{timeouts} timeouts with seed {seed}");
    }
}

#[test]
fn validators_whose_messages_come_late_cost_no_timeout() {
    assert_eq!(timeouts_beside_late_validators(2), 0);
}

#[test]
#[should_panic(expected = "a node has timed out on a live leader")]
fn known_limit_validators_whose_messages_come_late_never_cost_a_timeout() {
    let has_none = (7..=64).all(|seed| timeouts_beside_late_validators(seed) == 0);
    assert!(has_none, "a node has timed out on a live leader");
}

fn timeouts_beside_late_validators(seed: u64) -> usize {
    let mut network = with_ten_late_validators(seed);
    let (timeouts, mut of_the_late) = (network.counts().timeouts, Vec::new());
    for _ in 0..20 {
        let open = network.height().next();
        of_the_late.extend((0..10).map(|at| (open, network.pay_once_at(at))));
        assert_eq!(pay_at_each(&mut network, 10..VALIDATORS), 0, "seed {seed}");
    }
    network.run_until(network.height() + 1);
    let is_slow = |(open, payment): &(Height, _)| {
        network.outcome_of(*payment).is_none_or(|(height, _)| height > open.next())
    };
    let slow = of_the_late.iter().filter(|it| is_slow(it)).count();
    assert_eq!(slow, 0, "of 200, these lost more than one block with seed {seed}");
    (network.counts().timeouts - timeouts) as usize
}

/// How many of ten payments that miss a block miss the next too, if nothing that their lanes say after
/// the commit comes in time.
fn missed_twice(leader_fails: bool) -> usize {
    let mut network = in_one_room(1, Tuning::default());
    let (open, leaders) = (network.height().next(), [0, 1].map(|it| network.leader(Round(it))));
    let lanes: Group = (0..VALIDATORS).filter(|it| !leaders.contains(it)).take(10).collect();
    network.impose(Rule::lose(lanes, leaders));
    if leader_fails {
        network.impose(Rule::lose(leaders[0], ALL));
    }
    let payments = Vec::from_iter(lanes.into_iter().map(|at| network.pay_once_at(at)));
    network.wait_for(|network| network.height() >= open);
    assert_eq!(network.header_at(open).round, Round(leader_fails.into()));
    assert!(payments.iter().all(|&it| network.outcome_of(it).is_none()));

    let is_word =
        |it: &Message| matches!(it, Message::Consensus(Consensus::Vouch(_) | Consensus::Batch(_)));
    network.impose(Rule::lose(lanes, ALL).only(is_word));
    network.run_until(open.next());
    payments.iter().filter(|&&it| network.outcome_of(it).is_none()).count()
}

#[test]
fn the_next_leader_knows_a_lanes_batches_before_the_block_that_they_miss_commits() {
    assert_eq!([false, true].map(missed_twice), [0, 0]);
}

#[test]
#[should_panic(expected = "these missed their block")]
fn known_limit_the_payments_of_a_late_validator_miss_no_block() {
    let mut network = with_ten_late_validators(2);
    let missed: usize = (0..20).map(|_| pay_at_each(&mut network, 0..10)).sum();
    assert_eq!(missed, 0, "of 200, these missed their block");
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

/// How often node 0 still passes transfers to a lane that has long kept its batches from it.
fn passes_to_a_lane_that_withholds(relay_lies: bool) -> usize {
    // The lane shares the node's column, and the relay is alone in its own.
    let (node, relay, lane) = (0, 3, 4);
    let (columns, reach) = (Some(4), Some(Duration::MAX));
    let tuning = Tuning { columns, reach, keeps: Some(400), ..Tuning::default() };
    let latency = Duration::from_millis(2);
    let mut network = running_with(1, Setup { tuning, latency, outliers: false, ..Setup::new(7) });
    network.run_until(Height(30));
    network.corrupt(relay, []);
    let withholding = network.impose(Rule::lose(lane, node).of_kinds([Kind::Batch]));
    for _ in 0..16 {
        network.run_for(Duration::from_millis(50));
        if relay_lies {
            // It claims to have started anew, so the node takes it for lost and then asks it again.
            network.transmit(relay, node, &Message::Consensus(Consensus::Feed(Feed::Start)));
        }
        network.pay_at(lane);
        network.run_until(network.height().next());
    }
    network.lift(withholding);

    let passes = Rc::new(Cell::new(0));
    let counted = passes.clone();
    network.impose(Rule::lose(node, lane).only(move |message| {
        let is_pass = matches!(message, Message::Consensus(Consensus::Forward(_)));
        counted.set(counted.get() + usize::from(is_pass));
        false
    }));
    (0..60).for_each(|_| _ = network.pay_at(node));
    network.run_until(network.height() + 3);
    passes.get()
}

#[test]
fn a_lane_that_withholds_is_distrusted_whatever_a_relay_says() {
    assert_eq!(passes_to_a_lane_that_withholds(false), 0);
    assert_eq!(passes_to_a_lane_that_withholds(true), 0, "the relay has kept the lane from blame");
}
