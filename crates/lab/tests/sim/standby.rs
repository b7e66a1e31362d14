//! A validator with a signer, an active node and a standby. The judge sees every vote that the
//! signer signs, and excuses none that conflicts.

use std::time::Duration;

use keyturn_chain::{Height, Round};
use keyturn_crypto::Scheme;
use keyturn_lab::sim::{Effect, Kind, Rule, Seed, Simulation, Tactic};
use keyturn_protocol::Standing;

use super::setup;
use crate::{ALL, is_commit, is_waiting, seconds};

/// Four validators, of which the last runs on machines 3 and 4. The first of those is active.
pub fn with_standby(seed: u64) -> Simulation {
    let mut network = Simulation::found(Seed(seed), setup(4));
    network.add_standby(3);
    network.start(0..5);
    network.run_until(Height(5));
    network.wait_until_voting(0..4);
    network
}

pub fn is_voting(network: &Simulation, node: usize) -> bool {
    network.is_up(node) && network.status(node).standing == Standing::Voting
}

/// Fails the active node in each way in turn, at moments all over a height.
fn take_turns(network: &mut Simulation) {
    network.set_load(30);
    let (mut active, mut standby) = (3, 4);
    for turn in 0..40 {
        network.run_for(Duration::from_millis(turn * 37 % 500));
        let failed_at = network.now();
        match turn % 5 {
            0 => network.kill(active),
            1 => network.cut_power(active),
            2 => network.pause(active),
            kind => network.cut_from_signer(active, kind == 3),
        }
        network.wait_for(|network| is_voting(network, standby));
        let adopted = network.record_of(standby);
        network.wait_for(|network| network.record_of(standby).first() != adopted.first());
        let took = network.now() - failed_at;
        assert!(took < seconds(5), "turn {turn} took {took:?}");

        network.reconnect_to_signer(active);
        network.resume(active);
        network.start(active);
        network.run_for(seconds(1));
        network.run_while(seconds(5), |network| {
            is_voting(network, standby) && !is_voting(network, active)
        });
        (active, standby) = (standby, active);
    }
    assert_eq!(network.counts().equivocations, 0);
    network.audit();
}

#[test]
fn a_standby_votes_within_five_seconds_while_the_chain_moves() {
    take_turns(&mut with_standby(1));
}

#[test]
fn a_standby_votes_within_five_seconds_where_every_quorum_needs_it() {
    let mut network = with_standby(2);
    network.kill(0);
    take_turns(&mut network);
}

#[test]
fn a_fault_that_waits_for_the_active_nodes_next_vote_is_over_once_a_stall_has_displaced_it() {
    let mut network = with_standby(1);
    network.kill([0, 1]);
    network.run_for(seconds(5));
    network.cut_from_signer(3, true);
    network.run_while(seconds(2), |network| network.is_yet_to_lose_reply(3));
    network.wait_for(|network| !matches!(network.status(4).standing, Standing::MissingKey(_)));
    network.run_for(seconds(1));
    assert!(!network.is_yet_to_lose_reply(3));
}

#[test]
fn a_vote_whose_signature_was_lost_on_its_way_from_the_signer_is_asked_for_again() {
    let mut network = with_standby(3);
    network.kill([0, 4]);
    network.wait_for(|network| {
        network.leader(Round(0)) != 0 && network.signed_by(3, network.height().next()).is_empty()
    });
    let open = network.height().next();

    // The signer signs its skip of a round, in which it later gets a prepare certificate.
    network.impose(Rule::lose(ALL, ALL).of_kinds([Kind::Prepare, Kind::Certificate]));
    network.wait_for(|network| {
        network
            .record_of(3)
            .iter()
            .any(|it| it.height == open && Kind::of_ballot(*it) == Kind::Prepare)
    });
    network.cut_from_signer(3, true);
    network.wait_for(|network| !is_voting(network, 3));
    assert_eq!(network.status(3).round, Round(0));
    network.heal();
    network.wait_for(|network| network.status(3).round > Round(0));
    network.reconnect_to_signer(3);
    network.run_until(open + 2);
}

#[test]
fn a_node_that_reaches_its_signer_but_no_peer_gives_way_to_its_standby() {
    let mut network = with_standby(4);
    network.kill(0);
    network.impose(Rule::partition(3));
    network.run_for(seconds(20));
    assert!(is_voting(&network, 4));
    network.run_until(network.height() + 5);
    network.run_while(seconds(60), |network| is_voting(network, 4));
}

