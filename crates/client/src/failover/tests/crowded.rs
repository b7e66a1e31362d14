//! A model network whose blocks have a limit, and whose nodes say "busy". Its payments are heavy, and
//! a node holds about what it has answered in three blocks, as those of release 0.4 do.

use std::collections::VecDeque;

use rand::RngExt;

use super::super::*;
use super::model::BLOCK_MS;

const ONE_WAY_MS: u64 = 40;
const COMMIT_MS: u64 = 200;
const STEP_MS: u64 = 5;
const SIZE: Size = Size { bytes: 3500, payments: 1 };
/// A wait that is under this is normal.
const NORMAL_MS: u64 = 1500;

#[derive(Clone, Copy)]
struct Setup {
    seed: u64,
    nodes: usize,
    /// The payments that a block takes, and the most of them that are one node's.
    block: usize,
    lane: usize,
    /// In so many blocks of a hundred, a node's payments are too late.
    missed_percent: u32,
    /// Each lasts for so many seconds, at so many payments a second.
    steps: &'static [(u64, u64)],
    /// For these seconds no block commits, and nodes say so.
    halt: (u64, u64),
    /// From this second on, the busiest node takes payments and drops them.
    dropping_from: u64,
    give_up_ms: u64,
}

const USUAL: Setup = Setup {
    seed: 0,
    nodes: 40,
    block: 1500,
    lane: 1500,
    missed_percent: 0,
    steps: &[],
    halt: (0, 0),
    dropping_from: u64::MAX,
    give_up_ms: u64::MAX,
};

enum Event {
    Arrives(RequestId, usize, Vec<TicketId>),
    Admitted(RequestId, Vec<TicketId>),
    Receipts(RequestId, Height, Vec<TicketId>),
    Ended(RequestId, Option<Failure>),
    Probed(usize, Result<(), Failure>),
}

#[derive(Default)]
struct Node {
    /// With the time at which each came, oldest first.
    held: VecDeque<(u64, RequestId, TicketId)>,
    answered: VecDeque<usize>,
    window: usize,
}

#[derive(Default)]
struct Run {
    /// The due time and the wait of each payment that got a receipt.
    waits: Vec<(u64, u64)>,
    offered: u64,
    sent: u64,
}

struct World {
    setup: Setup,
    random: StdRng,
    failover: Failover<()>,
    nodes: Vec<Node>,
    events: BTreeMap<u64, Vec<Event>>,
    /// The payments of each request that have no result.
    unanswered: HashMap<RequestId, usize>,
    open: BTreeMap<TicketId, u64>,
    height: Height,
    run: Run,
}

impl World {
    fn at(&mut self, ms: u64, event: Event) {
        self.events.entry(ms).or_default().push(event);
    }

    fn refusal(&self, ms: u64) -> Option<Failure> {
        let (from, until) = self.setup.halt;
        (from * 1000 + 2000..until * 1000)
            .contains(&ms)
            .then_some(Failure::Code(ErrorCode::Stalled))
    }

    fn is_dropping(&self, node: usize, ms: u64) -> bool {
        node == 0 && ms / 1000 >= self.setup.dropping_from
    }

    /// Takes the oldest of what had come 70 ms before the block was due.
    fn commit(&mut self, ms: u64) {
        let mut ready = Vec::new();
        for (index, node) in self.nodes.iter().enumerate() {
            let is_missed = self.random.random_range(0..100) < self.setup.missed_percent;
            let held = node.held.iter().take(if is_missed { 0 } else { self.setup.lane });
            ready.extend(held.filter(|it| it.0 + 70 + COMMIT_MS <= ms).map(|it| (it.0, index)));
        }
        ready.sort_unstable();
        let is_backlogged = ready.len() > self.setup.block;
        ready.truncate(self.setup.block);
        self.height = self.height.next();
        let mut receipts = BTreeMap::<_, Vec<_>>::new();
        let mut answered = vec![0; self.nodes.len()];
        for (_, node) in ready {
            let (_, request, ticket) = self.nodes[node].held.pop_front().expect("it was ready");
            receipts.entry(request).or_default().push(ticket);
            answered[node] += 1;
        }
        for (request, tickets) in receipts {
            let count = tickets.len();
            self.at(ms + ONE_WAY_MS, Event::Receipts(request, self.height, tickets));
            self.note_results(ms, request, count);
        }
        for (node, count) in self.nodes.iter_mut().zip(answered) {
            node.answered.push_front(count);
            node.answered.truncate(3);
        }
        let own = |node: &Node| node.answered.iter().sum::<usize>();
        let carried: usize = self.nodes.iter().map(own).sum();
        for node in &mut self.nodes {
            let earned = own(node).max(carried.max(self.setup.block) / self.setup.nodes);
            let is_late = node.held.front().is_some_and(|it| it.0 + 3 * BLOCK_MS < ms);
            let on_trust = (3 * self.setup.block).saturating_sub(carried);
            node.window = match is_backlogged || is_late {
                true => earned * 4 / 5,
                false => earned.max(carried / 6) + on_trust,
            };
        }
        self.failover.committed(Duration::from_millis(ms), self.height);
    }

