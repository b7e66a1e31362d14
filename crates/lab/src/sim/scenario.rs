//! One seeded run: a network, its liars and its operators' goals, a storm of faults, and a calm in
//! which everything must come right.

use std::time::Duration;

use keyturn_chain::Height;
use keyturn_chain::control::Share;
use keyturn_crypto::{ProtocolVersion, Scheme, Suite};
use keyturn_protocol::Standing;

use super::dice::Dice;
use super::judge::{Verdict, is_quorum, is_under_a_third, require};
use super::machine::{Clock, Machine};
use super::operators::Goal;
use super::storm::{Fault, LONGEST_FAULT};
use super::world::trace;
use super::{Group, Rule, Schemes, Seed, Setup, Simulation, Tactic, Trace};

/// One seed in this many uses the real schemes.
const REAL_SCHEMES_EVERY: u64 = 100;
const LONGEST_STORM: Duration = Duration::from_secs(120);
/// In the calm, each goal and then the last stragglers get this long.
const CALM_PATIENCE: Duration = Duration::from_secs(180);
const ML_DSA_87: Scheme = Scheme(3);

impl Simulation {
    /// The network of a seed, with no process started.
    pub(super) fn draw(seed: Seed, trace: Trace) -> Self {
        let mut dice = Dice::new(seed).fork();
        let validators = dice.one_of([4, 4, 4, 5, 6, 7, 7, 10]);
        let heaviest = dice.one_of([1, 1, 3, 7]);
        let setup = Setup {
            weights: (0..validators).map(|_| dice.number(1..=heaviest)).collect(),
            operators: dice.one_of([validators, validators, validators.div_ceil(2)]),
            epoch_blocks: dice.one_of([10, 10, 10, 11, 14]),
            window_blocks: dice.one_of([20, 40]),
            schemes: if seed.0 % REAL_SCHEMES_EVERY == REAL_SCHEMES_EVERY - 1 {
                Schemes::Real
            } else {
                Schemes::StandIn
            },
            latency: Duration::from_millis(dice.one_of([2, 20, 40, 40, 120])),
            trace,
        };
        let mut world = Self::found(seed, setup);
        trace!(world, Story, "{:?}", world.setup);
        if world.dice.percent(65) {
            world.draw_liars();
        }
        world.draw_machines();
        world.draw_goals();
        world
    }

    /// As much weight as stays under a third.
    fn draw_liars(&mut self) {
        let (committee, mut liars) = (self.judge.committee().clone(), Group::default());
        for machine in self.dice.shuffled(self.everyone()) {
            if is_under_a_third(self.weight_of(liars | machine.into(), &committee), &committee) {
                liars = liars | machine.into();
                let mut tactics = Tactic::ALL.to_vec();
                tactics.retain(|_| self.dice.percent(35));
                if self.dice.percent(20) {
                    tactics.push(Tactic::WithholdVotes);
                    let twin = self.add_twin(machine);
                    self.corrupt(twin, [Tactic::OtherSide]);
                }
                self.corrupt(machine, tactics);
            }
        }
    }

    /// Skewed clocks, short retention, slow operators, and address lists that lack each other.
    fn draw_machines(&mut self) {
        for machine in self.dice.some_of(self.everyone(), 30) {
            let wall_offset_ms = self.dice.number(0..=200_000_000) as i64 - 100_000_000;
            self.machines[machine].clock =
                Clock { rate: self.dice.number(900_000..=1_100_000), wall_offset_ms };
        }
        for machine in self.dice.some_of(self.everyone(), 10) - 0.into() {
            self.machines[machine].body_blocks = Some(15);
        }
        for machine in self.dice.some_of(self.everyone(), 15) {
            self.machines[machine].operator.lags = true;
        }
        if self.dice.percent(15) {
            let stale = self.dice.some_of(self.everyone(), 30);
            self.impose(Rule::new(stale, stale, super::Effect::Sever));
        }
    }

    fn draw_goals(&mut self) {
        let mut goals = vec![Goal::Suite(Suite::HYBRID), Goal::Suite(Suite::LATTICE)];
        if ProtocolVersion::newest() > ProtocolVersion::FIRST && self.dice.percent(20) {
            goals.insert(self.dice.index(3), Goal::Version(ProtocolVersion::newest()));
            if self.dice.percent(40) {
                let both = Suite::new([Scheme::ML_DSA_65, ML_DSA_87]).expect("they are in order");
                goals.extend([Goal::Suite(both), Goal::Suite(Suite::single(ML_DSA_87))]);
            }
            for machine in self.dice.some_of(self.everyone(), 30) {
                self.machines[machine].binary = ProtocolVersion::FIRST;
            }
        }
        if self.dice.percent(30) {
            goals.insert(self.dice.index(goals.len() + 1), Goal::Members);
        }
        let is_tidy = self.machines.iter().all(|it| it.is_honest() && !it.operator.lags);
        self.agenda.min_ready = (!is_tidy || self.dice.percent(50)).then_some(Share::LEAST_READY);
        self.agenda.goals = goals.into();
        (self.agenda.tends_keys, self.agenda.resumes) = (true, true);
    }

    /// Runs the seed's whole story, and holds it against every promise.
    pub(super) fn play(&mut self) -> Verdict {
        self.clients.percent = self.dice.one_of([5, 20, 40]);
        self.start(self.everyone());
        self.storm()?;
        self.calm()?;
        self.verify()
    }

