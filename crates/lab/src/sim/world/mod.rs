//! The simulated world: its state and its clock.

mod controls;
mod dates;
mod links;
mod observe;
mod progress;
mod seats;
mod signer;
mod threads;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::fmt;
use std::time::Duration;

use keyturn_chain::{Committee, Genesis, Height, SeatId, ValidatorId};
use keyturn_crypto::{Keyring, ProtocolVersion};
use keyturn_protocol::{Dialect, Message, Standing};
use keyturn_storage::Pool;

pub(super) use self::controls::SNAPSHOT_WORK;
use self::links::Mesh;
pub(super) use self::progress::PATIENCE;
use self::progress::Watch;
pub(super) use self::signer::{Remote, SharedSigner};
use super::clients::Clients;
use super::disk::{Disk, MemoryLog};
use super::judge::{Finding, Judge, Verdict, require, weight_where};
use super::liar::Forger;
use super::machine::{Clock, Machine, Process, Thread};
use super::network::Rules;
use super::operators::{Agenda, Operator};
use super::rng::SimRng;
use super::{Group, Seed, Setup};

/// The period of all that polls: links, clients, operators and the watch on progress.
const TICK: Duration = Duration::from_millis(100);
/// A run has run away if this many events take less than this much simulated time. A usual one takes
/// several minutes for them.
const RUNAWAY_EVENTS: u64 = 1_000_000;
const RUNAWAY_SPAN: Duration = Duration::from_secs(10);

/// Writes a line of the trace, if the run tells that much.
macro_rules! trace {
    ($world:expr, $level:ident, $($words:tt)*) => {
        if $world.setup.trace >= $crate::sim::Trace::$level {
            $world.tell(format_args!($($words)*));
        }
    };
}
pub(super) use trace;

/// A network of real replicas, executors and ledgers, on simulated machines in simulated time.
///
/// It must stay on the thread that made it, which it has given its signature schemes.
pub struct Simulation {
    pub(super) setup: Setup,
    pub(super) genesis: Genesis,
    pub(super) rng: SimRng,
    pub(super) now: Duration,
    pub(super) machines: Vec<Machine>,
    pub(super) rules: Rules,
    pub(super) judge: Judge,
    pub(super) clients: Clients,
    pub(super) agenda: Agenda,
    pub(super) forger: Option<Forger>,
    /// Whether a seed's liars may fill blocks in its trial of P7.
    pub(super) has_full_blocks: bool,
    /// The fault with which a seeded run has ended, if any.
    pub(super) aftershock: Option<super::Aftershock>,
    /// The first finding ends the run.
    pub(super) finding: Option<Finding>,
    /// The actions that wait for their time.
    pub(super) pending_calls: usize,
    /// These threads of these machines run only when they are told to.
    pub(super) held_threads: Vec<(usize, Thread)>,
    dates: dates::Dates,
    /// It spares each disk a tree and an index of its own over the same references.
    references: Pool,
    mesh: Mesh,
    watch: Watch,
    timeline: Timeline,
    /// Depends on the order and time of every event so far.
    pub(super) fingerprint: u64,
    /// The id of each start of a guard, and its validator.
    guard_starts: BTreeMap<SeatId, ValidatorId>,
}

enum Event {
    Tick,
    Run { machine: usize, life: u64, thread: Thread },
    Deliver { from: usize, to: usize, link: u64, message: Message },
    Call(Box<dyn FnOnce(&mut Simulation)>),
}

/// Events by time, and then in the order in which they were planned.
#[derive(Default)]
struct Timeline {
    /// Each event's time, its number and its slot.
    queue: BinaryHeap<Reverse<(Duration, u64, usize)>>,
    slots: Vec<Option<Event>>,
    free_slots: Vec<usize>,
    planned: u64,
    /// The events that have happened since `counted_from`.
    counted: u64,
    counted_from: Duration,
}

impl Timeline {
    fn plan(&mut self, time: Duration, event: Event) {
        self.planned += 1;
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(event);
        self.queue.push(Reverse((time, self.planned, slot)));
    }

    fn pop(&mut self) -> (Duration, Event) {
        let Reverse((time, _, slot)) = self.queue.pop().expect("a tick is always planned");
        self.free_slots.push(slot);
        (time, self.slots[slot].take().expect("a planned event is in its slot"))
    }

    fn count_event(&mut self, now: Duration) -> Verdict {
        if now >= self.counted_from + RUNAWAY_SPAN {
            (self.counted, self.counted_from) = (0, now);
        }
        self.counted += 1;
        require!(
            self.counted < RUNAWAY_EVENTS,
            Soundness,
            "the run has run away: {RUNAWAY_EVENTS} events within {RUNAWAY_SPAN:?}"
        )
    }
}

