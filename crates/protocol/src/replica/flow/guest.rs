//! Holds a node with no lane to the rate at which its peers read a guest. What it sent beyond that would lie
//! in a peer's kernel, before the requests with which it follows the chain.

use std::collections::BTreeMap;
use std::time::Duration;

use keyturn_chain::ValidatorId;
use keyturn_mempool::MESSAGE_COST_BYTES;

use crate::replica::Context;
use crate::replica::tuning::{FOLLOWER_BURST, FOLLOWER_BYTES_A_SECOND};

/// When each peer will have read what it was passed.
#[derive(Debug, Default)]
pub struct GuestPace(BTreeMap<ValidatorId, Duration>);

impl GuestPace {
    pub fn is_open(&self, peer: ValidatorId, cx: &Context) -> bool {
        let is_unread = self.0.get(&peer).is_some_and(|time| *time > cx.fx.now + FOLLOWER_BURST);
        !is_unread && cx.queues.bytes(peer) == 0
    }

    pub fn note_pass(&mut self, peer: ValidatorId, bytes: usize, now: Duration) {
        self.0.retain(|_, time| *time > now);
        let cost = (bytes + MESSAGE_COST_BYTES) as f64 / FOLLOWER_BYTES_A_SECOND as f64;
        *self.0.entry(peer).or_insert(now) += Duration::from_secs_f64(cost);
    }
}
