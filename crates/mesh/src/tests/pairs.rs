//! Links with a vote connection. The test's thread plays both threads of each node.

use keyturn_protocol::{Item, Outgoing, Want};

use super::*;
use crate::frame::Signal;
use crate::identity::{End, Side};

struct SplitNode {
    votes: VoteLinks,
    data: DataLinks,
    address: SocketAddr,
    is_data_frozen: bool,
    is_votes_frozen: bool,
    peers: BTreeSet<Peer>,
    unlinks: usize,
    heights: Vec<HeightNews>,
    heard: Vec<Option<u64>>,
}

impl SplitNode {
    fn of(TestNode { mesh, address, .. }: TestNode) -> Self {
        let (votes, data) = mesh.split().unwrap();
        let (is_data_frozen, is_votes_frozen, peers, unlinks, heights, heard) = Default::default();
        Self {
            votes,
            data,
            address,
            is_data_frozen,
            is_votes_frozen,
            peers,
            unlinks,
            heights,
            heard,
        }
    }

    fn step(&mut self) {
        if !self.is_data_frozen {
            self.data.turn(Duration::ZERO, Some).unwrap();
        }
        let mut news = Vec::new();
        if !self.is_votes_frozen {
            self.votes.poll(Duration::ZERO, &mut news).unwrap();
        }
        for news in news {
            match news {
                News::Linked(peer, ..) => drop(self.peers.insert(peer)),
                News::Unlinked(peer) => self.unlinks += usize::from(self.peers.remove(&peer)),
                News::Height(news) => self.heights.push(news),
                News::Message(peer, message, _) => {
                    assert!(self.peers.contains(&peer), "{peer:?} speaks before it is linked");
                    self.heard.push(number_of(&message));
                }
                other => panic!("{other:?}"),
            }
        }
    }

    fn send(&mut self, message: Message) {
        self.votes.obey(Order::Send(vec![Outgoing { to: EVERYONE, message }]));
    }

    /// Whether so many of its links have moved their votes, both ways.
    fn has_pairs(&self, count: usize) -> bool {
        let moved =
            self.data.mesh.links.values().filter(|it| matches!(it.pairing, Pairing::Moved(_)));
        let read = self.votes.connections.values().filter(|it| it.has_peer_moved);
        (moved.count(), read.count()) == (count, count)
    }

    fn refused(&self) -> u64 {
        self.data.mesh.counters.refused_links.load(Relaxed)
    }
}

#[track_caller]
fn run(
    nodes: &mut [SplitNode],
    others: &mut [TestNode],
    mut is_done: impl FnMut(&mut [SplitNode], &mut [TestNode]) -> bool,
) {
    run_until(others, |others| {
        nodes.iter_mut().for_each(SplitNode::step);
        is_done(nodes, others)
    });
}

/// Validator 1 dials validator 0.
fn unpaired() -> Vec<SplitNode> {
    let host = SplitNode::of(TestNode::dialing(Some(0), &[]));
    let dialer = SplitNode::of(TestNode::dialing(Some(1), &[host.address]));
    vec![host, dialer]
}

fn paired() -> Vec<SplitNode> {
    let mut nodes = unpaired();
    run(&mut nodes, &mut [], |nodes, _| nodes.iter().all(|node| node.has_pairs(1)));
    nodes
}

fn batch(bytes: usize) -> Message {
    Message::Consensus(Consensus::Batch(decoding::batch(bytes).into()))
}

