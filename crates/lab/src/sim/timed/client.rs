//! The clients' machine in a timed run. It lies in the first region, and runs the real failover.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use keyturn_api::ErrorCode;
use keyturn_chain::{Height, Transfer};
use keyturn_client::failover::{Failover, Failure, Output, Reach, RequestId, Size, TicketId};

use super::conductor::{Conductor, Cue, Wave};
use super::load::{Load, Row};
use super::stage::Stage;
use super::wire::{Packet, Payload, Wire, length};
use crate::sim::rng::SimRng;

const TICK: Duration = Duration::from_millis(20);
/// These are as in the Rust client.
const CERTIFICATE_GRACE: Duration = Duration::from_millis(100);
const STREAMS: usize = 2;
/// The check of one signer of a certificate, on a machine with several cores.
const SIGNER_CHECK: Duration = Duration::from_micros(40);
const BUSY_PATIENCE: Duration = Duration::from_secs(2);
const CALL_BYTES: usize = 100;

#[derive(Debug)]
pub enum Call {
    Submit(RequestId, Vec<Transfer>),
    Probe,
    /// Opens or closes the stream of commits.
    Follow(bool),
}

/// A payment is named by its place in its request.
#[derive(Debug)]
pub enum Reply {
    Taken(RequestId),
    Refused(RequestId, ErrorCode),
    Receipts(RequestId, Height, Vec<u32>, Option<Passage>),
    Returned(RequestId, Vec<(u32, ErrorCode)>),
    Finished(RequestId),
    Probed(Result<(), ErrorCode>),
    /// With the number of the certificate's signers.
    Commit(Height, usize),
    /// The connection is closed or refused.
    Gone,
}

/// When a transfer and its block got how far, at the node that gave the receipt.
#[derive(Debug, Clone, Copy)]
pub struct Passage {
    pub admitted: Duration,
    pub due: Duration,
    pub decided: Duration,
    pub durable: Duration,
}

/// What the clients went through.
pub struct Experience {
    pub rows: Vec<Row>,
    pub resent: u64,
    pub waves: Vec<Wave>,
    pub ended: Duration,
}

/// A transfer, with the row of its first payment.
type Cargo = Rc<(usize, Transfer)>;

/// The connection to one node.
#[derive(Default)]
struct Connection {
    requests: BTreeMap<RequestId, Vec<(TicketId, Cargo)>>,
    /// When the probe that is under way times out.
    probe_ends: Option<Duration>,
    /// If it streams commits: when the stream counts as silent.
    stream_ends: Option<Duration>,
}

pub struct Client<'a> {
    stage: &'a Stage<'a>,
    wire: Wire<'a>,
    rng: SimRng,
    now: Duration,
    next_tick: Duration,
    load: Load<'a>,
    failover: Failover<Cargo>,
    connections: Vec<Connection>,
    /// The payments that have no last word yet.
    open: usize,
    /// When each transfer is given up if it has heard only "busy", and the row of its first payment.
    impatient: VecDeque<(Duration, TicketId, usize)>,
    /// When each height's certificate is verified.
    verified: BTreeMap<Height, Duration>,
    height: Height,
    /// The replies that wait behind a receipt whose certificate is not verified yet.
    held: BTreeMap<(usize, RequestId), Vec<Reply>>,
    conductor: Conductor,
}

