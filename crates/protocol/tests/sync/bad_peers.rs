//! A peer that lies, stalls or leaves costs only time.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use keyturn_chain::{Certificate, Height, decode, encode};
use keyturn_crypto::Hash;
use keyturn_protocol::Task;
use keyturn_protocol::executor::Settings;
use keyturn_protocol::sync::{Ask, Reply, Response};
use keyturn_storage::{ChainReader, MemoryChain};

use crate::network::{LONG, Network, settings};
use crate::node::{Node, ROUND_TRIP, peer};

/// An empty node that meets the bad peer first and alone, and two honest ones `later` steps on.
fn sync_beside(
    claim: Height,
    later: usize,
    conduct: impl FnMut(Response) -> Option<Response> + 'static,
) -> (Node, Duration) {
    let (genesis, source) = &*LONG;
    let own = Settings { archive: true, ..settings() };
    let mut node = Node::start(genesis, MemoryChain::new(genesis), own);
    node.link_with(source, claim, conduct);
    node.take_steps(later);
    (0..2).for_each(|_| node.link(source));
    let took = node.catch_up_with(source);
    node.fill_in_from(source);
    let schedule = &node.tip().schedule;
    for height in (1..=205).map(Height) {
        if let Some(certificate) = node.disk.certificate(height).unwrap() {
            let header = source.header(height).unwrap().unwrap();
            let honest = source.certificate(height).unwrap();
            assert!(honest.as_ref() == Some(&certificate), "{height} has a forged certificate");
            assert_eq!(schedule.committee_at(height).hash(), header.committee);
        }
    }
    (node, took)
}

#[test]
fn a_claim_of_a_huge_height_stalls_nothing() {
    let huge = Height(u64::MAX);
    let silent = sync_beside(huge, 1, |_| None);
    let boasting = sync_beside(huge, 1, move |mut response| {
        response.holdings.extent.headers = huge;
        response.holdings.snapshots.extend([Height(1 << 40), huge]);
        Some(response)
    });
    assert!(silent.1.max(boasting.1) < Duration::from_secs(2), "{:?}", (silent.1, boasting.1));
}

#[test]
fn a_peer_that_keeps_claiming_more_is_asked_ever_more_seldom() {
    let mut network = Network::new();
    network.grow_to(3);
    let mut node = Node::start(&network.genesis, network.node.disk.backup(), settings());
    node.link_with(&network.node.disk, Height(u64::MAX), |mut response| {
        response.holdings.extent.headers = Height(u64::MAX);
        Some(response)
    });
    node.run_until(|node| node.now > Duration::from_secs(60));
    assert!(node.asked.len() < 80, "{} requests", node.asked.len());

    node.perform(network.commit(Vec::new(), 1));
    assert_eq!(node.height(), Some(Height(4)));
}

#[test]
fn a_peer_may_fall_silent_at_any_point() {
    for answers in 0..14 {
        let mut left = 0..answers;
        let (_, took) = sync_beside(Height(205), answers, move |sent| left.next().map(|_| sent));
        assert!(took < Duration::from_secs(3), "{took:?} after {answers} answers");
    }
}

#[test]
fn the_requests_of_a_peer_that_leaves_go_to_another_at_once() {
    let mut network = Network::new();
    let mut node = Node::start(&network.genesis, network.node.disk.backup(), settings());
    network.grow_to(2);
    node.link_with(&network.node.disk, Height(2), |_| None);
    node.step().unwrap();
    node.link(&network.node.disk);
    node.tell(Task::PeerGone(peer(0)));
    assert_eq!(node.catch_up_with(&network.node.disk), ROUND_TRIP);
}

#[test]
fn a_lone_peer_is_asked_again_soon_after_a_long_partition() {
    let (genesis, source) = &*LONG;
    let mut node = Node::start(genesis, MemoryChain::new(genesis), settings());
    let mut lost = 0..40;
    node.link_with(source, Height(205), move |sent| lost.next().is_none().then_some(sent));
    node.run_until(|node| node.asked.len() == 40);
    assert!(node.catch_up_with(source) < Duration::from_secs(7));
}

