//! The clients' machine in a timed run: an open-loop load with failover, in the first region.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keyturn_chain::{AccountId, Action, Amount, Height, Order, Reference, Transfer};
use keyturn_crypto::Hash;
use rand::distr::weighted::WeightedIndex;
use rand_distr::Zipf;

use super::conductor::{Conductor, Cue, Wave};
use super::stage::{NEAR, Stage, WARM_UP};
use super::wire::{Packet, Payload, Wire, length};
use crate::sim::rng::SimRng;

const TICK: Duration = Duration::from_millis(20);
/// These are as in the Rust client.
const SLACK: Duration = Duration::from_millis(130);
const PAUSE_PER_OPEN_REQUEST: Duration = Duration::from_micros(200);
const PROBE_PAUSE: Duration = Duration::from_millis(250);
const PROBATION_PROBES: u32 = 16;
const CERTIFICATE_GRACE: Duration = Duration::from_millis(100);
const USUAL_BLOCKS: u64 = 2;
const MAX_BLOCKS: u64 = 6;
const STREAMS: usize = 2;
const RESTING_BUDGET: f64 = 1000.0;
/// The check of one signer of a certificate, on a machine with several cores.
const SIGNER_CHECK: Duration = Duration::from_micros(40);

#[derive(Debug)]
pub enum Call {
    Submit(u64, Vec<Transfer>),
    Probe,
    /// Opens or closes the stream of commits.
    Follow(bool),
}

#[derive(Debug)]
pub enum Reply {
    Taken(u64),
    /// By row.
    Receipts(Height, Vec<(usize, Option<Passage>)>),
    /// With the number of the certificate's signers.
    Commit(Height, usize),
    Ready,
    Gone,
}

/// When a transfer and its block got how far, at the node that gave the receipt.
#[derive(Debug, Clone, Copy)]
pub struct Passage {
    pub admitted: Duration,
    pub due: Duration,
    pub decided: Duration,
    pub durable: Duration,
}

#[derive(Debug, Clone, Copy)]
pub struct Row {
    pub due: Duration,
    /// When its sender held a verified receipt, and that receipt's height.
    pub done: Option<(Duration, Height)>,
    pub passage: Option<Passage>,
}

/// What the clients went through.
#[derive(Default)]
pub struct Experience {
    pub rows: Vec<Row>,
    pub resent: usize,
    pub waves: Vec<Wave>,
    pub ended: Duration,
}

#[derive(Default)]
struct Member {
    /// The probes that it must still pass to count as up.
    probation: u32,
    probe_at: Duration,
    /// How often it has missed a deadline since its last receipt.
    strikes: u32,
    heard_at: Duration,
    delivered: Height,
    queue: Vec<usize>,
    sends_at: Duration,
    open_requests: u32,
}

struct Request {
    node: usize,
    rows: Vec<usize>,
    sent_at: Duration,
    taken_at: Option<Height>,
}

pub struct Client<'a> {
    stage: &'a Stage<'a>,
    wire: Wire<'a>,
    rng: SimRng,
    now: Duration,
    next_tick: Duration,
    network: Hash,
    accounts: Vec<AccountId>,
    ranks: Zipf<f64>,
    entries: WeightedIndex<f64>,
    members: Vec<Member>,
    followed: BTreeSet<usize>,
    /// The transfers that have no receipt yet, by row.
    open: BTreeMap<usize, Transfer>,
    requests: BTreeMap<u64, Request>,
    last_request: u64,
    budget: f64,
    /// When each height's certificate was verified.
    verified: BTreeMap<Height, Duration>,
    /// Rows that have a receipt and wait for its certificate, with the time of asking for it.
    unverified: BTreeMap<Height, (Duration, Vec<usize>)>,
    conductor: Conductor,
    experience: Experience,
}

pub fn row_of(transfer: &Transfer) -> usize {
    u128::from_le_bytes(transfer.order.reference.0) as usize
}

