//! Stories of restarts and handovers that can happen only while a seat is vacant.

use std::time::Duration;

use keyturn_chain::Height;
use keyturn_lab::sim::{Effect, Kind, Rule, Setup, Simulation};
use keyturn_protocol::Standing;

use super::known_limits::{ACTIVATION, reaches};
use super::standby::{is_voting, with_standby};
use super::{running, setup, steady};
use crate::{running_with, seconds};

#[test]
fn a_restarted_node_signs_only_from_two_heights_past_its_peers() {
    let mut network = running(1, 4);
    network.kill(3);
    network.run_until(Height(30));
    network.start(3);

    let open = network.height().next();
    assert!(network.wait_until_voting(3) < seconds(3));
    assert!(network.status(3).open_height >= open + 2);
}

#[test]
fn a_standby_waits_for_no_new_heights_after_a_first_node_that_resumed_in_a_stall() {
    let mut network = with_standby(14);
    network.restart_signer(3, None);
    network.wait_for(|network| matches!(network.status(3).standing, Standing::Waiting(_)));
    let Standing::Waiting(unsigned) = network.status(3).standing else { unreachable!() };
    network.pause(0);
    network.wait_for(|network| is_voting(network, 3));
    let cut = network.impose(Rule::partition(3));
    // The time of one renewal.
    network.run_for(Duration::from_millis(200));
    assert!(network.status(3).open_height < unsigned);
    network.kill(3);
    network.lift(cut);
    network.resume(0);
    network.wait_for(|network| {
        assert!(!matches!(network.status(4).standing, Standing::Waiting(_)));
        is_voting(network, 4)
    });
    network.run_until(network.height() + 5);
}

#[test]
#[should_panic(expected = "both copies sign")]
fn known_limit_of_two_copies_that_start_together_with_no_link_only_one_signs() {
    // It takes a close race.
    (1..20).for_each(start_two_copies_together);
}

fn start_two_copies_together(seed: u64) {
    let mut network = steady(seed, 4);
    network.kill(3);
    let copy = network.add_twin(3);
    network.impose(Rule::lose(3, copy).both_ways());
    network.run_until(network.height() + 10);
    network.start([3, copy]);

    let end = network.height() + 30;
    let both_sign = |network: &Simulation| {
        [3, copy].into_iter().all(|node| {
            network.status(node).standing == Standing::Voting
                && network.record_of(node).iter().any(|it| it.height > network.height())
        })
    };
    network.wait_for(|network| both_sign(network) || network.height() >= end);
    assert!(!both_sign(&network), "both copies sign");
}

#[test]
#[should_panic(expected = "the old machine votes")]
fn known_limit_a_machine_that_has_left_a_vacant_seat_is_held_back_in_a_halt() {
    let mut network = steady(1, 4);
    network.kill(3);
    let moved = network.copy_home(3);
    network.start(moved);
    // Peers that have a vote of the new machine would show it.
    network.impose(Rule::lose(moved, 0..3).of_kinds([
        Kind::Proposal,
        Kind::Prepare,
        Kind::Commit,
        Kind::Skip,
        Kind::Certificate,
    ]));
    network.wait_until_voting(moved);
    network.run_until(network.height() + 8);
    network.kill(2);
    network.run_for(seconds(5));
    let halt = network.height().next();
    assert!(!network.signed_by(moved, halt).is_empty());

    network.kill(moved);
    network.start(3);
    network.wait_for(|it| matches!(it.status(3).standing, Standing::HeldBack | Standing::Voting));
    assert_eq!(network.status(3).open_height, halt);
    assert_eq!(network.status(3).standing, Standing::HeldBack, "the old machine votes");
}

#[test]
fn a_needed_newcomer_with_one_link_does_not_halt_the_chain() {
    let setup = Setup { weights: vec![10; 4], ..setup(4) };
    let mut network = running_with(1, setup);
    let newcomer = network.add_validators(&[10], ACTIVATION);
    network.set_min_ready(0.67);
    let firewall = network.impose(Rule::new(newcomer, 1..4, Effect::Sever).both_ways());
    network.start(newcomer);
    network.kill(3);
    network.run_until(ACTIVATION.back(1));
    let goes_on = reaches(&mut network, ACTIVATION + 5);

    network.lift(firewall);
    network.run_until(ACTIVATION + 10);
    network.audit();
    assert!(goes_on, "the chain waits for the newcomer's links");
}

#[test]
fn a_switch_at_the_least_min_ready_outlasts_the_failure_of_one_in_ten() {
    super::known_limits::lose_one_in_ten_at_the_least_min_ready();
}

/// Whether a newcomer gets its seat in a committee of five, of which another is down.
fn is_needed_newcomer_seated(loses_its_record: bool) -> bool {
    let mut network = running_with(1, Setup { weights: vec![10; 4], ..setup(4) });
    let newcomer = network.add_validators(&[10], Height(30));
    network.set_min_ready(0.67);
    network.kill(3);
    if loses_its_record {
        network.lose_record(4);
    }
    network.start(newcomer);
    network.run_until(Height(100));
    network.status(4).standing == Standing::Voting
}

#[test]
fn a_needed_newcomer_with_its_record_is_seated() {
    assert!(is_needed_newcomer_seated(false));
}

#[test]
fn a_needed_newcomer_that_has_lost_its_record_is_seated() {
    assert!(is_needed_newcomer_seated(true), "the change still waits");
}

#[test]
#[should_panic(expected = "the wiped node stays out")]
fn known_limit_a_wiped_validator_votes_at_its_vacant_seat_though_one_peer_is_out_of_its_reach() {
    let mut network = running(1, 4);
    let firewall = network.impose(Rule::new(3, 0, Effect::Sever).both_ways());
    network.wipe(3);
    network.start(3);
    network.run_until(network.height() + 60);
    let votes = network.status(3).standing == Standing::Voting;

    network.lift(firewall);
    network.wait_until_voting(3);
    assert!(votes, "the wiped node stays out");
}
