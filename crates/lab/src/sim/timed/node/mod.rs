//! A validator's machine in a timed run.

mod api;
mod diary;
mod links;
mod spam;
mod threads;

use std::time::Duration;

use keyturn_chain::{Committee, ValidatorId};
use keyturn_client::failover::RequestId;
use keyturn_ledger::Bundle;
use keyturn_protocol::executor::{self, Executor};
use keyturn_protocol::wiring::Mail;
use keyturn_protocol::{Guarding, Input, Replica, Settings, Status};
use keyturn_storage::Guard;
use keyturn_storage::MemoryChain;
use keyturn_store::Keeper;

pub use self::diary::{Diary, Moment, Usage};
use self::links::Link;
use self::threads::Effect;
use super::Trouble;
use super::client::{Call, Reply};
use super::conductor::Cue;
use super::cpu::{Core, Next, Thread};
use super::host::{Host, about};
use super::stage::Stage;
use super::wire::{Frame, Packet, Payload, Wire};
use crate::sim::admission::AdmissionShell;
use crate::sim::costs;
use crate::sim::disk::MemoryLog;
use crate::sim::queues::Queues;
use crate::sim::rng::SimRng;

/// How long a clean stop waits for its goodbye to leave.
const GOODBYE: Duration = Duration::from_millis(50);

pub struct Node<'a> {
    stage: &'a Stage<'a>,
    me: usize,
    now: Duration,
    rng: SimRng,
    host: Host,
    wire: Wire<'a>,
    core: Core<Effect>,
    chain: MemoryChain,
    log: MemoryLog,
    has_power: bool,
    process: Option<Box<Process>>,
    diary: Diary,
}

/// A frame with its sender, its link's number and its length.
type Arrival = (usize, u64, Frame, usize);

struct Process {
    started: Duration,
    exits_at: Duration,
    replica: Replica,
    executor: Executor,
    guard: Guard,
    status: Status,
    /// The committees by whose keys it proves itself and knows its peers.
    committees: Vec<Committee>,
    links: Vec<Link>,
    next_tick: Duration,
    /// A request is named with the time at which it came.
    admission: AdmissionShell<(RequestId, Duration)>,
    /// Whether the client has a stream of its commits.
    is_followed: bool,
    /// A call comes with its length.
    queues: Queues<(Call, usize)>,
    /// What waits to be read by the net thread, and by the data thread.
    frames: [Vec<Arrival>; 2],
    unindexed_bytes: usize,
    /// Of the executor's last write.
    unsynced_bytes: usize,
    /// When the rate at which it serves sync allows the next answer.
    serves_at: Duration,
}

