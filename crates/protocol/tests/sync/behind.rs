//! An executor that has more to verify than time for it.

use std::sync::Arc;

use keyturn_chain::{Height, ValidatorId};
use keyturn_ledger::{Batch, Bundle};
use keyturn_protocol::executor::{Input, Now, Output, Settings};
use keyturn_protocol::{Block, Task, Verdict};

use crate::network::{Network, settings};
use crate::node::Node;

fn voter(network: &Network, cores: usize) -> Node {
    let settings = Settings { workers: cores.try_into().unwrap(), ..settings() };
    Node::start(&network.genesis, network.node.disk.backup(), settings)
}

/// Many slices of transfers. The last has a bad signature.
fn batch_with_a_forgery(network: &mut Network) -> Arc<Batch> {
    let mut bundle = Bundle::clone(&network.batch(Vec::new(), 3000));
    bundle.transfers[2999].signatures.0[40] ^= 1;
    Arc::new(Batch::new(ValidatorId(0), Height(1), bundle))
}

#[test]
fn a_committed_block_that_dropped_a_forgery_is_applied_by_a_node_that_had_not_found_it() {
    let mut network = Network::new();
    let (mut late, batch) = (voter(&network, 1), batch_with_a_forgery(&mut network));
    late.perform(network.decide(batch));
    assert_eq!(late.committed[0].body.transfers.len(), 2999);
}

/// Only a faulty quorum commits this block. That it passes shows that no signature was checked.
#[test]
fn a_node_that_is_behind_trusts_a_quorum_with_signatures_but_never_a_leader() {
    let mut network = Network::new();
    let (mut late, batch) = (voter(&network, 1), batch_with_a_forgery(&mut network));
    let batches = vec![batch.clone()];
    let honest = network.build(&batches);
    let Block { header, contents, .. } = &*honest;
    let careless = late.with_state(|state| {
        state.execute_trusting(header.round, contents.clock_ms, contents.batches, &[batch.into()])
    });
    let (mut block, contents) = (Block::clone(&honest), careless.contents);
    (block.header.state, block.header.contents) = (careless.state_root(), contents.hash());
    let block = Arc::new(Block { contents, ..block });

    let proposal =
        Task::Execute { block: block.clone(), batches: batches.clone(), is_prepared: true };
    let dones = voter(&network, 1).perform(proposal);
    assert_eq!(crate::waste::verdict(&dones), Some(Verdict::Invalid));

    late.perform(Task::Commit {
        certificate: network.certify(&block),
        block,
        batches,
        votes: None,
    });
    assert_eq!(late.committed[0].body.transfers.len(), 3000);
}

#[test]
fn slices_for_several_cores_may_end_in_any_order_and_the_block_is_the_same() {
    let mut network = Network::new();
    let mut batches = Vec::from_iter((0..5).map(|_| network.batch(Vec::new(), 4500)));
    batches.push(batch_with_a_forgery(&mut network));
    let block = network.build(&batches);
    for cores in [1, 4] {
        let mut voter = voter(&network, cores);
        let task =
            Task::Execute { block: block.clone(), batches: batches.clone(), is_prepared: false };
        let mut dones = voter.handle(vec![Input::Task(task)]).unwrap();
        assert!(voter.verified.len() >= cores && (voter.verified.len() == 1) == (cores == 1));
        // The newest slice always ends first.
        let mut running = Vec::new();
        while voter.executor.is_working() {
            running.append(&mut voter.verified);
            dones.extend(voter.handle(running.pop().into_iter().collect()).unwrap());
        }
        assert_eq!(crate::waste::verdict(&dones), Some(Verdict::Valid));
    }
}

#[test]
fn the_next_blocks_batches_are_verified_beside_a_commit_and_not_again_after_it() {
    let mut network = Network::new();
    let mut voter = voter(&network, 4);
    voter.handle(Vec::new()).unwrap();
    let [first, second] = [10, 1500].map(|count| network.batch(Vec::new(), count));
    let tasks = [Task::PreVerify(second.clone(), ValidatorId(0)), network.decide(first)];
    network.node.perform(tasks[1].clone());
    let mut order = Vec::new();
    let (now, mut running) = (Now { monotonic: voter.now, wall_ms: 0 }, Vec::new());
    let mut note = |output| match output {
        Output::Verify(slice) => {
            order.push("slice");
            running.push(slice);
        }
        Output::Store(_) => order.push("commit"),
        _ => {}
    };
    voter.executor.handle(now, tasks.map(Input::Task).into(), &mut note).unwrap();
    order.dedup();
    assert_eq!(order, ["slice", "commit"]);

    let batches = vec![second];
    let task = Task::Execute { block: network.build(&batches), batches, is_prepared: false };
    let ended = running.into_iter().map(|slice| Input::Verified(slice.run()));
    let mut dones = Vec::new();
    let mut inputs = [Input::Task(task)].into_iter().chain(ended).peekable();
    while inputs.peek().is_some() || voter.executor.is_working() {
        dones.extend(voter.handle(inputs.next().into_iter().collect()).unwrap());
        assert!(voter.verified.is_empty());
    }
    assert_eq!(crate::waste::verdict(&dones), Some(Verdict::Valid));
}
