//! Batches that miss their moment: the block that they were cut for, or the reply that they belong to.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use keyturn_chain::{Height, Round};
use keyturn_crypto::ProtocolVersion;
use keyturn_lab::sim::{Effect, Group, Kind, Rule, Seed, Setup, Simulation, Tactic};
use keyturn_protocol::{Consensus, Message, Tuning};

use crate::{ALL, is_commit, running_with};

/// Near validators that send only at the cut. The first is so light that it does not lead.
fn with_a_light_lane() -> Setup {
    Setup {
        weights: vec![1, 1000, 1000, 1000, 1000],
        tuning: Tuning { ticks: Some(1), ..Tuning::default() },
        latency: Duration::from_millis(2),
        outliers: false,
        ..Setup::new(5)
    }
}

#[test]
fn a_control_message_that_blocks_have_missed_is_sent_again_by_its_lane() {
    for unheard in 1..8 {
        let mut network = running_with(1, with_a_light_lane());
        let rule = network.impose(Rule::lose(0, ALL).of_kinds([Kind::Batch]));
        let heard_after = Duration::from_millis(500 * unheard + 100);
        network.after(heard_after, move |network| network.lift(rule));
        let blocks = network.blocks_until_ruling(0);
        assert!(blocks <= unheard + 2, "{blocks} blocks, of which {unheard} did not hear it");
    }
}

#[test]
fn a_batch_is_recorded_before_its_draft_and_its_block_outlasts_a_power_cut_of_all() {
    let tuning = Tuning { recorded_ahead: Some(1), ..Tuning::default() };
    let mut network = running_with(1, Setup { tuning, ..with_a_light_lane() });
    let (open, leader) = (network.height().next(), network.leader(Round(0)));
    network.impose(Rule::lose(ALL, ALL).of_kinds([Kind::Commit]));
    let payment = network.pay_at(0);
    let counts =
        |network: &Simulation| [0, 1, 2, 3, 4].map(|it| network.recorded_batches(it, open));
    network.wait_for(|network| !counts(network).contains(&0));
    network.run_for(Duration::from_millis(100));
    assert_eq!(network.signed_by(leader, open), []);

    network.wait_for(|network| (0..5).all(|it| network.signed_by(it, open).iter().any(is_commit)));
    assert_eq!(counts(&network), [1; 5]);
    network.cut_power(0..5);
    network.start(0..5);
    network.heal();
    network.run_until(open);
    assert_eq!(network.outcome_of(payment).map(|(height, _)| height), Some(open));
}

#[test]
fn a_lane_whose_cut_comes_after_every_block_still_sends() {
    let mut network = Simulation::found(Seed(1), with_a_light_lane());
    network.skew_clock(0, 700_000, 0);
    network.start(0..5);
    network.run_until(Height(10));
    let waits = Vec::from_iter((0..10).map(|_| network.blocks_until_ruling(0)));
    assert!(waits.iter().all(|blocks| *blocks <= 2), "{waits:?}");
}

#[test]
fn a_pulled_batch_that_overtakes_its_block_costs_the_leader_no_round() {
    let mut network = running_with(1, with_a_light_lane());
    let (open, leader) = (network.height().next(), network.leader(Round(0)));
    let is_block = |it: &Message| matches!(it, Message::Consensus(Consensus::Block(_)));
    network.impose(Rule::lose(0, !Group::from(leader)).of_kinds([Kind::Batch]));
    network.impose(Rule::new(ALL, ALL, Effect::Lag(Duration::from_millis(10))).only(is_block));
    let payment = network.pay_at(0);
    network.run_until(open);
    assert_eq!(network.header_at(open).round, Round(0));
    assert!(network.outcome_of(payment).is_some() && network.counts().pulled_batches > 0);
}

/// For four blocks, only the leader gets the batches of lane 0.
fn earn_distrust(network: &mut Simulation) {
    for _ in 0..4 {
        let others = !Group::from(network.leader(Round(0)));
        let rule = network.impose(Rule::lose(0, others).of_kinds([Kind::Batch]));
        network.pay_at(0);
        network.run_until(network.height().next());
        network.lift(rule);
    }
}

#[test]
fn a_distrusted_lane_gets_in_though_the_others_cut_too_late_for_the_leader() {
    let mut network = running_with(1, with_a_light_lane());
    earn_distrust(&mut network);
    let is_word = |it: &Message| matches!(it, Message::Consensus(Consensus::Holding { .. }));
    network.impose(Rule::new(ALL, ALL, Effect::Lag(Duration::from_millis(60))).only(is_word));
    let waits = Vec::from_iter((0..5).map(|_| network.blocks_until_ruling(0)));
    assert!(waits.iter().all(|blocks| *blocks <= 3), "{waits:?}");
}

#[test]
fn a_distrusted_lane_gets_in_though_every_block_is_late() {
    for (down, lag, spread) in [(0, 300, 0), (0, 300, 200), (2, 0, 700), (2, 300, 200)] {
        let (version, latency) = (ProtocolVersion::usual(), Duration::from_millis(4));
        let mut network =
            running_with(2, Setup { version, latency, window_blocks: 300, ..Setup::new(7) });
        network.kill(7 - down..7);
        network.run_until(network.height() + 10);
        earn_distrust(&mut network);
        let [lag, spread] = [lag, spread].map(Duration::from_millis);
        let votes = [Kind::Prepare, Kind::Commit];
        network.impose(Rule::new(ALL, ALL, Effect::Lag(lag)).of_kinds(votes));
        network.impose(Rule::new(ALL, ALL, Effect::Delay(spread)).of_kinds([Kind::Commit]));
        let mut payments = Vec::new();
        for _ in 0..24 {
            payments.push((network.height(), network.pay_once_at(0)));
            network.run_until(network.height().next());
        }
        network.run_until(network.height() + 12);
        let wait = |&(sent, payment)| Some(network.outcome_of(payment)?.0.since(sent));
        let waits = Vec::from_iter(payments.iter().map(wait));
        let is_in_time = |wait: &Option<u64>| wait.is_some_and(|blocks| blocks <= 12);
        assert!(waits.iter().all(is_in_time), "{down} down, {lag:?}, {spread:?}: {waits:?}");
    }
}

/// Leaders leave a batch out until its last try, and that height lasts for several ticks.
#[test]
fn a_batch_on_its_last_try_crosses_each_link_of_its_lane_once() {
    let weights = [vec![1], vec![1000; 9]].concat();
    let mut network = running_with(1, Setup { weights, outliers: false, ..Setup::new(10) });
    let copies = Rc::new(RefCell::new(BTreeMap::new()));
    let counted = copies.clone();
    network.impose(Rule::lose(0, ALL).only(move |message| {
        if let Message::Consensus(Consensus::Batch(batch)) = message
            && !batch.transfers.is_empty()
        {
            *counted.borrow_mut().entry(batch.hash()).or_insert(0) += 1;
        }
        false
    }));
    let payment = network.pay_once_at(0);
    network.corrupt(network.leader(Round(0)), [Tactic::Censor]);
    network.run_until(network.height().next());
    assert_eq!(network.outcome_of(payment), None);
    let halt = network.impose(Rule::lose(ALL, ALL).of_kinds([Kind::Commit]));
    for _ in 0..20 {
        network.run_for(Duration::from_millis(100));
        network.pay_once_at(0);
    }
    network.lift(halt);
    let copies = Vec::from_iter(copies.take().into_values());
    assert!(copies.len() > 4 && copies.iter().all(|count| *count == 9), "{copies:?}");
}
