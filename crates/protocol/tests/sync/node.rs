//! A executor with its disk, its clock and its peers.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::{Genesis, Height, ValidatorId};
use keyturn_ledger::State;
use keyturn_protocol::executor::{Committed, Executor, Input, Now, Output, Settings, Stop};
use keyturn_protocol::sync::{Ask, Response, serve};
use keyturn_protocol::{Dialect, Done, Peer, Task, Tip};
use keyturn_storage::{ChainReader, MemoryChain, Proofs};

pub const ROUND_TRIP: Duration = Duration::from_millis(80);

/// What a peer does with an honest response. `None` is silence.
pub type Conduct = Box<dyn FnMut(Response) -> Option<Response>>;

/// The way from a peer, on which its answers come one after another.
#[derive(Default)]
struct Way {
    round_trip: Duration,
    mib_takes: Duration,
    free_at: Duration,
}

pub struct Node {
    pub disk: MemoryChain,
    pub now: Duration,
    pub asked: Vec<(Peer, Ask)>,
    pub committed: Vec<Arc<Committed>>,
    pub tips: Vec<Arc<Tip>>,
    pub executor: Executor,
    peers: Vec<(MemoryChain, Conduct, Way)>,
    responses: VecDeque<(Duration, Input)>,
    /// What the verifier has found, for the next call.
    pub verified: Vec<Input>,
}

pub fn peer(index: usize) -> Peer {
    Peer::Validator(ValidatorId(index as u32))
}

impl Node {
    /// A node that has replayed all that is on `disk`.
    pub fn start(genesis: &Genesis, disk: MemoryChain, settings: Settings) -> Self {
        let mut node = Self::open(genesis, disk, settings);
        while node.executor.wake_at() <= node.now {
            node.handle(Vec::new()).unwrap();
        }
        node
    }

    /// A node that has yet to read its state from `disk`.
    pub fn open(genesis: &Genesis, disk: MemoryChain, settings: Settings) -> Self {
        Self {
            executor: Executor::new(genesis, settings, disk.clone()).unwrap(),
            disk,
            now: Duration::from_secs(1),
            asked: Vec::new(),
            committed: Vec::new(),
            tips: Vec::new(),
            peers: Vec::new(),
            responses: VecDeque::new(),
            verified: Vec::new(),
        }
    }

    pub fn height(&self) -> Option<Height> {
        self.tips.last().map(|tip| tip.height)
    }

    pub fn tip(&self) -> &Tip {
        self.tips.last().unwrap()
    }

    pub fn with_state<T>(&self, read: impl FnOnce(&State) -> T) -> T {
        read(&self.executor.ledger().read().as_ref().unwrap().state)
    }

    /// The height that it reports, and that of its state.
    pub fn heights(&self) -> (Height, Option<Height>) {
        let state = self.executor.ledger().read().as_ref().map(|applied| applied.height);
        (self.executor.reached().read().height, state)
    }

    pub fn link(&mut self, disk: &MemoryChain) {
        self.link_with(disk, disk.extent().headers, Some);
    }

    pub fn link_with(
        &mut self,
        disk: &MemoryChain,
        claim: Height,
        conduct: impl FnMut(Response) -> Option<Response> + 'static,
    ) {
        self.tell(Task::PeerAt(peer(self.peers.len()), claim));
        let way = Way { round_trip: ROUND_TRIP, ..Way::default() };
        self.peers.push((disk.clone(), Box::new(conduct), way));
    }

    /// Gives the last peer that was linked a way of its own.
    pub fn set_way(&mut self, dialect: Dialect, round_trip: Duration, mib_takes: Duration) {
        let index = self.peers.len() - 1;
        self.peers[index].2 = Way { round_trip, mib_takes, free_at: Duration::ZERO };
        self.tell(Task::PeerLink { peer: peer(index), dialect, round_trip });
    }

    /// Queues a task for the next step.
    pub fn tell(&mut self, task: Task) {
        self.responses.push_front((self.now, Input::Task(task)));
    }

    pub fn perform(&mut self, task: Task) -> Vec<Done> {
        let mut dones = self.handle(vec![Input::Task(task)]).unwrap();
        while self.executor.is_working() {
            dones.extend(self.handle(Vec::new()).unwrap());
        }
        dones
    }

