//! When lanes pass and send, and how long their batches are waited for.

use std::collections::BTreeSet;
use std::time::Duration;

use keyturn_chain::Round;
use keyturn_lab::sim::timed::{Name, Scenario};
use keyturn_lab::sim::{Effect, Group, Kind, Rule, Setup, Simulation};
use keyturn_ledger::Batch;
use keyturn_protocol::{Consensus, Message, Tuning};

use crate::predictions::scenario;
use crate::{ALL, running_with, tap};

const STEP: Duration = Duration::from_millis(10);

fn in_one_room(seed: u64, validators: usize) -> Simulation {
    let latency = Duration::from_millis(2);
    running_with(seed, Setup { latency, outliers: false, ..Setup::new(validators) })
}

/// Pays once at each of `entries` every step, until the next block commits. Returns how long that took.
fn pay_for_a_block(network: &mut Simulation, entries: &[usize]) -> Duration {
    let (open, start) = (network.height().next(), network.now());
    while network.height() < open {
        entries.iter().for_each(|&entry| _ = network.pay_at(entry));
        let next = network.now() + STEP;
        network.after(STEP, |_| {});
        network.wait_for(|network| network.height() >= open || network.now() >= next);
    }
    network.now() - start
}

#[test]
fn one_late_lane_of_many_holds_a_block_up_only_briefly() {
    let lanes: Vec<_> = (0..10).chain(0..10).collect();
    let delay = |seed| {
        let mut network = in_one_room(seed, 10);
        (0..4).for_each(|_| _ = pay_for_a_block(&mut network, &lanes));
        let late = (network.leader(Round(0)) + 1) % 10;
        network.impose(Rule::new(late, ALL, Effect::Lag(20 * STEP)).of_kinds([Kind::Batch]));
        pay_for_a_block(&mut network, &lanes).saturating_sub(Duration::from_millis(500))
    };
    let mean = (0..5).map(delay).sum::<Duration>() / 5;
    assert!(mean < Duration::from_millis(35), "{mean:?}");
}

#[test]
fn a_busy_entry_node_that_is_late_with_each_block_still_passes_in_time_for_the_next() {
    let mut network = in_one_room(1, 7);
    network.impose(Rule::new(ALL, 0, Effect::Lag(48 * STEP)).of_kinds([Kind::Commit]));
    let late = |_| {
        let open = network.height().next();
        let payments: Vec<_> = (0..900).map(|_| network.pay_at(0)).collect();
        network.run_until(open);
        payments.into_iter().filter(|&payment| network.outcome_of(payment).is_none()).count()
    };
    let late: Vec<_> = (0..10).map(late).collect();
    assert!(late.iter().sum::<usize>() < 5500, "of 900 a block, {late:?} missed it");
}

#[test]
fn a_validator_sends_few_batch_messages_for_a_block_of_dear_transfers() {
    let prediction = Scenario { rate: 2000, ..scenario(Name::LatticeAccounts, 64, 3) }.predict(1);
    let batches = prediction.eras[0].sent_by_kind["batch"].0;
    assert!(batches < 83.0, "{prediction}");
}

/// With four ticks a block, a validator here sends 41 messages of batches.
#[test]
fn heavy_blocks_add_no_ticks_in_a_committee_with_relays() {
    let prediction = Scenario { rate: 4000, ..scenario(Name::LatticeAccounts, 32, 2) }.predict(1);
    let batches = prediction.eras[0].sent_by_kind["batch"].0;
    assert!(batches < 33.0, "{prediction}");
}

#[test]
fn nothing_is_pulled_while_the_batches_of_a_block_keep_coming() {
    let (mut network, lanes) = (in_one_room(1, 16), Vec::from_iter(0..16));
    (0..10).for_each(|_| _ = pay_for_a_block(&mut network, &lanes[..1]));
    let behind = (network.leader(Round(0)) + 1) % 16;
    for lane in 0..16 {
        let lag = Effect::Lag(STEP * 2 / 3 * lane as u32);
        network.impose(Rule::new(lane, behind, lag).of_kinds([Kind::Batch]));
        network.pay_at(lane);
    }
    let sent = tap(&mut network);
    network.run_until(network.height().next());
    network.run_for(20 * STEP);
    assert!(!sent.take().iter().any(|it| matches!(it, Message::Consensus(Consensus::Want(_)))));
}