#[test]
fn votes_keep_their_order_while_they_move_to_their_own_connection() {
    let (mut nodes, mut sent) = (unpaired(), [0, 0]);
    run(&mut nodes, &mut [], |nodes, _| nodes.iter().all(|node| !node.peers.is_empty()));
    // The link is far behind when its votes move.
    nodes[0].data.mesh.set_uplink(NonZeroU32::new(4));
    nodes[0].send(batch(600_000));
    run(&mut nodes, &mut [], |nodes, _| {
        for (node, sent) in nodes.iter_mut().zip(&mut sent) {
            node.send(numbered(*sent));
            *sent += 1;
        }
        nodes.iter().all(|node| node.has_pairs(1))
    });
    let numbers = |node: &SplitNode| Vec::from_iter(node.heard.iter().flatten().copied());
    run(&mut nodes, &mut [], |nodes, _| {
        (0..2).all(|it| numbers(&nodes[it]).len() as u64 >= sent[1 - it])
    });
    for (node, sent) in nodes.iter().zip(sent.into_iter().rev()) {
        assert_eq!((numbers(node), node.unlinks), (Vec::from_iter(0..sent), 0));
    }
}

#[test]
fn validators_that_dial_each_other_end_with_one_link_and_one_vote_connection() {
    let mut nodes = Vec::from_iter(unlinked_mesh(&[0, 1, 2, 3]).into_iter().map(SplitNode::of));
    let is_settled = |node: &SplitNode| node.has_pairs(3) && node.data.mesh.links.len() == 3;
    run(&mut nodes, &mut [], |nodes, _| nodes.iter().all(is_settled));
    assert!(nodes.iter().all(|node| node.unlinks == 0 && node.refused() == 0));
}

#[test]
fn votes_and_the_barrier_need_no_data_thread_and_batches_do() {
    let mut nodes = paired();
    nodes.iter_mut().for_each(|node| node.is_data_frozen = true);
    nodes[0].send(batch(1000));
    nodes[0].send(numbered(1));
    let question = Question { nonce: 7, wanted: Bound::OwnCommits };
    nodes[0].votes.obey(Order::SendEncoded(EVERYONE, Encoded::ask_height(question)));
    nodes[1].votes.obey(Order::SendEncoded(EVERYONE, Encoded::tell_height(7, Height(5))));
    run(&mut nodes, &mut [], |nodes, _| nodes.iter().all(|node| !node.heights.is_empty()));
    assert_eq!(nodes[0].heights, [HeightNews::Answered(ValidatorId(1), 7, Height(5))]);
    assert_eq!(nodes[1].heights, [HeightNews::Asked(validator(0), question)]);
    assert_eq!(nodes[1].heard, [Some(1)]);
    assert!(!nodes[0].votes.is_flushed(), "a clean stop would lose the batch");
    nodes.iter_mut().for_each(|node| node.is_data_frozen = false);
    run(&mut nodes, &mut [], |nodes, _| nodes[1].heard.len() == 2 && nodes[0].votes.is_flushed());
}

#[test]
fn an_earlier_release_a_node_with_the_switch_off_a_twin_and_a_guest_keep_one_connection() {
    let mut nodes = paired();
    let host = [nodes[0].address];
    let mut others = [
        TestNode::dialing(Some(2), &host).speaking(Dialect::Four),
        TestNode::dialing(Some(3), &host),
    ];
    nodes.extend([Some(1), None].map(|id| SplitNode::of(TestNode::dialing(id, &host))));
    let is_old = |link: &Link| link.is_routed && link.age_ticks > 5;
    run(&mut nodes, &mut others, |nodes, _| {
        nodes[0].data.mesh.links.values().filter(|it| is_old(it)).count() == 5
    });
    nodes[0].send(batch(1000));
    nodes[0].send(numbered(1));
    nodes[0].votes.obey(Order::SendEncoded(To::Guests, Encoded::new(&numbered(2))));
    run(&mut nodes, &mut others, |nodes, others| {
        others.iter().all(|it| it.heard.len() == 2)
            && nodes[1..].iter().map(|it| it.heard.len()).eq([2, 2, 1])
    });
    for heard in [&others[0].heard, &others[1].heard, &nodes[2].heard] {
        assert_eq!(heard, &[None, Some(1)]);
    }
    assert_eq!(nodes[3].heard, [Some(2)]);
    assert!(nodes[0].has_pairs(1) && nodes[0].refused() == 0 && others[0].refused() == 0);
}

