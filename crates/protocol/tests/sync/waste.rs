//! What a faulty lane or leader can make an executor do.

use std::sync::Arc;

use keyturn_chain::control::{Author, Request};
use keyturn_chain::{Height, Order, Reference, Round, Transfer, ValidatorId, decode};
use keyturn_crypto::{Scheme, Signer, Suite};
use keyturn_ledger::{Batch, Bundle};
use keyturn_protocol::executor::{Input, Settings};
use keyturn_protocol::{BatchRef, Block, Done, Peer, Task, Verdict};

use crate::network::{Network, secret, settings};
use crate::node::Node;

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

pub fn verdict(dones: &[Done]) -> Option<Verdict> {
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
    // The lane that takes less of the block executes first.
    assert_eq!(network.build(&candidates).batches, BatchRef::list(&[slightly_stale, honest]));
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

    let build = Task::Build {
        height: OPEN,
        round: Round(1),
        dating: keyturn_protocol::Dating::Clock(0),
        candidates: Vec::new(),
    };
    let dones = network.node.handle(vec![Input::Task(build)]).unwrap();
    assert_eq!(verdict(&dones), Some(Verdict::Declined));
    assert!(matches!(dones.last(), Some(Done::Built(_))));
}

#[test]
fn a_leader_that_runs_out_of_time_names_the_small_batches_and_leaves_the_backlog() {
    let mut network = Network::new();
    let candidates = vec![network.batch(Vec::new(), 3000), network.batch(Vec::new(), 5)];
    let small = BatchRef::list(&candidates[1..]);
    let build = Task::Build {
        height: OPEN,
        round: Round(0),
        dating: keyturn_protocol::Dating::Clock(0),
        candidates,
    };
    assert!(network.node.handle(vec![Input::Task(build)]).unwrap().is_empty());

    network.node.now += std::time::Duration::from_millis(100);
    let dones = network.node.handle(Vec::new()).unwrap();
    assert!(matches!(dones.last(), Some(Done::Built(block)) if block.batches == small));
}

#[test]
fn a_leader_waits_a_little_longer_for_a_batch_that_has_been_left_over_and_would_expire() {
    for (late_ms, is_named) in [(100, true), (1000, false)] {
        let mut network = Network::new();
        let (other, old) = (network.batch(Vec::new(), 1), network.batch(Vec::new(), 8000));
        let old = of_lane(LIAR, Height(0), old.transfers.clone());
        let commit = network.decide(other);
        let inputs = [Task::PreVerify(old.clone(), LIAR), commit].map(Input::Task);
        network.node.handle(inputs.into()).unwrap();
        // It is shorter, and must not go first.
        let new = network.batch(Vec::new(), 2000);
        let build = Task::Build {
            height: OPEN.next(),
            round: Round(0),
            dating: keyturn_protocol::Dating::Clock(0),
            candidates: vec![old.clone(), new],
        };
        assert!(network.node.handle(vec![Input::Task(build)]).unwrap().is_empty());

        network.node.now += std::time::Duration::from_millis(late_ms);
        let mut dones = (0..200).flat_map(|_| network.node.handle(Vec::new()).unwrap());
        let Some(Done::Drafted { batches, .. }) = dones.next() else { panic!("no draft") };
        assert_eq!(batches == BatchRef::list(&[old]), is_named);
    }
}

fn of_lane(lane: ValidatorId, height: Height, transfers: Vec<Transfer>) -> Arc<Batch> {
    Arc::new(Batch::new(lane, height, Bundle { controls: Vec::new(), transfers }))
}

/// Does `task` and all the verifying that follows from it.
fn work_off(node: &mut Node, task: Task) -> Vec<Done> {
    let mut dones = node.perform(task);
    // More slices than the longest of these batches takes.
    (0..200).for_each(|_| dones.extend(node.handle(Vec::new()).unwrap()));
    dones
}

fn accuses(dones: &[Done]) -> bool {
    dones.iter().any(|done| matches!(done, Done::Forgeries(..) | Done::ControlFlood(_)))
}

fn carried(dones: Vec<Done>) -> Vec<Transfer> {
    let each = dones.into_iter().filter_map(|done| match done {
        Done::Carry(bundle) => Some(bundle.transfers),
        _ => None,
    });
    each.flatten().collect()
}

fn forward(transfers: &[Transfer]) -> Task {
    let bundle = Bundle { controls: Vec::new(), transfers: transfers.to_vec() };
    Task::CheckForwarded(Peer::Validator(LIAR), bundle)
}

/// One account's change of keys, and a thousand payments each by its old and its new keys.
struct Rekey {
    batch: Arc<Batch>,
    before: Vec<Transfer>,
    after: Vec<Transfer>,
}

impl Rekey {
    fn new(network: &mut Network) -> Self {
        let (first, signer) = (network.transfer(), Signer::from(secret(Scheme::ED25519, "new", 0)));
        let all = std::iter::repeat_with(|| network.transfer());
        let before: Vec<_> =
            all.filter(|it| it.order.sender == first.order.sender).take(1000).collect();
        let anew = |it: &Transfer| it.order.clone().sign(&network.genesis.hash(), &signer);
        let after = before.iter().map(anew).collect();
        let batch = of_lane(ValidatorId(0), OPEN, vec![network.rekey(&first, &signer)]);
        Self { batch, before, after }
    }

    fn commit(&self, network: &mut Network) -> Vec<Done> {
        let commit = network.decide(self.batch.clone());
        work_off(&mut network.node, commit)
    }
}

