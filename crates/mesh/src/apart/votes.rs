//! The vote thread's side.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeBounds;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{io, mem};

use keyturn_chain::ValidatorId;
use keyturn_mempool::{LEAST_RATION, size};
use keyturn_protocol::wiring::LinkNotice;
use keyturn_protocol::{Consensus, Dialect, Message, Outgoing, Peer, To};
use mio::{Events, Poll, Token, Waker};
use rand::seq::SliceRandom;

use super::{Bridge, VoteConnection};
use crate::fault::Fault;
use crate::limits::{HELD_BYTES, READ_BYTES, TICK};
use crate::link::LinkId;
use crate::orders::is_same_cargo;
use crate::pairing::{Change, Handover, Report};
use crate::uplink::Uplink;
use crate::{Counters, Encoded, Mesh, News, Order, WAKER};

/// The vote connections, and the way to the rest of the mesh. It never reads, decodes or encodes a batch.
pub struct VoteLinks {
    poll: Poll,
    events: Events,
    pub(super) bridge: Arc<Bridge>,
    counters: Arc<Counters>,
    uplink: Uplink,
    /// The mesh's, as far as its news has been taken.
    routes: BTreeMap<ValidatorId, Route>,
    listed_validators: Vec<ValidatorId>,
    ration: Option<usize>,
    /// A connection's token in the poll is its validator's number.
    pub(crate) connections: BTreeMap<ValidatorId, Box<VoteConnection>>,
    to_read: BTreeSet<ValidatorId>,
    to_write: VecDeque<ValidatorId>,
    /// The orders that wait for the next flush, and the number of all before them.
    orders: Vec<Order>,
    given: u64,
    /// Passes that the data thread may not have queued yet, each after the number of its order.
    passes: VecDeque<(u64, Peer, usize)>,
    next_tick: Instant,
    scratch: Vec<u8>,
}

#[derive(Default)]
struct Route {
    links: Vec<LinkId>,
    dialect: Dialect,
}

impl VoteLinks {
    pub(super) fn new(mesh: &Mesh) -> io::Result<Self> {
        let poll = Poll::new()?;
        let bridge = Bridge {
            orders: Default::default(),
            data_waker: mesh.waker(),
            tidings: Default::default(),
            taken: Default::default(),
            vote_waker: Waker::new(poll.registry(), WAKER)?.into(),
        };
        Ok(Self {
            poll,
            events: Events::with_capacity(1024),
            bridge: bridge.into(),
            counters: mesh.counters.clone(),
            uplink: mesh.uplink.for_votes(),
            routes: BTreeMap::new(),
            listed_validators: Vec::new(),
            ration: None,
            connections: BTreeMap::new(),
            to_read: BTreeSet::new(),
            to_write: VecDeque::new(),
            orders: Vec::new(),
            given: 0,
            passes: VecDeque::new(),
            next_tick: Instant::now(),
            scratch: vec![0; READ_BYTES],
        })
    }

    /// Ends a [`Self::poll`] from another thread.
    pub fn waker(&self) -> Arc<Waker> {
        self.bridge.vote_waker.clone()
    }

    /// As [`Mesh::listed_validators`].
    pub fn listed_validators(&self) -> &[ValidatorId] {
        &self.listed_validators
    }

    /// As [`Mesh::obey`]. What is for the data thread gets there with the next flush, in order.
    pub fn obey(&mut self, order: Order) {
        match order {
            Order::Send(outbox) => {
                let mut last: Option<(Outgoing, Encoded)> = None;
                for outgoing in outbox {
                    if !outgoing.message.goes_with_votes() {
                        self.send_data(outgoing);
                        continue;
                    }
                    let same = last.take().filter(|(last, _)| is_same_cargo(last, &outgoing));
                    let encoded = same.map_or_else(|| Encoded::new(&outgoing.message), |it| it.1);
                    self.send(outgoing.to, &encoded);
                    last = Some((outgoing, encoded));
                }
            }
            Order::SendEncoded(to, message) if message.goes_with_votes => self.send(to, &message),
            // The data thread hears of the same validators through their batches.
            Order::Notice(LinkNotice::HeardOf(validator)) => {
                self.connections.entry(validator).and_modify(|it| it.pulse.heard_of());
            }
            Order::Ration(ration) if ration == self.ration => {}
            order => {
                match order {
                    Order::Ration(ration) => self.ration = ration,
                    Order::Notice(LinkNotice::Disconnect(Peer::Validator(validator), _)) => {
                        self.connections.remove(&validator);
                    }
                    _ => {}
                }
                self.orders.push(order);
            }
        }
    }

    /// Leaves the encoding to the data thread.
    fn send_data(&mut self, outgoing: Outgoing) {
        if let (To::One(peer), Message::Consensus(Consensus::Forward(bundle))) =
            (outgoing.to, &outgoing.message)
        {
            self.passes.push_back((self.given + self.orders.len() as u64, peer, size(bundle)));
            return self.orders.push(Order::Send(vec![outgoing]));
        }
        match self.orders.last_mut() {
            Some(Order::Send(outbox)) => outbox.push(outgoing),
            _ => self.orders.push(Order::Send(vec![outgoing])),
        }
    }