impl<'a> Client<'a> {
    pub fn new(stage: &'a Stage, (wire, rng): (Wire<'a>, SimRng)) -> Self {
        Self {
            stage,
            wire,
            rng,
            now: Duration::ZERO,
            next_tick: WARM_UP - Duration::from_secs(1),
            network: stage.genesis.hash(),
            accounts: stage.accounts.iter().map(|owner| AccountId::of(&owner.keys())).collect(),
            ranks: Zipf::new(stage.accounts.len() as f64, 1.0).expect("there are accounts"),
            entries: WeightedIndex::new(&stage.scenario.entry_weights).expect("they are positive"),
            members: (0..stage.client()).map(|_| Member::default()).collect(),
            followed: BTreeSet::new(),
            open: BTreeMap::new(),
            requests: BTreeMap::new(),
            last_request: 0,
            budget: RESTING_BUDGET,
            verified: BTreeMap::new(),
            unverified: BTreeMap::new(),
            conductor: Conductor::default(),
            experience: Experience::default(),
        }
    }

    pub fn is_done(&self) -> bool {
        self.now > WARM_UP + self.stage.scenario.length
            && self.open.is_empty()
            && self.unverified.is_empty()
    }

    pub fn into_experience(self) -> Experience {
        Experience { waves: self.conductor.waves, ended: self.now, ..self.experience }
    }

    fn height(&self) -> Height {
        self.verified.last_key_value().map_or(Height::GENESIS, |(height, _)| *height)
    }

    /// The client acts once a window, at its end.
    pub fn run_until(&mut self, end: Duration) {
        self.wire.collect();
        self.now = end - Duration::from_nanos(1);
        while let Some(packet) = self.wire.receive(self.now) {
            self.receive(packet);
        }
        self.sign_due_rows();
        if self.now >= self.next_tick {
            self.next_tick += TICK;
            self.tick();
        }
        (0..self.members.len()).for_each(|node| self.send_queued(node));
    }

    fn sign_due_rows(&mut self) {
        let scenario = self.stage.scenario;
        loop {
            let row = self.experience.rows.len();
            let offset = Duration::from_secs(row as u64) / scenario.rate;
            if WARM_UP + offset > self.now || offset >= scenario.length {
                return;
            }
            let [from, to] = [(); 2].map(|()| self.rng.sample(self.ranks) as usize - 1);
            let order = Order {
                sender: self.accounts[from],
                reference: Reference((row as u128).to_le_bytes()),
                last_valid: self.height() + (self.stage.genesis.window_blocks - 10),
                action: Action::Pay { receiver: self.accounts[to], amount: Amount(1) },
            };
            self.open.insert(row, order.sign(&self.network, &self.stage.accounts[from]));
            self.experience.rows.push(Row { due: WARM_UP + offset, done: None, passage: None });
            self.budget += 0.1;
            let entry = self.rng.sample(&self.entries);
            self.members[entry].queue.push(row);
        }
    }

    /// The better of two nodes that are up, by distance and silence.
    fn choose(&mut self, avoid: usize) -> Option<usize> {
        let draws = [(); 16].map(|()| self.rng.index(self.members.len()));
        let usable = draws.into_iter().filter(|&it| it != avoid && self.members[it].probation == 0);
        usable.take(2).min_by_key(|&node| {
            let silence = (self.now - self.members[node].heard_at).min(Duration::from_millis(300));
            self.round_trip(node) + silence
        })
    }

    fn round_trip(&self, node: usize) -> Duration {
        self.stage.round_trip(self.stage.client(), node, self.now)
    }

    fn send_queued(&mut self, node: usize) {
        let member = &mut self.members[node];
        if member.queue.is_empty() || self.now < member.sends_at {
            return;
        }
        let mut rows = std::mem::take(&mut member.queue);
        rows.retain(|row| self.open.contains_key(row));
        if member.probation > 0 {
            return self.reroute(node, rows);
        }
        member.open_requests += 1;
        member.sends_at = self.now + PAUSE_PER_OPEN_REQUEST * member.open_requests;
        let transfers: Vec<_> = rows.iter().map(|row| self.open[row].clone()).collect();
        self.last_request += 1;
        let (number, bytes) = (self.last_request, length(&transfers));
        self.wire.send(self.now, node, Payload::Call(Call::Submit(number, transfers)), bytes);
        self.requests.insert(number, Request { node, rows, sent_at: self.now, taken_at: None });
    }

    fn reroute(&mut self, from: usize, rows: Vec<usize>) {
        for row in rows {
            let node = self.choose(from).unwrap_or(from);
            self.members[node].queue.push(row);
        }
        self.members[from].sends_at = self.now + NEAR;
    }

    fn receive(&mut self, Packet { from, payload, .. }: Packet) {
        let reply = match payload {
            Payload::Reply(reply) => reply,
            Payload::Cue(Cue::Voting) => return self.conductor.note_voting(from, self.now),
            _ => return,
        };
        let member = &mut self.members[from];
        member.heard_at = self.now;
        match reply {
            Reply::Ready => member.probation = member.probation.saturating_sub(1),
            Reply::Gone => {
                member.probation = PROBATION_PROBES;
                self.resend(|_, request| request.node == from);
            }
            Reply::Taken(number) => {
                let height = self.height();
                self.requests.entry(number).and_modify(|request| request.taken_at = Some(height));
            }
            Reply::Commit(height, signers) => {
                member.delivered = member.delivered.max(height);
                self.verify(height, self.now + SIGNER_CHECK * signers as u32);
            }
            Reply::Receipts(height, receipts) => {
                member.strikes = 0;
                member.delivered = member.delivered.max(height);
                let fetched_at = self.now + CERTIFICATE_GRACE + 2 * self.round_trip(from);
                let waiting = self.unverified.entry(height).or_insert((fetched_at, Vec::new()));
                for (row, passage) in receipts {
                    if self.open.remove(&row).is_some() {
                        self.experience.rows[row].passage = passage;
                        waiting.1.push(row);
                    }
                }
                if let Some(&time) = self.verified.get(&height) {
                    self.verify(height, time);
                }
            }
        }
    }

    fn verify(&mut self, height: Height, time: Duration) {
        let done = self.now.max(*self.verified.entry(height).or_insert(time));
        for row in self.unverified.remove(&height).into_iter().flat_map(|(_, rows)| rows) {
            self.experience.rows[row].done = Some((done, height));
        }
    }

    /// Ends the requests that are answered or `is_over`, and sends what is left of them elsewhere.
    fn resend(&mut self, mut is_over: impl FnMut(&mut Self, &Request) -> bool) {
        let mut requests = std::mem::take(&mut self.requests);
        requests.retain(|_, request| {
            request.rows.retain(|row| self.open.contains_key(row));
            let stays = !request.rows.is_empty() && !is_over(self, request);
            if !stays {
                self.members[request.node].open_requests -= 1;
                self.experience.resent += request.rows.len();
                self.reroute(request.node, std::mem::take(&mut request.rows));
            }
            stays
        });
        self.requests = requests;
    }

    fn is_overdue(&mut self, request: &Request) -> bool {
        let (now, patience) = (self.now, self.round_trip(request.node) + SLACK);
        let has_passed = |height| self.verified.range(height..).any(|(_, at)| now > *at + patience);
        let member = &self.members[request.node];
        let is_silent = now > member.heard_at + patience;
        let is_failing = match request.taken_at {
            None => is_silent && now > request.sent_at + patience,
            Some(taken_at) => {
                let excused = member.delivered + if is_silent { 1 } else { 2 };
                has_passed(excused.max(taken_at + USUAL_BLOCKS))
            }
        };
        let is_late = request.taken_at.is_some_and(|taken_at| has_passed(taken_at + MAX_BLOCKS));
        let member = &mut self.members[request.node];
        if is_failing && member.probation == 0 {
            member.probe_at = now + PROBE_PAUSE * ((1 << member.strikes.min(6)) - 1);
            (member.probation, member.strikes) = (1, member.strikes + 1);
        }
        let resends = (is_failing || is_late || member.probation > 0) && self.budget > 0.0;
        self.budget -= if resends { request.rows.len() as f64 } else { 0.0 };
        resends
    }

    fn tick(&mut self) {
        let (now, height) = (self.now, self.height());
        self.conductor.tick(self.stage, &mut self.wire, now, height);
        self.budget += (RESTING_BUDGET - self.budget) * TICK.as_secs_f64() / 10.0;
        self.resend(Self::is_overdue);
        let fetched = self.unverified.iter().filter(|(_, (at, _))| now >= *at);
        let fetched: Vec<_> = fetched.map(|(height, _)| *height).collect();
        fetched.into_iter().for_each(|height| self.verify(height, now));
        for (node, member) in self.members.iter_mut().enumerate() {
            if member.probation > 0 && now >= member.probe_at {
                member.probe_at = now + PROBE_PAUSE;
                self.wire.send(now, node, Payload::Call(Call::Probe), 100);
            }
            if member.probation > 0 && self.followed.remove(&node) {
                self.wire.send(now, node, Payload::Call(Call::Follow(false)), 100);
            }
        }
        if self.followed.len() < STREAMS {
            let is_free =
                |it: &usize| self.members[*it].probation == 0 && !self.followed.contains(it);
            let free = self.rng.shuffled((0..self.members.len()).filter(is_free));
            if let Some(node) = free.into_iter().min_by_key(|&node| self.round_trip(node)) {
                self.followed.insert(node);
                self.wire.send(now, node, Payload::Call(Call::Follow(true)), 100);
            }
        }
    }
}
