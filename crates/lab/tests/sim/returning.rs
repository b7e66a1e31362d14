//! Validators that return to a network whose load takes most of their links.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use keyturn_crypto::Suite;
use keyturn_lab::sim::timed::{Fault, Name, Trouble};
use keyturn_lab::sim::{Kind, Rule};

use crate::predictions::scenario;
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

#[test]
fn a_wiped_validator_is_sent_no_batches_while_its_snapshot_comes() {
    let (mut network, batches) = (running(1, 4), Rc::new(Cell::new(0)));
    let counted = batches.clone();
    network.impose(Rule::lose(ALL, 3).only(move |message| {
        counted.set(counted.get() + usize::from(Kind::of(message) == Kind::Batch));
        false
    }));
    let starved = network.impose(Rule::lose(ALL, 3).of_state());
    network.wipe(3);
    network.start(3);
    network.run_for(seconds(6));
    assert!(batches.take() > 0);
    network.run_for(seconds(5));
    assert_eq!(batches.get(), 0);

    network.lift(starved);
    network.wait_until_voting(3);
    network.wait_for(|_| batches.get() > 0);
}