#[test]
fn what_a_rekey_has_overtaken_is_no_forgery_and_keeps_nothing_out_of_a_block() {
    let mut network = Network::new();
    let rekey = Rekey::new(&mut network);
    rekey.commit(&mut network);
    let mixed = [rekey.before, vec![network.transfer()]].concat();
    let mixed_batch = [of_lane(LIAR, OPEN, mixed.clone())];

    assert!(!accuses(&work_off(&mut network.node, Task::PreVerify(mixed_batch[0].clone(), LIAR))));
    assert_eq!(network.build(&mixed_batch).batches, BatchRef::list(&mixed_batch));
    let dones = work_off(&mut network.node, forward(&mixed));
    assert!(!accuses(&dones));
    assert_eq!(carried(dones), mixed[1000..]);
}

#[test]
fn what_came_a_block_before_its_keys_is_carried_and_named_once_they_are_here() {
    let mut network = Network::new();
    let rekey = Rekey::new(&mut network);
    let early = [of_lane(LIAR, OPEN, rekey.after.clone())];
    work_off(&mut network.node, Task::PreVerify(early[0].clone(), LIAR));
    assert_eq!(carried(work_off(&mut network.node, forward(&rekey.after))), []);

    assert_eq!(carried(rekey.commit(&mut network)).len(), rekey.after.len());
    assert_eq!(network.build(&early).batches, BatchRef::list(&early));
}

#[test]
fn bad_signatures_are_verified_a_few_at_a_time_so_that_no_task_waits_long_behind_them() {
    let steps = |is_overtaken: bool| {
        let mut network = Network::new();
        let rekey = Rekey::new(&mut network);
        is_overtaken.then(|| rekey.commit(&mut network));
        let batch = of_lane(LIAR, OPEN, [&rekey.before[..]; 3].map(<[_]>::to_vec).concat());
        network.node.tell(Task::PreVerify(batch, LIAR));
        std::iter::from_fn(|| network.node.step().unwrap().then_some(())).count()
    };
    assert!(steps(true) > 5 * steps(false));
}

#[test]
fn a_node_accuses_nobody_until_it_has_seen_a_window_of_blocks() {
    for (height, is_sure) in [(12, false), (13, true)] {
        let mut network = Network::new();
        network.grow_to(3);
        network.node = Node::start(&network.genesis, network.node.disk.backup(), settings());
        network.grow_to(height);
        let forged = forged_transfers(&mut network, 20).transfers.clone();
        let batch = of_lane(LIAR, Height(height), forged.clone());
        for task in [Task::PreVerify(batch, LIAR), forward(&forged)] {
            assert_eq!(accuses(&work_off(&mut network.node, task)), is_sure, "at {height}");
        }
    }
}

#[test]
fn copies_of_one_control_message_prove_nothing_against_a_lane() {
    let mut network = Network::new();
    let copies = forged_controls(&network, 1000);
    assert!(!accuses(&work_off(&mut network.node, Task::PreVerify(copies, LIAR))));
}

#[test]
fn forgeries_that_a_leader_makes_up_for_a_lane_cost_that_lane_nothing() {
    let mut network = Network::new();
    let made_up = forged_transfers(&mut network, 2000);
    let task = proposal(&mut network, &[made_up], false);
    assert!(!accuses(&work_off(&mut network.node, task)));

    let own = [of_lane(LIAR, OPEN, vec![network.transfer()])];
    assert_eq!(network.build(&own).batches, BatchRef::list(&own));
}

#[test]
fn a_lane_gets_little_more_into_a_block_than_is_of_use() {
    let mut network = Network::new();
    let valid = network.transfer();
    let expired = |count: u128| {
        let order = |number: u128| Order {
            reference: Reference(number.to_be_bytes()),
            last_valid: Height::GENESIS,
            ..valid.order.clone()
        };
        let each = (0..count).map(|number| Transfer { order: order(number), ..valid.clone() });
        of_lane(LIAR, OPEN, each.collect())
    };
    let candidates = [expired(8000), expired(8001)];
    // The lane that takes fewer places goes first.
    assert_eq!(network.build(&candidates).batches, BatchRef::list(&candidates[..1]));
}

/// A node of three cores, with the network's chain.
fn with_several_cores(network: &Network) -> Node {
    let settings = Settings { workers: 3.try_into().unwrap(), ..settings() };
    Node::start(&network.genesis, network.node.disk.backup(), settings)
}

#[test]
fn with_several_cores_the_verifier_checks_what_peers_forward() {
    let mut network = Network::new();
    let mut node = with_several_cores(&network);
    let fit = Vec::from_iter((0..2000).map(|_| network.transfer()));
    assert_eq!(carried(node.handle(vec![Input::Task(forward(&fit))]).unwrap()), []);
    assert_eq!(node.verified.len(), 3);
    assert_eq!(carried(work_off(&mut node, forward(&[]))).len(), fit.len());

    let forged = forged_transfers(&mut network, 2000);
    let dones = work_off(&mut node, forward(&[&forged.transfers[..], &fit].concat()));
    assert!(accuses(&dones));
    assert_eq!(carried(dones), []);
}

#[test]
fn what_is_being_verified_as_its_keys_come_is_carried_at_once() {
    let mut network = Network::new();
    let mut node = with_several_cores(&network);
    let rekey = Rekey::new(&mut network);
    node.handle(vec![Input::Task(forward(&rekey.after[..100]))]).unwrap();
    let under_way = std::mem::take(&mut node.verified);
    node.perform(network.decide(rekey.batch.clone()));
    node.verified.extend(under_way);

    let dones = work_off(&mut node, forward(&[]));
    assert!(!accuses(&dones));
    assert_eq!(carried(dones), rekey.after[..100]);
}
