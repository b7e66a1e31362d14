//! Batches on their way through columns, with lanes and relays that withhold, lie or die.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use keyturn_chain::{Height, Reference, Round};
use keyturn_lab::sim::{Effect, Group, Kind, Rule, Setup, Simulation, Tactic};
use keyturn_protocol::{Consensus, Item, Message, Tuning};

use crate::relays::{FAULTY, VALIDATORS, column, relaying};
use crate::{ALL, items_in, running_with, seconds, tap};

const HONEST: std::ops::Range<usize> = FAULTY.end..VALIDATORS;

fn tuned(seed: u64, tuning: Tuning) -> Simulation {
    let latency = Duration::from_millis(4);
    let setup = Setup { latency, tuning, outliers: false, ..Setup::new(VALIDATORS) };
    let mut network = running_with(seed, setup);
    network.run_until(network.height() + 3);
    network
}

fn is_relayed_batch(message: &Message) -> bool {
    matches!(items_in(message), [Item::Batch(_), ..])
}

fn pay_at_each(network: &mut Simulation, entries: impl Iterator<Item = usize>) -> Vec<Reference> {
    entries.map(|entry| network.pay_once_at(entry)).collect()
}

/// Waits for `payments`, and returns the most blocks after `open` that one of them took.
fn blocks_lost(network: &mut Simulation, open: Height, payments: &[Reference]) -> u64 {
    let lost = |&payment: &Reference| {
        network.wait_for(|network| network.outcome_of(payment).is_some());
        network.outcome_of(payment).unwrap().0.since(open)
    };
    payments.iter().map(lost).max().unwrap()
}

/// Pays at each of `entries` as each of `blocks` heights opens. Returns the most blocks that a
/// payment lost, and how many blocks took more than one round.
fn pay_for(network: &mut Simulation, entries: Group, blocks: u64) -> (u64, usize) {
    let pay = |_| {
        let (open, payments) = (network.height().next(), pay_at_each(network, entries));
        network.run_until(open);
        (open, payments)
    };
    let paid: Vec<_> = (0..blocks).map(pay).collect();
    let lost = paid.iter().map(|(open, payments)| blocks_lost(network, *open, payments)).max();
    let is_retried = |(open, _): &&(Height, _)| network.header_at(*open).round > Round(0);
    (lost.unwrap(), paid.iter().filter(is_retried).count())
}

#[test]
fn a_lane_writes_its_batch_to_its_own_column_and_nobody_pulls() {
    let mut network = relaying(1);
    let (sent, before) = (tap(&mut network), network.counts());
    assert_eq!(pay_for(&mut network, (0..VALIDATORS).into(), 4), (0, 0));

    let mut copies = BTreeMap::new();
    for message in sent.take() {
        if let Message::Consensus(Consensus::Batch(batch)) = message {
            *copies.entry(batch.hash()).or_insert(0) += 1;
        }
    }
    assert!(copies.len() >= 4 * VALIDATORS, "{} batches", copies.len());
    assert!(copies.values().all(|&peers| peers < column(0).count()), "{copies:?}");
    assert_eq!(network.counts(), before);
}

#[test]
fn a_lane_of_the_leaders_column_that_sends_to_the_leader_alone_costs_no_round() {
    let mut network = relaying(2);
    let leader = network.leader(Round(0));
    let lane = column(leader).find(|lane| *lane != leader).unwrap();
    network.impose(Rule::lose(lane, !Group::from(leader)).of_kinds([Kind::Batch]));
    assert_eq!(pay_for(&mut network, lane.into(), 1), (0, 0));
}

#[test]
fn relays_that_bring_a_batch_to_the_leader_alone_cost_no_round() {
    let mut network = relaying(3);
    let leader = network.leader(Round(0));
    let relays = Group::from_iter(column(leader + 1));
    network.impose(Rule::lose(relays, !Group::from(leader)).only(is_relayed_batch));
    assert_eq!(pay_for(&mut network, relays, 1), (0, 0));
}

/// The judge fails a run in which an honest leader names an invention, or an honest lane is accused.
fn payments_settle_beside(tactics: &[Tactic]) {
    let mut network = relaying(4);
    FAULTY.for_each(|liar| network.corrupt(liar, tactics));
    let (lost, retried) = pay_for(&mut network, HONEST.into(), 16);
    assert!(lost <= 2 && retried == 0, "{lost} blocks lost, {retried} with a second round");
    network.audit();
}

#[test]
fn relays_that_invent_and_alter_batches_get_none_named_and_no_lane_blamed() {
    payments_settle_beside(&[Tactic::InventBatches]);
}

#[test]
fn relays_that_drop_batches_keep_no_payment_out() {
    payments_settle_beside(&[Tactic::DropBatches]);
}

#[test]
fn relays_that_delay_batches_keep_no_payment_out() {
    payments_settle_beside(&[Tactic::DelayBatches]);
}

