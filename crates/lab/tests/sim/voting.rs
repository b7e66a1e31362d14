//! The voting rules, in the corners where drafts of them forked or halted.

use std::collections::HashMap;
use std::time::Duration;

use keyturn_chain::{Ballot, Height, Round, Statement, Vote, encode};
use keyturn_crypto::{Hash, Scheme, Suite};
use keyturn_lab::sim::{Kind, Rule, Schemes, Seed, Setup, Simulation, Tactic};
use keyturn_protocol::{Consensus, Message};

use crate::{ALL, is_commit, running, seconds, skip, steady, tap, vote_in};

#[test]
fn a_timeout_skips_the_earlier_rounds_too() {
    let mut network = running(1, 4);
    let open = network.height().next();
    network.impose(Rule::lose(ALL, ALL).of_kinds([Kind::Proposal, Kind::Certificate]));
    network.impose(
        Rule::lose(ALL, 3)
            .only(|message| vote_in(message).is_some_and(|vote| vote.statement.round < Round(2))),
    );

    // It goes from round 0 straight to round 3, and never sees a vote of round 1.
    network.wait_for(|network| network.signed_by(3, open).contains(&skip(open, 3)));
    assert!(network.signed_by(3, open).contains(&skip(open, 1)));

    network.heal();
    network.run_until(open + 2);
}

#[test]
fn a_forged_vote_does_not_make_the_true_ones_wait() {
    let mut network = running(1, 4);
    let (open, liar) = (network.height().next(), network.leader(Round(0)));
    let honest = [1, 2, 3].map(|step| (liar + step) % 4);
    network.corrupt(liar, []);
    let mut forged = network.sign_as(liar, skip(open, 0)).unwrap();
    forged.signatures.0[0] ^= 1;
    network.transmit(liar, honest, &Message::Consensus(Consensus::Vote(forged)));
    network.impose(Rule::lose(liar, ALL));

    // With the forged skip, any two true ones look like a quorum, and the third like a spare.
    network
        .wait_for(|network| honest.iter().all(|&node| !network.signed_by(node, open).is_empty()));
    let all_move_on =
        |network: &Simulation| honest.iter().all(|&node| network.status(node).round > Round(0));
    assert!(network.wait_for(all_move_on) < Duration::from_millis(150));
}

#[test]
fn a_prepare_certificate_outlasts_a_power_cut_that_keeps_one_signer_down() {
    let mut network = running(2, 4);
    let (open, gone) = (network.height().next(), network.leader(Round(0)));
    let [a, b, deaf] = [1, 2, 3].map(|step| (gone + step) % 4);
    network.impose(Rule::lose(ALL, deaf));
    network.impose(Rule::lose(ALL, ALL).of_kinds([Kind::Commit]));
    network.wait_for(|network| {
        let commits = |node| network.signed_by(node, open).iter().any(is_commit);
        commits(a) && commits(b) && network.signed_by(deaf, open).contains(&skip(open, 0))
    });

    // Round 0 can now neither commit nor be skipped, and its prepare votes cannot be had again.
    network.cut_power(0..4);
    network.heal();
    network.start([a, b, deaf]);
    network.run_until(open + 2);
    assert_eq!(network.header_at(open).round, Round(0));
}

#[test]
fn commit_votes_of_different_rounds_do_not_add_up() {
    let mut network = running(3, 4);
    let open = network.height().next();
    network.impose(Rule::lose(ALL, ALL).only(|message| {
        let commit = vote_in(message).filter(|vote| is_commit(&vote.statement));
        commit.is_some_and(|vote| vote.statement.round.0 % 4 != vote.signer.0)
    }));

    // Every node has seen all four commit the same block, each in another round.
    network.wait_for(|network| (0..4).all(|node| network.status(node).round > Round(4)));
    assert_eq!(network.height().next(), open);

    network.heal();
    network.run_until(open);
    assert_eq!(network.header_at(open).round, Round(0));
}

