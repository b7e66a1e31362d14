//! What can be done to machines and to the network between them.

use std::fmt::Display;
use std::time::Duration;

use keyturn_chain::Height;
use keyturn_crypto::Hash;
use keyturn_protocol::executor::{self, Executor};
use keyturn_protocol::wiring::Waited;
use keyturn_protocol::{Input, Replica, Settings, Standing};
use keyturn_signer::Tenure;
use keyturn_storage::Guard;
use keyturn_store::Keeper;

use super::{Simulation, trace};
use crate::sim::admission::AdmissionShell;
use crate::sim::disk::{Disk, MemoryLog};
use crate::sim::machine::Standstill;
use crate::sim::machine::{Process, Thread};
use crate::sim::queues::Queues;
use crate::sim::{Group, Rule, RuleId};

/// How long a clean stop waits for its goodbye to leave.
const GOODBYE: Duration = Duration::from_millis(50);
/// A snapshot about every six blocks, so that short runs use them.
pub const SNAPSHOT_WORK: u64 = 300;

impl Simulation {
    /// Starts a process on each of these machines that has none.
    pub fn start(&mut self, group: impl Into<Group>) {
        for machine in group.into() & self.machines_that(|machine| machine.process.is_none()) {
            self.start_process(machine, None);
        }
    }

    /// `before` is the process that restarts into this one.
    pub(super) fn start_process(&mut self, machine: usize, before: Option<Standstill>) {
        trace!(self, Story, "m{machine} starts");
        let life = self.timeline.planned;
        let (network, id, host) =
            (*self.judge.network(), self.new_id(machine), &mut self.machines[machine]);
        let signer = host.signer.as_ref().map(|_| Hash::default());
        let keeper = Keeper { network, validator: Some(host.validator), signer };
        let mut recovered = host.disk.log.open_for_node(keeper, id);
        let remote = self.connect_signer(machine, life, &mut recovered);
        // A backup may keep the votes that the signer has just given, with no further write.
        self.note_recorded_votes(machine, &[]);
        let (host, tenure) = (&mut self.machines[machine], remote.as_ref().map(|it| &it.tenure));
        let keyring = tenure.map_or(&host.keyring, Tenure::keyring).clone();
        let (validator, guarding) =
            (Some(host.validator), tenure.map(Tenure::guarding).unwrap_or_default());
        let settings = executor::Settings {
            validator,
            keyring: keyring.clone(),
            newest_version: host.binary,
            snapshot_work: SNAPSHOT_WORK,
            body_blocks: host.body_blocks,
            checkpoint: host.checkpoint,
            skip_blocks: self.setup.skip_blocks,
            ..executor::Settings::default()
        };
        let executor = match Executor::new(&self.genesis, settings, host.disk.chain.clone()) {
            Ok(executor) => executor,
            Err(stop) => return self.executor_stopped(machine, &stop),
        };
        let settings = Settings { validator, keyring, nonce: self.rng.bytes(), guarding };
        let waited = before.map(|it| Waited {
            height: it.height.next(),
            time: self.now - it.since.max(it.started),
        });
        let guard = Guard::new(&recovered);
        let replica = Replica::new(&self.genesis, settings, recovered)
            .after(waited.unwrap_or_default())
            .tuned(self.setup.tuning);
        host.process = Some(Process {
            life,
            started: self.now,
            chain_at_start: self.judge.height(),
            paused: false,
            status: replica.status(),
            admission: AdmissionShell::new(
                &self.genesis,
                executor.ledger(),
                host.disk.chain.clone(),
            ),
            busy_until: Default::default(),
            replica,
            executor,
            guard,
            remote,
            queues: Queues::new(),
            due: Default::default(),
            height: Height::GENESIS,
            unstored: None,
            committees: vec![self.genesis.committee()],
            advanced_at: Standstill::since(before, Height::GENESIS).unwrap_or(self.now),
            before,
            stalled_with: Group::default(),
            resumed_in_stall: false,
            is_overruled: false,
            idle_turns: 0,
        });
        self.learn_committees(machine);
        self.wake(machine, Thread::Executor, self.now);
        self.wake(machine, Thread::Net, self.now);
    }

    /// Says goodbye, and then ends the processes.
    pub fn stop(&mut self, group: impl Into<Group>) {
        for machine in group.into() {
            let Some(life) = self.process(machine).map(|process| process.life) else { continue };
            self.tell_replica(machine, Input::Goodbye);
            self.after(GOODBYE, move |world| {
                if world.process(machine).is_some_and(|process| process.life == life) {
                    world.kill(machine);
                }
            });
        }
    }

    /// Ends the processes at once. Their links close.
    pub fn kill(&mut self, group: impl Into<Group>) {
        group.into().for_each(|machine| self.crash(machine, false));
    }

    /// Ends the processes at once, with no word to their peers.
    pub fn cut_power(&mut self, group: impl Into<Group>) {
        group.into().for_each(|machine| self.crash(machine, true));
    }

