//! Long bodies, which come in pieces that are asked for ahead, and which the verifier hashes.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::LazyLock;
use std::time::Duration;

use keyturn_chain::{Genesis, Height, decode, encode};
use keyturn_crypto::Hash;
use keyturn_ledger::State;
use keyturn_protocol::executor::{Input, Settings, VerifiedSlice};
use keyturn_protocol::sync::{Ask, PackedPiece, Piece, Reply, Response};
use keyturn_protocol::{Dialect, Task};
use keyturn_storage::{ChainReader, ChainWriter, MemoryChain};

use crate::network::{Network, settings};
use crate::node::{Node, ROUND_TRIP, peer};
use crate::restarts::returning;

const TIP: Height = Height(12);

/// A disk at genesis, and one with bodies of one to four pieces.
static HEAVY: LazyLock<(Genesis, MemoryChain, MemoryChain)> = LazyLock::new(|| {
    let mut network = Network::new();
    let before = network.node.disk.backup();
    network.node = Node::start(&network.genesis, before.backup(), Settings::default());
    for transfers in [300, 14_000, 1, 300, 7000, 300, 2, 20_000, 300, 300, 7000, 300] {
        network.commit_with_memos(transfers);
    }
    (network.genesis, before, network.node.disk)
});

fn on_four_cores() -> Settings {
    Settings { workers: 4.try_into().unwrap(), ..Settings::default() }
}

/// Each call gives another number below its argument.
fn draws(seed: u64) -> impl FnMut(usize) -> usize {
    let mut last = Hash::raw(&encode(&seed));
    move |below| {
        last = Hash::raw(&last.0);
        u32::from_le_bytes(*last.0.first_chunk().unwrap()) as usize % below
    }
}

/// A peer that changes a third of its answers with pieces.
fn spoiling(seed: u64, spoil: Spoil) -> impl FnMut(Response) -> Option<Response> {
    let mut draw = draws(seed);
    move |mut response| match &mut response.reply {
        Reply::Bodies(pieces) if !pieces.is_empty() && draw(3) == 0 => {
            spoil(pieces, draw(usize::MAX)).map(|()| response)
        }
        Reply::PackedBodies(packed) if draw(3) == 0 => {
            let mut pieces = Vec::from_iter(packed.iter().map(unpacked));
            spoil(&mut pieces, draw(usize::MAX))?;
            Some(Response { reply: Reply::Bodies(pieces), ..response })
        }
        _ => Some(response),
    }
}

fn unpacked(packed: &PackedPiece) -> Piece {
    let mut bytes = Vec::new();
    packed.unpack_onto(&mut bytes).unwrap();
    Piece { bytes, ..packed.start.clone() }
}

/// It gets a number to choose by. `None` is silence.
type Spoil = fn(&mut Vec<Piece>, usize) -> Option<()>;

/// Catches up beside two peers that `spoil` and an honest one, both at a start and with a state. Slices
/// end late and in any order.
fn catch_up_beside(spoil: Spoil, mib_takes: impl Fn(&mut dyn FnMut(usize) -> usize) -> Duration) {
    let (genesis, before, source) = &*HEAVY;
    for seed in 0..12 {
        let (mut draw, bad) = (draws(seed), |index: u64| spoiling(100 * index + seed, spoil));
        let dialect = [Dialect::Four, Dialect::Five][seed as usize / 2 % 2];
        let mut node = if seed % 2 == 0 {
            returning((genesis, on_four_cores()), before, source, bad(1))
        } else {
            let mut node = Node::start(genesis, before.backup(), on_four_cores());
            node.link_with(source, TIP, bad(1));
            node
        };
        node.set_way(dialect, ROUND_TRIP, mib_takes(&mut draw));
        node.link_with(source, TIP, bad(2));
        node.set_way(dialect, ROUND_TRIP, mib_takes(&mut draw));
        node.take_steps(draw(3));
        node.link(source);
        let (start, mut running) = (node.now, Vec::new());
        while node.height() != Some(TIP) {
            running.append(&mut node.verified);
            if !running.is_empty() && draw(2) == 0 {
                node.verified.push(running.swap_remove(draw(running.len())));
            }
            if !running.is_empty() {
                // Or the clock would jump to the next timer.
                node.now += Duration::from_millis(5);
                node.tell(Task::FetchUpTo(None));
            }
            assert!(node.step().unwrap(), "seed {seed} fell idle");
            assert!(node.now < start + Duration::from_secs(5), "seed {seed}: {:?}", node.asked);
            if let Some(height) = node.heights().1.filter(|it| *it > Height::GENESIS) {
                let certified = source.header(height).unwrap().unwrap().state;
                assert_eq!(node.with_state(State::root), certified, "seed {seed}");
            }
        }
        let durable = node.disk.backup();
        for height in (1..=TIP.0).map(Height) {
            assert!(durable.body_bytes(height).unwrap() == source.body_bytes(height).unwrap());
        }
    }
}

