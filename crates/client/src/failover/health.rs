//! One node's health. The one measure is its strikes: recent times that it let a transfer down, by
//! being late, silent or unable. They decide how long it gets no transfers, and how long it is then
//! tried with one at a time (journal/failover.md).

use std::time::Duration;

use keyturn_chain::Height;

/// The patience with a node that has never answered, which covers opening a connection.
const FIRST_PATIENCE: Duration = Duration::from_secs(1);
/// Added to a node's usual delay before its silence or lateness means anything.
pub(super) const SLACK: Duration = Duration::from_millis(80);
/// The rest after one strike. Each further strike makes it four times as long.
const FIRST_REST: Duration = Duration::from_secs(1);
const MAX_STRIKES: u32 = 4;
/// A strike is forgotten once the node has been on time in this many blocks.
const BLOCKS_TO_FORGET: u32 = 32;
/// A node that sent a receipt of one of the last this many blocks may be slow, but works.
const WORKING_BLOCKS: u64 = 2;

/// What the node's last answer, or the lack of one, said.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Reach {
    Up,
    /// It cannot get transfers into blocks, which is true of every node during a halt.
    Stalled,
    /// It is unreachable, catching up, or lying.
    Down,
}

/// The smoothed time to an answer's first byte, and its deviation, as TCP keeps them.
#[derive(Debug, Clone, Copy, Default)]
pub struct Delay(Option<(Duration, Duration)>);

impl Delay {
    pub(crate) fn note(&mut self, sample: Duration) {
        self.0 = Some(self.0.map_or((sample, sample / 4), |(usual, deviation)| {
            ((7 * usual + sample) / 8, (3 * deviation + usual.abs_diff(sample)) / 4)
        }));
    }

    pub fn is_measured(self) -> bool {
        self.0.is_some()
    }

    /// How near the node is.
    pub fn usual(self) -> Duration {
        self.0.map_or(FIRST_PATIENCE, |(usual, _)| usual)
    }

    /// How long an answer may take before the node counts as silent.
    pub fn patience(self) -> Duration {
        self.0.map_or(FIRST_PATIENCE, |(usual, deviation)| usual + 4 * deviation + SLACK)
    }
}

/// What the client has seen of one node.
#[derive(Debug, Clone)]
pub struct Health {
    pub reach: Reach,
    pub delay: Delay,
    /// When it last sent anything.
    pub(super) heard: Duration,
    /// The height of the newest receipt that it sent.
    pub(super) delivered: Height,
    pub(super) struck: Option<Duration>,
    strikes: u32,
    /// Blocks in which it was on time since it was last given or forgiven a strike.
    timely_blocks: u32,
    /// When its rest ends. It is on trial from then until this is `None`.
    shunned: Option<Duration>,
}

impl Health {
    pub(crate) fn new() -> Self {
        Self {
            reach: Reach::Up,
            delay: Delay::default(),
            heard: Duration::ZERO,
            delivered: Height::GENESIS,
            struck: None,
            strikes: 0,
            timely_blocks: 0,
            shunned: None,
        }
    }

    /// Whether it is up, and neither rests nor is on trial.
    pub fn is_trusted(&self) -> bool {
        self.reach == Reach::Up && self.shunned.is_none()
    }

    pub(super) fn is_on_trial(&self, now: Duration) -> bool {
        self.reach == Reach::Up && self.shunned.is_some_and(|rest_ends| rest_ends <= now)
    }

    /// Whether it has sent receipts lately, if the chain is at `tip`.
    pub(super) fn works(&self, tip: Height) -> bool {
        tip < self.delivered + WORKING_BLOCKS
    }

    pub(super) fn is_proven(&self, tip: Height) -> bool {
        self.is_trusted() && self.works(tip)
    }

    /// Whether it has let too much time pass since it was `asked`. An answer to something else shows
    /// only that it was alive for what had left one round trip before.
    pub(super) fn is_silent(&self, asked: Duration, now: Duration) -> bool {
        asked.max(self.heard.saturating_sub(self.delay.usual())) + self.delay.patience() < now
    }

    /// Whether something that was sent at `sent` is covered by its last strike. One fault lets
    /// down many requests, and counts once.
    pub(super) fn was_struck_since(&self, sent: Duration) -> bool {
        self.struck.is_some_and(|struck| sent <= struck)
    }

    /// Strikes add up only while the network `is_calm`, so an overload leaves none behind.
    pub(super) fn strike(&mut self, now: Duration, is_calm: bool) {
        self.strikes = (self.strikes + u32::from(is_calm)).clamp(1, MAX_STRIKES);
        self.shunned = Some(now + FIRST_REST * 4_u32.pow(self.strikes - 1));
        (self.struck, self.timely_blocks) = (Some(now), 0);
    }

    /// Notes receipts of the block at `height`, for a request that left at `sent`.
    pub(super) fn note_receipts(&mut self, now: Duration, sent: Duration, height: Height) {
        self.heard = now;
        if height > self.delivered && !self.was_struck_since(sent) {
            self.note_timely();
            if self.timely_blocks >= BLOCKS_TO_FORGET {
                (self.strikes, self.timely_blocks) = (self.strikes.saturating_sub(1), 0);
            }
        }
        self.delivered = self.delivered.max(height);
    }

    /// Counts toward the end of its trial. So does a probe after some seconds in which it was given nothing,
    /// or a node that is seldom chosen would stay on trial for good (journal/first-seconds.md).
    pub(super) fn note_timely(&mut self) {
        self.timely_blocks += 1;
        self.shunned.take_if(|_| self.timely_blocks >= 1 << self.strikes);
    }

    /// Ends its rest and its trial.
    pub(super) fn recall(&mut self) {
        self.shunned = None;
    }

    /// To that of a first strike.
    pub(super) fn shorten_rest(&mut self) {
        self.shunned = self.shunned.min(self.struck.map(|struck| struck + FIRST_REST));
    }

    /// Forgets its strikes too.
    pub(super) fn pardon(&mut self) {
        (self.shunned, self.strikes) = (None, 0);
    }
}
