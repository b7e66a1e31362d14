//! How transfers get into blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keyturn_chain::{Height, Round};
use keyturn_crypto::{ProtocolVersion, Scheme};
use keyturn_lab::sim::{Effect, Group, Kind, Rule, Seed, Setup, Simulation, Tactic};
use keyturn_protocol::{Consensus, Message};

use crate::{ALL, passing, running, running_with, seconds, steady, tap};

#[test]
fn a_lane_sends_its_batch_to_everyone_so_that_nobody_pulls_from_the_leader() {
    for seed in 0..20 {
        // A node is right to pull a batch that an outlier has held up, so this network has none.
        let mut network = Simulation::with(Seed(seed), Setup { outliers: false, ..Setup::new(7) });
        network.run_until(Height(5));
        network.wait_until_voting(0..7);
        let (sent, before) = (tap(&mut network), network.counts());
        for entry in 0..7 {
            let payment = network.pay_at(entry);
            network.wait_for(|network| network.outcome_of(payment).is_some());
        }

        let mut copies = BTreeMap::new();
        for message in sent.borrow().iter() {
            if let Message::Consensus(Consensus::Batch(batch)) = message {
                *copies.entry(batch.hash()).or_insert(0) += 1;
            }
        }
        assert!(
            copies.len() >= 7 && copies.values().all(|&peers| peers == 6),
            "seed {seed}: {copies:?}"
        );
        assert_eq!(
            network.counts(),
            before,
            "seed {seed}: a batch was pulled, or a round timed out"
        );
    }
}

#[test]
fn a_lane_that_sends_to_the_leader_alone_costs_no_round() {
    let mut network = running(2, 7);
    let (open, leader) = (network.height().next(), network.leader(Round(0)));
    let lane = (leader + 1) % 7;
    network.impose(Rule::lose(lane, !Group::from(leader)).of_kinds([Kind::Batch]));
    let payment = network.pay_at(lane);

    network.run_until(open);
    assert_eq!(network.outcome_of(payment).map(|(height, _)| height), Some(open));
    assert_eq!(network.header_at(open).round, Round(0));
    assert!(network.counts().pulled_batches > 0);
}

#[test]
fn lanes_that_withhold_and_forge_harm_only_themselves() {
    let mut network = running(3, 7);
    for liar in 0..2 {
        network.corrupt(liar, [Tactic::WithholdBatches, Tactic::ForgeTransfers]);
    }
    network.set_load(100);

    for turn in 0..30 {
        let payment = network.pay_at(2 + turn % 5);
        assert!(network.wait_for(|network| network.outcome_of(payment).is_some()) < seconds(3));
    }
    network.audit();
}

/// How many honest payments miss the next block, of 30 for each seed.
fn late_among_lying_lanes(setup: Setup, seeds: std::ops::Range<u64>) -> usize {
    let mut late = 0;
    for seed in seeds {
        let mut network = running_with(seed, setup.clone());
        for liar in 0..2 {
            network.corrupt(liar, [Tactic::WithholdBatches, Tactic::ForgeTransfers]);
        }
        network.set_load(100);
        for turn in 0..30 {
            let (open, payment) = (network.height().next(), network.pay_at(2 + turn % 5));
            network.run_until(open);
            late += usize::from(network.outcome_of(payment).is_none());
        }
    }
    late
}

#[test]
fn lying_lanes_seldom_keep_an_honest_payment_out_of_the_next_block() {
    let late = late_among_lying_lanes(Setup::new(7), 0..60);
    // The network's outliers alone make nearly one in a hundred late. Leaders that distrust no lane
    // make it 52.
    assert!(late <= 36, "{late} of 1,800 payments missed their block");
}

#[test]
fn lying_lanes_delay_as_few_payments_with_other_seeds() {
    let late = late_among_lying_lanes(Setup::new(7), 60..300);
    assert!(late <= 4 * 36, "{late} of 7,200 payments missed their block");
}

#[test]
fn a_node_that_a_pull_holds_up_still_gets_its_payments_into_the_next_block() {
    let mut network = steady(6, 7);
    let (open, leader) = (network.height().next(), network.leader(Round(0)));
    let (lane, entry) = ((leader + 1) % 7, (leader + 2) % 7);
    network.impose(Rule::lose(ALL, entry).of_kinds([Kind::Batch, Kind::Sync]));
    network.pay_at(lane);
    network.run_until(open);
    let payment = network.pay_at(entry);

    network.run_until(open + 1);
    assert_eq!(network.status(entry).open_height, open);
    assert_eq!(network.outcome_of(payment).map(|(height, _)| height), Some(open + 1));
}

