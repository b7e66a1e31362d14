//! Atomic bulks, which settle whole or not at all, and the terms to which holds can be bound.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{Domain, Hash};

use crate::{AccountId, Action, Amount, Details, Height, Order, Pledge, Reference};

/// What one member of an atomic bulk does.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Leg {
    Pay { receiver: AccountId, amount: Amount },
    Accept(Arc<Pledge>),
}

impl From<Leg> for Action {
    fn from(leg: Leg) -> Self {
        match leg {
            Leg::Pay { receiver, amount } => Self::Pay { receiver, amount },
            Leg::Accept(pledge) => Self::Accept(pledge),
        }
    }
}

/// One member of an atomic bulk, less the sender and the last valid height that all share.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Step {
    pub reference: Reference,
    pub details: Details,
    pub leg: Leg,
}

/// What an atomic bulk does. Its own references are left out, so one that has failed can be tried again.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize)]
pub struct Terms {
    pub sender: AccountId,
    pub legs: Vec<Leg>,
}

impl Terms {
    pub fn digest(&self) -> Hash {
        Hash::of(Domain::new("keyturn/1/terms"), self)
    }
}

impl Order {
    /// The atomic bulk whose members are `steps`, or `None` if there are none.
    pub fn atomic(sender: AccountId, last_valid: Height, steps: &[Step]) -> Option<Self> {
        let (Step { reference, details, leg }, rest) = steps.split_first()?;
        let action = Action::Atomic { leg: leg.clone(), rest: rest.into() };
        Some(Self { details: details.clone(), ..Self::new(sender, *reference, last_valid, action) })
    }

    #[inline]
    pub fn is_atomic(&self) -> bool {
        matches!(self.action, Action::Atomic { .. })
    }

    /// It as a member of an atomic bulk. `None` unless its action is `Pay` or `Accept`.
    pub fn step(&self) -> Option<Step> {
        let leg = match self.action {
            Action::Pay { receiver, amount } => Leg::Pay { receiver, amount },
            Action::Accept(ref pledge) => Leg::Accept(pledge.clone()),
            _ => return None,
        };
        Some(Step { reference: self.reference, details: self.details.clone(), leg })
    }

    /// `None` unless it is an atomic bulk.
    pub fn terms(&self) -> Option<Terms> {
        let legs = (0..self.member_count()).map(|index| self.leg(index).cloned());
        Some(Terms { sender: self.sender, legs: legs.collect::<Option<_>>()? })
    }

    /// Whether two of its members have the same reference, or end the same hold.
    pub fn repeats_itself(&self) -> bool {
        let (mut references, mut holds) = (BTreeSet::new(), BTreeSet::new());
        !(0..self.member_count()).all(|index| {
            references.insert(self.label(index).0)
                && self.pledge(index).is_none_or(|pledge| holds.insert(pledge.name()))
        })
    }

    /// Whether a member that ends a hold has a memo, which would pass for the payer's own words.
    #[inline]
    pub fn has_memo_on_an_end(&self) -> bool {
        let count =
            if matches!(self.action, Action::Bulk { .. }) { 0 } else { self.member_count() };
        (0..count).any(|index| !self.label(index).1.memo.is_empty() && self.pledge(index).is_some())
    }

    /// `None` unless it is an atomic bulk.
    #[inline]
    pub(crate) fn leg(&self, index: usize) -> Option<&Leg> {
        let Action::Atomic { leg, rest } = &self.action else { return None };
        Some(index.checked_sub(1).map_or(leg, |at| &rest[at].leg))
    }
}
