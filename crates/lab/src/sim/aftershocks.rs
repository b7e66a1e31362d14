//! The last part of some seeded runs: one fault that does harm only if it lasts, or meets a bare quorum.
//! The liars are down, so that the rest must go on by themselves.

use std::time::Duration;

use keyturn_chain::Height;
use serde::Serialize;

use super::judge::{Verdict, is_quorum, is_under_a_third, require};
use super::world::{PATIENCE, trace};
use super::{Effect, Group, Rule, Simulation};

/// Long enough for a queue, or a wait that feeds on itself, to outgrow the patience.
const BUILD_UP: Duration = Duration::from_secs(100);
const SLOW_CLOCK_MS: i64 = -3_600_000;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Aftershock {
    /// Two members of a bare quorum cannot reach each other.
    LostLink,
    /// A validator signs more slowly than blocks come, and is then needed.
    SlowSigner,
    /// A machine that its validator has left runs beside the new one.
    LeftMachine,
}

impl Simulation {
    pub(super) fn draw_aftershock(&mut self) -> Verdict {
        use Aftershock::{LeftMachine, LostLink, SlowSigner};
        let kind = self.rng.one_of([LostLink, SlowSigner, LeftMachine, LeftMachine]);
        let Some(one) = self.rng.choose(self.able() - self.guarded()) else { return Ok(()) };
        let can_be_spared = self.decides(self.able() - one.into());
        let is_possible = match kind {
            LostLink => self.decides(self.able()) && self.keeps_time_without(Group::default()),
            SlowSigner | LeftMachine => can_be_spared,
        };
        if !is_possible || !self.rng.percent(60) {
            return Ok(());
        }
        trace!(self, Story, "an aftershock at m{one}: {kind:?}");
        (self.aftershock, self.agenda.resumes) = (Some(kind), false);
        self.kill(self.liars());
        self.machines.iter_mut().for_each(|machine| machine.disk.call_off_failures());
        match kind {
            LostLink => self.lose_a_link(one),
            SlowSigner => self.sign_slowly(one),
            LeftMachine => self.leave_a_machine(one),
        }
    }

    /// A third member must be left to pass certificates on.
    fn lose_a_link(&mut self, one: usize) -> Verdict {
        let quorum = self.leave_a_bare_quorum(one);
        let other = self.rng.choose(quorum - one.into()).filter(|_| quorum.count() > 2);
        other.into_iter().for_each(|other| {
            self.impose(Rule::new(one, other, Effect::Sever).both_ways());
        });
        if self.keeps_time_without(one.into()) && self.rng.percent(30) {
            self.set_wall_clocks(one, SLOW_CLOCK_MS);
        }
        self.require_blocks_for(BUILD_UP)?;
        // Each end of the link loses the rounds that it leads, but no wait may have grown.
        let due = self.judge.height() + 4;
        let has_pace = self.advance(PATIENCE, |world| world.judge.height() >= due)?;
        require!(has_pace, Progress, "a lost link has slowed the blocks: {}", self.standings())
    }

    fn sign_slowly(&mut self, one: usize) -> Verdict {
        self.kill(one);
        self.add_standby(one);
        self.start(one);
        self.require_vote_of(one)?;
        self.machines[one].signing_time = self.rng.millis(100..=500);
        self.require_blocks_for(BUILD_UP)?;
        self.leave_a_bare_quorum(one);
        self.require_blocks_for(PATIENCE)
    }

    /// Then the chain halts and both machines start again, or another validator loses its record.
    fn leave_a_machine(&mut self, left: usize) -> Verdict {
        self.kill(left);
        let moved = self.copy_home(left);
        let lag = Effect::Lag(self.rng.millis(0..=100));
        let farther = self.rng.one_of([moved, moved, left]);
        self.impose(Rule::new(farther, Group::ALL, lag));
        self.start(moved);
        self.require_vote_of(moved)?;
        self.require_height(self.judge.height() + 3)?;
        let others = self.able() - self.guarded() - moved.into();
        let spare = others.filter(|&it| self.decides(self.able() - it.into()));
        let spare = Vec::from_iter(spare);
        if let Some(victim) = self.rng.choose(spare).filter(|_| self.rng.percent(50)) {
            self.start(left);
            self.require_height(self.judge.height() + 3)?;
            self.lose_record(victim);
            self.start(victim);
            return self.require_vote_of(victim);
        }
        let quorum = self.leave_a_bare_quorum(moved);
        if self.decides(quorum - moved.into()) {
            return Ok(());
        }
        self.kill(moved);
        let down = self.rng.millis(3_000..=10_000);
        self.advance(down, |_| false)?;
        self.start([left, moved]);
        self.require_height(self.judge.height() + 3)
    }

    fn able(&self) -> Group {
        self.honest() & self.voters()
    }

    /// Whether wrong clocks weigh under a third with those of `group`. Otherwise a height may take seven rounds.
    fn keeps_time_without(&self, group: Group) -> bool {
        let wrong = self.machines_that(|it| it.clock.wall_offset_ms != 0) & self.honest();
        let committee = self.judge.committee();
        is_under_a_third(self.weight_of(wrong | group, committee), committee)
    }

    fn decides(&self, group: Group) -> bool {
        let committees = [self.judge.committee(), self.judge.coming()];
        committees.into_iter().all(|it| is_quorum(self.weight_of(group, it), it))
    }

    /// Kills all that a quorum with `kept` can do without, and returns that quorum.
    fn leave_a_bare_quorum(&mut self, kept: usize) -> Group {
        let mut quorum = self.able() | kept.into();
        for machine in self.rng.shuffled(quorum - self.guarded() - kept.into()) {
            if self.decides(quorum - machine.into()) {
                quorum = quorum - machine.into();
                self.kill(machine);
            }
        }
        quorum
    }

    fn require_vote_of(&mut self, machine: usize) -> Verdict {
        let votes = self.advance(PATIENCE, |world| world.voters().contains(machine))?;
        require!(votes, Progress, "m{machine} does not come to vote: {}", self.standings())
    }

    fn require_height(&mut self, height: Height) -> Verdict {
        while self.judge.height() < height {
            let tip = self.judge.height();
            let has_block = self.advance(PATIENCE, |world| world.judge.height() > tip)?;
            require!(has_block, Progress, "no block follows {tip}: {}", self.standings())?;
        }
        Ok(())
    }

    fn require_blocks_for(&mut self, span: Duration) -> Verdict {
        let end = self.now + span;
        while self.now < end {
            self.require_height(self.judge.height().next())?;
        }
        Ok(())
    }
}
