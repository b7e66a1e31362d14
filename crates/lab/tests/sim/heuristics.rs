//! One story for each of the replica's shortcuts and waits, which fails without it
//! (journal/heuristics.md).

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use keyturn_chain::{Ballot, Height, Round};
use keyturn_lab::sim::timed::{Moment, Name, Thread};
use keyturn_lab::sim::{Effect, Group, Kind, Rule, Simulation};
use keyturn_protocol::{Consensus, Message};

use crate::predictions::scenario;
use crate::{ALL, passing, steady, tap, vote_in};

fn delay(from: impl Into<Group>, to: impl Into<Group>, most_ms: u64) -> Rule {
    Rule::new(from, to, Effect::Delay(Duration::from_millis(most_ms)))
}

/// Pays `count` times at `entry` as each of `blocks` heights opens. Returns how many missed it.
fn pay_each_block(network: &mut Simulation, entry: usize, count: usize, blocks: u64) -> usize {
    let late = |_| {
        let open = network.height().next();
        let payments: Vec<_> = (0..count).map(|_| network.pay_at(entry)).collect();
        network.run_until(open);
        payments.into_iter().filter(|&payment| network.outcome_of(payment).is_none()).count()
    };
    (0..blocks).map(late).sum()
}

/// A machine that leads neither of the open height's first two rounds.
fn bystander(network: &Simulation) -> usize {
    let leaders = [0, 1].map(|round| network.leader(Round(round)));
    (0..).find(|machine| !leaders.contains(machine)).unwrap()
}

#[test]
fn a_leader_that_missed_the_last_height_is_skipped_while_its_link_still_seems_open() {
    let mut skipped = 0;
    for seed in 0..5 {
        let mut network = steady(seed, 4);
        let (first, timeouts) = (network.height().next(), network.counts().timeouts);
        network.cut_power(bystander(&network));
        network.run_until(first + 6);
        let heights = (first.0..=first.0 + 6).map(Height);
        skipped += heights.filter(|&height| network.header_at(height).round > Round(0)).count();
        assert_eq!(network.counts().timeouts, timeouts);
    }
    assert!(skipped > 0);
}

#[test]
fn a_node_that_still_trusts_a_dead_leader_skips_once_a_third_has() {
    let mut network = steady(1, 4);
    let (open, leader) = (network.height().next(), network.leader(Round(0)));
    network.run_for(Duration::from_millis(100));
    network.impose(Rule::new(leader, bystander(&network), Effect::Sever));
    network.kill(leader);
    let timeouts = network.counts().timeouts;
    network.run_until(open);
    assert_eq!((network.header_at(open).round, network.counts().timeouts), (Round(1), timeouts));
}

#[test]
fn nobody_skips_a_dead_leader_of_the_round_after_one_that_is_about_to_commit() {
    let mut network = steady(1, 4);
    let open = network.height().next();
    network.kill(network.leader(Round(1)));
    network.run_until(open);
    let mut signed = (0..4).flat_map(|machine| network.signed_by(machine, open));
    assert!(signed.all(|statement| statement.ballot != Ballot::Skip));
}

#[test]
fn timeouts_that_had_to_grow_stay_longer_at_the_next_height() {
    let mut network = steady(1, 4);
    let (height, timeouts) = (network.height(), network.counts().timeouts);
    network.impose(delay(ALL, ALL, 1500).of_kinds([Kind::Proposal]));
    network.run_until(height + 100);
    assert!(network.counts().timeouts < timeouts + 400, "{:?}", network.counts());
}

#[test]
fn a_leader_waits_a_moment_for_the_batch_of_a_busy_lane() {
    let mut network = steady(1, 4);
    pay_each_block(&mut network, 0, 8, 2);
    network.impose(delay(0, ALL, 50).of_kinds([Kind::Batch]));
    let late = pay_each_block(&mut network, 0, 8, 40);
    assert!(late < 32, "{late} of 320 payments missed their block");
}

#[test]
fn a_batch_that_trails_its_proposal_a_little_is_not_pulled() {
    let mut network = steady(1, 7);
    network.impose(delay(0, 1..3, 80).of_kinds([Kind::Batch]));
    let sent = tap(&mut network);
    let is_pull = |sent: &Message| matches!(sent, Message::Consensus(Consensus::Want(_)));
    pay_each_block(&mut network, 0, 1, 100);
    let pulls = sent.borrow().iter().filter(|it| is_pull(it)).count();
    assert!(pulls < 40, "{pulls} pulls in 100 blocks");
}

