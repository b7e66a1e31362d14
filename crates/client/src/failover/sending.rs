//! Choosing a node for each transfer, and cutting each node's queue into requests.

use std::time::Duration;

use itertools::Itertools;
use keyturn_api::limits::MAX_TRANSFERS;
use keyturn_chain::Height;
use rand::RngExt;

use super::ticket::Setback;
use super::watching::CHECK_PERIOD;
use super::{Entry, Failover, Output, Reach, Request, RequestId, TicketId};

/// How many usable nodes are drawn for one choice. More would crowd the nearest ones.
const CANDIDATES: usize = 3;
/// A node is near if it is at most this much slower than the few nearest are.
const NEAR_MARGIN: Duration = Duration::from_millis(15);
/// The most that a node's silence counts against it, since an idle node is silent too.
const MAX_SILENCE_COST: Duration = Duration::from_millis(300);
/// With fewer open transfers, only the passing of blocks shows that a node has dropped one.
const FEW_TO_COMPARE: usize = 8;
/// A node takes 4 MiB, but nginx by default only 1 MiB.
const MAX_REQUEST_BYTES: usize = 1 << 20;
/// The pause after a request to a node, for each request that it has open. A lone transfer leaves
/// at once, and a steady flow settles at about one request every 10 ms.
const PAUSE_PER_OPEN_REQUEST: Duration = Duration::from_micros(200);
/// The least pause, for each payment that the client has open anywhere, and its limit. A request
/// costs both ends as much as fifty payments, and a busy client of 150 nodes would otherwise make
/// 13,000 a second. At 3,000 payments a second this is under 3 ms (journal/entry-node.md).
const PAUSE_PER_OPEN_PAYMENT: Duration = Duration::from_nanos(1500);
const MAX_LOAD_PAUSE: Duration = Duration::from_millis(40);

impl Entry {
    /// Whether it may have another transfer now. On trial it holds one at a time.
    pub(super) fn takes_more(&self, now: Duration) -> bool {
        let is_idle = self.queue.is_empty() && self.owning.is_empty();
        (self.health.is_trusted() || (is_idle && self.health.is_on_trial(now)))
            && !self.is_full(now)
    }

    fn is_full(&self, now: Duration) -> bool {
        self.room.is_full(now, self.held, self.coming())
    }

    fn coming(&self) -> usize {
        self.queued + self.owned - self.held
    }

    /// Nodes fail in waves, so one that has just been heard from is a better guess than one that
    /// is merely not known to be down.
    fn cost(&self, now: Duration) -> Duration {
        self.health.delay.usual() + now.saturating_sub(self.health.heard).min(MAX_SILENCE_COST)
    }
}

impl<T: Clone> Failover<T> {
    pub(super) fn enqueue(&mut self, id: TicketId, node: usize) {
        self.next_send = self.next_send.min(self.nodes[node].next_send);
        self.nodes[node].queue.push(id);
        self.nodes[node].queued += self.tickets[&id].size.payments;
    }

    /// Queues the transfer for a node, or has it wait.
    pub(super) fn route(&mut self, now: Duration, id: TicketId, avoid: Option<usize>) {
        if !self.tickets.contains_key(&id) {
            return;
        }
        // With little traffic, most nodes have not shown that they work, and a resend could meet the
        // same fault again.
        let proven = avoid.and_then(|_| self.choose(now, avoid, self.frontier.newest_receipt()));
        if avoid.is_some() && proven.is_none() && self.has_proven(avoid) {
            return self.park(now, id);
        }
        let any = || self.choose(now, avoid, Height::GENESIS);
        match proven.or_else(any).or(avoid.filter(|&node| self.nodes[node].takes_more(now))) {
            Some(node) => self.enqueue(id, node),
            None => self.park(now, id),
        }
    }

