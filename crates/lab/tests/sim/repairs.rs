//! What operators do to a validator's home: they empty it, copy it, and delete parts of it.

use std::time::Duration;

use keyturn_chain::Height;
use keyturn_crypto::Scheme;
use keyturn_lab::sim::{Effect, Kind, Rule, Setup, Simulation};
use keyturn_protocol::Standing;

use super::{running, setup};
use crate::{ALL, has_seats, running_with, seconds, vote_in};

#[test]
fn a_validator_that_every_quorum_needs_loses_its_mark_and_later_restarts_by_itself() {
    let mut network = running_with(3, Setup { weights: vec![2, 1, 1, 1], ..setup(4) });
    network.wipe(0);
    network.start(0);
    network.wait_for(|network| network.status(0).standing == Standing::HeldBack);
    network.overrule(0);
    network.run_until(network.height() + 20);
    assert!(!network.status(0).record_lost);

    network.kill(0);
    network.start(0);
    network.run_until(network.height() + 5);
}

#[test]
fn a_lone_validator_that_was_resumed_loses_its_mark_and_later_restarts_by_itself() {
    let mut network = running(3, 1);
    network.lose_record(0);
    network.start(0);
    network.resume_once_held_back(0);
    network.run_until(network.height() + 5);
    assert!(!network.status(0).record_lost);

    network.kill(0);
    network.start(0);
    network.run_until(network.height() + 5);
}

#[test]
fn a_node_that_kept_only_its_record_helps_to_decide_its_last_block_again() {
    let mut network = running(13, 4);
    let open = network.height().next();
    network.impose(Rule::lose(ALL, 0..3).of_kinds([Kind::Commit, Kind::Certificate, Kind::Sync]));
    network.wait_for(|network| !network.signed_by(3, open + 1).is_empty());
    network.run_for(Duration::from_millis(200));
    let (signed, record) = (network.signed_by(3, open), network.record_of(3));
    assert!(!signed.is_empty() && signed.iter().all(|statement| record.contains(statement)));

    network.lose_chain(3);
    network.kill(0);
    network.heal();
    network.start(3);
    network.resume_once_held_back(3);
    network.run_until(open + 2);
    assert_eq!(network.counts().equivocations, 0);
}

/// With seats, a clone that lacks no vote yet looks like a restart, and may take the seat. `seats` tells that story.
fn copy_of_3(network: &mut Simulation) -> usize {
    if has_seats(&setup(4)) { network.copy_home(3) } else { network.add_twin(3) }
}

#[test]
fn a_copy_of_a_running_validator_never_signs_and_the_first_goes_on() {
    for seed in 0..80 {
        let mut network = running(seed / 2, 4);
        network.run_for(Duration::from_millis(seed / 2 * 27));
        let copy = copy_of_3(&mut network);
        // Without a link between the two, it has only what its peers show.
        if seed % 2 == 1 {
            network.impose(Rule::lose(3, copy).both_ways());
        }
        network.skew_clock(copy, 1_000_000, 7);
        network.start(copy);
        network.run_while(seconds(15), |network| {
            network.status(3).standing == Standing::Voting
                && network.status(copy).standing != Standing::Voting
        });
        assert_eq!(network.status(copy).standing, Standing::Twin);
        assert_eq!(network.counts().equivocations, 0);
    }
}

/// Starts a copy of validator 3 that has no link to the first, and so only what its peers show.
fn assert_that_a_copy_stops(network: &mut Simulation, copy: usize) {
    network.impose(Rule::lose(3, copy).both_ways());
    network.start(copy);
    network.run_while(seconds(15), |network| {
        network.status(3).standing == Standing::Voting
            && network.status(copy).standing != Standing::Voting
    });
    assert_eq!(network.status(copy).standing, Standing::Twin);
}

#[test]
fn a_copy_of_a_validator_whose_votes_come_too_late_to_count_never_signs() {
    for seed in 0..40 {
        let mut network = running(seed, 4);
        network.impose(Rule::new(3, ALL, Effect::Lag(Duration::from_millis(700))));
        network.run_for(Duration::from_millis(3000 + seed * 27));
        let copy = copy_of_3(&mut network);
        assert_that_a_copy_stops(&mut network, copy);
    }
}