impl<'a> Client<'a> {
    pub fn new(stage: &'a Stage, (wire, mut rng): (Wire<'a>, SimRng)) -> Self {
        let nodes = stage.scenario.known_to_clients;
        Self {
            stage,
            wire,
            now: Duration::ZERO,
            next_tick: Duration::ZERO,
            load: Load::new(stage, rng.fork()),
            rng,
            failover: Failover::new(nodes, stage.block_time(), stage.scenario.seed),
            connections: (0..nodes).map(|_| Connection::default()).collect(),
            open: 0,
            impatient: VecDeque::new(),
            verified: BTreeMap::new(),
            height: Height::GENESIS,
            held: BTreeMap::new(),
            conductor: Conductor::default(),
        }
    }

    pub fn is_done(&self) -> bool {
        self.now > self.stage.scenario.warm_up() + self.stage.scenario.length && self.open == 0
    }

    pub fn into_experience(self) -> Experience {
        let (rows, resent) = (self.load.rows, self.failover.resent());
        Experience { rows, resent, waves: self.conductor.waves, ended: self.now }
    }

    /// The client acts once a window, at its end. It starts two seconds before it sends.
    pub fn run_until(&mut self, end: Duration) {
        self.wire.collect();
        self.now = end - Duration::from_nanos(1);
        while let Some(packet) = self.wire.receive(self.now) {
            self.receive(packet);
        }
        if self.now + Duration::from_secs(2) < self.stage.scenario.warm_up() {
            return;
        }
        let newer = self.verified.range(self.height.next()..);
        if let Some((&height, _)) = newer.rev().find(|(_, at)| **at <= self.now) {
            self.height = height;
            self.failover.committed(self.now, height);
        }
        for ((node, _), replies) in std::mem::take(&mut self.held) {
            replies.into_iter().for_each(|reply| self.hear(node, reply));
        }
        while let Some((row, transfer, entry)) = self.load.next(self.now, self.height) {
            let size = Size { bytes: length(&transfer), payments: transfer.order.member_count() };
            self.open += size.payments;
            let entry = (!self.stage.scenario.has_near_clients).then_some(entry);
            let ticket = self.failover.submit(self.now, Rc::new((row, transfer)), size, entry);
            if self.stage.scenario.overload_ends.is_some() {
                self.impatient.push_back((self.now + BUSY_PATIENCE, ticket, row));
            }
        }
        self.give_up();
        if self.now >= self.next_tick {
            self.next_tick = self.now + TICK;
            self.tick();
        }
        self.failover.poll(self.now).into_iter().for_each(|output| self.obey(output));
    }

    fn give_up(&mut self) {
        while let Some((_, ticket, row)) = self.impatient.pop_front_if(|(at, ..)| *at <= self.now) {
            if self.failover.withdraw_if_busy(ticket) {
                self.end_rows(row);
            } else if self.load.rows[row].done.is_none() {
                self.impatient.push_back((self.now + BUSY_PATIENCE, ticket, row));
            }
        }
    }

    /// Waits no longer for the payments of the transfer whose first is in `row`.
    fn end_rows(&mut self, row: usize) {
        let rows = &self.load.rows[row..][..self.stage.scenario.bulk];
        self.open = self.open.saturating_sub(rows.iter().filter(|it| it.done.is_none()).count());
    }

    fn call(&mut self, node: usize, call: Call, bytes: usize) {
        self.wire.send(self.now, node, Payload::Call(call), CALL_BYTES + bytes);
    }

    fn obey(&mut self, output: Output<Cargo>) {
        match output {
            Output::Send { request, node, tickets } => {
                let transfers: Vec<_> = tickets.iter().map(|(_, cargo)| cargo.1.clone()).collect();
                let bytes = length(&transfers);
                self.call(node, Call::Submit(request, transfers), bytes);
                self.connections[node].requests.insert(request, tickets);
            }
            Output::Abandon(request) => {
                self.connections.iter_mut().any(|it| it.requests.remove(&request).is_some());
            }
            Output::Probe { node, patience } => {
                self.connections[node].probe_ends = Some(self.now + patience);
                self.call(node, Call::Probe, 0);
            }
            Output::Reconnect(node) => self.wire.close(node),
            Output::Refused(cargo) => self.end_rows(cargo.0),
        }
    }

    fn receive(&mut self, Packet { from, payload, .. }: Packet) {
        match payload {
            Payload::Replies(replies) => replies.into_iter().for_each(|it| self.hear(from, it)),
            Payload::Cue(Cue::Voting) => self.conductor.note_voting(from, self.now),
            _ => {}
        }
    }

    /// Whether `reply` must wait for a certificate, from a stream or else asked of `node`.
    fn must_wait(&mut self, node: usize, reply: &Reply) -> Option<RequestId> {
        let (request, is_unverified) = match *reply {
            Reply::Receipts(request, height, ..) => {
                let round_trip = self.stage.round_trip(self.stage.client(), node, self.now);
                let fetched_at = self.now + CERTIFICATE_GRACE + 2 * round_trip;
                (request, *self.verified.entry(height).or_insert(fetched_at) > self.now)
            }
            Reply::Returned(request, _) | Reply::Finished(request) => (request, false),
            _ => return None,
        };
        (is_unverified || self.held.contains_key(&(node, request))).then_some(request)
    }

    fn hear(&mut self, node: usize, reply: Reply) {
        if let Some(request) = self.must_wait(node, &reply) {
            return self.held.entry((node, request)).or_default().push(reply);
        }
        let (now, bulk) = (self.now, self.stage.scenario.bulk);
        let connection = &mut self.connections[node];
        match reply {
            Reply::Taken(request) => self.failover.admitted(now, request),
            Reply::Refused(request, code) => self.end(node, request, Some(Failure::Code(code))),
            Reply::Finished(request) => self.end(node, request, None),
            Reply::Receipts(request, height, places, passage) => {
                let Some(tickets) = connection.requests.get(&request) else { return };
                let mut answered = Vec::new();
                for place in places.into_iter().map(|place| place as usize) {
                    let (ticket, cargo) = &tickets[place / bulk];
                    let rows = &mut self.load.rows[cargo.0..][..bulk];
                    let row = &mut rows[place % bulk];
                    if row.done.is_none() {
                        (row.done, row.passage) = (Some((now, height)), passage);
                        self.open = self.open.saturating_sub(1);
                        answered.extend(rows.iter().all(|it| it.done.is_some()).then_some(*ticket));
                    }
                }
                self.failover.receipts(now, request, height, &answered);
            }
            Reply::Returned(request, errors) => {
                let Some(tickets) = connection.requests.get(&request) else { return };
                for alike in errors.chunk_by(|a, b| a.1 == b.1) {
                    let ticket = |&(place, _): &(u32, _)| tickets[place as usize / bulk].0;
                    let mut returned: Vec<_> = alike.iter().map(ticket).collect();
                    returned.dedup();
                    self.failover.returned(now, request, &returned, alike[0].1);
                }
            }
            Reply::Probed(result) => self.end_probe(node, result.map_err(Failure::Code)),
            Reply::Commit(height, signers) => {
                let (checked_at, silence) =
                    (now + SIGNER_CHECK * signers as u32, 3 * self.stage.block_time());
                connection.stream_ends = connection.stream_ends.map(|_| now + silence);
                let verified_at = self.verified.entry(height).or_insert(checked_at);
                *verified_at = checked_at.min(*verified_at);
            }
            Reply::Gone => {
                if connection.stream_ends.take().is_some() {
                    self.failover.stream_broke(now, node);
                }
                for request in std::mem::take(&mut connection.requests).into_keys() {
                    self.failover.ended(now, request, Some(Failure::Broken));
                }
                self.end_probe(node, Err(Failure::Broken));
            }
        }
    }

    fn end(&mut self, node: usize, request: RequestId, failure: Option<Failure>) {
        if self.connections[node].requests.remove(&request).is_some() {
            self.failover.ended(self.now, request, failure);
        }
    }

    fn end_probe(&mut self, node: usize, result: Result<(), Failure>) {
        if self.connections[node].probe_ends.take().is_some() {
            self.failover.probed(self.now, node, result);
        }
    }

    /// Ends silent probes and streams, and keeps streams open to near nodes.
    fn tick(&mut self) {
        let now = self.now;
        self.conductor.tick(self.stage, &mut self.wire, now, self.height);
        for node in 0..self.connections.len() {
            if self.connections[node].probe_ends.is_some_and(|ends| now > ends) {
                self.end_probe(node, Err(Failure::Silent));
            }
            if self.connections[node].stream_ends.take_if(|ends| now > *ends).is_some() {
                self.call(node, Call::Follow(false), 0);
            }
        }
        if self.connections.iter().filter(|it| it.stream_ends.is_some()).count() < STREAMS {
            let nodes = self.failover.health().zip(&self.connections).enumerate();
            let free = nodes
                .filter(|(_, (it, link))| it.reach != Reach::Down && link.stream_ends.is_none());
            let free = self.rng.shuffled(free.map(|(node, _)| node));
            let distance = |&node: &usize| self.stage.round_trip(self.stage.client(), node, now);
            if let Some(node) = free.into_iter().min_by_key(distance) {
                self.connections[node].stream_ends = Some(now + 3 * self.stage.block_time());
                self.call(node, Call::Follow(true), 0);
            }
        }
    }
}
