//! Wall clocks, and the rule that a payment's block has about the true time.

use std::collections::BTreeMap;
use std::time::Duration;

use keyturn_chain::{Ballot, Body, Header, Statement};
use keyturn_crypto::Hash;
use keyturn_ledger::{Leaders, RECENT_CLOCKS};
use keyturn_protocol::Message;
use keyturn_protocol::wiring::Mail;

use super::{Simulation, trace};
use crate::sim::judge::{Verdict, is_quorum, is_under_a_third, require};
use crate::sim::rng::SimRng;
use crate::sim::{Kind, Seed};

/// How far a payment's time may be from the true one, on top of the blocks that time trails by.
const TOLERANCE: Duration = Duration::from_secs(90);

pub(super) struct Dates {
    /// For all that concerns wall clocks, so that they leave a seed's other draws as they are.
    pub rng: SimRng,
    /// How long after the time of genesis the run began.
    launch_delay: Duration,
    /// The true time at which each block was first prepared.
    prepared_ms: BTreeMap<Hash, u64>,
    /// Whether the clocks that can be wrong have weighed a third, or been a quorum with one other, or a
    /// round has taken any clock.
    is_excused: bool,
}

impl Dates {
    pub fn new(seed: Seed) -> Self {
        let (launch_delay, prepared_ms, is_excused) = Default::default();
        Self { rng: SimRng::new(Seed(!seed.0)), launch_delay, prepared_ms, is_excused }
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

    /// A late launch, and one wrong clock that the liars share with those whose clocks are off, so
    /// that they all pull the same way.
    pub(in crate::sim) fn draw_dates(&mut self) {
        if self.dates.rng.percent(10) {
            let delay = Duration::from_secs(self.dates.rng.number(100..=900));
            trace!(self, Story, "the launch is {delay:?} late");
            self.launch_late(delay);
        }
        let suspects = self.liars() | self.machines_that(|it| it.clock.wall_offset_ms != 0);
        let committee = self.judge.committee();
        if is_under_a_third(self.weight_of(suspects, committee), committee) {
            let offset_ms = self.dates.rng.one_of([-86_400_000, -15_000, 15_000, 86_400_000]);
            trace!(self, Story, "the clocks of {suspects:?} are {offset_ms} ms ahead");
            suspects.for_each(|machine| self.machines[machine].clock.wall_offset_ms = offset_ms);
        }
    }

    /// Leaves a peer's clock for the replica's next turn, since to wake it would take a draw.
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

    /// Judges a block that has just committed.
    pub(super) fn check_date(&mut self, header: &Header, body: &Body) -> Verdict {
        let (height, committee) = (header.height, self.judge.committee_at(header.height));
        let suspects = self.liars() | self.machines_that(|it| it.clock.wall_offset_ms != 0);
        let true_ms = self.dates.prepared_ms.get(&header.hash()).copied();
        let true_ms = true_ms.unwrap_or_else(|| self.wall_ms());
        let block_time = self.genesis.block_settings(committee).block_time();
        let tolerance = (TOLERANCE + block_time * RECENT_CLOCKS as u32).as_millis() as u64;
        let is_late_round = header.round >= Leaders::FAST_ROUNDS;
        let is_lone_witness = |machine: usize| {
            is_quorum(self.weight_of(suspects | machine.into(), committee), committee)
        };
        let rests_on_one = !suspects.is_empty() && self.everyone().any(is_lone_witness);
        self.dates.is_excused |= rests_on_one
            || !is_under_a_third(self.weight_of(suspects, committee), committee)
            || (is_late_round && body.clock_ms > true_ms + tolerance);
        let is_right = header.time_ms.abs_diff(true_ms) <= tolerance;
        require!(
            is_right || body.transfers.is_empty() || is_late_round || self.dates.is_excused,
            Dates,
            "the payments of block {height} are dated {} ms late",
            i128::from(header.time_ms) - i128::from(true_ms)
        )
    }
}
