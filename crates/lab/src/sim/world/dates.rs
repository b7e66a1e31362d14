//! Wall clocks, and the rule that a payment's block has about the true time.

use std::collections::BTreeMap;
use std::time::Duration;

use keyturn_chain::control::Change;
use keyturn_chain::{Ballot, Body, Header, Height, Statement};
use keyturn_crypto::Hash;
use keyturn_governance::Leaders;
use keyturn_protocol::wiring::Mail;
use keyturn_protocol::{Consensus, Message};

use super::{Simulation, trace};
use crate::sim::judge::{Verdict, is_under_a_third, require};
use crate::sim::operators::Goal;
use crate::sim::rng::SimRng;
use crate::sim::{Group, Kind, Seed, Tactic};

/// How far a payment's time may be ahead of the true one.
const MOST_AHEAD: Duration = Duration::from_secs(20);
/// How far it may be behind.
const MOST_BEHIND: Duration = Duration::from_secs(90);

pub(super) struct Dates {
    /// For all that concerns wall clocks, so that they leave a seed's other draws as they are.
    pub rng: SimRng,
    /// How long after the time of genesis the run began.
    launch_delay: Duration,
    /// The true time at which each block was first prepared.
    prepared_ms: BTreeMap<Hash, u64>,
    /// The time to which the operators have agreed to go back, until a block does so.
    set_back_ms: Option<u64>,
}

impl Dates {
    pub fn new(seed: Seed) -> Self {
        let (launch_delay, prepared_ms) = Default::default();
        Self { rng: SimRng::new(Seed(!seed.0)), launch_delay, prepared_ms, set_back_ms: None }
    }
}

pub(super) fn is_clock(message: &Message) -> bool {
    Kind::of(message) == Kind::Clock
}

impl Simulation {
    /// The true time, in milliseconds since 1970.
    pub fn wall_ms(&self) -> u64 {
        self.genesis.time_ms + (self.dates.launch_delay + self.now).as_millis() as u64
    }

    /// Has the network start this long after the time in its genesis.
    pub fn launch_late(&mut self, delay: Duration) {
        assert!(self.now.is_zero(), "the true time never jumps");
        self.dates.launch_delay = delay;
    }

    /// Lets `span` pass on the wall clocks alone, which is all that machines that are off would notice.
    pub fn pass_unseen(&mut self, span: Duration) {
        assert!(self.machines.iter().all(|machine| machine.process.is_none()));
        self.dates.launch_delay += span;
    }

    /// Has the operators propose that the time may fall back to the true one.
    pub fn set_time_back(&mut self) {
        self.dates.set_back_ms = Some(self.wall_ms());
        self.propose(Change::SetTimeBack(self.wall_ms()), None);
    }

    /// A late launch, and one wrong clock that the liars share with those whose clocks are off, so
    /// that they all pull the same way.
    pub(in crate::sim) fn draw_dates(&mut self) {
        if self.dates.rng.percent(10) {
            let delay = Duration::from_secs(self.dates.rng.number(100..=900));
            trace!(self, Story, "the launch is {delay:?} late");
            self.launch_late(delay);
        }
        let suspects = self.wrong_clocks();
        let committee = self.judge.committee();
        if is_under_a_third(self.weight_of(suspects, committee), committee) {
            let offset_ms = self.dates.rng.one_of([-86_400_000, -15_000, 15_000, 86_400_000]);
            trace!(self, Story, "the clocks of {suspects:?} are {offset_ms} ms ahead");
            suspects.for_each(|machine| self.machines[machine].clock.wall_offset_ms = offset_ms);
        }
    }

    pub(in crate::sim) fn draw_set_back(&mut self) {
        if self.dates.rng.percent(10) {
            self.agenda.goals.push_back(Goal::SetTimeBack);
        }
    }

    /// Leaves mail that asks for no action for its thread's next turn, since to wake it would take a draw.
    pub(super) fn post_quietly(&mut self, machine: usize, mail: Mail) {
        if let Some(process) = &mut self.machines[machine].process {
            process.queues.push(mail);
        }
    }

    pub(super) fn note_date_of(&mut self, statement: Statement) {
        if let Ballot::Prepare(block) = statement.ballot {
            let wall_ms = self.wall_ms();
            self.dates.prepared_ms.entry(block).or_insert(wall_ms);
        }
    }

    /// The liars, and the machines whose clocks are off.
    fn wrong_clocks(&self) -> Group {
        self.machines_that(|it| !it.is_honest() || it.clock.wall_offset_ms != 0)
    }

    /// A liar that equivocates tells each peer a clock of its own, or none.
    pub(super) fn tell_clock_as_liar(
        &mut self,
        from: usize,
        receivers: Group,
        (asked_ms, own_ms): (Option<u64>, u64),
    ) {
        let (equivocates, now) = (self.uses(from, Tactic::Equivocate), self.wall_ms());
        let lies = [0, now - 9_000, own_ms, now + 9_000, u64::MAX];
        for to in receivers {
            let wall_ms = if equivocates { self.dates.rng.one_of(lies) } else { own_ms };
            if !(equivocates && self.dates.rng.percent(20)) {
                let timed = asked_ms.map(|asked_ms| Consensus::TimedClock { asked_ms, wall_ms });
                let told = timed.unwrap_or(Consensus::Clock { wall_ms });
                self.transmit(from, to, &Message::Consensus(told));
            }
        }
    }

    /// Judges a block that has just committed, by the time at which it was first prepared.
    pub(super) fn check_date(&mut self, header: &Header, body: &Body) -> Verdict {
        let true_ms = self.dates.prepared_ms.get(&header.hash()).copied();
        let true_ms = true_ms.unwrap_or_else(|| self.wall_ms());
        let Header { height, round, time_ms, .. } = *header;
        let committee = self.judge.committee_at(height);
        let mut earliest_ms = match height.back(1) {
            Height::GENESIS => self.genesis.time_ms,
            parent => self.header_at(parent).time_ms,
        };
        if let Some(&back_ms) = committee.lineage().and_then(|it| it.time_set_backs.get(&height)) {
            let is_agreed = self.dates.set_back_ms.take() == Some(back_ms);
            require!(is_agreed, Dates, "nobody has agreed to set the time back at {height}")?;
            earliest_ms = earliest_ms.min(back_ms);
        }
        let is_proposers = time_ms == earliest_ms.max(body.clock_ms);
        require!(is_proposers, Dates, "the time of block {height} is not its proposer's")?;

        let error = Duration::from_millis(time_ms.abs_diff(true_ms));
        let is_wrong = match time_ms > true_ms {
            true => error > MOST_AHEAD && time_ms > earliest_ms,
            false => error > MOST_BEHIND && round < Leaders::FAST_ROUNDS,
        };
        let is_promised =
            is_under_a_third(self.weight_of(self.wrong_clocks(), committee), committee);
        require!(
            !(is_wrong && is_promised),
            Dates,
            "the time of block {height} is off by {error:?}"
        )
    }
}
