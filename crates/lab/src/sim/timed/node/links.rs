//! A node's links to its peers: dialling, identities, silence, and the writes of one flush.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::ValidatorId;
use keyturn_crypto::Keys;
use keyturn_protocol::wiring::{self, LinkNotice, Mail};
use keyturn_protocol::{Dialect, Input, Message, Outgoing, Peer, To, executor};

use super::{Effect, Node};
use crate::sim::describe::describe;
use crate::sim::timed::cpu::Thread;
use crate::sim::timed::wire::{Frame, HEADER_BYTES, Payload, length};
use crate::sim::{Kind, costs, queues};

/// These are as in the node's mesh.
const TICK: Duration = Duration::from_millis(100);
const QUIET: Duration = Duration::from_secs(2);
const DEAD: Duration = Duration::from_secs(5);
const MAX_REDIAL: Duration = Duration::from_secs(2);
const DIALS_A_SECOND: u32 = 80;
const HANDSHAKE_BYTES: usize = 3_000;

#[derive(Clone)]
pub enum Link {
    Closed { dial_at: Duration },
    Dialling { number: u64, since: Duration },
    Open(Open),
}

#[derive(Clone)]
pub struct Open {
    number: u64,
    peer: Peer,
    proof: Option<Keys>,
    heard_at: Duration,
    pinged_at: Duration,
    round_trip: Duration,
}

impl Link {
    pub fn number(&self) -> Option<u64> {
        match self {
            Self::Closed { .. } => None,
            Self::Dialling { number, .. } | Self::Open(Open { number, .. }) => Some(*number),
        }
    }
}

/// The thread that reads and writes a frame.
pub fn thread_for(is_data: bool) -> Thread {
    if is_data { Thread::Data } else { Thread::Net }
}

