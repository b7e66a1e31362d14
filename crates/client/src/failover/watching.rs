//! Noticing nodes that are late or silent, and probing those that are down.

use std::time::Duration;

use keyturn_api::limits::COMMIT_TIMEOUT;

use super::frontier::USUAL_BLOCKS;
use super::health::SLACK;
use super::ticket::Setback;
use super::{Entry, Failover, Failure, Health, Output, Reach, Request};

/// How often deadlines are checked while a request is open, and otherwise.
pub(super) const CHECK_PERIOD: Duration = Duration::from_millis(10);
const IDLE_CHECK_PERIOD: Duration = Duration::from_millis(100);
/// No request counts as lost, and none is closed, before it is this old.
const LEAST_LIFE: Duration = Duration::from_secs(3);
/// A request is lost once this many blocks have committed without it, or its node should have given
/// up. Each earlier try doubles that, up to three times.
const MAX_BLOCKS: u64 = 8;
/// The waits of nodes that have sent receipts within so many blocks show what is usual.
const LATELY_BLOCKS: u64 = 4;
/// With no more than this many open, a client copies them even if no other node is known to do better.
const FEW_TRANSFERS: usize = 256;
const PROBE_PAUSE: Duration = Duration::from_millis(250);
/// While most nodes are up, that pause is longer by as much again for every so many that are not. Each
/// of their probes opens a connection, and a wave's would cost a gateway half as much as its payments.
const ABSENT_PER_PAUSE: usize = 4;
const PROBE_PATIENCE: Duration = Duration::from_secs(2);
/// Keeps an idle connection open, well inside the node's idle timeout.
const KEEP_WARM: Duration = Duration::from_secs(5);

impl<T: Clone> Failover<T> {
    /// The answer to an [`Output::Probe`].
    pub fn probed(&mut self, now: Duration, node: usize, result: Result<(), Failure>) {
        let entry = &mut self.nodes[node];
        let sent = entry.probe.sent.take().expect("a probe is answered once");
        entry.probe.due = now + PROBE_PAUSE;
        match result {
            Ok(()) => {
                // The first probe opens the connection, so only the second measures the distance.
                entry.probe.passed += 1;
                if entry.probe.passed == 1 {
                    (entry.probe.due, self.next_check) = (now, now);
                } else {
                    entry.health.delay.note(now - sent);
                    entry.probe.due = now + KEEP_WARM;
                }
                let is_unused = entry.owning.is_empty() && entry.health.heard + KEEP_WARM <= now;
                if is_unused && entry.health.is_on_trial(now) {
                    entry.health.note_timely();
                }
                (entry.health.heard, entry.health.reach) = (now, Reach::Up);
                self.keep_half_in_use();
            }
            // It is slow, but answers other requests.
            Err(Failure::Silent) if entry.health.heard > sent => {}
            Err(failure) => {
                if !matches!(failure, Failure::Code(_)) {
                    entry.probe.passed = 0;
                }
                self.outputs
                    .extend((failure == Failure::Silent).then_some(Output::Reconnect(node)));
                self.mark_down(now, node, failure);
                self.nodes[node].probe.due = now + PROBE_PAUSE;
            }
        }
    }

    pub(super) fn check_nodes(&mut self, now: Duration) {
        let is_idle = self.requests.is_empty() && self.backlog.is_empty();
        self.next_check = now + if is_idle { IDLE_CHECK_PERIOD } else { CHECK_PERIOD };
        if self.is_halted(now) {
            self.backlog.note_outage();
        }
        self.measure_nearness();
        if self.backlog.is_empty() {
            self.nodes.iter_mut().for_each(|entry| entry.room.forget_old(now));
        }
        self.measure_shared_delay(now);
        let rest_of_absent = self.rest_of_absent();
        for node in 0..self.nodes.len() {
            self.check_requests(now, node);
            self.abandon_spare(now, node);
            let (health, probe) = (&self.nodes[node].health, &self.nodes[node].probe);
            let is_known_to_answer =
                health.is_trusted() && health.delay.is_measured() && now < health.heard + KEEP_WARM;
            let rest = if health.reach == Reach::Up { Duration::ZERO } else { rest_of_absent };
            if probe.sent.is_none() && probe.due + rest <= now && !is_known_to_answer {
                let patience = PROBE_PATIENCE.max(health.delay.patience());
                self.nodes[node].probe.sent = Some(now);
                self.outputs.push(Output::Probe { node, patience });
            }
        }
    }

    /// Takes the median of the nodes that have lately sent receipts, so that no single one decides.
    fn measure_shared_delay(&mut self, now: Duration) {
        let wait = |entry: &Entry| {
            let (height, last) = entry.last_wait?;
            let oldest = entry.owning.first().map(|id| now - self.requests[id].sent);
            (self.frontier.height() < height + LATELY_BLOCKS)
                .then(|| last.max(oldest.unwrap_or(last)))
        };
        let mut waits = Vec::from_iter(self.nodes.iter().filter_map(wait));
        let usual = match waits.len() {
            count if count < self.nodes.len().min(2) => Duration::ZERO,
            count => *waits.select_nth_unstable((count - 1) / 2).1,
        };
        self.shared_delay = usual.saturating_sub(self.block_time * USUAL_BLOCKS as u32);
    }

