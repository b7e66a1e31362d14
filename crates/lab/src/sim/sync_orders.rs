//! For the model check: every order in which a node's disks can finish their writes, with a power cut
//! of all nodes after each.
//!
//! The nodes are whole, so a state cannot be copied. Each is reached by running its steps again.

use std::fmt;
use std::time::Duration;

use keyturn_chain::Height;
use keyturn_crypto::ProtocolVersion;
use keyturn_protocol::Tuning;

use super::machine::Thread;
use super::{Finding, Group, Promise, Seed, Setup, Simulation};

const DISKS: [Thread; 3] = [Thread::Log, Thread::Batches, Thread::Store];
/// In this time, all that needs no disk has happened.
const SETTLING: Duration = Duration::from_millis(40);
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Debug, Clone, Copy)]
pub struct SyncScenario {
    pub validators: usize,
    /// Whether batches are written as they arrive, as they are under load.
    pub writes_ahead: bool,
    /// Whether the first machine's disks take their steps apart from the others'.
    pub has_odd_machine: bool,
    pub steps: usize,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SyncStep {
    /// These machines finish the write that this thread has.
    Finish(Thread, Group),
    /// No write ends for a block's time. That happens once at most.
    Hang,
}

impl fmt::Display for SyncScenario {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { validators, writes_ahead, has_odd_machine, steps } = *self;
        let ahead = if writes_ahead { ", batches written ahead" } else { "" };
        let odd = if has_odd_machine { ", one machine apart" } else { "" };
        write!(
            f,
            "syncs in any order and a power cut (validators {validators}, steps {steps}{ahead}{odd})"
        )
    }
}

impl SyncScenario {
    /// Takes `steps`, cuts the power, and sees the network go on by itself. Returns what else could
    /// have come next.
    pub fn check(&self, steps: &[SyncStep]) -> Result<Vec<SyncStep>, Finding> {
        let mut world = self.start()?;
        for step in steps {
            match *step {
                SyncStep::Finish(thread, group) => group.for_each(|it| world.take_turn(it, thread)),
                SyncStep::Hang => {
                    _ = world
                        .advance(world.genesis.first_block_settings().block_time(), |_| false)?
                }
            }
            self.settle(&mut world)?;
        }
        let hang = (!steps.contains(&SyncStep::Hang)).then_some(SyncStep::Hang);
        let next = self.writes(&world).chain(hang).filter(|_| steps.len() < self.steps).collect();
        world.cut_power(world.everyone());
        world.let_threads_go();
        world.start(world.everyone());
        let goal = world.height() + 3;
        wait(&mut world, "the chain does not go on", |it| it.height() >= goal)?;
        world.verify(Group::ALL).map(|()| next)
    }

    fn start(&self) -> Result<Simulation, Finding> {
        let setup = Setup {
            version: ProtocolVersion::usual(),
            latency: Duration::from_millis(2),
            outliers: false,
            tuning: Tuning {
                recorded_ahead: self.writes_ahead.then_some(1),
                ticks: Some(1),
                ..Tuning::default()
            },
            ..Setup::new(self.validators)
        };
        let mut world = Simulation::with(Seed(1), setup);
        world.set_load(100);
        wait(&mut world, "the chain does not start", |it| it.height() >= Height(3))?;
        world.advance(SETTLING, |_| false)?;
        DISKS.into_iter().for_each(|disk| world.hold(world.everyone(), disk));
        self.settle(&mut world).map(|()| world)
    }

    fn settle(&self, world: &mut Simulation) -> Result<(), Finding> {
        wait(world, "nothing is written", |it| self.writes(it).next().is_some())?;
        world.advance(SETTLING, |_| false).map(drop)
    }

    fn writes(&self, world: &Simulation) -> impl Iterator<Item = SyncStep> {
        let odd = Group::from(0..usize::from(self.has_odd_machine));
        let groups = [odd, world.everyone() - odd];
        let all = DISKS.into_iter().flat_map(move |thread| groups.map(|group| (thread, group)));
        let has_write =
            |machine, thread| world.process(machine).is_some_and(|it| it.queues.has_write(thread));
        all.filter(move |&(thread, group)| group.into_iter().any(|it| has_write(it, thread)))
            .map(|(thread, group)| SyncStep::Finish(thread, group))
    }
}

fn wait(
    world: &mut Simulation,
    failure: &str,
    is_so: impl FnMut(&Simulation) -> bool,
) -> Result<(), Finding> {
    match world.advance(PATIENCE, is_so)? {
        true => Ok(()),
        false => {
            Err(Finding::Violation(Promise::Progress, format!("{failure}: {}", world.standings())))
        }
    }
}
