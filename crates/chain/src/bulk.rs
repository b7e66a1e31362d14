//! Bulks: many payments of one sender under one signature.

use crate::{AccountId, Action, Amount, Details, Height, Leg, Order, Pledge, Purpose, Reference};

/// One member of a bulk, less the sender and the last valid height that all share.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Payment {
    pub reference: Reference,
    pub receiver: AccountId,
    pub amount: Amount,
    pub details: Details,
}

impl Payment {
    /// A payment with no details.
    #[inline]
    pub fn new(reference: Reference, receiver: AccountId, amount: Amount) -> Self {
        Self { reference, receiver, amount, details: Details::NONE }
    }

    /// The ordinary order that makes this payment.
    #[inline]
    pub fn order(self, sender: AccountId, last_valid: Height) -> Order {
        let Self { reference, receiver, amount, details } = self;
        let action = Action::Pay { receiver, amount };
        Order { details, ..Order::new(sender, reference, last_valid, action) }
    }
}

impl Order {
    /// The most payments in a bulk. A longer one is dropped whole.
    pub const MAX_MEMBERS: usize = 256;

    /// The order whose members are `payments`, or `None` if there are none. A lone payment gives its
    /// ordinary order, which every protocol version takes.
    ///
    /// Before version 5, `last_valid` must be at most a window above a height up to which *every*
    /// payment is known to have had no outcome. Otherwise the bulk outlives the hold on a reference,
    /// and anyone can send it again to have that payment made twice.
    pub fn bulk(sender: AccountId, last_valid: Height, payments: &[Payment]) -> Option<Self> {
        let (first, rest) = payments.split_first()?;
        let order = match rest {
            [] => first.clone().order(sender, last_valid),
            _ => Self::bulk_of(sender, last_valid, first.clone(), rest),
        };
        Some(order)
    }

    pub(crate) fn bulk_of(
        sender: AccountId,
        last_valid: Height,
        Payment { reference, receiver, amount, details }: Payment,
        rest: &[Payment],
    ) -> Self {
        let action = Action::Bulk { receiver, amount, rest: rest.into() };
        Self { details, ..Self::new(sender, reference, last_valid, action) }
    }

    /// The orders that get ids, outcomes and receipts: a bulk's payments, or else this order alone.
    pub fn members(&self) -> impl ExactSizeIterator<Item = Self> + Clone {
        (0..self.member_count()).map(|index| self.member(index))
    }

    /// Adds to `list` what `make` gives for each of its [members](Self::members), with its index. A
    /// plain payment is made in its place there, which halves the time.
    #[inline(always)]
    pub fn list_members<T>(&self, list: &mut Vec<T>, make: impl Fn(usize, Self) -> T) {
        let (receiver, amount, rest) = match &self.action {
            Action::Pay { receiver, amount } => (receiver, amount, &[][..]),
            Action::Bulk { receiver, amount, rest } => (receiver, amount, &rest[..]),
            _ => return list.extend(self.members().enumerate().map(|(at, it)| make(at, it))),
        };
        list.extend((0..1 + rest.len()).map(|index| {
            let (&reference, &receiver, &amount, details) = match index.checked_sub(1) {
                None => (&self.reference, receiver, amount, &self.details),
                Some(at) => {
                    let Payment { reference, receiver, amount, details } = &rest[at];
                    (reference, receiver, amount, details)
                }
            };
            let (life, details) = (self.life.clone(), details.clone());
            let action = Action::Pay { receiver, amount };
            make(index, Self { reference, life, details, action, ..*self })
        }));
    }

    #[inline]
    pub fn member_count(&self) -> usize {
        match &self.action {
            Action::Bulk { rest, .. } => 1 + rest.len(),
            Action::Atomic { rest, .. } => 1 + rest.len(),
            Action::Dispatch(dispatch) => 1 + dispatch.rest().len(),
            _ => 1,
        }
    }

