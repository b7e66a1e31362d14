//! Which node gets each transfer, and when it also goes to another. The same signed bytes never pay
//! twice, so a wrong choice costs only time.
//!
//! This is a state machine with no I/O or clock: [`Client`](crate::Client) drives it with sockets,
//! and a simulator can drive it with its own. Tell it what happened, then call [`Failover::poll`]
//! and carry out the [`Output`]s, and call that again by [`Failover::next_wake`]. Times count from
//! any fixed moment.

mod backlog;
mod events;
mod frontier;
mod health;
mod room;
mod sending;
#[cfg(test)]
mod tests;
mod ticket;
mod watching;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use keyturn_api::ErrorCode;
use keyturn_chain::Height;
use rand::SeedableRng;
use rand::rngs::StdRng;

use self::backlog::Backlog;
use self::frontier::Frontier;
pub use self::health::{Delay, Health, Reach};
use self::room::Room;
use self::ticket::Ticket;

/// Names a submitted transfer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TicketId(u64);

/// Names one request to one node. Later requests have higher ids.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(u64);

/// What a signed transfer takes up in a request.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Size {
    pub bytes: usize,
    /// More than one in a bulk.
    pub payments: usize,
}

/// How a request or a probe went wrong.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Failure {
    /// The node answered with this error.
    Code(ErrorCode),
    /// The connection failed, or the node's answer failed verification.
    Broken,
    /// A probe's time ran out.
    Silent,
}

/// What the driver must do. A node is its place in the list of nodes.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Output<T> {
    /// Submit these transfers in one request. Report [`Failover::admitted`], any
    /// [`Failover::receipts`] and [`Failover::returned`], and at last [`Failover::ended`].
    Send { request: RequestId, node: usize, tickets: Vec<(TicketId, T)> },
    /// Close the request. Its transfers no longer wait for it.
    Abandon(RequestId),
    /// Ask whether the node is ready, and report [`Failover::probed`] within `patience`.
    Probe { node: usize, patience: Duration },
    /// Open a new connection. A machine that lost power never closes its old ones.
    Reconnect(usize),
    /// Nodes keep saying that the ledger drops this transfer, so it is no longer sent.
    Refused(T),
}

/// The failover of one client. `T` is whatever the driver needs to send a transfer.
#[derive(Debug)]
pub struct Failover<T> {
    block_time: Duration,
    random: StdRng,
    nodes: Vec<Entry>,
    /// Never iterated, so that a seed fixes a run.
    tickets: HashMap<TicketId, Ticket<T>>,
    requests: BTreeMap<RequestId, Request>,
    /// Transfers that pause after a setback, by the pause's end, with the node to avoid.
    pausing: BTreeMap<(Duration, TicketId), Option<usize>>,
    backlog: Backlog,
    frontier: Frontier,
    next_id: u64,
    next_check: Duration,
    /// When a queue is next sent, or a pause ends.
    next_send: Duration,
    /// No near node takes longer to answer.
    near: Duration,
    /// By how much the usual node's wait now exceeds an ordinary one. No node is to blame for that.
    shared_delay: Duration,
    /// The payments that went to a second node on suspicion, less a share of each later receipt.
    recent_copies: f64,
    insures: bool,
    resent: u64,
    copied: u64,
    outputs: Vec<Output<T>>,
}

/// An entry node.
#[derive(Debug)]
struct Entry {
    health: Health,
    /// Transfers for its next request.
    queue: Vec<TicketId>,
    next_send: Duration,
    /// The payments in that queue, and those that its requests see to.
    queued: usize,
    owned: usize,
    /// Those of `owned` whose requests it has taken.
    held: usize,
    room: Room,
    /// The newest block with receipts of first tries from it, and the longest wait of those.
    last_wait: Option<(Height, Duration)>,
    /// Its requests that see to some transfer.
    owning: BTreeSet<RequestId>,
    /// Its requests whose transfers have all been handed on or answered.
    spare: Vec<RequestId>,
    probe: Probe,
}

#[derive(Debug, Default)]
struct Probe {
    /// When the one that is under way left.
    sent: Option<Duration>,
    due: Duration,
    passed: u32,
}

#[derive(Debug)]
struct Request {
    node: usize,
    sent: Duration,
    /// The newest height that was known then.
    height: Height,
    tickets: Vec<TicketId>,
    /// Whether the node's answer has begun.
    is_taken: bool,
    /// How many payments it sees to.
    owned: usize,
    /// The most earlier tries of any of them, apart from those that were answered with "busy".
    tries: u32,
}

impl<T: Clone> Failover<T> {
    /// # Panics
    /// If there are no nodes.
    pub fn new(nodes: usize, block_time: Duration, seed: u64) -> Self {
        assert!(nodes > 0, "a client has a node");
        let entry = |_| Entry {
            health: Health::new(),
            queue: Vec::new(),
            next_send: Duration::ZERO,
            queued: 0,
            owned: 0,
            held: 0,
            room: Room::default(),
            last_wait: None,
            owning: BTreeSet::new(),
            spare: Vec::new(),
            probe: Probe::default(),
        };
        Self {
            block_time,
            random: StdRng::seed_from_u64(seed),
            nodes: (0..nodes).map(entry).collect(),
            tickets: HashMap::new(),
            requests: BTreeMap::new(),
            pausing: BTreeMap::new(),
            backlog: Backlog::default(),
            frontier: Frontier::default(),
            next_id: 0,
            next_check: Duration::ZERO,
            next_send: Duration::MAX,
            near: Duration::MAX,
            shared_delay: Duration::ZERO,
            recent_copies: 0.0,
            insures: false,
            resent: 0,
            copied: 0,
            outputs: Vec::new(),
        }
    }

