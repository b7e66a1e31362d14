//! A busy entry node's payments, when blocks are slow and its carriers fail (journal/credit.md).

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use keyturn_chain::{Height, Round};
use keyturn_crypto::{ProtocolVersion, Suite};
use keyturn_lab::sim::timed::{Name, Scenario};
use keyturn_lab::sim::{Effect, Group, Kind, Rule, Setup, Simulation, Tactic};
use keyturn_protocol::{Consensus, Dialect, Item, Message, Tuning};

use crate::predictions::scenario;
use crate::{ALL, items_in, running_with, tap};

const ENTRY: usize = 0;
const STEP: Duration = Duration::from_millis(100);

/// Three columns of near validators. The entry node is so light that it does not lead.
fn with_relays(validators: usize) -> Simulation {
    let setup = Setup {
        weights: [vec![1], vec![1000; validators - 1]].concat(),
        tuning: Tuning { columns: Some(3), ..Tuning::default() },
        latency: Duration::from_millis(4),
        outliers: false,
        epoch_blocks: 1000,
        window_blocks: 1200,
        version: ProtocolVersion::usual(),
        ..Setup::new(validators)
    };
    running_with(1, setup)
}

/// Sends 200 payments a step to the entry node, each only once. That is over twice what its own lane
/// can carry. Returns the most blocks that any waited, unless one got no outcome.
fn longest_wait(
    network: &mut Simulation,
    steps: usize,
    mut at_step: impl FnMut(&mut Simulation, usize),
) -> Option<u64> {
    let mut payments = Vec::new();
    for step in 0..steps {
        at_step(network, step);
        payments.extend((0..200).map(|_| (network.height(), network.pay_once_at(ENTRY))));
        network.run_for(STEP);
    }
    let last = network.height() + 8;
    let is_over = |it: &Simulation| payments.iter().all(|(_, paid)| it.outcome_of(*paid).is_some());
    while network.height() < last && !is_over(network) {
        network.run_until(network.height().next());
    }
    let waits = payments.iter().map(|&(sent, it)| Some(network.outcome_of(it)?.0.since(sent)));
    waits.collect::<Option<Vec<_>>>()?.into_iter().max()
}

/// Each block takes a little over two block times.
fn slow_down(network: &mut Simulation) {
    network.impose(Rule::new(ALL, ALL, Effect::Lag(11 * STEP)).of_kinds([Kind::Commit]));
    network.run_until(network.height() + 4);
}

#[test]
fn a_busy_entry_node_is_served_as_well_as_any_while_blocks_are_slow() {
    let mut network = with_relays(48);
    slow_down(&mut network);
    let wait = longest_wait(&mut network, 25, |_, _| {});
    assert!(wait.is_some_and(|blocks| blocks <= 3), "{wait:?}");
}

#[test]
fn a_busy_entry_nodes_payments_lose_two_blocks_at_most_when_a_wave_of_its_carriers_dies() {
    let mut network = with_relays(48);
    let wave = |network: &mut Simulation, step| {
        if step == 13 {
            network.cut_power(34..48);
        }
    };
    let wait = longest_wait(&mut network, 25, wave);
    assert!(wait.is_some_and(|blocks| blocks <= 4), "{wait:?}");
}

#[test]
fn carriers_that_swallow_what_they_are_passed_keep_no_payment_out() {
    let mut network = with_relays(48);
    let (liars, is_pass) =
        (1..16, |it: &Message| matches!(it, Message::Consensus(Consensus::Forward(_))));
    network.impose(Rule::lose(ENTRY, liars.clone()).only(is_pass));
    // Their own lanes stay busy, so they do not look dead.
    let pay =
        |network: &mut Simulation, _| liars.clone().for_each(|it| _ = network.pay_once_at(it));
    let wait = longest_wait(&mut network, 25, pay);
    assert!(wait.is_some_and(|blocks| blocks <= 8), "{wait:?}");
}

