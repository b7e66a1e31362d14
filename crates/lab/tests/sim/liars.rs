//! What one liar can cost the others.

use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{Ballot, Height, Round, Statement, ValidatorId};
use keyturn_crypto::Hash;
use keyturn_lab::sim::{Group, Kind, Rule, Setup, Simulation, Tactic};
use keyturn_ledger::{Batch, Bundle};
use keyturn_protocol::{Block, Consensus, Message, Proposal, Report};

use crate::{ALL, running, running_with, seconds, skip, tap, vote_in};

fn say(network: &mut Simulation, from: usize, to: Group, message: Consensus) {
    network.transmit(from, to & (0..7).into(), &Message::Consensus(message));
}

fn last_proposal(sent: &[Message]) -> Option<Proposal> {
    sent.iter().rev().find_map(|message| match message {
        Message::Consensus(Consensus::Proposal(proposal)) => Some(proposal.clone()),
        _ => None,
    })
}

#[test]
fn a_liar_cannot_hurry_the_pace() {
    let mut network = running(1, 7);
    network.corrupt(0, []);
    let sent = tap(&mut network);
    network.run_until(network.height() + 1);
    let (template, began) = (last_proposal(&sent.borrow()).unwrap(), network.now());
    for _ in 0..40 {
        let height = network.height().next();
        // It proposes at once for a later round that it leads, and says that it is very late.
        if let Some(round) = (1..=8).map(Round).find(|&round| network.leader(round) == 0) {
            let mut block = Block::clone(&template.block);
            (block.header.height, block.header.round) = (height, round);
            let ballot = Ballot::Propose { block: block.header.hash(), prepared: None };
            let vote = network.sign_as(0, Statement { height, round, ballot }).unwrap();
            let proposal = Proposal { vote, block: Arc::new(block), late_us: u32::MAX };
            say(&mut network, 0, ALL, Consensus::Proposal(proposal));
        }
        network.run_until(height);
    }
    let took = network.now() - began;
    assert!(took > seconds(19), "40 blocks took {took:?}");
}

#[test]
fn a_third_vote_of_an_equivocator_does_not_make_the_true_ones_wait() {
    let mut network = running(1, 4);
    let (open, liar) = (network.height().next(), network.leader(Round(0)));
    let honest = [1, 2, 3].map(|step| (liar + step) % 4);
    network.corrupt(liar, []);
    network.run_for(Duration::from_millis(60));
    // All three are valid and arrive together. The sieve counts the skip and the poll drops it.
    let commit = |byte| Statement { ballot: Ballot::Commit(Hash([byte; 32])), ..skip(open, 0) };
    network.pause(honest);
    for statement in [commit(1), commit(2), skip(open, 0)] {
        let vote = network.sign_as(liar, statement).unwrap();
        network.transmit(liar, honest, &Message::Consensus(Consensus::Vote(vote)));
        network.run_for(Duration::from_millis(50));
    }
    network.resume(honest);
    network.impose(Rule::lose(liar, ALL));

    network
        .wait_for(|network| honest.iter().all(|&node| !network.signed_by(node, open).is_empty()));
    let all_move_on =
        |network: &Simulation| honest.iter().all(|&node| network.status(node).round > Round(0));
    let took = network.wait_for(all_move_on);
    assert!(took < Duration::from_millis(150), "{took:?}");
}

#[test]
fn the_last_vote_of_a_node_that_died_does_not_make_the_others_wait() {
    let mut network = running(1, 7);
    let (open, leader) = (network.height().next(), network.leader(Round(0)));
    let dying = (leader + 1) % 7;
    let live: Group = (0..7).filter(|&node| node != leader && node != dying).collect();
    network.corrupt(dying, []);
    network.impose(Rule::lose(leader, ALL));
    network.run_for(Duration::from_millis(60));
    // Its vote and the close of its link are read in one turn.
    network.pause(live);
    let vote = network.sign_as(dying, skip(open, 0)).unwrap();
    say(&mut network, dying, live, Consensus::Vote(vote));
    network.kill(dying);
    network.run_for(Duration::from_millis(100));
    network.resume(live);

    network
        .wait_for(|network| live.into_iter().all(|node| !network.signed_by(node, open).is_empty()));
    let all_move_on =
        |network: &Simulation| live.into_iter().all(|node| network.status(node).round > Round(0));
    let took = network.wait_for(all_move_on);
    assert!(took < Duration::from_millis(150), "{took:?}");
}

#[test]
fn answers_that_nobody_asked_for_cost_little() {
    let mut network = running(9, 4);
    network.corrupt(0, []);
    let sent = tap(&mut network);
    network.run_until(Height(45));

    // The probe for a twin has told the liar the victim's nonce.
    let is_victims = |id| id == Some(ValidatorId(1));
    let answer = sent.borrow().iter().find_map(|message| match message {
        Message::Consensus(Consensus::Answer(answer))
            if answer.report.signer == ValidatorId(0)
                && is_victims(answer.report.inquiry.about) =>
        {
            Some(answer.report.clone())
        }
        _ => None,
    });
    let vote =
        sent.borrow().iter().filter_map(vote_in).find(|it| is_victims(Some(it.signer))).cloned();
    let report = Report { shown: vec![vote.unwrap(); 8], ..answer.unwrap() };
    let answer = Box::new(report.sign(&network.genesis().hash(), &network.signer_of(0)));
    for _ in 0..64 {
        say(&mut network, 0, 1.into(), Consensus::Answer(answer.clone()));
    }
    let before = network.checks();
    network.run_for(Duration::from_millis(200));
    let checks = network.checks() - before;
    assert!(checks < 16, "{checks} checks between two blocks");
}