impl Simulation {
    /// The network at genesis, with no process started.
    pub fn found(seed: Seed, setup: Setup) -> Self {
        setup.schemes.use_on_this_thread();
        let mut rng = SimRng::new(seed);
        let founding = setup.found(&mut rng);
        let mut world = Self {
            judge: Judge::new(&founding.genesis, founding.state.clone(), founding.funds()),
            clients: Clients::new(&founding, seed),
            genesis: founding.genesis.clone(),
            setup,
            rng,
            now: Duration::ZERO,
            machines: Vec::new(),
            rules: Rules::default(),
            agenda: Agenda::default(),
            forger: None,
            has_full_blocks: true,
            aftershock: None,
            finding: None,
            pending_calls: 0,
            held_threads: Vec::new(),
            dates: dates::Dates::new(seed),
            references: Pool::default(),
            mesh: Mesh::default(),
            watch: Watch::default(),
            timeline: Timeline::default(),
            fingerprint: 0,
            guard_starts: BTreeMap::new(),
        };
        for (id, key) in (0..).zip(founding.validators) {
            let machine = world.add_machine(ValidatorId(id), Keyring(vec![key]));
            let disk = &mut world.machines[machine].disk;
            disk.log = MemoryLog::unused();
            disk.chain.put_snapshot(Height::GENESIS, founding.state.freeze().into_parts());
        }
        world.timeline.plan(TICK, Event::Tick);
        world
    }

    /// Adds a machine with an empty disk, and no process started.
    pub(super) fn add_machine(&mut self, validator: ValidatorId, keyring: Keyring) -> usize {
        self.machines.push(Machine {
            validator,
            operator: Operator::new(keyring.clone()),
            keyring,
            binary: ProtocolVersion::newest(),
            dialect: Dialect::NEWEST,
            body_blocks: None,
            checkpoint: None,
            disk: self.empty_disk(),
            backup: None,
            damaged_at: None,
            may_forget: false,
            has_stale_mark: false,
            clock: Clock::TRUE,
            slow: None,
            signing_time: Duration::ZERO,
            liar: None,
            signer: None,
            process: None,
        });
        self.machines.len() - 1
    }

    pub(super) fn empty_disk(&self) -> Disk {
        Disk::empty(&self.genesis, &self.references)
    }

    /// Does `action` once `delay` has passed.
    pub fn after(&mut self, delay: Duration, action: impl FnOnce(&mut Self) + 'static) {
        self.pending_calls += 1;
        self.timeline.plan(self.now + delay, Event::Call(Box::new(action)));
    }

    /// Runs until `is_done`, for at most `limit`, and says whether it got there.
    pub(super) fn advance(
        &mut self,
        limit: Duration,
        mut is_done: impl FnMut(&Self) -> bool,
    ) -> Result<bool, Finding> {
        let end = self.now + limit;
        loop {
            if let Some(finding) = &self.finding {
                return Err(finding.clone());
            } else if is_done(self) {
                return Ok(true);
            } else if self.now >= end {
                return Ok(false);
            }
            self.step();
        }
    }

    fn step(&mut self) {
        let event;
        (self.now, event) = self.timeline.pop();
        let verdict = self.timeline.count_event(self.now);
        self.check(verdict);
        let moment = self.now.as_micros() as u64 ^ self.timeline.planned;
        self.fingerprint = self.fingerprint.rotate_left(7) ^ moment;
        match event {
            Event::Run { machine, life, thread } => self.run_thread(machine, life, thread),
            Event::Deliver { from, to, link, message } => self.deliver(from, to, link, message),
            Event::Call(action) => {
                self.pending_calls -= 1;
                action(self);
            }
            Event::Tick => {
                self.tend_signers();
                self.tend_links();
                self.tend_clients();
                self.tend_operators();
                self.tend_forger();
                self.tend_thief();
                self.watch_progress();
                self.timeline.plan(self.now + TICK, Event::Tick);
            }
        }
    }

    pub(super) fn check(&mut self, verdict: Result<(), Finding>) {
        if let (Err(finding), None) = (verdict, &self.finding) {
            trace!(self, Story, "{finding}");
            self.finding = Some(finding);
        }
    }

    pub(super) fn tell(&self, line: fmt::Arguments<'_>) {
        keyturn::output::progress(format_args!("{:10.4} {line}", self.now.as_secs_f64()));
    }

    pub(super) fn machines_that(&self, is_so: impl Fn(&Machine) -> bool) -> Group {
        (0..self.machines.len()).filter(|&machine| is_so(&self.machines[machine])).collect()
    }

    /// The first machine that runs `validator`.
    pub(super) fn machine_of(&self, validator: ValidatorId) -> Option<usize> {
        self.machines.iter().position(|machine| machine.validator == validator)
    }

    pub(super) fn everyone(&self) -> Group {
        (0..self.machines.len()).into()
    }

    pub(super) fn honest(&self) -> Group {
        self.machines_that(Machine::is_honest)
    }

    pub(super) fn liars(&self) -> Group {
        self.everyone() - self.honest()
    }

    /// The machines whose running process votes.
    pub(super) fn voters(&self) -> Group {
        self.machines_that(|it| {
            it.running().is_some_and(|it| it.status.standing == Standing::Voting)
        })
    }

    pub(super) fn process(&self, machine: usize) -> Option<&Process> {
        self.machines[machine].process.as_ref()
    }

    /// The weight in `committee` of the validators that `group` runs. Twins count once.
    pub(super) fn weight_of(&self, group: Group, committee: &Committee) -> u64 {
        let runs = |id| group.into_iter().any(|machine| self.machines[machine].validator == id);
        weight_where(committee, |member| runs(member.id))
    }
}
