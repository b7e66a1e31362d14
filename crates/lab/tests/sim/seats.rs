//! The chain names the process that signs for each validator.

use std::time::Duration;

use keyturn_chain::Height;
use keyturn_crypto::{Scheme, Suite};
use keyturn_lab::sim::{Effect, Kind, Rule, Seed, Setup, Simulation, Thread};
use keyturn_protocol::{Consensus, Message, Standing};

use crate::{ALL, running_with, seconds};

fn founded(seed: u64, loses_claims: bool) -> Simulation {
    running_with(seed, Setup { loses_claims, outliers: false, epoch_blocks: 20, ..Setup::new(4) })
}

/// Four validators, each of which holds its seat.
pub fn seated(seed: u64) -> Simulation {
    let mut network = founded(seed, false);
    wait_for_seats(&mut network);
    network
}

fn wait_for_seats(network: &mut Simulation) {
    network.wait_for(|network| (0..4).all(|node| network.holds_seat(node)));
}

fn is(network: &Simulation, node: usize, standing: Standing) -> bool {
    network.status(node).standing == standing
}

pub fn without_notices_of(node: usize) -> Rule {
    Rule::lose(node, ALL).only(|message| match message {
        Message::Consensus(Consensus::Batch(batch)) => !batch.controls.is_empty(),
        Message::Consensus(Consensus::Forward(bundle)) => !bundle.controls.is_empty(),
        _ => false,
    })
}

fn move_away(network: &mut Simulation, node: usize) -> usize {
    network.kill(node);
    let moved = network.copy_home(node);
    network.start(moved);
    network.wait_until_voting(moved);
    moved
}

#[test]
fn a_restarted_validator_votes_again_within_four_blocks() {
    for seed in 0..20 {
        let mut network = seated(seed);
        network.run_for(Duration::from_millis(seed * 27));
        network.kill(3);
        network.start(3);
        let before = network.height();
        network.wait_until_voting(3);
        assert!(network.holds_seat(3));
        assert!(network.height() <= before + 4, "seed {seed}: {before} to {}", network.height());
    }
}

#[test]
fn machines_that_validators_have_left_do_not_sign_in_a_halt() {
    let mut network = seated(1);
    let moved = [2, 3].map(|node| move_away(&mut network, node));
    // Node 1 keeps the chain, and forgets the votes that it could show.
    network.run_until(network.height() + 2);
    network.kill(1);
    network.run_until(network.height() + 5);
    network.kill([0, moved[0], moved[1]]);

    let last = network.height();
    network.start(1..4);
    let are_held = |network: &Simulation| (2..4).all(|node| is(network, node, Standing::HeldBack));
    network.wait_for(are_held);
    network.run_while(seconds(20), are_held);

    network.start([0, moved[0], moved[1]]);
    network.run_until(last + 10);
    assert!(moved.into_iter().all(|node| network.holds_seat(node)));
}

#[test]
fn a_copy_that_starts_in_a_halt_is_held_back() {
    let mut network = seated(1);
    network.kill([0, 3]);
    let copy = network.copy_home(3);
    network.start(copy);
    network.wait_for(|network| is(network, copy, Standing::HeldBack));
    network.overrule(copy);
    network.wait_for(|network| network.holds_seat(copy));
}

#[test]
fn one_resume_is_enough_though_a_claim_of_the_dead_process_then_applies() {
    let mut network = seated(1);
    network.kill([0, 3]);
    network.start(3);
    resume_a_copy_once_it_has_claimed(network);
}

#[test]
fn one_resume_is_enough_though_the_dead_process_then_gets_a_vacant_seat() {
    let setup = Setup::new(4);
    let mut network = Simulation::found(Seed(1), setup);
    network.impose(Rule::lose(ALL, ALL).of_kinds([Kind::Prepare]));
    network.start(1..4);
    network.wait_until_voting(3);
    resume_a_copy_once_it_has_claimed(network);
}

fn resume_a_copy_once_it_has_claimed(mut network: Simulation) {
    network.run_for(seconds(1));
    network.kill(3);
    network.heal();
    network.back_up(3);
    network.copy_back(3);
    network.start(3);
    network.resume_once_held_back(3);
    network.wait_until_voting(3);
    network.wait_for(|network| {
        assert!(!is(network, 3, Standing::HeldBack));
        network.holds_seat(3)
    });
}

