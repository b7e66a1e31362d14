//! Faults of the log of references and of its index cost time, and never a right answer.

use keyturn_lab::sim::{Kind, Rule, Setup, Simulation};
use keyturn_storage::{MemoryLog, ReferenceLog};

use crate::{running_with, seconds};

const ALL: [usize; 4] = [0, 1, 2, 3];

/// A network whose first references are older than its window.
fn aged(seed: u64) -> Simulation {
    let mut network = running_with(seed, Setup::new(4));
    network.set_load(100);
    run_two_windows(&mut network);
    network
}

fn run_two_windows(network: &mut Simulation) {
    network.run_until(network.height() + 2 * network.genesis().window_blocks);
}

/// Every node has the whole log again, and gets a payment settled.
fn recovers(network: &mut Simulation) {
    let height = network.height();
    network.wait_for(|it| ALL.iter().all(|&at| it.chain_of(at).log().through() >= Some(height)));
    network.wait_until_voting(ALL);
    for machine in ALL {
        let reference = network.pay_at(machine);
        network.wait_for(|it| it.outcome_of(reference).is_some());
    }
    run_two_windows(network);
    network.audit();
}

#[test]
fn a_node_whose_index_stalls_follows_the_chain_and_comes_back() {
    for seed in 0..3 {
        let mut network = aged(seed);
        network.chain_of(3).log().stall_index(true);
        let stalled_at = network.height();
        run_two_windows(&mut network);
        run_two_windows(&mut network);
        let (height, window) = (network.height(), network.genesis().window_blocks);
        assert!(network.chain_of(3).log().through() < Some(stalled_at + window));
        network.wait_for(|it| it.status(3).open_height > height);
        network.chain_of(3).log().stall_index(false);
        recovers(&mut network);
    }
}

#[test]
fn a_power_cut_that_harms_every_nodes_log_or_index_needs_no_operator() {
    let harms: [fn(&MemoryLog); 4] = [
        MemoryLog::lose_index,
        |log| log.cut(0),
        |log| log.cut(log.size() / 2),
        |log| log.spoil(0),
    ];
    for (seed, harm) in (0..).zip(harms) {
        let mut network = aged(seed);
        network.wait_for(|it| ALL.iter().all(|&at| it.chain_of(at).backup().log().size() > 1));
        network.cut_power(ALL);
        ALL.iter().for_each(|&machine| harm(&network.chain_of(machine).log()));
        network.start(ALL);
        recovers(&mut network);
    }
}

/// The look-up of a repeat meets the damage, and its block cannot be applied without the answer. The
/// node then loses its links, so its executor forgets every peer while the commit waits.
#[test]
fn a_commit_that_waits_for_a_damaged_log_gets_that_from_peers() {
    for seed in 0..4 {
        let mut network = aged(seed);
        let reference = network.pay_from(0, 0);
        network.wait_for(|it| it.outcome_of(reference).is_some());
        run_two_windows(&mut network);
        let log = network.chain_of(3).log();
        let first = log.entries(0..1).unwrap()[0].height;
        network.chain_of(3).remove_bodies(first..first.next());
        log.spoil(0);
        let unanswered = network.impose(Rule::lose(3, ALL).of_kinds([Kind::Sync]));
        network.offer_again(0, reference, 0);
        network.wait_for(|it| it.height() > it.status(3).open_height + 2);
        assert_eq!(log.damaged_segment(), Some(0));
        let partition = network.impose(Rule::partition(3));
        network.run_for(seconds(20));
        [unanswered, partition].into_iter().for_each(|rule| network.lift(rule));
        network.wait_for(|_| log.damaged_segment().is_none());
        recovers(&mut network);
    }
}
