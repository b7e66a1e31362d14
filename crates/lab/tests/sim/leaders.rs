//! Leaders that are skipped before their time is up.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use keyturn_chain::{Height, Round};
use keyturn_lab::sim::{Effect, Group, Kind, Rule, Setup, Simulation};

use crate::{ALL, running_with, steady, vote_in};

fn pay_everywhere(network: &mut Simulation, validators: usize, each: usize) {
    (0..validators * each).for_each(|turn| _ = network.pay_at(turn % validators));
}

#[test]
fn a_leader_that_falls_silent_with_many_lanes_costs_no_timeout_but_alone_it_gets_its_time() {
    for (seed, fallen) in (0..10).flat_map(|seed| [(seed, 1), (seed, 3)]) {
        let mut network = steady(seed, 10);
        for _ in 0..3 {
            pay_everywhere(&mut network, 10, 8);
            network.run_until(network.height().next());
        }
        pay_everywhere(&mut network, 10, 8);
        network.run_for(Duration::from_millis(100));
        let (open, before) = (network.height().next(), network.counts().timeouts);
        let [leader, next] = [0, 1].map(|round| network.leader(Round(round)));
        let others = (0..10).filter(|node| ![leader, next].contains(node));
        [leader].into_iter().chain(others).take(fallen).for_each(|node| network.pause(node));

        network.run_until(open);
        assert_eq!(network.header_at(open).round, Round(1), "seed {seed}");
        assert_eq!(network.counts().timeouts > before, fallen == 1, "seed {seed}");
    }
}

/// A network whose links take next to no time, just after a commit.
fn in_one_room(validators: usize) -> Simulation {
    let setup = Setup { latency: ms(2), outliers: false, ..Setup::new(validators) };
    let mut network = running_with(1, setup);
    network.run_until(network.height() + 10);
    network
}

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn commit_with_slow_prepares(network: &mut Simulation, open: Height) {
    let slow = network.impose(Rule::new(ALL, ALL, Effect::Lag(ms(350))).of_kinds([Kind::Prepare]));
    network.run_until(open);
    network.lift(slow);
}

fn commit_with_a_pause(network: &mut Simulation, open: Height) {
    network.wait_for(|network| {
        let mut signed = (0..4).flat_map(|node| network.signed_by(node, open));
        signed.any(|statement| Kind::of_ballot(statement) != Kind::Proposal)
    });
    network.pause(0..4);
    network.run_for(ms(350));
    network.resume(0..4);
    network.run_until(open);
}

#[test]
fn where_rounds_are_slow_a_leader_whose_last_vote_trails_a_little_keeps_its_turn() {
    assert_that_a_trailing_leader_keeps_its_turn(commit_with_slow_prepares);
    assert_that_a_trailing_leader_keeps_its_turn(commit_with_a_pause);
}

fn assert_that_a_trailing_leader_keeps_its_turn(commit_slowly: fn(&mut Simulation, Height)) {
    let (mut network, mut turns) = (in_one_room(4), 0);
    for block in 0..60 {
        let (open, leader) = (network.height().next(), network.leader(Round(0)));
        // Each round takes 350 ms. Once that is usual, one node's votes come 60 ms after every third.
        let late = (block >= 9 && block % 3 == 0).then_some((leader + 1 + block / 3 % 3) % 4);
        let held = Rc::new(RefCell::new(Vec::new()));
        let holding = held.clone();
        let rule = network.impose(Rule::lose(Group::from_iter(late), ALL).only(move |sent| {
            holding.borrow_mut().extend(vote_in(sent).map(|_| sent.clone()));
            vote_in(sent).is_some()
        }));
        commit_slowly(&mut network, open);
        assert_eq!(network.header_at(open).round, Round(0), "block {block}");

        network.run_for(ms(60));
        network.lift(rule);
        for (late, vote) in late.into_iter().cycle().zip(held.take()) {
            network.transmit(late, 0..4, &vote);
        }
        turns += usize::from(late == Some(network.leader(Round(0))));
    }
    assert!(turns > 0);
}

#[test]
fn a_leader_that_is_a_little_slower_than_usual_keeps_its_turn_as_many_lanes_fall_silent() {
    let mut network = in_one_room(10);
    let mut usual_commit = network.now();
    for block in 0..=24 {
        let (open, leader) = (network.height().next(), network.leader(Round(0)));
        // Leaders come to be 200 ms late as a rule. The last is later still, and misses four lanes.
        let delay = ms([90, 200, 250][block / 12]);
        if block == 24 {
            let silent: Group = (0..10).filter(|&node| node != leader).take(4).collect();
            network.impose(Rule::lose(silent, ALL).of_kinds([Kind::Batch]));
        }
        pay_everywhere(&mut network, 10, 8);
        network.run_for(ms(50));
        network.pause(leader);
        usual_commit += ms(500);
        network.after(usual_commit + delay - network.now(), move |network| network.resume(leader));
        network.run_until(open);
        assert_eq!(network.header_at(open).round, Round(0), "block {block}");
    }
}