    /// From now on, what it sends to a node that has yet to bring a receipt also goes to another at once.
    /// A node that drops it would otherwise cost several blocks, since there is nothing to compare that
    /// node with. While few transfers are open, the same holds for a node on trial.
    pub fn insure_transfers(&mut self) {
        self.insures = self.nodes.len() > 1;
    }

    /// How many transfers have no answer.
    pub fn open(&self) -> usize {
        self.tickets.len()
    }

    /// Takes a transfer, which it keeps sending until [`Self::close`]. It goes to the node `entry`
    /// first, if that is in good health. With no `entry`, it goes to a near node.
    pub fn submit(
        &mut self,
        now: Duration,
        cargo: T,
        size: Size,
        entry: Option<usize>,
    ) -> TicketId {
        let id = TicketId(self.fresh_id());
        self.tickets.insert(id, Ticket::new(cargo, size));
        self.backlog.open(id, size);
        let entry = entry.or_else(|| self.choose_near(now));
        match entry.filter(|&node| self.nodes.get(node).is_some_and(|it| it.takes_more(now))) {
            _ if self.backlog.holds_back(id) => self.park(now, id),
            Some(node) => self.enqueue(id, node),
            None => self.route(now, id, None),
        }
        id
    }

    /// Says that nodes may answer this transfer with "busy" though they have room, as they do an opening
    /// once those are used up. It then pauses between tries, so that it holds up no other.
    pub fn note_rationed(&mut self, ticket: TicketId) {
        self.tickets.entry(ticket).and_modify(|it| it.is_rationed = true);
    }

    /// Ends a transfer that has its answer, or that nobody waits for any more.
    pub fn close(&mut self, ticket: TicketId) {
        self.disown(ticket);
        if self.tickets.remove(&ticket).is_some() {
            self.backlog.close(ticket);
        }
    }

    /// All that is due by `now`.
    pub fn poll(&mut self, now: Duration) -> Vec<Output<T>> {
        if self.next_check <= now {
            self.check_nodes(now);
        }
        self.route_waiting(now);
        self.send_queues(now);
        let sends = self.nodes.iter().filter(|it| !it.queue.is_empty()).map(|it| it.next_send);
        let pauses = self.pausing.first_key_value().map(|(&(ends, _), _)| ends);
        self.next_send = sends.chain(pauses).min().unwrap_or(Duration::MAX);
        std::mem::take(&mut self.outputs)
    }

    /// When to call [`Self::poll`] again. Any other call may make this earlier.
    pub fn next_wake(&self) -> Duration {
        if self.outputs.is_empty() { self.next_check.min(self.next_send) } else { Duration::ZERO }
    }

    /// Each node's health, in order.
    pub fn health(&self) -> impl Iterator<Item = &Health> {
        self.nodes.iter().map(|entry| &entry.health)
    }

    /// Whether the transfer waits for a busy node, and every send of it was answered with "busy".
    pub fn only_busy(&self, ticket: TicketId) -> bool {
        self.tickets.get(&ticket).is_some_and(Ticket::only_busy)
    }

    /// Closes the transfer if it is [`Self::only_busy`], and says whether it did.
    pub fn withdraw_if_busy(&mut self, ticket: TicketId) -> bool {
        let is_busy = self.only_busy(ticket);
        if is_busy {
            self.close(ticket);
        }
        is_busy
    }

    /// Closes the transfer if no node can have it, as in a halt too, and says whether it did.
    pub fn withdraw_if_untaken(&mut self, ticket: TicketId) -> bool {
        let is_untaken = self.tickets.get(&ticket).is_some_and(|it| it.carriers.is_empty());
        if is_untaken {
            self.close(ticket);
        }
        is_untaken
    }

    /// Payments that were sent again, counted each time.
    pub fn resent(&self) -> u64 {
        self.resent
    }

    /// Those of [`Self::resent`] that followed anything but "busy", so that the network may carry both.
    pub fn copied(&self) -> u64 {
        self.copied
    }

    fn fresh_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id
    }

    /// Frees the transfer from the request that sees to it.
    fn disown(&mut self, ticket: TicketId) {
        let Some(ticket) = self.tickets.get_mut(&ticket) else { return };
        let Some(id) = ticket.owner.take() else { return };
        let request = self.requests.get_mut(&id).expect("a request ends after it is disowned");
        request.owned -= ticket.size.payments;
        let entry = &mut self.nodes[request.node];
        entry.owned -= ticket.size.payments;
        entry.held -= if request.is_taken { ticket.size.payments } else { 0 };
        if request.owned == 0 {
            entry.owning.remove(&id);
            entry.spare.push(id);
        }
    }
}
