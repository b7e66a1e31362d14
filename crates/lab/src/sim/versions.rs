//! What a seeded run has of protocol versions 3 to 7.
//!
//! These draws come from streams of their own, so they change nothing else that a seed decides
//! before it starts.

use std::collections::BTreeMap;
use std::fmt;

use keyturn_chain::control::AccountStatus::{Closed, Frozen};
use keyturn_chain::{
    Action, Body, Height, LastingLimits, Life, Order, Outcome, Reason, Role, Transfer,
};
use keyturn_crypto::{ProtocolVersion, Rule, Scheme};
use serde::Serialize;

use super::operators::Goal;
use super::rng::SimRng;
use super::{Seed, Simulation};

/// Two versions for a genesis, of which a run takes one. So seven runs in ten begin as a new network does.
pub fn draw_genesis_versions(seed: Seed) -> [ProtocolVersion; 2] {
    let other = match SimRng::new(seed).fork().fork().index(10) {
        0..3 => ProtocolVersion::FIRST,
        3 => ProtocolVersion::V3,
        4 => ProtocolVersion::V4,
        5 => ProtocolVersion::V5,
        _ => ProtocolVersion::usual(),
    };
    [ProtocolVersion::usual(), other.min(ProtocolVersion::usual())]
}

impl Simulation {
    /// Has some networks reach the newest version by way of 3 or 4, and a few stay there. Then
    /// decides what the clients use of version 4.
    pub(super) fn draw_version_4(&mut self) {
        let (newest, goals, rng) =
            (ProtocolVersion::usual(), &mut self.agenda.goals, &mut self.clients.rng);
        if !newest.has(Rule::JointAccounts) {
            return;
        }
        let upgrade = goals.iter().position(|goal| *goal == Goal::Version(newest));
        let detour = upgrade.filter(|_| rng.percent(50));
        let mut reached = detour.map_or(self.genesis.version, |_| {
            rng.one_of([ProtocolVersion::V3, ProtocolVersion::V4])
        });
        detour.iter().for_each(|&at| goals[at] = Goal::Version(reached));
        let mut first = detour.map_or(0, |at| at + 1);
        while (ProtocolVersion::V3..newest).contains(&reached) && rng.percent(93) {
            for machine in self.machines.iter_mut().filter(|_| rng.percent(15)) {
                machine.binary = machine.binary.min(reached);
            }
            reached = rng.one_of([ProtocolVersion(reached.0 + 1), newest]);
            first += rng.index(goals.len() + 1 - first) + 1;
            goals.insert(first - 1, Goal::Version(reached));
        }
        if reached >= ProtocolVersion::V4 || goals.contains(&Goal::Version(newest)) {
            let (joint_percent, has_treasury) = (rng.one_of([0, 40, 80]), rng.percent(85));
            self.clients.joint_percent = joint_percent;
            if has_treasury {
                self.keep_treasury();
            }
            self.give_forger_targets();
            self.draw_version_5();
        }
    }

