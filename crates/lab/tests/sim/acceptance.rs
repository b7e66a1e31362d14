//! A committee that could not sign does not take over.

use keyturn_chain::control::view::Stage;
use keyturn_chain::{Height, ValidatorId};
use keyturn_crypto::{Scheme, Suite};
use keyturn_lab::sim::{Effect, Group, Rule, Setup, Simulation};
use keyturn_protocol::{Consensus, Message};

use crate::{running_with, seconds};

/// With epochs of 60 blocks, nodes accept only from nine blocks after the cut-off.
const EPOCH: u64 = 60;
const ACTIVATION: Height = Height(2 * EPOCH);
const CUT_OFF: Height = Height(ACTIVATION.0 - EPOCH / 2);

fn with_weights(seed: u64, weights: Vec<u64>) -> Simulation {
    let setup = Setup { epoch_blocks: EPOCH, ..Setup::new(weights.len()) };
    running_with(seed, Setup { weights, ..setup })
}

/// Ten validators have all reported ready for the hybrid suite, which is now in this `stage`.
fn before_a_switch(seed: u64, stage: Stage, min_ready: f64) -> Simulation {
    let mut network = with_weights(seed, vec![1; 10]);
    network.register_keys(0..10, Scheme::ML_DSA_65);
    network.schedule(Suite::HYBRID, ACTIVATION);
    network.set_min_ready(min_ready);
    network.run_until(CUT_OFF.back(5));
    network.wait_for(|network| {
        network.governance().pending.is_some_and(|it| it.state == stage && it.ready_weight.0 == 10)
    });
    network
}

#[test]
fn with_half_of_the_new_keys_lost_blocks_keep_committing_and_the_switch_follows_their_return() {
    for stage in [Stage::Approved, Stage::Locked] {
        let mut network = before_a_switch(1, stage, 0.67);
        network.withhold_keys(0..5, Scheme::ML_DSA_65);
        network.run_until(ACTIVATION + 5);
        assert_eq!(network.suite_at(ACTIVATION), Suite::CLASSICAL);

        network.return_keys(0..5);
        network.run_until(ACTIVATION + EPOCH);
        assert_eq!(network.suite_at(ACTIVATION + EPOCH), Suite::HYBRID);
        network.wait_until_voting(0..10);
        network.audit();
    }
}

#[test]
fn a_node_that_loses_its_key_takes_back_its_acceptance() {
    let mut network = before_a_switch(2, Stage::Locked, 0.9);
    network.wait_for(|network| network.governance().candidate.unwrap().accepted.len() == 10);
    network.withhold_keys(0..2, Scheme::ML_DSA_65);
    network.run_until(ACTIVATION);
    assert_eq!(network.suite_at(ACTIVATION), Suite::CLASSICAL);
}

#[test]
fn with_three_in_ten_down_the_switch_is_on_time() {
    let mut network = before_a_switch(3, Stage::Locked, 0.9);
    network.kill(0..3);
    network.run_until(ACTIVATION + 3);
    assert_eq!(network.suite_at(ACTIVATION), Suite::HYBRID);
    network.start(0..3);
    network.wait_until_voting(0..10);
}

#[test]
fn keys_that_are_lost_in_the_last_moment_only_need_to_be_put_back() {
    for restarts in [false, true] {
        let mut network = before_a_switch(4, Stage::Locked, 0.9);
        network.run_until(ACTIVATION.back(1));
        network.withhold_keys(0..5, Scheme::ML_DSA_65);
        if restarts {
            network.kill(0..5);
            network.start(0..5);
        }
        network.run_for(seconds(20));
        assert!(network.height() <= ACTIVATION);

        network.return_keys(0..5);
        network.run_until(ACTIVATION + 3);
        assert_eq!(network.suite_at(ACTIVATION), Suite::HYBRID);
    }
}

