//! The way from one certificate to the next, when blocks are heavy or a wave is down (journal/cycle.md).

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use keyturn_chain::Round;
use keyturn_lab::sim::timed::{Name, Scenario};
use keyturn_lab::sim::{Effect, Group, Kind, Rule, Setup, Simulation, Thread};
use keyturn_protocol::{Consensus, Feed, Item, Message, Tuning, Want};

use crate::predictions::scenario;
use crate::relays::{COLUMNS, FAULTY, VALIDATORS, column, is_bundle};
use crate::{ALL, is_commit, items_in, relayed_votes, running_with, tap, vote_in};

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn relaying(tuning: Tuning) -> Simulation {
    let setup = Setup { latency: ms(4), tuning, outliers: false, ..Setup::new(VALIDATORS) };
    let mut network = running_with(1, setup);
    network.run_until(network.height() + 3);
    network
}

fn heavy() -> Tuning {
    Tuning { heavy: Some(true), ..Tuning::default() }
}

/// Kills as many as a quorum can do without, and lets their turns to lead go by.
fn with_no_spare_vote(tuning: Tuning) -> Simulation {
    let mut network = relaying(tuning);
    network.kill(FAULTY);
    network.run_until(network.height() + 4);
    while FAULTY.contains(&network.leader(Round(0))) {
        network.run_until(network.height().next());
    }
    network
}

fn has_commit(message: &Message) -> bool {
    vote_in(message)
        .into_iter()
        .cloned()
        .chain(relayed_votes(message))
        .any(|it| is_commit(&it.statement))
}

fn next_block(network: &mut Simulation) -> Duration {
    let open = network.height().next();
    network.wait_for(|it| it.height() >= open)
}

/// The peers to which each relay sends votes during the next block.
fn subscribers(network: &mut Simulation) -> BTreeMap<usize, BTreeSet<usize>> {
    let found = Rc::new(RefCell::new(BTreeMap::<_, BTreeSet<_>>::new()));
    let pairs = (0..VALIDATORS).flat_map(|from| (0..VALIDATORS).map(move |to| (from, to)));
    let rules = Vec::from_iter(pairs.map(|(from, to)| {
        let found = found.clone();
        network.impose(Rule::lose(from, to).only(move |message| {
            if is_bundle(message) {
                found.borrow_mut().entry(from).or_default().insert(to);
            }
            false
        }))
    }));
    next_block(network);
    rules.into_iter().for_each(|rule| network.lift(rule));
    found.take()
}

fn relay_of(network: &mut Simulation, node: usize, column: usize) -> usize {
    let serves = |(relay, served): &(usize, BTreeSet<_>)| {
        relay % COLUMNS == column && served.contains(&node)
    };
    subscribers(network).into_iter().find(serves).unwrap().0
}

#[test]
fn a_block_that_is_a_little_late_delays_no_later_one() {
    let mut network = relaying(Tuning::default());
    let start = network.now();
    let late = network.impose(Rule::new(ALL, ALL, Effect::Lag(ms(600))).only(has_commit));
    let last = network.height() + 6;
    network.run_for(ms(1080));
    network.lift(late);
    network.run_until(last);
    let took = network.now() - start;
    assert!(took < ms(3020), "six blocks took {took:?}");
}

#[test]
fn no_relay_of_heavy_blocks_keeps_more_than_its_share_after_a_wave() {
    let mut network = relaying(heavy());
    network.kill(column(1).skip(4).chain(column(2).skip(7)).collect::<Group>());
    network.run_until(network.height() + 8);
    let counts = Vec::from_iter(subscribers(&mut network).values().map(BTreeSet::len));
    assert!(counts.iter().all(|count| *count <= COLUMNS), "{counts:?}");
    assert!(counts.iter().sum::<usize>() > 120, "{counts:?}");
}

#[test]
fn relays_of_heavy_blocks_are_not_dealt_anew() {
    let mut network = relaying(heavy());
    network.kill(0..3);
    network.run_until(network.height() + 8);
    let sent = tap(&mut network);
    network.run_until(network.height() + 32);
    let is_new =
        |it: &&Message| matches!(it, Message::Consensus(Consensus::Feed(Feed::Column { .. })));
    let changes = sent.take().iter().filter(is_new).count();
    assert!(changes < VALIDATORS / 2, "{changes} new relays");
}

#[test]
fn a_relay_that_a_stand_in_outruns_is_replaced_only_the_second_time() {
    let mut network = relaying(Tuning::default());
    // Every quorum then waits for the node to fetch a batch that its relay has left out.
    network.kill((2..VALIDATORS).filter(|id| id % COLUMNS > 2).take(16).collect::<Group>());
    network.run_until(network.height() + 4);
    let relay = relay_of(&mut network, 0, 1);
    let lane = column(1).filter(|id| *id != relay).last().unwrap();
    let has_its_transfers = move |message: &Message| {
        items_in(message).iter().any(|item| {
            matches!(item, Item::Batch(it) if it.lane().0 as usize == lane && !it.transfers.is_empty())
        })
    };
    network.impose(Rule::lose(relay, 0).only(has_its_transfers));
    let is_kept = [(); 2].map(|()| {
        network.pay_at(lane);
        next_block(&mut network);
        relay_of(&mut network, 0, 1) == relay
    });
    assert_eq!(is_kept, [true, false]);
}

