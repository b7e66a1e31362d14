//! What each of a node's threads does in a turn, and what that costs.

use std::io;
use std::mem::take;
use std::time::Duration;

use keyturn_chain::{Ballot, Height, SeatId};
use keyturn_protocol::executor::{self, Committed, Now};
use keyturn_protocol::wiring::{self, Mail};
use keyturn_protocol::{Done, Event, Input, Log, Record, Standing, Task};
use keyturn_storage::Traffic;

use super::diary::Block;
use super::{Arrival, Moment, Node};
use crate::sim::costs;
use crate::sim::disk::MemoryLog;
use crate::sim::timed::conductor::Cue;
use crate::sim::timed::cpu::Thread;
use crate::sim::timed::operators;
use crate::sim::timed::wire::{Payload, length};

/// The default limit on the rate at which a node serves sync.
const SYNC_MBIT_S: u32 = 200;

/// What comes of a thread's work, once the core has done it.
pub enum Effect {
    /// This thread has read these frames.
    Hear(Thread, Vec<Arrival>),
    /// The replica acts on its inputs.
    Think,
    Write(usize, Payload, usize),
    Post(Vec<Mail>),
    EndOfExecution,
    Sync(executor::Syncing),
}

impl Effect {
    /// The mail that `route` posts now, which arrives once the work on it is done.
    fn mail(route: impl FnOnce(&mut dyn FnMut(Mail))) -> Self {
        let mut all = Vec::new();
        route(&mut |mail| all.push(mail));
        Self::Post(all)
    }
}

/// A signing record that measures what it is given.
struct Counted<'a> {
    log: &'a mut MemoryLog,
    bytes: usize,
    syncs: u32,
}

impl Log for Counted<'_> {
    fn append_and_sync(&mut self, records: &[Record]) -> io::Result<()> {
        let size = |record: &Record| match record {
            Record::Batch(_, batch) => batch.bytes() as usize,
            other => length(other),
        };
        self.bytes += records.iter().map(size).sum::<usize>();
        self.syncs += 1;
        self.log.append_and_sync(records)
    }

    fn set_lost(&mut self, lost: bool) -> io::Result<()> {
        self.syncs += 1;
        self.log.set_lost(lost)
    }

    fn forget_earlier_ids(&mut self) -> io::Result<()> {
        self.syncs += 1;
        self.log.forget_earlier_ids()
    }

    fn note_use(&mut self, warrant: keyturn_consensus::Warrant) {
        self.log.note_use(warrant);
    }

    fn note_offer(&mut self, named: Option<SeatId>) -> io::Result<()> {
        self.syncs += 1;
        self.log.note_offer(named)
    }

    fn discard_below(&mut self, height: Height) -> io::Result<()> {
        self.log.discard_below(height)
    }
}

/// What the disk does not see of the certificate that `input` has it write.
fn abridged_bytes(input: &executor::Input) -> usize {
    let executor::Input::Task(Task::Commit { certificate, .. }) = input else { return 0 };
    length(certificate) - crate::sim::wire_length(certificate)
}

