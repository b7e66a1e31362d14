//! A lost signing record beside a second fault: a standby that lags, a dead or keyless leader, or
//! more lost records.

use std::cell::RefCell;
use std::time::Duration;

use keyturn_chain::{Ballot, Height, Round, ValidatorId};
use keyturn_crypto::Scheme;
use keyturn_lab::sim::{Group, Kind, Rule, Seed, Setup, Simulation};
use keyturn_protocol::sync::{Ask, Request};
use keyturn_protocol::{Consensus, Message, Report, Standing};
use keyturn_storage::ChainReader;

use super::restarts::cut_off_with_a_twin;
use super::{running, running_with, setup};
use crate::{ALL, is_commit, seconds, tap, vote_in};

const MOMENT: Duration = Duration::from_millis(200);

/// One validator is down and misses round 0. Of the other three only one gets the prepare
/// certificate. It signs commit, and loses its record. Returns the leader and that one, too.
fn with_a_lost_prepare_certificate() -> (Simulation, Height, usize, usize) {
    let mut network = running(15, 4);
    let (open, leader) = (network.height().next(), network.leader(Round(0)));
    let (absent, victim, other) = ((leader + 1) % 4, (leader + 2) % 4, (leader + 3) % 4);
    network.kill(absent);
    network.impose(Rule::lose(ALL, [leader, other]).of_kinds([Kind::Prepare, Kind::Certificate]));
    network.wait_for(|network| network.signed_by(victim, open).iter().any(is_commit));
    network.run_for(MOMENT);
    network.lose_record(victim);
    (network, open, leader, victim)
}

/// The story of seed 9075997. The one that was absent has to take the leader's place in the
/// certificate, though it never sees the proposal.
#[test]
fn a_prepare_certificate_forms_again_with_a_voter_that_missed_the_proposal() {
    let (mut network, open, leader, victim) = with_a_lost_prepare_certificate();
    network.kill(leader);
    network.run_for(MOMENT);
    network.heal();
    network.start(Group::from(0..4) - leader.into());
    network.resume_once_held_back(victim);
    assert!(network.wait_for(|network| network.height() >= open + 2) < seconds(30));
    assert_eq!(network.header_at(open).round, Round(0));
    assert_eq!(network.counts().equivocations, 0);
    let (absent, ballot) = ((leader + 1) % 4, Ballot::Prepare(network.header_at(open).hash()));
    let signed = network.signed_by(absent, open);
    assert!(signed.iter().any(|it| (it.round, it.ballot) == (Round(0), ballot)), "{signed:?}");
}

#[test]
fn a_node_that_has_lost_its_keys_repeats_the_votes_in_its_record() {
    let (mut network, open, leader, victim) = with_a_lost_prepare_certificate();
    network.withhold_keys(leader, Scheme::ED25519);
    network.run_for(MOMENT);
    network.heal();
    let sent = tap(&mut network);
    network.start(0..4);
    network.resume_once_held_back(victim);
    network.run_until(open + 2);

    let is_leaders_prepare = |message: &Message| {
        vote_in(message).is_some_and(|vote| {
            vote.signer == ValidatorId(leader as u32)
                && matches!(vote.statement.ballot, Ballot::Prepare(_))
        })
    };
    assert!(sent.borrow().iter().any(is_leaders_prepare));
    assert_eq!(network.status(leader).standing, Standing::MissingKey(Scheme::ED25519));
}

/// The story of seed 62043466. The wiped node cannot skip the round in which it signed commit. The
/// standby has prepared there but lacks the block, and its last holder cannot prove itself to peers.
#[test]
fn a_quorum_takes_a_prepared_block_from_its_last_holder_though_that_has_no_keys() {
    let (absent, wiped, holder, active, standby) = (0, 1, 2, 3, 4);
    let mut network = Simulation::found(Seed(1), Setup { outliers: false, ..setup(4) });
    network.add_standby(active);
    network.start(0..5);
    network.run_until(Height(5));
    network.kill(standby);
    network.wait_for(|network| {
        let open = network.height().next();
        network.leader(Round(0)) == wiped && network.signed_by(wiped, open).is_empty()
    });
    let open = network.height().next();
    network.wait_for(|network| (0..4).all(|node| network.status(node).open_height == open));
    network.impose(Rule::lose(ALL, absent).only(|message| Kind::of(message) != Kind::Commit));
    network.impose(Rule::lose(ALL, active).of_kinds([Kind::Prepare, Kind::Certificate]));
    network.wait_for(|network| network.signed_by(wiped, open).iter().any(is_commit));
    network.run_for(MOMENT);
    network.withhold_keys(holder, Scheme::ED25519);
    network.kill([holder, active]);
    network.wipe(wiped);
    network.heal();
    network.start([wiped, holder, standby]);
    network.resume_once_held_back(wiped);
    network.run_until(open);

    network.return_keys(holder);
    network.run_until(open + 2);
    network.audit();
}