#[test]
fn a_lane_that_keeps_reaching_only_some_causes_few_pulls() {
    let runs = Vec::from_iter((1..=24).map(pulls_of_a_lane_that_reaches_only_some));
    // Four nodes pull a batch in each turn of that lane, and once for each of its two hearers. They would
    // pull 120 if every leader named it. The mean allows for no retry, and one run for two rounds of them.
    let sum = |of: fn(&Pulls) -> usize| runs.iter().map(of).sum::<usize>();
    let is_within = |by_hash, all, rounds| by_hash < 4 * rounds && all < 9 * rounds;
    assert!(is_within(sum(|it| it.by_hash), sum(|it| it.all), sum(|it| it.turns + 2)), "{runs:?}");
    assert!(runs.iter().all(|it| is_within(it.by_hash, it.all, it.turns + 4)), "{runs:?}");
}

#[test]
#[should_panic(expected = "too many were pulled")]
fn known_limit_a_lane_that_keeps_reaching_only_some_causes_under_sixty_pulls() {
    let most = (1..=12).map(|seed| pulls_of_a_lane_that_reaches_only_some(seed).all).max();
    assert!(most < Some(60), "too many were pulled: {most:?}");
}

#[derive(Debug)]
struct Pulls {
    /// How often that lane led.
    turns: usize,
    by_hash: usize,
    all: usize,
}

fn pulls_of_a_lane_that_reaches_only_some(seed: u64) -> Pulls {
    let mut network = steady(seed, 7);
    network.impose(Rule::lose(0, 3..7).of_kinds([Kind::Batch]));
    let (sent, mut turns) = (tap(&mut network), 0);
    for _ in 0..30 {
        turns += usize::from(network.leader(Round(0)) == 0);
        pay_each_block(&mut network, 0, 1, 1);
    }
    let named = |sent: &Message| match sent {
        Message::Consensus(Consensus::Want(keyturn_protocol::Want::Batches(hashes))) => {
            hashes.len()
        }
        _ => 0,
    };
    let by_hash: usize = sent.borrow().iter().map(named).sum();
    Pulls { turns, by_hash, all: network.counts().pulled_batches as usize }
}

#[test]
fn a_lane_that_keeps_reaching_only_some_is_no_longer_named_and_pulled() {
    for seed in 0..5 {
        let mut network = steady(seed, 7);
        network.impose(Rule::lose(0, 3..7).of_kinds([Kind::Batch]));
        // It names its own batches whenever it leads. The two others that hold them do so only once.
        let is_pulled_from_another = |_: &usize| {
            let (leader, before) = (network.leader(Round(0)), network.counts().pulled_batches);
            pay_each_block(&mut network, 0, 1, 1);
            leader != 0 && network.counts().pulled_batches > before
        };
        let blocks = (0..30).filter(is_pulled_from_another).count();
        assert!(blocks <= 2, "seed {seed}: {blocks} blocks");
    }
}

#[test]
fn after_a_timeout_a_leader_names_no_batch_that_only_it_holds() {
    let mut network = steady(1, 7);
    let (open, lane) = (network.height().next(), bystander(&network));
    let [first, second] = [0, 1].map(|round| network.leader(Round(round)));
    network.impose(Rule::lose(lane, !Group::from(second)).of_kinds([Kind::Batch]));
    network.impose(Rule::lose(first, ALL).of_kinds([Kind::Proposal]));
    network.pay_at(lane);
    network.run_until(open);
    assert_eq!((network.header_at(open).round, network.counts().pulled_batches), (Round(1), 0));
}

#[test]
fn a_peer_that_drops_what_it_is_passed_is_passed_no_more() {
    for seed in 0..3 {
        let (mut network, loans) = (passing(seed, 7, 12_000), Rc::new(Cell::new(0)));
        let counted = loans.clone();
        network.impose(Rule::lose(0, 1).only(move |sent| {
            let is_forward = matches!(sent, Message::Consensus(Consensus::Forward(_)));
            counted.set(counted.get() + usize::from(is_forward));
            is_forward
        }));
        let mut loans_and_late_in_six_blocks = || {
            let mut late = 0;
            for _ in 0..6 {
                // Its own lane stays busy, so it does not look dead.
                (0..8).for_each(|_| _ = network.pay_at(1));
                late += pay_each_block(&mut network, 0, 600, 1);
            }
            (loans.take(), late)
        };
        assert!(loans_and_late_in_six_blocks().0 > 0, "seed {seed}");
        assert_eq!(loans_and_late_in_six_blocks(), (0, 0), "seed {seed}");
    }
}

