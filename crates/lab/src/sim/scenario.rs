//! One seeded run: a network, its liars and its operators' goals, a storm of faults, and a calm in
//! which everything must come right.

use std::time::Duration;

use keyturn_chain::control::AccountStatus::{Closed, Frozen, Open};
use keyturn_chain::control::Share;
use keyturn_chain::{Committee, Height};
use keyturn_crypto::{ProtocolVersion, Scheme, Suite};
use keyturn_protocol::{Standing, Tuning};
use keyturn_storage::{ChainReader, MemoryChain};

use super::judge::{Finding, Verdict, is_under_a_third};
use super::machine::Clock;
use super::operators::Goal;
use super::rng::SimRng;
use super::schemes::ML_DSA_87;
use super::storm::Fault;
use super::versions::first_version;
use super::world::trace;
use super::{Effect, Group, Rule, Schemes, Seed, Setup, Simulation, Tactic, Trace};

/// One seed in this many uses the real schemes.
const REAL_SCHEMES_EVERY: u64 = 100;
const LONGEST_STORM: Duration = Duration::from_secs(120);

impl Simulation {
    /// The network of a seed, with no process started.
    pub(super) fn draw(seed: Seed, trace: Trace) -> Self {
        let mut rng = SimRng::new(seed).fork();
        let validators = rng.one_of([4, 4, 4, 5, 6, 7, 7, 10]);
        let heaviest = rng.one_of([1, 1, 3, 7]);
        let setup = Setup {
            weights: (0..validators).map(|_| rng.number(1..=heaviest)).collect(),
            operators: rng.one_of([validators, validators, validators.div_ceil(2)]),
            epoch_blocks: rng.one_of([10, 10, 10, 11, 14]),
            window_blocks: rng.one_of([20, 40]),
            version: first_version(seed),
            loses_claims: rng.one_of([false, seed.0 % 5 == 1]),
            skip_blocks: rng.one_of([15, 30, 200_000]),
            schemes: if seed.0 % REAL_SCHEMES_EVERY == REAL_SCHEMES_EVERY - 1 {
                Schemes::Real
            } else {
                Schemes::StandIn
            },
            latency: Duration::from_millis(rng.one_of([2, 20, 40, 40, 120])),
            outliers: true,
            sync_time: Duration::from_millis([0, 8, 60][seed.0 as usize % 3]),
            tuning: Tuning {
                columns: Some(rng.one_of([1, 1, 2, 3, 3, 4])),
                ticks: Some(rng.one_of([1, 2, 2, 4])),
                keeps: rng.one_of([None, Some(1), Some(400)]),
                reach: rng.one_of([None, Some(Duration::MAX), Some(Duration::MAX)]),
                recorded_ahead: (seed.0 % 4 == 3).then_some(1),
                heavy: (seed.0 % 5 == 2).then_some(true),
                cores: std::num::NonZero::new(seed.0 as u32 % 7),
            },
            piles_up: rng.percent(25),
            trace,
        };
        let mut world = Self::found(seed, setup);
        trace!(world, Story, "{:?}", world.setup);
        if world.rng.percent(world.chance(25, 80)) {
            world.draw_standby();
        }
        if world.rng.percent(65) {
            world.draw_liars();
        }
        world.draw_machines();
        world.draw_dates();
        world.draw_goals();
        world.draw_clients();
        world.draw_raise(seed);
        world.draw_set_back();
        world.draw_way_out(seed);
        world
    }

    /// The percentage of runs or machines that get a feature. Each is rare by itself, so they meet
    /// only where faults pile up.
    fn chance(&self, usually: u64, where_faults_pile_up: u64) -> u64 {
        if self.setup.piles_up { where_faults_pile_up } else { usually }
    }

    /// A standby that takes over lacks certificates, and so counts as faulty for progress.
    fn draw_standby(&mut self) {
        let (committee, machine) = (self.judge.committee(), self.rng.index(self.machines.len()));
        if is_under_a_third(self.weight_of(machine.into(), committee), committee) {
            self.add_standby(machine);
        }
    }

    /// As much weight as stays under a third, with that of a standby.
    fn draw_liars(&mut self) {
        let (committee, mut liars) = (self.judge.committee().clone(), self.guarded());
        for machine in self.rng.shuffled(self.everyone() - self.guarded()) {
            if is_under_a_third(self.weight_of(liars | machine.into(), &committee), &committee) {
                liars = liars | machine.into();
                let mut tactics = Tactic::ALL.to_vec();
                tactics.retain(|_| self.rng.percent(35));
                if self.rng.percent(20) {
                    tactics = vec![Tactic::WithholdVotes, Tactic::IgnoreTwin];
                    tactics.push(self.rng.one_of(Tactic::ALL));
                    let twin = self.add_twin(machine);
                    self.corrupt(twin, [Tactic::OtherSide, Tactic::IgnoreTwin]);
                }
                self.corrupt(machine, tactics);
            }
        }
    }

    /// Skewed clocks, short retention, slow operators, and address lists that lack each other.
    fn draw_machines(&mut self) {
        for machine in self.rng.some_of(self.everyone(), 30) {
            let wall_offset_ms = self.rng.number(0..=200_000_000) as i64 - 100_000_000;
            self.machines[machine].clock =
                Clock { rate: self.rng.number(900_000..=1_100_000), wall_offset_ms };
        }
        let archivist = self.machines.iter().position(|machine| machine.is_honest());
        let pruning = self.rng.some_of(self.everyone(), self.chance(10, 40));
        for machine in pruning - archivist.into_iter().collect() {
            self.machines[machine].body_blocks = Some(15);
        }
        for machine in self.rng.some_of(self.everyone(), 15) {
            self.machines[machine].operator.lags = true;
        }
        if self.rng.percent(15) {
            let stale = self.rng.some_of(self.everyone(), 30);
            self.impose(Rule::new(stale, stale, Effect::Sever));
        }
    }