#[test]
fn a_lane_that_is_always_a_block_behind_does_not_delay_proposals() {
    let mean_wait = |lies: bool| {
        let mut network = running(1, 7);
        network.corrupt(0, []);
        let sent = tap(&mut network);
        let payment = network.pay_at(1);
        network.wait_for(|network| network.outcome_of(payment).is_some());
        let transfer = sent.borrow().iter().find_map(|message| match message {
            Message::Consensus(Consensus::Batch(batch)) => batch.transfers.first().cloned(),
            _ => None,
        });
        let bundle = Bundle { controls: Vec::new(), transfers: vec![transfer.unwrap(); 5] };
        let mut late = 0;
        for _ in 0..28 {
            network.run_for(Duration::from_millis(60));
            let batch = Batch::new(ValidatorId(0), network.height(), bundle.clone());
            if lies {
                say(&mut network, 0, ALL, Consensus::Batch(Arc::new(batch)));
            }
            network.run_until(network.height().next());
            late += last_proposal(&sent.borrow()).unwrap().late_us;
        }
        late / 28
    };
    let (with, without) = (mean_wait(true), mean_wait(false));
    assert!(with < without + 10_000, "proposals left {with} us late, against {without}");
}

#[test]
fn a_goodbye_outlasts_a_vote_that_it_overtook() {
    let mut network = running(1, 7);
    let (open, leader) = (network.height().next(), network.leader(Round(0)));
    let others = !Group::from(leader);
    network.corrupt(leader, []);
    network.pause(leader);
    network.run_for(Duration::from_millis(60));
    let before = network.counts().timeouts;
    network.pause(others & (0..7).into());
    say(&mut network, leader, others, Consensus::Presence { height: open.back(1), voting: false });
    network.run_for(Duration::from_millis(45));
    let vote = network.sign_as(leader, skip(open.back(1), 1)).unwrap();
    say(&mut network, leader, others, Consensus::Vote(vote));
    network.run_for(Duration::from_millis(45));
    network.resume(others & (0..7).into());
    network.run_until(open);
    assert_eq!(network.counts().timeouts, before);
}

/// A liar's node adopts the statements that answers show it, and repeats them on each new link.
#[test]
fn liars_that_are_resumed_in_a_stall_do_not_multiply_each_others_lies() {
    use Tactic::{Certify, DoubleVote, Equivocate, LieInRecovery, Replay};
    let mut network =
        running_with(1, Setup { latency: Duration::from_millis(10), ..Setup::new(7) });
    let liars = [0, 1].map(|round| network.leader(Round(round)));
    network.impose(Rule::lose(ALL, ALL).of_kinds([Kind::Commit, Kind::Certificate]));
    for liar in liars {
        network.corrupt(liar, [Equivocate, DoubleVote, Certify, Replay, LieInRecovery]);
    }
    network.run_for(seconds(2));
    network.kill(liars);
    network.start(liars);
    for _ in 0..15 {
        network.run_for(seconds(1));
        network.overrule(liars);
    }
    network.heal();
    network.run_until(network.height() + 3);
}

/// Rounds pass quickly while only commit votes are lost, and each leaves votes to repeat.
#[test]
fn a_liar_that_dials_again_and_again_is_not_sent_every_vote_each_time() {
    let mut network = running_with(1, Setup { latency: Duration::from_millis(2), ..Setup::new(4) });
    let sent = tap(&mut network);
    network.corrupt(0, []);
    network.impose(Rule::lose(ALL, 1..4).of_kinds([Kind::Commit, Kind::Certificate, Kind::Sync]));
    network.impose(Rule::lose(ALL, 0).of_kinds([Kind::Commit]));
    network.wait_for(|network| network.record_of(1).len() >= 40);
    let by_1 = |message: &Message| vote_in(message).is_some_and(|it| it.signer == ValidatorId(1));
    let anothers = sent.take().into_iter().find(by_1).expect("validator 1 has voted");
    for _ in 0..100 {
        network.transmit(0, 1, &anothers);
        network.run_for(Duration::from_millis(10));
    }
    let votes = sent.take().into_iter().filter(by_1).count();
    assert!(votes < 600, "validator 1 sent {votes} votes in a second");
    network.heal();
    network.run_until(network.height() + 3);
}

/// If voters refused every rival for some other reason, no seed would try the rules against forks.
#[test]
fn an_equivocating_leader_splits_the_honest_votes_of_a_first_round() {
    let is_split = |seed: &u64| {
        let mut network = running(*seed, 7);
        let (open, leader) = (network.height().next(), network.leader(Round(0)));
        network.corrupt(leader, [Tactic::Equivocate]);
        network.run_until(open);
        let honest = (0..7).filter(|machine| *machine != leader);
        let signed = honest.flat_map(|machine| network.signed_by(machine, open));
        let is_prepare =
            |it: &Statement| it.round == Round(0) && matches!(it.ballot, Ballot::Prepare(_));
        Vec::from_iter(signed.filter(is_prepare)).windows(2).any(|pair| pair[0] != pair[1])
    };
    // The liar splits about 37%, and a small sample cannot tell that from a third.
    let split = (0..1200).filter(is_split).count();
    assert!(split >= 400, "only {split} of 1200 rounds were split");
}

#[test]
#[should_panic(expected = "the run has run away")]
fn a_run_that_runs_away_is_a_violation() {
    fn multiply(network: &mut Simulation) {
        (0..2).for_each(|_| network.after(Duration::from_millis(1), multiply));
    }
    let mut network = running(1, 4);
    multiply(&mut network);
    network.run_for(Duration::from_millis(21));
}
