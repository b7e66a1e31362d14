//! Forks, halts and delays that are still open. Each story asserts what would be right, and is
//! expected to fail at just that assertion.

use keyturn_chain::Height;
use keyturn_chain::control::view::Stage;
use keyturn_crypto::{Scheme, Suite};
use keyturn_lab::sim::{Seed, Simulation};

use super::{setup, steady};
use crate::seconds;

/// Whether `height` commits before the judge would end the run for a halt.
pub fn reaches(network: &mut Simulation, height: Height) -> bool {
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
    let mut network = Simulation::found(Seed(1), setup(1));
    let standby = network.add_standby(0);
    network.start(0);
    network.run_until(Height(5));
    network.kill(0);
    network.start(standby);
    assert!(reaches(&mut network, Height(7)), "the standby waits for the failed node");
}

pub const ACTIVATION: Height = Height(30);

/// Ten validators, of which the first `keyed` have reported ready for a switch that is at `stage`.
pub fn before_a_switch(keyed: usize, stage: Stage) -> Simulation {
    let mut network = steady(1, 10);
    network.register_keys(0..keyed, Scheme::ML_DSA_65);
    network.schedule(Suite::HYBRID, ACTIVATION);
    network.wait_for(|network| {
        let pending = network.governance().pending;
        pending.is_some_and(|it| it.state == stage && it.ready_weight.0 == keyed as u64)
    });
    network
}

pub fn lose_one_in_ten_at_the_least_min_ready() {
    let mut network = before_a_switch(7, Stage::Locked);
    network.kill(0);
    network.run_until(ACTIVATION.back(1));
    assert!(reaches(&mut network, ACTIVATION), "one of ten halts the chain");
}
