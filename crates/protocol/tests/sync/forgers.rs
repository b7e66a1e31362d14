//! Other certified histories: a forger's, which stops nobody, and a quorum's, which must.

use std::time::Duration;

use keyturn_chain::control::Change;
use keyturn_chain::{Height, ProofFile, Trust};
use keyturn_crypto::{Scheme, Suite};
use keyturn_protocol::executor::{Executor, Settings, Stop};
use keyturn_protocol::sync::{Reply, Response};
use keyturn_storage::{ChainReader, ChainWriter, MemoryChain};

use crate::network::{LONG, Network, secret, settings};
use crate::node::Node;
use crate::skipping::{assert_ends_like, checkpoint, eager, no_long_stretch, no_proof_of_a_start};

/// What the holder of every Ed25519 key can make: a longer classical chain, one that migrates to
/// its own lattice keys, and another classical past that hands over to the true hybrid committee.
fn forgeries() -> [MemoryChain; 3] {
    let [mut classical, mut migrated, mut past] = [(); 3].map(|()| Network::new());
    classical.grow_to(300);
    for (id, keyring) in (0..).zip(&mut migrated.keyrings) {
        keyring.0[1] = secret(Scheme::ML_DSA_65, "forger", id);
    }
    migrated.migrate();
    migrated.grow_to(300);
    past.transfer();
    past.register_lattice_keys();
    past.approve(Change::Suite(Suite::HYBRID), 20);
    past.grow_to(19);
    let named = |disk: &MemoryChain| disk.header(Height(19)).unwrap().unwrap().next_committee;
    assert_eq!(named(&past.node.disk), named(&LONG.1));
    assert_ne!(checkpoint(&past.node.disk, 19), checkpoint(&LONG.1, 19));
    [classical, migrated, past].map(|network| network.node.disk)
}

fn boasting(mut response: Response) -> Option<Response> {
    response.holdings.extent.headers = Height(300);
    Some(response)
}

#[test]
fn a_forger_with_every_classical_key_neither_misleads_nor_stops_a_node() {
    let mut network = Network::new();
    network.register_lattice_keys();
    network.approve(Change::Suite(Suite::HYBRID), 20);
    let [early, late, hybrid] = [5, 15, 25].map(|height| {
        network.grow_to(height);
        network.node.disk.backup()
    });
    network.approve(Change::Suite(Suite::LATTICE), 40);
    network.grow_to(105);
    let (genesis, source) = (&network.genesis, &network.node.disk);
    let with = |height| Settings { checkpoint: Some(checkpoint(source, height)), ..settings() };
    let empty = || MemoryChain::new(genesis);
    for forgery in forgeries() {
        for (name, disk, own) in [
            ("wiped", empty().with_anchor_of(source), settings()),
            ("wiped in the hybrid era", empty().with_anchor_of(&hybrid), eager()),
            ("restored", early.backup().with_anchor_of(source), settings()),
            (
                "restored to just before its anchor",
                late.backup().with_anchor_of(&hybrid),
                settings(),
            ),
            ("behind", hybrid.backup(), settings()),
            ("new, with a checkpoint", empty(), with(45)),
            ("new, with the last classical block", empty(), with(19)),
        ] {
            let (mut node, own_tip) =
                (Node::start(genesis, disk.clone(), own), disk.extent().headers);
            node.link_with(&forgery, Height(300), boasting);
            while node.now < Duration::from_secs(70) && node.step().expect(name) {}
            assert!(node.height() <= Some(own_tip) && disk.extent().headers == own_tip, "{name}");
            node.link(source);
            assert_ends_like(&mut node, source);
        }
    }
}

/// A new node on `disk` with a checkpoint of the classical era. It learns that block's committee from
/// `source`, and then hears only a forger for a while.
fn misled_from_a_checkpoint(
    (source, disk): (&MemoryChain, MemoryChain),
    (forgery, claim): (&MemoryChain, u64),
    conduct: impl FnMut(Response) -> Option<Response> + 'static,
) -> Node {
    let own = Settings { checkpoint: Some(checkpoint(source, 13)), ..eager() };
    let mut node = Node::start(&LONG.0, disk, own);
    node.link_with(source, Height(25), |sent| {
        matches!(sent.reply, Reply::NextCommittee(_)).then_some(sent)
    });
    node.link_with(forgery, Height(claim), conduct);
    while node.now < Duration::from_secs(20) && node.step().unwrap() {}
    assert_eq!(node.disk.extent().headers, Height::GENESIS);
    node
}

/// 25 blocks, of which the last six are hybrid.
fn just_hybrid() -> MemoryChain {
    let mut network = Network::new();
    network.register_lattice_keys();
    network.approve(Change::Suite(Suite::HYBRID), 20);
    network.grow_to(25);
    network.node.disk
}

fn wiped(source: &MemoryChain) -> (&MemoryChain, MemoryChain) {
    (source, MemoryChain::new(&LONG.0).with_anchor_of(source))
}

#[test]
fn a_forged_handover_to_the_anchors_committee_does_not_stop_a_node_with_an_older_checkpoint() {
    let (source, [.., past]) = (just_hybrid(), forgeries());
    let mut node = misled_from_a_checkpoint(wiped(&source), (&past, 19), no_proof_of_a_start);
    node.link(&source);
    assert_ends_like(&mut node, &source);
}