    /// How long the probe of a node that is not up is put off.
    fn rest_of_absent(&self) -> Duration {
        let absent = self.health().filter(|it| it.reach != Reach::Up).count();
        let pauses = if 2 * absent < self.nodes.len() { absent / ABSENT_PER_PAUSE } else { 0 };
        (PROBE_PAUSE * pauses as u32).min(KEEP_WARM)
    }

    pub(super) fn strike(&mut self, now: Duration, node: usize) {
        let is_calm = self.shared_delay.is_zero() && self.backlog.is_empty();
        self.nodes[node].health.strike(now, is_calm);
        self.nodes[node].probe.due = now;
        self.keep_half_in_use();
    }

    /// When more than half of the nodes are late, the cause is not theirs. Those whose receipts are
    /// newest are used again.
    pub(super) fn keep_half_in_use(&mut self) {
        let all = self.nodes.iter_mut().map(|entry| &mut entry.health);
        let up: Vec<_> = all.filter(|health| health.reach == Reach::Up).collect();
        let most = up.len() / 2;
        let mut shunned: Vec<_> = up.into_iter().filter(|health| !health.is_trusted()).collect();
        shunned.sort_by_key(|health| (health.delivered, std::cmp::Reverse(health.struck)));
        shunned.into_iter().skip(most).for_each(|health| health.recall());
    }

    /// A slow node is better than none, and the others' windows do not grow to make up for it. One that
    /// has rested cannot have sent receipts, so it is tried soon.
    pub(super) fn recall_working(&mut self) {
        let (all, tip) = (self.nodes.iter_mut().map(|it| &mut it.health), self.frontier.height());
        for health in all.filter(|health| health.reach == Reach::Up) {
            if health.works(tip) { health.recall() } else { health.shorten_rest() }
        }
    }

    fn check_requests(&mut self, now: Duration, node: usize) {
        let health = &self.nodes[node].health;
        let mut requests = self.nodes[node].owning.iter().map(|id| &self.requests[id]);
        let untaken = requests.clone().rev().take_while(|request| !request.is_taken).last();
        let silent = untaken.filter(|request| {
            health.is_silent(request.sent, now.saturating_sub(self.shared_delay / 2))
        });
        let margin = health.delay.usual() + SLACK + self.shared_delay;
        let late = requests.next().filter(|request| {
            self.frontier.has_passed(request.sent, margin, now) || self.is_lost(now, request)
        });
        let is_silent = silent.is_some();
        if silent.or(late).is_some_and(|request| !health.was_struck_since(request.sent)) {
            self.strike(now, node);
        }
        while let Some(&id) = self.nodes[node].owning.first() {
            if !self.needs_copy(now, &self.requests[&id], is_silent) {
                return;
            }
            let before = self.copied;
            for ticket in self.requests[&id].tickets.clone() {
                self.hand_on(now, id, ticket, Setback::Silence, Duration::ZERO);
            }
            self.recent_copies += (self.copied - before) as f64;
        }
    }

    /// Whether the request's transfers now go elsewhere too. A late node that still brings receipts
    /// keeps them: a copy would be no sooner, and would feed an overload. Under load, many nodes miss a
    /// block or two, so copies on that suspicion have a budget. Silence, as of a wave, may overdraw it.
    fn needs_copy(&self, now: Duration, request: &Request, is_silent: bool) -> bool {
        let (health, tip) = (&self.nodes[request.node].health, self.frontier.height());
        let is_better = |(node, other): (_, &Health)| {
            let is_promising = other.works(tip) || self.tickets.len() <= FEW_TRANSFERS;
            node != request.node && other.is_trusted() && is_promising
        };
        let is_affordable = |rounds: f64| {
            let open = FEW_TRANSFERS.max(self.nodes.iter().map(|entry| entry.owned).sum());
            self.recent_copies < rounds * open as f64
        };
        let has_failed = || {
            let is_suspect =
                (is_silent && is_affordable(2.0)) || (!health.works(tip) && is_affordable(1.0));
            is_suspect && self.health().enumerate().any(is_better)
        };
        health.reach == Reach::Down
            || (health.was_struck_since(request.sent)
                && (self.is_lost(now, request) || has_failed()))
    }

    fn is_lost(&self, now: Duration, request: &Request) -> bool {
        let (factor, age) = (1 << request.tries.min(3), now - request.sent);
        let blocks = self.frontier.height().since(request.height);
        (blocks >= MAX_BLOCKS * u64::from(factor) && age > LEAST_LIFE + 2 * self.shared_delay)
            || age > COMMIT_TIMEOUT * factor
    }

    /// A request whose transfers went elsewhere stays open while one has no answer: its node may
    /// only be slow, and its receipts are as good as any.
    fn abandon_spare(&mut self, now: Duration, node: usize) {
        for id in std::mem::take(&mut self.nodes[node].spare) {
            let Some(request) = self.requests.get(&id) else { continue };
            // One that was answered in full ends by itself in a moment.
            let is_recent = now < request.sent + LEAST_LIFE;
            if is_recent || request.tickets.iter().any(|id| self.tickets.contains_key(id)) {
                self.nodes[node].spare.push(id);
            } else {
                self.forget(id);
                self.outputs.push(Output::Abandon(id));
            }
        }
    }
}