/// Two of ten validators do not hear the votes of a third, and so skip its turn early. Gives the time from
/// the first commit vote in that turn to the next proposal, unless the height needs none.
fn wait_after_a_few_skips(down: usize) -> Option<Duration> {
    let mut network = in_one_room(10);
    network.kill(10 - down..10);
    let is_live = |node: usize| node < 10 - down;
    network.impose(Rule::lose(0, 1..3).of_kinds([Kind::Prepare, Kind::Commit]));
    network.run_until(network.height() + 3);
    while network.leader(Round(0)) != 0 || !is_live(network.leader(Round(1))) {
        network.run_until(network.height().next());
    }
    let open = network.height().next();
    let has_signed = |network: &Simulation, kind, round| {
        let mut signed = (0..10).flat_map(|node| network.signed_by(node, open));
        signed.any(|it| Kind::of_ballot(it) == kind && it.round == Round(round))
    };
    network.wait_for(|it| has_signed(it, Kind::Commit, 0));
    assert!(has_signed(&network, Kind::Skip, 0));
    let wait = network.wait_for(|it| has_signed(it, Kind::Proposal, 1) || it.height() >= open);
    network.run_until(open);
    assert_eq!(network.header_at(open).round, Round(0));
    has_signed(&network, Kind::Proposal, 1).then_some(wait)
}

#[test]
fn a_prepared_block_is_proposed_again_at_once_if_skips_leave_no_quorum_to_commit_it() {
    assert_eq!(wait_after_a_few_skips(0), None);
    let wait = wait_after_a_few_skips(2).unwrap();
    assert!(wait < ms(80), "{wait:?}");
}

/// Three heavy validators and 40 light ones, whose turns in the later rounds come in a row.
fn with_light_validators_down(seed: u64, go_down: fn(&mut Simulation, Group)) -> Simulation {
    let weights = [vec![30; 3], vec![1; 40]].concat();
    let mut network = running_with(seed, Setup { weights, ..Setup::new(43) });
    go_down(&mut network, (3..43).into());
    network.run_until(network.height() + 5 + seed);
    network
}

#[test]
fn a_long_row_of_dead_leaders_costs_no_timeouts_after_a_disturbance() {
    let unheard = |network: &mut Simulation, group| {
        network.impose(Rule::lose(group, ALL).only(|sent| vote_in(sent).is_some()));
        network.impose(Rule::lose(group, ALL).of_kinds([Kind::Proposal]));
    };
    let ways: [fn(&mut Simulation, Group); 3] = [Simulation::kill, Simulation::cut_power, unheard];
    for (seed, go_down) in (0..).zip(ways) {
        let mut network = with_light_validators_down(seed, go_down);
        // No live leader gets its proposal through until the later rounds have begun.
        let disturbance = network.impose(Rule::lose(ALL, ALL).of_kinds([Kind::Proposal]));
        network.wait_for(|it| it.status(0).round > Round(6));
        network.lift(disturbance);
        let (start, open) = (network.now(), network.height().next());
        network.run_until(open);
        assert!(network.now() - start < Duration::from_secs(10), "seed {seed}");
    }
}

#[test]
fn a_validator_that_missed_hundreds_of_rounds_soon_helps_to_commit() {
    let weights = [vec![1000; 4], vec![1; 56]].concat();
    let mut network = running_with(1, Setup { weights, ..Setup::new(60) });
    network.kill(3..60);
    network.run_until(network.height() + 3);
    let disturbance = network.impose(Rule::lose(ALL, ALL).of_kinds([Kind::Proposal]));
    while network.status(0).round < Round(300) {
        network.run_for(Duration::from_secs(1));
    }
    network.kill(2);
    network.lift(disturbance);
    // A real node cannot check so many repeated votes at once.
    network.impose(
        Rule::lose(ALL, 3)
            .only(|sent| vote_in(sent).is_some_and(|it| it.statement.round < Round(290))),
    );
    network.start(3);
    let open = network.height().next();
    assert!(network.wait_for(|it| it.height() >= open) < Duration::from_secs(10));
}

#[test]
#[should_panic(expected = "the slow leader keeps its turns")]
fn known_limit_a_leader_that_always_proposes_just_within_the_timeout_is_passed_over() {
    let mut network = steady(1, 4);
    let late = Effect::Lag(Duration::from_millis(120));
    network.impose(Rule::new(0, ALL, late).of_kinds([Kind::Proposal]));
    network.run_until(network.height() + 60);
    let leads = |_: &u32| {
        let leader = network.leader(Round(0));
        network.run_until(network.height().next());
        leader == 0
    };
    let turns = (0..40).filter(leads).count();
    assert_eq!(network.counts().timeouts, 0);
    assert!(turns < 5, "the slow leader keeps its turns: {turns} of 40");
}
