//! Answers that take long to arrive: over a thin link, or from a peer that drips them.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use keyturn_chain::Height;
use keyturn_protocol::executor::{Input, Settings};
use keyturn_protocol::sync::{Ask, Response};
use keyturn_storage::{ChainReader, MemoryChain};

use crate::network::{LONG, Network, settings};
use crate::node::{Node, peer};

const TICK: Duration = Duration::from_millis(100);

/// One peer's answers in order, each with the bytes that have yet to arrive.
type Line = Rc<RefCell<VecDeque<(Response, usize)>>>;

/// The way to a node from its first few peers, who share its rate.
struct Downlink {
    lines: Vec<Line>,
    bytes_a_second: usize,
    carried: usize,
}

impl Downlink {
    fn new(node: &mut Node, source: &MemoryChain, peers: usize, bytes_a_second: usize) -> Self {
        let lines = Vec::from_iter((0..peers).map(|_| Line::default()));
        for line in &lines {
            let line = line.clone();
            node.link_with(source, source.extent().headers, move |response| {
                let bytes = borsh::object_length(&response).unwrap();
                line.borrow_mut().push_back((response, bytes));
                None
            });
        }
        Self { lines, bytes_a_second, carried: 0 }
    }

    fn tick(&mut self) -> Vec<Input> {
        let busy = self.lines.iter().filter(|line| !line.borrow().is_empty()).count();
        let mut inputs = Vec::new();
        for (index, line) in self.lines.iter().enumerate() {
            let (mut line, mut room) = (line.borrow_mut(), self.bytes_a_second / 10 / busy.max(1));
            while let Some((response, left)) = line.pop_front() {
                self.carried += left.min(room);
                if left > room {
                    line.push_front((response, left - room));
                    inputs.push(Input::Arriving(peer(index)));
                    break;
                }
                room -= left;
                inputs.push(Input::Response(peer(index), response));
            }
        }
        inputs
    }

    /// Runs until `is_done`, which must not take longer than `most`.
    #[track_caller]
    fn run(&mut self, node: &mut Node, most: Duration, is_done: impl Fn(&Node) -> bool) {
        let start = node.now;
        while !is_done(node) {
            let (height, carried) = (node.height(), self.carried);
            assert!(node.now < start + most, "it is at {height:?} after {carried} bytes");
            node.run_for(TICK);
            node.handle(self.tick()).unwrap();
        }
    }

    /// Twice the time that `bytes` take, and ten seconds for small questions.
    fn ample_for(&self, bytes: usize) -> Duration {
        Duration::from_secs((10 + 2 * bytes / self.bytes_a_second) as u64)
    }
}

fn snapshot_bytes(source: &MemoryChain, height: Height) -> usize {
    let parts = (0..).map_while(|index| source.snapshot_part(height, index).unwrap());
    parts.map(|part| part.len()).sum()
}

#[test]
fn a_snapshot_arrives_in_about_the_time_that_its_link_needs() {
    let mut network = Network::with_idle_accounts(50_000);
    network.grow_to(3);
    let (genesis, source) = (&network.genesis, &network.node.disk);
    let bytes = snapshot_bytes(source, Height::GENESIS);
    for (peers, bytes_a_second) in [(1, 50_000), (4, 500_000), (4, 50_000), (100, 100_000)] {
        let mut node = Node::start(genesis, MemoryChain::new(genesis), settings());
        let mut link = Downlink::new(&mut node, source, peers, bytes_a_second);
        let most = link.ample_for(bytes);
        link.run(&mut node, most, |node| node.height() == Some(Height(3)));
    }
}

#[test]
fn bodies_that_each_take_many_seconds_arrive_about_once() {
    let mut network = Network::new();
    let before = network.node.disk.backup();
    (0..12).for_each(|_| _ = network.commit(Vec::new(), 1000));
    let (genesis, source) = (&network.genesis, &network.node.disk);
    let bytes = (1..=12).map(|it| source.body_bytes(Height(it)).unwrap().unwrap().len()).sum();
    for peers in [1, 4] {
        let mut node = Node::start(genesis, before.backup(), Settings::default());
        let mut link = Downlink::new(&mut node, source, peers, 20_000);
        let most = link.ample_for(bytes);
        link.run(&mut node, most, |node| node.height() == Some(Height(12)));
    }
}

#[test]
fn a_body_of_several_pieces_arrives_over_a_thin_link() {
    let mut network = Network::new();
    let before = network.node.disk.backup();
    network.commit_with_memos(14_000);
    network.grow_to(8);
    let (genesis, source) = (&network.genesis, &network.node.disk);
    let bytes = source.body_bytes(Height(1)).unwrap().unwrap().len();
    assert!(bytes > 4 << 20, "{bytes}");
    let mut node = Node::start(genesis, before, Settings::default());
    let mut link = Downlink::new(&mut node, source, 4, 100_000);
    // Until an answer has shown what the link takes, a first piece is asked of every peer.
    let most = link.ample_for(bytes + (2 << 20));
    link.run(&mut node, most, |node| node.height() == Some(Height(8)));
}

#[test]
fn headers_handovers_and_old_bodies_arrive_over_a_thin_link() {
    let (genesis, source) = &*LONG;
    let is_whole = |node: &Node| {
        node.height() == Some(Height(205)) && node.disk.extent().bodies_from == Height(1)
    };
    let carried = |bytes_a_second, most| {
        let own = Settings { archive: true, ..settings() };
        let mut node = Node::start(genesis, MemoryChain::new(genesis), own);
        let mut link = Downlink::new(&mut node, source, 3, bytes_a_second);
        link.run(&mut node, most, is_whole);
        link.carried
    };
    let needed = carried(1 << 30, Duration::from_secs(60));
    carried(20_000, Duration::from_secs(2 * needed as u64 / 20_000));
}

#[test]
fn peers_that_drip_their_answers_hold_up_little() {
    let (genesis, source) = &*LONG;
    let mut node = Node::start(genesis, MemoryChain::new(genesis), settings());
    let mut drippers = Downlink::new(&mut node, source, 3, 30);
    drippers.run(&mut node, Duration::from_secs(1), |node| !node.asked.is_empty());
    (0..7).for_each(|_| node.link(source));
    drippers.run(&mut node, Duration::from_secs(5), |node| node.height() == Some(Height(205)));
    assert!(node.asked.iter().any(|(_, ask)| matches!(ask, Ask::Part { .. })));
}