    /// # Panics
    /// Unless `index` is below [`Self::member_count`].
    #[inline]
    pub fn member(&self, index: usize) -> Self {
        let action = match (&self.action, self.pays(index)) {
            (Action::Dispatch(_) | Action::Message(_), _) => self.action_at(index).clone(),
            (_, Some((&receiver, amount))) => Action::Pay { receiver, amount },
            _ => self.leg(index).map_or_else(|| self.action.clone(), |leg| leg.clone().into()),
        };
        let (reference, details) = self.label(index);
        Self { reference, life: self.life.clone(), details: details.clone(), action, ..*self }
    }

    #[inline]
    pub(crate) fn with_action(&self, action: Action) -> Self {
        Self { action, life: self.life.clone(), details: self.details.clone(), ..*self }
    }

    /// The receiver and the amount of the member at `index`, if that is a payment. This copies no order.
    #[inline]
    pub fn pays(&self, index: usize) -> Option<(&AccountId, Amount)> {
        match (index.checked_sub(1), &self.action) {
            (None, Action::Pay { receiver, amount } | Action::Bulk { receiver, amount, .. }) => {
                Some((receiver, *amount))
            }
            (Some(at), Action::Bulk { rest, .. }) => Some((&rest[at].receiver, rest[at].amount)),
            (_, Action::Dispatch(_) | Action::Message(_)) => match self.action_at(index) {
                Action::Pay { receiver, amount } => Some((receiver, *amount)),
                Action::Message(it) if let Purpose::Pay(amount) = it.purpose => {
                    Some((&it.receiver, amount))
                }
                _ => None,
            },
            _ => match self.leg(index)? {
                Leg::Pay { receiver, amount } => Some((receiver, *amount)),
                Leg::Accept(_) => None,
            },
        }
    }

    /// The hold that the member at `index` ends, if it ends one.
    #[inline]
    pub fn pledge(&self, index: usize) -> Option<&Pledge> {
        match self.action_at(index) {
            Action::End(end) => Some(&end.pledge),
            Action::Accept(pledge) | Action::Decline(pledge) | Action::Expire(pledge) => {
                Some(pledge)
            }
            _ => match self.leg(index)? {
                Leg::Accept(pledge) => Some(pledge),
                Leg::Pay { .. } => None,
            },
        }
    }

    /// The reference and the details of the member at `index`.
    #[inline]
    pub fn label(&self, index: usize) -> (Reference, &Details) {
        match (index.checked_sub(1), &self.action) {
            (None, _) => (self.reference, &self.details),
            (Some(at), Action::Bulk { rest, .. }) => (rest[at].reference, &rest[at].details),
            (Some(at), Action::Atomic { rest, .. }) => (rest[at].reference, &rest[at].details),
            (Some(at), Action::Dispatch(it)) => (it.rest()[at].reference, &it.rest()[at].details),
            _ => panic!("only a bulk has a second member"),
        }
    }

    /// The reference of each member.
    #[inline]
    pub fn references(&self) -> impl Iterator<Item = Reference> + Clone {
        (0..self.member_count()).map(|index| self.label(index).0)
    }

    /// The reference and the `created` of each member, which with the sender name its payment.
    #[inline]
    pub fn names(&self) -> impl Iterator<Item = (Reference, Option<u64>)> + Clone {
        let labels = (0..self.member_count()).map(|index| self.label(index));
        labels.map(|(reference, details)| (reference, details.created))
    }

    /// Whether an outcome of the member at `index` enters the log, from protocol version 5.
    #[inline]
    pub fn is_lasting(&self, index: usize) -> bool {
        self.label(index).1.created.is_none() && !matches!(self.action_at(index), Action::End(_))
    }

    /// How many of its members are [lasting](Self::is_lasting).
    #[inline]
    pub fn lasting_count(&self) -> usize {
        (0..self.member_count()).filter(|index| self.is_lasting(*index)).count()
    }

    /// `None` unless its action is `Pay`.
    #[inline]
    pub fn payment(&self) -> Option<Payment> {
        let Action::Pay { receiver, amount } = self.action else { return None };
        Some(Payment { reference: self.reference, receiver, amount, details: self.details.clone() })
    }
}