#[test]
fn the_mark_of_a_node_that_resumed_a_stall_is_gone_three_blocks_later() {
    let setup = Setup { epoch_blocks: 100, outliers: false, ..setup(7) };
    let mut network = running_with(1, setup);
    // Its peers do not vote when they first answer, so those answers cannot clear the mark.
    network.kill(0..7);
    network.lose_record(0);
    network.lose_record(1);
    network.start(0..6);
    let stalled_at = network.height().next();
    network.wait_for(|network| network.status(1).standing == Standing::HeldBack);
    network.resume_once_held_back(0);
    network.overrule(1);
    network.run_until(stalled_at + 2);
    network.run_for(MOMENT);

    // With their marks, they would be held back again.
    network.kill(0..2);
    network.start(0..2);
    network.run_until(network.height() + 3);
}

/// Two processes with one validator's keys play the liar, one on each side of a partition.
#[test]
fn one_liar_and_one_lost_disk_cause_no_fork() {
    let (liar, holder, laggard, wiped) = (0, 1, 2, 3);
    let mut network = running(3, 4);
    let (_, cut) = cut_off_with_a_twin(&mut network, liar, laggard);
    network.run_until(network.height() + 10);

    network.wipe(wiped);
    network.impose(Rule::partition([liar, holder]));
    network.lift(cut);
    network.start(wiped);
    let is_held = |network: &Simulation| network.status(wiped).standing == Standing::HeldBack;
    network.wait_for(is_held);
    network.run_while(seconds(30), is_held);
    assert!(!network.status(wiped).caught_up);
}

#[test]
fn a_wiped_node_waits_for_a_dead_one_and_then_needs_no_operator() {
    let mut network = running(17, 4);
    network.kill(0);
    network.wipe(3);
    network.start(3);
    let is_held = |network: &Simulation| network.status(3).standing == Standing::HeldBack;
    network.wait_for(is_held);
    network.run_while(seconds(30), is_held);

    network.start(0);
    network.wait_until_voting(0..4);
}

#[test]
fn a_standby_that_lacks_the_blocks_of_a_lone_validator_goes_on_once_the_other_node_is_back() {
    let mut network = Simulation::found(Seed(1), setup(1));
    let (active, standby) = (0, network.add_standby(0));
    network.start(active);
    network.run_until(Height(5));
    network.kill(active);
    network.start(standby);

    // Going on from its own height would undo blocks that have committed.
    let tip = network.height();
    network.run_while(seconds(30), |network| network.height() == tip);
    assert_eq!(network.status(standby).open_height, Height(1));

    network.start(active);
    network.run_until(tip + 5);
    network.audit();
}

/// The liar on machine 0 answers each inquiry that it votes at `open_height`, and shows nothing.
fn claim_height(network: &mut Simulation, sent: &RefCell<Vec<Message>>, open_height: Height) {
    network.run_for(Duration::from_millis(20));
    for message in sent.take() {
        let Message::Consensus(Consensus::Inquiry(inquiry)) = message else { continue };
        let (signer, committee) = (ValidatorId(0), network.committee_at(open_height).hash());
        let (voting, record_lost, shown) = (true, false, Vec::new());
        let report = Report { inquiry, signer, open_height, committee, voting, record_lost, shown };
        let answer = report.sign(&network.genesis().hash(), &network.signer_of(0));
        let asker = if inquiry.about == Some(ValidatorId(3)) { 4 } else { 2 };
        network.transmit(0, asker, &Message::Consensus(Consensus::Answer(Box::new(answer))));
    }
}

