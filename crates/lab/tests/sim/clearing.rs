//! A clearing house at work. The judge keeps a second set of its books.

use std::collections::BTreeSet;

use keyturn_crypto::ProtocolVersion;
use keyturn_lab::sim::{Orders5, Setup, Simulation};

use crate::running_with;

fn lose_power_and_chains(network: &mut Simulation) {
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
}

#[test]
fn a_clearing_houses_books_stay_right_while_its_nodes_lose_power_and_their_chains() {
    let mut met = BTreeSet::new();
    for seed in 0..4 {
        let mut network =
            running_with(seed, Setup { version: ProtocolVersion::V6, ..Setup::new(4) });
        network.keep_house();
        network.set_load(1);
        lose_power_and_chains(&mut network);
        met.extend(Orders5::of(&network).clearing.into_keys());
    }
    // That is all but `HoldExists` and `TooManyHolds`, which the ledger's own tests reach.
    assert_eq!(met.len(), 19, "only {met:?} were met");
}

#[test]
fn banks_books_stay_right_through_the_raise_to_version_7_while_nodes_lose_power_and_their_chains() {
    let (mut met, mut dropped) = (BTreeSet::new(), BTreeSet::new());
    for seed in 0..4 {
        let mut network =
            running_with(seed, Setup { version: ProtocolVersion::V6, ..Setup::new(4) });
        network.keep_house();
        network.raise_for_banks();
        network.set_load(1);
        lose_power_and_chains(&mut network);
        let orders = Orders5::of(&network);
        met.extend(orders.clearing.into_keys());
        dropped.extend(orders.dropped.into_keys());
    }
    let of_version_7 = "AgentMoved DeclinedByAnEnd Delivered Late Locked Locker OtherSecret \
        PayerWithMessage Publisher Registrar ReserverWithMessage SettledByAnEnd UnknownAgent";
    assert!(of_version_7.split(' ').all(|it| met.contains(it)), "only {met:?} were met");
    assert!(["held", "stale key"].iter().all(|it| dropped.contains(it)), "only {dropped:?}");
}
