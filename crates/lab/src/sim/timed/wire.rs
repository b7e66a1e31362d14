//! A machine's network link, and the TCP connections that share it.
//!
//! A connection delivers in order, and sends one window a round trip. A lost packet holds up all
//! behind it until it is sent again, and halves the window.

use std::cmp::Ordering;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::control::Control;
use keyturn_crypto::Keys;
use keyturn_protocol::Message;
use parking_lot::Mutex;

use super::Trouble;
use super::client::{Call, Reply};
use super::conductor::Cue;
use super::stage::{FAR, Stage};
use crate::sim::rng::SimRng;
pub(super) use crate::sim::schemes::full_length as length;

/// The measured machines had packets of about this size. Bulk messages leave in pieces of it.
const PACKET_BYTES: usize = 32 << 10;
const FIRST_WINDOW_BYTES: usize = 10 * PACKET_BYTES;
const LEAST_WINDOW_BYTES: usize = 2 * PACKET_BYTES;
const MAX_WINDOW_BYTES: usize = 4 << 20;
/// The headers of IP, TCP, TLS and the frame.
pub const HEADER_BYTES: usize = 90;
/// What a retransmission timeout adds to the round trip.
const LEAST_TIMEOUT: Duration = Duration::from_millis(200);
/// A throttled peer is read at about 1 MB/s.
const THROTTLED_BYTE: Duration = Duration::from_micros(1);
/// What a connection's socket takes beyond that which has left, as in the node's mesh.
const KERNEL_BYTES: usize = 64 << 10;
/// A link whose queue is this long drops what comes next.
const QUEUE: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub enum Payload {
    /// The rest is still to come.
    Piece,
    /// On the link with this number.
    Peer(u64, Frame),
    Call(Call),
    Replies(Vec<Reply>),
    Cue(Cue),
    Control(Box<Control>),
    /// The machine's own reminder that its connection with this number may send again.
    Resume(usize),
    /// The sender now reads what this machine sends it only slowly.
    Throttle,
}

#[derive(Debug)]
pub enum Frame {
    /// With the keys that the sender proves, if any.
    Dial(Option<Keys>),
    Accept(Option<Keys>),
    Proof(Option<Keys>),
    Ping,
    Pong,
    Close,
    /// A piece of a bulk message that comes so slowly that a node's mesh would tell of it.
    SlowPiece,
    Message(Arc<Message>),
}

impl Frame {
    /// Whether it takes a link's data connection. What opens and closes a link goes with the votes here,
    /// so that none of those comes before its link.
    pub fn is_data(&self) -> bool {
        match self {
            Self::Message(message) => !message.goes_with_votes(),
            other => matches!(other, Self::SlowPiece),
        }
    }
}

#[derive(Debug)]
pub struct Packet {
    pub from: usize,
    /// Of the whole payload.
    pub bytes: usize,
    pub payload: Payload,
    time: Duration,
    number: u64,
    /// What has yet to pass the receiver's link.
    wire_bytes: usize,
}

impl Ord for Packet {
    fn cmp(&self, other: &Self) -> Ordering {
        (other.time, other.from, other.number).cmp(&(self.time, self.from, self.number))
    }
}

impl PartialOrd for Packet {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Packet {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Packet {}

/// The packets on their way to each machine.
pub type Mailboxes = [Mutex<Vec<Packet>>];

struct Unsent {
    payload: Payload,
    bytes: usize,
    left: usize,
}

#[derive(Default)]
struct Connection {
    /// Bulk payloads, in the second queue, leave only while the first is empty.
    queues: [VecDeque<Unsent>; 2],
    /// The pieces of the first queue that wait for the machine's link: when each leaves, and its bytes.
    leaving: VecDeque<(Duration, usize)>,
    window_bytes: usize,
    has_lost: bool,
    flight_bytes: usize,
    flight_ends: Duration,
    is_throttled: bool,
    /// When its last bulk or throttled piece has left the machine.
    piece_leaves: Duration,
    last_arrival: Duration,
    resumes_at: Duration,
    /// While the way is cut: the time between two tries, and when the next is.
    backoff: Duration,
    retries_at: Duration,
}

pub struct Wire<'a> {
    stage: &'a Stage<'a>,
    mailboxes: &'a Mailboxes,
    me: usize,
    rng: SimRng,
    /// One to each machine, and then each link's vote connection.
    connections: Vec<Connection>,
    /// The connections that may have something to send.
    busy: BTreeSet<usize>,
    arriving: BinaryHeap<Packet>,
    /// What has queued at this machine's link, in order.
    passing: VecDeque<Packet>,
    uplink_free_at: Duration,
    downlink_free_at: Duration,
    posted: u64,
}

impl<'a> Wire<'a> {
    pub fn new(stage: &'a Stage, mailboxes: &'a Mailboxes, me: usize, rng: SimRng) -> Self {
        Self {
            stage,
            mailboxes,
            me,
            rng,
            connections: (0..2 * mailboxes.len()).map(|_| Connection::default()).collect(),
            busy: BTreeSet::new(),
            arriving: BinaryHeap::new(),
            passing: VecDeque::new(),
            uplink_free_at: Duration::ZERO,
            downlink_free_at: Duration::ZERO,
            posted: 0,
        }
    }

