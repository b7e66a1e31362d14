//! Drafts and votes that run ahead of batches, and the marks that tell a late batch from a missing one.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use keyturn_chain::Round;
use keyturn_lab::sim::{Effect, Kind, Rule, Setup, Simulation, Tactic};
use keyturn_protocol::{Consensus, Dialect, Feed, Message, Tuning, Want};

use crate::{ALL, running_with, tap};

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Near validators in so many columns, which send only at the cut. Those of release 0.4 have no marks.
fn network(validators: usize, columns: u32, has_marks: bool) -> Simulation {
    network_of(1, validators, columns, has_marks)
}

fn network_of(seed: u64, validators: usize, columns: u32, has_marks: bool) -> Simulation {
    let tuning = Tuning { columns: Some(columns), ticks: Some(1), ..Tuning::default() };
    let setup = Setup { tuning, latency: ms(4), outliers: false, ..Setup::new(validators) };
    let mut network = running_with(seed, setup);
    for node in (0..validators).filter(|_| !has_marks) {
        network.restart_speaking(node, Dialect::Four);
        network.wait_until_voting(node);
    }
    network.run_until(network.height() + 8);
    network
}

/// All validators, of which the `liars` are the last, pay in each of twelve blocks. No honest leader may
/// lose its round. Gives what was sent.
fn pay_for_a_while(network: &mut Simulation, liars: Range<usize>) -> Vec<Message> {
    let validators = liars.end;
    let sent = tap(network);
    for _ in 0..12 {
        (0..validators).for_each(|node| _ = network.pay_at(node));
        let (open, leader) = (network.height().next(), network.leader(Round(0)));
        network.run_until(open);
        assert!(liars.contains(&leader) || network.header_at(open).round == Round(0));
    }
    sent.take()
}

fn count(sent: &[Message], is_counted: fn(&Consensus) -> bool) -> usize {
    sent.iter().filter(|it| matches!(it, Message::Consensus(it) if is_counted(it))).count()
}

fn is_pull(message: &Consensus) -> bool {
    matches!(message, Consensus::Want(Want::Block(..) | Want::Batches(_) | Want::Drafted(_)))
}

fn changes_a_relay(message: &Consensus) -> bool {
    matches!(message, Consensus::Feed(Feed::Column { .. } | Feed::Own))
}

#[test]
fn a_node_whose_data_comes_late_pulls_nothing_and_keeps_its_relays() {
    for (validators, columns) in [(7, 1), (12, 3)] {
        let [with_marks, without] = [true, false].map(|has_marks| {
            let mut network = network(validators, columns, has_marks);
            network.impose(Rule::new(ALL, 0, Effect::Lag(ms(80))).of_data());
            let sent = Rc::new(RefCell::new(Vec::new()));
            let tapped = sent.clone();
            network.impose(Rule::lose(0, ALL).only(move |message| {
                tapped.borrow_mut().push(message.clone());
                false
            }));
            pay_for_a_while(&mut network, validators..validators);
            count(&sent.borrow(), is_pull) + count(&sent.borrow(), changes_a_relay)
        });
        assert!(with_marks == 0 && without >= 8, "{columns} columns: {with_marks}, {without}");
    }
}

#[test]
fn no_mark_is_asked_for_while_batches_come_in_time() {
    let sent = pay_for_a_while(&mut network(7, 1, true), 7..7);
    assert_eq!(count(&sent, |it| matches!(it, Consensus::AskMark(_))), 0);
}

/// The two networks differ in their leaders and delays, which moves one wait by more than the limit.
#[test]
fn a_lost_batch_is_pulled_as_soon_with_marks_as_without() {
    const SEEDS: u32 = 128;
    let wait = |seed, has_marks| {
        let mut network = network_of(u64::from(seed), 7, 1, has_marks);
        let lane = (network.leader(Round(0)) + 1) % 7;
        network.impose(Rule::lose(lane, (lane + 1) % 7).of_kinds([Kind::Batch]));
        network.pay_at(lane);
        let before = network.counts().pulled_batches;
        network.wait_for(|it| it.counts().pulled_batches > before)
    };
    let [with_marks, without] = [true, false]
        .map(|has_marks| (1..=SEEDS).map(|it| wait(it, has_marks)).sum::<Duration>() / SEEDS);
    assert!(with_marks < without + ms(5), "{with_marks:?}, {without:?}");
}

#[test]
fn liars_that_hold_their_marks_back_cost_no_honest_leader_its_round() {
    for (validators, columns) in [(7, 1), (13, 3)] {
        let mut network = network(validators, columns, true);
        let liars = validators / 3;
        for liar in validators - liars..validators {
            network
                .corrupt(liar, [Tactic::HoldMarks, Tactic::WithholdBatches, Tactic::DropBatches]);
        }
        let sent = pay_for_a_while(&mut network, validators - liars..validators);
        let marks = count(&sent, |it| matches!(it, Consensus::Mark(_)));
        assert!(marks < count(&sent, |it| matches!(it, Consensus::MarkSent(_))));
        assert!(count(&sent, is_pull) > 0);
    }
}

#[test]
fn a_peer_of_an_earlier_release_is_not_waited_for() {
    let mut network = network(7, 1, true);
    network.restart_speaking(1, Dialect::Four);
    network.wait_until_voting(1);
    network.run_until(network.height() + 8);
    network.impose(Rule::new(1, 0, Effect::Lag(ms(80))).of_data());
    let sent = pay_for_a_while(&mut network, 7..7);
    assert!(count(&sent, is_pull) > 0);
}
