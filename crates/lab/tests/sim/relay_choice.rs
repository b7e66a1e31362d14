//! Which relays a node asks, and when it turns to others. Each story fails without one rule
//! (journal/heuristics.md).

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use keyturn_chain::{Ballot, Round};
use keyturn_lab::sim::{Effect, Group, Kind, Rule, Simulation, Thread};
use keyturn_protocol::{Consensus, Feed, Message};

use crate::relays::{COLUMNS, VALIDATORS, column, is_bundle, relaying};
use crate::{ALL, is_commit, relay_votes, relayed_votes, tap, vote_in};

/// The peers to which `from` sends a `noted` message from now on, in order.
fn receivers(
    network: &mut Simulation,
    from: usize,
    noted: fn(&Message) -> bool,
) -> Rc<RefCell<Vec<usize>>> {
    let receivers = Rc::new(RefCell::new(Vec::new()));
    for to in 0..VALIDATORS {
        let receivers = receivers.clone();
        network.impose(Rule::lose(from, to).only(move |message| {
            receivers.borrow_mut().extend(noted(message).then_some(to));
            false
        }));
    }
    receivers
}

fn asks_to_relay(message: &Message) -> bool {
    matches!(message, Message::Consensus(Consensus::Feed(Feed::Column { .. })))
}

fn asks_signer(message: &Message) -> bool {
    matches!(message, Message::Consensus(Consensus::Feed(Feed::Own | Feed::Votes)))
}

/// Those of `senders` that relay votes to `listeners` during the next block.
fn relays_among(
    network: &mut Simulation,
    senders: impl Iterator<Item = usize>,
    listeners: impl Into<Group>,
) -> Group {
    let (listeners, relays) = (listeners.into(), Rc::new(RefCell::new(Vec::new())));
    let note = |from| {
        let relays = relays.clone();
        network.impose(Rule::lose(from, listeners).only(move |message| {
            relays.borrow_mut().extend(is_bundle(message).then_some(from));
            false
        }))
    };
    let rules: Vec<_> = senders.map(note).collect();
    network.run_until(network.height().next());
    rules.into_iter().for_each(|rule| network.lift(rule));
    relays.take().into_iter().collect()
}

/// Kills as many as a quorum can do without. Returns the relay of column 1 for machine 0.
fn leave_no_spare_vote(network: &mut Simulation) -> usize {
    network.kill(33..VALIDATORS);
    network.run_until(network.height() + 4);
    relays_among(network, column(1), 0).into_iter().next().unwrap()
}

#[test]
fn one_validators_death_does_not_have_all_relays_dealt_anew() {
    let mut network = relaying(1);
    network.kill(0);
    let sent = tap(&mut network);
    network.run_until(network.height() + 4);
    let changes = sent.take().iter().filter(|it| asks_to_relay(it)).count();
    assert!(changes < VALIDATORS / 2, "{changes} new relays");
}

#[test]
fn validators_that_return_take_their_share_of_relaying_within_a_term() {
    let mut network = relaying(1);
    network.kill(0..10);
    network.run_until(network.height() + 3);
    network.start(0..10);
    network.wait_until_voting(0..10);
    network.run_until(network.height() + 34);
    let relays = relays_among(&mut network, 0..10, 10..VALIDATORS);
    let count = relays.into_iter().count();
    assert!(count >= 5, "{count} of ten are relays");
}

#[test]
fn a_validator_whose_votes_come_late_is_no_relay() {
    let mut network = relaying(1);
    let late = Effect::Lag(Duration::from_millis(100));
    network.impose(Rule::new(1, ALL, late).only(|it| is_bundle(it) || vote_in(it).is_some()));
    network.run_until(network.height() + 8);
    assert!(!relays_among(&mut network, 1..2, ALL).contains(1));
}

