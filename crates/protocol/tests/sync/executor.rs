//! The executor's work for the replica.

use std::sync::Arc;

use keyturn_chain::control::{Change, Request};
use keyturn_chain::{Height, Round, ValidatorId};
use keyturn_crypto::{Hash, ProtocolVersion, Suite};
use keyturn_ledger::Bundle;
use keyturn_protocol::executor::{Executor, Input, Settings, Stop};
use keyturn_protocol::sync::Reply;
use keyturn_protocol::{Block, Done, Peer, Task, Verdict};
use keyturn_storage::ChainReader;

use crate::network::{Network, settings};
use crate::node::Node;

fn twin(network: &Network, settings: Settings) -> Node {
    Node::start(&network.genesis, network.node.disk.backup(), settings)
}

#[test]
fn another_node_executes_and_commits_a_built_block() {
    let mut network = Network::new();
    let mut voter = twin(&network, settings());
    let batches = vec![network.batch(Vec::new(), 3), network.batch(Vec::new(), 2)];
    let block = network.build(&batches);

    voter.perform(Task::PreVerify(batches[0].clone(), ValidatorId(0)));
    let executed = voter.perform(Task::Execute {
        block: block.clone(),
        batches: batches.clone(),
        is_prepared: false,
    });
    assert!(matches!(executed[..], [Done::Executed { verdict: Verdict::Valid, .. }]));
    assert_eq!(voter.height(), Some(Height::GENESIS));

    let (certificate, hash) = (network.certify(&block), block.header.hash());
    voter.perform(Task::Commit { block, batches, certificate: certificate.clone(), votes: None });
    assert_eq!((voter.tip().height, voter.tip().hash), (Height(1), hash));
    assert_eq!(voter.committed[0].body.transfers.len(), 5);
    assert_eq!(voter.committed[0].certificate, Some(certificate));
}

#[test]
fn a_speculation_changes_no_verdict_whether_it_guessed_right_or_wrong() {
    let mut network = Network::new();
    let batches = vec![network.batch(Vec::new(), 3), network.batch(Vec::new(), 2)];
    let block = network.build(&batches);
    for (round, guessed) in [(0, &batches[..]), (1, &batches[..]), (0, &batches[..1])] {
        let (mut voter, height) = (twin(&network, settings()), Height(1));
        voter.perform(Task::Speculate { height, round: Round(round), batches: guessed.to_vec() });
        let certificate = network.certify(&block);
        voter.perform(Task::Commit {
            block: block.clone(),
            batches: batches.clone(),
            certificate,
            votes: None,
        });
        assert_eq!(voter.tip().hash, block.header.hash());
        assert_eq!(voter.committed[0].body.contents(), block.contents);
    }
}

#[test]
fn a_block_whose_batches_give_another_header_is_invalid() {
    let mut network = Network::new();
    let batches = vec![network.batch(Vec::new(), 3)];
    let built = network.build(&batches);
    let forgeries: [fn(&mut Block); 4] = [
        |block| block.header.state = Hash::default(),
        |block| block.header.parent = Hash::default(),
        |block| block.header.earlier_blocks = Hash::default(),
        |block| block.header.time_ms += 1,
    ];
    for forge in forgeries {
        let mut block = Block::clone(&built);
        forge(&mut block);
        let task =
            Task::Execute { block: Arc::new(block), batches: batches.clone(), is_prepared: false };
        assert!(matches!(
            network.node.perform(task)[..],
            [Done::Executed { verdict: Verdict::Invalid, .. }]
        ));
    }
}

#[test]
fn tasks_for_other_heights_are_ignored() {
    let mut network = Network::new();
    let old = network.commit(Vec::new(), 1);
    let early = Task::Build {
        height: Height(3),
        round: Round(0),
        dating: keyturn_protocol::Dating::Clock(0),
        candidates: Vec::new(),
    };
    assert!(network.node.perform(old).is_empty() && network.node.perform(early).is_empty());
    assert_eq!(network.node.committed_heights(), [1]);
}

#[test]
fn a_lane_carries_no_forged_or_repeated_transfer_for_a_peer() {
    let mut network = Network::new();
    network.commit(Vec::new(), 1);
    let repeat = network.node.committed[0].body.transfers[0].0.clone();
    let (fit, mut forged) = (network.transfer(), network.transfer());
    forged.signatures.0[0] ^= 1;
    let vet = |transfers| {
        Task::CheckForwarded(Peer::Guest(0), Bundle { controls: Vec::new(), transfers })
    };

    let dones = network.node.perform(vet(vec![repeat, fit.clone(), forged.clone()]));
    assert!(matches!(&dones[..], [Done::Carry(left)] if left.transfers == [fit]));
    assert!(network.node.perform(vet(vec![forged])).is_empty());
}