#[test]
fn slow_peers_cost_only_time() {
    catch_up_beside(|_, _| Some(()), |draw| Duration::from_millis(10 << draw(10)));
}

#[test]
fn peers_that_leave_out_some_pieces_cost_only_time() {
    catch_up_beside(|_, _| None, |_| Duration::ZERO);
}

#[test]
fn peers_that_alter_some_pieces_cost_only_time() {
    let flip: Spoil = |pieces, number| {
        let bytes = &mut pieces[0].bytes;
        let at = number % bytes.len().max(1);
        bytes.get_mut(at).into_iter().for_each(|byte| *byte ^= 1);
        Some(())
    };
    catch_up_beside(flip, |_| Duration::ZERO);
}

#[test]
fn peers_that_lie_about_where_a_body_ends_cost_only_time() {
    let misplace: Spoil = |pieces, number| {
        match number % 4 {
            0 => pieces.clear(),
            1 => pieces[0] = Piece { bytes: Vec::new(), is_last: true, certificate: None },
            2 => pieces[0].is_last ^= true,
            _ => pieces[0] = Piece { bytes: vec![0; 2 << 20], is_last: false, certificate: None },
        }
        Some(())
    };
    catch_up_beside(misplace, |_| Duration::ZERO);
}

#[test]
fn a_flipped_bit_in_a_packed_piece_costs_only_time() {
    let (genesis, before, source) = &*HEAVY;
    for seed in 0..20 {
        let (mut node, mut draw) =
            (Node::start(genesis, before.backup(), on_four_cores()), draws(seed));
        node.link_with(source, TIP, move |mut response| {
            if let Reply::PackedBodies(pieces) = &mut response.reply {
                // The length that it claims comes last.
                let mut bytes = encode(&pieces[0]);
                let from_the_end = draw([4, bytes.len()][seed as usize % 2]);
                *bytes.iter_mut().nth_back(from_the_end)? ^= 1 << draw(8);
                pieces[0] = decode(&bytes).ok()?;
            }
            Some(response)
        });
        node.set_way(Dialect::Five, ROUND_TRIP, Duration::ZERO);
        node.take_steps(4);
        node.link(source);
        assert!(node.catch_up_with(source) < Duration::from_secs(3), "seed {seed}");
    }
}

/// The bytes that each peer sends to a node that catches up. `ways` has their dialects, their round trips
/// and the time that they take for a MiB, in milliseconds.
fn bytes_from(ways: &[(Dialect, u64, u64)]) -> Vec<usize> {
    let (genesis, before, source) = &*HEAVY;
    let mut node = Node::start(genesis, before.backup(), on_four_cores());
    let link = |&(dialect, round_trip, mib_takes): &_| {
        let sent = Rc::new(Cell::new(0));
        let counted = sent.clone();
        node.link_with(source, TIP, move |response| {
            if matches!(response.reply, Reply::Bodies(_) | Reply::PackedBodies(_)) {
                counted.set(counted.get() + borsh::object_length(&response).unwrap());
            }
            Some(response)
        });
        node.set_way(dialect, Duration::from_millis(round_trip), Duration::from_millis(mib_takes));
        sent
    };
    let sent = Vec::from_iter(ways.iter().map(link));
    assert!(node.catch_up_with(source) < Duration::from_secs(2));
    sent.iter().map(|it| it.get()).collect()
}

#[test]
fn only_a_peer_of_the_new_dialect_packs_bodies() {
    let plain: usize =
        (1..=TIP.0).map(|it| HEAVY.2.body_bytes(Height(it)).unwrap().unwrap().len()).sum();
    assert!(bytes_from(&[(Dialect::Four, 80, 0)])[0] >= plain);
    assert!(bytes_from(&[(Dialect::Five, 80, 0)])[0] < plain / 2);
}

#[test]
fn far_peers_are_asked_only_if_near_ones_are_slow() {
    let (far, near) = ((Dialect::Five, 80, 20), (Dialect::Five, 2, 20));
    let sent = bytes_from(&[far, far, far, far, near, near, near]);
    assert!(sent[..4] == [0; 4] && !sent[4..].contains(&0), "{sent:?}");
    assert_eq!(bytes_from(&[far, far, near])[..2], [0; 2]);
    // This near one alone would take over ten seconds.
    assert!(!bytes_from(&[far, far, (Dialect::Five, 2, 2000)]).contains(&0));
}

