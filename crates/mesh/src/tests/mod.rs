//! Meshes on loopback, all driven by the test's one thread.

mod addresses;
mod closed;
mod decoding;
mod delivery;
mod floods;
mod identities;
mod loading;
mod pairs;
mod restarts;
mod strangers;

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, TcpListener};

use keyturn_chain::{Founder, Height, Member, Roster, ValidatorId, Weight};
use keyturn_crypto::{Scheme, SecretKey, Signer, Suite};
use keyturn_protocol::{Consensus, To};

use super::*;

const EVERYONE: To = To::Validators { first: None };

fn validator(id: u32) -> Peer {
    Peer::Validator(ValidatorId(id))
}

fn signer(id: u32, suite: Suite) -> Signer {
    let secret = |&scheme: &Scheme| SecretKey::from_seed(scheme, &[id as u8 + 1; 32]);
    Signer::new(suite.schemes().iter().map(secret)).unwrap()
}

fn genesis(name: &str) -> Genesis {
    genesis_of(name, 4)
}

fn genesis_of(name: &str, validators: u32) -> Genesis {
    let founder =
        |id| Founder::sign(name, format!("{id}"), Weight(1), &signer(id, Suite::CLASSICAL));
    Genesis::new(
        name.into(),
        0,
        (0..validators).map(founder).collect(),
        keyturn_ledger::allocation([]).unwrap(),
    )
}

fn committee(number: u32, suite: Suite) -> Committee {
    committee_of(&genesis("test"), number, suite)
}

fn committee_of(genesis: &Genesis, number: u32, suite: Suite) -> Committee {
    let first = Roster::clone(&genesis.committee());
    let rekeyed =
        |member: &Member| Member { keys: signer(member.id.0, suite).keys(), ..member.clone() };
    let members = first.members.iter().map(rekeyed).collect();
    Committee::new(Roster { number, suite, members, ..first })
}

fn credentials(genesis: &Genesis, id: Option<u32>) -> Credentials {
    let secrets = id.map(|id| signer(id, Suite::HYBRID).secrets().to_vec());
    Credentials::new(genesis, id.map(ValidatorId), Keyring(secrets.unwrap_or_default()))
}

/// A small message that a test can tell by its number.
fn numbered(number: u64) -> Message {
    Message::Consensus(Consensus::Presence { height: Height(number), voting: true })
}

fn number_of(message: &Message) -> Option<u64> {
    match message {
        Message::Consensus(Consensus::Presence { height, .. }) => Some(height.0),
        _ => None,
    }
}

/// A message of about `bytes`.
fn large(bytes: usize) -> Message {
    Message::Consensus(Consensus::Holding { height: Height(0), batches: vec![7; bytes / 8] })
}

fn largest_batch_bytes() -> usize {
    let genesis = genesis("test");
    keyturn_mempool::Limits::new(genesis.max_block_bytes, &genesis.committee()).batch()
}

fn listener() -> TcpListener {
    TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap()
}

struct TestNode {
    mesh: Mesh,
    address: SocketAddr,
    is_frozen: bool,
    peers: BTreeSet<Peer>,
    dialects: BTreeMap<Peer, Dialect>,
    unlinks: usize,
    arrivals: usize,
    heights: Vec<HeightNews>,
    /// Each numbered message's number, and `None` for any other message.
    heard: Vec<Option<u64>>,
}

impl TestNode {
    fn new(genesis: Genesis, id: Option<u32>, listener: TcpListener, dials: &[SocketAddr]) -> Self {
        let address = listener.local_addr().unwrap();
        let dials: Vec<_> = dials.iter().map(|&address| address.into()).collect();
        let credentials = credentials(&genesis, id);
        let mesh =
            Mesh::new(listener, &dials, genesis.into(), credentials, Arc::default()).unwrap();
        let (is_frozen, peers, dialects, unlinks, arrivals, heights, heard) = Default::default();
        Self { mesh, address, is_frozen, peers, dialects, unlinks, arrivals, heights, heard }
    }

    fn dialing(id: Option<u32>, dials: &[SocketAddr]) -> Self {
        Self::new(genesis("test"), id, listener(), dials)
    }

    /// As a release whose newest dialect that is.
    fn speaking(mut self, newest: Dialect) -> Self {
        self.mesh.tls = Tls::new(tls::dialects(newest)).unwrap();
        self
    }

    fn refused(&self) -> u64 {
        self.mesh.counters.refused_links.load(Relaxed)
    }

    fn step(&mut self) {
        let mut news = Vec::new();
        self.mesh.poll(Duration::ZERO, &mut news).unwrap();
        for news in news {
            match news {
                News::Linked(peer, _, dialect) => {
                    self.peers.insert(peer);
                    self.dialects.insert(peer, dialect);
                }
                News::Unlinked(peer) => {
                    assert!(self.peers.remove(&peer), "{peer:?} was not linked");
                    self.unlinks += 1;
                }
                News::Arriving(_) => self.arrivals += 1,
                News::Votes(_) => unreachable!("the vote thread takes that"),
                News::Height(news) => self.heights.push(news),
                News::Message(peer, message, _) => {
                    assert!(self.peers.contains(&peer), "{peer:?} speaks before it is linked");
                    self.heard.push(number_of(&message));
                }
            }
        }
    }
}

/// Validators that each dial every address, their own too, once all are linked.
fn full_mesh(ids: &[u32]) -> Vec<TestNode> {
    let mut nodes = unlinked_mesh(ids);
    run_until(&mut nodes, |nodes| nodes.iter().all(|node| routed(node) == nodes.len() - 1));
    nodes
}

fn unlinked_mesh(ids: &[u32]) -> Vec<TestNode> {
    let listeners: Vec<_> = ids.iter().map(|_| listener()).collect();
    let all: Vec<_> = listeners.iter().map(|listener| listener.local_addr().unwrap()).collect();
    let node = |(&id, listener)| TestNode::new(genesis("test"), Some(id), listener, &all);
    ids.iter().zip(listeners).map(node).collect()
}

fn routed(node: &TestNode) -> usize {
    node.mesh.routes.of.values().flatten().count()
}

#[track_caller]
fn run_until(nodes: &mut [TestNode], mut is_done: impl FnMut(&mut [TestNode]) -> bool) {
    let deadline = Instant::now() + Duration::from_secs(90);
    while !is_done(nodes) {
        assert!(Instant::now() < deadline, "the condition never came true");
        nodes.iter_mut().filter(|node| !node.is_frozen).for_each(TestNode::step);
        std::thread::sleep(Duration::from_millis(1));
    }
}
