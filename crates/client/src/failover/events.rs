//! What the driver reports.

use std::time::Duration;

use keyturn_api::ErrorCode;
use keyturn_chain::Height;

use super::backlog::Pace;
use super::ticket::Setback;
use super::{Entry, Failover, Failure, Output, Reach, RequestId, TicketId};

/// A node may lie or lag, so its word that a transfer is invalid is not enough alone.
const REFUSALS: u32 = 3;
/// The most nodes that are asked then. A backlog that has expired must not go to all of 150.
const MAX_ASKED: usize = 16;
/// A gap between commits of this many block times, and this long, is a halt.
const HALT_BLOCKS: u32 = 4;
const HALT: Duration = Duration::from_secs(2);
/// The share of its payments that a client copies on suspicion, in the long run.
const COPIED_SHARE: f64 = 0.02;
/// A gap of at most this many block times is timely, and one beyond the second is late.
const TIMELY_BLOCKS: f64 = 1.25;
const LATE_BLOCKS: f64 = 2.0;

impl<T: Clone> Failover<T> {
    /// The node has taken the request: its answer has begun.
    pub fn admitted(&mut self, now: Duration, id: RequestId) {
        let Some(request) = self.requests.get_mut(&id) else { return };
        let Entry { health, held, room, .. } = &mut self.nodes[request.node];
        *held += if std::mem::replace(&mut request.is_taken, true) { 0 } else { request.owned };
        room.note_held(*held);
        health.delay.note(now - request.sent);
        health.heard = now;
    }

    /// The request brought verified receipts of the block at `height`, which finish `answered`.
    pub fn receipts(
        &mut self,
        now: Duration,
        id: RequestId,
        height: Height,
        answered: &[TicketId],
    ) {
        self.committed(now, height);
        let open = answered.iter().filter_map(|ticket| self.tickets.get(ticket));
        for size in open.map(|ticket| ticket.size) {
            self.backlog.note_answer(size);
            self.recent_copies =
                (self.recent_copies - COPIED_SHARE * size.payments as f64).max(0.0);
        }
        answered.iter().for_each(|&ticket| self.close(ticket));
        let Some(request) = self.requests.get(&id) else { return };
        let entry = &mut self.nodes[request.node];
        entry.health.note_receipts(now, request.sent, height);
        // A transfer that was committed already is answered at once, which says nothing of blocks.
        if request.tries == 0 && height > request.height {
            entry.last_wait = entry.last_wait.max(Some((height, now - request.sent)));
            self.frontier.note_receipts(now, request.sent, height);
        }
    }

    /// The node had taken the request, and answered `tickets` with an error.
    pub fn returned(
        &mut self,
        now: Duration,
        id: RequestId,
        tickets: &[TicketId],
        code: ErrorCode,
    ) {
        self.fail(now, id, tickets, Failure::Code(code));
    }

    /// The request is over. Any of its transfers that still has no answer goes elsewhere.
    pub fn ended(&mut self, now: Duration, id: RequestId, failure: Option<Failure>) {
        let Some(request) = self.requests.get_mut(&id) else { return };
        let (tickets, has_unanswered) = (std::mem::take(&mut request.tickets), request.owned > 0);
        if let Some(failure) = failure.or(has_unanswered.then_some(Failure::Broken)) {
            self.fail(now, id, &tickets, failure);
        }
        self.forget(id);
    }

    /// A block at `height` is verified. After a halt, every node that waited it out is used at once.
    pub fn committed(&mut self, now: Duration, height: Height) {
        if height <= self.frontier.height() {
            return;
        }
        let next = TicketId(self.fresh_id());
        let pace = match self.frontier.since_commit(now).div_duration_f64(self.block_time) {
            ..=TIMELY_BLOCKS if self.shared_delay.is_zero() => Pace::Timely,
            ..=TIMELY_BLOCKS => Pace::Crowded,
            ..=LATE_BLOCKS => Pace::Middling,
            _ => Pace::Late,
        };
        self.backlog.note_commit(pace, next);
        if self.is_halted(now) {
            self.next_check = now;
            for health in self.nodes.iter_mut().map(|entry| &mut entry.health) {
                health.pardon();
                if health.reach == Reach::Stalled {
                    health.reach = Reach::Up;
                }
            }
        }
        self.frontier.note_commit(now, height);
    }

    pub(super) fn is_halted(&self, now: Duration) -> bool {
        self.frontier.since_commit(now) > HALT.max(HALT_BLOCKS * self.block_time)
    }

    /// The node's stream of commits broke, or failed verification.
    pub fn stream_broke(&mut self, now: Duration, node: usize) {
        self.mark_down(now, node, Failure::Broken);
    }

