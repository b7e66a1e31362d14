//! The end of a seeded run: the faults stop, the liars go on, and everything must come right.

use std::time::Duration;

use keyturn_chain::{Ballot, Committee, Height};
use keyturn_crypto::ProtocolVersion;
use keyturn_protocol::Standing;
use keyturn_storage::ChainReader;

use super::judge::{Finding, Verdict, is_quorum, require};
use super::machine::Machine;
use super::storm::LONGEST_FAULT_MS;
use super::world::trace;
use super::{Group, Kind, Rule, Simulation};

/// Each of the operators' goals, and then the last stragglers, get this long.
const PATIENCE: Duration = Duration::from_secs(180);
/// A goal that takes this long may need the keys that were lost.
const SEARCH_AFTER: Duration = Duration::from_secs(40);
/// A standby votes this soon after the active node has failed.
const TAKEOVER: Duration = Duration::from_secs(5);
const STEP: Duration = Duration::from_millis(500);

impl Simulation {
    pub(super) fn calm(&mut self) -> Verdict {
        trace!(self, Story, "the storm is over");
        self.advance(Duration::from_millis(2 * LONGEST_FAULT_MS), |world| {
            world.pending_calls == 0
        })?;
        self.heal();
        self.let_claims_through();
        self.kill(self.machines_that(|machine| machine.binary < ProtocolVersion::newest()));
        for machine in &mut self.machines {
            (machine.binary, machine.operator.lags) = (ProtocolVersion::newest(), false);
        }
        self.clients.percent = self.clients.percent.min(10);
        while !self.agenda.is_done() {
            let goals = self.agenda.goals.clone();
            self.settle("the next goal", |world| world.agenda.goals != goals)?;
        }
        self.settle("every node back", |world| world.all_are_back(world.judge.height().back(1)))?;
        self.check_takeover()?;
        let steady_from = self.judge.height();
        self.settle("a few more blocks", |world| world.judge.height() > steady_from + 2)?;
        self.clients.percent = 0;
        self.settle("every payment", |world| world.clients.are_done())?;
        let lost = self.clients.expired.iter().find(|&&first_signed| first_signed >= steady_from);
        require!(lost.is_none(), Progress, "a payment of height {lost:?} expired in the calm")?;
        if !self.needs_liars() {
            self.judge.tried = self.draw_trial()?;
        }
        self.return_to_broken_era()?;
        let tip = self.judge.height();
        self.settle("every block to every disk", |world| world.all_are_back(tip))
    }

    fn check_takeover(&mut self) -> Verdict {
        let (standby, active) = (self.unserved(), (self.guarded() & self.voters()).next());
        let Some(active) = active.filter(|_| !self.needs_liars()) else { return Ok(()) };
        // A write that the storm set up to fail would be a second fault.
        self.machines.iter_mut().for_each(|machine| machine.disk.call_off_failures());
        self.unseat(active);
        // A node that is to lose a reply is sound, and keeps its lease, until it next votes.
        let has_failed = self.advance(PATIENCE, |world| !world.is_yet_to_lose_reply(active))?;
        require!(has_failed, Progress, "m{active} signs no vote: {}", self.standings())?;
        let deadline = self.now + TAKEOVER;
        let votes = self.advance(TAKEOVER, |world| world.has_been_given_a_vote(standby))?;
        require!(votes, Progress, "{standby:?} does not take over: {}", self.standings())?;
        self.advance(deadline.saturating_sub(self.now), |_| false)?;
        self.bring_back(active);
        self.settle("both nodes back", |world| world.all_are_back(world.judge.height().back(1)))
    }

    /// Restores the backup of a node's first day, if the others can spare it. The forger then has a
    /// while with a node that trusts broken keys, and one whose headers have gone beyond those.
    fn return_to_broken_era(&mut self) -> Verdict {
        let (committee, tip) = (self.judge.committee().clone(), self.judge.height());
        let (voters, keepers) =
            (self.honest() & self.voters(), self.machines_that(|it| it.keeps_history(tip.back(2))));
        let is_old = |it: &Machine| {
            it.backup.as_ref().is_some_and(|disk| disk.chain.extent().headers == Height::GENESIS)
        };
        let can_be_spared = |&machine: &usize| {
            is_quorum(self.weight_of(voters - machine.into(), &committee), &committee)
                && !(keepers - machine.into()).is_empty()
        };
        let mut old = (self.machines_that(is_old) & voters) - self.guarded();
        let Some(machine) = old.find(can_be_spared).filter(|_| self.is_forger_at_work()) else {
            return Ok(());
        };
        self.restore(machine);
        self.start(machine);
        let slow = Rule::lose(Group::ALL, machine);
        for rule in [slow.clone().of_kinds([Kind::Sync]), slow.of_state()] {
            let rule = self.impose(rule);
            self.advance(4 * STEP, |_| false)?;
            self.lift(rule);
        }
        Ok(())
    }

    fn settle(&mut self, what: &str, is_done: impl Fn(&Self) -> bool) -> Verdict {
        let began = self.now;
        while !self.advance(STEP, |_| false).map(|_| is_done(self))? {
            self.mend(self.now > began + SEARCH_AFTER);
            self.revive(self.everyone());
            self.build_indexes();
            if self.now > began + PATIENCE {
                if let Some(height) = self.halted_by_liars() {
                    return Err(Finding::NoHonestQuorum(height));
                }
                let goal = self.agenda.goals.front();
                return require!(
                    false,
                    Progress,
                    "the calm does not bring {what} ({goal:?}): {}",
                    self.standings()
                );
            }
        }
        Ok(())
    }