impl<'a> Node<'a> {
    pub fn new(stage: &'a Stage, me: usize, (wire, mut rng): (Wire<'a>, SimRng)) -> Self {
        let mut node = Self {
            stage,
            me,
            now: Duration::ZERO,
            host: Host::draw(stage.scenario.steal_percent, stage.scenario.is_crowded(me), &mut rng),
            rng,
            wire,
            core: Core::new(stage.scenario.cores),
            chain: stage.new_disk(),
            log: MemoryLog::unused(),
            has_power: true,
            process: None,
            diary: Diary { validator: me, ..Diary::default() },
        };
        node.start();
        node
    }

    pub fn into_diary(self) -> Diary {
        self.diary
    }

    pub fn run_until(&mut self, end: Duration) {
        self.wire.collect();
        while self.now < end {
            while let Some(packet) = self.wire.receive(self.now) {
                self.receive(packet);
            }
            let next = self.core.advance(&mut self.now, end.min(self.wire.next_at()));
            costs::take_charges();
            match next {
                Some(Next::Turn(thread)) => self.take_turn(thread),
                Some(Next::Effect(effect)) => self.apply(effect),
                None => {}
            }
        }
    }

    fn live(&mut self) -> &mut Process {
        self.process.as_mut().expect("a thread runs in a process")
    }

    fn receive(&mut self, Packet { from, bytes, payload, .. }: Packet) {
        match (payload, &mut self.process) {
            (Payload::Cue(Cue::Start), _) => self.start(),
            (Payload::Cue(Cue::Kill), _) => self.exit(),
            (Payload::Cue(Cue::CutPower), _) => {
                self.has_power = false;
                self.exit();
            }
            (Payload::Cue(Cue::Stop), Some(process)) => {
                process.exits_at = self.now + GOODBYE;
                self.tell_replica(Input::Goodbye);
            }
            (Payload::Control(control), Some(_)) => {
                let bundle = Bundle { controls: vec![*control], ..Bundle::default() };
                self.tell_replica(Input::Offer { bundle, again: false });
            }
            (Payload::Peer(link, frame), Some(process)) => {
                let thread = links::thread_for(frame.is_data());
                process.frames[usize::from(thread == Thread::Data)]
                    .push((from, link, frame, bytes));
                self.core.wake(thread);
            }
            (Payload::Call(call), Some(process)) => {
                process.queues.submitted.push((call, bytes));
                self.core.wake(Thread::Api);
            }
            (Payload::Call(_), None) if self.has_power => {
                self.wire.send(self.now, from, Payload::Replies(vec![Reply::Gone]), 0);
            }
            _ => {}
        }
    }

    fn start(&mut self) {
        self.exit();
        costs::take_charges();
        let (genesis, keyring) = (&self.stage.genesis, self.stage.keyrings[self.me].clone());
        let validator = Some(ValidatorId(self.me as u32));
        let settings = executor::Settings { validator, keyring: keyring.clone(), ..<_>::default() };
        let executor = Executor::new(genesis, settings, self.chain.clone());
        let executor = executor.unwrap_or_else(|stop| panic!("m{} stops: {stop}", self.me));
        let settings =
            Settings { validator, keyring, nonce: self.rng.bytes(), guarding: Guarding::None };
        let keeper = Keeper { network: genesis.hash(), validator, signer: None };
        let recovered = self.log.open_for_node(keeper, settings.nonce);
        let guard = Guard::new(&recovered);
        let mut tuning = self.stage.scenario.tuning;
        tuning.cores = self.stage.scenario.cores.try_into().ok();
        let replica = Replica::new(genesis, settings, recovered).tuned(tuning);
        self.has_power = true;
        self.process = Some(Box::new(Process {
            started: self.now,
            exits_at: Duration::MAX,
            status: replica.status(),
            replica,
            guard,
            admission: AdmissionShell::new(genesis, executor.ledger(), self.chain.clone()),
            executor,
            committees: vec![genesis.committee()],
            links: self.unlinked(),
            next_tick: self.now,
            is_followed: false,
            queues: Queues::new(),
            frames: Default::default(),
            unindexed_bytes: 0,
            unsynced_bytes: 0,
            serves_at: self.now,
        }));
        self.learn_committees();
        let loading = costs::SNAPSHOT_READ.of(self.stage.absent_snapshot_bytes);
        self.work(Thread::Executor, loading, None);
        self.core.wake(Thread::Executor);
        self.core.wake(Thread::Net);
    }

    /// Ends the process at once. If the machine has power, its connections close.
    fn exit(&mut self) {
        let Some(process) = self.process.take() else { return };
        self.core = Core::new(self.stage.scenario.cores);
        self.chain.crash(0);
        let client = self.stage.client();
        for (peer, link) in process.links.iter().enumerate() {
            if let Some(number) = link.number().filter(|_| self.has_power) {
                self.wire.send(self.now, peer, Payload::Peer(number, Frame::Close), 0);
            }
            self.wire.close(peer);
        }
        self.wire.close(client);
        if self.has_power {
            self.wire.send(self.now, client, Payload::Replies(vec![Reply::Gone]), 0);
        }
    }

    fn tell_replica(&mut self, input: Input) {
        self.post(Mail::Replica(input));
    }

    /// Has `thread` spend `cost` and all that the meter shows, and then bring about `effect`.
    fn work(&mut self, thread: Thread, cost: Duration, effect: Option<Effect>) {
        let cost = cost + costs::take_charges();
        self.diary.usage.cpu[thread as usize] += self.host.pace(cost);
        self.work_outside(thread, cost, effect);
    }

    /// As [`Self::work`], for time that does not count as the process's.
    fn work_outside(&mut self, thread: Thread, cost: Duration, effect: Option<Effect>) {
        let slowdown = self.stage.troubles(self.me, self.now).find_map(|trouble| match trouble {
            Trouble::StarvedCore { slowdown } => Some(slowdown),
            Trouble::Spam(_) => Some(0),
            _ => None,
        });
        let span = self.host.stretch(self.host.pace(cost), &mut self.rng);
        self.core.work(thread, span * slowdown.unwrap_or(1), effect);
    }

    /// Has `thread` wait until `bytes` are durable.
    fn sync_disk(&mut self, thread: Thread, bytes: usize) {
        let slow = self.stage.troubles(self.me, self.now).find_map(|trouble| match trouble {
            Trouble::SlowDisk { sync } => Some(sync),
            _ => None,
        });
        let usual = slow.unwrap_or(costs::DISK_SYNC.of(bytes));
        let span = usual * 2 / 3 + about(usual / 3, &mut self.rng);
        self.core.block(thread, span);
    }

    fn trace(&self, words: std::fmt::Arguments<'_>) {
        if self.stage.scenario.traced == Some(self.me) {
            let words: String = words.to_string().chars().take(150).collect();
            keyturn::output::progress(format_args!("{:10.5} {words}", self.now.as_secs_f64()));
        }
    }
}