#[test]
fn a_forged_tip_past_its_anchor_does_not_hold_up_a_node_with_an_older_checkpoint() {
    let (source, [classical, ..]) = (just_hybrid(), forgeries());
    let mut node = misled_from_a_checkpoint(wiped(&source), (&classical, 300), |sent| {
        matches!(sent.reply, Reply::Handovers { .. }).then_some(sent)
    });
    node.link(&source);
    assert_ends_like(&mut node, &source);
}

#[test]
fn a_forged_handover_below_its_anchor_does_not_hold_up_a_node_with_an_older_checkpoint() {
    let (source, [_, migrated, _]) = (&LONG.1, forgeries());
    let mut has_answered = false;
    let mut node = misled_from_a_checkpoint(wiped(source), (&migrated, 300), move |mut sent| {
        let Reply::Handovers { handovers, tip } = &mut sent.reply else { return None };
        handovers.truncate(1);
        *tip = None;
        (!std::mem::replace(&mut has_answered, true)).then_some(sent)
    });
    node.link(source);
    assert_ends_like(&mut node, source);
}

#[test]
fn a_node_forgets_a_forged_tip_once_it_has_a_handover_below_it() {
    let (source, [classical, ..]) = (just_hybrid(), forgeries());
    let disk = MemoryChain::new(&LONG.0);
    let mut node =
        misled_from_a_checkpoint((&source, disk.clone()), (&classical, 300), move |sent| {
            let is_anchored = disk.newest_committee() > 0;
            (is_anchored || matches!(sent.reply, Reply::Handovers { .. })).then_some(sent)
        });
    // Only a peer that claims more than the forged tip is asked for handovers again.
    node.link_with(&source, Height(400), Some);
    assert_ends_like(&mut node, &source);
}

#[test]
fn a_node_with_an_anchor_takes_no_forged_past_from_peers_that_prove_no_start() {
    let (genesis, source) = &*LONG;
    for forgery in forgeries() {
        let mut node =
            Node::start(genesis, MemoryChain::new(genesis).with_anchor_of(source), settings());
        (0..3).for_each(|_| {
            node.link_with(&forgery, Height(300), |sent| boasting(no_proof_of_a_start(sent)?))
        });
        node.link(source);
        assert_ends_like(&mut node, source);
    }
}

/// Two branches that the same committee has certified, of which `ours` is the shorter.
fn branches(shared: u64, ours: u64, theirs: u64) -> [MemoryChain; 2] {
    let mut common = Network::new();
    common.migrate();
    common.grow_to(shared);
    [(ours, 1), (theirs, 3)].map(|(length, transfers)| {
        let mut network = Network::after(&common.node.disk);
        network.commit(Vec::new(), transfers);
        network.grow_to(length);
        network.node.disk
    })
}

fn run_until_it_stops(node: &mut Node) -> Stop {
    loop {
        match node.step() {
            Ok(is_busy) => assert!(is_busy && node.now < Duration::from_secs(10), "it goes on"),
            Err(stop) => return stop,
        }
    }
}

#[test]
fn a_longer_branch_of_the_newest_committee_stops_the_node_which_keeps_both_proofs() {
    let genesis = &LONG.0;
    for (shared, ours, theirs) in [
        (41, 44, 47),
        (41, 44, 55),
        (41, 49, 52),
        (41, 49, 75),
        (41, 64, 66),
        (41, 64, 160),
        (47, 48, 49),
    ] {
        let [ours, theirs] = branches(shared, ours, theirs);
        let (mut node, extent) = (Node::start(genesis, ours.clone(), settings()), ours.extent());
        node.link(&theirs);
        let stop = run_until_it_stops(&mut node);
        let Stop::Fork { committee: 2, offered, .. } = stop else { panic!("{stop}") };
        assert_eq!((offered, ours.extent()), (checkpoint(&theirs, offered.height.0), extent));

        let proofs = ours.kept_evidence();
        assert_eq!(proofs.len(), 2);
        for (name, bytes) in proofs {
            let mut trust = Trust::new(genesis, Some(checkpoint(&ours, 39))).unwrap();
            let header = ProofFile::from_bytes(&bytes).unwrap().verify(&mut trust).unwrap();
            let side = if name.contains("ours") { &ours } else { &theirs };
            assert_eq!(side.header(header.height).unwrap().as_ref(), Some(&*header));
        }
    }
}

#[test]
fn a_node_that_skips_onto_another_branch_stops_before_it_overwrites_its_own() {
    let [ours, theirs] = branches(41, 44, 160);
    let mut node = Node::start(&LONG.0, ours.clone(), eager());
    node.link_with(&theirs, Height(160), no_long_stretch);
    let own_tip = checkpoint(&ours, 44);
    let stop = run_until_it_stops(&mut node);
    assert!(matches!(stop, Stop::OtherHistory { required, .. } if required == own_tip), "{stop}");
    assert!(ours.gap().is_some_and(|gap| gap.epochs.contains(&4)));
}

#[test]
fn a_node_does_not_start_on_a_chain_that_its_checkpoint_or_anchor_excludes() {
    let (genesis, source) = &*LONG;
    let [classical, ..] = forgeries();
    let start = |disk, checkpoint| {
        let opened = Executor::new(genesis, Settings { checkpoint, ..settings() }, disk);
        opened.err().expect("it starts").to_string()
    };
    assert!(start(classical.backup(), Some(checkpoint(source, 45))).contains("config.toml"));
    let anchored = classical.backup().with_anchor_of(source);
    assert!(start(anchored.clone(), None).contains(&anchored.anchor_name()));
}