    fn note_results(&mut self, ms: u64, request: RequestId, count: usize) {
        let left = self.unanswered.get_mut(&request).expect("it has arrived");
        *left -= count;
        if *left == 0 {
            self.at(ms + ONE_WAY_MS, Event::Ended(request, None));
        }
    }

    fn handle(&mut self, ms: u64, event: Event) {
        let now = Duration::from_millis(ms);
        match event {
            Event::Arrives(request, ..) if self.refusal(ms).is_some() => {
                self.at(ms + ONE_WAY_MS, Event::Ended(request, self.refusal(ms)));
            }
            Event::Arrives(request, node, _) if self.is_dropping(node, ms) => {
                self.at(ms + ONE_WAY_MS, Event::Admitted(request, Vec::new()));
            }
            Event::Arrives(request, node, mut tickets) => {
                self.unanswered.insert(request, tickets.len());
                let Node { held, window, .. } = &mut self.nodes[node];
                let refused =
                    tickets.split_off(window.saturating_sub(held.len()).min(tickets.len()));
                held.extend(tickets.into_iter().map(|ticket| (ms, request, ticket)));
                let count = refused.len();
                self.at(ms + ONE_WAY_MS, Event::Admitted(request, refused));
                self.note_results(ms, request, count);
            }
            Event::Admitted(request, refused) => {
                self.failover.admitted(now, request);
                if !refused.is_empty() {
                    self.failover.returned(now, request, &refused, ErrorCode::Busy);
                }
            }
            Event::Receipts(request, height, tickets) => {
                let dues = tickets.iter().filter_map(|ticket| self.open.remove(ticket));
                self.run.waits.extend(dues.map(|due| (due, ms - due)));
                self.failover.receipts(now, request, height, &tickets);
            }
            Event::Ended(request, failure) => self.failover.ended(now, request, failure),
            Event::Probed(node, result) => self.failover.probed(now, node, result),
        }
    }

    fn step(&mut self, ms: u64, rate: u64) {
        let (now, (from, until)) = (Duration::from_millis(ms), self.setup.halt);
        if ms % BLOCK_MS == COMMIT_MS && !(from..until).contains(&(ms / 1000)) {
            self.commit(ms);
        }
        for event in self.events.remove(&ms).into_iter().flatten() {
            self.handle(ms, event);
        }
        for _ in rate * ms / 1000..rate * (ms + STEP_MS) / 1000 {
            // The busiest of forty nodes gets a sixth.
            let entry = (self.random.random::<f64>().powi(2) * self.setup.nodes as f64) as usize;
            self.open.insert(self.failover.submit(now, (), SIZE, Some(entry)), ms);
            self.run.offered += 1;
        }
        if ms.is_multiple_of(100) {
            let is_old = |due: u64| ms - due >= self.setup.give_up_ms;
            self.open.retain(|&id, due| !(is_old(*due) && self.failover.withdraw_if_untaken(id)));
        }
        for output in self.failover.poll(now) {
            match output {
                Output::Probe { node, .. } => {
                    let result = self.refusal(ms).map_or(Ok(()), Err);
                    self.at(ms + 2 * ONE_WAY_MS, Event::Probed(node, result));
                }
                Output::Send { request, node, tickets } => {
                    self.run.sent += tickets.len() as u64;
                    let tickets = tickets.into_iter().map(|(id, ())| id).collect();
                    self.at(ms + ONE_WAY_MS, Event::Arrives(request, node, tickets));
                }
                Output::Abandon(_) | Output::Reconnect(_) => {}
                Output::Refused(()) => panic!("no node refuses a payment"),
            }
        }
    }
}