    /// Only stand-ins can be broken.
    fn draw_forger(&mut self) -> Option<Scheme> {
        if self.setup.schemes == Schemes::Real || self.rng.percent(50) {
            return None;
        }
        let scheme = self.rng.one_of([Scheme::ED25519, Scheme::ED25519, Scheme::ML_DSA_65]);
        let forks = scheme == Scheme::ED25519 && self.rng.percent(60);
        let forks_from = Height(self.rng.number(0..=12));
        self.break_scheme(scheme, forks.then_some(forks_from));
        Some(scheme)
    }

    /// Both migrations, and some of what else a proposal can change.
    fn draw_goals(&mut self) {
        let broken = self.draw_forger();
        let window = self.rng.one_of([0, 1, 2, Committee::LATE_KEY_EPOCHS]);
        let mut goals = vec![Goal::SuiteWithWindow(Suite::HYBRID, window)];
        // A break of ML-DSA alone is survived only in the hybrid era.
        goals.extend((broken != Some(Scheme::ML_DSA_65)).then_some(Goal::Suite(Suite::LATTICE)));
        if broken != Some(Scheme::ML_DSA_65) && self.rng.percent(10) {
            let both = Suite::new([Scheme::ML_DSA_65, ML_DSA_87]).expect("they are in order");
            goals.extend([Goal::Suite(both), Goal::Suite(Suite::single(ML_DSA_87))]);
        }
        let [closed, frozen, open] = [Closed, Frozen, Open].map(Goal::ClassicalAccounts);
        // To unfreeze accounts gives up P6 for their money.
        let last = if broken.is_some() { Goal::Parameters } else { open };
        let mut from = 0;
        for goal in [closed, Goal::Parameters, frozen, Goal::Grants, last] {
            if self.rng.percent(25) {
                from += self.rng.index(goals.len() + 1 - from) + 1;
                goals.insert(from - 1, goal);
            }
        }
        if self.rng.percent(30) {
            goals.insert(self.rng.index(goals.len() + 1), Goal::Members);
        }
        let is_tidy = self.machines.iter().all(|it| it.is_honest() && !it.operator.lags);
        self.agenda.min_ready = (!is_tidy || self.rng.percent(50)).then_some(Share::LEAST_READY);
        self.agenda.goals = goals.into();
        self.agenda.sloth = self.rng.one_of([0, 60, 90]);
        self.agenda.regrets = self.rng.percent(20);
        (self.agenda.tends_keys, self.agenda.resumes) = (true, true);
    }

    /// Runs the seed's whole story, and holds it against every promise.
    pub(super) fn play(&mut self) -> Verdict {
        self.clients.percent = self.rng.one_of([5, 20, 40]);
        self.clients.key_percent = self.rng.one_of([0, 2, 10]);
        self.clients.bulk_percent = self.rng.one_of([0, 20, 60]);
        self.start(self.everyone());
        match self.storm().and_then(|()| self.calm()).and_then(|()| self.learn_from_disks()) {
            Ok(()) => self.verify(Group::ALL).and_then(|()| self.draw_aftershock()),
            Err(violation @ Finding::Violation(..)) => Err(violation),
            // No promise can be broken yet, so every disk that holds a block must pass too.
            Err(early_end) => {
                let is_whole = |chain: &MemoryChain| {
                    chain.extent().headers > Height::GENESIS && chain.gap().is_none()
                };
                let begun = self.machines_that(|it| is_whole(&it.disk.chain));
                self.verify(begun).and(Err(early_end))
            }
        }
    }

    /// Each run has only some kinds of fault, so that no kind always hides another.
    fn storm(&mut self) -> Verdict {
        let mut faults = self.rng.shuffled(Fault::ALL);
        faults.truncate(self.rng.one_of([2, 3, 5, 8, Fault::ALL.len()]));
        faults.extend((!self.guarded().is_empty()).then_some(Fault::Takeover));
        if self.setup.piles_up {
            faults.extend(vec![Fault::PileUp; faults.len()]);
        }
        let longest_gap = Duration::from_secs(self.rng.one_of([1, 3, 6, 12]));
        let end = self.rng.up_to(LONGEST_STORM / 2) + LONGEST_STORM / 2;
        let mut loses_keys = self.rng.percent(self.chance(15, 50));
        // These keep the backup of their first day, so they may return to an era that is broken by then.
        let careless = self.rng.some_of(self.everyone(), 30);
        careless.for_each(|machine| self.back_up(machine));
        while self.now < end && !self.agenda.is_done() {
            self.take_aim(longest_gap)?;
            let (fault, machine) =
                (self.rng.index(faults.len()), self.rng.index(self.machines.len()));
            if !careless.contains(machine) {
                self.back_up(machine);
            }
            self.strike(faults[fault]);
            if loses_keys && self.rng.percent(10) && self.machines[machine].is_honest() {
                self.lose_keys(machine);
                self.agenda.goals.push_back(Goal::Keys(machine));
                loses_keys = false;
            }
            if self.rng.percent(20) {
                self.revive(machine.into());
            }
        }
        Ok(())
    }

    /// Upgrades and restarts the machines that have exited, and restarts liars that no longer sign.
    pub(super) fn revive(&mut self, group: Group) {
        for machine in group {
            let standing = self.process(machine).map(|process| &process.status.standing);
            let is_old = self.machines[machine].binary < self.judge.coming().version;
            if standing == Some(&Standing::Twin) {
                self.kill(machine);
            } else if standing.is_none() && is_old {
                self.machines[machine].binary = ProtocolVersion::newest();
            }
            self.start(machine);
        }
    }
}