    fn send(&mut self, to: To, message: &Encoded) {
        let reaches_all = match to {
            To::One(Peer::Validator(id)) => self.send_to(id..=id, None, message),
            To::One(Peer::Guest(_)) | To::Guests => false,
            To::Validators { first } => {
                first.is_none_or(|first| self.send_to(first..=first, None, message))
                    & self.send_to(.., first, message)
            }
        };
        // The answer to a request comes on the link, whose ration has to make room for it.
        if !reaches_all || message.is_request {
            self.orders.push(Order::SendEncoded(to, message.clone()));
        }
    }

    /// Returns whether each link of those validators has a vote connection.
    fn send_to(
        &mut self,
        validators: impl RangeBounds<ValidatorId>,
        but: Option<ValidatorId>,
        message: &Encoded,
    ) -> bool {
        let (mut reaches_all, mut sent, mut dropped, mut turns) = (true, 0, 0, Vec::new());
        for (id, route) in self.routes.range(validators).filter(|(id, _)| Some(**id) != but) {
            let routed = self.connections.get_mut(id).filter(|it| route.links.contains(&it.link));
            reaches_all &= route.links.len() == usize::from(routed.is_some());
            let Some(connection) = routed else { continue };
            if !connection.channel.can_write() {
                turns.push(*id);
            }
            let limit = connection.budget.allowance.queue_bytes;
            let is_taken = connection.channel.outbox.push(message, limit);
            *if is_taken { &mut sent } else { &mut dropped } += 1;
        }
        turns.shuffle(&mut rand::rng());
        self.to_write.extend(turns);
        self.counters.sent_messages.fetch_add(sent, Relaxed);
        self.counters.dropped_messages.fetch_add(dropped, Relaxed);
        reaches_all
    }

    /// As [`Mesh::unsent`]. Passes count from the moment at which they are sent, since a node goes on
    /// passing while a link seems to have room.
    pub fn unsent(&mut self) -> Vec<(Peer, usize)> {
        let tidings = self.bridge.tidings.lock();
        let mut unsent = BTreeMap::from_iter(tidings.unsent.iter().copied());
        self.passes.retain(|(earlier_orders, ..)| *earlier_orders >= tidings.obeyed);
        self.passes.iter().for_each(|&(_, peer, bytes)| *unsent.entry(peer).or_default() += bytes);
        unsent.into_iter().collect()
    }

    /// Whether all that was sent, on either thread, is with the kernel.
    pub fn is_flushed(&self) -> bool {
        let mut tidings = self.bridge.tidings.lock();
        if tidings.is_flushed.is_none() {
            self.wake_the_data_thread();
        }
        *tidings.is_flushed.get_or_insert(false)
            && tidings.obeyed == self.given + self.orders.len() as u64
            && self.connections.values().all(|it| it.channel.is_flushed())
    }

    /// Gives each connection with something to send one turn, while the uplink has room. Only then
    /// does it wake the data thread, which on one core would delay that.
    pub fn flush(&mut self) {
        for _ in 0..self.to_write.len() {
            let now = Instant::now();
            let room = self.uplink.room(now);
            let Some(id) = self.to_write.pop_front_if(|_| room > 0) else { break };
            let Some(connection) = self.connections.get_mut(&id) else { continue };
            match connection.channel.write(room) {
                Ok(bytes) => {
                    self.uplink.spend(bytes, now);
                    self.counters.sent_bytes.fetch_add(bytes as u64, Relaxed);
                    self.to_write.extend(connection.channel.can_write().then_some(id));
                }
                // The next read ends it, and what the peer sent before still counts.
                Err(_) => {
                    connection.channel.give_up_writing();
                    self.to_read.extend(connection.can_read().then_some(id));
                }
            }
        }
        if !self.orders.is_empty() {
            self.given += self.orders.len() as u64;
            let mut orders = self.bridge.orders.lock();
            let must_wake = orders.is_empty();
            orders.append(&mut self.orders);
            drop(orders);
            if must_wake {
                self.wake_the_data_thread();
            }
        }
    }

    fn wake_the_data_thread(&self) {
        self.bridge.data_waker.wake().expect("a waker's descriptor is its own");
    }

