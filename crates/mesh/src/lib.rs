//! The encrypted mesh between nodes.
//!
//! It runs on its caller's thread and never blocks outside [`Mesh::poll`]. A message costs one
//! read on the way in, and all that is sent to a peer between two flushes shares one write.
//! A node [splits](Mesh::split) it over two threads, so that votes have one to themselves.

mod accepting;
mod address;
mod apart;
mod board;
mod budget;
mod channel;
mod clearance;
mod counters;
pub mod descriptors;
mod dialer;
mod directory;
mod fault;
mod frame;
mod gossip;
mod heights;
mod identity;
mod limits;
mod link;
mod loading;
mod orders;
mod outbox;
mod pairing;
mod process;
mod pulse;
mod reproving;
mod resolver;
mod routes;
mod sending;
mod session;
mod signing;
#[cfg(test)]
mod tests;
mod tls;
mod turns;
mod upkeep;
mod uplink;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{io, mem};

use accepting::{Backlog, Door};
pub use address::{AddressError, PeerAddress};
pub use apart::{DataLinks, VoteLinks};
pub use board::{Board, Condition, Contact, Standbys};
use budget::Rations;
pub use clearance::LinkKeys;
pub use counters::Counters;
use descriptors::Descriptors;
use dialer::{Dialer, FIRST_TARGET};
use directory::Directory;
use fault::Fault;
pub use frame::Encoded;
use frame::Incoming;
use gossip::Discovery;
pub use heights::{Bound, HeightNews, Question};
pub use identity::Credentials;
use identity::Prover;
use keyturn_chain::{Committee, Genesis, ValidatorId};
use keyturn_crypto::Keyring;
use keyturn_protocol::{Dialect, Message, Peer};
pub use limits::{Allowance, RECENT_COMMITTEES};
use limits::{MESSAGE_BYTES_A_TURN, READ_BYTES, WRITE_BYTES};
use link::{Link, LinkId, Opening};
use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token, Waker};
pub use orders::Order;
pub use pairing::Handover;
use pairing::Pairing;
use process::ProcessKey;
use routes::Routes;
use signing::SigningQueue;
use tls::Tls;
use uplink::Uplink;

const LISTENER: Token = Token(usize::MAX);
const WAKER: Token = Token(usize::MAX - 1);

#[derive(Debug)]
pub enum News {
    /// The first link to a peer is up, or its round trip or its processes have changed. It has the
    /// oldest of their dialects.
    Linked(Peer, Duration, Dialect),
    /// The last link to a peer is gone.
    Unlinked(Peer),
    /// With the length of its encoding.
    Message(Peer, Message, usize),
    /// More of a long response of sync has come. It is told at most once a tick.
    Arriving(Peer),
    Height(HeightNews),
    /// Only [`VoteLinks`] gets this.
    Votes(Handover),
}

/// The links that wait for a turn at something.
#[derive(Default)]
struct Due {
    read: BTreeSet<LinkId>,
    write: VecDeque<LinkId>,
    prove: Vec<LinkId>,
}

pub struct Mesh {
    poll: Poll,
    events: Events,
    waker: Arc<Waker>,
    door: Door,
    tls: Tls,
    process_key: ProcessKey,
    dialer: Dialer,
    configured: Vec<PeerAddress>,
    directory: Directory,
    has_learned: bool,
    discovery: Option<Discovery>,
    board: Arc<Board>,
    uplink: Uplink,
    genesis: Arc<Genesis>,
    credentials: Credentials,
    prover: Option<Prover>,
    signing: SigningQueue,
    counters: Arc<Counters>,

    links: BTreeMap<LinkId, Box<Link>>,
    last_link: LinkId,
    hellos: u64,
    routes: Routes,
    /// Once the mesh is [split](Self::split): each validator's link that has a vote connection.
    pairs: Option<BTreeMap<ValidatorId, LinkId>>,
    rations: Rations,
    due: Due,
    /// The links whose queues may hold transfers.
    with_transfers: BTreeSet<LinkId>,
    descriptors: Descriptors,
    is_loading: bool,
    next_tick: Instant,
    last_warning: Option<Instant>,

    scratch: Vec<u8>,
    incoming: Vec<Incoming>,
    news: Vec<News>,
}

