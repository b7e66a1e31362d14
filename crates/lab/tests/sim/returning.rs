//! Validators that return to a network whose load takes most of their links.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use keyturn_crypto::Suite;
use keyturn_lab::sim::timed::{Fault, Name, Trouble};
use keyturn_lab::sim::{Kind, Rule, Simulation};
use keyturn_protocol::{Attendance, Consensus, Feed, Message, Standing};

use crate::predictions::scenario;
use crate::seats::{seated, without_notices_of};
use crate::{ALL, running, seconds};

#[test]
fn a_validator_whose_link_carries_the_load_leads_again_after_an_outage() {
    let mut thin = scenario(Name::LatticeAccounts, 4, 60);
    // That is 30 Mbit/s, none of which enters at the thin link.
    (thin.rate, thin.entry_weights) = (1_100, vec![1.0, 1.0, 1.0, 0.0]);
    thin.suite = Suite::CLASSICAL;
    let link = Trouble::ThinLink { mbit_s: 50, loss_percent: 0, delay: Duration::ZERO };
    let fault = |trouble, span| Fault { trouble, validators: vec![3], span };
    thin.faults = vec![
        fault(link, Duration::ZERO..seconds(60)),
        fault(Trouble::Split, seconds(2)..seconds(8)),
    ];
    let prediction = thin.predict(1);
    let last = Vec::from_iter(prediction.blocks.iter().filter(|block| block.due_at > 50.0));
    assert!(last.len() >= 20 && last.iter().all(|block| block.round == 0), "{prediction}");
}

fn count_sent_to(network: &mut Simulation, node: usize, kinds: &'static [Kind]) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let counted = count.clone();
    network.impose(Rule::lose(ALL, node).only(move |message| {
        counted.set(counted.get() + usize::from(kinds.contains(&Kind::of(message))));
        false
    }));
    count
}

#[test]
fn a_wiped_validator_is_sent_no_batches_while_its_snapshot_comes() {
    let mut network = running(1, 4);
    let batches = count_sent_to(&mut network, 3, &[Kind::Batch]);
    let starved = network.impose(Rule::lose(ALL, 3).of_state());
    network.wipe(3);
    network.start(3);
    // Its peers send until they have heard from it.
    network.run_for(seconds(3));
    batches.take();
    network.run_for(seconds(8));
    assert_eq!(batches.get(), 0);

    network.lift(starved);
    network.wait_until_voting(3);
    network.wait_for(|_| batches.get() > 0);
}

#[test]
fn a_validator_that_waits_for_its_seat_keeps_up_with_no_batches_or_votes() {
    let mut network = seated(1);
    let items = count_sent_to(&mut network, 3, &[Kind::Batch, Kind::Prepare, Kind::Commit]);
    let unclaimed = network.impose(without_notices_of(3));
    network.kill(3);
    network.run_for(seconds(3));
    network.start(3);
    network.wait_for(|network| network.status(3).standing == Standing::Claiming);
    network.run_until(network.height() + 2);
    items.take();
    for _ in 0..8 {
        network.run_until(network.height().next());
        let status = network.status(3);
        assert!(status.open_height >= network.height() && status.caught_up, "{status:?}");
        assert!(status.attendance.values().take(3).all(|it| *it == Attendance::Voting));
    }
    assert_eq!(items.get(), 0);

    network.lift(unclaimed);
    network.wait_until_voting(3);
    network.kill(0);
    network.run_until(network.height() + 3);
    assert!(items.get() > 0);
}

#[test]
fn a_returning_validator_asks_again_for_the_votes_of_a_peer_that_has_missed_its_request() {
    let mut network = seated(2);
    let is_request = |it: &Message| matches!(it, Message::Consensus(Consensus::Feed(Feed::Own)));
    let deaf = network.impose(Rule::lose(3, ALL).only(is_request));
    network.kill(3);
    network.run_for(seconds(3));
    network.start(3);
    network.wait_until_voting(3);
    network.run_until(network.height().next());
    network.lift(deaf);
    let votes = count_sent_to(&mut network, 3, &[Kind::Commit]);
    network.run_until(network.height() + 5);
    assert!(votes.get() >= 3);
}

#[test]
fn a_copy_that_starts_takes_no_votes_from_the_process_that_has_the_seat() {
    let mut network = seated(3);
    let asks_again = |it: &Message| matches!(it, Message::Consensus(Consensus::Feed(Feed::Own)));
    let copy = network.copy_home(3);
    network.impose(Rule::lose([3, copy], ALL).only(asks_again));
    network.start(copy);
    network.wait_for(|network| network.status(copy).standing == Standing::Twin);
    let votes = count_sent_to(&mut network, 3, &[Kind::Commit]);
    network.run_until(network.height() + 3);
    assert!(votes.get() >= 3);
}
