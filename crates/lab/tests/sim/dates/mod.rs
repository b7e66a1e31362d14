//! Payments get the right date, and no clock halts the chain. The judge checks each payment's date too.

mod proposers;

use std::time::Duration;

use keyturn_chain::{Height, Round};
use keyturn_crypto::Scheme;
use keyturn_lab::sim::{Effect, Kind, Rule, Seed, Setup, Simulation};
use keyturn_protocol::{Consensus, Message};
use keyturn_storage::Proofs;

use crate::{ALL, seconds, setup, steady};

const DAY_MS: i64 = 86_400_000;
const DAY: Duration = Duration::from_secs(86_400);

/// The validators have not started. The first few have clocks that are ahead by `offsets_ms`.
fn with_clocks(validators: usize, offsets_ms: &[i64]) -> Simulation {
    let setup = Setup { outliers: false, ..Setup::new(validators) };
    let mut network = Simulation::found(Seed(1), setup);
    for (machine, offset_ms) in offsets_ms.iter().enumerate() {
        network.skew_clock(machine, 1_000_000, *offset_ms);
    }
    network
}

/// How far the newest block's time is from the true one.
fn error(network: &Simulation) -> Duration {
    Duration::from_millis(network.header_at(network.height()).time_ms.abs_diff(network.wall_ms()))
}

/// Pays as soon as `machine` votes. Returns how far the payment's time is from the true one.
fn pay(network: &mut Simulation, machine: usize) -> Duration {
    network.run_until(network.height().next());
    network.wait_until_voting(machine);
    let reference = network.pay_at(machine);
    network.wait_for(|network| network.outcome_of(reference).is_some());
    error(network)
}

/// Keeps `machines` from sending or hearing clocks, as with nodes of an earlier release.
fn keep_clocks_from(network: &mut Simulation, machines: std::ops::Range<usize>) {
    network.impose(Rule::lose(machines, ALL).both_ways().of_kinds([Kind::Clock]));
}

#[test]
fn two_wrong_clocks_of_seven_neither_move_time_nor_cost_a_round_while_two_others_are_down() {
    for offset_ms in [DAY_MS, -DAY_MS] {
        let mut network = with_clocks(7, &[offset_ms; 2]);
        network.start(0..5);
        network.run_until(Height(20));
        for height in (21..100).map(Height) {
            network.run_until(height);
            assert_eq!(network.header_at(height).round, Round(0));
            assert!(error(&network) < seconds(3), "{:?} at {height}", error(&network));
        }
    }
}

/// The time for 299 blocks, in a bare quorum of which two have wrong clocks and hear no other.
fn skip_wrong_leaders(offset_ms: i64) -> Duration {
    let mut network = with_clocks(7, &[offset_ms; 2]);
    keep_clocks_from(&mut network, 0..2);
    network.start(0..5);
    for height in (1..300).map(Height) {
        network.run_until(height);
        assert!(error(&network) < seconds(5), "{:?} at {height}", error(&network));
    }
    network.now()
}

#[test]
fn blocks_keep_their_pace_in_a_bare_quorum_with_two_wrong_clocks() {
    let times = [DAY_MS, -DAY_MS].map(skip_wrong_leaders);
    assert!(times.iter().all(|it| *it < seconds(165)), "they took {times:?}");
}

/// Whether one of the next `blocks` takes a clock that is a minute ahead.
fn takes_a_fast_clock(network: &mut Simulation, blocks: usize) -> bool {
    (0..blocks).any(|_| {
        let open = network.height().next();
        network.wait_for(|network| network.status(1).open_height > open);
        let body = network.chain_of(1).body(open).unwrap().unwrap();
        body.clock_ms > network.wall_ms() + 60_000
    })
}

#[test]
fn validators_whose_clocks_were_lost_on_the_way_soon_tell_them_again() {
    let mut network = with_clocks(4, &[DAY_MS]);
    keep_clocks_from(&mut network, 0..4);
    network.start(0..3);
    network.run_until(Height(1));
    network.heal();
    network.run_for(seconds(2));
    assert!(!takes_a_fast_clock(&mut network, 20));
}

#[test]
fn validators_count_their_own_clocks_as_soon_as_their_keys_are_back() {
    let mut network = with_clocks(4, &[DAY_MS]);
    keep_clocks_from(&mut network, 0..1);
    network.start(0..4);
    network.run_until(Height(1));
    network.wait_for(|network| network.leader(Round(0)) == 0);
    network.withhold_keys(1..3, Scheme::ED25519);
    network.kill(3);
    network.run_for(Duration::from_millis(200));
    network.return_keys(1..3);
    assert!(!takes_a_fast_clock(&mut network, 20));
}

