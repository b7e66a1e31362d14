//! Committees that are large enough to relay their votes, with relays that die or lie.

use std::time::Duration;

use keyturn_chain::{Ballot, Height, Round};
use keyturn_lab::sim::timed::{Moment, Name, Scenario, Thread};
use keyturn_lab::sim::{Group, Kind, Rule, Setup, Simulation};
use keyturn_protocol::{Attendance, Consensus, Feed, Item, Message};

use crate::predictions::scenario;
use crate::{ALL, is_commit, items_in, relay_votes, relayed_votes, running_with, tap, vote_in};

pub const VALIDATORS: usize = 49;
pub const COLUMNS: usize = 5;
/// Just under a third, so that a quorum needs every other vote.
pub const FAULTY: std::ops::Range<usize> = 0..16;

/// All are near each other, and have had time to choose their relays.
pub fn relaying(seed: u64) -> Simulation {
    let latency = Duration::from_millis(4);
    let mut network =
        running_with(seed, Setup { latency, outliers: false, ..Setup::new(VALIDATORS) });
    network.run_until(network.height() + 3);
    network
}

pub fn column(index: usize) -> impl Iterator<Item = usize> + Clone {
    (index % COLUMNS..VALIDATORS).step_by(COLUMNS)
}

pub fn is_bundle(message: &Message) -> bool {
    matches!(items_in(message), [Item::Vote(_), ..])
}

pub fn is_relayed_lead(message: &Message) -> bool {
    matches!(items_in(message), [Item::Draft(..) | Item::Proposal(_), ..])
}

fn is_request(message: &Message) -> bool {
    matches!(message, Message::Consensus(Consensus::Feed(_)))
}

/// The copies that are sent over the next few blocks, of messages that are `counted`.
fn count_a_block(network: &mut Simulation, counted: fn(&Message) -> bool) -> usize {
    let sent = tap(network);
    network.run_until(network.height() + 4);
    sent.take().iter().filter(|message| counted(message)).count() / 4
}

/// The longest time between two of the next `blocks`.
fn longest_gap(network: &mut Simulation, blocks: u64) -> Duration {
    let gap = |_| {
        let next = network.height().next();
        network.wait_for(|network| network.height() >= next)
    };
    (0..blocks).map(gap).max().unwrap()
}

#[test]
fn votes_take_half_the_messages_and_everyone_is_still_seen_to_vote() {
    let mut network = relaying(1);
    let messages = count_a_block(&mut network, |it| vote_in(it).is_some() || is_bundle(it));
    assert!(messages < VALIDATORS * (VALIDATORS - 1), "{messages}");
    assert_eq!(count_a_block(&mut network, is_request), 0);
    assert!(network.status(0).attendance.values().all(|it| *it == Attendance::Voting));
}

#[test]
fn relays_that_lose_power_cost_no_round() {
    let mut network = relaying(2);
    let leader = network.leader(Round(0));
    let dead: Group = (1..=FAULTY.len()).map(|step| (leader + step) % VALIDATORS).collect();
    network.cut_power(dead);
    assert!(longest_gap(&mut network, 1) < Duration::from_millis(700));
    assert_eq!(network.header_at(network.height()).round, Round(0));

    network.run_until(network.height() + 3);
    assert!(count_a_block(&mut network, is_bundle) > 0);
    assert_eq!(count_a_block(&mut network, is_request), 0);
}

#[test]
fn a_neighbour_stands_in_for_a_silent_relay_and_no_signer_is_asked() {
    let mut network = relaying(8);
    network.kill(FAULTY);
    network.run_until(network.height() + 4);
    network.impose(Rule::lose(FAULTY.end, ALL).only(is_bundle));
    let sent = tap(&mut network);
    network.run_until(network.height() + 2);
    let feed = |message| match message {
        Message::Consensus(Consensus::Feed(feed)) => Some(feed),
        _ => None,
    };
    let feeds: Vec<_> = sent.take().into_iter().filter_map(feed).collect();
    let asks_signer = |feed: &Feed| matches!(feed, Feed::Own | Feed::Votes);
    assert!(!feeds.is_empty() && !feeds.iter().any(asks_signer), "{feeds:?}");
}

#[test]
fn a_leader_writes_to_its_own_column_first_and_to_each_peer_once() {
    let mut network = relaying(9);
    network.run_for(Duration::from_millis(200));
    let sent = tap(&mut network);
    network.run_until(network.height().next());
    let is_draft = |message| match message {
        Message::Consensus(Consensus::Draft(_)) => Some(true),
        Message::Consensus(Consensus::Proposal(_)) => Some(false),
        _ => None,
    };
    let leads: Vec<_> = sent.take().into_iter().filter_map(is_draft).collect();
    let before_the_proposal = leads.iter().take_while(|is_draft| **is_draft).count();
    assert!((1..VALIDATORS / 4).contains(&before_the_proposal), "{leads:?}");
    assert_eq!(leads.len(), 2 * (VALIDATORS - 1));
}

#[test]
fn a_proposal_that_no_relay_passes_on_comes_from_its_leader() {
    let mut network = relaying(10);
    network.impose(Rule::lose(ALL, ALL).only(is_relayed_lead));
    for _ in 0..6 {
        assert!(longest_gap(&mut network, 1) < Duration::from_millis(700));
        assert_eq!(network.header_at(network.height()).round, Round(0));
    }
}

#[test]
fn a_leader_is_not_skipped_for_the_silence_of_its_columns_relay() {
    let mut network = relaying(11);
    let column: Group = (1..VALIDATORS).step_by(5).collect();
    network.impose(Rule::lose(column, 0).only(is_bundle));
    let sent = tap(&mut network);
    network.run_until(network.height() + 40);
    let sent = sent.take();
    assert!(sent.iter().filter_map(vote_in).all(|vote| vote.statement.ballot != Ballot::Skip));
}