#[test]
fn lanes_that_vouch_falsely_harm_only_themselves() {
    let mut network = relaying(5);
    FAULTY.for_each(|liar| network.corrupt(liar, [Tactic::VouchFalsely]));
    network.set_load(100);
    assert_eq!(pay_for(&mut network, HONEST.into(), 12), (0, 0));
}

#[test]
fn relays_that_invent_batches_cannot_fake_a_backlog() {
    let mut network = relaying(4);
    FAULTY.for_each(|liar| network.corrupt(liar, [Tactic::InventBatches]));
    network.run_while(seconds(6), |network| {
        !Group::from(HONEST).any(|node| network.status(node).backlogged)
    });
}

#[test]
fn a_transfer_loses_at_most_one_block_when_relays_and_peers_that_took_it_die_unnoticed() {
    for (seed, pause_ms) in [(1, 20), (2, 200), (3, 400), (4, 470)] {
        let mut network = tuned(seed, Tuning { keeps: Some(400), ..Tuning::default() });
        let (open, passed) = (network.height().next(), Rc::new(RefCell::new(0)));
        let (dead, counted) = (Group::from(0..VALIDATORS * 3 / 10), passed.clone());
        network.impose(Rule::lose(HONEST, dead).only(move |message| {
            let is_pass = matches!(message, Message::Consensus(Consensus::Forward(_)));
            *counted.borrow_mut() += usize::from(is_pass);
            false
        }));
        let entries = || HONEST.chain([FAULTY.end; 60]).chain([VALIDATORS - 1; 60]);
        let before = pay_at_each(&mut network, entries());
        network.run_for(Duration::from_millis(pause_ms));
        network.cut_power(dead);
        network.run_until(open);
        let after = pay_at_each(&mut network, entries());

        let lost = [(open, before), (open + 1, after)];
        let lost = lost.map(|(open, payments)| blocks_lost(&mut network, open, &payments));
        assert!(passed.take() > 0, "nothing was passed to the dead");
        assert!(lost.iter().all(|lost| *lost <= 1), "{lost:?}, dead after {pause_ms} ms");
    }
}

#[test]
fn validators_with_no_near_peer_take_every_column_directly_and_pass_to_far_ones() {
    let reach = Some(Duration::ZERO);
    let mut network = tuned(6, Tuning { reach, keeps: Some(400), ..Tuning::default() });
    let (open, sent) = (network.height().next(), tap(&mut network));
    let payments = pay_at_each(&mut network, (0..VALIDATORS).chain([0; 60]));
    assert_eq!(blocks_lost(&mut network, open, &payments), 0);

    let sent = sent.take();
    assert!(sent.iter().all(|message| items_in(message).is_empty()));
    assert!(sent.iter().any(|it| matches!(it, Message::Consensus(Consensus::Forward(_)))));
}

#[test]
fn a_node_that_is_late_with_one_block_still_cuts_for_the_next_on_time() {
    for seed in 0..4 {
        let mut network = relaying(seed);
        let (open, leader) = (network.height().next(), network.leader(Round(0)));
        let late = (leader + 1) % VALIDATORS;
        network.run_for(Duration::from_millis(200));
        network.impose(Rule::new(ALL, late, Effect::Lag(seconds(1))));
        network.run_until(open);
        if network.leader(Round(0)) == late {
            continue;
        }
        let payment = network.pay_once_at(late);

        network.run_until(open + 1);
        assert_eq!(network.status(late).open_height, open);
        assert!(network.outcome_of(payment).is_some(), "seed {seed}");
    }
}

#[test]
fn every_lane_keeps_sending_through_a_halt_and_the_backlog_drains() {
    let (mut network, paused) = (relaying(8), 0..FAULTY.end + 1);
    let (live, height) = (paused.end..VALIDATORS, network.height());
    network.pause(paused.clone());
    let (sent, mut payments) = (tap(&mut network), Vec::new());
    for _ in 0..40 {
        payments.extend(pay_at_each(&mut network, live.clone()));
        network.run_for(Duration::from_millis(250));
    }
    assert_eq!(network.height(), height);
    let mut lanes = BTreeMap::<_, BTreeSet<_>>::new();
    for message in sent.take() {
        if let Message::Consensus(Consensus::Batch(batch)) = message
            && !batch.transfers.is_empty()
        {
            lanes.entry(batch.lane()).or_default().insert(batch.hash());
        }
    }
    // Peers keep 16 waiting batches of a lane.
    let counts = Vec::from_iter(lanes.values().map(BTreeSet::len));
    assert!(
        counts.len() == live.len() && counts.iter().all(|it| (8..=16).contains(it)),
        "{counts:?}"
    );

    network.resume(paused);
    let lost = blocks_lost(&mut network, height.next(), &payments);
    assert!(lost <= 2, "the backlog took {lost} blocks after the first");
    assert!(live.clone().all(|node| network.status(node).backlogged));
    network.run_until(network.height() + 12);
    assert!(!live.clone().any(|node| network.status(node).backlogged));
}
