//! A node that is far behind goes to the tip first, and checks the past afterwards.

use std::time::Duration;

use keyturn_chain::control::Change;
use keyturn_chain::{Checkpoint, Height, decode, encode};
use keyturn_crypto::{Hash, Suite};
use keyturn_protocol::executor::Settings;
use keyturn_protocol::sync::{Ask, Reply, Request, Response, serve};
use keyturn_storage::{ChainReader, ChainWriter, Gap, MemoryChain, Proofs};

use crate::network::{LONG, Network, settings};
use crate::node::Node;

pub fn eager() -> Settings {
    Settings { skip_blocks: 50, ..settings() }
}

pub fn checkpoint(disk: &MemoryChain, height: u64) -> Checkpoint {
    Checkpoint::of(&disk.header(Height(height)).unwrap().unwrap())
}

/// A peer that proves no checkpoint's committee and no epoch's start.
pub fn no_proof_of_a_start(response: Response) -> Option<Response> {
    let is_new = matches!(response.reply, Reply::NextCommittee(_) | Reply::EpochStart(_));
    (!is_new).then_some(response)
}

/// These chains are so short that one reply could bring all their headers, and leave nothing to skip.
pub fn no_long_stretch(response: Response) -> Option<Response> {
    let is_long = matches!(&response.reply, Reply::Next { stretches, .. } if stretches.len() > 1);
    (!is_long).then_some(response)
}

/// Runs until the node holds all that `source` does, and compares all that follows from that.
pub fn assert_ends_like(node: &mut Node, source: &MemoryChain) {
    node.catch_up_with(source);
    node.run_until(|node| node.disk.gap().is_none());
    node.fill_in_from(source);
    let handovers = |disk: &MemoryChain| disk.handovers(1).map(Result::unwrap).collect::<Vec<_>>();
    assert_eq!(handovers(&node.disk), handovers(source));
    assert_eq!((node.disk.epoch_tree(), node.disk.eras()), (source.epoch_tree(), source.eras()));
}

/// A new node at the tip, whose peers have not served the epochs below 150.
fn at_the_tip_with_a_gap() -> Node {
    let (genesis, source) = &*LONG;
    let mut node = Node::start(genesis, MemoryChain::new(genesis), eager());
    // A reply holds its epochs in order, so the early ones are spoilt and not left out.
    node.link_with(source, Height(205), |mut response| {
        if let Reply::Runs(runs) = &mut response.reply {
            runs.iter_mut().take_while(|run| run.epoch < 15).for_each(|run| run.parent.0[0] ^= 1);
        }
        no_long_stretch(response)
    });
    node.link_with(source, Height(205), |sent| {
        no_long_stretch(sent).filter(|sent| !matches!(sent.reply, Reply::Runs(_)))
    });
    node.catch_up_with(source);
    node
}

#[test]
fn a_node_reaches_the_tip_before_it_has_the_past_and_serves_only_what_it_has_checked() {
    let (mut node, source) = (at_the_tip_with_a_gap(), &LONG.1);
    assert_eq!(node.disk.headers_from(), Height(150));
    assert_eq!(node.tip().schedule.eras(Height(205)), source.eras());
    for ask in [
        Ask::Handovers { first: 1 },
        Ask::Runs { first: 14, count: 1 },
        Ask::Next { after: Height(140), committees: 3, bodies: 0 },
        Ask::Certificate { height: Height(149) },
        Ask::NextCommittee { height: Height(149) },
        Ask::EpochStart { height: Height(155) },
    ] {
        let reply = serve(&node.disk, Request { id: 0, ask }).unwrap().reply;
        assert!(encode(&reply).len() < 10, "{ask:?} gave {reply:?}");
    }
    let ancestry = |disk: &MemoryChain| disk.ancestry(Height(201), Height(205)).unwrap();
    assert_eq!(ancestry(&node.disk), ancestry(source));

    node.link(source);
    assert_ends_like(&mut node, source);
}

#[test]
fn a_node_with_a_gap_commits_across_epochs_and_restarts() {
    let (genesis, mut network) = (&LONG.0, Network::after(&LONG.1));
    let mut node = Node::start(genesis, at_the_tip_with_a_gap().disk.backup(), eager());
    while network.height() < Height(225) {
        node.perform(network.commit(Vec::new(), 1));
    }
    assert_eq!((node.height(), node.disk.headers_from()), (Some(Height(225)), Height(150)));
    let ancestry = |disk: &MemoryChain| disk.ancestry(Height(203), Height(221)).unwrap();
    assert_eq!(ancestry(&node.disk), ancestry(&network.node.disk));
    node.link(&network.node.disk);
    assert_ends_like(&mut node, &network.node.disk);
}