#[test]
fn clocks_that_all_differ_cost_no_round_and_hold_no_payment() {
    let mut network = with_clocks(4, &[DAY_MS, 2 * DAY_MS, 3 * DAY_MS, 4 * DAY_MS]);
    network.start(0..4);
    pay(&mut network, 0);
    assert!(network.height() < Height(10));
    network.run_until(Height(30));
    assert!((10..30).all(|height| network.header_at(Height(height)).round == Round(0)));
}

#[test]
fn a_payment_that_waits_out_a_halt_is_dated_after_it() {
    let mut network = steady(1, 4);
    network.kill(2..4);
    network.run_for(seconds(600));
    let reference = network.pay_at(0);
    network.start(2..4);
    network.wait_for(|network| network.outcome_of(reference).is_some());
    assert!(error(&network) < seconds(60), "{:?}", error(&network));
}

#[test]
fn validators_that_hear_no_clocks_hold_payments_by_their_own() {
    let mut network = with_clocks(4, &[]);
    keep_clocks_from(&mut network, 0..4);
    network.launch_late(DAY / 4);
    network.start(0..3);
    assert!(pay(&mut network, 2) < seconds(60));
}

#[test]
fn a_fast_clock_that_hears_no_other_holds_its_nodes_payments_for_a_few_blocks() {
    let mut network = with_clocks(4, &[DAY_MS]);
    keep_clocks_from(&mut network, 0..1);
    network.start(0..4);
    assert!(pay(&mut network, 0) < seconds(5));
    assert!(network.height() < Height(20));
}

#[test]
fn a_needed_voter_skips_no_leader_by_its_own_fast_clock() {
    let mut network = with_clocks(4, &[DAY_MS]);
    keep_clocks_from(&mut network, 0..1);
    network.start(0..3);
    network.run_until(Height(1));
    let reference = network.pay_at(1);
    network.wait_for(|network| network.outcome_of(reference).is_some());
    assert!(network.height() < Height(9), "it took until {}", network.height());
    assert!(network.header_at(network.height()).round <= Round(2));
}

#[test]
fn one_clock_that_is_years_ahead_on_every_validator_holds_no_payment() {
    let mut network = with_clocks(4, &[3650 * DAY_MS; 4]);
    network.start(0..4);
    pay(&mut network, 0);
    assert!(network.height() < Height(10));
}

#[test]
fn a_voter_that_hears_few_clocks_takes_no_payment_from_a_slow_leader_after_a_halt() {
    // Validator 0's clock still shows the time of the halt, so it holds no payments.
    let mut network = with_clocks(4, &[]);
    network.start(0..4);
    network.run_until(Height(6));
    network.kill(0..4);
    network.pass_unseen(seconds(600));
    network.set_wall_clocks(0, -600_000);
    keep_clocks_from(&mut network, 0..4);
    network.start(0..4);
    network.wait_until_voting(0);
    let reference = network.pay_at(0);
    network.wait_for(|network| network.outcome_of(reference).is_some());
    assert!(error(&network) < seconds(60), "{:?}", error(&network));
}

#[test]
fn a_needed_voter_with_a_wrong_clock_that_hears_no_other_follows_a_third_of_the_weight() {
    for offset_ms in [DAY_MS, -DAY_MS] {
        let mut network = with_clocks(7, &[offset_ms]);
        keep_clocks_from(&mut network, 0..7);
        network.start(0..5);
        network.run_until(Height(20));
        assert!(pay(&mut network, 1) < seconds(10));
        network.run_until(Height(40));
        assert!((20..40).all(|height| network.header_at(Height(height)).round == Round(0)));
    }
}

#[test]
fn clocks_that_all_differ_and_go_unheard_stop_neither_blocks_nor_payments() {
    let mut network = with_clocks(4, &[0, DAY_MS, 2 * DAY_MS, -DAY_MS]);
    keep_clocks_from(&mut network, 0..4);
    network.start(0..4);
    for height in (1..12).map(Height) {
        let gap = network.wait_for(|network| network.height() >= height);
        assert!(gap < seconds(30), "block {height} took {gap:?}");
    }
    pay(&mut network, 0);
}

#[test]
fn a_launch_that_is_years_late_dates_no_payment_early() {
    for days in [101, 1500] {
        let mut network = with_clocks(4, &[]);
        network.launch_late(days * DAY);
        network.set_load(50);
        network.start(0..4);
        network.run_until(Height(200));
        assert!(error(&network) < days * DAY - DAY / 4);
    }
}

/// Sets all clocks forward by a day while blocks commit, to `offset_ms` ahead of the true time.
fn with_clocks_set_forward(offset_ms: i64) -> Simulation {
    let mut network = with_clocks(4, &[offset_ms - DAY_MS; 4]);
    network.launch_late(Duration::from_millis(DAY_MS.abs_diff(offset_ms)));
    network.start(0..4);
    network.run_until(Height(5));
    network.set_wall_clocks(0..4, offset_ms);
    network.run_until(Height(20));
    network
}