impl Node<'_> {
    pub(super) fn monotonic(&mut self) -> Duration {
        self.now - self.live().started
    }

    pub(super) fn take_turn(&mut self, thread: Thread) {
        costs::charge(costs::WAKE);
        let now = self.now;
        match thread {
            Thread::Net if now >= self.live().exits_at => self.exit(),
            Thread::Net | Thread::Data => self.read_links(thread),
            Thread::Checks => {
                let checks = take(&mut self.live().queues.checks);
                self.trace(format_args!("checks begins on {}", checks.len()));
                let verdicts = Effect::mail(|post| wiring::run_checks(checks, post));
                self.work(thread, Duration::ZERO, Some(verdicts));
            }
            Thread::Log => self.run_log(),
            Thread::Batches => self.write_batches(),
            Thread::Store => self.run_store(),
            Thread::Executor => self.run_executor(),
            Thread::Verifier => {
                let verify = |slice| Effect::mail(|post| wiring::run_verifier(slice, post));
                let verdicts = self.live().queues.slice.take().map(verify);
                self.work(thread, Duration::ZERO, verdicts);
            }
            Thread::Api => self.run_api(),
            Thread::Serve => self.run_server(),
            Thread::Upkeep => self.run_upkeep(),
        }
    }

    pub(super) fn apply(&mut self, effect: Effect) {
        match effect {
            Effect::Hear(thread, frames) => {
                frames.into_iter().for_each(|(far, link, frame, _)| self.hear(far, link, frame));
                if thread == Thread::Net {
                    self.run_replica();
                } else if !self.live().queues.replica.is_empty() {
                    self.core.wake(Thread::Net);
                }
            }
            Effect::Think => self.think(),
            Effect::Write(to, payload, bytes) => self.wire.send(self.now, to, payload, bytes),
            Effect::Post(all) => all.into_iter().for_each(|mail| self.post(mail)),
            Effect::Sync(syncing) => {
                wiring::run_store(&syncing, |mail| self.post(mail));
                self.chain.take_traffic();
            }
            Effect::EndOfExecution => {
                self.trace(format_args!("executor ends"));
                self.learn_committees();
                let time = self.live().executor.wake_at().saturating_add(self.live().started);
                self.core.wake_at(Thread::Executor, time);
            }
        }
    }

    pub(super) fn post(&mut self, mail: Mail) {
        match &mail {
            Mail::Replica(Input::Done(done)) => {
                self.trace(format_args!("executor: {done:?}"));
                if let Done::Executed { height, .. } = done {
                    self.diary.note(*height, Moment::Executed, self.now);
                }
            }
            Mail::Executor(executor::Input::Task(task)) => {
                if let Some(height) = task.gathered() {
                    self.diary.moments.entry((height, Moment::Gathered)).or_insert(self.now);
                }
            }
            Mail::Admission(block) => self.note_commit(block),
            _ => {}
        }
        match mail {
            Mail::Links(notice) => self.tell_links(notice),
            Mail::Event(event) => self.note_event(&event),
            mail => {
                let thread = self.live().queues.push(mail);
                self.core.wake(thread);
            }
        }
    }

    fn read_links(&mut self, thread: Thread) {
        let frames = take(&mut self.live().frames[usize::from(thread == Thread::Data)]);
        let reads = frames.chunk_by(|a, b| a.0 == b.0).count() as u32;
        let bytes = frames.iter().map(|(.., bytes)| bytes).sum();
        let cost = |cost: costs::Cost| cost.0 * reads + cost.per_byte(bytes);
        self.work_outside(thread, cost(costs::TUNNEL), None);
        self.work(thread, cost(costs::READ), Some(Effect::Hear(thread, frames)));
    }

    fn run_replica(&mut self) {
        let tick_at = self.live().next_tick;
        if self.now >= tick_at {
            self.tend_links();
        }
        let now = self.monotonic();
        let process = self.live();
        let cost = costs::REPLICA_INPUT * process.queues.replica.len() as u32;
        process.queues.replica.drain(..).for_each(|input| process.replica.handle(now, input));
        let outbox = take(&mut process.queues.outbox);
        self.flush(outbox);
        self.work(Thread::Net, cost, Some(Effect::Think));
    }

    fn clocks(&mut self) -> Now {
        let wall_ms = self.stage.genesis.time_ms + self.now.as_millis() as u64;
        Now { monotonic: self.monotonic(), wall_ms }
    }

    fn think(&mut self) {
        let now = self.clocks();
        let unsent = self.unsent();
        let process = self.live();
        process.replica.handle(now.monotonic, unsent);
        let ready = process.replica.ready(now);
        let wake_at = process.replica.wake_at().saturating_add(process.started);
        let wake_at = wake_at.min(process.next_tick).min(process.exits_at);
        let status = process.replica.status();
        let before = std::mem::replace(&mut process.status, status.clone());
        if before != status {
            keyturn_protocol::wiring::admission::set_status(
                &mut process.admission.admission,
                &status,
            );
            self.core.wake(Thread::Api);
        }
        if before.standing != status.standing {
            self.trace(format_args!("at height {}: {}", status.open_height, status.standing));
            if status.standing == Standing::Voting {
                self.wire.send_aside(self.now, self.stage.client(), Payload::Cue(Cue::Voting));
            }
        }
        self.core.wake_at(Thread::Net, wake_at);
        let members = self.stage.scenario.validators() as u32;
        costs::charge(costs::REPLICA_TURN + costs::REPLICA_TURN_A_MEMBER * members);
        let mut after_writes = Vec::new();
        wiring::route_ready(ready, |mail| match mail {
            Mail::Send(outbox) => self.flush(outbox),
            // The diary has the time at which the replica saw it.
            Mail::Event(_) => self.post(mail),
            mail => after_writes.push(mail),
        });
        let dispatch = (!after_writes.is_empty()).then_some(Effect::Post(after_writes));
        self.work(Thread::Net, Duration::ZERO, dispatch);
    }

    fn note_event(&mut self, event: &Event) {
        self.trace(format_args!("{event:?}"));
        self.diary.usage.counts.note(event);
        if let Event::Paid(it) = event {
            for (misses, sum) in self.diary.usage.by_misses.iter_mut().enumerate() {
                *sum += it.in_own_lane[misses] + it.passed[misses];
            }
            self.diary.usage.requeued += it.expired + it.lost_by_peers + it.declined;
        }
        if let Event::Decided { height, delay, .. } = *event {
            self.diary.note(height, Moment::Due, self.now.saturating_sub(delay));
            self.diary.note(height, Moment::Decided, self.now);
        }
    }

    fn run_log(&mut self) {
        let Some(mut gated) = self.live().queues.log.take() else { return };
        self.live().queues.log = gated.defer_slow_answers();
        let mut counted = Counted { log: &mut self.log, bytes: 0, syncs: 0 };
        let guard = &mut self.process.as_mut().expect("a thread runs in a process").guard;
        let released = gated.persist(guard, &mut counted).expect("memory can be written");
        let Counted { bytes, syncs, .. } = counted;
        for vote in take(&mut self.log.fresh) {
            let moment = match vote.statement.ballot {
                Ballot::Propose { .. } => Moment::ProposalSigned,
                Ballot::Prepare(_) => Moment::PrepareSigned,
                Ballot::Commit(_) => Moment::CommitSigned,
                Ballot::Skip => continue,
            };
            self.diary.note(vote.statement.height, moment, self.now);
        }
        self.trace(format_args!("log begins on {bytes} bytes"));
        for _ in 0..syncs {
            self.work(Thread::Log, costs::DISK_WRITE.of(bytes / syncs as usize), None);
            self.sync_disk(Thread::Log, bytes / syncs as usize);
        }
        let released = Effect::mail(|post| wiring::route_released(released, post));
        self.work(Thread::Log, costs::WAKE, Some(released));
    }

    fn write_batches(&mut self) {
        let Some(write) = self.live().queues.batches.take() else { return };
        let (bytes, log) = (write.bytes(), &mut self.log);
        let written = Effect::mail(|post| {
            wiring::write_batches(write, log, post).expect("memory can be written");
        });
        self.work(Thread::Batches, costs::DISK_WRITE.of(bytes), None);
        self.sync_disk(Thread::Batches, bytes);
        self.work(Thread::Batches, costs::WAKE, Some(written));
    }

    fn run_store(&mut self) {
        let Some(syncing) = self.live().queues.store.take() else { return };
        let bytes = take(&mut self.live().unsynced_bytes);
        self.sync_disk(Thread::Store, bytes);
        self.work(Thread::Store, costs::WAKE, Some(Effect::Sync(syncing)));
    }

    /// Has `thread` pay for what it asked of the chain's disk.
    fn use_disk(&mut self, thread: Thread, traffic: Traffic) {
        let mut cost = costs::BODY_READ.of(traffic.body_bytes_read)
            + costs::SNAPSHOT_READ.of(traffic.snapshot_bytes_read)
            + costs::SNAPSHOT_WRITE.of(traffic.snapshot_bytes_written);
        if traffic.written_bytes > 0 {
            cost += costs::DISK_WRITE.of(traffic.written_bytes);
        }
        self.work(thread, cost, None);
        (0..traffic.syncs).for_each(|_| self.sync_disk(thread, traffic.written_bytes));
    }

    fn run_executor(&mut self) {
        let now = self.clocks();
        let (inputs, chain) = (take(&mut self.live().queues.executor), self.chain.clone());
        self.trace(format_args!("executor begins on {} inputs", inputs.len()));
        let mut abridged_bytes: usize = inputs.iter().map(abridged_bytes).sum();
        let mut outputs = Vec::new();
        let result = self.live().executor.handle(now, inputs, &mut |output| {
            let mail = Effect::mail(|post| wiring::route_output(output, post));
            outputs.push((costs::take_charges(), chain.take_traffic(), mail));
        });
        result.unwrap_or_else(|stop| panic!("m{} stops: {stop}", self.me));
        outputs.push((costs::take_charges(), chain.take_traffic(), Effect::EndOfExecution));
        for (cost, mut traffic, effect) in outputs {
            costs::charge(cost);
            self.live().unindexed_bytes += traffic.written_bytes;
            if traffic.written_bytes > 0 {
                traffic.written_bytes += take(&mut abridged_bytes);
                self.live().unsynced_bytes = traffic.written_bytes;
            }
            self.use_disk(Thread::Executor, traffic);
            self.work(Thread::Executor, Duration::ZERO, Some(effect));
        }
    }

    fn note_commit(&mut self, block: &Committed) {
        let (header, transfers) = (&block.header, block.body.transfers.len());
        let (height, hash, round) = (header.height, header.hash(), header.round);
        let ledger = self.live().executor.ledger();
        let ledger = ledger.read();
        let Some(applied) = ledger.as_ref() else { return };
        let suite = applied.schedule.committee_at(height).suite;
        let usage = take(&mut self.diary.usage);
        self.diary.blocks.insert(height, Block { hash, round, suite, transfers, usage });
        self.diary.note(height, Moment::Durable, self.now);
        self.spam(&applied.state);
        let scenario = self.stage.scenario;
        if height.0 % operators::PAUSE_BLOCKS == 0
            && !scenario.migrations.is_empty()
            && self.me == scenario.topology.witness()
        {
            for (own, control) in operators::next_steps(self.stage, applied.state.governance()) {
                // An operator whose node is down turns to another.
                let to =
                    if self.rng.percent(50) { own } else { self.rng.index(self.stage.client()) };
                self.wire.send_aside(self.now, to, Payload::Control(control.into()));
            }
        }
    }

    fn run_server(&mut self) {
        for (peer, request) in take(&mut self.live().queues.serve) {
            let answer = wiring::answer(&self.chain, peer, request).expect("memory can be read");
            let (now, bytes) = (self.now, length(&answer.message));
            let sending = Duration::from_micros(8 * bytes as u64) / SYNC_MBIT_S;
            let turn = self.live().serves_at.max(now);
            self.live().serves_at = turn + sending;
            self.chain.take_traffic();
            self.core.block(Thread::Serve, sending.min(turn - now));
            let post = Effect::Post(vec![Mail::Send(vec![answer])]);
            self.work(Thread::Serve, costs::DISK_WRITE.of(bytes), Some(post));
        }
    }

    fn run_upkeep(&mut self) {
        let bytes = take(&mut self.live().unindexed_bytes);
        self.work(Thread::Upkeep, costs::INDEX.of(bytes), None);
        for job in take(&mut self.live().queues.jobs) {
            job.run().expect("memory can be written");
            costs::charge(costs::SNAPSHOT_WRITE.of(self.stage.absent_snapshot_bytes));
            self.use_disk(Thread::Upkeep, self.chain.take_traffic());
        }
        self.chain.prune();
    }
}