#[test]
fn whichever_connection_closes_takes_the_other_with_it_and_both_come_back() {
    let cuts: [fn(&mut SplitNode); 3] = [
        |node| node.votes.connections.clear(),
        |node| node.data.mesh.disconnect(validator(1), "the test cuts the link"),
        |node| {
            let notice = keyturn_protocol::wiring::LinkNotice::Disconnect(validator(1), "it lies");
            node.votes.obey(Order::Notice(notice));
        },
    ];
    for cut in cuts {
        let mut nodes = paired();
        cut(&mut nodes[0]);
        run(&mut nodes, &mut [], |nodes, _| {
            nodes.iter().all(|it| it.unlinks == 1 && it.has_pairs(1))
        });
    }
}

/// Runs until `caller` has shown its tag on a call, and keeps the other node from reading that.
fn hold_up_the_call_of(caller: usize, nodes: &mut [SplitNode]) {
    let is_joining = |link: &Link| matches!(link.pairing, Pairing::Joining(_));
    run(nodes, &mut [], |nodes, _| nodes[caller].data.mesh.links.values().any(|it| is_joining(it)));
    let call = nodes[1 - caller].data.mesh.links.values_mut().next_back().unwrap();
    call.held = Some(Vec::new());
}

/// Lets each node read again those of its connections that `is_chosen`.
fn read_on(nodes: &mut [SplitNode], is_chosen: impl Fn(&Link) -> bool) {
    for mesh in nodes.iter_mut().map(|node| &mut node.data.mesh) {
        for (id, link) in mesh.links.iter_mut().filter(|(_, link)| is_chosen(link)) {
            link.held = None;
            mesh.due.read.insert(*id);
        }
    }
}

fn await_votes_both_ways(nodes: &mut [SplitNode]) {
    run(nodes, &mut [], |nodes, _| nodes.iter().all(|node| node.has_pairs(1)));
    nodes.iter_mut().for_each(|node| node.send(numbered(1)));
    run(nodes, &mut [], |nodes, _| nodes.iter().all(|node| node.heard == [Some(1)]));
}

#[test]
fn votes_are_not_left_on_a_call_that_the_caller_has_given_up() {
    let mut nodes = unpaired();
    hold_up_the_call_of(1, &mut nodes);
    nodes[1].data.mesh.flush();
    nodes[1].is_data_frozen = true;
    read_on(&mut nodes, |_| true);
    run(&mut nodes, &mut [], |nodes, _| !nodes[0].votes.connections.is_empty());
    let caller = &mut nodes[1].data.mesh;
    caller.links.values_mut().next_back().unwrap().age_ticks = limits::HANDSHAKE_TICKS;
    caller.tick();
    nodes[1].is_data_frozen = false;
    await_votes_both_ways(&mut nodes);
}

#[test]
fn a_long_message_that_comes_with_the_peers_tag_is_taken() {
    let mut nodes = unpaired();
    hold_up_the_call_of(1, &mut nodes);
    nodes[1].data.mesh.flush();
    nodes[1].is_data_frozen = true;
    read_on(&mut nodes, |_| true);
    let has_moved = |link: &Link| matches!(link.pairing, Pairing::Moved(_));
    run(&mut nodes, &mut [], |nodes, _| nodes[0].data.mesh.links.values().any(|it| has_moved(it)));
    nodes[0].send(Message::Consensus(Consensus::Vouch(vec![7; limits::READ_BYTES / 4])));
    nodes[0].step();
    nodes[1].is_data_frozen = false;
    run(&mut nodes, &mut [], |nodes, _| nodes[1].heard.len() + nodes[1].unlinks > 0);
    assert_eq!((nodes[1].unlinks, nodes[1].refused()), (0, 0));
}