#[test]
fn a_node_that_holds_an_equivocators_other_votes_takes_the_whole_certificate() {
    let mut network = running(4, 4);
    let (open, leader) = (network.height().next(), network.leader(Round(0)));
    let [liar, fooled, down] = [1, 2, 3].map(|step| (leader + step) % 4);
    network.kill(down);
    network.corrupt(liar, []);
    for block in [Hash([1; 32]), Hash([2; 32])] {
        let statement = Statement { height: open, round: Round(0), ballot: Ballot::Prepare(block) };
        let vote = network.sign_as(liar, statement).unwrap();
        network.transmit(liar, fooled, &Message::Consensus(Consensus::Vote(vote)));
    }

    // The quorum needs the liar's third prepare vote, for which the fooled node has no room.
    network.run_until(open);
    assert_eq!(network.header_at(open).round, Round(0));
    assert!(network.counts().equivocations > 0);
}

#[test]
fn a_node_that_dying_voters_left_without_a_certificate_fetches_it_before_the_height_stalls() {
    for seed in 0..10 {
        let mut network = steady(seed, 7);
        network.run_until(Height(12));
        let (open, start) = (network.height().next(), network.now());
        let dying = [0, 1].map(|round| network.leader(Round(round)));
        let left_out = (0..7).find(|node| !dying.contains(node)).unwrap();
        let is_open = move |vote: &Vote| vote.statement.height == open;
        network.impose(Rule::lose(dying, left_out));
        network.impose(Rule::lose(dying, ALL).only(move |message| {
            let vote = vote_in(message).filter(|vote| is_open(vote));
            vote.is_some_and(|vote| !matches!(vote.statement.ballot, Ballot::Prepare(_)))
        }));
        network.wait_for(|network| network.signed_by(dying[1], open).iter().any(is_commit));
        dying.into_iter().for_each(|node| network.pause(node));

        network.run_until(open);
        let took = network.now() - start;
        assert!(took < Duration::from_millis(1500), "{took:?}");
    }
}

#[test]
fn exactly_two_thirds_commit_nothing() {
    let mut network = running(5, 6);
    network.kill([0, 1]);
    let height = network.height();
    network.run_while(seconds(20), |network| network.height() == height);

    network.start(0);
    assert!(network.wait_for(|network| network.height() > height) < seconds(10));
}

#[test]
fn commits_resume_within_seconds_of_the_end_of_a_long_partition() {
    let mut network = running(6, 6);
    network.impose(Rule::partition(0..3));
    let height = network.height();
    network.run_while(seconds(120), |network| network.height() == height);

    network.heal();
    assert!(network.wait_for(|network| network.height() > height + 3) < seconds(5));
}

#[test]
fn leaders_that_said_goodbye_or_were_killed_cost_no_timeout() {
    let mut network = running(7, 10);
    network.stop([2, 3]);
    network.kill(4);
    let (before, height) = (network.counts().timeouts, network.height());

    let took = network.wait_for(|network| network.height() >= height + 40);
    assert_eq!(network.counts().timeouts, before);
    assert!(took < Duration::from_millis(41 * 500), "{took:?}");
}

#[test]
fn liars_just_under_a_third_neither_fork_nor_halt_the_chain() {
    let mut network = Simulation::new(Seed(8), 7);
    network.corrupt(0, [Tactic::Equivocate, Tactic::DoubleVote, Tactic::Certify]);
    network.corrupt(1, [Tactic::Equivocate, Tactic::WrongSuite, Tactic::ForgeTransfers]);
    network.set_load(30);
    network.register_keys(0..7, Scheme::ML_DSA_65);
    network.schedule(Suite::HYBRID, Height(30));

    network.run_until(Height(80));
    assert_eq!(network.suite_at(Height(80)), Suite::HYBRID);
    assert!(network.counts().equivocations > 0);
    network.audit();
}