#[test]
fn a_busy_entry_node_is_served_by_carriers_that_speak_the_old_dialect() {
    let mut network = with_relays(48);
    for wave in [1..15, 15..29] {
        wave.for_each(|machine| network.restart_speaking(machine, Dialect::Four));
        network.wait_until_voting(0..48);
    }
    slow_down(&mut network);
    let wait = longest_wait(&mut network, 25, |_, _| {});
    assert!(wait.is_some_and(|blocks| blocks <= 3), "{wait:?}");
}

#[test]
fn slow_blocks_make_no_lane_send_a_payment_twice() {
    let mut network = with_relays(48);
    slow_down(&mut network);
    let sent = tap(&mut network);
    longest_wait(&mut network, 20, |_, _| {});
    let mut batches = std::collections::BTreeMap::new();
    for message in sent.take() {
        if let Message::Consensus(Consensus::Batch(batch)) = message {
            batches.insert(batch.hash(), batch.transfers.len());
        }
    }
    assert_eq!(batches.values().sum::<usize>(), 20 * 200);
}

/// Counts the batches with transfers that the entry node writes to peers outside its column.
fn count_direct_copies(network: &mut Simulation, validators: usize) -> Rc<Cell<usize>> {
    let (copies, far) = (Rc::new(Cell::new(0)), (0..validators).filter(|it| it % 3 != ENTRY));
    let counted = copies.clone();
    network.impose(Rule::lose(ENTRY, Group::from_iter(far)).only(move |message| {
        let is_loaded =
            matches!(message, Message::Consensus(Consensus::Batch(it)) if !it.transfers.is_empty());
        counted.set(counted.get() + usize::from(is_loaded));
        false
    }));
    copies
}

/// Runs until the next block's leader is outside the entry node's column, and returns that block's height.
fn await_far_leader(network: &mut Simulation) -> Height {
    while network.leader(Round(0)) % 3 == ENTRY {
        network.run_until(network.height().next());
    }
    network.height().next()
}

#[test]
fn a_batch_that_has_missed_a_block_is_only_named_to_leaders_that_hold_it() {
    let mut network = with_relays(24);
    let (open, copies) = (await_far_leader(&mut network), count_direct_copies(&mut network, 24));
    let (sent, payment) = (tap(&mut network), network.pay_once_at(ENTRY));
    network.corrupt(network.leader(Round(0)), [Tactic::Censor]);
    network.run_until(open + 1);
    assert_eq!(network.outcome_of(payment).map(|(height, _)| height), Some(open + 1));
    assert!(sent.take().iter().any(|it| matches!(it, Message::Consensus(Consensus::Reminder(_)))));
    assert_eq!(copies.get(), 0);
}

#[test]
fn a_leader_whose_relay_drops_a_batch_gets_it_from_its_lane_for_the_next_block() {
    let mut network = with_relays(24);
    let is_loaded = |item: &Item| matches!(item, Item::Batch(it) if !it.transfers.is_empty());
    network.impose(Rule::lose(ALL, ALL).only(move |it| items_in(it).iter().any(is_loaded)));
    for _ in 0..6 {
        let open = await_far_leader(&mut network);
        let payment = network.pay_once_at(ENTRY);
        network.run_until(open + 1);
        assert!(
            network.outcome_of(payment).is_some(),
            "it is in neither block {open} nor the next"
        );
    }
}

#[test]
fn busy_entry_nodes_of_one_region_miss_no_blocks_by_passing_to_each_other() {
    let run = Scenario {
        has_near_clients: true,
        rate: 26_000,
        bulk: 20,
        account_suite: Suite::LATTICE,
        cores: 4,
        crowded_percent: 15,
        tuning: Tuning { columns: Some(3), ..Tuning::default() },
        ..scenario(Name::Calm, 63, 8)
    };
    let prediction = run.predict(1);
    let [none, one, more] = prediction.eras[0].by_misses;
    assert!(one + more < 0.025 * none, "{prediction}");
}