#[test]
fn a_node_that_was_long_away_fetches_only_the_epochs_that_it_missed() {
    let mut network = Network::new();
    network.migrate();
    network.grow_to(75);
    let mut node = Node::start(&network.genesis, network.node.disk.backup(), eager());
    network.grow_to(300);
    node.link_with(&network.node.disk, Height(300), no_long_stretch);
    node.run_until(|node| node.disk.gap().is_some());
    assert_ends_like(&mut node, &network.node.disk);
    assert!(!node.asked.iter().any(|(_, ask)| matches!(ask, Ask::Runs { first: ..7, .. })));
}

#[test]
fn a_wiped_node_starts_at_its_anchor() {
    let (genesis, source) = &*LONG;
    assert_eq!(source.anchor().unwrap().unwrap().block(), checkpoint(source, 39));
    let wiped = MemoryChain::new(genesis).with_anchor_of(source);
    let mut node = Node::start(genesis, wiped, settings());
    node.link(source);
    node.run_until(|node| node.disk.extent().headers > Height::GENESIS);
    assert!(node.disk.extent().headers >= Height(29));
    assert_ends_like(&mut node, source);
}

/// Release 0.2 left such a gap when it skipped beside peers of release 0.1.
#[test]
fn a_node_goes_on_from_a_gap_that_lacks_the_tree_of_epochs() {
    let (genesis, source) = &*LONG;
    let (last, mut disk) =
        (checkpoint(source, 39), MemoryChain::new(genesis).with_anchor_of(source));
    let committee = source.anchor().unwrap().unwrap().committee.into();
    let earlier_tips = vec![Checkpoint { height: Height::GENESIS, hash: genesis.hash() }];
    let epochs = 0..genesis.epochs().of(last.height.next());
    disk.skip(Gap { epochs, last_hash: last.hash, committee, sealed: None, earlier_tips }).unwrap();
    let mut node = Node::start(genesis, disk, settings());
    node.link(source);
    assert_ends_like(&mut node, source);
}

#[test]
fn a_checkpoint_at_any_height_leads_to_the_tip_and_into_the_anchor() {
    let (genesis, source) = &*LONG;
    for height in [1, 5, 9, 10, 19, 20, 25, 39, 40, 199, 200, 205] {
        let checkpoint = Some(checkpoint(source, height));
        let mut node =
            Node::start(genesis, MemoryChain::new(genesis), Settings { checkpoint, ..eager() });
        node.link(source);
        assert_ends_like(&mut node, source);
        let anchor = node.disk.anchor().unwrap().unwrap();
        assert_eq!((anchor.committee.number, anchor.checkpoint), (2, checkpoint), "{height}");
    }
}

#[test]
fn a_power_cut_at_any_write_of_a_skip_or_of_the_past_costs_only_time() {
    let (genesis, source) = &*LONG;
    for writes in 0..24 {
        let disk = MemoryChain::new(genesis).with_anchor_of(source);
        let mut node = Node::start(genesis, disk.clone(), eager());
        node.link(source);
        disk.fail_after(writes);
        while node.step().is_ok_and(|is_busy| is_busy) {}
        disk.crash(0);
        let mut node = Node::start(genesis, disk, eager());
        node.link(source);
        assert_ends_like(&mut node, source);
    }
}

#[test]
fn a_flipped_bit_in_any_answer_to_a_node_that_skips_changes_nothing() {
    let (genesis, source) = &*LONG;
    for seed in 0..90u64 {
        let (mut disk, mut own) = (MemoryChain::new(genesis), eager());
        match seed % 3 {
            0 => disk = disk.with_anchor_of(source),
            1 => own.checkpoint = Some(checkpoint(source, 25)),
            _ => {}
        }
        let (mut node, mut count) = (Node::start(genesis, disk, own), 0);
        node.link_with(source, Height(205), move |response| {
            count += 1;
            let draw = u64::from_le_bytes(*Hash::raw(&encode(&(seed, count))).0.first_chunk()?);
            let mut bytes = encode(&response);
            let span = if draw & 8 == 0 { bytes.len() } else { bytes.len().min(900) };
            if count > seed / 9 {
                bytes[(draw >> 8) as usize % span] ^= 1 << (draw % 8);
            }
            decode(&bytes).ok()
        });
        node.take_steps(seed as usize % 20);
        node.link(source);
        let linked_at = node.now;
        assert_ends_like(&mut node, source);
        assert!(
            node.now - linked_at < Duration::from_secs(15),
            "seed {seed} took until {:?}",
            node.now
        );
    }
}

