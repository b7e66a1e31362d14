//! The figures of the mesh, for metrics.

use std::sync::atomic::AtomicU64;

#[derive(Debug, Default)]
pub struct Counters {
    /// Bytes written to and read from peers' sockets, TLS included.
    pub sent_bytes: AtomicU64,
    pub received_bytes: AtomicU64,
    pub sent_messages: AtomicU64,
    pub received_messages: AtomicU64,
    /// Messages left out because a queue was full.
    pub dropped_messages: AtomicU64,
    /// Links refused or closed for a broken rule or a limit.
    pub refused_links: AtomicU64,
    /// Gauges: the validators and the guests that are linked now.
    pub linked_validators: AtomicU64,
    pub linked_guests: AtomicU64,
}