#[test]
fn a_snapshot_that_only_one_peer_offers_is_passed_over() {
    let (node, _) = sync_beside(Height(205), 0, |mut response| {
        response.holdings.snapshots.push(Height(205));
        Some(response)
    });
    assert!(
        !node.asked.iter().any(|(_, ask)| matches!(ask, Ask::Part { height: Height(205), .. }))
    );
}

#[test]
fn a_flipped_bit_anywhere_in_a_peers_responses_changes_nothing() {
    for seed in 0..120u64 {
        let mut count = 0;
        sync_beside(Height(205), seed as usize % 12, move |response| {
            count += 1;
            let draw = u64::from_le_bytes(*Hash::raw(&encode(&(seed, count))).0.first_chunk()?);
            let mut bytes = encode(&response);
            // Signatures are most of the bytes, so half of the flips go to the first few hundred.
            let span = if draw & 8 == 0 { bytes.len() } else { bytes.len().min(600) };
            if count > seed / 12 {
                bytes[(draw >> 8) as usize % span] ^= 1 << (draw % 8);
            }
            decode(&bytes).ok()
        });
    }
}

fn certificates(reply: &mut Reply) -> Vec<&mut Certificate> {
    match reply {
        Reply::Next { stretches, .. } => {
            stretches.iter_mut().map(|it| &mut it.certificate).collect()
        }
        Reply::Handovers { handovers, tip } => {
            let seals = handovers.iter_mut().map(|handover| &mut handover.seal);
            seals.chain(tip.as_mut().map(|tip| &mut tip.1)).collect()
        }
        Reply::Runs(runs) => runs.iter_mut().map(|run| &mut run.certificate).collect(),
        Reply::Bodies(pieces) => pieces.iter_mut().flat_map(|it| &mut it.certificate).collect(),
        Reply::PackedBodies(pieces) => {
            pieces.iter_mut().flat_map(|it| &mut it.start.certificate).collect()
        }
        Reply::Certificate(certificate) => vec![certificate],
        Reply::Nothing
        | Reply::Part(_)
        | Reply::NextCommittee(_)
        | Reply::EpochStart(_)
        | Reply::Promise(_)
        | Reply::LogSegment(_)
        | Reply::Stock { .. } => Vec::new(),
    }
}

#[test]
fn no_header_is_taken_on_a_short_stripped_or_repeated_quorum() {
    let forgeries: [fn(&mut Certificate); 4] = [
        |certificate| drop(certificate.signers.pop()),
        |certificate| certificate.signers[2] = certificate.signers[1].clone(),
        |certificate| {
            certificate.signers.iter_mut().for_each(|(_, both)| both.0 = both.0[..64].into())
        },
        |certificate| {
            let (last, signatures) = certificate.signers[2].clone();
            certificate.signers.push((keyturn_chain::ValidatorId(last.0 + 1), signatures));
        },
    ];
    let (genesis, source) = &*LONG;
    // A near claim is followed by stretches, and a far one by handovers, whose first is forged.
    let cases = forgeries.into_iter().flat_map(|forge| [(forge, 30, 19), (forge, 205, 0)]);
    for (forge, claim, taken) in cases {
        let mut node = Node::start(genesis, MemoryChain::new(genesis), settings());
        node.link_with(source, Height(claim), move |mut response| {
            let all = certificates(&mut response.reply).into_iter();
            all.filter(|it| it.statement.height >= Height(20)).for_each(forge);
            Some(response)
        });
        node.run_until(|node| node.now > Duration::from_secs(200));
        assert_eq!(node.disk.extent().headers, Height(taken));
    }
}