    pub fn handle(&mut self, inputs: Vec<Input>) -> Result<Vec<Done>, Stop> {
        let now = Now { monotonic: self.now, wall_ms: self.now.as_millis() as u64 };
        let mut dones = Vec::new();
        let is_durable = |disk: &MemoryChain, height| disk.backup().extent().headers >= height;
        let inputs = self.verified.drain(..).chain(inputs).collect();
        let mut storing = None;
        self.executor.handle(now, inputs, &mut |output| match output {
            Output::Done(done) => {
                if let Done::Advanced(tip) = &done {
                    assert!(!tip.is_stored || is_durable(&self.disk, tip.height));
                    self.tips.push(tip.clone());
                }
                dones.push(done);
            }
            Output::Committed(block) => {
                assert!(self.disk.backup().body(block.header.height).unwrap().is_some());
                self.committed.push(block);
            }
            Output::Verify(slice) => self.verified.push(Input::Verified(slice.run())),
            Output::Store(syncing) => storing = Some(syncing),
            Output::Job(job) => job.run().unwrap(),
            Output::Send(to, request) => {
                self.asked.push((to, request.ask.plain()));
                let Peer::Validator(ValidatorId(index)) = to else { panic!("no guest is linked") };
                let (disk, conduct, way) = &mut self.peers[index as usize];
                if let Some(response) = conduct(serve(disk, request).unwrap()) {
                    let mib = borsh::object_length(&response).unwrap() as f64 / f64::from(1 << 20);
                    let arrival = way.free_at.max(self.now + way.round_trip);
                    way.free_at = arrival + way.mib_takes.mul_f64(mib);
                    let place = self.responses.partition_point(|(at, _)| *at <= way.free_at);
                    self.responses.insert(place, (way.free_at, Input::Response(to, response)));
                }
            }
        })?;
        if let Some(syncing) = storing {
            syncing.run(&mut |output| match output {
                Output::Committed(block) => {
                    assert!(self.disk.backup().body(block.header.height).unwrap().is_some());
                    self.committed.push(block);
                }
                Output::Done(Done::Stored) => {}
                other => panic!("a sync ends with {other:?}"),
            });
            dones.extend(self.handle(vec![Input::Stored])?);
        }
        Ok(dones)
    }

    /// Moves to the next event, and says whether there was one.
    pub fn step(&mut self) -> Result<bool, Stop> {
        let arrival = self.responses.front().map_or(Duration::MAX, |(at, _)| *at);
        let next =
            if !self.verified.is_empty() { self.now } else { arrival.min(self.executor.wake_at()) };
        if next == Duration::MAX {
            return Ok(false);
        }
        self.now = self.now.max(next);
        let due = self.responses.iter().take_while(|(at, _)| *at <= self.now).count();
        let inputs = self.responses.drain(..due).map(|(_, input)| input).collect();
        self.handle(inputs).map(|_| true)
    }

    /// Takes the steps that are due within `span`, and moves the clock to its end.
    pub fn run_for(&mut self, span: Duration) {
        let end = self.now + span;
        while self.executor.wake_at() <= end || self.responses.front().is_some_and(|it| it.0 <= end)
        {
            self.step().unwrap();
        }
        self.now = end;
    }

    pub fn take_steps(&mut self, steps: usize) {
        for _ in 0..steps {
            self.step().unwrap();
        }
    }

    /// Runs until `is_done`, and returns the simulated time that took.
    pub fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) -> Duration {
        let start = self.now;
        for _ in 0..100_000 {
            if is_done(self) {
                return self.now - start;
            }
            assert!(self.step().unwrap(), "it fell idle at {:?}", self.height());
        }
        panic!("it is still at {:?} after {:?}", self.height(), self.now - start);
    }

    /// Runs until the node is at the last block of `source`.
    pub fn catch_up_with(&mut self, source: &MemoryChain) -> Duration {
        let tip = source.header(source.extent().headers).unwrap().unwrap();
        let took = self.run_until(|node| node.height() == Some(tip.height));
        assert_eq!((self.tip().hash, self.with_state(State::root)), (tip.hash(), tip.state));
        took
    }

    /// Runs until the node holds every body and the genesis accounts, and compares them.
    pub fn fill_in_from(&mut self, source: &MemoryChain) {
        self.run_until(|node| {
            let extent = node.disk.extent();
            (extent.bodies_from, extent.bodies_end) == (Height(1), source.extent().bodies_end)
                && node.disk.snapshots().contains(&Height::GENESIS)
        });
        for height in (1..=source.extent().headers.0).map(Height) {
            assert_eq!(self.disk.header(height).unwrap(), source.header(height).unwrap());
            assert_eq!(self.disk.body(height).unwrap(), source.body(height).unwrap());
        }
        for index in 0..3 {
            let part = |disk: &MemoryChain| disk.snapshot_part(Height::GENESIS, index).unwrap();
            assert_eq!(part(&self.disk), part(source));
        }
    }

    pub fn committed_heights(&self) -> Vec<u64> {
        self.committed.iter().map(|block| block.header.height.0).collect()
    }
}