#[test]
fn a_copy_of_a_validator_that_has_only_just_begun_to_vote_never_signs() {
    for seed in 0..40 {
        let mut network = running(seed, 4);
        network.kill(3);
        let copy = copy_of_3(&mut network);
        network.run_for(Duration::from_millis(3000 + seed * 27));
        network.start(3);
        network.wait_until_voting(3);
        assert_that_a_copy_stops(&mut network, copy);
    }
}

#[test]
fn a_copy_that_starts_in_a_stall_hears_from_the_first_itself() {
    let mut network = running(6, 4);
    network.impose(Rule::lose(ALL, ALL).of_kinds([Kind::Commit]));
    let copy = copy_of_3(&mut network);
    network.start(copy);
    network.run_while(seconds(15), |network| network.status(copy).standing != Standing::Voting);
    assert_eq!(network.status(copy).standing, Standing::Twin);

    network.heal();
    network.run_until(network.height() + 5);
    assert_eq!(network.status(3).standing, Standing::Voting);
}

#[test]
fn a_wiped_validator_beside_one_restored_peer_is_not_caught_up() {
    let mut network = running(5, 4);
    network.back_up(1);
    network.register_keys(0..4, Scheme::ML_DSA_65);
    network.wait_for(|network| (2..4).all(|node| network.status(node).open_height > Height(30)));
    network.kill(0..4);

    // As after a rotation, it no longer holds its key of the heights that the backup has.
    network.wipe(0);
    network.withhold_keys(0, Scheme::ED25519);
    network.restore(1);
    network.start(0..2);
    network.run_while(seconds(30), |network| !network.status(0).caught_up);

    // The restored record is found out exactly if the last certificate has one of the votes that it lacks.
    network.start(2..4);
    let has_decided =
        |it: &Simulation| [Standing::HeldBack, Standing::Voting].contains(&it.status(1).standing);
    network.wait_for(has_decided);
    let last = network.status(1).open_height.back(1);
    let certificate =
        keyturn_storage::ChainReader::certificate(network.chain_of(1), last).unwrap().unwrap();
    let has_its_vote = certificate.vote_of(keyturn_chain::ValidatorId(1)).is_some();
    assert_eq!(network.status(1).standing == Standing::HeldBack, has_its_vote);
    if has_its_vote {
        network.resume_once_held_back(1);
    }
    network.wait_for(|network| network.status(0).caught_up);
    assert!(network.status(0).open_height > Height(30));
}

#[test]
fn a_process_that_wakes_beside_its_copy_stops_before_it_signs_where_the_copy_does() {
    for seed in 0..40 {
        let mut network = running(seed, 4);
        network.run_for(Duration::from_millis(seed * 27));
        let copy = copy_of_3(&mut network);
        network.impose(Rule::lose(3, copy).both_ways());
        network.pause(3);
        network.start(copy);
        network.wait_until_voting(copy);
        let copy_from = network.status(copy).open_height;
        network.run_until(copy_from + 2 + seed % 10);

        network.impose(Rule::lose(3, ALL).only(move |message| {
            let height = vote_in(message).map(|vote| vote.statement.height);
            assert!(height < Some(copy_from), "it votes at {height:?}");
            false
        }));
        network.resume(3);
        let mut of_the_copy = Vec::new();
        network.run_while(seconds(10), |network| {
            let fresh = network.record_of(copy).into_iter().filter(|it| !of_the_copy.contains(it));
            of_the_copy.extend(Vec::from_iter(fresh));
            // Once it has lost its seat, it records the copy's votes that a peer shows it.
            let is_adopted = |statement| {
                has_seats(&setup(4))
                    && network.status(3).standing == Standing::Twin
                    && of_the_copy.contains(statement)
            };
            let record = network.record_of(3);
            network.status(copy).standing == Standing::Voting
                && record.iter().all(|it| it.height < copy_from || is_adopted(it))
        });
        assert_eq!(network.status(3).standing, Standing::Twin);
    }
}

#[test]
fn nodes_that_were_left_behind_vote_without_a_stall_once_the_chain_needs_them() {
    let mut network = running(1, 7);
    network.pause(5..7);
    network.run_until(network.height() + 20);
    network.kill(0..2);
    network.resume(5..7);
    let tip = network.height().next();
    network.wait_for(|network| (5..7).all(|node| network.status(node).open_height >= tip));
    assert!(network.wait_until_voting(5..7) < Duration::from_millis(1500));
}