#[test]
fn a_stranded_standby_gives_the_signer_back_to_a_node_that_has_restarted() {
    let mut network = with_standby(5);
    network.kill(0);
    network.impose(Rule::partition(4));
    network.stop(3);
    network.run_for(keyturn_signer::LEASE + seconds(1));
    network.start(3);
    network.run_for(seconds(20));
    assert!(is_voting(&network, 3));
    network.run_until(network.height() + 5);
}

#[test]
fn a_power_cut_of_all_and_a_long_halt_need_no_operator_whichever_node_is_served() {
    for halt in [0, 9, 12, 31, 70, 200] {
        let mut network = with_standby(6);
        network.set_load(30);
        network.run_for(Duration::from_millis(halt * 37 % 500));
        network.cut_power(0..5);
        network.start(2..5);
        network.run_for(seconds(halt));
        network.start(1);
        network.run_until(network.height() + 5);
        assert_eq!(network.counts().equivocations, 0);
    }
}

/// Its signer could have been restored since, so the standby signs where no earlier process can have.
#[test]
fn a_standby_whose_signer_has_signed_at_only_two_heights_waits_for_new_ones() {
    let has_waited = |seed: &u64| {
        let mut network = Simulation::found(Seed(*seed), setup(4));
        network.add_standby(3);
        network.start(0..5);
        network.wait_for(|network| !network.signed_by(3, Height(2)).is_empty());
        network.kill(3);
        let is_waiting = |it: &Simulation| matches!(it.status(4).standing, Standing::Waiting(_));
        // One in four is still catching up when its height comes.
        network.wait_for(|network| is_waiting(network) || is_voting(network, 4));
        let has_waited = is_waiting(&network);
        network.run_until(network.height() + 4);
        assert!(is_voting(&network, 4), "seed {seed}");
        assert!((3..=5).all(|at| network.signed_by(3, Height(at)).is_empty()), "seed {seed}");
        has_waited
    };
    assert!((0..8).filter(has_waited).count() > 0);
}

#[test]
fn a_standby_takes_over_within_five_seconds_however_little_its_signer_has_signed() {
    for seed in 0..48 {
        let (heights, is_needed) = (seed % 3, seed % 4 != 0);
        let mut network = Simulation::found(Seed(seed), setup(4));
        network.add_standby(3);
        network.start(0..5);
        network.wait_for(|network| is_voting(network, 3));
        // A block may commit before it has voted, and then the next height serves.
        let has_signed = |it: &Simulation| it.record_of(3).iter().any(|it| it.height.0 >= heights);
        network.wait_for(|it| heights == 0 || has_signed(it));
        network.run_for(Duration::from_millis(seed * 37 % 300));
        if is_needed {
            network.kill(0);
        }
        network.cut_power(3);
        let mut took = network.wait_for(|network| is_voting(network, 4));
        let adopted = network.record_of(4);
        took += network.wait_for(|network| network.record_of(4).first() != adopted.first());
        assert!(took < seconds(5), "seed {seed} took {took:?}");
    }
}

#[test]
fn a_node_that_misses_the_answer_which_tells_of_its_standbys_turn_still_takes_those_votes() {
    let mut network = with_standby(8);
    network.pause(3);
    network.wait_for(|network| is_voting(network, 4));
    network.run_until(network.height() + 3);
    network.kill([0, 4]);
    network.lose_takeover_reply(3);
    network.resume(3);
    network.run_until(network.height() + 5);
}

#[test]
fn a_node_that_ran_on_counts_its_record_as_lost_once_its_signer_is_restored_from_a_copy() {
    let mut network = with_standby(9);
    let backup = network.back_up_signer(3);
    network.impose(Rule::partition([0, 3]));
    network.cut_from_signer(3, false);
    network.run_until(network.height() + 3);

    network.kill([1, 2, 4]);
    network.restart_signer(3, Some(backup));
    network.reconnect_to_signer(3);
    network.run_for(seconds(1));
    assert!(network.status(3).record_lost && !is_voting(&network, 3));
}

#[test]
fn a_standby_waits_for_no_new_heights_that_the_first_node_has_waited_for_already() {
    let mut network = with_standby(10);
    network.restart_signer(3, None);
    network.wait_for(|network| is_waiting(network, 3));
    network.wait_for(|network| is_voting(network, 3));
    // The time of one renewal.
    network.run_for(Duration::from_millis(200));
    network.kill(3);
    network.wait_for(|network| {
        assert!(!is_waiting(network, 4));
        is_voting(network, 4)
    });
    network.run_until(network.height() + 5);
}