#[test]
fn validators_that_skip_and_do_not_say_what_they_hold_cannot_empty_a_block() {
    let mut network = steady(6, 7);
    let (open, next_leader) = (network.height().next(), network.leader(Round(1)));
    let others: Vec<_> = (0..7).filter(|&node| node != next_leader).collect();
    let is_holding = |sent: &Message| matches!(sent, Message::Consensus(Consensus::Holding { .. }));
    // The leader hears from no more than the honest part of a quorum: itself and two others.
    network.impose(Rule::lose(Group::from_iter(others[2..].to_vec()), ALL).only(is_holding));
    network.impose(Rule::lose(network.leader(Round(0)), ALL).of_kinds([Kind::Proposal]));
    let payment = network.pay_at(others[0]);

    network.run_until(open);
    assert_eq!(network.header_at(open).round, Round(1));
    assert!(network.outcome_of(payment).is_some());
}

#[test]
fn a_busy_entry_node_spreads_its_excess_and_loses_nothing() {
    let mut network = running(4, 7);
    let sent = tap(&mut network);
    let payments: Vec<_> = (0..1500).map(|_| network.pay_at(0)).collect();

    let height = network.height();
    network.run_until(height + 10);
    assert!(payments.iter().all(|&payment| network.outcome_of(payment).is_some()));
    assert!(sent.borrow().iter().any(is_forward));
}

/// Loses an entry node's passes to one peer, and the batches of that peer if it `falls_silent`.
fn assert_that_lost_passes_cost_one_block(falls_silent: bool) {
    let mut network = passing(4, 7, 12_000);
    let height = network.height();
    let next_leaders = [0, 1].map(|round| network.leader(Round(round)));
    let mut others = (0..7).filter(|node| !next_leaders.contains(node));
    let (entry, helper) = (others.next().unwrap(), others.next().unwrap());
    network.impose(Rule::lose(entry, helper).only(is_forward));
    if falls_silent {
        network.impose(Rule::lose(helper, ALL).of_kinds([Kind::Batch]));
    }
    let sent = tap(&mut network);
    let payments: Vec<_> = (0..600).map(|_| network.pay_at(entry)).collect();

    network.run_until(height + 4);
    assert!(sent.borrow().iter().any(is_forward));
    let heights = payments.iter().filter_map(|&payment| Some(network.outcome_of(payment)?.0));
    assert_eq!(BTreeSet::from_iter(heights), [height + 1, height + 2].into());
}

#[test]
fn what_was_passed_to_a_lane_that_falls_silent_is_in_the_next_block() {
    assert_that_lost_passes_cost_one_block(true);
}

#[test]
fn what_was_passed_to_a_lane_that_never_got_it_is_in_the_next_block() {
    assert_that_lost_passes_cost_one_block(false);
}

#[test]
fn a_transfer_travels_before_the_cut_however_light_the_last_block_was() {
    let mut network = steady(5, 4);
    let (last, sent) = (network.height(), tap(&mut network));
    let payment = network.pay_at(0);

    network.run_until(last + 1);
    assert_eq!(network.outcome_of(payment).map(|(height, _)| height), Some(last + 1));
    // A batch carries the height of its lane's last cut.
    assert_eq!(sent.borrow().iter().find_map(loaded_batch_height), Some(last));
}

fn loaded_batch_height(message: &Message) -> Option<Height> {
    let Message::Consensus(Consensus::Batch(batch)) = message else { return None };
    (!batch.transfers.is_empty()).then(|| batch.height())
}

fn is_forward(message: &Message) -> bool {
    matches!(message, Message::Consensus(Consensus::Forward(_)))
}

/// How many blocks each of 30 payments at `entry` waits, if each is sent once and follows the last.
fn waits_at(network: &mut Simulation, entry: usize) -> Vec<u64> {
    let wait = |_| {
        let (payment, sent) = (network.pay_once_at(entry), network.height());
        network.wait_for(|it| it.outcome_of(payment).is_some() || it.height() > sent + 25);
        network.height().since(sent)
    };
    (0..30).map(wait).collect()
}

#[test]
fn a_lane_that_lacks_links_to_most_of_its_column_gets_its_payments_in() {
    let (latency, version) = (Duration::from_millis(2), ProtocolVersion::usual());
    let setup = Setup { latency, version, outliers: false, epoch_blocks: 1000, ..Setup::new(33) };
    let mut network = running_with(1, setup);
    let most_of_its_column = Group::from_iter((1..=7).map(|place| 3 * place));
    network.impose(Rule::new(0, most_of_its_column, Effect::Sever).both_ways());
    let waits = waits_at(&mut network, 0);
    assert!(waits.iter().all(|blocks| *blocks <= 8), "{waits:?}");
}

#[test]
fn a_lane_that_is_over_a_block_time_away_gets_its_payments_in() {
    let mut network = steady(1, 4);
    network.impose(Rule::new(3, ALL, Effect::Lag(Duration::from_millis(750))).both_ways());
    let waits = waits_at(&mut network, 3);
    assert!(waits.iter().all(|blocks| *blocks <= 8), "{waits:?}");
}

#[test]
fn a_lane_whose_batches_reach_nobody_gets_its_control_messages_in() {
    let mut network = steady(1, 4);
    network.impose(Rule::lose(3, ALL).of_kinds([Kind::Batch]));
    network.register_keys(3, Scheme::ED25519);
    network.run_until(Height(40));
    assert!(network.committee_at(Height(40)).number > 0, "its registration misses every block");
}
