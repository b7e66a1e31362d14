//! The log of references: how a node gets it, and what it does without it.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use keyturn_chain::{
    AccountId, Amount, Genesis, Height, Order, Payment, Reference, Round, ValidatorId,
};
use keyturn_crypto::ProtocolVersion;
use keyturn_ledger::{Batch, Bundle};
use keyturn_protocol::executor::Input;
use keyturn_protocol::sync::{Ask, Reply, Response};
use keyturn_protocol::{Dating, Done, Task, Verdict};
use keyturn_storage::{ChainReader, LogSegment, MemoryChain, ReferenceLog};

use crate::network::{Network, account, settings};
use crate::node::{Node, peer};

/// Enough for two full segments and a part of a third.
const PAYMENTS: u64 = 2 * LogSegment::ENTRIES + 1000;

/// A chain of 150 blocks, in whose first ones account 0 has used the references up to `PAYMENTS`.
static CHAIN: LazyLock<(Genesis, MemoryChain)> = LazyLock::new(|| {
    let mut network = Network::of(ProtocolVersion::usual(), 0);
    for numbers in Vec::from_iter(0..PAYMENTS).chunks(5000) {
        let batch = paying(&network, numbers);
        let task = network.decide(batch);
        network.node.perform(task);
    }
    network.grow_to(150);
    assert!(network.node.disk.log().size() > PAYMENTS);
    (network.genesis, network.node.disk)
});

/// A batch in which account 0 pays under these references.
pub fn paying(network: &Network, numbers: &[u64]) -> Arc<Batch> {
    let [sender, receiver] = [0, 1].map(|number| AccountId::of(&account(number).keys()));
    let reference = |number: u64| Reference((1 << 100 | u128::from(number)).to_le_bytes());
    let bulk = |numbers: &[u64]| {
        let payments = numbers.iter().map(|&it| Payment::new(reference(it), receiver, Amount(1)));
        let order = Order::bulk(sender, network.height() + 5, &Vec::from_iter(payments));
        order.unwrap().sign(&network.genesis.hash(), &account(0))
    };
    let transfers = numbers.chunks(Order::MAX_MEMBERS).map(bulk).collect();
    let bundle = Bundle { controls: Vec::new(), transfers };
    Arc::new(Batch::new(ValidatorId(0), network.height().next(), bundle))
}

/// A node that starts on a copy of the chain, after `harm` to its disk.
fn restarted(harm: impl FnOnce(&MemoryChain)) -> Node {
    let disk = CHAIN.1.backup();
    harm(&disk);
    Node::start(&CHAIN.0, disk, settings())
}

/// The vote on a block with one old repeat and one new payment, and its commit.
fn block_with_a_repeat() -> [Task; 2] {
    let mut network = Network::of(ProtocolVersion::usual(), 0);
    network.node = restarted(|_| {});
    let batches = vec![paying(&network, &[20_000, PAYMENTS])];
    let block = network.build(&batches);
    assert_eq!((block.batches.len(), block.contents.transfers.size), (1, 1));
    let vote = Task::Execute { block: block.clone(), batches: batches.clone(), is_prepared: false };
    [vote, Task::Commit { certificate: network.certify(&block), block, batches, votes: None }]
}

/// Gives the node `task` and a second, and returns the verdicts that it reaches.
fn verdicts(node: &mut Node, task: Option<Task>) -> Vec<Verdict> {
    let mut dones = node.handle(Vec::from_iter(task.map(Input::Task))).unwrap();
    for _ in 0..100 {
        node.now += Duration::from_millis(10);
        dones.extend(node.handle(Vec::new()).unwrap());
    }
    let verdict =
        |done| if let Done::Executed { verdict, .. } = done { Some(verdict) } else { None };
    dones.into_iter().filter_map(verdict).collect()
}

fn has_whole_log(node: &Node) -> bool {
    node.disk.log().through() == Some(CHAIN.1.extent().headers)
}

fn assert_same_log(node: &Node) {
    let [own, source] =
        [node.disk.log(), CHAIN.1.log()].map(|it| it.entries(0..it.size()).unwrap());
    assert!(own == source);
}

fn asked_segments(node: &Node) -> Vec<u64> {
    let number = |(_, ask): &(_, Ask)| match ask {
        Ask::LogSegment { number, .. } => Some(*number),
        _ => None,
    };
    node.asked.iter().filter_map(number).collect()
}

#[test]
fn a_power_cut_takes_the_logs_end_and_the_start_makes_it_again_with_no_peer() {
    let node = restarted(|disk| assert!(disk.log().size() < CHAIN.1.log().size()));
    assert!(has_whole_log(&node));
    assert_same_log(&node);
}

#[test]
fn a_node_that_joins_by_snapshot_gets_the_log_past_forgers_and_drops_an_old_repeat() {
    let source = restarted(|disk| disk.prune_bodies(Height(100))).disk;
    let mut node = Node::open(&CHAIN.0, MemoryChain::new(&CHAIN.0), settings());
    let forgeries: [fn(&mut LogSegment); 3] = [
        |segment| segment.entries[7].key.reference.0[0] ^= 1,
        |segment| segment.entries.swap(1, 2),
        |segment| _ = segment.entries.pop(),
    ];
    for forge in forgeries {
        node.link_with(&source, Height(150), move |mut response: Response| {
            if let Reply::LogSegment(segment) = &mut response.reply {
                forge(segment);
            }
            Some(response)
        });
    }
    node.run_until(|node| node.height().is_some());
    node.run_for(Duration::from_secs(10));
    assert!(!asked_segments(&node).is_empty() && node.disk.log().size() == 0);
    node.link(&source);
    node.run_until(has_whole_log);
    assert_same_log(&node);
    let [vote, _] = block_with_a_repeat();
    assert_eq!(verdicts(&mut node, Some(vote)), [Verdict::Valid]);
}