#[test]
fn a_validator_that_returns_gets_the_batches_that_it_has_missed_from_relays() {
    let mut network = relaying(1);
    network.kill(0..8);
    network.run_until(network.height() + 8);
    let before = network.counts().pulled_batches;
    for step in 0..160 {
        (8..VALIDATORS).filter(|it| it % 4 == step % 4).for_each(|it| _ = network.pay_at(it));
        if step % 12 == 0 && step / 12 < 8 {
            network.start(step / 12);
        }
        network.run_for(Duration::from_millis(50));
    }
    network.wait_until_voting(0..8);
    let pulled = network.counts().pulled_batches - before;
    assert!(pulled < 300, "{pulled} batches were pulled, and 473 are with no early relays");
}

#[test]
fn the_last_member_of_a_column_is_not_asked_to_relay_by_more_than_it_serves() {
    let mut network = relaying(1);
    let asked: Vec<_> =
        (0..VALIDATORS).map(|id| receivers(&mut network, id, asks_to_relay)).collect();
    network.cut_power(column(1).skip(1).collect::<Group>());
    network.run_until(network.height() + 1);
    asked.iter().for_each(|it| _ = it.take());
    network.run_until(network.height() + 4);
    let askers = asked.iter().filter(|it| it.borrow().contains(&1)).count();
    assert!(askers <= 2 * COLUMNS + 2, "{askers} nodes asked it");
}

#[test]
fn a_second_neighbour_stands_in_if_the_first_is_silent_too() {
    let mut network = relaying(1);
    let relay = leave_no_spare_vote(&mut network);
    let asked = receivers(&mut network, 0, asks_to_relay);
    for member in column(1) {
        let asked = asked.clone();
        let is_silent = move || {
            let stand_in = asked.borrow().iter().copied().find(|id| id % COLUMNS == 1);
            member == relay || stand_in == Some(member)
        };
        network.impose(Rule::lose(member, 0).only(move |it| is_bundle(it) && is_silent()));
    }
    let signers = receivers(&mut network, 0, asks_signer);
    network.run_until(network.height() + 2);
    let stand_ins = asked.take().iter().filter(|id| *id % COLUMNS == 1).count();
    assert_eq!((stand_ins, signers.take()), (2, Vec::new()));
}

#[test]
fn a_relay_that_falls_silent_after_its_first_vote_is_replaced_in_mid_phase() {
    let mut network = relaying(1);
    let relay = leave_no_spare_vote(&mut network);
    network.run_for(Duration::from_millis(200));
    let sent = Rc::new(RefCell::new(Vec::new()));
    let held = sent.clone();
    let holding = network.impose(Rule::lose(relay, 0).only(move |message| {
        held.borrow_mut().extend(relayed_votes(message).into_iter().take(1));
        is_bundle(message)
    }));
    let signers = receivers(&mut network, 0, asks_signer);
    network.wait_for(|_| !sent.borrow().is_empty());
    network.lift(holding);
    network.transmit(relay, 0, &relay_votes(sent.take()));
    network.impose(Rule::lose(relay, 0).only(is_bundle));
    // Its silence in the next phase would give it away too.
    network.impose(Rule::lose(ALL, ALL).of_kinds([Kind::Commit]));
    network.impose(Rule::lose(ALL, 0).only(|message| {
        relayed_votes(message).first().is_some_and(|vote| is_commit(&vote.statement))
    }));
    let open = network.height().next();
    network.wait_for(|network| network.signed_by(0, open).iter().any(is_commit));
    assert_eq!(signers.take(), [0; 0]);
}

#[test]
fn nobody_skips_a_live_leader_when_many_lanes_and_relays_fall_silent() {
    let mut network = relaying(1);
    let pay = |network: &mut Simulation| {
        (0..8 * VALIDATORS).for_each(|turn| _ = network.pay_at(turn % VALIDATORS));
    };
    pay(&mut network);
    network.run_until(network.height().next());
    let leader = network.leader(Round(0));
    network.cut_power((1..=14).map(|step| (leader + step) % VALIDATORS).collect::<Group>());
    pay(&mut network);
    let sent = tap(&mut network);
    network.run_until(network.height().next());
    let skips = sent.take();
    let skips = skips.iter().filter_map(vote_in).filter(|it| it.statement.ballot == Ballot::Skip);
    let skips = skips.filter(|it| it.statement.round == Round(0)).count();
    assert_eq!((network.header_at(network.height()).round, skips), (Round(0), 0));
}