#[test]
fn headers_come_from_a_near_peer_unless_it_is_slow() {
    let headers_from_near = |mib_takes| {
        let mut network = Network::new();
        let mut node = Node::start(&network.genesis, network.node.disk.backup(), settings());
        for (round_trip, mib_takes) in [(80, 0), (80, 0), (2, mib_takes)] {
            node.link(&network.node.disk);
            let [round_trip, mib_takes] = [round_trip, mib_takes].map(Duration::from_millis);
            node.set_way(Dialect::Five, round_trip, mib_takes);
        }
        for height in 1..=9 {
            node.run_for(Duration::from_millis(500));
            network.grow_to(height);
            (0..3).for_each(|it| node.tell(Task::PeerAt(peer(it), Height(height))));
            node.catch_up_with(&network.node.disk);
        }
        node.asked
            .iter()
            .filter(|it| matches!(it, (to, Ask::Next { .. }) if *to == peer(2)))
            .count()
    };
    assert_eq!((headers_from_near(0), headers_from_near(2_000_000)), (9, 1));
}

#[test]
fn bodies_that_never_end_take_a_bounded_amount_of_memory() {
    let (genesis, before, source) = &*HEAVY;
    let (mut node, sent_mib) =
        (Node::start(genesis, before.backup(), on_four_cores()), Rc::new(Cell::new(0)));
    let endless = |sent_mib: Rc<Cell<usize>>| {
        move |mut response: Response| {
            if let Reply::Bodies(pieces) = &mut response.reply {
                *pieces =
                    vec![Piece { bytes: vec![0; 2 << 20], is_last: false, certificate: None }];
                sent_mib.set(sent_mib.get() + 2);
            }
            Some(response)
        }
    };
    (0..12).for_each(|_| node.link_with(source, TIP, endless(sent_mib.clone())));
    let first_body = |node: &Node| {
        let is_of_it = |ask: &&Ask| {
            matches!(
                ask,
                Ask::Bodies { first: Height(1), .. } | Ask::LeanBodies { first: Height(1), .. }
            )
        };
        node.asked.iter().map(|(_, ask)| ask).filter(is_of_it).count()
    };
    // That is as long as a body can be, and its sender is then found out.
    node.run_until(|node| first_body(node) > 128);
    let others = sent_mib.get() - 2 * first_body(&node);
    assert!(others <= 256 + 64, "{others} MiB");
    (0..2).for_each(|_| node.link(source));
    node.catch_up_with(source);
}

#[test]
fn with_several_cores_the_verifier_hashes_later_bodies_while_an_earlier_one_is_missing() {
    let (genesis, before, source) = &*HEAVY;
    let mut node = Node::start(genesis, before.backup(), on_four_cores());
    let first = source.body_bytes(Height(1)).unwrap().unwrap();
    node.link_with(source, TIP, move |response| match &response.reply {
        Reply::Bodies(pieces) if pieces.first().is_some_and(|it| it.bytes == first) => None,
        _ => Some(response),
    });
    let is_body = |it: &Input| matches!(it, Input::Verified(VerifiedSlice::Body(_)));
    node.run_until(|node| node.verified.iter().any(is_body));
    assert_eq!(node.height(), Some(Height::GENESIS));
}

#[test]
fn a_start_redoes_the_blocks_that_come_meanwhile_for_as_long_as_it_gains_on_them() {
    for (meanwhile, first_tip) in [(20, 60), (4, 40), (45, 40)] {
        let mut network = Network::new();
        let before = network.node.disk.backup();
        network.grow_to(40);
        let source = network.node.disk.clone();
        let mut node = returning((&network.genesis, Settings::default()), &before, &source, Some);
        node.run_until(|node| node.executor.wake_at() > node.now);
        network.grow_to(40 + meanwhile);
        node.tell(Task::PeerAt(peer(0), network.height()));
        node.tell(Task::FetchUpTo(Some(Height(40))));
        node.run_until(|node| node.disk.extent().bodies_end == Height(41));
        node.tell(Task::FetchUpTo(None));
        node.catch_up_with(&source);
        assert_eq!(node.tips[0].height, Height(first_tip), "{meanwhile} came meanwhile");
    }
}

#[test]
fn a_snapshot_is_not_taken_for_the_sake_of_a_few_blocks() {
    let mut network = Network::new();
    network.grow_to(15);
    let own = settings();
    let mut node = Node::start(&network.genesis, network.node.disk.backup(), own);
    network.grow_to(300);
    let mut source = network.node.disk.backup();
    let later = source.snapshots().split_off(2);
    later.into_iter().for_each(|it| source.remove_snapshot(it).unwrap());
    assert_eq!(source.snapshots(), [Height::GENESIS, Height(20)]);
    node.link(&source);
    node.catch_up_with(&source);
    assert_eq!(node.committed_heights(), Vec::from_iter(16..=300));
}
