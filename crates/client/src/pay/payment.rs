//! What an account orders, apart from any one attempt at it.

use std::sync::Arc;

use keyturn_chain::{
    AccountId, Action, Details, End, Height, Life, Order, Pledge, Reference, TransferId, Verdict,
};
use keyturn_crypto::MessageKey;
use keyturn_names::{Claim, Names};

use super::Name;
use super::run::Seen;

/// Every attempt must have the same name, action and details.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Payment {
    pub name: Name,
    pub action: Action,
    /// Its memo, and from a dated account its creation time.
    pub details: Details,
    /// The last time at which a payment, hold or message may take effect, in milliseconds since 1970. From
    /// protocol version 7 the chain rejects a late one. Before that it is refused with
    /// [`Late`](crate::Error::Late), and each order expires by then unless blocks come late.
    pub deadline: Option<u64>,
    /// An [`Action::Message`] has one, and no other action has.
    pub letter: Option<Letter>,
    /// Further orders that are this very payment if one has its reference, as a direct payment may be a
    /// credit transfer's.
    pub other_forms: Vec<Form>,
}

/// What is sealed anew for each attempt.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Letter {
    /// The receiver's. Nodes refuse another with `stale_message_key`, unless the payment is a repeat or late.
    pub key: Arc<MessageKey>,
    pub plaintext: Arc<[u8]>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Form {
    pub action: Action,
    pub details: Details,
}

impl Payment {
    /// A payment with no memo, from a lasting account.
    pub fn new(name: impl Into<Name>, action: Action) -> Self {
        let (name, details) = (name.into(), Details::NONE);
        Self { name, action, details, deadline: None, letter: None, other_forms: Vec::new() }
    }

    /// Accepts or declines a hold, from protocol version 7. Each attempt has a reference of its own, so a
    /// rejection does not show that no earlier one has ended the hold.
    pub fn end(pledge: Pledge, verdict: Verdict) -> Self {
        let Order { reference, action, .. } = End { pledge, verdict }.order(Height::GENESIS);
        Self::new(Name::lasting(reference), action)
    }

    /// The claim of `reference` by `sender`.
    pub(super) fn claim(sender: AccountId, reference: Reference) -> Self {
        let details = Details { created: None, memo: Claim::lock(reference).memo };
        Self { details, ..Self::new(Name::lasting(reference), Claim::action(sender)) }
    }

    pub fn reference(&self) -> Reference {
        self.name.reference()
    }

    /// The order that makes this payment alone, or that is its member of a bulk.
    pub fn order(&self, sender: AccountId, last_valid: Height) -> Order {
        if let Action::End(end) = &self.action {
            return End::clone(end).order(last_valid);
        }
        let bare = Order::new(sender, self.reference(), last_valid, self.action.clone());
        Order { details: self.details.clone(), ..bare }
    }

    /// The reference of its order `id`, which may have been made under another spelling of its name.
    pub fn reference_in(&self, sender: AccountId, id: TransferId) -> Reference {
        let own = self.reference();
        let life = if id.is_long() { Life::Long } else { Life::Window };
        let fits = |&reference: &Reference| {
            let mut forms = self.forms(sender, id.last_valid());
            forms.any(|form| Order { reference, life: life.clone(), ..form }.id() == id)
        };
        // The order's id tells, so the names of any network will do.
        let others = || self.name.names(Names::ANY_NETWORK).all().into_iter().find(fits);
        Some(own).filter(fits).or_else(others).unwrap_or(own)
    }

    /// Its order, and those of its other forms.
    fn forms(&self, sender: AccountId, last_valid: Height) -> impl Iterator<Item = Order> {
        let others = self.other_forms.iter().cloned().map(move |Form { action, details }| Order {
            details,
            ..Order::new(sender, self.reference(), last_valid, action)
        });
        [self.order(sender, last_valid)].into_iter().chain(others)
    }

    /// The order `seen`, if that is an attempt at this payment in any form and under any name.
    pub(super) fn attempt_at(
        &self,
        sender: AccountId,
        Seen { sent, after }: &Seen,
    ) -> Option<Order> {
        let (reference, id) = (sent.reference, sent.record.id);
        let life = if id.is_long() { Life::Long } else { Life::Window };
        let life = after.clone().map_or(life, Life::After);
        let attempt = |own| Order { reference, life: life.clone(), ..own };
        self.forms(sender, id.last_valid()).map(attempt).find(|it| it.id() == id)
    }

    /// Whether `other`, which has its reference, is this payment in any form. A hold may have another count
    /// of blocks, since people give it a time and that count changes with the block time.
    pub(super) fn is_made_by(&self, other: &Order) -> bool {
        self.forms(other.sender, other.last_valid).any(|mut own| {
            if let (Action::Hold { blocks, .. }, Action::Hold { blocks: others, .. }) =
                (&mut own.action, &other.action)
            {
                *blocks = *others;
            }
            Order { reference: other.reference, ..own }.is_same_payment(other)
        })
    }
}