    /// Whether a node other than `avoid` is in use and brings receipts, though it may be full.
    fn has_proven(&self, avoid: Option<usize>) -> bool {
        let newest = self.frontier.newest_receipt();
        let mut others = self.health().enumerate().filter(|&(node, _)| Some(node) != avoid);
        others.any(|(_, health)| health.is_proven(newest))
    }

    pub(super) fn park(&mut self, now: Duration, id: TicketId) {
        let Some(ticket) = self.tickets.get_mut(&id) else { return };
        let mut up = self.nodes.iter().filter(|it| it.health.reach == Reach::Up).peekable();
        if up.peek().is_none() {
            self.backlog.note_outage();
        }
        ticket.heard_busy |= up.any(|entry| entry.is_full(now));
        self.backlog.park(id);
        self.next_check = self.next_check.min(now + CHECK_PERIOD);
    }

    /// Routes the transfer again after a setback, and at least `least_pause`.
    pub(super) fn retry(
        &mut self,
        now: Duration,
        id: TicketId,
        avoid: Option<usize>,
        setback: Setback,
        least_pause: Duration,
    ) {
        let Some(ticket) = self.tickets.get_mut(&id) else { return };
        let pause = ticket.note_setback(setback).mul_f64(self.random.random_range(0.5..1.0));
        match pause.max(least_pause) {
            Duration::ZERO if setback == Setback::Busy => self.park(now, id),
            Duration::ZERO => self.route(now, id, avoid),
            pause => {
                self.pausing.insert((now + pause, id), avoid);
                self.next_send = self.next_send.min(now + pause);
            }
        }
    }

    pub(super) fn route_waiting(&mut self, now: Duration) {
        while let Some(first) = self.pausing.first_entry().filter(|first| first.key().0 <= now) {
            let ((_, id), avoid) = first.remove_entry();
            if self.backlog.is_empty() { self.route(now, id, avoid) } else { self.park(now, id) }
        }
        while let Some(id) = self.backlog.next() {
            // A node that drops transfers is the one that always has room, and must not get one twice.
            let newest = self.frontier.newest_receipt();
            let needs_proven = self.tickets[&id].tries > 0 && self.has_proven(None);
            let will_do = |it: &Entry| {
                it.room.takes_backlog(it.held, it.coming())
                    && (!needs_proven || it.health.is_proven(newest))
            };
            let Some(node) = self.choose_among(now, None, will_do) else {
                return self.recall_working();
            };
            self.backlog.release(id);
            self.enqueue(id, node);
        }
    }

    pub(super) fn measure_nearness(&mut self) {
        let usable = self.health().filter(|it| it.is_trusted()).map(|it| it.delay.usual());
        self.near = usable.k_smallest(CANDIDATES).last().unwrap_or_default() + NEAR_MARGIN;
    }

    pub(super) fn choose_near(&mut self, now: Duration) -> Option<usize> {
        let near = self.near;
        self.choose_among(now, None, |it| it.health.delay.usual() <= near)
    }

    /// The cheapest of a few random nodes that brought receipts around `height`, other than `avoid`.
    fn choose(&mut self, now: Duration, avoid: Option<usize>, height: Height) -> Option<usize> {
        self.choose_among(now, avoid, |it| it.health.works(height))
    }

    fn choose_among(
        &mut self,
        now: Duration,
        avoid: Option<usize>,
        will_do: impl Fn(&Entry) -> bool,
    ) -> Option<usize> {
        let (nodes, random, count) = (&self.nodes, &mut self.random, self.nodes.len());
        let start = random.random_range(0..count);
        let draws = std::iter::repeat_with(|| random.random_range(0..count)).take(3 * CANDIDATES);
        let others = draws.chain((start..count).chain(0..start)).filter(|&i| Some(i) != avoid);
        let is_usable = |&i: &usize| nodes[i].takes_more(now) && will_do(&nodes[i]);
        others.filter(is_usable).take(CANDIDATES).min_by_key(|&i| nodes[i].cost(now))
    }

