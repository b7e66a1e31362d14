//! Holds a link's history to the rate that its way has to spare (journal/serving-history.md).
//!
//! TCP fills the queue of the thinnest line on its way. Votes and batches of other links wait in that
//! queue too, and no order of sending helps them. So a link that carries history pings at each tick,
//! and sends less while the pongs are late, as LEDBAT (RFC 6817) does.

use std::mem;
use std::time::Duration;

use super::limits::{PIECE_BYTES, TICKS_A_SECOND};

/// What history may add to a round trip.
const TARGET: Duration = Duration::from_millis(25);
/// With the least, 1.3 Mbit/s, a peer still catches up behind a queue that others keep full.
const LEAST_BYTES: usize = PIECE_BYTES / 2;
const FIRST_BYTES: usize = 2 * PIECE_BYTES;
/// After so long with no history, its rate says nothing of the way any more.
const IDLE_TICKS: u32 = 10 * TICKS_A_SECOND;

#[derive(Debug)]
pub struct Yielding {
    bytes_a_tick: usize,
    credit: isize,
    /// Until the first sign of a queue, the rate doubles.
    is_starting: bool,
    /// Whether the credit has run out since the last pong.
    was_held: bool,
    last_delay: Duration,
    idle_ticks: u32,
}

impl Default for Yielding {
    fn default() -> Self {
        Self {
            bytes_a_tick: FIRST_BYTES,
            credit: FIRST_BYTES as isize,
            is_starting: true,
            was_held: false,
            last_delay: Duration::ZERO,
            idle_ticks: 0,
        }
    }
}

impl Yielding {
    pub fn has_room(&self) -> bool {
        self.credit > 0
    }

    pub fn spend(&mut self, bytes: usize) {
        self.credit -= bytes as isize;
        self.was_held |= !self.has_room();
        self.idle_ticks = 0;
    }

    /// Says whether the link should be pinged, if history `waits` on it.
    pub fn tick(&mut self, waits: bool) -> bool {
        self.idle_ticks += 1;
        if self.idle_ticks > IDLE_TICKS && !waits {
            *self = Self::default();
        }
        self.credit = self.credit.min(0) + self.bytes_a_tick as isize;
        waits || self.was_held
    }

    /// Takes the time by which a pong was later than the link's quickest.
    pub fn note_delay(&mut self, delay: Duration) {
        // One late pong may come of a busy processor.
        let lasting = delay.min(mem::replace(&mut self.last_delay, delay));
        let was_held = mem::take(&mut self.was_held);
        if lasting > TARGET {
            let kept = TARGET.div_duration_f64(lasting).max(0.5);
            self.bytes_a_tick = LEAST_BYTES.max((self.bytes_a_tick as f64 * kept) as usize);
            self.is_starting = false;
        } else if delay <= TARGET && was_held {
            let growth = self.bytes_a_tick / if self.is_starting { 1 } else { 8 };
            self.bytes_a_tick += growth;
            self.credit += growth as isize;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Links with endless history share a line of `mbit_s`, of which other traffic takes `used`. A pong
    /// takes 80 ms and the line's queue. For the given seconds, it returns the mean milliseconds of that
    /// queue, and the share of the spare rate that history has taken.
    fn share(links: usize, mbit_s: f64, used: f64, seconds: std::ops::Range<usize>) -> (f64, f64) {
        let mut links = Vec::from_iter((0..links).map(|_| (Yielding::default(), None)));
        let (bytes_a_ms, mut queue, mut waited, mut sent) = (mbit_s * 125.0, 0.0, 0.0, 0.0);
        let (spare, counted) =
            (bytes_a_ms * (1.0 - used), 1000 * seconds.start..1000 * seconds.end);
        for now in 0..counted.end {
            for (index, (link, pong)) in links.iter_mut().enumerate() {
                if let Some((_, delay)) = pong.take_if(|(at, _)| *at <= now) {
                    link.note_delay(Duration::from_millis(delay as u64));
                }
                if (now + 37 * index) % 100 == 0 && link.tick(true) {
                    let delay = (queue / bytes_a_ms) as usize;
                    pong.get_or_insert((now + 80 + delay, delay));
                }
                // A link's own machine has 1 Gbit/s.
                for _ in 0..4 {
                    let bytes = if link.has_room() { PIECE_BYTES } else { continue };
                    link.spend(bytes);
                    queue += bytes as f64;
                    sent += f64::from(counted.contains(&now)) * bytes as f64;
                }
            }
            queue = (queue - spare).max(0.0);
            waited += f64::from(counted.contains(&now)) * queue / bytes_a_ms;
        }
        (waited / counted.len() as f64, sent / (spare * counted.len() as f64))
    }

    #[test]
    fn history_takes_most_of_what_a_line_has_to_spare_and_leaves_its_queue_short() {
        for (links, mbit_s, used) in
            [(1, 50.0, 0.6), (4, 100.0, 0.8), (30, 1000.0, 0.9), (8, 1000.0, 0.0)]
        {
            let (queue_ms, taken) = share(links, mbit_s, used, 5..30);
            assert!(queue_ms < 80.0 && taken > 0.6, "{links} on {mbit_s}: {queue_ms} ms, {taken}");
        }
    }

    #[test]
    fn on_a_free_way_history_is_at_speed_after_a_second() {
        assert!(share(4, 1000.0, 0.0, 1..2).1 > 0.6);
    }

    #[test]
    fn history_goes_on_behind_a_queue_that_never_drains_and_starts_afresh_after_a_pause() {
        let mut link = Yielding::default();
        (0..50).for_each(|_| link.note_delay(Duration::from_secs(1)));
        assert_eq!(link.bytes_a_tick, LEAST_BYTES);
        (0..=IDLE_TICKS).for_each(|_| assert!(!link.tick(false)));
        assert!(link.is_starting && link.bytes_a_tick == FIRST_BYTES);
    }
}