    /// Flushes, waits at most `patience` for anything to happen, and gives the news of both threads.
    pub fn poll(&mut self, patience: Duration, news: &mut Vec<News>) -> io::Result<()> {
        self.flush();
        let now = Instant::now();
        let timeout = match (self.to_read.is_empty(), self.to_write.is_empty()) {
            (false, _) => Duration::ZERO,
            (true, false) => patience.min(self.uplink.pause(now)),
            (true, true) => patience,
        };
        let timeout = timeout.min(self.next_tick.saturating_duration_since(now));
        match self.poll.poll(&mut self.events, Some(timeout)) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
            _ => self.note_events(),
        }
        let told = {
            let mut tidings = self.bridge.tidings.lock();
            tidings.bytes = 0;
            mem::take(&mut tidings.news)
        };
        self.bridge.taken.notify_one();
        told.into_iter().for_each(|it| self.take(it, news));
        for id in mem::take(&mut self.to_read) {
            self.read(id, news);
        }
        if Instant::now() >= self.next_tick {
            self.tick();
        }
        Ok(())
    }

    fn note_events(&mut self) {
        for event in self.events.iter().filter(|event| event.token() != WAKER) {
            let id = ValidatorId(event.token().0 as u32);
            let Some(connection) = self.connections.get_mut(&id) else { continue };
            let could_write = connection.channel.can_write();
            connection.channel.note(event);
            self.to_read.extend(connection.can_read().then_some(id));
            self.to_write.extend((connection.channel.can_write() && !could_write).then_some(id));
        }
    }

    /// Takes one piece of the data thread's news.
    fn take(&mut self, mut told: News, news: &mut Vec<News>) {
        match &mut told {
            News::Linked(Peer::Validator(id), round_trip, dialect) => {
                self.routes.entry(*id).or_default().dialect = *dialect;
                // No queue of batches adds to this one.
                let measured = self.connections.get(id).map(|it| it.pulse.round_trip());
                *round_trip = measured.unwrap_or(*round_trip);
            }
            News::Unlinked(Peer::Validator(id)) => drop(self.routes.remove(id)),
            _ => {}
        }
        let News::Votes(Handover(change)) = told else { return news.push(told) };
        match change {
            Change::Route(id, links) => self.routes.entry(id).or_default().links = links,
            Change::Listed(validators) => self.listed_validators = validators,
            Change::Open(id, connection) => {
                self.orders.push(Order::Votes(Report(connection.link, Ok(()))));
                self.connections.insert(id, connection);
                self.to_write.push_back(id);
                self.step(id, |it, poll| {
                    Ok(it.channel.enter(poll.registry(), Token(id.0 as usize))?)
                });
            }
            Change::PeerMoved(id) => {
                self.connections.entry(id).and_modify(|it| it.has_peer_moved = true);
                self.to_read.insert(id);
            }
            Change::Allow(id, allowance) => {
                self.connections.entry(id).and_modify(|it| it.budget.allow(allowance));
            }
            Change::Close(id) => {
                // The data thread may have seen the link end before this one has seen the peer's last words.
                self.connections.entry(id).and_modify(|it| it.channel.readable = true);
                self.read(id, news);
                self.connections.remove(&id);
            }
        }
    }

    fn read(&mut self, id: ValidatorId, news: &mut Vec<News>) {
        let Some(before) = self.connections.get(&id).filter(|it| it.can_read()) else { return };
        let (round_trip, told) = (before.pulse.round_trip(), news.len());
        let (mut scratch, counters) = (mem::take(&mut self.scratch), self.counters.clone());
        self.step(id, |it, _| it.receive(id, (&mut scratch, &counters), news));
        self.scratch = scratch;
        let measured = self.connections.get(&id).map(|it| it.pulse.round_trip());
        match (self.routes.get(&id), measured.filter(|it| *it != round_trip)) {
            (None, _) => news.truncate(told),
            (Some(route), Some(new)) => {
                news.push(News::Linked(Peer::Validator(id), new, route.dialect))
            }
            (Some(_), None) => {}
        }
    }

    /// Does something to a connection, and then closes it with its link, or notes the I/O that it has
    /// become ready for.
    fn step(
        &mut self,
        id: ValidatorId,
        act: impl FnOnce(&mut VoteConnection, &Poll) -> Result<(), Fault>,
    ) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let could_write = connection.channel.can_write();
        if let Err(fault) = act(connection, &self.poll) {
            self.orders.push(Order::Votes(Report(connection.link, Err(fault))));
            self.connections.remove(&id);
            return;
        }
        self.to_read.extend(connection.can_read().then_some(id));
        self.to_write.extend((connection.channel.can_write() && !could_write).then_some(id));
    }

    fn tick(&mut self) {
        self.next_tick = Instant::now() + TICK;
        // Votes do not grow with the load.
        let ration = self.ration.map(|ration| ration.min(LEAST_RATION));
        let mut held = Vec::new();
        for id in Vec::from_iter(self.connections.keys().copied()) {
            self.step(id, |connection, _| {
                let bytes = connection.channel.held_bytes();
                held.extend((bytes > 0).then_some((bytes, id)));
                connection.tick(ration)
            });
        }
        held.sort_unstable();
        let mut total = 0;
        for (bytes, id) in held {
            total += bytes;
            if total > HELD_BYTES {
                self.step(id, |_, _| Err(Fault::Full("large message")));
            }
        }
    }
}
