//! The faults of a seeded run. Each is undone after a while.

use std::time::Duration;

use keyturn_chain::{Checkpoint, Round};
use keyturn_crypto::Scheme;
use keyturn_storage::{MemoryChain, ReferenceLog};

use super::judge::{Verdict, is_quorum, is_under_a_third};
use super::machine::Thread;
use super::world::trace;
use super::{Effect, Group, Kind, Rule, Simulation};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    Partition,
    OneWay,
    Loss,
    Delay,
    /// Loses some kinds of message, so that nodes end a round with different certificates.
    Censor,
    Pause,
    SlowThread,
    Restart,
    PowerCut,
    FailedWrite,
    LostDisk,
    /// The index of references stalls or is lost, or a node loses some of their log.
    References,
    MissingKey,
    Rotation,
    /// Only where there is a standby, and there in every run.
    Takeover,
    /// Several faults at one height. It is half of all faults in the runs that have it.
    PileUp,
}

impl Fault {
    pub const ALL: [Self; 14] = [
        Self::Partition,
        Self::OneWay,
        Self::Loss,
        Self::Delay,
        Self::Censor,
        Self::Pause,
        Self::SlowThread,
        Self::Restart,
        Self::PowerCut,
        Self::FailedWrite,
        Self::LostDisk,
        Self::References,
        Self::MissingKey,
        Self::Rotation,
    ];
}

/// The longest that a fault lasts.
pub const LONGEST_FAULT_MS: u64 = 30_000;

impl Simulation {
    /// Runs to the moment of the next fault: mostly into the rounds about a cut-off or an epoch's
    /// start, and otherwise for a random while.
    pub(super) fn take_aim(&mut self, longest_gap: Duration) -> Verdict {
        let (gap, blocks) = (self.rng.up_to(longest_gap), self.genesis.epoch_blocks);
        if self.rng.percent(60) {
            let early = self.rng.number(0..=2);
            let is_near = |world: &Self| {
                let offset = (world.judge.height().0 + early) % blocks;
                offset == 0 || offset == blocks / 2
            };
            self.advance(longest_gap, is_near)?;
        } else {
            self.advance(gap, |_| false)?;
        }
        // Most events are votes, so this mostly stops within a round.
        let mut events = self.rng.index(16 * self.machines.len().pow(2));
        self.advance(gap, |_| events.checked_sub(1).map(|left| events = left).is_none()).map(drop)
    }

    pub(super) fn strike(&mut self, fault: Fault) {
        let longest = self.rng.one_of([300, 1_500, 1_500, 4_000, 4_000, 10_000, LONGEST_FAULT_MS]);
        let lasts = self.rng.millis(20..=longest);
        let one = self.rng.index(self.machines.len());
        let share = self.rng.one_of([0, 20, 40]);
        let group = self.rng.some_of(self.everyone(), share) | one.into();
        let others = self.rng.some_of(self.everyone(), 80);
        self.meddle(one, lasts);
        match fault {
            Fault::Partition => self.impose_for(lasts, Rule::partition(group)),
            Fault::OneWay => {
                let (from, to) = self.rng.one_of([(group, !group), (!group, group)]);
                let effect = self.rng.one_of([Effect::Sever, Effect::Lose(100)]);
                self.impose_for(lasts, Rule::new(from, to, effect));
            }
            Fault::Loss => {
                let effect = Effect::Lose(self.rng.number(2..=60));
                self.impose_for(lasts, Rule::new(others, others, effect));
            }
            Fault::Delay => {
                let most = self.rng.millis(100..=3_000);
                let effect = self.rng.one_of([Effect::Delay(most), Effect::Repeat(4 * most)]);
                let rule = Rule::new(others, group, effect).both_ways();
                let is_of_data = most.as_millis().is_multiple_of(3);
                self.impose_for(lasts, if is_of_data { rule.of_data() } else { rule });
            }
            Fault::Censor => self.censor(group, lasts),
            Fault::Pause => {
                self.pause(group);
                self.after(lasts, move |world| world.resume(group));
            }
            Fault::SlowThread => {
                let slow = (self.rng.one_of(Thread::ALL), self.rng.millis(100..=2_000));
                trace!(self, Story, "{group:?} slow down: {slow:?}");
                group.for_each(|machine| self.machines[machine].slow = Some(slow));
                self.after(lasts, move |world| group.for_each(|it| world.machines[it].slow = None));
            }
            Fault::Restart => {
                self.rng.one_of([Self::stop, Self::kill, Self::cut_power])(self, group);
                self.after(lasts + Duration::from_millis(60), move |world| world.start(group));
            }
            Fault::PowerCut => {
                self.cut_power(self.everyone());
                for machine in self.everyone() {
                    let dark = self.rng.up_to(lasts);
                    self.after(dark, move |world| world.start(machine));
                }
            }
            Fault::FailedWrite => {
                let (disk, writes) = (&mut self.machines[one].disk, self.rng.index(4));
                if self.rng.percent(50) {
                    disk.log.tear_after = Some(writes);
                } else {
                    disk.chain.fail_after(writes);
                }
            }
            Fault::LostDisk => group.for_each(|machine| self.lose_disk(machine, lasts)),
            Fault::References => self.harm_references(group, one, lasts),
            Fault::MissingKey => self.withhold_keys_for(lasts, group),
            Fault::Rotation => {
                let schemes = self.judge.committee().suite;
                let scheme = *self.rng.choose(schemes.schemes()).expect("a suite has a scheme");
                self.register_keys(group, scheme);
            }
            Fault::Takeover => self.unseat_active(lasts),
            Fault::PileUp => self.pile_up(one, lasts),
        }
    }