/// The core's own tests go on to the fork.
#[test]
fn a_standby_that_lags_does_not_let_a_wiped_node_sign_where_it_has_signed() {
    let (liar, laggard, wiped, active, standby) = (0, 1, 2, 3, 4);
    let setup = Setup { epoch_blocks: 100, outliers: false, ..setup(4) };
    let mut network = Simulation::found(Seed(1), setup);
    network.add_standby(active);
    network.start(0..5);
    network.run_until(Height(6));
    network.corrupt(liar, []);
    // A recent vote that a peer or a certificate could show would make rule R4 wait for another height.
    let unheard = network.impose(Rule::lose(wiped, ALL));
    network.run_until(Height(9));
    let h = network.height().next();
    network.wait_for(|network| (0..5).all(|node| network.status(node).open_height == h));
    network.lift(unheard);

    // The laggard and the standby stay at h. The active node signs at h + 1, and the third at h + 2.
    network.impose(Rule::lose([laggard, standby], ALL).both_ways());
    network.impose(Rule::lose(ALL, active).only(move |message| {
        matches!(Kind::of(message), Kind::Sync | Kind::Certificate)
            || vote_in(message)
                .is_some_and(|it| it.statement.height > h && is_commit(&it.statement))
    }));
    network.wait_for(|network| !network.signed_by(wiped, h + 2).is_empty());
    assert!(network.signed_by(active, h + 2).is_empty());
    network.kill(active);
    network.wipe(wiped);
    network.impose(Rule::lose(liar, ALL).only(|_| true));
    network.run_for(MOMENT);
    network.heal();

    // The liar says that it is at h too, so the standby resumes there. Then the wiped node asks.
    let is_claim = move |message: &Message, height| {
        matches!(message, Message::Consensus(Consensus::Answer(it))
            if it.report.open_height == height && it.report.shown.is_empty())
    };
    let hidden = network.impose(Rule::lose(liar, ALL).only(move |it| !is_claim(it, h)));
    let (sent, deadline) = (tap(&mut network), network.now() + seconds(60));
    while !network.is_up(standby) || network.status(standby).standing != Standing::Voting {
        assert!(network.now() < deadline, "the standby does not resume");
        claim_height(&mut network, &sent, h);
    }
    assert_eq!(network.status(standby).open_height, h);
    network.start(wiped);
    (0..75).for_each(|_| claim_height(&mut network, &sent, h));
    // The certificate of h + 1 will hold it back too, but nothing ensures that a certificate has its vote.
    let standing = network.status(wiped).standing.clone();
    assert!(!matches!(standing, Standing::Waiting(from) if from <= h + 2), "{standing:?}");

    network.lift(hidden);
    network.impose(Rule::lose(liar, ALL).only(move |it| {
        matches!(it, Message::Consensus(Consensus::Answer(_))) && !is_claim(it, h + 2)
    }));
    while network.height() < h + 2 {
        assert!(network.now() < deadline, "the chain does not go on");
        claim_height(&mut network, &sent, h + 2);
    }
}

#[test]
fn a_laggards_answer_does_not_clear_the_mark_of_a_validator_that_is_a_quorum_by_itself() {
    let mut network = running_with(1, Setup { weights: vec![1, 7], ..setup(2) });
    network.impose(Rule::lose(1, 0).only(|sent| Kind::of(sent) != Kind::Recovery));
    network.run_until(network.height() + 3);
    network.lose_record(1);
    network.start(1);
    network.resume_once_held_back(1);
    network.wait_for(|network| network.status(1).standing == Standing::Voting);
    assert!(network.status(1).record_lost);
    if crate::has_seats(&setup(4)) {
        network.wait_for(|network| network.holds_seat(1));
    }
    network.run_until(network.height() + 3);
    assert!(!network.status(1).record_lost);
}

#[test]
fn nodes_that_are_resumed_below_a_verified_header_sign_no_other_block_there() {
    let mut network = running(1, 4);
    (1..4).for_each(|node| network.back_up(node));
    network.run_until(network.height() + 4);
    network.kill(1..4);
    (1..4).for_each(|node| network.copy_back(node));
    network.impose(Rule::lose(ALL, 0).only(|message| {
        matches!(message, Message::Request(Request { ask: Ask::Part { .. }, .. }))
    }));
    network.run_for(seconds(1));
    network.chain_of(0).prune_bodies(network.height().next());
    network.start(1..4);
    let lacks_blocks = |network: &Simulation, node| {
        network.status(node).standing == Standing::HeldBack
            && network.chain_of(node).extent().headers > network.status(node).open_height
    };
    network.wait_for(|network| (1..4).all(|node| lacks_blocks(network, node)));
    network.kill(0);
    // They run as before. The judge would end the run at their first forgetful skip.
    (1..4).for_each(|node| network.corrupt(node, []));
    network.overrule(1..4);

    let open = network.status(1).open_height;
    let committed = network.header_at(open).hash();
    network.run_while(seconds(20), |network| {
        let mut signed = (1..4).flat_map(|node| network.signed_by(node, open));
        !signed.any(|it| matches!(it.ballot, Ballot::Prepare(block) if block != committed))
    });
}
