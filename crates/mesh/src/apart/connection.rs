//! One established vote connection.

use std::{fmt, mem};

use keyturn_chain::ValidatorId;
use keyturn_protocol::Peer;

use crate::budget::Budget;
use crate::channel::Channel;
use crate::fault::Fault;
use crate::frame::{Encoded, Incoming, Signal};
use crate::link::{Link, LinkId};
use crate::pulse::Pulse;
use crate::{Counters, HeightNews, News};

pub struct VoteConnection {
    pub link: LinkId,
    pub channel: Channel,
    pub budget: Budget,
    pub pulse: Pulse,
    /// What came with the peer's tag.
    held: Vec<Incoming>,
    /// Until the peer has said so on the link, what it sent there may still be on its way.
    pub has_peer_moved: bool,
}

impl VoteConnection {
    pub fn new(id: LinkId, link: &Link, mut channel: Channel, held: Vec<Incoming>) -> Self {
        channel.deframer.refuse_data();
        let round_trip = link.session.as_ref().map(|session| session.pulse.round_trip());
        Self {
            link: id,
            channel,
            budget: Budget::new(link.budget.allowance),
            pulse: Pulse::new(round_trip.unwrap_or_default()),
            held,
            has_peer_moved: link.has_peer_moved,
        }
    }

    pub fn can_read(&self) -> bool {
        self.has_peer_moved
            && (!self.held.is_empty() || (self.channel.readable && self.budget.has_room()))
    }

    pub fn signal(&mut self, signal: &Signal) {
        self.channel.outbox.push(&Encoded::signal(signal), 2 * self.budget.allowance.queue_bytes);
    }

    /// Reads the socket once. What came before a fault still counts: a goodbye is followed by the end
    /// of the stream.
    pub fn receive(
        &mut self,
        from: ValidatorId,
        (scratch, counters): (&mut [u8], &Counters),
        news: &mut Vec<News>,
    ) -> Result<(), Fault> {
        let mut incoming = mem::take(&mut self.held);
        let read = self.channel.read(scratch, &mut incoming);
        let bytes = *read.as_ref().unwrap_or(&0);
        self.budget.spend(bytes, incoming.len());
        counters.note_read(bytes);
        if bytes > 0 {
            self.pulse.heard();
        }
        let peer = Peer::Validator(from);
        for item in incoming {
            match item {
                Incoming::Message(message, cargo, bytes) if message.goes_with_votes() => {
                    self.budget.allowance.check(cargo, bytes)?;
                    counters.note_received(&message, bytes);
                    news.push(News::Message(peer, message, bytes));
                }
                Incoming::Signal(Signal::Ping) => self.signal(&Signal::Pong),
                Incoming::Signal(Signal::Pong) => _ = self.pulse.ponged(),
                Incoming::Signal(Signal::AskHeight(question)) => {
                    news.push(News::Height(HeightNews::Asked(peer, question)));
                }
                Incoming::Signal(Signal::Height { nonce, height }) => {
                    news.push(News::Height(HeightNews::Answered(from, nonce, height)));
                }
                _ => return Err(Fault::NotForVotes),
            }
        }
        read?;
        self.channel.deframer.check(&self.budget.allowance)
    }

    pub fn tick(&mut self, ration: Option<usize>) -> Result<(), Fault> {
        let (is_unread, traffic) = (self.budget.tick(ration), self.channel.take_traffic());
        // While the peer's word is on its way, the link's own pulse watches over it.
        if self.has_peer_moved && self.pulse.watch(&self.channel, traffic, is_unread, true)? {
            self.signal(&Signal::Ping);
        }
        Ok(())
    }
}

impl fmt::Debug for VoteConnection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the vote connection of link {}", self.link)
    }
}