    /// Whether the honest validators that hold their keys are no quorum. Liars can help to activate
    /// such a committee, if `min_ready` is low.
    pub(super) fn needs_liars(&self) -> bool {
        let open = self.judge.committee_at(self.honest_height().next());
        let committees: [&Committee; 3] = [open, self.judge.committee(), self.judge.coming()];
        committees.into_iter().any(|committee| !self.can_decide(self.honest(), committee))
    }

    /// The height at which the chain stands, if it needs a liar that signed commit there. Relenting
    /// does not help then: that liar can never skip the round, and it may have had no certificate.
    fn halted_by_liars(&self) -> Option<Height> {
        let open = self.honest_height().next();
        let mut processes = self.honest().filter_map(|machine| self.process(machine));
        let stands = processes.all(|process| self.now > process.advanced_at + SEARCH_AFTER);
        let commits = |machine: &Machine| {
            let mut own =
                self.judge.votes_at(open).iter().filter(|vote| vote.signer == machine.validator);
            own.any(|vote| matches!(vote.statement.ballot, Ballot::Commit(_)))
        };
        let usable = self.machines_that(|machine| machine.is_honest() || !commits(machine));
        (stands && !self.can_decide(usable, self.judge.committee_at(open))).then_some(open)
    }

    /// Whether those of `group` that hold their keys are a quorum of `committee`.
    fn can_decide(&self, group: Group, committee: &Committee) -> bool {
        let keyed = self.machines_that(|machine| machine.signer_in(committee).is_some());
        is_quorum(self.weight_of(group & keyed, committee), committee)
    }

    fn honest_height(&self) -> Height {
        let heights = self.honest().filter_map(|machine| Some(self.process(machine)?.height));
        heights.max().unwrap_or_default()
    }

    /// Nothing is promised while the chain needs liars or lost keys. So that the run can go on, the
    /// liars relent and the keys turn up.
    fn mend(&mut self, is_slow: bool) {
        let needs_liars = self.needs_liars();
        for machine in self.everyone() {
            if needs_liars {
                self.relent(machine);
            }
            if needs_liars || is_slow {
                self.find_lost_keys(machine);
            }
        }
    }

    /// In the storm, a lost index of references grows slowly and only when searched. In the calm, it grows
    /// unasked, as a real node's does.
    fn build_indexes(&self) {
        let running = self.machines.iter().filter(|machine| machine.running().is_some());
        running.for_each(|machine| machine.disk.chain.log().index_segment());
    }

    /// Whether every honest node votes, if it is a member, and holds the chain and its references up
    /// to `height`.
    fn all_are_back(&self, height: Height) -> bool {
        let committee = self.judge.committee();
        let voters = self.honest() & self.voters();
        self.honest().all(|index| {
            let machine = &self.machines[index];
            let Some(process) = machine.running() else { return false };
            // Only a quorum of other voters can clear the mark of a lost record.
            let can_clear = voters.contains(index)
                && is_quorum(self.weight_of(voters - index.into(), committee), committee);
            // A node that has lost its signer to the other one says that it votes until it hears so.
            let takes_part = process.status.caught_up
                && !self.is_displaced(index)
                && matches!(process.status.standing, Standing::Voting | Standing::NotAMember);
            let stands_by = self.unserved().contains(index) && self.unserved() != self.guarded();
            (takes_part || stands_by)
                && !(process.status.record_lost && can_clear)
                && process.height >= height
                && machine.disk.chain.gap().is_none()
                && machine.disk.chain.log().is_indexed_through(height)
                && (machine.body_blocks.is_some() || machine.holds_bodies(height))
        })
    }

    /// Audits the honest disks of `group`, and looks for every acknowledged payment.
    pub(super) fn verify(&self, group: Group) -> Verdict {
        (self.honest() & group).try_for_each(|machine| {
            let chain = &self.machines[machine].disk.chain;
            // The judge knows of a block only once some disk has synced it.
            let is_storing = self.process(machine).is_some_and(|it| it.unstored.is_some());
            self.judge.audit(&if is_storing { chain.backup() } else { chain.clone() })?;
            self.check_acknowledgements(machine)
        })
    }
}

#[cfg(test)]
mod tests {
    use keyturn_storage::ReferenceLog;

    use super::*;
    use crate::sim::{Seed, Setup};

    #[test]
    fn a_node_is_not_back_until_its_lost_index_is_built_which_takes_no_payment() {
        let mut network = Simulation::with(Seed(1), Setup::new(4));
        network.set_load(50);
        network.run_until(Height(10));
        network.wait_for(|it| it.chain_of(3).log().size() > 100);
        network.set_load(0);
        let tip = network.height();
        network.wait_for(|it| it.clients.are_done() && it.all_are_back(tip));

        network.chain_of(3).log().lose_index();
        assert!(!network.all_are_back(tip));
        // A step ends with the first event after its time, so steps are counted.
        let steps = std::cell::Cell::new(0);
        let is_back = |it: &Simulation| {
            steps.set(steps.get() + 1);
            it.all_are_back(tip)
        };
        network.settle("the index", is_back).unwrap();
        assert!(steps.get() <= 2, "it took {steps:?} steps");
    }

    #[test]
    fn a_displaced_node_is_not_back_until_it_stands_by() {
        let mut network = Simulation::found(Seed(1), Setup::new(4));
        let (active, standby) = (3, network.add_standby(3));
        network.start(network.everyone());
        network.run_until(Height(5));
        network.wait_until_voting(0..4);
        let tip = network.height();

        network.pause(active);
        network.wait_until_voting(standby);
        network.wait_for(|it| it.status(standby).caught_up && !it.status(standby).record_lost);
        network.resume(active);
        assert_eq!(network.status(active).standing, Standing::Voting);
        assert!(!network.all_are_back(tip));
        network.wait_for(|it| it.all_are_back(tip));
        assert_eq!(network.unserved(), active.into());
    }
}
