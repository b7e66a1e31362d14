//! Forks, halts and delays that are still open. Each story asserts what would be right, and is
//! expected to fail at just that assertion.

use std::time::Duration;

use keyturn_chain::control::view::Stage;
use keyturn_chain::{Height, Round};
use keyturn_crypto::{ProtocolVersion, Scheme, Suite};
use keyturn_lab::sim::{Effect, Kind, Rule, Run, Seed, Setup, Simulation, Trace};
use keyturn_protocol::Standing;

use crate::lost_records::with_a_keyless_last_holder;
use crate::{ALL, running_with, seconds, steady};

/// Whether `height` commits before the judge would end the run for a halt.
fn reaches(network: &mut Simulation, height: Height) -> bool {
    network.run_for(seconds(20));
    network.height() >= height
}

/// Here the assertion is the judge's: no height has two blocks.
fn roll_back_a_quorum(put_back: fn(&mut Simulation, usize)) {
    let mut network = steady(1, 4);
    (1..4).for_each(|node| network.back_up(node));
    network.run_until(Height(15));
    network.kill(0..4);
    for node in 1..4 {
        put_back(&mut network, node);
        // It runs as before. The judge would end the run at an honest node's first forgetful vote.
        network.corrupt(node, []);
    }
    network.start(1..4);
    network.run_for(seconds(20));
}

#[test]
fn a_quorum_whose_backups_are_copied_back_does_not_fork() {
    roll_back_a_quorum(Simulation::copy_back);
}

#[test]
#[should_panic(expected = "P1: height 6 is both")]
fn known_limit_a_quorum_that_is_rolled_back_with_no_trace_does_not_fork() {
    roll_back_a_quorum(Simulation::restore);
}

#[test]
#[should_panic(expected = "both copies sign")]
fn known_limit_of_two_copies_that_start_together_with_no_link_only_one_signs() {
    let mut network = steady(1, 4);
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
#[should_panic(expected = "the round of the lost certificate never ends")]
fn known_limit_a_quorum_goes_on_without_the_last_holder_of_a_prepared_block() {
    let (mut network, open, _) = with_a_keyless_last_holder();
    assert!(reaches(&mut network, open), "the round of the lost certificate never ends");
}

/// Validator 0 is dead, and validator 3 has started with an empty disk.
fn with_one_dead_and_one_wiped() -> Simulation {
    let mut network = steady(1, 4);
    network.kill(0);
    network.wipe(3);
    network.start(3);
    network
}

#[test]
#[should_panic(expected = "the stall needs an operator")]
fn known_limit_a_quorum_with_one_lost_record_goes_on_by_itself() {
    let mut network = with_one_dead_and_one_wiped();
    let goal = network.height() + 2;
    assert!(reaches(&mut network, goal), "the stall needs an operator");
}

#[test]
#[should_panic(expected = "the second stall needs an operator too")]
fn known_limit_a_restart_just_after_a_resume_needs_no_second_one() {
    let mut network = with_one_dead_and_one_wiped();
    network.resume_once_held_back(3);
    network.run_until(network.height().next());
    network.kill(3);
    network.start(3);
    let goal = network.height() + 2;
    assert!(reaches(&mut network, goal), "the second stall needs an operator too");
}

#[test]
#[should_panic(expected = "the standby waits for the failed node")]
fn known_limit_a_standby_that_lacks_the_blocks_of_a_lone_validator_takes_over() {
    let mut network = Simulation::found(Seed(1), Setup::new(1));
    let standby = network.add_standby(0);
    network.start(0);
    network.run_until(Height(5));
    network.kill(0);
    network.start(standby);
    assert!(reaches(&mut network, Height(7)), "the standby waits for the failed node");
}

const ACTIVATION: Height = Height(30);

/// Ten validators, of which the first `keyed` have reported ready for a switch that is at `stage`.
fn before_a_switch(keyed: usize, stage: Stage) -> Simulation {
    let mut network = steady(1, 10);
    network.register_keys(0..keyed, Scheme::ML_DSA_65);
    network.schedule(Suite::HYBRID, ACTIVATION);
    network.wait_for(|network| {
        let pending = network.governance().pending;
        pending.is_some_and(|it| it.state == stage && it.ready_weight.0 == keyed as u64)
    });
    network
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
    let mut network = before_a_switch(7, Stage::Locked);
    network.kill(0);
    network.run_until(ACTIVATION.back(1));
    assert!(reaches(&mut network, ACTIVATION), "one of ten halts the chain");
}

#[test]
#[should_panic(expected = "more than three honest blocks")]
fn known_limit_a_transfer_waits_for_at_most_three_blocks_of_honest_leaders() {
    for seed in 0..300 {
        let waits = Run::of(Seed(seed), Trace::Nothing).trial.transfer_waits;
        assert!(waits.keys().all(|it| *it <= 3), "more than three honest blocks: seed {seed}");
    }
}

#[test]
#[should_panic(expected = "the slow leader keeps its turns")]
fn known_limit_a_leader_that_always_proposes_just_within_the_timeout_is_passed_over() {
    let mut network = steady(1, 4);
    let late = Effect::Delay(Duration::from_millis(200));
    network.impose(Rule::new(0, ALL, late).of_kinds([Kind::Proposal]));
    network.run_until(network.height() + 60);
    let leads = |_: &u32| {
        let leader = network.leader(Round(0));
        network.run_until(network.height().next());
        leader == 0
    };
    let turns = (0..40).filter(leads).count();
    assert_eq!(network.counts().timeouts, 0);
    assert!(turns < 5, "the slow leader keeps its turns: {turns} of 40");
}