impl Mesh {
    pub fn new(
        listener: std::net::TcpListener,
        peers: &[PeerAddress],
        genesis: Arc<Genesis>,
        credentials: Credentials,
        counters: Arc<Counters>,
    ) -> io::Result<Self> {
        let (poll, address) = (Poll::new()?, listener.local_addr()?);
        let is_local = address.ip().is_loopback() || peers.iter().any(PeerAddress::is_loopback);
        listener.set_nonblocking(true)?;
        let mut listener = TcpListener::from_std(listener);
        poll.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
        let waker = Arc::new(Waker::new(poll.registry(), WAKER)?);
        let mut mesh = Self {
            events: Events::with_capacity(1024),
            signing: SigningQueue::start(waker.clone())?,
            waker,
            poll,
            door: Door {
                listener,
                address,
                backlog: Backlog::Empty,
                greetings_left: limits::GREETING_BURST,
            },
            tls: Tls::new(tls::dialects(Dialect::NEWEST)).map_err(io::Error::other)?,
            process_key: ProcessKey::generate(),
            genesis,
            prover: credentials.prover(),
            credentials,
            counters,
            links: BTreeMap::new(),
            last_link: 0,
            dialer: Dialer::new(is_local),
            configured: peers.to_vec(),
            directory: Directory::default(),
            has_learned: false,
            discovery: None,
            board: Arc::default(),
            uplink: Uplink::new(None, Instant::now()),
            hellos: 0,
            routes: Routes::default(),
            pairs: None,
            rations: Rations::default(),
            due: Due::default(),
            with_transfers: BTreeSet::new(),
            descriptors: Descriptors::of_this_process(),
            is_loading: false,
            next_tick: Instant::now(),
            last_warning: None,
            scratch: vec![0; READ_BYTES],
            incoming: Vec::new(),
            news: Vec::new(),
        };
        *mesh.board.committee.write() = Some(mesh.credentials.newest().clone().into());
        mesh.retarget();
        mesh.reroute();
        Ok(mesh)
    }

    pub fn board(&self) -> Arc<Board> {
        self.board.clone()
    }

    pub fn set_uplink(&mut self, mbit_s: Option<NonZeroU32>) {
        self.uplink = Uplink::new(mbit_s, Instant::now());
    }

    /// Ends a [`Self::poll`] from another thread.
    pub fn waker(&self) -> Arc<Waker> {
        self.waker.clone()
    }

    /// Takes the next committees of the schedule, and proves this node's keys again if they changed.
    pub fn extend_schedule(&mut self, committees: impl IntoIterator<Item = Committee>) {
        let were_void = process::are_keys_void(self.credentials.newest().retired());
        committees.into_iter().for_each(|committee| self.credentials.push(committee));
        *self.board.committee.write() = Some(self.credentials.newest().clone().into());
        let retired = self.credentials.newest().retired();
        if !were_void && process::are_keys_void(retired) {
            // These are known by a retired key alone. They come back under other names.
            let unvouched = self.links.iter().filter(|(_, link)| {
                let named = link.session.as_ref().filter(|it| it.greeting.is_some());
                named.is_some_and(|it| it.identity.validator_without(retired).is_none())
            });
            for id in Vec::from_iter(unvouched.map(|(id, _)| *id)) {
                self.remove(id, Fault::Replaced);
            }
        }
        self.use_new_credentials();
    }

    /// Makes guests of the peers that have proved only keys which are no longer current. The grace after
    /// a change of keys is for nodes that were there, and this one has learned of it at some later time.
    pub fn end_grace(&mut self) {
        let sessions = self.links.values_mut().flat_map(|link| &mut link.session);
        sessions.for_each(|session| session.identity.end_grace(&self.credentials));
        self.reroute();
    }

    fn use_new_credentials(&mut self) {
        self.prover = self.credentials.prover();
        self.directory.keep_to(|validator| self.credentials.current_keys(validator));
        self.retarget();
        self.reroute();
        self.queue_proofs();
    }

    pub fn set_keyring(&mut self, keyring: Keyring) {
        self.credentials.keyring = keyring;
        self.prover = self.credentials.prover();
        self.retarget();
    }

    /// Whether all that was sent is with the kernel.
    pub fn is_flushed(&self) -> bool {
        self.links.values().all(|link| link.channel.is_flushed())
    }

    /// Closes a peer's links. It may come back.
    pub fn disconnect(&mut self, peer: Peer, cause: &'static str) {
        for id in self.routes.of.get(&peer).cloned().unwrap_or_default() {
            self.close(id, Fault::Misbehaved(cause));
        }
    }

    /// Reads every link of a validator slowly for the next ten minutes, new links too.
    pub fn throttle(&mut self, validator: ValidatorId) {
        if self.rations.throttled.insert(validator, limits::THROTTLE_TICKS).is_none() {
            tracing::warn!(
                validator = validator.0,
                "a validator sends garbage, and is read slowly"
            );
            self.reroute();
        }
    }

    /// Flushes, waits at most `patience` for anything to happen, and gives each socket one turn.
    pub fn poll(&mut self, patience: Duration, news: &mut Vec<News>) -> io::Result<()> {
        self.flush();
        self.wait(patience, news)
    }

