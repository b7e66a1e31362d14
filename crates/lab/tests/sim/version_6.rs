//! A raise of the protocol version, and the keys that are kept out of a committee.

use keyturn_chain::control::{Change, Parameter};
use keyturn_chain::{Height, ValidatorId};
use keyturn_crypto::{Keys, ProtocolVersion, Scheme, Suite};
use keyturn_lab::sim::{Seed, Setup, Simulation};

use crate::running_with;

const EPOCH: u64 = 60;
const ACTIVATION: Height = Height(2 * EPOCH);

fn network(seed: u64) -> Simulation {
    running_with(seed, Setup { epoch_blocks: EPOCH, ..Setup::new(4) })
}

fn keys_of(network: &Simulation, validator: u32) -> Keys {
    network.committee_at(network.height()).member(ValidatorId(validator)).unwrap().keys.clone()
}

fn run_to_the_cut_off(network: &mut Simulation) -> Height {
    network.wait_for(|network| network.governance().candidate.is_some());
    network.governance().candidate.unwrap().first_height
}

#[test]
fn a_switch_at_the_least_min_ready_outlasts_the_failure_of_one_in_ten() {
    crate::known_limits::lose_one_in_ten_at_the_least_min_ready();
}

#[test]
fn old_builds_stop_where_a_new_version_activates_and_return_once_upgraded() {
    let mut network =
        Simulation::found(Seed(7), Setup { version: ProtocolVersion::V6, ..Setup::new(10) });
    (0..3).for_each(|node| network.install(node, ProtocolVersion::V6));
    network.start(0..10);
    network.set_min_ready(0.67);
    network.propose(Change::Version(ProtocolVersion::V7), Some(Height(20)));

    network.run_until(Height(18));
    assert!((0..3).all(|node| network.is_up(node)));
    network.run_until(Height(25));
    assert!((0..3).all(|node| !network.is_up(node)));

    (0..3).for_each(|node| network.install(node, ProtocolVersion::V7));
    network.start(0..3);
    network.wait_until_voting(0..10);
    network.audit();
}

#[test]
fn the_raise_outlasts_power_cuts_around_its_last_block_and_an_old_build_that_returns() {
    for early in 0..4 {
        let mut network = network(early);
        network.kill(3);
        network.install(3, ProtocolVersion::V6);
        network.start(3);
        network.set_min_ready(0.7);
        network.propose(Change::Version(ProtocolVersion::V7), Some(ACTIVATION));
        network.run_until(ACTIVATION.back(early));
        network.kill(0..4);
        network.start(0..3);
        network.run_until(ACTIVATION + 5);
        assert_eq!(network.committee_at(ACTIVATION).version, ProtocolVersion::V7);

        network.install(3, ProtocolVersion::V7);
        network.start(3);
        network.wait_until_voting(0..4);
        network.audit();
    }
}

#[test]
fn a_validator_that_loses_its_rotated_key_votes_on_and_holds_up_no_other_rotation() {
    let mut network = network(1);
    let old = [2, 3].map(|validator| keys_of(&network, validator));
    network.register_keys(2..4, Scheme::ED25519);
    let switch = run_to_the_cut_off(&mut network);
    network.lose_newest_key(3);
    network.run_until(switch + 1);
    assert!(keys_of(&network, 2) != old[0] && keys_of(&network, 3) == old[1]);

    network.kill(0);
    network.run_until(switch + 10);
    network.start(0);
    network.wait_until_voting(0..4);
    network.audit();
}

#[test]
fn a_validator_votes_from_the_switch_on_with_a_key_that_it_registered_in_place_of_a_lost_one() {
    let mut network = network(2);
    network.register_keys(0..4, Scheme::ML_DSA_65);
    network.schedule(Suite::HYBRID, ACTIVATION);
    assert_eq!(run_to_the_cut_off(&mut network), ACTIVATION);
    network.lose_newest_key(3);
    network.wait_for(|network| !network.governance().candidate.unwrap().declined.is_empty());
    network.register_keys(3, Scheme::ML_DSA_65);
    network.run_until(ACTIVATION + 1);
    assert_eq!(network.suite_at(ACTIVATION), Suite::HYBRID);

    network.kill(0);
    network.run_until(ACTIVATION + 10);
    network.start(0);
    network.wait_until_voting(0..4);
    network.audit();
}

#[test]
fn a_limit_that_openings_overbook_after_its_cut_off_is_postponed_though_all_accept() {
    let mut network = network(3);
    let first = network.genesis().accounts.count as u32;
    // Its common room is for as many accounts as genesis has.
    network.propose(Change::Parameters(vec![Parameter::MaxAccounts(5 * first)]), Some(ACTIVATION));
    assert_eq!(run_to_the_cut_off(&mut network), ACTIVATION);
    for _ in 0..=first {
        network.open_joint((0, 0), 1, &[Suite::CLASSICAL; 2]);
    }
    network.wait_for(|network| network.governance().candidate.unwrap().accepted.len() == 4);
    network.run_until(ACTIVATION + 1);
    assert_eq!(network.committee_at(ACTIVATION).number, 0);
    network.audit();
}