/// Has machine 0 miss the batches of `lanes` for three blocks. Returns whether it then distrusts one
/// of them, which shows in that it tells most leaders what it holds. One old batch has that told to one.
fn distrusts_after_pulling(network: &mut Simulation, lanes: &[usize]) -> bool {
    let lose = |&lane: &usize| {
        let is_own = move |it: &Message| matches!(it, Message::Consensus(Consensus::Batch(it)) if it.lane().0 as usize == lane);
        network.impose(Rule::lose(lane, 0).only(is_own))
    };
    let rules: Vec<_> = lanes.iter().map(lose).collect();
    (0..3).for_each(|_| _ = pay_for_a_block(network, lanes));
    rules.into_iter().for_each(|rule| network.lift(rule));
    // After a dear block, batches come before the cut.
    let (sent, busy) = (tap(network), lanes.repeat(12 / lanes.len()));
    (0..6).for_each(|_| _ = pay_for_a_block(network, &busy));
    let told = sent.take().into_iter().filter_map(|it| match it {
        Message::Consensus(Consensus::Holding { height, .. }) => Some(height),
        _ => None,
    });
    let heights = BTreeSet::from_iter(told).len();
    assert!(!(2..=3).contains(&heights), "{heights} leaders were told");
    heights > 3
}

#[test]
fn a_node_that_had_to_pull_from_many_lanes_at_once_blames_none() {
    for seed in 1..=12 {
        for (lanes, is_blamed) in [(&[1][..], true), (&[1, 2, 3, 4, 5, 6][..], false)] {
            let mut network = in_one_room(seed, 7);
            // A node that has just started blames nobody.
            network.run_until(network.height() + 10);
            let distrusts = distrusts_after_pulling(&mut network, lanes);
            assert_eq!(distrusts, is_blamed, "{lanes:?} with seed {seed}");
        }
    }
}

#[test]
fn a_lane_is_not_blamed_for_the_batches_that_a_new_link_has_missed() {
    for seed in 1..=12 {
        let mut network = in_one_room(seed, 7);
        network.kill(0);
        network.start(0);
        network.run_for(30 * STEP);
        assert!(!distrusts_after_pulling(&mut network, &[1]), "seed {seed}");
    }
}

#[test]
fn payments_make_their_block_though_its_leaders_relays_have_just_died() {
    let mut network = in_one_room(1, 33);
    let pay_at_once = |network: &mut Simulation, entries: &[usize]| {
        let open = network.height().next();
        let entries = entries.iter().cycle().take(990);
        let payments: Vec<_> = entries.map(|&entry| network.pay_at(entry)).collect();
        network.run_until(open);
        payments.into_iter().filter(|&payment| network.outcome_of(payment).is_none()).count()
    };
    let all: Vec<_> = (0..33).collect();
    (0..3).for_each(|_| _ = pay_at_once(&mut network, &all));
    network.run_for(10 * STEP);
    let leader = network.leader(Round(0));
    let (dead, live): (Vec<_>, Vec<_>) = all.iter().partition(|&&id| id != leader && id < 8);
    network.cut_power(Group::from_iter(dead));
    let late = pay_at_once(&mut network, &live);
    assert_eq!(late, 0);
}

/// How long after its cut a lane sends the next block's first batch, while the open block is undecided.
fn first_tick_ahead(heavy: bool) -> Duration {
    let tuning = Tuning { heavy: Some(heavy), ..Tuning::default() };
    let latency = Duration::from_millis(2);
    let mut network = running_with(1, Setup { latency, tuning, outliers: false, ..Setup::new(4) });
    let open = network.height().next();
    network.impose(Rule::new(ALL, ALL, Effect::Lag(45 * STEP)).of_kinds([Kind::Commit]));
    let sent = tap(&mut network);
    let has_batch = |is_it: &dyn Fn(&Batch) -> bool| {
        let is_it =
            |it: &Message| matches!(it, Message::Consensus(Consensus::Batch(it)) if is_it(it));
        sent.borrow().iter().any(is_it)
    };
    network.wait_for(|_| has_batch(&|it| it.lane().0 == 0 && it.height() == open));
    network.pay_once_at(0);
    network.wait_for(|_| has_batch(&|it| !it.transfers.is_empty()))
}

#[test]
fn the_next_blocks_first_batches_leave_the_open_ones_votes_some_time_unless_blocks_are_heavy() {
    let [light, heavy] = [false, true].map(first_tick_ahead);
    assert!(light > 25 * STEP && heavy < 15 * STEP, "{light:?}, and {heavy:?} if heavy");
}
