//! When to ping a link, what its round trip is, and when it is dead.

use std::time::{Duration, Instant};

use keyturn_chain::ValidatorId;
use keyturn_protocol::Peer;

use super::Mesh;
use super::channel::{Channel, Traffic};
use super::fault::Fault;
use super::limits::{DEAD_TICKS, MAX_PING_GAP_TICKS, PING_GAP_FACTOR, PONG_PATIENCE, QUIET_TICKS};

pub struct Pulse {
    /// The newest samples. Queues and busy processors only ever add to one, so the least counts.
    samples: [Duration; 4],
    pinged_at: Option<Instant>,
    excused_at: Instant,
    quiet_ticks: u32,
    ping_gap_ticks: u32,
    ticks_to_ping: u32,
}

impl Pulse {
    pub fn new(first_sample: Duration) -> Self {
        // The handshake of a node that has just started is slow, so a better sample follows at once.
        let ping_gap_ticks = PING_GAP_FACTOR;
        let samples = [first_sample; 4];
        Self {
            samples,
            pinged_at: None,
            excused_at: Instant::now(),
            quiet_ticks: 0,
            ping_gap_ticks,
            ticks_to_ping: 1,
        }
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

    /// The peer has given a sign of life by another way. That spares a ping, but answers none.
    pub fn heard_of(&mut self) {
        if self.pinged_at.is_none() {
            self.heard();
        }
    }

    /// Long messages are moving, behind which a ping or its pong may wait. To close a link that is only
    /// slow would lose them, and they would be sent again.
    fn excuse(&mut self) {
        self.excused_at = Instant::now();
        self.heard();
    }

    /// Takes a pong, and says whether the round trip changed.
    pub fn ponged(&mut self) -> bool {
        let Some(pinged_at) = self.pinged_at.take() else { return false };
        let before = self.round_trip();
        self.samples.rotate_left(1);
        self.samples[0] = pinged_at.elapsed();
        self.round_trip() != before
    }

    /// As [`Self::tick`], after the `traffic` of the last one. A peer that `is_unread` is not silent.
    pub fn watch(
        &mut self,
        channel: &Channel,
        traffic: Traffic,
        is_unread: bool,
        measures: bool,
    ) -> Result<bool, Fault> {
        if is_unread {
            self.heard();
        }
        let is_moving = match channel.is_flushed() {
            true => traffic.has_read && channel.deframer.unfinished_bytes() > 0,
            false => traffic.has_written,
        };
        if is_moving {
            self.excuse();
        }
        self.tick(measures)
    }

    /// Says whether to send a ping now. Unless it `measures`, it only looks for a sign of life.
    fn tick(&mut self, measures: bool) -> Result<bool, Fault> {
        self.quiet_ticks += 1;
        self.ticks_to_ping = self.ticks_to_ping.saturating_sub(1);
        let is_deaf =
            self.pinged_at.is_some_and(|at| at.max(self.excused_at).elapsed() > PONG_PATIENCE);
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

impl Mesh {
    /// A relay has brought a vote of `signer`. Most links are then silent, and pinging them all would
    /// take half as many messages as the votes do. A link that has died is still found by the pings
    /// that measure it.
    pub fn hear_of(&mut self, signer: ValidatorId) {
        for id in self.routes.of.get(&Peer::Validator(signer)).into_iter().flatten() {
            if let Some(session) = self.links.get_mut(id).and_then(|link| link.session.as_mut()) {
                session.pulse.heard_of();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_that_is_heard_of_is_only_measured_and_its_link_still_dies_if_that_goes_unanswered() {
        let mut pulse = Pulse::new(Duration::ZERO);
        for _ in 0..2 * DEAD_TICKS {
            pulse.heard_of();
            assert!(!pulse.tick(false).unwrap());
        }
        assert!(pulse.tick(true).unwrap());
        let mut fails = || {
            pulse.heard_of();
            pulse.tick(true).is_err()
        };
        assert!((0..DEAD_TICKS).any(|_| fails()));
    }
}