#[test]
fn a_standby_goes_on_with_the_wait_that_the_first_node_has_begun() {
    let mut network = with_standby(15);
    network.restart_signer(3, None);
    network.wait_for(|network| is_waiting(network, 3));
    // The time of one renewal.
    network.run_while(Duration::from_millis(200), |network| !is_voting(network, 3));
    network.cut_power(3);
    network.wait_for(|network| {
        assert!(!matches!(network.status(4).standing, Standing::Waiting(_)));
        is_voting(network, 4)
    });
    network.run_until(network.height() + 5);
}

/// So it seems to one that has missed a rotation, once the old key is retired.
#[test]
fn a_stranded_standby_that_finds_its_key_missing_gives_the_signer_back() {
    let mut network = with_standby(11);
    network.kill(0);
    network.impose(Rule::partition(4));
    network.withhold_keys(4, Scheme::ED25519);
    network.stop(3);
    network.run_for(keyturn_signer::LEASE + seconds(1));
    network.start(3);
    network.run_for(seconds(20));
    // The two share their keys here, so these must be back to show which node is served.
    network.return_keys(4);
    network.run_for(seconds(1));
    assert!(is_voting(&network, 3));
    network.run_until(network.height() + 5);
}

#[test]
#[should_panic(expected = "the standby has waited for two slow blocks")]
fn known_limit_a_standby_takes_over_within_five_seconds_just_after_its_signers_start() {
    let takeover = |signer_restarts: bool| {
        let mut network = with_standby(12);
        network.impose(Rule::new(ALL, ALL, Effect::Lag(Duration::from_millis(400))));
        network.run_until(network.height() + 5);
        if signer_restarts {
            network.restart_signer(3, None);
        }
        network.cut_power(3);
        network.wait_for(|network| is_voting(network, 4))
    };
    assert!(takeover(false) < seconds(5));
    assert!(takeover(true) < seconds(5), "the standby has waited for two slow blocks");
}

/// Validator 0 has got 1 and 2 to prepare different blocks, and 3 alone to sign commit, if the seed
/// splits them so.
fn with_a_split_round(seed: u64) -> Option<Simulation> {
    let mut network = with_standby(seed);
    network.wait_for(|network| network.leader(Round(0)) != 0);
    network.wait_for(|network| network.leader(Round(0)) == 0);
    network.corrupt(0, [Tactic::Equivocate]);
    network.impose(Rule::lose(0, [1, 2, 4]).of_kinds([Kind::Prepare]));
    network.impose(Rule::lose(0, ALL).of_kinds([Kind::Commit, Kind::Skip, Kind::Certificate]));
    let open = network.height().next();
    network.wait_for(|network| network.signed_by(3, open).iter().any(is_commit));
    let [one, two] = [1, 2].map(|node| network.signed_by(node, open));
    let prepares = one.iter().chain(&two).all(|it| Kind::of_ballot(*it) == Kind::Prepare);
    (prepares && one.len() == 1 && two.len() == 1 && one != two).then_some(network)
}

#[test]
fn a_takeover_after_a_commit_in_a_round_with_two_proposals_halts_nothing() {
    let goes_on = |takes_over: bool| {
        let mut network = (0..100).find_map(with_a_split_round).expect("some seed splits a round");
        network.kill([0, 3]);
        if !takes_over {
            network.kill(4);
            network.start(3);
        }
        let open = network.height().next();
        network.run_for(seconds(20));
        network.height() >= open
    };
    assert!(goes_on(false));
    assert!(goes_on(true), "the round of two proposals never ends");
}

#[test]
fn a_node_that_its_operator_has_resumed_keeps_the_signer_until_the_halt_is_over() {
    let mut network = with_standby(13);
    network.kill([0, 1]);
    network.run_for(seconds(1));
    let backup = network.back_up_signer(3);
    network.restart_signer(3, Some(backup));
    network.start(1);
    network.resume_once_held_back(3);
    network.pause(1);
    network.run_for(seconds(1));
    network.run_while(seconds(60), |network| is_voting(network, 3));
    network.resume(1);
    network.run_until(network.height() + 5);
}