#[test]
fn a_node_whose_commit_votes_come_a_little_late_fetches_nothing() {
    let mut network = steady(1, 4);
    network.impose(delay(ALL, 0, 500).of_kinds([Kind::Commit]));
    let (height, sent) = (network.height(), tap(&mut network));
    network.run_until(height + 120);
    let requests = sent.borrow().iter().filter(|it| matches!(it, Message::Request(_))).count();
    assert!(requests < 3, "{requests} requests in 120 blocks");
}

#[test]
fn a_node_that_missed_the_skips_behind_a_proposal_asks_for_them_at_once() {
    let took = |seed| {
        let mut network = steady(seed, 4);
        let (open, behind) = (network.height().next(), bystander(&network));
        let is_skip =
            |sent: &Message| vote_in(sent).is_some_and(|it| it.statement.ballot == Ballot::Skip);
        network.impose(Rule::lose(ALL, behind).only(is_skip));
        network.kill(network.leader(Round(0)));
        network.wait_for(|network| network.height() >= open)
    };
    let mean = (0..10).map(took).sum::<Duration>() / 10;
    assert!(mean < Duration::from_millis(650), "{mean:?} from one commit to the next");
}

#[test]
fn a_node_does_not_take_a_slow_network_for_a_lossy_one_while_votes_still_trickle_in() {
    let mut network = steady(1, 10);
    network.impose(delay(ALL, ALL, 3000).of_kinds([Kind::Commit]));
    let (height, sent) = (network.height(), tap(&mut network));
    network.run_until(height + 5);
    let count = |kind| sent.borrow().iter().filter(|it| Kind::of(it) == kind).count();
    assert!(count(Kind::Other) < 200 && count(Kind::Certificate) < 5, "{}", count(Kind::Other));
}

#[test]
fn a_node_that_has_just_caught_up_sends_its_first_batch_in_time() {
    let (mut chances, mut late) = (0, 0);
    for seed in 0..40 {
        let mut network = steady(seed, 7);
        let deaf = Rule::lose(ALL, 0).of_kinds([Kind::Commit, Kind::Certificate, Kind::Sync]);
        let deaf = network.impose(deaf);
        network.run_until(network.height() + 3);
        network.run_for(Duration::from_millis(seed * 12));
        network.lift(deaf);
        let (mut tip, mut committed_at) = (network.height(), Duration::ZERO);
        network.wait_for(|network| {
            if std::mem::replace(&mut tip, network.height()) < network.height() {
                committed_at = network.now();
            }
            network.status(0).open_height > tip
        });
        // Any later, and the next block is too near for any node to reach.
        if network.now() < committed_at + Duration::from_millis(250) {
            chances += 1;
            late += pay_each_block(&mut network, 0, 1, 1);
        }
    }
    assert!(chances > 0 && late == 0, "{late} of {chances} payments missed their block");
}

#[test]
fn a_dear_block_is_verified_while_it_fills_and_executed_beside_its_leader() {
    let mut dear = scenario(Name::Calm, 7, 4);
    dear.rate = 12_000;
    let prediction = dear.predict(1);
    let moments = &prediction.eras[0].moments;
    let to_prepare = moments[&Moment::PrepareSigned].p50 - moments[&Moment::ProposalSigned].p50;
    // The way from the leader takes 40 ms, and an execution 60 more.
    assert!(prediction.wait.p99 < 1300.0 && to_prepare < 75.0, "{prediction}");
}

#[test]
fn votes_and_small_batches_are_verified_in_groups_and_spare_votes_not_at_all() {
    let mut wide = scenario(Name::Calm, 40, 3);
    wide.rate = 1_000;
    let prediction = wide.predict(1);
    let cpu = &prediction.eras[0].cpu_by_thread;
    assert!(cpu[&Thread::Checks] < 6.5 && cpu[&Thread::Executor] < 9.2, "{prediction}");
}

fn pay_beside_thin_links(seed: u64) {
    let mut thin = scenario(Name::ThinLinks, 10, 24);
    (thin.rate, thin.seed) = (500, seed);
    let prediction = thin.predict(1);
    assert_eq!(prediction.unanswered, 0, "{prediction}");
    assert!(prediction.wait.p99 < 890.0, "too many missed their block: {prediction}");
}

#[test]
fn validators_on_thin_links_add_little_to_the_wait() {
    (1..=16).for_each(pay_beside_thin_links);
}