#[test]
fn a_node_whose_relay_is_slow_takes_a_blocks_last_batches_from_one_that_has_prepared() {
    let mut network = with_no_spare_vote(Tuning::default());
    let (node, lane) = (VALIDATORS - 4, VALIDATORS - 3);
    let relay = relay_of(&mut network, node, lane % COLUMNS);
    network.run_for(ms(400));
    network.impose(Rule::new(relay, node, Effect::Lag(ms(300))).of_data());
    network.pay_at(lane);
    let took = next_block(&mut network);
    assert!(took < ms(160), "{took:?}");
}

/// The round of a block whose leader drafts nothing for 400 ms after its cut, while dear batches wait.
fn with_a_stuck_leader(is_dead: bool) -> Round {
    let setup = Setup { latency: ms(4), outliers: false, ..Setup::new(4) };
    let mut network = running_with(1, setup);
    network.run_until(network.height() + 8);
    let leader = network.leader(Round(0));
    (0..4 * 5000).for_each(|turn| _ = network.pay_once_at(turn % 4));
    network.run_for(ms(400));
    network.hold(leader, Thread::Executor);
    network.run_for(ms(90));
    if is_dead {
        network.cut_power(leader);
    }
    let open = network.height().next();
    network.run_for(ms(400));
    assert_eq!(network.height() >= open, is_dead);
    network.let_threads_go();
    network.run_until(open);
    network.header_at(open).round
}

#[test]
fn a_dead_leader_gets_no_time_for_the_batches_that_wait_but_a_busy_one_does() {
    assert_eq!([true, false].map(with_a_stuck_leader), [Round(1), Round(0)]);
}

#[test]
fn the_next_leader_drafts_while_the_skips_of_a_dead_one_travel() {
    let mut network = running_with(1, Setup { outliers: false, ..Setup::new(7) });
    network.run_until(network.height() + 4);
    let (open, dead) = (network.height().next(), network.leader(Round(0)));
    network.impose(Rule::new(ALL, ALL, Effect::Lag(ms(600))).of_kinds([Kind::Skip]));
    network.kill(dead);
    let sent = tap(&mut network);
    network.run_for(ms(500));
    let is_draft = |it: &Message| matches!(it, Message::Consensus(Consensus::Draft(it)) if it.round == Round(1));
    assert!(sent.take().iter().any(is_draft));
    assert_eq!(network.status((dead + 1) % 7).round, Round(0));
    network.run_until(open);
    assert_eq!(network.header_at(open).round, Round(1));
}

#[test]
fn quick_light_blocks_with_relays_have_one_tick() {
    let [usual, two] = [None, Some(2)].map(|ticks| {
        let tuning = Tuning { ticks, ..Tuning::default() };
        let prediction =
            Scenario { block_ms: 250, tuning, ..scenario(Name::Calm, 64, 2) }.predict(1);
        prediction.eras[0].sent_by_kind["batch"].0
    });
    assert!(usual < 0.7 * two, "{usual} messages of batches a block, and {two} with two ticks");
}

#[test]
fn a_relay_that_dies_before_the_commit_votes_is_replaced_though_someone_has_skipped() {
    let mut network = relaying(Tuning::default());
    let relays = [1, 2].map(|column| relay_of(&mut network, 0, column));
    let (open, leader) = (network.height().next(), network.leader(Round(0)));
    let hasty = column(0).find(|id| *id != 0 && *id != leader).unwrap();
    network.corrupt(hasty, []);
    let skip = network.sign_as(hasty, crate::skip(open, 0)).unwrap();
    network.transmit(hasty, 0, &Message::Consensus(Consensus::Vote(skip)));
    for relay in relays {
        network.impose(Rule::lose(relay, 0).only(has_commit));
    }
    let waited = network.wait_for(|it| it.height() >= open);
    let lag = network.wait_for(|it| it.status(0).open_height > open);
    assert!(lag < ms(60), "{lag:?} after {waited:?}");
}

#[test]
fn a_leader_names_no_heavy_batch_of_a_lane_that_has_died() {
    let [heavy, light] = [heavy(), Tuning::default()].map(|tuning| {
        let mut network = relaying(tuning);
        let leader = network.leader(Round(0));
        let lane = column(leader).find(|id| *id != leader).unwrap();
        let others: Group = (0..VALIDATORS).filter(|id| *id != leader).collect();
        network.impose(Rule::lose(lane, others).of_data());
        network.pay_once_at(lane);
        network.run_for(ms(400));
        network.kill(lane);
        let sent = tap(&mut network);
        next_block(&mut network);
        sent.take()
            .iter()
            .filter(|it| matches!(it, Message::Consensus(Consensus::Want(Want::Block(..)))))
            .count()
    });
    assert!(
        heavy == 0 && light > VALIDATORS / 2,
        "{heavy} nodes pulled, and {light} if blocks are light"
    );
}
