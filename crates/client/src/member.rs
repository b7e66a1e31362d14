//! What the client has seen of one node's health.

use std::time::Duration;

use keyturn_chain::Height;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::{Error, Node};

/// The patience with a node that has never answered, which covers opening a connection.
const FIRST_PATIENCE: Duration = Duration::from_secs(1);
/// Added to a node's usual delay before its silence means anything.
const SLACK: Duration = Duration::from_millis(120);
/// How long a node that said "busy" gets nothing new.
const BUSY_PAUSE: Duration = Duration::from_millis(200);
/// The most that a node's silence counts against it, since an idle node is silent too.
const MAX_SILENCE_COST: Duration = Duration::from_millis(300);
const PROBE_PAUSE: Duration = Duration::from_millis(250);
/// A node that has just returned is ready before its links and its lane are, so it must pass this
/// many probes in a row.
const PROBATION_PROBES: u32 = 16;
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// Keeps an idle connection open, well inside the node's idle timeout.
const KEEP_WARM: Duration = Duration::from_secs(5);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum State {
    Up,
    /// It missed a deadline, which may be the fault of this client or of the whole network.
    Suspected,
    /// It refused, failed or lied.
    Down,
}

#[derive(Debug)]
pub(crate) struct Member {
    node: Mutex<Node>,
    health: Mutex<Health>,
    /// Changes each time that the node stops being up.
    falls: watch::Sender<()>,
}

#[derive(Debug)]
struct Health {
    state: State,
    /// The smoothed time to an answer's first byte, and its deviation, as TCP keeps them.
    delay: Option<(Duration, Duration)>,
    heard: Instant,
    busy_until: Instant,
    /// The height of the newest receipt that it sent.
    delivered: Height,
    /// Falls since then. A node that looks ready but delivers nothing is left out ever longer.
    strikes: u32,
    last_error: Option<Error>,
}

impl Member {
    pub fn new(node: Node) -> Self {
        let now = Instant::now();
        let health = Health {
            state: State::Up,
            delay: None,
            heard: now,
            busy_until: now,
            delivered: Height::GENESIS,
            strikes: 0,
            last_error: None,
        };
        Self { node: Mutex::new(node), health: Mutex::new(health), falls: watch::Sender::new(()) }
    }

    pub fn node(&self) -> Node {
        self.node.lock().clone()
    }

    pub fn state(&self) -> State {
        self.health.lock().state
    }

    /// Why it last went down.
    pub fn last_error(&self) -> Option<Error> {
        self.health.lock().last_error.clone()
    }

    /// Its usual delay: how near it is.
    pub fn delay(&self) -> Duration {
        self.health.lock().delay.map_or(FIRST_PATIENCE, |(usual, _)| usual)
    }

    /// How long an answer may take before the node counts as silent.
    pub fn patience(&self) -> Duration {
        let delay = self.health.lock().delay;
        delay.map_or(FIRST_PATIENCE, |(usual, deviation)| usual + 4 * deviation + SLACK)
    }

    /// The cost of sending it a transfer, or `None` if it takes none now. Nodes fail in waves, so
    /// one that has just been heard from is a better guess than one that is merely not known to
    /// be down.
    pub fn cost(&self, now: Instant) -> Option<Duration> {
        let health = self.health.lock();
        let silence = now.duration_since(health.heard).min(MAX_SILENCE_COST);
        let delay = health.delay.map_or(FIRST_PATIENCE, |(usual, _)| usual);
        (health.state == State::Up && health.busy_until <= now).then_some(delay + silence)
    }

    pub fn heard_within(&self, time: Duration) -> bool {
        self.health.lock().heard.elapsed() < time
    }

    pub fn delivered(&self) -> Height {
        self.health.lock().delivered
    }

    /// Notes the first byte of the answer to a request that left at `sent`.
    pub fn note_answer(&self, sent: Instant) {
        let mut health = self.health.lock();
        health.heard = Instant::now();
        let sample = health.heard - sent;
        health.delay = Some(health.delay.map_or((sample, sample / 4), |(usual, deviation)| {
            ((7 * usual + sample) / 8, (3 * deviation + usual.abs_diff(sample)) / 4)
        }));
    }

    /// Notes a finished read. It is slower than a probe, so it counts only until there is one.
    pub fn note_read(&self, sent: Instant) {
        if self.health.lock().delay.is_none() {
            self.note_answer(sent);
        }
    }

    pub fn note_receipts(&self, height: Height) {
        let mut health = self.health.lock();
        health.heard = Instant::now();
        health.delivered = health.delivered.max(height);
    }

    pub fn note_verified(&self) {
        self.health.lock().strikes = 0;
    }

    pub fn note_busy(&self) {
        self.health.lock().busy_until = Instant::now() + BUSY_PAUSE;
    }

    pub fn mark_down(&self, error: Error) {
        self.health.lock().last_error = Some(error);
        self.fall(State::Down);
    }

    /// Takes the node out of use, for pending transfers too.
    pub fn fall(&self, state: State) {
        let mut health = self.health.lock();
        let was_up = std::mem::replace(&mut health.state, state) == State::Up;
        if was_up {
            health.strikes += 1;
            drop(health);
            self.falls.send_replace(());
        }
    }

    /// Returns once the node is not up, even if it is up again by then.
    pub async fn fallen(&self) {
        let mut falls = self.falls.subscribe();
        if self.state() == State::Up {
            falls.changed().await.expect("the member owns the sender");
        }
    }

    /// Keeps the connection warm while the node is up, and probes it while it is not. `is_needed`
    /// says whether too few others are up to wait for a probation.
    pub async fn monitor(&self, is_needed: impl Fn() -> bool) {
        // The first probe opens the connection, so only the second measures the distance.
        if self.probe().await {
            self.health.lock().delay = None;
            self.probe().await;
        }
        loop {
            while timeout(KEEP_WARM, self.fallen()).await.is_err() {
                if !self.heard_within(KEEP_WARM) {
                    self.probe().await;
                }
            }
            let strikes = self.health.lock().strikes;
            sleep(PROBE_PAUSE * ((1 << strikes.saturating_sub(1).min(6)) - 1)).await;
            let mut passed = 0;
            loop {
                passed = if self.probe().await { passed + 1 } else { 0 };
                let was_only_late = self.state() == State::Suspected;
                if passed >= PROBATION_PROBES || (passed > 0 && (was_only_late || is_needed())) {
                    break;
                }
                sleep(PROBE_PAUSE).await;
            }
            self.health.lock().state = State::Up;
        }
    }

    /// Whether the node is ready. If it says no, or nothing at all, it is marked down.
    async fn probe(&self) -> bool {
        let (node, sent) = (self.node(), Instant::now());
        let patience = PROBE_TIMEOUT.max(self.patience());
        let answer = timeout(patience, node.ready()).await;
        if answer.is_err() && self.heard_within(patience) && self.health.lock().delay.is_some() {
            // It is slow, but answers other requests.
            return false;
        }
        let answer = answer.unwrap_or_else(|_| {
            // A machine that lost power never closes its connections, so start a new one.
            if let Ok(fresh) = Node::new(node.url()) {
                *self.node.lock() = fresh;
            }
            Err(node.unreachable("it does not answer"))
        });
        answer.map(|()| self.note_answer(sent)).map_err(|error| self.mark_down(error)).is_ok()
    }
}