    /// The committee has changed the time between blocks.
    pub fn set_block_time(&mut self, block_time: Duration) {
        self.block_time = block_time;
    }

    fn fail(&mut self, now: Duration, id: RequestId, tickets: &[TicketId], failure: Failure) {
        let Some(request) = self.requests.get(&id) else { return };
        let (node, sent) = (request.node, request.sent);
        let setback = match failure {
            Failure::Code(ErrorCode::Busy) => {
                for ticket in tickets {
                    if let Some(ticket) = self.tickets.get_mut(ticket) {
                        ticket.carriers.retain(|&carrier| carrier != id);
                    }
                }
                Setback::Busy
            }
            Failure::Code(ErrorCode::Undecided) => {
                if !self.nodes[node].health.was_struck_since(sent) {
                    self.strike(now, node);
                }
                Setback::Failure
            }
            Failure::Code(code) if is_about_the_transfer(code) => {
                return tickets.iter().for_each(|&ticket| self.refused(now, id, ticket));
            }
            Failure::Code(_) => {
                self.mark_down(now, node, failure);
                Setback::Failure
            }
            Failure::Broken | Failure::Silent => {
                self.mark_down(now, node, failure);
                Setback::Silence
            }
        };
        tickets.iter().for_each(|&ticket| self.hand_on(now, id, ticket, setback, Duration::ZERO));
        if setback == Setback::Busy && !tickets.is_empty() {
            let entry = &mut self.nodes[node];
            entry.room.note_busy(now, self.block_time, entry.held);
        }
    }

    /// Asks elsewhere, and then again after a block, in which a lagging node catches up. One node's
    /// word ends the transfer only if no other node is up, and that of several only once the others
    /// have been asked.
    fn refused(&mut self, now: Duration, request: RequestId, id: TicketId) {
        let ticket = self.tickets.get_mut(&id).filter(|ticket| ticket.owner == Some(request));
        let Some(ticket) = ticket else { return };
        let node = self.requests[&request].node;
        let is_alone = ticket.refusals == 0 || ticket.lone_refuser == Some(node);
        ticket.lone_refuser = is_alone.then_some(node);
        ticket.refusals = ticket.refusals.saturating_add(1);
        if !ticket.asked.contains(&node) {
            ticket.asked.push(node);
        }
        let mut others = self.nodes.iter().enumerate().filter(|&(other, _)| other != node);
        let awaits_other = is_alone && others.any(|(_, it)| it.health.reach == Reach::Up);
        if ticket.refusals < REFUSALS || awaits_other {
            let pause = self.block_time * (ticket.refusals.min(REFUSALS) - 1);
            return self.hand_on(now, request, id, Setback::Failure, pause);
        }
        let is_left = |it: &usize| !ticket.asked.contains(it) && self.nodes[*it].takes_more(now);
        if ticket.asked.len() < MAX_ASKED
            && let Some(next) = (0..self.nodes.len()).find(is_left)
        {
            ticket.asked.push(next);
            self.disown(id);
            return self.enqueue(id, next);
        }
        self.outputs.push(Output::Refused(ticket.cargo.clone()));
        self.close(id);
    }

    /// Sends a transfer elsewhere, if `request` still sees to it.
    pub(super) fn hand_on(
        &mut self,
        now: Duration,
        request: RequestId,
        id: TicketId,
        setback: Setback,
        least_pause: Duration,
    ) {
        let Some(ticket) = self.tickets.get(&id).filter(|it| it.owner == Some(request)) else {
            return;
        };
        self.resent += ticket.size.payments as u64;
        self.copied += if setback == Setback::Busy { 0 } else { ticket.size.payments as u64 };
        self.disown(id);
        self.retry(now, id, Some(self.requests[&request].node), setback, least_pause);
    }

    pub(super) fn mark_down(&mut self, now: Duration, node: usize, failure: Failure) {
        let is_stalled = failure == Failure::Code(ErrorCode::Stalled);
        let reach = if is_stalled { Reach::Stalled } else { Reach::Down };
        if std::mem::replace(&mut self.nodes[node].health.reach, reach) == Reach::Up {
            self.strike(now, node);
        }
    }

    pub(super) fn forget(&mut self, id: RequestId) {
        let request = self.requests.remove(&id).expect("a request is forgotten once");
        assert_eq!(request.owned, 0, "a request's transfers are handed on before it ends");
    }
}

/// Whether the node would answer the same transfer so again, which says nothing against that node.
fn is_about_the_transfer(code: ErrorCode) -> bool {
    code == ErrorCode::Pruned || !(code.is_transient() || code == ErrorCode::NotFound)
}
