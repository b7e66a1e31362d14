//! When to ping a link, what its round trip is, and when it is dead.

use std::time::{Duration, Instant};

use super::fault::Fault;
use super::limits::{DEAD_TICKS, MAX_PING_GAP_TICKS, PING_GAP_FACTOR, PONG_PATIENCE, QUIET_TICKS};

pub struct Pulse {
    /// The newest samples. Queues and busy processors only ever add to one, so the least counts.
    samples: [Duration; 4],
    pinged_at: Option<Instant>,
    quiet_ticks: u32,
    ping_gap_ticks: u32,
    ticks_to_ping: u32,
}

impl Pulse {
    pub fn new(first_sample: Duration) -> Self {
        // The handshake of a node that has just started is slow, so a better sample follows at once.
        let ping_gap_ticks = PING_GAP_FACTOR;
        let samples = [first_sample; 4];
        Self { samples, pinged_at: None, quiet_ticks: 0, ping_gap_ticks, ticks_to_ping: 1 }
    }

    pub fn round_trip(&self) -> Duration {
        self.samples.into_iter().fold(Duration::MAX, Duration::min)
    }

    pub fn quiet_ticks(&self) -> u32 {
        self.quiet_ticks
    }

    pub fn heard(&mut self) {
        self.quiet_ticks = 0;
    }

    /// Takes a pong, and says whether the round trip changed.
    pub fn ponged(&mut self) -> bool {
        let Some(pinged_at) = self.pinged_at.take() else { return false };
        let before = self.round_trip();
        self.samples.rotate_left(1);
        self.samples[0] = pinged_at.elapsed();
        self.round_trip() != before
    }

    /// Says whether to send a ping now. Unless it `measures`, it only looks for a sign of life.
    pub fn tick(&mut self, measures: bool) -> Result<bool, Fault> {
        self.quiet_ticks += 1;
        self.ticks_to_ping = self.ticks_to_ping.saturating_sub(1);
        let is_deaf = self.pinged_at.is_some_and(|at| at.elapsed() > PONG_PATIENCE);
        if self.quiet_ticks > DEAD_TICKS || is_deaf {
            return Err(Fault::Silent);
        }
        let is_due = (measures && self.ticks_to_ping == 0) || self.quiet_ticks >= QUIET_TICKS;
        if !is_due || self.pinged_at.is_some() {
            return Ok(false);
        }
        self.pinged_at = Some(Instant::now());
        if measures {
            self.ping_gap_ticks = (PING_GAP_FACTOR * self.ping_gap_ticks).min(MAX_PING_GAP_TICKS);
            // The spread keeps links that began together from pinging together.
            self.ticks_to_ping = rand::random_range(self.ping_gap_ticks / 2..=self.ping_gap_ticks);
        }
        Ok(true)
    }
}