    pub(super) fn send_queues(&mut self, now: Duration) {
        let open: usize = self.nodes.iter().map(|entry| entry.owned).sum();
        let least_pause = PAUSE_PER_OPEN_PAYMENT.mul_f64(open as f64).min(MAX_LOAD_PAUSE);
        (0..self.nodes.len()).for_each(|node| self.send_queue(now, node, least_pause));
    }

    fn send_queue(&mut self, now: Duration, node: usize, least_pause: Duration) {
        let entry = &mut self.nodes[node];
        let is_usable = entry.health.is_trusted() || entry.health.is_on_trial(now);
        let is_usable = is_usable && !entry.room.pauses(now);
        if entry.queue.is_empty() || (is_usable && now < entry.next_send) {
            return;
        }
        let mut queue = std::mem::take(&mut entry.queue);
        entry.queued = 0;
        if !is_usable {
            return queue.into_iter().for_each(|id| self.route(now, id, Some(node)));
        }
        queue.retain(|id| self.tickets.contains_key(id));
        let mut rest = queue.as_slice();
        while !rest.is_empty() {
            let tickets = rest.split_off(..self.request_len(rest)).expect("it is no longer");
            self.send(now, node, tickets);
        }
        let entry = &mut self.nodes[node];
        entry.next_send = now + least_pause.max(PAUSE_PER_OPEN_REQUEST * entry.owning.len() as u32);
    }

    /// How many of `tickets` fit in one request. An oversized one goes alone, for the node to refuse.
    fn request_len(&self, tickets: &[TicketId]) -> usize {
        let (mut bytes, mut payments) = (size_of::<u32>(), 0);
        let fits = |id: &&TicketId| {
            let size = self.tickets[id].size;
            (bytes, payments) = (bytes + size.bytes, payments + size.payments);
            bytes <= MAX_REQUEST_BYTES && payments <= MAX_TRANSFERS
        };
        tickets.iter().take_while(fits).count().max(1)
    }

    fn send(&mut self, now: Duration, node: usize, ids: &[TicketId]) {
        let (id, height) = (RequestId(self.fresh_id()), self.frontier.height());
        let (mut payments, mut tries) = (0, 0);
        let own = |&ticket_id: &TicketId| {
            let ticket = self.tickets.get_mut(&ticket_id).expect("closed ones were left out");
            ticket.owner = Some(id);
            ticket.carriers.push(id);
            (payments, tries) = (payments + ticket.size.payments, tries.max(ticket.tries));
            (ticket_id, ticket.cargo.clone())
        };
        self.outputs.push(Output::Send {
            request: id,
            node,
            tickets: ids.iter().map(own).collect(),
        });
        let (tickets, owned) = (ids.to_vec(), payments);
        self.requests.insert(
            id,
            Request { node, sent: now, height, tickets, is_taken: false, owned, tries },
        );
        let entry = &mut self.nodes[node];
        entry.owning.insert(id);
        entry.owned += payments;
        self.next_check = self.next_check.min(now + CHECK_PERIOD);
        let is_doubted = entry.health.delivered == Height::GENESIS
            || (!entry.health.is_trusted() && self.tickets.len() < FEW_TO_COMPARE);
        if self.insures && is_doubted {
            ids.iter().for_each(|&ticket| self.insure(now, ticket, node));
        }
    }

    /// Has another node than `doubted` see to a new transfer. That is no sign of a slow link, so it is
    /// not counted as [`Self::copied`].
    fn insure(&mut self, now: Duration, id: TicketId, doubted: usize) {
        let proven = self.choose(now, Some(doubted), self.frontier.newest_receipt());
        let Some(other) = proven.or_else(|| self.choose(now, Some(doubted), Height::GENESIS))
        else {
            return;
        };
        let ticket = self.tickets.get_mut(&id).expect("it was just sent");
        if ticket.tries == 0 && !std::mem::replace(&mut ticket.is_insured, true) {
            self.disown(id);
            self.enqueue(id, other);
        }
    }
}
