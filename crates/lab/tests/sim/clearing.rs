//! A clearing house at work. The judge keeps a second set of its books.

use keyturn_lab::sim::{Orders5, Setup};

use crate::running_with;

#[test]
fn a_clearing_houses_books_stay_right_while_its_nodes_lose_power_and_their_chains() {
    let mut met = std::collections::BTreeSet::new();
    for seed in 0..4 {
        let mut network = running_with(seed, Setup::new(4));
        network.keep_house();
        network.set_load(1);
        for turn in 0..8 {
            let machine = turn % 4;
            network.cut_power(machine);
            if turn % 3 == 2 {
                network.lose_chain(machine);
            }
            network.run_until(network.height() + 10);
            network.start(machine);
            network.wait_until_voting(machine);
            network.run_until(network.height() + 40);
        }
        network.audit();
        met.extend(Orders5::of(&network).clearing.into_keys());
    }
    // That is all but `HoldExists` and `TooManyHolds`, which the ledger's own tests reach.
    assert_eq!(met.len(), 19, "only {met:?} were met");
}