#[test]
fn each_vote_goes_once_to_each_peer_and_no_certificate_travels() {
    const VALIDATORS: usize = 7;
    const HYBRID_VOTE_BYTES: usize = 3_430;
    let setup = Setup { schemes: Schemes::Real, ..Setup::new(VALIDATORS) };
    let mut network = Simulation::with(Seed(9), setup);
    network.register_keys(0..VALIDATORS, Scheme::ML_DSA_65);
    network.schedule(Suite::HYBRID, Height(20));
    network.run_until(Height(22));
    assert_eq!(network.suite_at(Height(22)), Suite::HYBRID);

    let sent = tap(&mut network);
    network.run_until(Height(42));
    let (sent, mut copies) = (sent.borrow(), HashMap::new());
    for vote in sent.iter().filter_map(vote_in) {
        *copies.entry((vote.signer, vote.statement)).or_insert(0) += 1;
    }
    assert_eq!(copies.values().max(), Some(&(VALIDATORS - 1)));
    assert!(sent.iter().all(|message| Kind::of(message) != Kind::Certificate));

    // Two votes for each peer, and a fifth as much for proposals and all else.
    let bytes: usize = sent.iter().map(|message| encode(message).len()).sum();
    let floor = 20 * VALIDATORS * (VALIDATORS - 1) * 2 * HYBRID_VOTE_BYTES;
    assert!(bytes < floor * 6 / 5, "{bytes} against {floor}");
}

#[test]
fn a_leader_that_dies_with_its_proposal_half_sent_costs_less_than_a_whole_round() {
    lose_half_a_proposal(running(1, 7));
    (0..5).for_each(|seed| lose_half_a_proposal(steady(seed, 7)));
}

fn lose_half_a_proposal(mut network: Simulation) {
    network.run_until(Height(16));
    let (began, leader) = (network.now(), network.leader(Round(0)));
    let next = [1, 2].map(|round| network.leader(Round(round)));
    let mut others = (0..7).filter(|node| *node != leader && !next.contains(node));
    // Four prepare and one skips, so neither is a quorum, and the one is under a third.
    network.kill(others.next().unwrap());
    network.impose(Rule::lose(leader, others.next().unwrap()).of_kinds([Kind::Proposal]));
    network.impose(Rule::lose(leader, ALL).only(|message| vote_in(message).is_some()));

    network.run_until(Height(17));
    assert_eq!(network.header_at(Height(17)).round, Round(1));
    let took = network.now() - began;
    assert!(took < Duration::from_millis(1050), "{took:?}");
}

/// How often a second vote is reported that comes `blocks` after its height has committed.
fn reports_of_a_late_vote(ballot: Ballot, blocks: u64, edit: fn(&mut Vote)) -> u64 {
    let mut network = steady(4, 4);
    let (open, liar) = (network.height().next(), network.leader(Round(0)));
    network.corrupt(liar, []);
    let mut second =
        network.sign_as(liar, Statement { height: open, round: Round(0), ballot }).unwrap();
    edit(&mut second);
    network.run_until(open + blocks);
    assert_eq!(network.header_at(open).round, Round(0));
    let others = ALL - liar.into();
    for _ in 0..2 {
        network.transmit(liar, others, &Message::Consensus(Consensus::Vote(second.clone())));
        network.run_for(seconds(1));
    }
    network.counts().equivocations
}

#[test]
fn an_equivocation_is_reported_though_its_second_vote_comes_after_the_commit() {
    let block = Hash([1; 32]);
    for ballot in [Ballot::Propose { block, prepared: None }, Ballot::Prepare(block), Ballot::Skip]
    {
        for blocks in [0, 8] {
            assert_eq!(reports_of_a_late_vote(ballot, blocks, |_| {}), 3, "{ballot:?}, {blocks}");
        }
    }
}

#[test]
fn a_late_vote_with_a_bad_signature_shows_no_equivocation() {
    assert_eq!(reports_of_a_late_vote(Ballot::Skip, 1, |vote| vote.signatures.0[0] ^= 1), 0);
}