    /// Lets `victim` get ahead of some peers, or alone hold a certificate. A block or two later it
    /// loses its disk, just as a standby that lags or is fresh takes over and a leader drops out.
    fn pile_up(&mut self, victim: usize, lasts: Duration) {
        use Kind::{Certificate, Commit, Prepare, Sync};
        let (lead, standby) = (self.rng.millis(200..=1_600), self.unserved());
        let laggards = (self.rng.some_of(self.everyone(), 20) | standby) - victim.into();
        let hidden = self.rng.one_of([Prepare, Commit]);
        let rules = [
            Rule::lose(Group::ALL, laggards),
            Rule::lose(Group::ALL, !Group::from(victim)).of_kinds([hidden, Certificate, Sync]),
        ];
        for rule in rules {
            if self.rng.percent(60) {
                let longer = self.rng.one_of([Duration::ZERO, Duration::ZERO, lasts]);
                self.impose_for(lead + longer, rule);
            }
        }
        if self.rng.percent(25) {
            standby.for_each(|machine| self.lose_disk(machine, lead));
        }
        self.after(lead, move |world| {
            if world.rng.percent(70) {
                world.unseat_active(lasts);
            }
            world.lose_disk(victim, lead);
            let leader = world.machine_of(world.judge.state.leaders().of(Round(0)));
            let leader: Group = leader.into_iter().collect();
            match world.rng.index(3) {
                0 => world.withhold_keys_for(lasts, leader),
                1 => {
                    world.kill(leader);
                    world.after(lasts, move |world| world.start(leader));
                }
                _ => {}
            }
        });
    }

    fn harm_references(&mut self, group: Group, one: usize, lasts: Duration) {
        let logs = Vec::from_iter(group.map(|machine| self.machines[machine].disk.chain.log()));
        let (own, harm) = (self.machines[one].disk.chain.log(), self.rng.index(4));
        match harm {
            0 => {
                trace!(self, Story, "the indexes of {group:?} stall");
                logs.iter().for_each(|log| log.stall_index(true));
                self.after(lasts, move |_| logs.iter().for_each(|log| log.stall_index(false)));
            }
            1 => {
                trace!(self, Story, "{group:?} lose their indexes");
                logs.iter().for_each(|log| log.lose_index());
            }
            2 => {
                trace!(self, Story, "the log of references of m{one} is spoilt");
                own.spoil(0);
            }
            _ => {
                self.cut_power(one);
                trace!(self, Story, "m{one} loses the end of its log of references");
                own.cut(self.rng.number(0..=own.size()));
                self.after(lasts, move |world| world.start(one));
                self.impose_for(2 * lasts, Rule::lose(Group::ALL, one).of_log());
            }
        }
    }

    fn withhold_keys_for(&mut self, lasts: Duration, group: Group) {
        let scheme = self.rng.one_of([Scheme::ED25519, Scheme::ML_DSA_65]);
        self.withhold_keys(group, scheme);
        self.after(lasts, move |world| world.return_keys(group));
    }

