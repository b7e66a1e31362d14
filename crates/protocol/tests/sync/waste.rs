//! What a faulty lane or leader can make an executor do.

use std::sync::Arc;

use keyturn_chain::control::{Author, Request};
use keyturn_chain::{Height, Round, ValidatorId, decode};
use keyturn_crypto::Suite;
use keyturn_ledger::{Batch, Bundle};
use keyturn_protocol::executor::Input;
use keyturn_protocol::{BatchRef, Block, Done, Task, Verdict};

use crate::network::Network;

const LIAR: ValidatorId = ValidatorId(3);
const OPEN: Height = Height(1);

fn forged_transfers(network: &mut Network, count: usize) -> Arc<Batch> {
    let mut transfers: Vec<_> = (0..count).map(|_| network.transfer()).collect();
    transfers.iter_mut().for_each(|transfer| transfer.signatures.0[40] ^= 1);
    Arc::new(Batch::new(LIAR, OPEN, Bundle { controls: Vec::new(), transfers }))
}

/// Well formed, in sequence, and signed by another validator than the one that they name.
fn forged_controls(network: &Network, count: usize) -> Arc<Batch> {
    let author = Author {
        network: network.genesis.hash(),
        validator: ValidatorId(0),
        sequence: 0,
        suite: Suite::CLASSICAL,
        signer: network.keyrings[3].0[0].clone().into(),
    };
    let controls = vec![author.sign(Request::Approve(decode(&[7; 32]).unwrap())); count];
    Arc::new(Batch::new(LIAR, OPEN, Bundle { controls, transfers: Vec::new() }))
}

/// A faulty leader's block. Its header is wrong, so only executing it gives `Invalid`.
fn proposal(network: &mut Network, batches: &[Arc<Batch>], is_prepared: bool) -> Task {
    let block =
        Arc::new(Block { batches: BatchRef::list(batches), ..(*network.build(&[])).clone() });
    Task::Execute { block, batches: batches.to_vec(), is_prepared }
}

fn verdict(dones: &[Done]) -> Option<Verdict> {
    dones.iter().find_map(|done| match done {
        Done::Executed { verdict, .. } => Some(*verdict),
        _ => None,
    })
}

#[test]
fn a_leader_leaves_out_batches_of_forgeries_and_names_the_rest() {
    let mut network = Network::new();
    let (honest, slightly_stale) =
        (network.batch(Vec::new(), 5), forged_transfers(&mut network, 3));
    let candidates = [
        forged_controls(&network, 1000),
        honest.clone(),
        Arc::new(Batch::new(
            ValidatorId(2),
            OPEN,
            Bundle::clone(&forged_transfers(&mut network, 2000)),
        )),
        slightly_stale.clone(),
    ];
    assert_eq!(network.build(&candidates).batches, BatchRef::list(&[honest, slightly_stale]));
}

#[test]
fn a_voter_declines_a_wasteful_proposal_unless_a_quorum_has_prepared_it() {
    let mut network = Network::new();
    let honest = network.batch(Vec::new(), 5);
    let wasteful = [
        vec![forged_controls(&network, 1000)],
        vec![forged_transfers(&mut network, 2000)],
        vec![honest.clone(), honest],
    ];
    for batches in wasteful {
        for (is_prepared, expected) in [(false, Verdict::Declined), (true, Verdict::Invalid)] {
            let task = proposal(&mut network, &batches, is_prepared);
            assert_eq!(verdict(&network.node.perform(task)), Some(expected));
        }
    }
}

#[test]
fn work_for_a_later_round_displaces_an_unfinished_execution() {
    let mut network = Network::new();
    let large = network.batch(Vec::new(), 3000);
    let task = proposal(&mut network, &[large], false);
    assert!(network.node.handle(vec![Input::Task(task)]).unwrap().is_empty());

    let build = Task::Build { height: OPEN, round: Round(1), candidates: Vec::new() };
    let dones = network.node.handle(vec![Input::Task(build)]).unwrap();
    assert_eq!(verdict(&dones), Some(Verdict::Declined));
    assert!(matches!(dones.last(), Some(Done::Built(_))));
}

#[test]
fn a_leader_that_runs_out_of_time_names_the_small_batches_and_leaves_the_backlog() {
    let mut network = Network::new();
    let candidates = vec![network.batch(Vec::new(), 3000), network.batch(Vec::new(), 5)];
    let small = BatchRef::list(&candidates[1..]);
    let build = Task::Build { height: OPEN, round: Round(0), candidates };
    assert!(network.node.handle(vec![Input::Task(build)]).unwrap().is_empty());

    network.node.now += std::time::Duration::from_millis(100);
    let dones = network.node.handle(Vec::new()).unwrap();
    assert!(matches!(dones.last(), Some(Done::Built(block)) if block.batches == small));
}
