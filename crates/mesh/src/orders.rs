//! What a node has its mesh do, from the mesh's own thread or from another.

use keyturn_chain::Committee;
use keyturn_protocol::wiring::LinkNotice;
use keyturn_protocol::{Consensus, Message, Outgoing, To};
use std::sync::Arc;

use super::pairing::Report;
use super::{Encoded, Mesh};

#[derive(Debug)]
pub enum Order {
    Send(Vec<Outgoing>),
    SendEncoded(To, Encoded),
    Notice(LinkNotice),
    /// For [`Mesh::extend_schedule`].
    Committees(Vec<Committee>),
    EndGrace,
    EndLoading,
    /// The bytes a second that each link is read for unasked, from the next tick on.
    Ration(Option<usize>),
    /// Only [`VoteLinks`](super::VoteLinks) gives these.
    Votes(Report),
}

impl Mesh {
    pub fn obey(&mut self, order: Order) {
        match order {
            Order::Send(outbox) => {
                for alike in outbox.chunk_by(is_same_cargo) {
                    let encoded = Encoded::new(&alike[0].message);
                    alike.iter().for_each(|outgoing| self.send(outgoing.to, &encoded));
                }
            }
            Order::SendEncoded(to, message) => self.send(to, &message),
            Order::Notice(LinkNotice::HeardOf(validator)) => self.hear_of(validator),
            Order::Notice(LinkNotice::Disconnect(peer, cause)) => self.disconnect(peer, cause),
            Order::Notice(LinkNotice::Throttle(validator)) => self.throttle(validator),
            Order::Notice(LinkNotice::Keys(keyring)) => self.set_keyring(keyring),
            Order::Committees(committees) => self.extend_schedule(committees),
            Order::EndGrace => self.end_grace(),
            Order::EndLoading => self.end_loading(),
            Order::Ration(bytes_a_second) => self.rations.unasked = bytes_a_second,
            Order::Votes(report) => self.take_report(report),
        }
    }
}

/// A lane sends one batch to each member of its column in turn, and a relay one bundle to each of its
/// subscribers. Those share one encoding.
pub fn is_same_cargo(a: &Outgoing, b: &Outgoing) -> bool {
    use Consensus::{Batch, Relayed};
    match (&a.message, &b.message) {
        (Message::Consensus(Batch(a)), Message::Consensus(Batch(b))) => Arc::ptr_eq(a, b),
        (Message::Consensus(Relayed(a)), Message::Consensus(Relayed(b))) => Arc::ptr_eq(a, b),
        _ => false,
    }
}