#[test]
fn a_node_never_skips_to_where_it_already_is() {
    let mut network = Network::new();
    network.grow_to(9);
    let behind = network.node.disk.backup();
    network.grow_to(15);
    let checkpoint = Some(checkpoint(&network.node.disk, 12));
    let mut node = Node::start(
        &network.genesis,
        behind,
        Settings { checkpoint, skip_blocks: 1, ..settings() },
    );
    // Its headers come late, so that the proof of the epoch's start would come first.
    let mut late = 0..3;
    node.link_with(&network.node.disk, Height(15), move |sent| {
        (!matches!(sent.reply, Reply::Next { .. }) || late.next().is_none()).then_some(sent)
    });
    assert_ends_like(&mut node, &network.node.disk);
}

#[test]
fn a_node_asks_for_no_headers_while_more_handovers_are_coming() {
    let (genesis, source) = &*LONG;
    let mut node = Node::start(genesis, MemoryChain::new(genesis), eager());
    // Its replies hold one handover each, and one epoch of headers.
    node.link_with(source, Height(205), |mut response| {
        match &mut response.reply {
            Reply::Handovers { handovers, tip } if !handovers.is_empty() => {
                handovers.truncate(1);
                *tip = None;
            }
            Reply::Next { stretches, .. } => stretches.truncate(1),
            _ => {}
        }
        Some(response)
    });
    node.run_until(|node| node.asked.iter().any(|(_, ask)| *ask == Ask::Handovers { first: 3 }));
    assert_eq!(node.asked.iter().filter(|(_, ask)| matches!(ask, Ask::Next { .. })).count(), 1);
    assert_ends_like(&mut node, source);
}

type Conduct = fn(Response) -> Option<Response>;

/// The others are one block behind `tip`, and stay there as if they needed the new node to go on.
/// The liar that alone holds that block answers first, and then withholds what it likes.
fn catch_up_past_a_lone_holder(tip: u64) {
    let mut network = Network::new();
    network.register_lattice_keys();
    network.approve(Change::Suite(Suite::HYBRID), 20);
    network.grow_to(25);
    let anchored = network.node.disk.backup();
    network.grow_to(60);
    network.approve(Change::Suite(Suite::LATTICE), 80);
    network.grow_to(tip - 1);
    let honest = network.node.disk.backup();
    network.grow_to(tip);
    let liars: [Conduct; 3] = [
        |sent| {
            matches!(sent.reply, Reply::NextCommittee(_) | Reply::Handovers { .. }).then_some(sent)
        },
        |mut sent| match &mut sent.reply {
            Reply::NextCommittee(_) => Some(sent),
            Reply::Handovers { handovers, tip } if !handovers.is_empty() => {
                *tip = None;
                Some(sent)
            }
            _ => None,
        },
        |sent| {
            let is_served = !matches!(sent.reply, Reply::Next { .. } | Reply::Runs(_));
            (is_served && !matches!(sent.reply, Reply::Bodies(_) | Reply::Part(_))).then_some(sent)
        },
    ];
    let empty = || MemoryChain::new(&network.genesis);
    let checkpoint = Some(checkpoint(&honest, 25));
    for liar in liars {
        let starts = [
            (empty(), settings()),
            (empty(), eager()),
            (empty(), Settings { checkpoint, ..eager() }),
            (empty().with_anchor_of(&anchored), settings()),
        ];
        for (disk, settings) in starts {
            let mut node = Node::start(&network.genesis, disk, settings);
            node.link_with(&network.node.disk, Height(tip), liar);
            node.run_until(|node| node.now > Duration::from_secs(2));
            node.link_with(&honest, Height(tip - 1), Some);
            assert!(node.catch_up_with(&honest) < Duration::from_secs(15));
        }
    }
}

#[test]
fn a_liar_that_alone_holds_the_tip_does_not_keep_a_node_from_the_chain_of_the_others() {
    [69, 70, 85].into_iter().for_each(catch_up_past_a_lone_holder);
}

#[test]
fn a_liar_that_alone_holds_the_newest_handover_does_not_keep_a_node_from_the_others() {
    [79, 80].into_iter().for_each(catch_up_past_a_lone_holder);
}