    /// Gives most runs a gateway, and some a clearing house or a while with tight limits on the log.
    fn draw_version_5(&mut self) {
        let (goals, rng) = (&mut self.agenda.goals, &mut self.clients.rng);
        let raise = goals.iter().position(|goal| goal.reaches(ProtocolVersion::V5));
        let arrives = raise.is_some() || self.genesis.version >= ProtocolVersion::V5;
        if arrives && rng.percent(12) {
            let tight = LastingLimits {
                per_second: rng.one_of([3, 9, 100]),
                per_account: rng.one_of([3, 12]),
            };
            goals.insert(raise.map_or(0, |at| at + 1), Goal::LastingLimits(tight));
            // The trial of P7 needs room in the log.
            goals.push_back(Goal::LastingLimits(LastingLimits::FIRST));
        }
        if arrives && rng.percent(70) {
            self.keep_gateway();
        }
        if arrives && self.clients.wants_house {
            self.keep_house();
            if self.clients.wants_banks && ProtocolVersion::newest().has(Rule::CreditTransfers) {
                self.raise_for_banks();
                for machine in self.clients.rng.some_of(self.everyone(), 15) {
                    self.machines[machine].binary =
                        self.machines[machine].binary.min(ProtocolVersion::V6);
                }
            }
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
        let upgraded = goals.iter().rposition(|goal| matches!(goal, Goal::Version(_)));
        let is_hybrid = |goal: &Goal| matches!(goal, Goal::SuiteWithWindow(..));
        if let Some(hybrid) = goals.iter().position(is_hybrid).filter(|&at| Some(at) > upgraded)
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
    /// Runs that came to it from version 3.
    pub upgrades: u64,
    /// Outcomes of orders that opened a joint account, or gave an account holders.
    pub policies: u64,
    /// Outcomes of long orders.
    pub long_orders: u64,
    /// How often a thief had all the signatures that a frozen joint account needs.
    pub thefts_in_freeze: u64,
    /// How often a liar took the classical half of a validator's new keys.
    pub vetoes: u64,
}

impl Version4 {
    pub(super) fn of(world: &Simulation) -> Self {
        let (judge, heights) = (&world.judge, (1..=world.judge.height().0).map(Height));
        let bodies = heights.clone().flat_map(|height| judge.block(height)).map(|(_, body)| body);
        let orders = bodies.flat_map(|body| &body.transfers).map(|(it, _)| &it.order);
        let policies = orders.clone().filter_map(|order| order.action.keys());
        let had_3 =
            heights.into_iter().any(|it| judge.committee_at(it).version == ProtocolVersion::V3);
        Self {
            upgrades: (had_3 && judge.committee().version > ProtocolVersion::V3).into(),
            policies: policies.filter(|keys| keys.sole().is_none()).count() as u64,
            long_orders: orders.filter(|order| order.after().is_some()).count() as u64,
            thefts_in_freeze: world.clients.thefts_in_freeze,
            vetoes: world.agenda.vetoes,
        }
    }

    pub(super) fn add(&mut self, other: Self) {
        self.upgrades += other.upgrades;
        self.policies += other.policies;
        self.long_orders += other.long_orders;
        self.thefts_in_freeze += other.thefts_in_freeze;
        self.vetoes += other.vetoes;
    }
}

impl fmt::Display for Version4 {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { upgrades, policies, long_orders, thefts_in_freeze, vetoes } = self;
        write!(
            f,
            "{upgrades} went on from version 3. {policies} joint policies and {long_orders} long \
             orders got outcomes.\nThe forger signed {thefts_in_freeze} orders of frozen joint accounts, \
             and tried {vetoes} vetoes of new keys."
        )
    }
}

/// How much of version 5's orders some runs have met.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct Orders5 {
    /// Runs that came to it from version 4.
    pub raises: u64,
    pub outcomes: BTreeMap<&'static str, u64>,
    /// Members of committed bulks, by the reason.
    pub dropped: BTreeMap<&'static str, u64>,
    /// The outcomes of a clearing house's orders.
    pub clearing: BTreeMap<String, u64>,
}

impl Orders5 {
    pub fn of(Simulation { judge, .. }: &Simulation) -> Self {
        let mut heights = (1..=judge.height().0).map(Height);
        let bodies = heights.clone().flat_map(|height| judge.block(height)).map(|(_, body)| body);
        let clearing = clearing_outcomes(bodies.clone().map(|body| &**body));
        let orders = bodies.flat_map(|body| body.ordered()).map(|(it, _)| &it.order);
        let count = |is_it: fn(&&Order) -> bool| orders.clone().filter(is_it).count() as u64;
        let outcomes = [
            ("long", count(|order| order.life == Life::Long)),
            ("dated", count(|order| order.details.created.is_some())),
            ("cancelled", count(|order| order.action == Action::Cancel)),
        ];
        let had_4 = heights.any(|it| judge.committee_at(it).version == ProtocolVersion::V4);
        let raises = (had_4 && judge.committee().version > ProtocolVersion::V4).into();
        Self {
            raises,
            outcomes: outcomes.into(),
            dropped: judge.references.dropped.clone(),
            clearing,
        }
    }

    pub(super) fn add(&mut self, other: Self) {
        self.raises += other.raises;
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
        let Self { raises, outcomes, dropped, clearing } = self;
        write!(
            f,
            "{raises} went from version 4 to 5. Outcomes under it: {outcomes:?}.\nMembers dropped: {dropped:?}.\n\
             Clearing: {clearing:?}."
        )
    }
}