    fn wait(&mut self, patience: Duration, news: &mut Vec<News>) -> io::Result<()> {
        let is_idle =
            self.due.read.len() + self.due.prove.len() + self.news.len() == 0 && !self.can_accept();
        let now = Instant::now();
        let to_tick = self.next_tick.saturating_duration_since(now);
        let to_turn = if self.due.write.is_empty() { to_tick } else { self.uplink.pause(now) };
        let timeout = if is_idle { patience.min(to_tick).min(to_turn) } else { Duration::ZERO };
        match self.poll.poll(&mut self.events, Some(timeout)) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
            _ => self.note_events(),
        }
        self.accept();
        self.take_signatures();
        self.read();
        self.prove();
        if Instant::now() >= self.next_tick {
            self.tick();
        }
        news.append(&mut self.news);
        Ok(())
    }

    fn note_events(&mut self) {
        let mut connected = Vec::new();
        for event in &self.events {
            let Token(id) = event.token();
            if event.token() == LISTENER {
                self.door.backlog = Backlog::Waiting;
            } else if id >= FIRST_TARGET {
                connected.extend(self.dialer.connected(id).map(|socket| (socket, id)));
            } else if let Some(link) = self.links.get_mut(&id) {
                let could_write = link.channel.can_write();
                link.channel.note(event);
                if link.can_read() {
                    self.due.read.insert(id);
                }
                if link.channel.can_write() && !could_write {
                    self.due.write.push_back(id);
                }
            }
        }
        for ((socket, remote), index) in connected {
            self.open(socket, remote, Opening::Dialled(index));
        }
    }

    fn read(&mut self) {
        let (mut handshakes, mut message_bytes) = (Vec::new(), 0);
        for id in mem::take(&mut self.due.read) {
            let Some(link) = self.links.get(&id) else { continue };
            if link.peer().is_none() {
                handshakes.push(id);
                continue;
            }
            if message_bytes >= MESSAGE_BYTES_A_TURN
                && link.channel.deframer.unfinished_bytes() > READ_BYTES
            {
                self.due.read.insert(id);
                continue;
            }
            let told = self.news.len();
            self.step(id, Self::receive);
            for news in &self.news[told..] {
                message_bytes += if let News::Message(.., bytes) = news { *bytes } else { 0 };
            }
        }
        self.read_handshakes(handshakes);
    }

    /// Does something to a link, and then closes it or notes the I/O that it has become ready for.
    fn step(&mut self, id: LinkId, act: impl FnOnce(&mut Self, LinkId) -> Result<(), Fault>) {
        let Some(link) = self.links.get(&id) else { return };
        let could_write = link.channel.can_write();
        if let Err(fault) = act(self, id) {
            return self.close(id, fault);
        }
        let Some(link) = self.links.get(&id) else { return };
        if link.can_read() {
            self.due.read.insert(id);
        }
        if link.channel.can_write() && !could_write {
            self.due.write.push_back(id);
        }
    }

    fn link(&mut self, id: LinkId) -> Result<&mut Link, Fault> {
        self.links.get_mut(&id).map(AsMut::as_mut).ok_or(Fault::Closed)
    }

    fn open(&mut self, socket: TcpStream, remote: SocketAddr, opening: Opening) {
        self.last_link += 1;
        match Link::open(socket, remote, opening, &self.tls, self.poll.registry(), self.last_link) {
            Ok(link) => {
                self.links.insert(self.last_link, Box::new(link));
                self.due.write.push_back(self.last_link);
            }
            Err(fault) => {
                tracing::debug!(%remote, %fault, "cannot open a link");
                if let Opening::Dialled(target) = opening {
                    self.dialer.closed(target);
                }
            }
        }
    }

    fn close(&mut self, id: LinkId, fault: Fault) {
        if let Some(peer) = self.remove(id, fault) {
            self.reroute_peer(peer);
        }
    }

    /// Drops a link, and gives the peer whose route may have used it.
    fn remove(&mut self, id: LinkId, fault: Fault) -> Option<Peer> {
        const WARNING_GAP: Duration = Duration::from_secs(5);
        let mut link = self.links.remove(&id)?;
        // A peer with another genesis or format learns the cause from this node's hello.
        let _ = link.channel.write(WRITE_BYTES);
        self.unpair(&link);
        let (remote, peer) = (link.remote, link.peer());
        link.dialed.into_iter().for_each(|target| self.dialer.closed(target));
        self.counters.refused_links.fetch_add(fault.is_refusal().into(), Relaxed);
        if fault.is_refusal() && self.last_warning.is_none_or(|at| at.elapsed() > WARNING_GAP) {
            self.last_warning = Some(Instant::now());
            tracing::warn!(%remote, ?peer, cause = %fault, "refused a link");
        } else {
            tracing::debug!(%remote, ?peer, cause = %fault, "a link closed");
        }
        match link.pairing {
            // The peer may have moved its votes to this call. It reads nothing there until this end has
            // moved too, and so would never notice the loss.
            Pairing::Joining(its_link) => self.remove(its_link, Fault::Closed),
            _ => peer,
        }
    }
}
