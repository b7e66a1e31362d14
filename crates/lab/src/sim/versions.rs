//! What the clients of a seeded run use, whether it raises its protocol version, and what it has met.
//!
//! These draws come from streams of their own, so they change nothing else that a seed decides
//! before it starts.

use std::collections::BTreeMap;
use std::fmt;

use keyturn_chain::control::AccountStatus::{Closed, Frozen};
use keyturn_chain::{
    Action, Body, Height, LastingLimits, Life, Order, Outcome, Reason, Role, Transfer,
};
use keyturn_crypto::{ProtocolVersion, Scheme};
use serde::Serialize;

use super::operators::Goal;
use super::{Seed, Simulation};

/// A fifth of the runs rise from the version before, and half of those with a clearing house.
fn is_raised(seed: Seed) -> bool {
    seed.0 % 8 == 7 || seed.0 % 12 == 2
}

/// Of the runs that are not raised, one in seven stays on the version before.
pub(super) fn first_version(seed: Seed) -> ProtocolVersion {
    if is_raised(seed) || seed.0 % 7 == 4 { ProtocolVersion::V6 } else { ProtocolVersion::usual() }
}

impl Simulation {
    /// Gives most runs joint accounts, a treasury and a gateway, and some a clearing house or a while with
    /// tight limits on the log.
    pub(super) fn draw_clients(&mut self) {
        self.clients.joint_percent = self.clients.rng.one_of([0, 40, 80]);
        if self.clients.rng.percent(85) {
            self.keep_treasury();
        }
        self.give_forger_targets();
        let (goals, rng) = (&mut self.agenda.goals, &mut self.clients.rng);
        if rng.percent(12) {
            let tight = LastingLimits {
                per_second: rng.one_of([3, 9, 100]),
                per_account: rng.one_of([3, 12]),
            };
            goals.push_front(Goal::LastingLimits(tight));
            // The trial of P7 needs room in the log.
            goals.push_back(Goal::LastingLimits(LastingLimits::FIRST));
        }
        if rng.percent(70) {
            self.keep_gateway();
        }
        if self.clients.wants_house {
            self.keep_house();
        }
    }

    /// A raise comes once any clearing house has its assets, and else at any point. Some machines have a
    /// build that lacks the new version.
    pub(super) fn draw_raise(&mut self, seed: Seed) {
        if !is_raised(seed) {
            return;
        }
        if self.clients.wants_house {
            self.raise_for_banks();
        } else {
            let place = self.clients.rng.index(self.agenda.goals.len() + 1);
            self.agenda.goals.insert(place, Goal::Version(ProtocolVersion::newest()));
        }
        for machine in self.clients.rng.some_of(self.everyone(), 15) {
            self.machines[machine].binary = self.genesis.version;
        }
    }

    /// A forger of Ed25519 would seldom meet a frozen joint account, or new keys in the hybrid era.
    fn give_forger_targets(&mut self) {
        if !self.is_broken(Scheme::ED25519) {
            return;
        }
        // The forger's outsider counts as a liar, but has no seat.
        let (honest, has_liars) = (self.honest(), self.liars().count() > 1);
        let (goals, rng) = (&mut self.agenda.goals, &mut self.clients.rng);
        let is_hybrid = |goal: &Goal| matches!(goal, Goal::SuiteWithWindow(..));
        if let Some(hybrid) = goals.iter().position(is_hybrid)
            && let Some(machine) = rng.choose(honest).filter(|_| has_liars && rng.percent(20))
        {
            goals.insert(hybrid + 1, Goal::Keys(machine));
        }
        // A freeze in place of the closing costs no further epochs.
        let closing = goals.iter_mut().find(|goal| **goal == Goal::ClassicalAccounts(Closed));
        if let Some(goal) = closing.filter(|_| self.clients.joint_percent > 0 && rng.percent(50)) {
            *goal = Goal::ClassicalAccounts(Frozen);
        }
    }
}

/// How much of version 4 some runs have met.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct Version4 {
    /// Outcomes of orders that opened a joint account, or gave an account holders.
    pub policies: u64,
    /// How often a thief had all the signatures that a frozen joint account needs.
    pub thefts_in_freeze: u64,
    /// How often a liar took the classical half of a validator's new keys.
    pub vetoes: u64,
}