#[test]
fn of_two_copies_that_start_together_with_no_link_only_one_signs() {
    for seed in 0..10 {
        let mut network = seated(seed);
        network.kill(3);
        let copies = [network.copy_home(3), network.copy_home(3)];
        network.impose(Rule::lose(copies[0], copies[1]).both_ways());
        network.run_until(network.height() + 10);
        network.start(copies);
        network.run_until(network.height() + 30);
        let count = |standing: Standing| {
            copies.into_iter().filter(|node| is(&network, *node, standing.clone())).count()
        };
        assert_eq!((count(Standing::Voting), count(Standing::Twin)), (1, 1), "seed {seed}");
    }
}

#[test]
fn a_copy_or_a_clone_leaves_a_running_validator_its_seat() {
    for seed in 0..20 {
        let mut network = seated(seed);
        let copy = if seed % 2 == 0 { network.copy_home(3) } else { network.add_twin(3) };
        network.run_for(Duration::from_millis(1000 + seed * 27));
        network.impose(Rule::lose(3, copy).both_ways());
        network.start(copy);
        network.run_while(seconds(15), |network| network.holds_seat(3));
        network.wait_for(|network| is(network, copy, Standing::Twin));
        assert_eq!(network.counts().equivocations, 0);
    }
}

#[test]
fn a_clone_that_starts_before_the_next_vote_leaves_one_process_voting() {
    for seed in 0..60 {
        let mut network = seated(seed);
        let trouble = match seed % 3 {
            0 => None,
            1 => Some(Rule::new(3, ALL, Effect::Lag(Duration::from_millis(700)))),
            _ => Some(Rule::lose(ALL, ALL).of_kinds([Kind::Commit])),
        };
        trouble.into_iter().for_each(|rule| _ = network.impose(rule));
        network.run_for(Duration::from_millis(seed * 27));
        let clone = network.add_twin(3);
        network.start(clone);
        network.run_for(seconds(15));
        network.heal();
        network.run_until(network.height() + 10);
        let count = |standing: Standing| {
            [3, clone].into_iter().filter(|node| is(&network, *node, standing.clone())).count()
        };
        assert_eq!((count(Standing::Voting), count(Standing::Twin)), (1, 1), "seed {seed}");
        assert_eq!(network.counts().equivocations, 0, "seed {seed}");
    }
}

#[test]
fn a_process_that_has_lost_its_seat_does_not_take_it_back() {
    let mut network = seated(1);
    network.pause(3);
    let copy = network.copy_home(3);
    network.start(copy);
    network.wait_until_voting(copy);
    network.kill(copy);
    network.run_until(network.height() + 6);
    network.resume(3);
    network.wait_for(|network| is(network, 3, Standing::Twin));
    network.run_while(seconds(20), |network| !network.holds_seat(3));
}

#[test]
fn power_cuts_of_all_need_no_operator_wherever_the_claims_have_got() {
    let mut network = seated(2);
    network.set_load(50);
    for lasted in (0..4500).step_by(130) {
        network.cut_power(0..4);
        network.run_for(seconds(1));
        network.start(0..4);
        network.run_for(Duration::from_millis(lasted));
    }
    wait_for_seats(&mut network);
    network.audit();
}

#[test]
fn a_slow_sync_of_the_last_block_is_no_part_of_a_stall() {
    for sync_ms in [1500, 4000] {
        let mut network = seated(1);
        network.impose(without_notices_of(3));
        network.kill(3);
        network.start(3);
        network.run_until(network.height() + 4);
        network.run_for(Duration::from_millis(250));
        network.hold(3, Thread::Store);
        network.run_until(network.height() + 1);
        network.run_for(Duration::from_millis(100));
        assert!(is(&network, 3, Standing::Claiming));
        network.kill(0);
        network.run_for(Duration::from_millis(sync_ms));
        network.let_threads_go();
        network.run_until(network.height() + 2);
    }
}

/// The chain has just given a wiped validator its seat, and its record is still marked as lost.
fn seated_with_a_mark() -> Simulation {
    let mut network = seated(1);
    network.wipe(3);
    network.start(3);
    network.wait_for(|network| network.holds_seat(3));
    assert!(network.status(3).record_lost);
    network
}

