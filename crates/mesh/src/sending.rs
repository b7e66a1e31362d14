//! From a message to the sockets: which links get it, and in what order they are written to.

use std::ops::RangeBounds;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use keyturn_protocol::{Peer, To};
use rand::seq::SliceRandom;

use super::Mesh;
use super::frame::{Encoded, Precedence};
use super::link::LinkId;
use super::pairing::Pairing;

impl Mesh {
    /// Queues a message for the next flush. A link whose queue is full goes without it.
    pub fn send(&mut self, to: To, message: &Encoded) {
        let first_guest = Peer::Guest(0);
        match to {
            To::One(peer) => self.send_to(peer..=peer, None, message),
            To::Guests => self.send_to(first_guest.., None, message),
            To::Validators { first } => {
                let first = first.map(Peer::Validator);
                if let Some(first) = first {
                    self.send_to(first..=first, None, message);
                }
                self.send_to(..first_guest, first, message);
            }
        }
    }

    fn send_to(&mut self, peers: impl RangeBounds<Peer>, but: Option<Peer>, message: &Encoded) {
        let (mut sent, mut dropped, mut turns) = (0, 0, Vec::new());
        let is_vote = message.precedence == Precedence::Vote;
        let routes = self.routes.of.range(peers).filter(|(peer, _)| Some(**peer) != but);
        for id in routes.flat_map(|(_, ids)| ids) {
            let link = self.links.get_mut(id).expect("a route names a link");
            let session = link.session.as_mut().expect("a routed link has said hello");
            if session.dialect < message.dialect {
                continue;
            }
            if message.is_confidential && !session.may_read(&self.credentials) {
                continue;
            }
            if message.is_request {
                link.budget.note_request();
                self.due.read.extend(link.can_read().then_some(*id));
            }
            if message.goes_with_votes && matches!(link.pairing, Pairing::Moved(_)) {
                continue;
            }
            if is_vote || !link.channel.can_write() {
                turns.push(*id);
            }
            if message.precedence == Precedence::Transfers {
                self.with_transfers.insert(*id);
            }
            let is_taken = link.channel.outbox.push(message, link.budget.allowance.queue_bytes);
            *if is_taken { &mut sent } else { &mut dropped } += 1;
        }
        // In one order, all validators' votes would meet on one peer's link at a time.
        turns.shuffle(&mut rand::rng());
        if is_vote {
            // Only peers with no vote connection get votes here. Their turns come first.
            self.due.write.retain(|id| !turns.contains(id));
            turns.into_iter().for_each(|id| self.due.write.push_front(id));
        } else {
            self.due.write.extend(turns);
        }
        self.counters.sent_messages.fetch_add(sent, Relaxed);
        self.counters.dropped_messages.fetch_add(dropped, Relaxed);
    }

    /// The peers for which transfers still wait, each with the bytes that do.
    pub fn unsent(&mut self) -> Vec<(Peer, usize)> {
        let mut unsent = Vec::new();
        self.with_transfers.retain(|id| {
            let link = self.links.get(id).filter(|link| link.is_routed);
            let waiting = link.and_then(|it| Some((it.peer()?, it.channel.outbox.bytes_in_turn())));
            waiting.filter(|(_, bytes)| *bytes > 0).map(|it| unsent.push(it)).is_some()
        });
        unsent
    }

    /// Gives each link with something to send one turn at its socket, while the uplink has room.
    pub fn flush(&mut self) {
        let mut total = 0;
        for _ in 0..self.due.write.len() {
            let Some(room) = self.room() else { break };
            let Some(id) = self.due.write.pop_front() else { break };
            total += self.take_turn(id, room);
            self.due.write.extend(self.has_more(id).then_some(id));
        }
        self.counters.sent_bytes.fetch_add(total as u64, Relaxed);
    }

    fn room(&self) -> Option<usize> {
        Some(self.uplink.room(Instant::now())).filter(|room| *room > 0)
    }

    fn has_more(&self, id: LinkId) -> bool {
        self.links.get(&id).is_some_and(|link| link.channel.can_write())
    }

    /// Returns the number of bytes written.
    fn take_turn(&mut self, id: LinkId, room: usize) -> usize {
        let Some(link) = self.links.get_mut(&id) else { return 0 };
        let now = Instant::now();
        match link.channel.write(room) {
            Ok(0) => 0,
            Ok(bytes) => {
                self.uplink.spend(bytes, now);
                link.first_write.get_or_insert(now);
                bytes
            }
            Err(error) => {
                self.close(id, error.into());
                0
            }
        }
    }
}