#[test]
fn a_fetch_goes_on_where_the_log_ends() {
    let mut node = restarted(|disk| {
        disk.prune_bodies(Height(100));
        disk.log().cut(LogSegment::ENTRIES + 5);
    });
    node.link(&CHAIN.1);
    node.run_until(has_whole_log);
    assert_eq!(asked_segments(&node), [1, 2]);
    node.disk.crash(0);
    assert_same_log(&node);
}

#[test]
fn a_node_with_no_peer_makes_a_lost_or_spoilt_log_again_from_its_bodies() {
    for size in [0, 4999, LogSegment::ENTRIES] {
        let mut node = restarted(|disk| disk.log().cut(size));
        node.run_until(has_whole_log);
        assert_same_log(&node);
    }
    let mut node = restarted(|disk| disk.log().spoil(20_000));
    node.disk.log().entries(20_000..20_001).unwrap_err();
    node.handle(Vec::new()).unwrap();
    node.run_until(|node| node.disk.log().damaged_segment().is_none());
    assert_same_log(&node);
}

#[test]
fn a_lagging_index_delays_the_vote_the_commit_and_the_leaders_use_of_the_batch() {
    let [vote, commit] = block_with_a_repeat();
    let Task::Execute { batches: candidates, .. } = vote.clone() else { unreachable!() };
    let lagging = || {
        restarted(|disk| {
            disk.log().lose_index();
            disk.log().stall_index(true);
        })
    };
    let mut voter = lagging();
    assert_eq!(verdicts(&mut voter, Some(vote)), []);
    assert!(voter.executor.wake_at() > voter.now, "it does not spin");
    voter.disk.log().stall_index(false);
    let later = std::iter::repeat_with(|| verdicts(&mut voter, None)).take(10).flatten();
    assert_eq!(Vec::from_iter(later), [Verdict::Valid]);

    let mut committer = lagging();
    verdicts(&mut committer, Some(commit));
    assert_eq!(committer.height(), Some(Height(150)));
    committer.disk.log().stall_index(false);
    committer.run_until(|node| node.height() == Some(Height(151)));

    let (mut leader, height, round) = (lagging(), Height(151), Round(0));
    let build = Task::Build { height, round, dating: Dating::Clock(0), candidates };
    let mut dones = leader.handle(vec![Input::Task(build)]).unwrap();
    while leader.executor.is_working() {
        leader.now += Duration::from_millis(1);
        dones = leader.handle(Vec::new()).unwrap();
    }
    assert!(matches!(&dones[..], [_, Done::Built(block), ..] if block.batches.is_empty()));
}

#[test]
fn a_batch_that_came_before_its_proposal_needs_no_look_up_for_the_vote() {
    let ([vote, _], mut node) = (block_with_a_repeat(), restarted(|_| {}));
    let Task::Execute { batches, .. } = &vote else { unreachable!() };
    verdicts(&mut node, Some(Task::PreVerify(batches[0].clone(), ValidatorId(0))));
    node.disk.log().lose_index();
    node.disk.log().stall_index(true);
    assert_eq!(verdicts(&mut node, Some(vote)), [Verdict::Valid]);
}

#[test]
fn a_spoilt_entry_holds_up_the_vote_until_a_peer_has_mended_it() {
    let [vote, _] = block_with_a_repeat();
    let mut node = restarted(|disk| {
        disk.prune_bodies(Height(100));
        disk.log().spoil(20_000);
    });
    assert_eq!(verdicts(&mut node, Some(vote)), []);
    node.link(&CHAIN.1);
    node.run_until(|node| node.disk.log().damaged_segment().is_none());
    let size = CHAIN.1.log().size();
    assert!(node.asked.contains(&(peer(0), Ask::LogSegment { number: 1, size })));
    assert_eq!(verdicts(&mut node, None), [Verdict::Valid]);
}

#[test]
fn a_lane_carries_no_old_repeat_for_a_peer_and_looks_up_only_a_few() {
    let mut network = Network::of(ProtocolVersion::usual(), 0);
    network.node = restarted(|_| {});
    let [old, flood, new] = [&[5][..], &Vec::from_iter(0..256), &[PAYMENTS]]
        .map(|numbers| paying(&network, numbers).transfers.clone());
    let mut carried = |from, transfers| {
        let task = Task::CheckForwarded(peer(from), Bundle { controls: Vec::new(), transfers });
        match network.node.perform(task).pop() {
            Some(Done::Carry(bundle)) => bundle.transfers,
            _ => Vec::new(),
        }
    };
    assert_eq!(carried(1, [old, new.clone()].concat()), new);
    assert_eq!([carried(1, flood), carried(1, new.clone())], [[], []]);
    assert_eq!(carried(2, new.clone()), new);
}

#[test]
fn a_spoilt_entry_is_asked_of_a_peer_that_was_last_heard_a_few_blocks_ago() {
    let mut node = restarted(|disk| {
        disk.prune_bodies(Height(100));
        disk.log().spoil(20_000);
    });
    node.disk.log().entries(20_000..20_001).unwrap_err();
    node.link_with(&CHAIN.1, CHAIN.1.extent().headers.back(10), Some);
    node.run_until(|node| node.disk.log().damaged_segment().is_none());
    assert_same_log(&node);
}