#[test]
fn a_power_cut_needs_no_operator_though_a_record_is_still_marked_from_a_wipe() {
    let mut network = seated_with_a_mark();
    // If only the machine that stays down had stored the claim, the wipe would be a second fault.
    let claimed = network.height();
    network.wait_for(|network| (1..4).any(|node| network.status(node).open_height > claimed));
    assert!(network.status(3).record_lost);
    network.cut_power(0..4);
    network.start(1..4);
    network.run_until(network.height() + 3);
}

#[test]
fn a_snapshot_of_a_marked_record_is_held_back_once_a_peer_shows_a_vote_that_it_lacks() {
    let mut network = seated_with_a_mark();
    network.back_up(3);
    network.run_until(network.height() + 2);
    network.impose(Rule::lose(ALL, ALL).of_kinds([Kind::Commit]));
    network.run_for(seconds(1));
    network.kill(0);
    network.restore(3);
    network.start(3);
    let is_held = |network: &Simulation| is(network, 3, Standing::HeldBack);
    network.wait_for(is_held);
    // The finding outlasts the process, although the record now has the votes that were shown.
    network.kill(3);
    network.start(3);
    network.wait_for(is_held);
    network.run_while(seconds(10), is_held);
}

#[test]
fn no_number_of_starts_in_a_halt_costs_a_validator_its_seat() {
    let mut network = seated(3);
    network.run_until(network.height() + 2);
    network.kill(0..4);
    for _ in 0..200 {
        network.start(3);
        network.kill(3);
    }
    network.start(1..4);
    network.run_until(network.height() + 3);
}

#[test]
fn no_number_of_claims_in_a_halt_costs_a_validator_its_seat() {
    let mut network = seated(3);
    network.run_until(network.height() + 2);
    network.kill([0, 3]);
    for _ in 0..90 {
        network.start(3);
        // Long enough to claim, and too short to find the stall.
        network.run_for(Duration::from_millis(1500));
        network.kill(3);
        network.run_for(seconds(1));
    }
    network.start(3);
    network.wait_for(|network| {
        assert!(!is(network, 3, Standing::HeldBack));
        network.holds_seat(3)
    });
}

#[test]
fn a_validator_that_the_quorum_needs_moves_into_a_signer_with_no_operator() {
    let mut network = seated(5);
    network.run_until(network.height() + 2);
    network.kill([0, 3]);
    network.add_standby(3);
    network.start(3);
    network.kill(3);
    network.start(3);
    network.wait_for(|network| {
        assert!(!network.status(3).record_lost);
        network.holds_seat(3)
    });
}

#[test]
fn a_validator_whose_claims_are_kept_out_votes_after_twenty_blocks() {
    let mut network = seated(4);
    network.impose(without_notices_of(3));
    network.kill(3);
    network.start(3);
    let before = network.height();
    network.wait_until_voting(3);
    assert!(!network.holds_seat(3));
    assert!((20..25).contains(&network.height().since(before)), "{}", network.height());
}

#[test]
fn a_validator_that_trails_the_chain_by_three_blocks_gets_its_seat_by_its_claim() {
    let mut network = seated(4);
    network.impose(Rule::new(ALL, 3, Effect::Lag(Duration::from_millis(1400))));
    network.kill(3);
    let before = network.height();
    network.start(3);
    network.wait_for(|network| network.holds_seat(3));
    assert!(network.height().since(before) < 20, "{}", network.height().since(before));
}

#[test]
fn a_standby_takes_over_with_no_claim() {
    let mut network = seated(5);
    network.kill(3);
    let standby = network.add_standby(3);
    network.start(3);
    network.wait_until_voting(3);
    network.start(standby);
    network.run_until(network.height() + 5);
    network.impose(Rule::lose(standby, ALL).of_kinds([Kind::Batch]));
    network.kill(3);
    assert!(network.wait_until_voting(standby) < seconds(5));
    assert!(network.holds_seat(standby));
}

#[test]
fn claims_fill_every_vacant_seat_and_no_validator_stops_voting() {
    let mut network = founded(6, true);
    network.let_claims_through();
    let from = network.height();
    network.wait_for(|network| {
        assert!((0..4).all(|node| is(network, node, Standing::Voting)));
        (0..4).all(|node| network.holds_seat(node))
    });
    assert!(network.height() <= from + keyturn_mempool::REOFFER_BLOCKS + 3);
}

const ACTIVATION: Height = Height(40);