fn run(setup: Setup) -> Run {
    let node = |_| Node { window: 3 * setup.block, ..Node::default() };
    let mut world = World {
        setup,
        random: StdRng::seed_from_u64(setup.seed),
        failover: Failover::new(setup.nodes, Duration::from_millis(BLOCK_MS), setup.seed),
        nodes: (0..setup.nodes).map(node).collect(),
        events: BTreeMap::new(),
        unanswered: HashMap::new(),
        open: BTreeMap::new(),
        height: Height::GENESIS,
        run: Run::default(),
    };
    let each_step =
        |&(seconds, rate)| std::iter::repeat_n(rate, (seconds * 1000 / STEP_MS) as usize);
    let mut times = (0..).step_by(STEP_MS as usize);
    for (rate, ms) in setup.steps.iter().flat_map(each_step).zip(&mut times) {
        world.step(ms, rate);
    }
    for ms in times.take(20_000) {
        if world.open.is_empty() {
            return world.run;
        }
        world.step(ms, 0);
    }
    panic!("{} payments got no receipt", world.open.len());
}

impl Run {
    /// Of the payments that got a receipt and were due in these seconds.
    fn percentile(&self, percent: usize, seconds: std::ops::Range<u64>) -> u64 {
        let due = self.waits.iter().filter(|(due, _)| seconds.contains(&(due / 1000)));
        let mut waits = Vec::from_iter(due.map(|&(_, wait)| wait));
        waits.sort_unstable();
        waits.get((waits.len() * percent).div_ceil(100).wrapping_sub(1)).map_or(u64::MAX, |it| *it)
    }

    /// The seconds after `from` until each second's p99 is normal, up to `end`, and until the last
    /// earlier payment has its receipt.
    fn recovery(&self, from: u64, end: u64) -> (u64, u64) {
        let last_slow = (from..end).rfind(|&it| self.percentile(99, it..it + 1) >= NORMAL_MS);
        let earlier = self.waits.iter().filter(|(due, _)| due / 1000 < from);
        let cleared = earlier.map(|(due, wait)| (due + wait).div_ceil(1000)).max().unwrap_or(0);
        (last_slow.map_or(0, |second| second + 1 - from), cleared.saturating_sub(from))
    }
}

/// The chain takes 3,000 payments a second.
const OVERLOAD: &[(u64, u64)] = &[(5, 2100), (30, 6000), (30, 2100)];

#[test]
fn under_a_tenth_is_sent_again_and_none_starves_while_a_ragged_chain_keeps_up() {
    let hot_node = Setup { lane: 120, missed_percent: 30, steps: &[(60, 2700)], ..USUAL };
    let runs = Vec::from_iter((3..7).map(|seed| run(Setup { seed, ..hot_node })));
    let sum = |of: fn(&Run) -> u64| runs.iter().map(of).sum::<u64>();
    let (sent, offered) = (sum(|it| it.sent), sum(|it| it.offered));
    assert!(10 * (sent - offered) < offered, "{sent} for {offered}");
    for run in runs {
        let [typical, longest] = [50, 100].map(|percent| run.percentile(percent, 0..60));
        assert!(typical < 1000 && longest < 9000, "{typical}, {longest}");
    }
}

#[test]
fn a_lasting_overload_is_served_in_order_and_at_the_chains_full_rate() {
    let run = run(Setup { steps: &[(30, 4200)], ..USUAL });
    assert!(20 * (run.sent - run.offered) < run.offered, "{} for {}", run.sent, run.offered);
    // The queue grows by 0.4 s in each second.
    let worst = run.waits.iter().max_by_key(|(due, wait)| wait.saturating_sub(due * 2 / 5));
    assert!(worst.is_some_and(|(due, wait)| *wait < 2000 + due * 2 / 5), "{worst:?}");
}

#[test]
fn waits_are_normal_soon_after_an_overload_or_a_halt_and_the_backlog_is_gone_later() {
    let overload = Setup { steps: OVERLOAD, ..USUAL };
    let halt = Setup { steps: &[(65, 2100)], halt: (5, 35), ..USUAL };
    for (setup, nodes) in itertools::iproduct!([overload, halt], [1, 4, 40]) {
        let (normal, gone) = run(Setup { nodes, give_up_ms: 5000, ..setup }).recovery(35, 65);
        assert!(normal <= 5 && gone <= 15, "{nodes} nodes, {:?}: {normal}, {gone}", setup.halt);
    }
}

#[test]
fn a_node_that_drops_payments_and_so_always_has_room_costs_little_time() {
    let crowded = Setup { missed_percent: 30, steps: &[(60, 2800)], ..USUAL };
    for seed in 3..5 {
        let run = run(Setup { seed, dropping_from: 10, ..crowded });
        let [tail, longest] = [99, 100].map(|percent| run.percentile(percent, 0..60));
        // With the budget for copies spent, its payments count as lost after eight blocks.
        assert!(tail < 5000 && longest < 9000, "seed {seed}: {tail}, {longest}");
    }
}
