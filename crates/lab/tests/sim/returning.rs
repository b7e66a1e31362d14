//! Validators that return to a network whose load takes most of their links.

use std::time::Duration;

use keyturn_crypto::Suite;
use keyturn_lab::sim::timed::{Fault, Name, Trouble};

use crate::predictions::scenario;
use crate::seconds;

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
