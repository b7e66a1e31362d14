//! Holds all links together to the rate of this machine's uplink.
//!
//! TCP paces each connection alone, so a broadcast leaves as one burst. A thin uplink drops the end
//! of it, and a lost message that nothing follows waits for a retransmission timeout.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::limits::WRITE_BYTES;

/// The rest of the rate is for packet headers, acknowledgements and HTTP.
const PAYLOAD_SHARE: f64 = 0.85;
/// Writing stops once the uplink has this much to do, and goes on when half of it is left.
const BACKLOG: Duration = Duration::from_millis(4);
/// On a thin uplink a turn is one message. Otherwise a vote would go along with the proposal before
/// it, and hold that up for all the peers that follow.
const TURN: Duration = Duration::from_micros(100);

pub struct Uplink {
    bytes_a_second: f64,
    /// When it will have carried all that was written.
    free_at: Arc<Mutex<Instant>>,
    /// The same of the connections that give way to these.
    yielding: Option<Arc<Mutex<Instant>>>,
}

impl Uplink {
    /// With no rate, it never holds anything back.
    pub fn new(mbit_s: Option<NonZeroU32>, now: Instant) -> Self {
        let bytes = |mbit_s: NonZeroU32| f64::from(mbit_s.get()) * 125_000.0 * PAYLOAD_SHARE;
        Self {
            bytes_a_second: mbit_s.map_or(f64::INFINITY, bytes),
            free_at: Arc::new(now.into()),
            yielding: None,
        }
    }

    /// The same line, for connections that go first. They wait only for each other, and what they send
    /// is taken from this one's share.
    pub fn for_votes(&self) -> Self {
        let free_at = Arc::new(Mutex::new(*self.free_at.lock()));
        Self { free_at, yielding: Some(self.free_at.clone()), ..*self }
    }

    /// The bytes after which one link's turn should end `now`.
    pub fn room(&self, now: Instant) -> usize {
        let left = (now + BACKLOG).saturating_duration_since(*self.free_at.lock()).min(TURN);
        WRITE_BYTES.min((left.as_secs_f64() * self.bytes_a_second).ceil() as usize)
    }

    pub fn spend(&mut self, bytes: usize, now: Instant) {
        let time = Duration::from_secs_f64(bytes as f64 / self.bytes_a_second);
        for free_at in [&self.free_at].into_iter().chain(&self.yielding) {
            let mut free_at = free_at.lock();
            *free_at = now.max(*free_at) + time;
        }
    }

    /// How long until it is worth writing again.
    pub fn pause(&self, now: Instant) -> Duration {
        self.free_at.lock().saturating_duration_since(now + BACKLOG / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long it takes to write 149 hybrid votes.
    fn broadcast(mbit_s: u32) -> Duration {
        let start = Instant::now();
        let (mut uplink, mut now) = (Uplink::new(NonZeroU32::new(mbit_s), start), start);
        for _ in 0..149 {
            if uplink.room(now) == 0 {
                now += uplink.pause(now);
            }
            uplink.spend(3450, now);
        }
        now - start
    }

    #[test]
    fn a_broadcast_takes_as_long_as_the_uplink_needs() {
        assert!((43..49).contains(&broadcast(100).as_millis()), "{:?}", broadcast(100));
        assert_eq!((broadcast(10_000), broadcast(0)), (Duration::ZERO, Duration::ZERO));
    }

    #[test]
    fn votes_wait_for_no_data_and_data_waits_for_votes() {
        let now = Instant::now();
        let mut data = Uplink::new(NonZeroU32::new(8), now);
        let mut votes = data.for_votes();
        data.spend(85_000, now);
        assert!(data.room(now) == 0 && votes.room(now) > 0);
        votes.spend(85_000, now);
        assert_eq!([data, votes].map(|it| it.pause(now).as_millis()), [198, 98]);
    }
}
