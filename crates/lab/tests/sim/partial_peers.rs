//! Peers that run twice, do not vote, do not answer or cannot reach each other.

use std::time::Duration;

use keyturn_chain::Height;
use keyturn_crypto::Suite;
use keyturn_lab::sim::{Effect, Kind, Rule, Schemes, Setup, Simulation};
use keyturn_protocol::{Consensus, Message, Standing};
use keyturn_storage::ChainReader;

use crate::{ALL, running_with, seconds};

fn seated(seed: u64, validators: usize) -> Simulation {
    let setup = Setup { outliers: false, ..Setup::new(validators) };
    let mut network = running_with(seed, setup);
    network.wait_for(|network| (0..validators).all(|node| network.holds_seat(node)));
    network
}

/// Validator 3 moves to a machine whose messages take 30 ms longer than its old one's.
fn with_a_move(seed: u64) -> (Simulation, usize) {
    let mut network = seated(seed, 4);
    network.kill(3);
    let moved = network.copy_home(3);
    network.impose(Rule::new(moved, ALL, Effect::Lag(Duration::from_millis(30))));
    network.start(moved);
    network.wait_until_voting(moved);
    (network, moved)
}

#[test]
fn a_halt_ends_though_a_left_machine_asks_each_question_just_before_the_present_one() {
    for seed in 0..20 {
        let (mut network, moved) = with_a_move(seed);
        network.run_until(network.height() + 3);
        network.kill([0, moved]);
        network.run_for(seconds(5));
        let halted = network.height();
        network.start([3, moved]);
        let took = network.wait_for(|network| network.height() > halted);
        assert!(took < seconds(15), "seed {seed}: {took:?}");
    }
}

#[test]
fn a_wiped_validator_returns_though_anothers_left_machine_answers_first() {
    for seed in 0..20 {
        let (mut network, _) = with_a_move(seed);
        network.start(3);
        network.wait_for(|network| network.status(3).standing == Standing::Twin);
        network.kill(0);
        network.wipe(0);
        network.start(0);
        let took = network.wait_until_voting(0);
        assert!(took < seconds(10), "seed {seed}: {took:?}");
    }
}

#[test]
fn blocks_keep_their_pace_in_a_bare_quorum_with_one_failed_link() {
    let mut network = seated(1, 4);
    network.kill(3);
    network.impose(Rule::new(1, 2, Effect::Sever).both_ways());
    network.run_for(seconds(120));
    let before = network.height();
    network.run_for(seconds(60));
    // A round that either end of the link leads is lost, so a block takes about a second.
    assert!(network.height() >= before + 45, "{before} to {}", network.height());
}

/// The seeded runs allow 30 s for the last four blocks. Here any four have half of that.
#[test]
fn blocks_keep_their_pace_beside_a_failed_link_far_apart() {
    for seed in 0..12 {
        let weights = if seed % 2 == 0 { vec![1; 4] } else { vec![7, 1, 6, 5] };
        let latency = Duration::from_millis(120);
        let mut network = running_with(seed, Setup { weights, latency, ..Setup::new(4) });
        network.kill(2);
        network.impose(Rule::new(0, 3, Effect::Sever).both_ways());
        for _ in 0..15 {
            let due = network.height() + 4;
            let took = network.wait_for(|network| network.height() >= due);
            assert!(took < seconds(15), "seed {seed}: four blocks took {took:?}");
        }
    }
}

#[test]
#[should_panic(expected = "rounds have timed out")]
fn known_limit_one_failed_link_in_a_bare_quorum_costs_no_timeout() {
    let mut network = seated(1, 4);
    network.kill(3);
    network.impose(Rule::new(1, 2, Effect::Sever).both_ways());
    network.run_for(seconds(20));
    let before = network.counts().timeouts;
    network.run_for(seconds(60));
    assert_eq!(network.counts().timeouts, before, "rounds have timed out");
}

fn add_standby(network: &mut Simulation) -> usize {
    network.stop(0);
    network.wait_for(|network| !network.is_up(0));
    let standby = network.add_standby(0);
    network.start(0);
    network.wait_until_voting(0);
    standby
}

#[test]
fn a_standby_catches_up_though_one_of_its_two_peers_does_not_vote() {
    let (mut network, moved) = with_a_move(1);
    let standby = add_standby(&mut network);
    network.start(3);
    network.impose(Rule::new(standby, [0, 1, moved], Effect::Sever).both_ways());
    network.start(standby);
    assert!(network.wait_for(|network| network.status(standby).caught_up) < seconds(10));
}

#[test]
fn a_standby_catches_up_though_one_of_a_bare_quorum_of_peers_never_answers() {
    let mut network = seated(1, 4);
    let standby = add_standby(&mut network);
    network.impose(Rule::new(standby, 0, Effect::Sever).both_ways());
    network.impose(Rule::lose(3, standby).of_kinds([Kind::Recovery]));
    network.start(standby);
    assert!(network.wait_for(|network| network.status(standby).caught_up) < seconds(10));
}

/// The story of seed 502. A guest tells validators its height only when a link opens.
#[test]
fn old_bodies_come_from_a_guest_whose_first_word_was_lost() {
    let mut network = seated(1, 4);
    let standby = add_standby(&mut network);
    network.impose(
        Rule::lose(standby, ALL)
            .only(|message| matches!(message, Message::Consensus(Consensus::Presence { .. }))),
    );
    network.start(standby);
    network.wait_for(|network| network.chain_of(standby).stock().signed.contains(&2));
    (0..4).for_each(|node| network.chain_of(node).remove_bodies(Height(2)..Height(3)));
    let took = network.wait_for(|network| network.chain_of(3).stock().signed.contains(&2));
    assert!(took < seconds(30), "{took:?}");
}

/// In seed 218407 liars keep up such a backlog, and five nodes never have all signatures at one time.
#[test]
#[should_panic(expected = "the signatures took")]
fn known_limit_a_validator_in_a_lasting_backlog_soon_gets_the_signatures_that_it_left_out() {
    let mut network = running_with(1, Setup { schemes: Schemes::FullSize, ..Setup::new(4) });
    let rekey = network.rekey_to(Suite::LATTICE, 0, 0);
    network.wait_for(|network| network.outcome_of(rekey).is_some());
    network.run_until(network.height() + 3);
    network.impose(Rule::new(ALL, ALL, Effect::Lag(Duration::from_millis(700))));
    // Node 3 gets no batch of lane 0, so it takes the blocks that have one by sync.
    let cut = network.impose(Rule::lose(ALL, 3).only(|message| {
        matches!(message, Message::Consensus(Consensus::Batch(batch)) if batch.lane().0 == 0)
    }));
    network.set_load(100);
    network.wait_for(|network| network.status(3).backlogged);
    let gaps = |it: &Simulation| {
        let stock = it.chain_of(3).stock();
        stock.bodies.iter().flat_map(|run| stock.signed.gaps(run)).next()
    };
    for _ in 0..60 {
        if gaps(&network).is_none() {
            network.pay_from(0, 0);
            network.run_for(seconds(1));
        }
    }
    let first = gaps(&network).expect("it leaves out no signatures").start;
    network.lift(cut);
    let took = network.wait_for(|it| it.chain_of(3).stock().signed.contains(&first));
    assert!(took < seconds(30), "the signatures took {took:?}");
}
