//! Nodes that come back with an intact, old, torn or empty disk.

use std::time::Duration;

use keyturn_chain::{Height, Round};
use keyturn_crypto::{Scheme, Suite};
use keyturn_lab::sim::{Kind, Rule, RuleId, Seed, Simulation, Tactic};
use keyturn_protocol::sync::{Ask, Request};
use keyturn_protocol::{Consensus, Message, Standing};
use keyturn_storage::{ChainReader, ChainWriter};

use super::{running, setup};
use crate::{ALL, is_commit, seconds, skip, tap};

/// Less than a restarted node waits before it takes the chain to have stalled.
const BEFORE_THE_STALL: Duration = Duration::from_millis(2500);

fn is_catching_up(network: &Simulation, node: usize) -> bool {
    let status = network.status(node);
    matches!(status.standing, Standing::CatchingUp | Standing::Claiming) && !status.caught_up
}

/// Cuts off `laggard` with a second process of `liar`, and returns that process and the cut.
pub fn cut_off_with_a_twin(
    network: &mut Simulation,
    liar: usize,
    laggard: usize,
) -> (usize, RuleId) {
    let twin = network.add_twin(liar);
    // With seats only one of the two votes, and the other only answers.
    if !crate::has_seats(&setup(4)) {
        // A second process begins to sign only while the first is silent.
        network.pause(liar);
        network.start(twin);
        network.wait_until_voting(twin);
        network.resume(liar);
        network.wait_until_voting([liar, twin]);
    }
    let cut = network.impose(Rule::partition([laggard, twin]));
    network.start(twin);
    (twin, cut)
}

#[test]
fn a_wiped_node_gets_back_all_its_votes_of_every_round() {
    let mut network = running(2, 4);
    let open = network.height().next();
    network.impose(Rule::lose(0..3, ALL).of_kinds([Kind::Commit]));
    network.wait_for(|network| network.status(3).round == Round(3));
    let signed = network.signed_by(3, open);
    network.run_for(Duration::from_millis(150));

    network.wipe(3);
    network.start(3);
    network.resume_once_held_back(3);
    network.wait_until_voting(3);
    let record = network.record_of(3);
    assert!(signed.len() >= 5 && signed.iter().all(|statement| record.contains(statement)));

    network.heal();
    network.run_until(open + 2);
    assert_eq!(network.counts().equivocations, 0);
}

#[test]
fn a_restarted_node_does_not_count_itself_among_those_that_prove_the_height() {
    let mut network = running(3, 4);
    let (twin, cut) = cut_off_with_a_twin(&mut network, 0, 1);
    network.back_up(3);
    network.run_until(network.height() + 10);

    // A laggard and a liar's second process both stand at the height of the backup.
    network.restore(3);
    network.impose(Rule::partition([1, twin, 3]));
    network.lift(cut);
    network.start(3);
    network.run_while(BEFORE_THE_STALL, |network| is_catching_up(network, 3));

    network.heal();
    network.wait_until_voting(3);
}

#[test]
fn restored_nodes_do_not_vouch_for_each_other() {
    let mut network = running(4, 7);
    (1..6).for_each(|node| network.back_up(node));
    let cut = network.impose(Rule::partition(0));
    network.run_until(Height(15));

    // Each hears a quorum at the old height: the laggard, and four that have forgotten as it has.
    (1..6).for_each(|node| network.restore(node));
    network.impose(Rule::partition(6));
    network.lift(cut);
    network.start(1..6);
    network.run_while(BEFORE_THE_STALL, |network| (1..6).all(|node| is_catching_up(network, node)));
}

#[test]
fn a_paused_node_does_not_resume_on_a_stall_that_is_long_over() {
    let mut network = running(16, 4);
    network.kill(3);
    network.run_until(Height(10));
    let open = network.height().next();
    let stall = network.impose(Rule::lose(ALL, ALL).of_kinds([Kind::Commit]));
    network.start(3);
    network.run_for(BEFORE_THE_STALL);
    assert_eq!(network.status(3).open_height, open);

    // It asks whether the others have stalled too, and is paused before they all say so.
    let sent = tap(&mut network);
    let is_inquiry = |sent: &Message| matches!(sent, Message::Consensus(Consensus::Inquiry(_)));
    let is_yes = |sent: &&Message| matches!(sent, Message::Consensus(Consensus::Answer(answer)) if answer.report.open_height == open);
    network.wait_for(|_| sent.borrow().iter().any(is_inquiry));
    network.pause(3);
    network.wait_for(|_| sent.borrow().iter().filter(is_yes).count() >= 3);

    // Beside those answers it finds votes from far ahead, and nothing that would move its chain.
    network.impose(Rule::lose(ALL, 3).of_kinds([Kind::Commit, Kind::Certificate, Kind::Sync]));
    network.lift(stall);
    network.run_until(open + 5);
    network.resume(3);
    network.wait_for(|network| is_catching_up(network, 3));
    network.run_while(seconds(10), |network| network.signed_by(3, open).is_empty());

    network.heal();
    network.wait_until_voting(3);
}