fn about_to_go_hybrid(seed: u64) -> Simulation {
    let mut network = seated(seed);
    network.register_keys(0..4, Scheme::ML_DSA_65);
    network.schedule(Suite::HYBRID, ACTIVATION);
    network
}

#[test]
fn a_key_that_is_put_back_ends_a_halt_although_the_record_is_younger_than_the_key() {
    let mut network = about_to_go_hybrid(7);
    network.run_until(ACTIVATION.back(20));
    network.wipe(1);
    network.start(1);
    network.run_until(ACTIVATION.back(1));
    network.withhold_keys(1, Scheme::ML_DSA_65);
    network.kill(3);
    network.run_for(seconds(10));
    assert_eq!(
        (network.height().next(), network.suite_at(ACTIVATION)),
        (ACTIVATION, Suite::HYBRID)
    );
    network.return_keys(1);
    network.run_until(ACTIVATION + 5);
}

#[test]
fn a_standby_votes_in_time_at_a_handover_just_after_its_signers_start() {
    for before in 3..10 {
        let mut network = about_to_go_hybrid(before);
        network.run_until(Height(10));
        network.kill(3);
        let standby = network.add_standby(3);
        network.start(3);
        network.wait_until_voting(3);
        network.start(standby);
        network.run_until(ACTIVATION.back(before));
        network.restart_signer(3, None);
        network.wait_for(|network| network.holds_seat(3));
        network.kill(3);
        assert!(network.wait_until_voting(standby) < seconds(3), "{before} blocks before");
    }
}

#[test]
fn one_resume_takes_a_wiped_validator_through_an_activation() {
    for before in 1..7 {
        let mut network = about_to_go_hybrid(before);
        network.run_until(ACTIVATION.back(before));
        network.kill(3);
        network.wipe(1);
        network.start(1);
        network.resume_once_held_back(1);
        network.run_until(ACTIVATION + 25);
        assert_eq!(network.suite_at(network.height()), Suite::HYBRID);
    }
}

/// The handover gives the seat back to the process that had accepted before the wipe.
#[test]
fn a_wiped_validator_votes_after_a_rotation_that_its_new_acceptance_has_missed() {
    let mut network = about_to_go_hybrid(1);
    network.run_until(ACTIVATION);
    network.register_keys(3, Scheme::ED25519);
    network.wait_for(|it| it.governance().candidate.is_some_and(|it| it.accepted.len() == 4));
    network.wipe(3);
    network.start(3);
    network.wait_for(|it| it.holds_seat(3));
    network.impose(Rule::lose(3, ALL));
    network.run_until(ACTIVATION + 19);
    network.heal();
    network.run_until(ACTIVATION + 25);
    network.wait_until_voting(3);
}

/// The same while the quorum needs that validator, as in seed 205507.
#[test]
#[should_panic(expected = "held back")]
fn known_limit_a_needed_validator_votes_after_a_rotation_that_its_new_acceptance_has_missed() {
    let mut network = about_to_go_hybrid(1);
    network.run_until(ACTIVATION);
    network.register_keys(3, Scheme::ED25519);
    network.wait_for(|it| it.governance().candidate.is_some_and(|it| it.accepted.len() == 4));
    network.wipe(3);
    network.start(3);
    network.wait_for(|it| it.holds_seat(3));
    let no_notices = network.impose(without_notices_of(3));
    network.run_until(ACTIVATION + 19);
    network.kill(2);
    network.lift(no_notices);
    network.run_for(seconds(20));
    assert!(network.status(3).standing != Standing::HeldBack, "it is held back");
}

#[test]
fn one_resume_outlasts_a_handover_that_replaces_all_keys() {
    let mut network = seated(1);
    network.run_until(ACTIVATION.back(20));
    network.register_keys(3, Scheme::ED25519);
    network.wait_for(|it| it.governance().candidate.is_some_and(|it| it.accepted.len() == 4));
    network.run_until(ACTIVATION.back(2));
    network.kill(2);
    network.wipe(3);
    let no_notices = network.impose(without_notices_of(3));
    network.start(3);
    network.resume_once_held_back(3);
    network.run_until(ACTIVATION.back(1));
    network.lift(no_notices);
    network.run_until(ACTIVATION + 5);
    assert_eq!(network.committee_at(ACTIVATION).first_height, ACTIVATION);
}