#[test]
fn a_snapshot_with_any_byte_altered_is_refused() {
    let mut network = Network::new();
    network.grow_to(20);
    let (source, height) = (network.node.disk, Height(20));
    let parts: Vec<_> = (0..).map_while(|at| source.snapshot_part(height, at).unwrap()).collect();
    assert_eq!(parts.len(), 3, "a manifest, accounts and references");
    source.prune_bodies(Height(21));
    let bytes = (0..parts.len()).flat_map(|part| (0..parts[part].len()).map(move |at| (part, at)));
    for (part, at) in bytes.step_by(7) {
        let (liar, mut altered) = (source.backup(), parts.clone());
        altered[part][at] ^= 1;
        liar.put_snapshot(height, altered);
        let disk = MemoryChain::new(&network.genesis);
        let mut node = Node::start(&network.genesis, disk, settings());
        node.link(&liar);
        node.run_until(|node| node.now > Duration::from_secs(5));
        assert_eq!(node.height(), None, "byte {at} of part {part}");
    }
}

#[test]
fn a_node_whose_snapshot_fails_halfway_goes_on_by_bodies() {
    let mut network = Network::new();
    network.grow_to(25);
    let mut node = Node::start(&network.genesis, network.node.disk.backup(), settings());
    network.grow_to(300);
    // It gives the manifest, then loses its snapshots, and only from then on gives bodies.
    let mut parts = 0;
    node.link_with(&network.node.disk, Height(300), move |mut response| {
        parts += usize::from(matches!(response.reply, Reply::Part(_)));
        if parts > 1 {
            response.holdings.snapshots.clear();
        }
        if matches!(
            (&response.reply, parts > 1),
            (Reply::Part(_), true) | (Reply::Bodies(_), false)
        ) {
            response.reply = Reply::Nothing;
        }
        Some(response)
    });

    node.catch_up_with(&network.node.disk);
    assert!(node.asked.iter().any(|(_, ask)| matches!(ask, Ask::Part { index: 1, .. })));
    assert_eq!(node.committed_heights(), (26..=300).collect::<Vec<_>>());
    assert!(node.tips.is_sorted_by(|earlier, later| earlier.height < later.height));
}

/// A node syncs from a liar alone until it has given that up. The liar stops once the cell is cleared.
fn after_a_lie() -> (Node, Rc<Cell<bool>>) {
    let ((genesis, source), lies) = (&*LONG, Rc::new(Cell::new(true)));
    let (mut node, is_lying) =
        (Node::start(genesis, MemoryChain::new(genesis), settings()), lies.clone());
    node.link_with(source, Height(205), move |mut response| {
        if let (Reply::Next { stretches, .. }, true) = (&mut response.reply, is_lying.get()) {
            stretches.iter_mut().flat_map(|it| &mut it.headers).for_each(|it| it.time_ms += 1);
        }
        Some(response)
    });
    node.run_for(Duration::from_secs(1));
    assert_eq!(node.disk.extent().headers, Height::GENESIS);
    node.tell(Task::PeerGone(peer(0)));
    node.run_for(ROUND_TRIP);
    node.tell(Task::PeerAt(peer(0), Height(205)));
    (node, lies)
}

#[test]
fn a_validator_is_asked_though_a_forger_of_its_old_keys_has_lied_under_its_name() {
    let (mut node, lies) = after_a_lie();
    lies.set(false);
    let took = node.catch_up_with(&LONG.1);
    assert!(took < Duration::from_secs(10), "{took:?}");
}

#[test]
fn a_liar_that_links_again_is_asked_only_if_no_other_peer_can_answer() {
    let (mut node, _) = after_a_lie();
    node.link(&LONG.1);
    let before = node.asked.len();
    node.catch_up_with(&LONG.1);
    let of_the_liar = node.asked[before..].iter().filter(|(asked, _)| *asked == peer(0));
    // A survey of snapshots goes to all.
    assert_eq!(Vec::from_iter(of_the_liar.filter(|(_, ask)| *ask != Ask::Holdings)), [] as [&_; 0]);
}