    fn unseat_active(&mut self, lasts: Duration) {
        let Some(active) = (self.guarded() - self.unserved()).next() else { return };
        if self.rng.percent(20) {
            self.restart_signer(active, None);
        }
        if self.rng.percent(30) {
            self.guarded().for_each(|machine| self.lose_takeover_reply(machine));
        }
        self.unseat(active);
        self.after(lasts, move |world| world.bring_back(active));
    }

    /// Kills, pauses or cuts off the node that a signer serves.
    pub(super) fn unseat(&mut self, active: usize) {
        match self.rng.index(5) {
            0 => self.kill(active),
            1 => self.cut_power(active),
            2 => self.pause(active),
            kind => self.cut_from_signer(active, kind == 3),
        }
    }

    /// Undoes [`Self::unseat`].
    pub(super) fn bring_back(&mut self, machine: usize) {
        self.reconnect_to_signer(machine);
        self.resume(machine);
        self.start(machine);
    }

    fn impose_for(&mut self, lasts: Duration, rule: Rule) {
        let id = self.impose(rule);
        self.after(lasts, move |world| world.lift(id));
    }

    /// Only `favoured` get the votes of one step, and nobody can make up for it.
    fn censor(&mut self, favoured: Group, lasts: Duration) {
        use Kind::{Batch, Certificate, Commit, Prepare, Proposal, Recovery, Skip, Sync};
        let mut kinds =
            vec![self.rng.one_of([Proposal, Prepare, Prepare, Commit, Commit, Skip, Batch])];
        let more = [Certificate, Sync, Recovery, Commit];
        kinds.extend(more.into_iter().filter(|_| self.rng.percent(50)));
        let starved = self.rng.one_of([!favoured, !favoured, favoured, Group::ALL]);
        self.impose_for(lasts, Rule::lose(Group::ALL, starved).of_kinds(kinds));
    }

    /// Mostly within the fault bound even if the chain stalls. Otherwise only while a quorum can
    /// move on without the machine, so that the loss need not count. No disk is lost that holds the
    /// last copy of history.
    fn lose_disk(&mut self, machine: usize, down: Duration) {
        let lately = self.judge.height().back(2);
        if (self.machines_that(|it| it.keeps_history(lately)) - machine.into()).is_empty() {
            return;
        }
        let doubtful = self.doubtful();
        // A standby has forgotten no vote, so runs that pile up faults leave it out.
        let guarded = self.guarded();
        let doubtful = if self.setup.piles_up { doubtful - guarded } else { doubtful | guarded };
        let doubtful = doubtful | machine.into();
        let (now, next) = (self.judge.committee(), self.judge.coming());
        let is_safe =
            [now, next].iter().all(|it| is_under_a_third(self.weight_of(doubtful, it), it));
        let moves_on = is_quorum(self.weight_of(self.voters() - machine.into(), now), now);
        if is_safe || (moves_on && self.rules.iter().next().is_none() && self.rng.percent(30)) {
            let before = self.machines[machine].disk.chain.clone();
            let noticed = self.rng.one_of([Self::wipe, Self::copy_back, Self::lose_record]);
            self.rng.one_of([noticed, Self::restore])(self, machine);
            self.settle_trust(machine, &before);
            self.after(down / 4, move |world| world.start(machine));
            // A node that catches up slowly stays where an old committee's keys can fool it.
            let slow = Rule::lose(Group::ALL, machine);
            match self.rng.index(4) {
                0 => self.impose_for(down, slow.of_kinds([Kind::Sync])),
                1 => self.impose_for(down, slow.of_state()),
                _ => {}
            }
        }
    }

    /// The anchor of a damaged machine mostly survives. Otherwise it is that of the backup, or lost
    /// with the rest, and now and then the operator names a recent checkpoint.
    fn settle_trust(&mut self, machine: usize, before: &MemoryChain) {
        let host = &mut self.machines[machine];
        let backup = host.backup.as_ref().map(|backup| &backup.chain);
        if let Some(source) = self.rng.one_of([Some(before), Some(before), backup, None]) {
            let source = source.backup();
            host.disk.chain = host.disk.chain.clone().with_anchor_of(&source);
        }
        let recent = self.judge.height().back(self.rng.number(3..=15));
        if let Some((header, _)) = self.judge.block(recent).filter(|_| self.rng.percent(20)) {
            host.checkpoint = Some(Checkpoint::of(header));
        }
    }
}