    /// The link's time for `bytes`, and its loss in percent.
    fn link(&self, bytes: usize, is_sent: bool, now: Duration) -> (Duration, u64) {
        let thin = self.stage.troubles(self.me, now).find_map(|trouble| match trouble {
            Trouble::ThinLink { mbit_s, loss_percent, .. } => Some((mbit_s, loss_percent)),
            Trouble::ThinUplink { mbit_s } if is_sent => Some((mbit_s, 0)),
            Trouble::Spam(_) => Some((10_000, 0)),
            _ => None,
        });
        let usual =
            if self.me == self.stage.client() { 10_000 } else { self.stage.scenario.mbit_s };
        let (mbit_s, loss_percent) = thin.unwrap_or((usual, 0));
        (Duration::from_nanos(8_000 * bytes as u64 / u64::from(mbit_s)), loss_percent)
    }

    /// Drops what waits to go to `to`. The next payload opens a new connection.
    pub fn close(&mut self, to: usize) {
        for number in [to, to + self.mailboxes.len()] {
            let is_throttled = self.connections[number].is_throttled;
            self.connections[number] = Connection { is_throttled, ..Connection::default() };
        }
    }

    pub fn is_throttled(&self) -> bool {
        self.connections.iter().any(|connection| connection.is_throttled)
    }

    /// A liar drops its long messages so that its votes still arrive.
    fn throttle(&mut self, to: usize) {
        let connection = &mut self.connections[to];
        connection.is_throttled = true;
        connection.queues[0].retain(|unsent| unsent.bytes < PACKET_BYTES);
    }

    pub fn send(&mut self, now: Duration, to: usize, payload: Payload, bytes: usize) {
        let is_bulk = matches!(&payload, Payload::Peer(_, Frame::Message(it)) if it.is_bulk());
        let is_with_votes = matches!(&payload, Payload::Peer(_, frame) if !frame.is_data());
        let unsent = Unsent { payload, bytes, left: bytes };
        let number = to + usize::from(is_with_votes) * self.mailboxes.len();
        self.connections[number].queues[usize::from(is_bulk)].push_back(unsent);
        self.busy.insert(to);
        self.resume(now, number);
    }

    /// The machines for which more waits than a socket takes, each with those bytes.
    pub fn unsent(&mut self, now: Duration) -> Vec<(usize, usize)> {
        let mut unsent = Vec::new();
        self.busy.retain(|&to| {
            let Connection { queues: [queue, _], leaving, .. } = &mut self.connections[to];
            leaving.retain(|(time, _)| *time > now);
            let waiting = queue.iter().map(|it| it.left).chain(leaving.iter().map(|it| it.1));
            let bytes = waiting.sum::<usize>();
            unsent.extend((bytes > KERNEL_BYTES).then(|| (to, bytes - KERNEL_BYTES)));
            bytes > 0
        });
        unsent
    }

    /// Gets `payload` to `to` at the same time wherever that is, and past every fault.
    pub fn send_aside(&mut self, now: Duration, to: usize, payload: Payload) {
        self.post(to, now + FAR, payload, 0, 0);
    }

    fn post(&mut self, to: usize, time: Duration, payload: Payload, bytes: usize, wire: usize) {
        self.posted += 1;
        let (from, number) = (self.me, self.posted);
        let packet = Packet { from, bytes, payload, time, number, wire_bytes: wire };
        if to == self.me {
            self.arriving.push(packet);
        } else {
            self.mailboxes[to].lock().push(packet);
        }
    }