#[test]
fn a_relay_that_keeps_leaving_one_vote_out_is_given_up() {
    let mut network = relaying(1);
    let relay = leave_no_spare_vote(&mut network);
    let left_out = column(1).find(|id| *id != relay).unwrap() as u32;
    let rest = Rc::new(RefCell::new(Vec::new()));
    let held = rest.clone();
    network.impose(Rule::lose(relay, 0).only(move |message| {
        let (lost, kept): (Vec<_>, _) =
            relayed_votes(message).into_iter().partition(|vote| vote.signer.0 == left_out);
        held.borrow_mut().extend((!lost.is_empty()).then_some(kept));
        !lost.is_empty()
    }));
    let signers = receivers(&mut network, 0, asks_signer);
    let asked = [(); 6].map(|()| {
        let open = network.height().next();
        while network.height() < open {
            network.wait_for(|network| network.height() >= open || !rest.borrow().is_empty());
            for votes in rest.take() {
                network.transmit(relay, 0, &relay_votes(votes));
            }
        }
        signers.take().len()
    });
    assert!(asked[0] > 0 && asked[4..] == [0, 0], "signers asked a height: {asked:?}");
}

#[test]
fn a_node_that_votes_long_before_the_others_keeps_its_relays() {
    let mut network = relaying(1);
    let leader = network.leader(Round(0));
    let early = (leader + 1) % VALIDATORS;
    let late: Group = (0..VALIDATORS).filter(|id| ![leader, early].contains(id)).collect();
    network.run_for(Duration::from_millis(200));
    let asked = receivers(&mut network, early, asks_to_relay);
    network.hold(late, Thread::Executor);
    network.run_for(Duration::from_millis(450));
    assert_eq!(network.signed_by(early, network.height().next()).len(), 1);
    assert_eq!(asked.take().len(), 0);
}

#[test]
fn a_node_whose_neighbours_are_all_slow_to_answer_takes_no_column_directly() {
    let mut network = relaying(1);
    network.run_for(Duration::from_millis(200));
    let others: Group = (0..VALIDATORS).filter(|id| id % COLUMNS != 0).collect();
    let slow = Rule::new(others, 0, Effect::Lag(Duration::from_millis(150)));
    network.impose(slow);
    let is_own = |it: &Message| matches!(it, Message::Consensus(Consensus::Feed(Feed::Own)));
    let asked = receivers(&mut network, 0, is_own);
    network.run_until(network.height().next());
    network.run_for(Duration::from_millis(200));
    assert_eq!(asked.take().len(), 0);
}

#[test]
fn a_voter_that_the_quorum_waits_for_is_asked_only_after_the_time_that_answering_all_takes() {
    let mut network = relaying(1);
    leave_no_spare_vote(&mut network);
    while network.leader(Round(0)) >= 32 {
        network.run_until(network.height().next());
    }
    let (open, leader) = (network.height().next(), network.leader(Round(0)));
    let is_its_prepare = |it: &Message| {
        vote_in(it).is_some_and(|it| matches!(it.statement.ballot, Ballot::Prepare(_)))
    };
    network.impose(Rule::lose(32, ALL).only(is_its_prepare));
    network.wait_for(|it| it.signed_by(leader, open).len() > 1);
    let sent = tap(&mut network);
    let asks = |it: &Message| matches!(it, Message::Consensus(Consensus::Feed(Feed::Votes)));
    network.run_for(Duration::from_millis(100));
    assert!(!sent.take().iter().any(asks));
}
