//! The way out of lattices: two more eras, a retirement and a freeze, and then a forger of ML-DSA.

use keyturn_chain::control::AccountStatus::{Closed, Frozen};
use keyturn_crypto::{Scheme, Suite};

use super::operators::Goal;
use super::rng::SimRng;
use super::{Schemes, Seed, Simulation};

impl Simulation {
    /// Takes some of the runs that end in the lattice era and version 5 further. It draws from a
    /// stream of its own, so the other runs stay as they are.
    pub(super) fn draw_way_out(&mut self, seed: Seed) {
        let (mut rng, goals) = (SimRng::new(Seed(!seed.0)).fork(), &self.agenda.goals);
        let last_suite = goals.iter().rfind(|goal| matches!(goal, Goal::Suite(_)));
        if last_suite == Some(&Goal::Suite(Suite::LATTICE))
            && self.setup.schemes != Schemes::Real
            && rng.percent(20)
        {
            let window = rng.one_of([0, 1, 24, 24]);
            let mut rest =
                rng.shuffled([Goal::Suite(Suite::HASH_BASED), Goal::LatticeAccounts(Frozen)]);
            rest.splice(..0, rng.percent(30).then_some(Goal::LatticeAccounts(Closed)));
            rest.extend(rng.percent(50).then_some(Goal::Grants));
            self.plan_way_out(window, rest);
        }
    }

    /// Has the operators of a classical network go through all five eras and freeze ML-DSA-65's
    /// accounts. A forger has that scheme from its retirement on.
    pub fn leave_lattices(&mut self) {
        self.agenda.goals.extend([Suite::HYBRID, Suite::LATTICE].map(Goal::Suite));
        self.plan_way_out(
            24,
            vec![Goal::LatticeAccounts(Frozen), Goal::Grants, Goal::Suite(Suite::HASH_BASED)],
        );
        (self.clients.key_percent, self.clients.joint_percent) = (30, 50);
    }

    fn plan_way_out(&mut self, window: u16, rest: Vec<Goal>) {
        let first = [Goal::SuiteWithWindow(Suite::LATTICE_AND_HASH, window), Goal::RetireLattice];
        self.agenda.goals.extend(first.into_iter().chain(rest));
        self.agenda.leaves_lattices = true;
        if self.forger.is_none() {
            self.break_once_retired(Scheme::ML_DSA_65);
        }
    }

    /// On a network that leaves lattices, owners often take a suite that bears on that in place of `usual`.
    pub(super) fn account_suite(&mut self, usual: Suite) -> Suite {
        match self.agenda.leaves_lattices && self.clients.rng.percent(70) {
            true => self.clients.rng.one_of([
                Suite::LATTICE,
                Suite::LATTICE_AND_HASH,
                Suite::HASH_BASED,
            ]),
            false => usual,
        }
    }
}
