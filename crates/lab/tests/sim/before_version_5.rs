//! Stories of restarts and handovers that cannot happen on protocol version 5.

use std::time::Duration;

use keyturn_chain::Height;
use keyturn_chain::control::Change;
use keyturn_chain::control::view::Stage;
use keyturn_crypto::{ProtocolVersion, Scheme};
use keyturn_lab::sim::{Effect, Rule, Seed, Setup, Simulation};
use keyturn_protocol::Standing;

use super::known_limits::{ACTIVATION, before_a_switch, reaches};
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
fn old_builds_stop_where_a_new_version_activates_and_return_once_upgraded() {
    let mut network = Simulation::found(Seed(7), setup(10));
    (0..3).for_each(|node| network.install(node, ProtocolVersion::FIRST));
    network.start(0..10);
    network.set_min_ready(0.67);
    network.propose(Change::Version(ProtocolVersion(2)), Some(Height(20)));

    network.run_until(Height(18));
    assert!((0..3).all(|node| network.is_up(node)));
    network.run_until(Height(25));
    assert!((0..3).all(|node| !network.is_up(node)));

    (0..3).for_each(|node| network.install(node, ProtocolVersion(2)));
    network.start(0..3);
    network.wait_until_voting(0..10);
    network.audit();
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
#[should_panic(expected = "the chain locks in on keys that are gone")]
fn known_limit_before_version_5_keys_that_are_lost_between_their_report_and_the_cut_off_postpone_the_switch()
 {
    let mut network = before_a_switch(10, Stage::Approved);
    network.withhold_keys(0..4, Scheme::ML_DSA_65);
    network.run_until(ACTIVATION.back(1));
    assert!(reaches(&mut network, ACTIVATION), "the chain locks in on keys that are gone");
}

#[test]
#[should_panic(expected = "the switch has no fallback")]
fn known_limit_before_version_5_keys_that_are_lost_after_the_lock_in_do_not_halt_the_chain() {
    let mut network = before_a_switch(10, Stage::Locked);
    network.withhold_keys(0..4, Scheme::ML_DSA_65);
    network.run_until(ACTIVATION.back(1));
    assert!(reaches(&mut network, ACTIVATION), "the switch has no fallback");
}

#[test]
fn before_version_5_a_needed_newcomer_with_one_link_does_not_halt_the_chain() {
    let setup = Setup { version: ProtocolVersion::V4, weights: vec![10; 4], ..Setup::new(4) };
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
#[should_panic(expected = "one of ten halts the chain")]
fn known_limit_a_switch_at_the_least_min_ready_outlasts_the_failure_of_one_in_ten() {
    super::known_limits::lose_one_in_ten_at_the_least_min_ready();
}