/// Each takes the other's call, and then has no room for its own.
#[test]
fn votes_get_through_after_the_calls_of_two_links_have_crossed() {
    let mut nodes = unpaired();
    hold_up_the_call_of(1, &mut nodes);
    for node in &mut nodes {
        // The first link is not wound down meanwhile.
        node.data.mesh.links.values_mut().next().unwrap().held = Some(Vec::new());
    }
    let address = nodes[1].address;
    let (mesh, mut socket) = (&mut nodes[0].data.mesh, TcpStream::connect(address).unwrap());
    mesh.poll.registry().register(&mut socket, Token(FIRST_TARGET), Interest::WRITABLE).unwrap();
    mesh.open(socket, address, Opening::Dialled(FIRST_TARGET));
    hold_up_the_call_of(0, &mut nodes);
    nodes[0].data.mesh.flush();
    let has_tag =
        |link: &Link| link.held.is_none() || link.session.is_some() || link.channel.readable;
    run(&mut nodes, &mut [], |nodes, _| {
        nodes.iter().all(|node| node.data.mesh.links.values().all(|it| has_tag(it)))
    });
    read_on(&mut nodes, |link| link.session.is_none());
    run(&mut nodes, &mut [], |nodes, _| nodes.iter().all(|it| !it.votes.connections.is_empty()));
    read_on(&mut nodes, |_| true);
    await_votes_both_ways(&mut nodes);
}

#[test]
fn a_silent_vote_connection_closes_its_link() {
    let mut nodes = paired();
    nodes[1].is_votes_frozen = true;
    run(&mut nodes, &mut [], |nodes, _| nodes[0].unlinks > 0);
}

#[test]
fn a_goodbye_is_heard_though_the_data_thread_sees_the_link_end_first() {
    let mut nodes = paired();
    nodes[0].is_votes_frozen = true;
    nodes[1].send(numbered(9));
    nodes[1].votes.flush();
    nodes.pop();
    run(&mut nodes, &mut [], |nodes, _| nodes[0].data.mesh.links.is_empty());
    nodes[0].is_votes_frozen = false;
    run(&mut nodes, &mut [], |nodes, _| nodes[0].unlinks == 1);
    assert_eq!(nodes[0].heard, [Some(9)]);
}

#[test]
fn a_vote_connection_lasts_only_while_its_peers_keys_count() {
    let mut nodes = paired();
    nodes[1].data.mesh.set_keyring(Keyring(signer(1, Suite::CLASSICAL).secrets().to_vec()));
    nodes[0].votes.obey(Order::Committees(vec![committee(1, Suite::HYBRID)]));
    nodes[0].votes.obey(Order::EndGrace);
    let is_guest = |peer: &Peer| matches!(peer, Peer::Guest(_));
    run(&mut nodes, &mut [], |nodes, _| nodes[0].peers.iter().any(is_guest));
    assert!(nodes[0].votes.connections.is_empty() && nodes[0].peers.len() == 1);
}

#[test]
fn whoever_has_only_the_tls_key_of_a_process_cannot_join_its_link() {
    let mut nodes = vec![SplitNode::of(TestNode::dialing(Some(0), &[]))];
    let host = nodes[0].address;
    // This one is invited, and never calls.
    let mut others = [TestNode::dialing(Some(1), &[host]), TestNode::dialing(None, &[])];
    let is_invited = |link: &Link| matches!(link.pairing, Pairing::Invited { .. });
    run(&mut nodes, &mut others, |_, others| {
        others[0].mesh.links.values().any(|it| is_invited(it))
    });
    others[1].mesh.tls = others[0].mesh.tls.clone();
    // Nor is a tag of any use that the true process has made for another connection.
    let link = others[0].mesh.links.values().next().unwrap();
    let tag = tls::tag(&link.channel.tls, End { exporter: [0; 32], side: Side::Dialer }).unwrap();
    let forger = &mut others[1].mesh;
    forger.open(TcpStream::connect(host).unwrap(), host, Opening::ForVotes);
    let call = forger.links.values_mut().next().unwrap();
    call.channel.outbox.push(&Encoded::signal(&Signal::Join(tag)), usize::MAX);
    run(&mut nodes, &mut others, |nodes, _| nodes[0].refused() == 1);
    assert!(nodes[0].votes.connections.is_empty() && nodes[0].unlinks == 0);
}