#[test]
fn a_record_that_was_found_rolled_back_stays_lost_through_a_second_restart() {
    let mut network = running(5, 4);
    let open = network.height().next();
    network.back_up(3);
    network.impose(Rule::lose(ALL, ALL).of_kinds([Kind::Commit]));
    network.wait_for(|network| network.status(0).round == Round(2));
    network.restore(3);
    network.start(3);
    network.wait_for(|network| network.status(3).record_lost);
    network.run_for(seconds(1));

    // By now its record holds all that its peers can show.
    network.kill(3);
    network.start(3);
    network.run_while(seconds(10), |network| network.status(3).record_lost);

    network.heal();
    network.wait_for(|network| !network.status(3).record_lost);
    assert!(network.status(3).open_height >= open + 2);
}

#[test]
fn old_votes_that_a_peer_replays_are_no_sign_of_a_twin() {
    let mut network = running(6, 4);
    network.corrupt(0, [Tactic::LieInRecovery, Tactic::Replay]);
    network.kill(3);
    network.start(3);
    network.wait_until_voting(1..4);

    network.run_while(seconds(120), |network| {
        (1..4)
            .map(|node| network.status(node))
            .all(|status| status.standing == Standing::Voting && !status.record_lost)
    });
}

#[test]
fn a_twin_stops_signing() {
    let mut network = running(7, 4);
    let twin = network.add_twin(3);
    network.skew_clock(twin, 1_000_000, 7);
    network.start(twin);

    let has_stopped = |network: &Simulation, node| network.status(node).standing == Standing::Twin;
    network.wait_for(|network| has_stopped(network, 3) || has_stopped(network, twin));
    network.run_until(network.height() + 5);
}

#[test]
fn a_power_cut_of_all_needs_no_operator() {
    let mut network = running(8, 7);
    network.set_load(50);
    for lasted in (0..500).step_by(35) {
        network.run_for(Duration::from_millis(lasted));
        network.cut_power(0..7);
        network.start(0..7);
        let height = network.height();
        assert!(network.wait_for(|network| network.height() > height + 1) < seconds(10));
    }
    network.audit();
}

#[test]
fn a_third_with_lost_records_is_held_back_until_operators_decide() {
    let mut network = running(9, 4);
    network.kill(0..4);
    network.lose_record(2);
    network.lose_record(3);
    network.start(0..4);
    let is_held = |network: &Simulation| {
        (2..4).all(|node| network.status(node).standing == Standing::HeldBack)
    };
    network.wait_for(is_held);
    network.run_while(seconds(30), is_held);

    network.overrule(2..4);
    network.run_until(network.height() + 5);
}

#[test]
fn kills_around_the_disk_write_leave_one_value_signed_under_both_schemes() {
    let mut network = Simulation::with(Seed(10), setup(4));
    network.register_keys(0..4, Scheme::ML_DSA_65);
    network.schedule(Suite::HYBRID, Height(20));
    network.run_until(Height(20));
    assert_eq!(network.suite_at(Height(20)), Suite::HYBRID);

    // With one down the chain waits for the victim, which so resumes in the round of its death.
    network.kill(0);
    network.set_load(50);
    for attempt in 0..40 {
        network.wait_until_voting(1..4);
        network.run_for(Duration::from_millis(attempt * 37 % 600));
        network.tear_next_write(3, attempt as usize % 4);
        network.wait_for(|network| !network.is_up(3));
        network.start(3);
    }
    network.run_until(network.height() + 2);
    assert_eq!(network.counts().equivocations, 0);
}

#[test]
fn every_disk_may_be_lost_in_turn_while_the_chain_moves() {
    let mut network = running(11, 4);
    network.set_load(30);
    for node in 0..4 {
        network.run_for(seconds(10));
        network.wipe(node);
        network.start(node);
        network.wait_until_voting(node);
    }
    network.run_for(seconds(5));
    assert!((0..4).all(|node| !network.status(node).record_lost));
    network.audit();
}

#[test]
fn a_node_catches_up_past_peers_that_lie_stall_or_leave() {
    let mut network = running(12, 10);
    network.set_load(30);
    network.wipe(9);
    network.corrupt(0, [Tactic::LieInSync, Tactic::LieInRecovery]);
    network.run_until(Height(70));

    network.impose(Rule::lose(1, 9).of_kinds([Kind::Sync]));
    network.start(9);
    network.run_for(Duration::from_millis(400));
    network.cut_power(2);
    assert!(network.wait_until_voting(9) < seconds(10));
    network.audit();
}