#[test]
fn newcomers_that_need_each_other_wait_until_the_link_between_them_works() {
    let mut network = with_weights(5, vec![10; 7]);
    network.set_min_ready(0.67);
    let newcomers = network.add_validators(&[10, 10], ACTIVATION);
    let firewall = network.impose(Rule::new(7, 8, Effect::Sever).both_ways());
    network.start(newcomers);
    network.kill(5..7);
    network.run_until(ACTIVATION.back(2));
    let accepted = network.governance().candidate.unwrap().accepted;
    assert_eq!(accepted, Vec::from_iter((0..5).map(ValidatorId)));
    network.run_until(ACTIVATION + 5);
    assert_eq!(network.committee_at(ACTIVATION).members.len(), 7);

    network.lift(firewall);
    network.run_until(ACTIVATION + EPOCH + 5);
    assert_eq!(network.committee_at(ACTIVATION + EPOCH).members.len(), 9);
}

#[test]
fn a_needed_newcomer_whose_links_are_blocked_after_the_cut_off_joins_once_they_work() {
    let mut network = with_weights(6, vec![10; 4]);
    let newcomer: Group = network.add_validators(&[10], ACTIVATION);
    network.set_min_ready(0.67);
    network.start(newcomer);
    network.run_until(CUT_OFF);
    assert_eq!(network.governance().pending.unwrap().ready_weight.0, 50);
    network.kill(3);
    let firewall = network.impose(Rule::new(newcomer, 1..4, Effect::Sever).both_ways());
    network.run_until(ACTIVATION + 5);
    assert_eq!(network.committee_at(ACTIVATION).members.len(), 4);

    network.lift(firewall);
    network.run_until(ACTIVATION + EPOCH + 5);
    assert_eq!(network.committee_at(ACTIVATION + EPOCH).members.len(), 5);
}

#[test]
fn a_partition_that_heals_among_the_last_blocks_postpones_nothing() {
    let mut network = with_weights(7, vec![10; 7]);
    network.set_min_ready(0.67);
    let newcomers = network.add_validators(&[10, 10], ACTIVATION);
    network.start(newcomers);
    network.kill(5..7);
    network.run_until(CUT_OFF);
    let candidate = |network: &Simulation| network.governance().candidate.unwrap();
    network.wait_for(|network| candidate(network).accepted.len() == 7);
    let firewall = network.impose(Rule::new(7, 8, Effect::Sever).both_ways());
    network.wait_for(|network| candidate(network).declined.len() >= 2);

    network.lift(firewall);
    network.run_until(ACTIVATION + 3);
    assert_eq!(network.committee_at(ACTIVATION).members.len(), 9);
}

#[test]
fn a_switch_waits_for_a_node_that_cannot_judge_payments() {
    for stage in [Stage::Approved, Stage::Locked] {
        let mut network = with_weights(1, vec![1; 4]);
        network.set_load(50);
        network.register_keys(0..4, Scheme::ML_DSA_65);
        let window = network.genesis().window_blocks;
        let activation = ACTIVATION + (window / EPOCH + 1) * EPOCH;
        network.schedule(Suite::HYBRID, activation);
        network.set_min_ready(0.9);
        let unable_from = activation.back(if stage == Stage::Locked { 25 } else { 2 * EPOCH });
        network.run_until(unable_from.back(window));
        network.chain_of(3).log().stall_index(true);
        network.run_until(activation + 5);
        assert_eq!(network.suite_at(activation), Suite::CLASSICAL);

        network.chain_of(3).log().stall_index(false);
        network.run_until(activation + EPOCH);
        assert_eq!(network.suite_at(activation + EPOCH), Suite::HYBRID);
        network.audit();
    }
}

#[test]
fn a_needed_member_counts_by_its_votes_though_a_second_process_says_that_it_does_not_vote() {
    let mut network = with_weights(1, vec![1, 1, 1, 2]);
    network.register_keys(0..4, Scheme::ML_DSA_65);
    network.schedule(Suite::HYBRID, ACTIVATION);
    while network.height() < ACTIVATION {
        let presence = Consensus::Presence { height: network.height(), voting: false };
        network.transmit(3, 0..3, &Message::Consensus(presence));
        network.run_for(seconds(1) / 100);
    }
    assert_eq!(network.suite_at(ACTIVATION), Suite::HYBRID);
}