#[test]
fn on_machines_that_take_time_a_power_cut_of_relays_leaves_no_long_gap() {
    let prediction = scenario(Name::PowerCut, 64, 4).predict(1);
    assert!(prediction.longest_gap < 750.0 && prediction.unanswered == 0, "{prediction}");
}

#[test]
fn blocks_keep_their_pace_even_if_no_relay_delivers() {
    let mut network = relaying(6);
    network.impose(Rule::lose(ALL, ALL).only(is_bundle));
    for _ in 0..6 {
        assert!(longest_gap(&mut network, 1) < Duration::from_millis(700));
        assert_eq!(network.header_at(network.height()).round, Round(0));
    }
}

#[test]
fn a_node_whose_relays_fail_gets_the_commits_of_peers_that_have_moved_on() {
    let mut network = relaying(7);
    network.impose(Rule::lose(ALL, 0).only(|message| {
        relayed_votes(message).iter().any(|it| is_commit(&it.statement))
            || matches!(Kind::of(message), Kind::Sync | Kind::Certificate)
    }));
    let next = network.height() + 2;
    network.run_until(next);
    let behind = network.wait_for(|network| network.status(0).open_height > next);
    assert!(behind < Duration::from_millis(200));
}

#[test]
fn relays_that_hold_votes_back_are_replaced() {
    let mut network = relaying(3);
    network.impose(Rule::lose(FAULTY, ALL).only(is_bundle));
    assert!(count_a_block(&mut network, is_request) > 0);
    assert!(longest_gap(&mut network, 25) < Duration::from_millis(1200));
    assert!(longest_gap(&mut network, 10) < Duration::from_millis(560));
}

#[test]
fn a_relay_that_forges_votes_gets_no_honest_signer_blamed() {
    let mut network = relaying(4);
    let sent = tap(&mut network);
    FAULTY.for_each(|liar| network.corrupt(liar, []));
    let end = network.height() + 10;
    let mut forged = 0;
    while network.height() < end {
        // Its copies, a height early, are there before the true ones.
        for message in sent.take().into_iter().step_by(50) {
            let mut votes = relayed_votes(&message);
            votes.retain(|vote| {
                !FAULTY.contains(&(vote.signer.0 as usize)) && vote.signatures.0[0] != 0
            });
            if votes.is_empty() {
                continue;
            }
            for vote in &mut votes {
                (vote.statement.height, vote.signatures.0[0]) = (network.height() + 2, 0);
            }
            forged += votes.len();
            let bundle = relay_votes(votes);
            FAULTY.for_each(|liar| network.transmit(liar, FAULTY.end..VALIDATORS, &bundle));
        }
        network.run_for(Duration::from_millis(250));
    }
    // The judge fails a run in which a node accuses an honest peer.
    assert!(forged > 0 && network.height() > Height(15));
    assert!(longest_gap(&mut network, 5) < Duration::from_millis(560));
}

#[test]
fn a_peer_that_asks_for_no_feed_gets_and_sends_every_vote_directly() {
    let mut network = relaying(5);
    network.kill(FAULTY);
    let old = FAULTY.end..FAULTY.end + 10;
    network.kill(old.clone());
    let is_of_relays = |message: &Message| {
        let Message::Consensus(message) = message else { return false };
        matches!(
            message,
            Consensus::Feed(_)
                | Consensus::Relayed(_)
                | Consensus::Vouch(_)
                | Consensus::Want(keyturn_protocol::Want::Drafted(_))
        )
    };
    network.impose(Rule::lose(old.clone(), ALL).both_ways().only(is_of_relays));
    network.start(old.clone());
    network.wait_until_voting(old);
    network.run_until(network.height() + 5);

    assert!(count_a_block(&mut network, is_bundle) > 0);
    assert_eq!(count_a_block(&mut network, is_request), 0);
}

#[test]
fn a_stalled_node_repeats_its_requests_to_relays_since_one_may_have_been_lost() {
    let mut network = relaying(10);
    network.kill(0..FAULTY.end + 1);
    network.run_for(Duration::from_secs(20));
    let sent = tap(&mut network);
    network.run_for(Duration::from_secs(6));
    let live = VALIDATORS - FAULTY.len() - 1;
    assert!(sent.take().iter().filter(|it| is_request(it)).count() >= live * (live - 1));
}

#[test]
fn relays_send_at_once_what_is_needed_but_gather_spare_votes() {
    let times = [1, 2, 3, 4].map(|seed| {
        let prediction = Scenario { seed, ..scenario(Name::Calm, 64, 3) }.predict(1);
        let era = &prediction.eras[0];
        assert!(era.sent_by_kind["other"].0 < 36.0, "{prediction}");
        // The heaviest votes are verified first, so that a quorum takes fewer.
        assert!(era.cpu_by_thread[&Thread::Checks] < 8.7, "{prediction}");
        (era.moments[&Moment::PrepareSigned].p50, era.moments[&Moment::Decided].p50)
    });
    let decided = times.map(|(_, decided)| decided);
    assert!(decided.iter().sum::<f64>() / 4.0 < 168.0, "blocks were decided after {decided:?} ms");
    // This leaves out the leader's wait and the execution, in which relays of votes have no part.
    let voting = times.map(|(prepared, decided)| decided - prepared);
    assert!(voting.iter().sum::<f64>() / 4.0 < 108.0, "two phases of votes took {voting:?} ms");
}