#[test]
fn a_node_that_lost_the_only_copy_of_a_block_helps_to_decide_it_again() {
    let mut network = running(13, 4);
    let open = network.height().next();
    network.back_up(3);
    network.impose(Rule::lose(ALL, 0..3).of_kinds([Kind::Commit, Kind::Certificate, Kind::Sync]));
    network.wait_for(|network| !network.signed_by(3, open + 1).is_empty());
    network.run_for(Duration::from_millis(200));

    // Its peers show it a vote of the next height, and the quorum needs it at this one.
    network.restore(3);
    network.kill(0);
    network.heal();
    network.start(3);
    network.resume_once_held_back(3);
    network.run_until(open + 2);
}

#[test]
fn old_bodies_come_from_peers_that_took_no_part_in_the_catching_up() {
    let mut network = running(14, 7);
    network.set_load(30);
    let cut = network.impose(Rule::lose(ALL, 6));
    network.run_until(Height(70));

    // It takes a snapshot from one peer, and is in step before it hears of the others again.
    let quiet = network.impose(Rule::lose(1..6, 6));
    network.impose(Rule::lose(6, 0).only(|message| {
        matches!(message, Message::Request(Request { ask, .. }) if matches!(ask.plain(), Ask::Bodies { first, .. } if first < Height(50)))
    }));
    network.lift(cut);
    network.wait_for(|network| {
        network.height() > Height(80) && network.status(6).open_height > network.height()
    });
    network.lift(quiet);

    let is_whole = |network: &Simulation| network.chain_of(6).extent().bodies_from <= Height(1);
    assert!(!is_whole(&network));
    assert!(network.wait_for(is_whole) < seconds(30));
}

#[test]
fn a_node_that_lost_the_only_prepare_certificate_helps_to_form_it_again() {
    let mut network = running(15, 4);
    let (open, leader) = (network.height().next(), network.leader(Round(0)));
    let (gone, victim) = ((leader + 1) % 4, (leader + 2) % 4);
    network.kill(gone);
    network.impose(Rule::lose(victim, ALL).of_kinds([Kind::Prepare, Kind::Certificate]));
    network.wait_for(|network| network.signed_by(victim, open).contains(&skip(open, 1)));
    network.run_for(Duration::from_millis(200));

    // Its peers show it its commit, so it cannot skip round 0, and they never saw its prepare.
    assert!(network.signed_by(victim, open).iter().any(is_commit));
    network.wipe(victim);
    network.heal();
    network.start(victim);
    network.resume_once_held_back(victim);
    network.run_until(open + 2);
    assert_eq!(network.counts().equivocations, 0);
}

#[test]
fn a_node_that_alone_committed_a_handover_and_lost_its_data_helps_to_decide_it_again() {
    let (mut network, handover) = (running(4, 4), Height(19));
    network.register_keys(0..4, Scheme::ML_DSA_65);
    network.schedule(Suite::HYBRID, handover.next());
    network.wait_for(|network| (0..4).all(|node| network.status(node).open_height == handover));
    network.impose(Rule::lose(ALL, 1..4).of_kinds([Kind::Commit, Kind::Certificate, Kind::Sync]));
    network.wait_for(|network| network.status(0).open_height > handover);
    assert!(network.chain_of(0).anchor().unwrap().is_none(), "its peers may never get that block");

    network.wipe(0);
    network.kill(3);
    network.heal();
    network.start(0);
    network.resume_once_held_back(0);
    network.run_until(handover + 3);
    let anchor = network.chain_of(0).anchor().unwrap().unwrap();
    assert_eq!(anchor.header.height, handover);
    network.audit();
}

#[test]
fn voters_commit_their_own_copy_of_a_block_whose_body_no_peer_can_give() {
    let mut offered_snapshots = 0;
    for (height, restarts) in
        (7..14).flat_map(|height| [(Height(height), false), (Height(height), true)])
    {
        let mut network = running(4, 4);
        network.wait_for(|network| (0..4).all(|node| network.status(node).open_height == height));
        network.impose(Rule::lose(ALL, 1..4).of_kinds([
            Kind::Commit,
            Kind::Certificate,
            Kind::Recovery,
        ]));
        let no_sync = network.impose(Rule::lose(ALL, 1..4).of_kinds([Kind::Sync]));
        network.wait_for(|network| network.status(0).open_height > height);
        network.run_for(seconds(1));
        // The one node that has committed it now offers the header, and perhaps the state after it.
        network.chain_of(0).prune_bodies(height.next());
        offered_snapshots += usize::from(network.chain_of(0).snapshots().contains(&height));
        if restarts {
            network.kill(1..4);
            network.start(1..4);
        }

        network.lift(no_sync);
        network.run_for(seconds(10));
        network.heal();
        network.run_until(height + 5);
        let holds_it = |node| network.chain_of(node).body_bytes(height).unwrap().is_some();
        assert_eq!([0, 1, 2, 3].map(holds_it), [true; 4], "who holds body {height}");
        network.audit();
    }
    assert!(offered_snapshots > 0);
}