impl Version4 {
    pub(super) fn of(world: &Simulation) -> Self {
        let (judge, heights) = (&world.judge, (1..=world.judge.height().0).map(Height));
        let bodies = heights.flat_map(|height| judge.block(height)).map(|(_, body)| body);
        let orders = bodies.flat_map(|body| &body.transfers).map(|(it, _)| &it.order);
        let policies = orders.filter_map(|order| order.action.keys());
        Self {
            policies: policies.filter(|keys| keys.sole().is_none()).count() as u64,
            thefts_in_freeze: world.clients.thefts_in_freeze,
            vetoes: world.agenda.vetoes,
        }
    }

    pub(super) fn add(&mut self, other: Self) {
        self.policies += other.policies;
        self.thefts_in_freeze += other.thefts_in_freeze;
        self.vetoes += other.vetoes;
    }
}

impl fmt::Display for Version4 {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { policies, thefts_in_freeze, vetoes } = self;
        write!(
            f,
            "{policies} joint policies got outcomes.\nThe forger signed {thefts_in_freeze} orders of frozen joint accounts, \
             and tried {vetoes} vetoes of new keys."
        )
    }
}

/// How much of version 5's orders some runs have met.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct Orders5 {
    pub outcomes: BTreeMap<&'static str, u64>,
    /// Members of committed bulks, by the reason.
    pub dropped: BTreeMap<&'static str, u64>,
    /// The outcomes of a clearing house's orders.
    pub clearing: BTreeMap<String, u64>,
}

impl Orders5 {
    pub fn of(Simulation { judge, .. }: &Simulation) -> Self {
        let heights = (1..=judge.height().0).map(Height);
        let bodies = heights.flat_map(|height| judge.block(height)).map(|(_, body)| body);
        let clearing = clearing_outcomes(bodies.clone().map(|body| &**body));
        let orders = bodies.flat_map(|body| body.ordered()).map(|(it, _)| &it.order);
        let count = |is_it: fn(&&Order) -> bool| orders.clone().filter(is_it).count() as u64;
        let outcomes = [
            ("long", count(|order| order.life == Life::Long)),
            ("dated", count(|order| order.details.created.is_some())),
            ("cancelled", count(|order| order.action == Action::Cancel)),
        ];
        Self { outcomes: outcomes.into(), dropped: judge.references.dropped.clone(), clearing }
    }

    pub(super) fn add(&mut self, other: Self) {
        other
            .clearing
            .into_iter()
            .for_each(|(kind, count)| *self.clearing.entry(kind).or_default() += count);
        for (sums, more) in
            [(&mut self.outcomes, other.outcomes), (&mut self.dropped, other.dropped)]
        {
            more.into_iter().for_each(|(kind, count)| *sums.entry(kind).or_default() += count);
        }
    }
}

/// How often each reason of assets, holds and atomic bulks was given, and each kind of their orders went through.
fn clearing_outcomes<'a>(bodies: impl Iterator<Item = &'a Body>) -> BTreeMap<String, u64> {
    let mut counts = BTreeMap::new();
    for body in bodies {
        let signed = body.signed_transfers().unwrap_or_default();
        let atomic =
            signed.iter().filter(|it| it.order.is_atomic()).flat_map(|it| it.order.references());
        let atomic = Vec::from_iter(atomic);
        for (Transfer { order, .. }, outcome) in &body.transfers {
            let kind = match (order.role(0), *outcome) {
                (_, Outcome::Rejected(reason)) if reason as u8 > Reason::Cancelled as u8 => {
                    format!("{reason:?}")
                }
                (_, Outcome::Rejected(_)) => continue,
                (Role::Ender, _) if atomic.contains(&order.reference) => {
                    "AcceptedByTerms".to_owned()
                }
                (role @ (Role::Reserver | Role::Payer), _) if order.action.annex().is_some() => {
                    format!("{role:?}WithMessage")
                }
                (Role::Answerer, outcome) => format!("{outcome:?}ByAnEnd"),
                (Role::Ender | Role::Reserver | Role::Teller, outcome) => format!("{outcome:?}"),
                (
                    role @ (Role::Issuer
                    | Role::Redeemer
                    | Role::Suspender
                    | Role::Registrar
                    | Role::Publisher
                    | Role::Locker),
                    _,
                ) => {
                    format!("{role:?}")
                }
                _ => continue,
            };
            *counts.entry(kind).or_default() += 1;
        }
    }
    counts
}

impl fmt::Display for Orders5 {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { outcomes, dropped, clearing } = self;
        write!(
            f,
            "Outcomes: {outcomes:?}.\nMembers dropped: {dropped:?}.\n\
             Clearing: {clearing:?}."
        )
    }
}
