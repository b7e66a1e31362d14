//! Blocks of 250 ms (journal/quicker-blocks.md).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keyturn_chain::control::{Change, Parameter};
use keyturn_lab::sim::{Effect, Kind, Rule, Setup, Simulation};
use keyturn_protocol::{Consensus, Feed, Message, Tuning};

use crate::{ALL, running_with, tap};

const BLOCK: Duration = Duration::from_millis(250);

/// The first validator is so light that it does not lead, and no quorum needs it.
fn with_a_light_one(latency_ms: u64) -> Setup {
    let (weights, latency) = (vec![1, 1000, 1000, 1000, 1000], Duration::from_millis(latency_ms));
    Setup { weights, latency, outliers: false, ..Setup::new(5) }
}

fn quick(latency_ms: u64) -> Simulation {
    quick_with(with_a_light_one(latency_ms))
}

fn quick_with(setup: Setup) -> Simulation {
    let mut network = running_with(1, setup);
    network.propose(Change::Parameters(vec![Parameter::BlockMs(250)]), None);
    network.wait_for(|it| it.governance().parameters.unwrap().blocks.block_ms == 250);
    network.run_until(network.height() + 10);
    network
}

#[test]
fn a_batch_that_takes_over_half_a_second_still_gets_in_and_is_sent_once() {
    let mut network = quick(2);
    let lag = Effect::Lag(Duration::from_millis(650));
    network.impose(Rule::new(0, ALL, lag).of_kinds([Kind::Batch]));
    let sent = tap(&mut network);
    for _ in 0..8 {
        let payment = network.pay_once_at(0);
        assert!(network.wait_for(|it| it.outcome_of(payment).is_some()) < 5 * BLOCK);
    }
    let mut batches = BTreeMap::new();
    for message in sent.take() {
        if let Message::Consensus(Consensus::Batch(batch)) = message {
            batches.insert(batch.hash(), batch.transfers.len());
        }
    }
    assert_eq!(batches.values().sum::<usize>(), 8);
}

#[test]
fn a_node_that_trails_by_a_second_and_a_half_goes_on_taking_batches() {
    let mut network = quick(2);
    let deaf = Rule::lose(ALL, 0).of_kinds([Kind::Commit, Kind::Certificate, Kind::Sync]);
    let (deaf, sent) = (network.impose(deaf), tap(&mut network));
    network.run_for(6 * BLOCK);
    network.lift(deaf);
    let refuses = |it: &Message| matches!(it, Message::Consensus(Consensus::Feed(Feed::Votes)));
    assert!(!sent.take().iter().any(refuses));
}

/// Each block takes nearly all of its time, so lanes cut for the next while it is open.
#[test]
fn lanes_that_have_cut_late_for_one_block_are_on_time_for_the_next() {
    let lanes_on_time = |late_ms| {
        let tuning = Tuning { ticks: Some(1), ..Tuning::default() };
        let mut network = quick_with(Setup { tuning, ..with_a_light_one(90) });
        let lag = Effect::Lag(Duration::from_millis(late_ms));
        let late = network.impose(Rule::new(ALL, ALL, lag).of_kinds([Kind::Commit]));
        network.run_until(network.height().next());
        network.lift(late);
        let (open, sent) = (network.height().next(), tap(&mut network));
        network.run_until(open);
        let lane_ahead = |message| match message {
            Message::Consensus(Consensus::Batch(it)) if it.height() > open => Some(it.lane()),
            _ => None,
        };
        BTreeSet::from_iter(sent.take().into_iter().filter_map(lane_ahead)).len()
    };
    let counts = Vec::from_iter((60..200).step_by(10).map(lanes_on_time));
    assert!(counts.iter().all(|count| *count >= 3), "{counts:?} of five lanes");
}