#[test]
fn a_payment_has_the_right_date_after_most_clocks_are_set_forward() {
    let mut network = with_clocks_set_forward(0);
    network.set_load(5);
    // A day takes 720 blocks to make up.
    network.run_for(seconds(300));
    assert!(pay(&mut network, 0) < seconds(60));
    assert!(network.height() < Height(750), "{}", network.height());
}

#[test]
fn clocks_that_jump_together_bring_no_height_forward_and_hold_payments_only_until_set_back() {
    let mut network = with_clocks_set_forward(DAY_MS);
    network.run_for(seconds(10));
    assert!(network.height() <= Height(41), "{}", network.height());
    network.set_wall_clocks(0..4, 0);
    pay(&mut network, 0);
    assert!(network.height() < Height(50), "{}", network.height());
}

#[test]
fn payments_settle_at_once_after_a_halt() {
    let mut network = steady(1, 4);
    halt(&mut network, seconds(3600));
    let back = network.now();
    pay(&mut network, 0);
    assert!(network.now() < back + seconds(5), "the halt holds payments");
}

#[test]
fn a_payment_has_the_right_date_after_a_halt_if_blocks_take_over_ten_seconds() {
    let mut network = steady(1, 4);
    halt(&mut network, seconds(3600));
    let slow = Rule::new(ALL, ALL, Effect::Lag(seconds(11)));
    network.impose(slow.of_kinds([Kind::Commit, Kind::Certificate, Kind::Sync]));
    for _ in 0..12 {
        network.run_until(network.height().next());
    }
    pay(&mut network, 0);
}

#[test]
fn slow_blocks_after_a_halt_date_no_payment_early() {
    let mut network = steady(1, 4);
    halt(&mut network, seconds(3600));
    let slow = Rule::new(ALL, ALL, Effect::Lag(seconds(11)));
    network.impose(slow.of_kinds([Kind::Commit, Kind::Certificate, Kind::Sync]));
    network.set_load(5);
    for _ in 0..45 {
        network.run_until(network.height().next());
    }
    network.heal();
    assert!(pay(&mut network, 0) < seconds(60));
}

/// Keeps all four validators down for `span`.
fn halt(network: &mut Simulation, span: Duration) {
    network.kill(0..4);
    network.run_for(span);
    network.start(0..4);
}

/// Three validators of weight 1, and one of weight 7.
fn with_one_heavy(wrong: std::ops::Range<usize>, offset_ms: i64) -> Simulation {
    let mut network = Simulation::found(Seed(1), Setup { weights: vec![1, 1, 1, 7], ..setup(4) });
    wrong.for_each(|machine| network.skew_clock(machine, 1_000_000, offset_ms));
    network
}

#[test]
fn one_heavy_validators_fast_clock_holds_no_payment() {
    let mut network = with_one_heavy(3..4, DAY_MS);
    network.start(0..4);
    pay(&mut network, 0);
    assert!(network.height() < Height(10));
}

/// Every node sees the same clocks as in the story above.
#[test]
fn one_heavy_validators_right_clock_dates_payments_against_all_others() {
    let mut network = with_one_heavy(0..3, -DAY_MS);
    network.launch_late(DAY);
    network.start(0..4);
    assert!(pay(&mut network, 0) < seconds(90), "the payment is dated early");
}

#[test]
fn a_standby_that_takes_over_is_told_the_clocks_at_once() {
    let mut network = with_clocks(4, &[]);
    network.add_standby(3);
    network.skew_clock(4, 1_000_000, DAY_MS);
    network.start(0..5);
    network.run_until(Height(5));
    network.wait_until_voting(0..4);
    network.pause(3);
    network.wait_until_voting(4);
    let first = network.height().next();
    for height in (0..12).map(|blocks| first + 1 + blocks) {
        network.run_until(height);
        assert!(network.header_at(height).round == Round(0) && error(&network) < seconds(3));
    }
}

#[test]
fn wrong_clocks_that_learn_the_common_time_by_asking_cost_no_round() {
    let mut network = with_clocks(7, &[DAY_MS, -DAY_MS]);
    network.start(0..7);
    network.run_until(Height(150));
    assert!((9..150).all(|height| network.header_at(Height(height)).round == Round(0)));
    assert!(error(&network) < seconds(1));
}

#[test]
fn right_clocks_give_the_right_time_though_their_messages_are_late() {
    let mut network = with_clocks(4, &[]);
    network.impose(Rule::new(ALL, ALL, Effect::Lag(seconds(120))).of_kinds([Kind::Clock]));
    network.start(0..4);
    network.run_for(seconds(280));
    assert!(error(&network) < seconds(90));
}
