//! What waits for which disk.

use std::time::Duration;

use keyturn_chain::{Ballot, Height, Round};
use keyturn_lab::sim::{Effect, Kind, Rule, Setup, Simulation, Thread};
use keyturn_protocol::{Consensus, Message, Tuning};
use keyturn_storage::ChainReader;

use crate::{ALL, is_commit, running_with, tap};

/// Near validators, which write each batch as it arrives.
fn writing_ahead() -> Setup {
    Setup {
        tuning: Tuning { recorded_ahead: Some(1), ticks: Some(1), ..Tuning::default() },
        latency: Duration::from_millis(2),
        outliers: false,
        ..Setup::new(4)
    }
}

/// The first two are so light that they never lead.
fn with_two_light_ones() -> Simulation {
    running_with(
        1,
        Setup { weights: vec![1, 1, 1000, 1000, 1000], operators: 5, ..writing_ahead() },
    )
}

fn has_prepared(network: &Simulation, machine: usize, height: Height) -> bool {
    network.signed_by(machine, height).iter().any(|it| matches!(it.ballot, Ballot::Prepare(_)))
}

#[test]
fn a_prepare_vote_waits_for_its_batches_and_a_commit_vote_does_not() {
    let mut network = running_with(1, writing_ahead());
    let (open, leader) = (network.height().next(), network.leader(Round(0)));
    let slow = (leader + 1) % 4;
    network.hold(slow, Thread::Batches);
    let payment = network.pay_at(leader);
    network.run_until(open);
    network.run_for(Duration::from_millis(100));
    assert_eq!(network.outcome_of(payment).map(|(height, _)| height), Some(open));
    assert!(!has_prepared(&network, slow, open));
    assert!(network.signed_by(slow, open).iter().any(is_commit));
}

#[test]
fn a_leader_proposes_no_block_whose_batches_are_not_on_its_disk() {
    let mut network = running_with(1, writing_ahead());
    let (open, leader) = (network.height().next(), network.leader(Round(0)));
    network.hold(leader, Thread::Batches);
    network.pay_at(leader);
    network.run_until(open);
    let signed = network.signed_by(leader, open);
    assert!(!signed.iter().any(|it| matches!(it.ballot, Ballot::Propose { .. })), "{signed:?}");
}

#[test]
fn a_batch_that_misses_its_block_is_written_once_and_outlasts_a_power_cut_of_all() {
    let mut network = with_two_light_ones();
    let (first, late) = (network.height().next(), Effect::Lag(Duration::from_millis(300)));
    network.impose(Rule::new(0, 2..5, late).of_kinds([Kind::Batch]));
    let payment = network.pay_at(0);
    network.run_until(first);
    let written = network.batch_bytes_written(1, 0);
    assert!(written > 0 && network.outcome_of(payment).is_none());
    network.wait_until_voting(0..5);

    network.impose(Rule::lose(ALL, ALL).of_kinds([Kind::Commit]));
    let open = first.next();
    network.wait_for(|network| (0..5).all(|it| network.signed_by(it, open).iter().any(is_commit)));
    assert_eq!(network.batch_bytes_written(1, 0), written);
    network.cut_power(0..5);
    network.start(0..5);
    network.heal();
    network.run_until(open);
    assert_eq!(network.outcome_of(payment).map(|(height, _)| height), Some(open));
}

#[test]
fn a_lane_whose_batches_no_block_takes_is_soon_written_ahead_no_longer() {
    let mut network = with_two_light_ones();
    network.impose(Rule::lose(0, 2..5).of_kinds([Kind::Batch]));
    network.impose(
        Rule::lose(0, ALL).only(|it| matches!(it, Message::Consensus(Consensus::Forward(_)))),
    );
    let mut written = Vec::new();
    for _ in 0..2 {
        for _ in 0..10 {
            let payment = network.pay_at(0);
            network.run_until(network.height().next());
            assert!(network.outcome_of(payment).is_none());
        }
        written.push(network.batch_bytes_written(1, 0));
    }
    assert!(written[0] > 0 && written[1] == written[0], "{written:?}");
}

#[test]
fn a_leader_drafts_while_the_last_block_is_being_stored_and_signs_only_afterwards() {
    let mut network = running_with(1, writing_ahead());
    let (stored, sent) = (network.height(), tap(&mut network));
    let (unstored, open) = (stored.next(), stored + 2);
    network.hold(0..4, Thread::Store);
    let payment = network.pay_at(0);
    let is_draft =
        |it: &Message| matches!(it, Message::Consensus(Consensus::Draft(it)) if it.height == open);
    network.wait_for(|_| sent.borrow().iter().any(is_draft));
    network.run_for(Duration::from_millis(100));
    for machine in 0..4 {
        assert_eq!(network.signed_by(machine, open), []);
        assert_eq!(network.status(machine).open_height, unstored);
    }
    assert_eq!((network.height(), network.outcome_of(payment)), (stored, None));

    network.let_threads_go();
    network.run_until(open);
    assert_eq!(network.header_at(open).round, Round(0));
    assert_eq!(network.outcome_of(payment).map(|(height, _)| height), Some(unstored));
}

#[test]
fn a_power_cut_of_all_between_opening_and_storing_needs_no_operator() {
    for seed in 0..8 {
        let mut network = running_with(seed, writing_ahead());
        let unstored = network.height().next();
        network.hold(0..4, Thread::Store);
        let payment = network.pay_at(0);
        // They give up on the next height's first round meanwhile.
        network.run_for(Duration::from_secs(4));
        network.cut_power(0..4);
        network.let_threads_go();
        network.start(0..4);
        network.run_until(unstored + 3);
        assert_eq!(network.outcome_of(payment).map(|(height, _)| height), Some(unstored));
        network.audit();
    }
}

/// The first machine decides alone. A peer that took the block from it now would get no signatures,
/// or no certificate, and a power cut would leave that copy as the only one in any chain.
#[test]
fn a_peer_that_catches_up_is_given_no_block_before_it_is_stored() {
    for seed in 0..8 {
        let setup = Setup { weights: vec![1000, 1], operators: 2, ..writing_ahead() };
        let mut network = running_with(seed, setup);
        network.kill(1);
        network.run_until(network.height() + 3);
        let stored = network.height();
        network.hold(0, Thread::Store);
        network.wait_for(|network| network.chain_of(0).extent().headers > stored);
        network.start(1);
        network.wait_for(|network| network.chain_of(1).extent().bodies_end > stored);
        network.run_for(Duration::from_millis(300));
        assert!(!network.chain_of(0).is_synced(stored.next()));
        assert_eq!(network.chain_of(1).extent().headers, stored);

        network.cut_power(0..2);
        network.let_threads_go();
        network.start(0..2);
        network.wait_for(|network| network.chain_of(1).extent().bodies_end > stored + 3);
        network.audit();
    }
}