    /// Sends as much as the connection's window allows.
    fn resume(&mut self, now: Duration, number: usize) {
        let to = number % self.mailboxes.len();
        let round_trip = self.stage.round_trip(self.me, to, now);
        let thin = self.stage.troubles(to, now).find_map(|trouble| match trouble {
            Trouble::ThinWaysIn { kbit_s } => Some(Duration::from_millis(8) / kbit_s),
            _ => None,
        });
        let byte_time = thin.max(self.connections[number].is_throttled.then_some(THROTTLED_BYTE));
        loop {
            let connection = &mut self.connections[number];
            connection.open_window(now, round_trip);
            let Some(queue) = connection.queues.iter().position(|it| !it.is_empty()) else {
                return;
            };
            // What a cut holds up stays here, so that it is gone once its connection is closed.
            if now >= connection.retries_at {
                let is_cut = self.stage.cut_until(self.me, to, now).is_some();
                let backoff = (2 * connection.backoff).max(round_trip + LEAST_TIMEOUT);
                connection.backoff = if is_cut { backoff } else { Duration::ZERO };
                connection.retries_at = now + connection.backoff;
            }
            let free_at = match queue {
                _ if connection.retries_at > now => connection.retries_at,
                _ if connection.flight_bytes >= connection.window_bytes => connection.flight_ends,
                0 if byte_time.is_none() => now,
                _ => connection.piece_leaves,
            };
            if free_at > now {
                if std::mem::replace(&mut connection.resumes_at, free_at) != free_at {
                    self.post(self.me, free_at, Payload::Resume(number), 0, 0);
                }
                return;
            }
            let unsent = &mut connection.queues[queue][0];
            let piece = unsent.left.min(PACKET_BYTES);
            unsent.left -= piece;
            let part = match unsent.payload {
                Payload::Peer(link, _) if queue == 1 && thin.is_some() => {
                    Payload::Peer(link, Frame::SlowPiece)
                }
                _ => Payload::Piece,
            };
            let whole = connection.queues[queue].pop_front_if(|unsent| unsent.left == 0);
            let arrival = self.transmit(now, number, piece, round_trip);
            let connection = &mut self.connections[number];
            connection
                .leaving
                .extend((queue == 0 && number == to).then_some((self.uplink_free_at, piece)));
            if let Some(byte_time) = byte_time {
                connection.piece_leaves = now + byte_time * (piece + HEADER_BYTES) as u32;
            } else if queue == 1 {
                connection.piece_leaves = self.uplink_free_at;
            }
            let (payload, bytes) = whole.map_or((part, 0), |it| (it.payload, it.bytes));
            self.post(to, arrival, payload, bytes, piece + HEADER_BYTES);
        }
    }

    /// Puts a packet on the link, and returns when it reaches the receiver's.
    fn transmit(
        &mut self,
        now: Duration,
        number: usize,
        bytes: usize,
        round_trip: Duration,
    ) -> Duration {
        let to = number % self.mailboxes.len();
        let (sending, loss_percent) = self.link(bytes + HEADER_BYTES, true, now);
        let overflows = self.uplink_free_at > now + QUEUE;
        self.uplink_free_at = self.uplink_free_at.max(now) + sending;
        let (connection, mut leaves) = (&mut self.connections[number], self.uplink_free_at);
        // Only packets that follow show the receiver a gap. Otherwise the sender's timer finds it.
        let is_last = connection.queues.iter().all(VecDeque::is_empty);
        let mut timeout = round_trip + LEAST_TIMEOUT;
        let mut recovery = if is_last { timeout } else { round_trip * 5 / 4 };
        let mut is_lost = overflows || (loss_percent > 0 && self.rng.percent(loss_percent));
        if is_lost {
            connection.window_bytes = LEAST_WINDOW_BYTES.max(connection.window_bytes / 2);
            connection.has_lost = true;
        }
        while is_lost {
            (leaves, timeout) = (leaves + recovery, 2 * timeout);
            (recovery, is_lost) = (timeout, self.rng.percent(loss_percent));
        }
        connection.flight_bytes += bytes;
        let arrival = leaves + self.stage.delay(self.me, to, now);
        connection.last_arrival = connection.last_arrival.max(arrival);
        connection.last_arrival
    }

    /// Takes in what other machines have posted. Nothing that they post later arrives before the
    /// end of the present window.
    pub fn collect(&mut self) {
        self.arriving.extend(self.mailboxes[self.me].lock().drain(..));
    }

    /// When [`Self::receive`] next has something to do.
    pub fn next_at(&self) -> Duration {
        let times = self.arriving.peek().into_iter().chain(self.passing.front());
        times.map(|packet| packet.time).min().unwrap_or(Duration::MAX)
    }

    /// The next whole payload that has passed this machine's link by `now`.
    pub fn receive(&mut self, now: Duration) -> Option<Packet> {
        while self.arriving.peek().is_some_and(|packet| packet.time <= now) {
            let mut packet = self.arriving.pop()?;
            if let Payload::Resume(number) = packet.payload {
                self.resume(now, number);
            } else if let Payload::Throttle = packet.payload {
                self.throttle(packet.from);
            } else if packet.wire_bytes == 0 {
                return Some(packet);
            } else {
                let (passing, _) = self.link(packet.wire_bytes, false, now);
                self.downlink_free_at = self.downlink_free_at.max(packet.time) + passing;
                packet.time = self.downlink_free_at;
                self.passing.extend((!matches!(packet.payload, Payload::Piece)).then_some(packet));
            }
        }
        self.passing.pop_front_if(|packet| packet.time <= now)
    }
}

impl Connection {
    /// Begins the next flight, once the last one is acknowledged.
    fn open_window(&mut self, now: Duration, round_trip: Duration) {
        if now < self.flight_ends {
            return;
        }
        let grown = match self.window_bytes {
            0 => FIRST_WINDOW_BYTES,
            window if now > self.flight_ends + LEAST_TIMEOUT => window.min(FIRST_WINDOW_BYTES),
            window if self.flight_bytes < window => window,
            window if self.has_lost => window + PACKET_BYTES,
            window => 2 * window,
        };
        self.window_bytes = grown.min(MAX_WINDOW_BYTES);
        (self.flight_bytes, self.flight_ends) = (0, now + round_trip);
    }
}