#[test]
fn a_left_machine_does_not_take_a_seat_that_is_still_vacant_long_after_the_raise() {
    start_a_left_machine_at_a_vacant_seat(|network| network.kill(2));
}

#[test]
fn a_left_machine_does_not_take_a_vacant_seat_after_its_peers_have_restarted() {
    start_a_left_machine_at_a_vacant_seat(|network| {
        network.cut_power(0..3);
        network.start(0..2);
    });
}

fn start_a_left_machine_at_a_vacant_seat(halt: fn(&mut Simulation)) {
    let mut network = founded(1, true);
    let moved = move_away(&mut network, 3);
    network.run_until(network.height() + 2);
    network.kill(moved);
    network.let_claims_through();
    network.run_until(ACTIVATION + 30);
    halt(&mut network);
    // It runs as before. The judge takes a disk that was never harmed to have all votes.
    network.corrupt(3, []);
    network.start(3);
    network.wait_for(|it| is(it, 3, Standing::Voting) || is(it, 3, Standing::HeldBack));
    assert!(is(&network, 3, Standing::HeldBack), "the left machine votes");
    network.run_while(seconds(10), |network| is(network, 3, Standing::HeldBack));
}

#[test]
fn left_machines_beside_a_restarted_laggard_commit_nothing_at_vacant_seats() {
    let mut network = founded(1, true);
    let moved = [2, 3].map(|node| move_away(&mut network, node));
    network.wait_for(|network| network.status(1).open_height == ACTIVATION);
    network.kill(1);
    network.let_claims_through();
    network.run_until(ACTIVATION + 10);
    network.kill([0, moved[0], moved[1]]);

    // They run as before. One that the last certificate lacks may sign, and the judge would end the run there.
    (2..4).for_each(|node| network.corrupt(node, []));
    network.start(1..4);
    network.run_while(seconds(20), |network| network.status(1).open_height <= ACTIVATION);
    assert!((2..4).any(|node| is(&network, node, Standing::HeldBack)));
}

/// The old machines and their peer find just what a power cut in that halt would have left.
#[test]
#[should_panic(expected = "P1: height 6 is both")]
fn known_limit_machines_that_were_left_in_a_halt_with_their_records_do_not_fork() {
    let mut network = seated(1);
    network.kill(1..4);
    let moved = [2, 3].map(|node| network.copy_home(node));
    network.start(moved);
    moved.into_iter().for_each(|node| network.resume_once_held_back(node));
    let halted = network.height().next();
    network.run_until(halted + 10);
    network.kill([0, moved[0], moved[1]]);

    (2..4).for_each(|node| network.corrupt(node, []));
    network.start(1..4);
    network.run_for(seconds(20));
}

#[test]
fn a_wiped_validator_gets_its_seat_though_one_peer_is_out_of_its_reach() {
    let mut network = seated(1);
    network.impose(Rule::new(3, 0, Effect::Sever).both_ways());
    network.wipe(3);
    network.start(3);
    network.run_until(network.height() + 25);
    assert!(network.holds_seat(3) && network.status(3).caught_up);
}

#[test]
#[should_panic(expected = "the wiped node stays out")]
fn known_limit_a_wiped_validator_whose_claims_are_kept_out_votes_by_itself() {
    let mut network = seated(4);
    network.impose(without_notices_of(3));
    network.wipe(3);
    network.start(3);
    network.run_until(network.height() + 60);
    assert!(is(&network, 3, Standing::Voting), "the wiped node stays out");
}

#[test]
#[should_panic(expected = "the switch has no way back")]
fn known_limit_keys_that_are_lost_with_the_last_block_before_a_switch_do_not_halt_the_chain() {
    let mut network = about_to_go_hybrid(1);
    network.run_until(ACTIVATION.back(1));
    network.withhold_keys(0..2, Scheme::ML_DSA_65);
    network.run_for(seconds(20));
    assert!(network.height() >= ACTIVATION, "the switch has no way back");
}

#[test]
fn a_validator_that_is_over_a_block_time_away_gets_its_keys_registered() {
    let mut network = seated(1);
    network.impose(Rule::new(3, ALL, Effect::Lag(Duration::from_millis(750))).both_ways());
    network.register_keys(3, Scheme::ED25519);
    network.run_until(Height(100));
    assert!(network.committee_at(Height(100)).number > 0, "its registration misses every block");
}