#[test]
fn a_peer_that_forwards_forgeries_is_ignored_for_the_height_and_holds_up_no_other() {
    let mut network = Network::new();
    network.commit(Vec::new(), 1);
    let (fit, mut forged) = (network.transfer(), network.transfer());
    forged.signatures.0[0] ^= 1;
    let from = |peer, transfers| {
        Task::CheckForwarded(Peer::Guest(peer), Bundle { controls: Vec::new(), transfers })
    };

    let mut transfers = vec![forged; 300];
    transfers.push(fit.clone());
    let mut dones = network.node.perform(from(0, transfers));
    dones.extend(network.node.perform(from(0, vec![fit.clone()])));
    dones.extend(network.node.perform(from(1, vec![fit.clone(); 2])));
    assert!(
        matches!(&dones[..], [Done::Carry(left)] if left.transfers == [fit.clone(), fit.clone()])
    );
    network.commit(Vec::new(), 1);
    assert!(matches!(&network.node.perform(from(0, vec![fit]))[..], [Done::Carry(_)]));
}

#[test]
fn a_validator_reports_ready_once_it_holds_the_key_and_again_if_that_is_lost() {
    let mut network = Network::new();
    network.register_lattice_keys();
    network.approve(Change::Suite(Suite::HYBRID), 20);
    let mut keyring = network.keyrings[1].clone();
    let lattice = keyring.0.pop().unwrap();
    let own = Settings { validator: Some(ValidatorId(1)), keyring: keyring.clone(), ..settings() };
    let mut node = twin(&network, own);
    let mut reports_in = |node: &mut Node, blocks| {
        let commit = |_| {
            let batch = network.batch(Vec::new(), 0);
            let task = network.decide(batch);
            network.node.perform(task.clone());
            node.perform(task)
        };
        let is_report = |done: &Done| matches!(done, Done::Offer(it) if matches!(it.control.request, Request::Ready(_)));
        (0..blocks).flat_map(commit).filter(is_report).count()
    };

    assert_eq!(reports_in(&mut node, 4), 0);
    keyring.0.push(lattice);
    node.handle(vec![Input::Keys(keyring)]).unwrap();
    assert_eq!(reports_in(&mut node, 2), 1);
    assert_eq!(reports_in(&mut node, 3), 1);
}

#[test]
fn a_commit_that_conflicts_with_a_synced_header_stops_the_node() {
    let mut network = Network::new();
    let mut node = twin(&network, settings());
    let other = network.batch(Vec::new(), 1);
    let fork = network.decide(other);
    network.commit(Vec::new(), 2);
    network.node.disk.prune_bodies(Height(2));
    node.link(&network.node.disk);
    node.run_until(|node| node.disk.extent().headers == Height(1));

    let stop = node.handle(vec![Input::Task(fork)]).unwrap_err();
    assert!(matches!(stop, Stop::Conflict(Height(1), _)), "{stop}");
}

#[test]
fn a_commit_of_a_superseded_committee_against_a_synced_header_stops_nothing() {
    let mut network = Network::new();
    let mut node = twin(&network, settings());
    let other = network.batch(Vec::new(), 1);
    let forged = network.decide(other);
    network.migrate();
    let source = &network.node.disk;
    node.link_with(source, network.height(), |sent| {
        matches!(sent.reply, Reply::Next { .. } | Reply::Handovers { .. }).then_some(sent)
    });
    node.run_until(|node| node.disk.extent().headers == network.height());

    node.perform(forged);
    assert_eq!(node.height(), Some(Height::GENESIS));
    node.link(source);
    node.catch_up_with(source);
}

#[test]
fn consensus_can_commit_a_block_whose_header_came_without_its_body() {
    let mut network = Network::new();
    let mut node = twin(&network, settings());
    let commit = network.commit(Vec::new(), 2);
    network.node.disk.prune_bodies(Height(2));
    node.link(&network.node.disk);
    node.run_until(|node| node.disk.extent().headers == Height(1));

    node.perform(commit);
    assert_eq!(node.tip().hash, network.node.tip().hash);
}

#[test]
fn a_build_that_lacks_a_protocol_version_stops_where_that_activates() {
    let mut network = Network::of(ProtocolVersion::V6, 0);
    let old_build = || Settings { newest_version: ProtocolVersion::V6, ..settings() };
    let (mut voter, mut syncer) = (twin(&network, old_build()), twin(&network, old_build()));
    network.approve(Change::Version(ProtocolVersion::V7), 20);
    network.grow_to(18);
    voter.link(&network.node.disk);
    voter.catch_up_with(&network.node.disk);
    let handover = network.commit(Vec::new(), 1);
    syncer.link(&network.node.disk);

    let stops = [
        voter.handle(vec![Input::Task(handover)]).unwrap_err(),
        std::iter::repeat_with(|| syncer.step()).take(10).find_map(Result::err).unwrap(),
        Executor::new(&network.genesis, old_build(), network.node.disk).err().unwrap(),
    ];
    for stop in stops {
        assert!(matches!(stop, Stop::UnknownVersion { height: Height(20), .. }), "{stop}");
    }
}