    /// Each run has only some kinds of fault, so that no kind always hides another.
    fn storm(&mut self) -> Verdict {
        let mut faults = self.dice.shuffled(Fault::ALL);
        faults.truncate(self.dice.one_of([2, 3, 5, 8, Fault::ALL.len()]));
        let longest_gap = Duration::from_secs(self.dice.one_of([1, 3, 6, 12]));
        let end = self.dice.up_to(LONGEST_STORM / 2) + LONGEST_STORM / 2;
        let mut loses_keys = self.dice.percent(15);
        while self.now < end && !self.agenda.is_done() {
            self.take_aim(longest_gap)?;
            let (fault, machine) =
                (self.dice.index(faults.len()), self.dice.index(self.machines.len()));
            self.back_up(machine);
            self.strike(faults[fault]);
            if loses_keys && self.dice.percent(10) && self.machines[machine].is_honest() {
                self.lose_keys(machine);
                self.agenda.goals.push_back(Goal::Keys(machine));
                loses_keys = false;
            }
            if self.dice.percent(20) {
                self.revive(machine.into());
            }
        }
        Ok(())
    }

    /// Upgrades and restarts the machines that have exited, and restarts liars that no longer sign.
    fn revive(&mut self, group: Group) {
        for machine in group {
            let standing = self.process(machine).map(|process| &process.status.standing);
            let is_old =
                self.machines[machine].binary < self.judge.state.governance().upcoming().version;
            if standing == Some(&Standing::Twin) {
                self.kill(machine);
            } else if standing.is_none() && is_old {
                self.machines[machine].binary = ProtocolVersion::newest();
            }
            self.start(machine);
        }
    }

    fn calm(&mut self) -> Verdict {
        trace!(self, Story, "the storm is over");
        self.advance(2 * LONGEST_FAULT, |world| world.pending_calls == 0)?;
        self.heal();
        for machine in self.everyone() {
            let Machine { operator, binary, process, .. } = &mut self.machines[machine];
            operator.lags = false;
            if std::mem::replace(binary, ProtocolVersion::newest()) < *binary && process.is_some() {
                self.kill(machine);
            }
        }
        self.clients.percent = self.clients.percent.min(10);
        let mut stage = (self.agenda.goals.len(), self.now);
        let mut steady_from = None;
        while !self.has_settled() {
            self.revive(self.everyone());
            self.mend();
            if self.agenda.goals.len() < stage.0 {
                stage = (self.agenda.goals.len(), self.now);
            }
            let open = self.agenda.goals.front();
            let is_late = self.now > stage.1 + CALM_PATIENCE;
            require!(!is_late, Progress, "the calm does not bring {open:?}: {}", self.standings())?;
            if self.agenda.is_done() && self.all_vote() {
                steady_from.get_or_insert(self.judge.height());
                self.clients.percent = 0;
            }
            self.advance(Duration::from_millis(500), |_| false)?;
        }
        let lost =
            self.clients.expired.iter().find(|&&at| steady_from.is_some_and(|from| at >= from));
        require!(lost.is_none(), Progress, "a payment of height {lost:?} expired in the calm")
    }

    /// Liars may have helped to activate a committee that needs them, and keys may be gone that it
    /// needs. Nothing is promised then, so the liars relent and the keys turn up.
    fn mend(&mut self) {
        let committees = [self.judge.committee(), self.judge.state.governance().upcoming()];
        let able = |committee| {
            self.machines_that(|it| it.is_honest() && it.signer_in(committee).is_some())
        };
        let lacks_quorum = committees.iter().any(|it| !is_quorum(self.weight_of(able(it), it), it));
        let is_short = self.agenda.min_ready.is_none() && able(committees[0]) != self.everyone();
        for machine in self.everyone() {
            let host = &self.machines[machine];
            if lacks_quorum && host.liar.as_ref().is_some_and(|liar| !liar.tactics.is_empty()) {
                self.corrupt(machine, []);
            }
            if lacks_quorum || is_short {
                self.find_lost_keys(machine);
            }
            let member = self.judge.committee().member(self.machines[machine].validator);
            let is_stranded = member.is_some_and(|member| member.keys.suite().is_none());
            if is_stranded
                && !self.agenda.goals.contains(&Goal::Keys(machine))
                && self.machine_of(self.machines[machine].validator) == Some(machine)
            {
                let place = self.agenda.goals.len().min(1);
                self.agenda.goals.insert(place, Goal::Keys(machine));
            }
        }
    }

    fn all_vote(&self) -> bool {
        self.machines.iter().filter(|machine| machine.is_honest()).all(|machine| {
            machine.running().is_some_and(|process| {
                matches!(process.status.standing, Standing::Voting | Standing::NotAMember)
                    && process.status.caught_up
                    && !(process.status.record_lost && process.status.standing == Standing::Voting)
                    && process.height().next() >= self.judge.height()
            })
        })
    }

    fn has_settled(&self) -> bool {
        self.agenda.is_done()
            && self.all_vote()
            && self.clients.percent == 0
            && self.clients.are_done()
    }

    /// Audits every honest disk, and looks for every acknowledged payment.
    pub(super) fn verify(&mut self) -> Verdict {
        self.check_acknowledgements()?;
        let tip = self.judge.height();
        let mut honest = self.machines.iter().filter(|machine| machine.is_honest());
        honest.try_for_each(|machine| self.judge.audit(&machine.disk.chain, tip.max(Height(1))))
    }
}