    /// A process ends by its own decision.
    pub(super) fn stop_for(&mut self, machine: usize, reason: impl Display) {
        trace!(self, Story, "m{machine} exits: {reason}");
        self.kill(machine);
    }

    /// Of what was being written, a prefix survives.
    fn crash(&mut self, machine: usize, silently: bool) {
        if let Some(process) = &mut self.machines[machine].process {
            let (gated, write) = (process.queues.log.take(), process.queues.batches.take());
            if let Some(write) = write.filter(|_| self.rng.percent(50)) {
                let log = &mut self.machines[machine].disk.log;
                log.tear_after = Some(self.rng.index(4));
                write.persist(log).expect_err("it is torn");
            }
            if let Some(gated) = gated.filter(|_| self.rng.percent(50)) {
                self.machines[machine].disk.log.tear_after = Some(self.rng.index(4));
                self.persist(machine, gated);
            }
            trace!(self, Story, "m{machine} {}", if silently { "loses power" } else { "ends" });
        }
        self.disconnect_signer(machine, silently);
        let host = &mut self.machines[machine];
        host.process = None;
        host.disk.log.tear_after = None;
        host.disk.chain.crash(self.rng.index(4));
        self.drop_links(machine, silently);
        self.learn_from_disk(machine);
    }

    pub fn pause(&mut self, group: impl Into<Group>) {
        self.set_paused(group.into(), true);
    }

    pub fn resume(&mut self, group: impl Into<Group>) {
        self.set_paused(group.into(), false);
    }

    fn set_paused(&mut self, group: Group, paused: bool) {
        trace!(self, Story, "{group:?} {}", if paused { "pause" } else { "resume" });
        for machine in group {
            let Some(process) = &mut self.machines[machine].process else { continue };
            (process.paused, process.due) = (paused, Default::default());
            Thread::ALL
                .into_iter()
                .filter(|it| *it != Thread::Data)
                .for_each(|thread| self.wake(machine, thread, self.now));
        }
    }

    /// An operator's decision to resume a node that is held back.
    pub fn overrule(&mut self, group: impl Into<Group>) {
        for machine in group.into() {
            self.machines[machine].process.iter_mut().for_each(|it| it.is_overruled = true);
            self.tell_replica(machine, Input::Resume);
        }
    }

    /// Waits until `machine` is held back, and then has its operator resume it.
    pub fn resume_once_held_back(&mut self, machine: usize) {
        self.wait_for(|network| network.status(machine).standing == Standing::HeldBack);
        self.overrule(machine);
    }

    pub fn back_up(&mut self, machine: usize) {
        trace!(self, Votes, "m{machine} is backed up");
        self.machines[machine].backup = Some(self.machines[machine].disk.backup());
    }

    /// Kills the process, and puts the last backup in place of the disk with no trace, as a snapshot
    /// of the volume does. With none, it is wiped.
    pub fn restore(&mut self, machine: usize) {
        self.damage(machine, "is restored from its backup", |world| {
            let backup = world.machines[machine].backup.as_ref().map(Disk::backup);
            world.machines[machine].disk = backup.unwrap_or_else(|| world.empty_disk());
        });
        let host = &mut self.machines[machine];
        host.may_forget = !host.disk.log.is_lost();
        host.has_stale_mark =
            host.backup.is_some() && host.disk.log.held.lost && !host.disk.log.is_copy;
    }

    /// As [`Self::restore`], by copying files, which the next start notices.
    pub fn copy_back(&mut self, machine: usize) {
        self.restore(machine);
        trace!(self, Story, "m{machine} has a copy for a signing record");
        let host = &mut self.machines[machine];
        (host.disk.log.is_copy, host.may_forget, host.has_stale_mark) = (true, false, false);
    }

    /// Kills the process and empties the disk.
    pub fn wipe(&mut self, machine: usize) {
        self.damage(machine, "is wiped", |world| {
            world.machines[machine].disk = world.empty_disk();
        });
    }

    /// Kills the process and loses its signing record, but not its chain.
    pub fn lose_record(&mut self, machine: usize) {
        self.damage(machine, "loses its signing record", |world| {
            world.machines[machine].disk.log = MemoryLog::lost();
        });
    }

    fn damage(&mut self, machine: usize, what: &str, change: impl FnOnce(&mut Self)) {
        self.kill(machine);
        trace!(self, Story, "m{machine} {what}");
        change(self);
        let host = &mut self.machines[machine];
        (host.damaged_at, host.may_forget) = (Some(self.judge.height()), false);
        host.has_stale_mark = false;
        self.judge.disk_replaced(host.validator, &host.disk.log);
    }

    pub fn impose(&mut self, rule: Rule) -> RuleId {
        trace!(self, Story, "the network: {rule}");
        self.rules.impose(rule)
    }

    pub fn lift(&mut self, id: RuleId) {
        if let Some(rule) = self.rules.lift(id) {
            trace!(self, Story, "the network no longer: {rule}");
        }
    }

    /// Lifts every rule.
    pub fn heal(&mut self) {
        self.rules.ids().into_iter().for_each(|id| self.lift(id));
    }
}
