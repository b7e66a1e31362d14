//! The figures of the mesh, for metrics.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use keyturn_protocol::{Consensus, Item, Message};

#[derive(Debug, Default)]
pub struct Counters {
    /// Bytes written to and read from peers' sockets, TLS included.
    pub sent_bytes: AtomicU64,
    pub received_bytes: AtomicU64,
    pub sent_messages: AtomicU64,
    pub received_messages: AtomicU64,
    /// The bytes of all batches that have come, each copy counted, and of passed transfers.
    pub received_batch_bytes: AtomicU64,
    pub received_pass_bytes: AtomicU64,
    /// Messages left out because a queue was full.
    pub dropped_messages: AtomicU64,
    /// Links refused or closed for a broken rule or a limit.
    pub refused_links: AtomicU64,
    /// Gauges: the validators and the guests that are linked now.
    pub linked_validators: AtomicU64,
    pub linked_guests: AtomicU64,
    pub vote_connections: AtomicU64,
}

impl Counters {
    pub(super) fn note_read(&self, bytes: usize) {
        self.received_bytes.fetch_add(bytes as u64, Relaxed);
    }

    pub(super) fn note_received(&self, message: &Message, bytes: usize) {
        self.received_messages.fetch_add(1, Relaxed);
        let counter = match message {
            Message::Consensus(Consensus::Forward(_)) => &self.received_pass_bytes,
            Message::Consensus(Consensus::Batch(_)) => &self.received_batch_bytes,
            Message::Consensus(Consensus::Relayed(items))
                if matches!(items.first(), Some(Item::Batch(_))) =>
            {
                &self.received_batch_bytes
            }
            _ => return,
        };
        counter.fetch_add(bytes as u64, Relaxed);
    }
}