#[test]
fn data_on_a_vote_connection_is_not_decoded_and_closes_the_link() {
    let vote = Item::Vote(decoding::vote(1, Suite::CLASSICAL));
    let mixed = Consensus::Relayed(vec![vote, Item::Batch(decoding::batch(100).into())].into());
    for message in [batch(100), Message::Consensus(mixed), Message::Consensus(Consensus::Mark(1))] {
        let holds_a_batch = !matches!(message, Message::Consensus(Consensus::Mark(_)));
        assert_eq!(
            Message::decode_among_votes(&keyturn_chain::encode(&message)).is_err(),
            holds_a_batch
        );
        let mut nodes = paired();
        let misplaced = Encoded { goes_with_votes: true, ..Encoded::new(&message) };
        nodes[1].votes.obey(Order::SendEncoded(EVERYONE, misplaced));
        run(&mut nodes, &mut [], |nodes, _| nodes[0].unlinks == 1);
        assert_eq!((nodes[0].heard.len(), nodes[0].refused()), (0, 1));
    }
}

#[test]
fn a_throttled_validator_is_read_slowly_on_its_vote_connection_too() {
    let mut nodes = paired();
    nodes[0].data.mesh.throttle(ValidatorId(1));
    let started = Instant::now();
    (0..5).for_each(|_| nodes[1].send(large(1 << 19)));
    run(&mut nodes, &mut [], |nodes, _| nodes[0].heard.len() == 5);
    // A second's worth is the burst.
    assert!(started.elapsed() > Duration::from_secs(1));
}

#[test]
fn a_pull_among_the_votes_lifts_the_ration_of_the_link_that_answers_it() {
    let mut nodes = paired();
    nodes[0].votes.obey(Order::Ration(Some(1000)));
    run(&mut nodes, &mut [], |nodes, _| nodes[0].data.mesh.rations.unasked.is_some());
    nodes[0].data.mesh.tick();
    nodes[1].send(batch(2 << 20));
    run(&mut nodes, &mut [], |nodes, _| {
        nodes[0].data.mesh.links.values().any(|it| !it.budget.has_room())
    });
    run(&mut nodes, &mut [], |nodes, _| {
        nodes[0].send(Message::Consensus(Consensus::Want(Want::Batches(Vec::new()))));
        nodes[0].heard.len() == 1
    });
    assert_eq!(nodes[0].unlinks, 0);
}

#[test]
fn a_pass_counts_as_unsent_before_the_data_thread_has_seen_it() {
    let mut nodes = paired();
    let bundle = keyturn_ledger::Bundle::clone(&decoding::batch(5000));
    let (to, bytes) = (To::One(validator(1)), keyturn_mempool::size(&bundle));
    let message = Message::Consensus(Consensus::Forward(bundle));
    nodes[0].votes.obey(Order::Send(vec![Outgoing { to, message }]));
    assert_eq!(nodes[0].votes.unsent(), [(validator(1), bytes)]);
    run(&mut nodes, &mut [], |nodes, _| nodes[1].heard.len() == 1);
    assert_eq!(nodes[0].votes.unsent(), []);
}

#[test]
fn the_data_thread_stops_reading_while_the_vote_thread_takes_nothing() {
    let mut nodes = paired();
    let message = batch(1100 << 10);
    (0..12).for_each(|_| nodes[1].send(message.clone()));
    nodes[0].is_votes_frozen = true;
    let read = |node: &SplitNode| node.data.mesh.counters.received_batch_bytes.load(Relaxed) >> 20;
    run(&mut nodes, &mut [], |nodes, _| read(&nodes[0]) >= 4);
    (0..500).for_each(|_| nodes.iter_mut().for_each(SplitNode::step));
    assert!(read(&nodes[0]) <= 5);
    nodes[0].is_votes_frozen = false;
    run(&mut nodes, &mut [], |nodes, _| nodes[0].heard.len() == 12);
}