impl Node<'_> {
    /// The links of a process that starts.
    pub(super) fn unlinked(&mut self) -> Vec<Link> {
        let validators = self.stage.scenario.validators();
        let spread = MAX_REDIAL.min(Duration::from_secs(1) * validators as u32 / DIALS_A_SECOND);
        let dial_at = |peer| match peer == self.me {
            true => Duration::MAX,
            false => self.now + self.rng.up_to(spread),
        };
        (0..validators).map(dial_at).map(|dial_at| Link::Closed { dial_at }).collect()
    }

    /// Takes in the committees that the disk has gained, and proves new keys to every peer.
    pub(super) fn learn_committees(&mut self) {
        let chain = self.chain.clone();
        if !queues::learn_committees(&mut self.live().committees, &chain) {
            return;
        }
        for peer in 0..self.stage.scenario.validators() {
            if let Link::Open(Open { number, .. }) = self.live().links[peer] {
                self.identify(peer);
                self.prove(peer, number, Frame::Proof, Duration::ZERO);
            }
        }
    }

    fn prove(&mut self, to: usize, link: u64, frame: fn(Option<Keys>) -> Frame, cost: Duration) {
        let id = ValidatorId(self.me as u32);
        let own = self.live().committees.last().and_then(|newest| newest.member(id));
        let keys = own.map(|member| member.keys.clone());
        // Each end signs its own proof and verifies the other's.
        for key in keys.iter().flat_map(Keys::iter) {
            costs::charge(costs::signing(key.scheme) + costs::verifying(key.scheme, &[true]));
        }
        let bytes = HANDSHAKE_BYTES + 3 * keys.as_ref().map_or(0, length);
        // A link has two connections.
        self.work(Thread::Data, cost * 2, None);
        self.write(to, link, frame(keys), bytes);
    }

    fn write(&mut self, to: usize, link: u64, frame: Frame, bytes: usize) {
        let thread = thread_for(frame.is_data());
        self.work_outside(thread, costs::TUNNEL.of(bytes), None);
        let write = Effect::Write(to, Payload::Peer(link, frame), bytes);
        self.work(thread, costs::WRITE.of(bytes), Some(write));
    }

    /// Takes the peer for a validator once its proof has the keys of the newest committee.
    fn identify(&mut self, far: usize) {
        let (process, id) = (self.live(), ValidatorId(far as u32));
        let Link::Open(link) = &mut process.links[far] else { return };
        let member = process.committees.last().and_then(|newest| newest.member(id));
        let is_proved = member.is_some_and(|member| Some(&member.keys) == link.proof.as_ref());
        if is_proved && link.peer != Peer::Validator(id) {
            let guest = std::mem::replace(&mut link.peer, Peer::Validator(id));
            let linked = Input::Linked(link.peer, link.round_trip, Dialect::NEWEST);
            self.tell_replica(Input::Unlinked(guest));
            self.tell_replica(linked);
        }
    }

    fn open_link(&mut self, far: usize, number: u64, proof: Option<Keys>) {
        let (now, peer) = (self.now, Peer::Guest(far as u64));
        let round_trip = self.stage.round_trip(self.me, far, now);
        let link = Open { number, peer, proof, heard_at: now, pinged_at: now, round_trip };
        self.live().links[far] = Link::Open(link);
        self.identify(far);
        if matches!(&self.live().links[far], Link::Open(link) if link.peer == peer) {
            self.tell_replica(Input::Linked(peer, round_trip, Dialect::NEWEST));
        }
    }

    fn close_link(&mut self, far: usize) {
        let dial_at = self.now + MAX_REDIAL / 2 + self.rng.up_to(MAX_REDIAL / 2);
        let old = std::mem::replace(&mut self.live().links[far], Link::Closed { dial_at });
        self.wire.close(far);
        if let Link::Open(Open { peer, .. }) = old {
            self.tell_replica(Input::Unlinked(peer));
        }
    }

    pub(super) fn tend_links(&mut self) {
        let now = self.now;
        self.live().next_tick = now + TICK;
        for far in 0..self.stage.scenario.validators() {
            let round_trip = self.stage.round_trip(self.me, far, now);
            match &mut self.live().links[far] {
                &mut Link::Closed { dial_at } if now >= dial_at => {
                    let number = self.rng.number(0..=u64::MAX);
                    self.live().links[far] = Link::Dialling { number, since: now };
                    self.prove(far, number, Frame::Dial, costs::HANDSHAKE);
                }
                Link::Dialling { since, .. } if now > *since + MAX_REDIAL => self.close_link(far),
                &mut Link::Open(Open { number, heard_at, .. }) if now > heard_at + DEAD => {
                    self.close_link(far);
                    self.write(far, number, Frame::Close, 0);
                }
                Link::Open(link) if now > link.heard_at.max(link.pinged_at) + QUIET => {
                    link.pinged_at = now;
                    let number = link.number;
                    self.write(far, number, Frame::Ping, 0);
                }
                Link::Open(link) if link.round_trip != round_trip => {
                    link.round_trip = round_trip;
                    let peer = link.peer;
                    self.tell_replica(Input::Linked(peer, round_trip, Dialect::NEWEST));
                }
                _ => {}
            }
        }
    }

    pub(super) fn hear(&mut self, far: usize, number: u64, frame: Frame) {
        let (now, me) = (self.now, self.me);
        let link = &mut self.live().links[far];
        let is_current = link.number() == Some(number);
        if let (Link::Open(link), true) = (&mut *link, is_current) {
            link.heard_at = now;
        }
        match (frame, link) {
            // Of two dials that cross, that of the lower validator counts.
            (Frame::Dial(_), Link::Dialling { .. }) if me < far => {}
            (Frame::Dial(proof), _) => {
                self.close_link(far);
                self.open_link(far, number, proof);
                self.prove(far, number, Frame::Accept, costs::HANDSHAKE);
            }
            (Frame::Close, _) if !is_current => {}
            _ if !is_current => self.write(far, number, Frame::Close, 0),
            (Frame::Accept(proof), _) => self.open_link(far, number, proof),
            (Frame::Close, _) => self.close_link(far),
            (Frame::Ping, _) => self.write(far, number, Frame::Pong, 0),
            (Frame::Proof(proof), Link::Open(link)) => {
                link.proof = proof;
                self.identify(far);
            }
            (Frame::SlowPiece, &mut Link::Open(Open { peer, .. })) => {
                self.post(Mail::Executor(executor::Input::Arriving(peer)));
            }
            (Frame::Message(message), &mut Link::Open(Open { peer, .. })) => {
                self.route(peer, Arc::unwrap_or_clone(message));
            }
            _ => {}
        }
    }

    pub(super) fn tell_links(&mut self, notice: LinkNotice) {
        let now = self.now;
        match notice {
            LinkNotice::HeardOf(far) => {
                if let Some(Link::Open(link)) = self.live().links.get_mut(far.0 as usize)
                    && link.pinged_at <= link.heard_at
                {
                    link.heard_at = now;
                }
            }
            LinkNotice::Disconnect(peer, _) => {
                for (far, number) in self.receivers(To::One(peer)) {
                    self.close_link(far);
                    self.write(far, number, Frame::Close, 0);
                }
            }
            LinkNotice::Throttle(far) => {
                self.wire.send_aside(now, far.0 as usize, Payload::Throttle);
            }
            // A machine has all its keys from the start.
            LinkNotice::Keys(_) => {}
        }
    }

    fn route(&mut self, peer: Peer, message: Message) {
        if self.stage.scenario.traced == Some(self.me) {
            self.trace(format_args!("from {peer:?}: {}", describe(&message)));
        }
        wiring::route_message(peer, message, |mail| match mail {
            // The replica runs later in this same turn.
            Mail::Replica(input) => self.live().queues.replica.push(input),
            mail => self.post(mail),
        });
    }

    /// The machines that `to` names, with their links' numbers. They come in random order.
    fn receivers(&mut self, to: To) -> Vec<(usize, u64)> {
        let links = &self.process.as_ref().expect("a thread runs in a process").links;
        let candidates = match to {
            To::One(Peer::Validator(id)) => id.0 as usize..id.0 as usize + 1,
            _ => 0..links.len(),
        };
        let rank = |far: usize| {
            let Link::Open(link) = links.get(far)? else { return None };
            let is_first = match (to, link.peer) {
                (To::One(named), peer) if named == peer => true,
                (To::Guests, Peer::Guest(_)) => true,
                (To::Validators { first }, Peer::Validator(id)) => first == Some(id),
                _ => return None,
            };
            Some((Reverse(is_first), self.rng.number(0..=1 << 20), far, link.number))
        };
        let mut ranked: Vec<_> = candidates.filter_map(rank).collect();
        ranked.sort_unstable();
        ranked.into_iter().map(|(.., far, number)| (far, number)).collect()
    }

    /// What waits for the links, for the replica.
    pub(super) fn unsent(&mut self) -> Input {
        let unsent = self.wire.unsent(self.now);
        let links = &self.live().links;
        let of_peer = |(far, bytes): (usize, usize)| match links.get(far)? {
            Link::Open(link) => Some((link.peer, bytes)),
            _ => None,
        };
        Input::Unsent(unsent.into_iter().filter_map(of_peer).collect())
    }

    /// Writes `outbox` to the links. All that goes on one connection shares a write.
    pub(super) fn flush(&mut self, mut outbox: Vec<Outgoing>) {
        // Every clock is true here, and a few bytes twice a minute cost nothing.
        outbox.retain(|it| Kind::of(&it.message) != Kind::Clock);
        if outbox.is_empty() {
            return;
        }
        let (mut places, mut writes) = (vec![usize::MAX; self.stage.client()], Vec::new());
        for Outgoing { to, message } in outbox {
            let (bytes, receivers) = (length(&message), self.receivers(to));
            let (count, total) = self.diary.usage.sent.entry(Kind::of(&message)).or_default();
            *count += receivers.len() as u64;
            *total += (receivers.len() * (bytes + HEADER_BYTES / 3)) as u64;
            if self.stage.scenario.traced == Some(self.me) {
                self.trace(format_args!("to {to:?}, {bytes} bytes: {}", describe(&message)));
            }
            let message = Arc::new(message);
            for (far, number) in receivers {
                places[far] = places[far].min(writes.len());
                writes.push((far, number, message.clone(), bytes));
            }
        }
        let thread = |message: &Message| thread_for(!message.goes_with_votes());
        writes.sort_by_key(|(far, _, message, _)| (thread(message), places[*far]));
        let mut last = None;
        for (far, number, message, bytes) in writes {
            let (thread, frame) = (thread(&message), Frame::Message(message));
            if last.replace((thread, far)) == Some((thread, far)) {
                let write = Effect::Write(far, Payload::Peer(number, frame), bytes);
                self.work(thread, costs::WRITE.per_byte(bytes), Some(write));
            } else {
                self.write(far, number, frame, bytes);
            }
        }
    }
}
